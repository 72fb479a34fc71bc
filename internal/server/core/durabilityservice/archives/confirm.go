package archives

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"sync"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/server/core/archived"
	"github.com/fedstore/fedstore/internal/server/core/durabilityservice/health"
	"github.com/fedstore/fedstore/internal/server/core/durabilityservice/local"
	"github.com/fedstore/fedstore/internal/state/durability/contentstate"
	"github.com/fedstore/fedstore/internal/state/durability/stripestate"
)

// ConfirmArchive implements pb.ArchivesServer. It reads the index, because that has the originals.
func (s *Service) ConfirmArchive(request *pb.ArchiveRequest, stream progressStream) error {
	ctx := stream.Context()
	collection, err := s.requireCollection(ctx, request.Collection, request.Path)
	if err == nil {
		err = s.health.WaitForFailureDetector(ctx)
	}
	if err != nil {
		return err
	}
	var checkedKeyIDs sync.Map
	return s.newPagePipeline(collection, request, stream).runPages(func(r *pageReader, start []byte, progress *pb.ArchiveProgress) (pageFinisher, error) {
		files, err := r.listUnchangedFiles(start, progress)
		return func(ctx context.Context) error {
			keyIDs, logIndex, err := s.confirmCopies(collection, files, progress)
			if err != nil {
				return err
			}
			for keyID := range keyIDs {
				if _, isChecked := checkedKeyIDs.Load(keyID); !isChecked {
					if err := s.waitForKey(ctx, keyID); err != nil {
						return err
					}
					checkedKeyIDs.Store(keyID, nil)
				}
			}
			return s.replica.WaitMajorityAgreement(ctx, raftgroup.Durability, logIndex)
		}, err
	})
}

// waitForKey returns nil once the metadata and a federation key would survive the loss of two more sites.
func (s *Service) waitForKey(ctx context.Context, keyID uint64) error {
	return s.health.WaitForLivePeers(ctx, func(isLive func(health.SiteNode) bool) error {
		return s.health.CheckLossTolerance(keyID, isLive)
	})
}

// listUnchangedFiles returns one page of the selected originals that the snapshot has, and adds the others to progress.
func (r *pageReader) listUnchangedFiles(start []byte, progress *pb.ArchiveProgress) (files []*pb.FileVersion, err error) {
	progress.ResumeAt, err = r.walkPage(r.current, start, func(path []byte) (bool, error) {
		if r.current.IsArchiveOnly() {
			return false, nil
		}
		original, err := r.current.GetFile()
		if err != nil || !r.isOldEnough(original) {
			return false, err
		}
		saved, isMissing, err := r.findEntry(path)
		if err != nil {
			return false, err
		}
		// The entries of a parent change its mtime, and fail by themselves.
		if isParent(original) && (saved == nil || saved.Mode == original.Mode) {
			return false, nil
		}
		if isMissing || !proto.Equal(saved, original) {
			addFailure(progress, path, errcode.Corrupt, "it has appeared or changed during the archive, or could not be saved")
			return true, nil
		}
		files = append(files, saved)
		return true, nil
	})
	return files, err
}

// confirmCopies adds each of files to progress. It returns the federation keys that they need, and the log index of
// the state that it has read.
func (s *Service) confirmCopies(
	collection *pb.Collection, files []*pb.FileVersion, progress *pb.ArchiveProgress,
) (keyIDs map[uint64]bool, logIndex uint64, _ error) {
	state, err := s.replica.OpenSnapshot()
	if err != nil {
		return nil, 0, err
	}
	defer state.Close()
	judge, err := contentstate.NewReuseJudge(state, state.Table, collection.Id)
	if err != nil {
		return nil, 0, err
	}
	isUsed := map[uint64]bool{}
	for _, file := range files {
		stripeIDs, isUsable, err := listRedundantStripes(state, judge, file, progress)
		if err != nil {
			return nil, 0, err
		}
		for _, id := range stripeIDs {
			isUsed[id] = true
		}
		if isUsable && !file.Type.IsDirectory() {
			progress.Paths, progress.Sizes = append(progress.Paths, file.Path), append(progress.Sizes, file.Size)
		}
	}
	keyIDs = map[uint64]bool{}
	for id := range isUsed {
		stripe, readErr := stripestate.GetStripeWithoutHashes(state, id)
		keyIDs[stripe.GetKeyId()], err = true, errors.Join(err, readErr)
	}
	return keyIDs, state.AppliedIndex, err
}

// CheckArchivedPaths implements pb.ArchivesServer.
func (s *Service) CheckArchivedPaths(request *pb.ArchivedPathsRequest, stream grpc.ServerStreamingServer[pb.ArchivedPathsProgress]) error {
	ctx := stream.Context()
	collection, err := s.callers.RequireAgentCollection(ctx, request.CollectionId)
	if err := cmp.Or(err, names.ValidatePrefix(request.Path)); err != nil {
		return err
	}
	shardID := raftgroup.GetIndexID(collection.Shard)
	if err := s.replica.WaitLinearizable(ctx, raftgroup.Durability, shardID); err != nil {
		return err
	}
	reader := s.replica.GetReader(raftgroup.Durability)
	current, err := archived.NewCursor(s.replica.GetReader(shardID), reader, collection)
	if err != nil {
		return err
	}
	isArchived, err := isSubtreeArchived(reader, current, request.Path, func() error { return stream.Send(&pb.ArchivedPathsProgress{}) })
	if err = errors.Join(err, current.Close()); err != nil {
		return err
	}
	return stream.Send(&pb.ArchivedPathsProgress{IsArchived: isArchived})
}

// isSubtreeArchived reports whether current has entries within path, all of which are archived.
func isSubtreeArchived(reader kv.Reader, current *archived.Cursor, path []byte, reportProgress func() error) (bool, error) {
	entryCount := 0
	for range names.WalkSubtree(current, path, nil) {
		if current.IsParent() {
			continue
		}
		file, err := current.GetFile()
		if err != nil {
			return false, err
		}
		if durableCopy, err := contentstate.GetCopy(reader, file.CollectionId, file.Path, file.Hash); !durableCopy.GetIsArchived() {
			return false, err
		}
		if !current.IsArchived(bytes.Clone(file.Path)) {
			return false, nil // It is only held as the target of a link.
		}
		if entryCount++; entryCount%local.MaxPagePathCount == 0 {
			if err := reportProgress(); err != nil {
				return false, err
			}
		}
	}
	return entryCount > 0, nil
}
