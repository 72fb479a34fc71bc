package archives

import (
	"context"
	"maps"
	"slices"
	"time"

	"google.golang.org/grpc"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/base/timing"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/state/durability/contentstate"
)

const (
	backupPollInterval = 200 * time.Millisecond
	// maxBackupWait allows for the backup of a large index. A repeated archive finds the backups that ended later.
	maxBackupWait = 10 * time.Minute
)

type progressStream = grpc.ServerStreamingServer[pb.ArchiveProgress]

// HoldArchive implements pb.ArchivesServer.
func (s *Service) HoldArchive(request *pb.ArchiveRequest, stream progressStream) error {
	collection, err := s.requireCollection(stream.Context(), request.Collection, request.Path)
	if err != nil {
		return err
	}
	if len(request.LinkTargets) > 0 && s.replica.GetVersion(raftgroup.Durability) < version.V5 {
		return errcode.New(errcode.Unavailable, "holding the targets of symbolic links needs federation version 5; "+
			"finish the upgrade, or archive a path that has them")
	}
	// The record comes first, because a hold takes effect even if its caller has left.
	change, err := s.callers.BeginChange(collection.Owner, "archive", collection, listSubtrees(request))
	if err != nil {
		return err
	}
	err = s.newPagePipeline(collection, request, stream).runPages(func(r *pageReader, start []byte, progress *pb.ArchiveProgress) (pageFinisher, error) {
		files, err := r.listSelectedFiles(start, progress)
		if err != nil {
			return nil, err
		}
		parents, err := r.listAncestors(files)
		return func(ctx context.Context) error {
			// An entry is never shown before its ancestors.
			for entries := append(parents, files...); len(entries) > 0; {
				count := 0
				for pathBytes := 0; count < min(len(entries), contentstate.MaxCopyBatchSize) && pathBytes < maxPagePathBytes; count++ {
					pathBytes += len(entries[count].Path)
				}
				if err := s.holdEntries(ctx, collection, request, entries[:count], progress); err != nil {
					return err
				}
				entries = entries[count:]
			}
			return nil
		}, err
	})
	return change.MarkIfFailed(err)
}

// listAncestors returns the snapshot's entries of the directories above files.
func (r *pageReader) listAncestors(files []*pb.FileVersion) (parents []*pb.FileVersion, _ error) {
	isListed := map[string]bool{}
	for _, file := range files {
		for path := range names.WalkAncestors(file.Path) {
			if isListed[string(path)] {
				break
			} else if len(path) == len(file.Path) {
				continue
			}
			isListed[string(path)] = true
			parent, _, err := r.findEntry(path)
			if err != nil {
				return nil, err
			}
			if parent.GetType().IsDirectory() {
				parent.Type, parents = pb.EntryType_ENTRY_TYPE_PARENT_DIRECTORY, append(parents, parent)
			}
		}
	}
	return parents, nil
}

func (s *Service) holdEntries(
	ctx context.Context, collection *pb.Collection, request *pb.ArchiveRequest, entries []*pb.FileVersion, progress *pb.ArchiveProgress,
) error {
	for _, entry := range entries {
		entry.CollectionId = 0
	}
	hold := &pb.SnapshotCommand_ArchiveVersions{ArchiveVersions: &pb.ArchiveVersionsCommand{
		Files: entries, SnapshotId: request.SnapshotId, IsUnlisted: len(request.LinkTargets) > 0,
	}}
	result, logIndex, err := s.replica.ProposeCommand(ctx, &pb.DurabilityCommand{
		Command: &pb.DurabilityCommand_Snapshot{Snapshot: &pb.SnapshotCommand{CollectionId: collection.Id, Command: hold}},
	})
	if err != nil {
		return err
	}
	for i, entry := range entries {
		if _, isAbsent := slices.BinarySearch(result.AbsentIndexes, uint32(i)); isAbsent {
			addFailure(progress, entry.Path, errcode.Conflict, "its copy was released during the archive")
		} else {
			countFile(progress, entry)
		}
	}
	progress.Position = &pb.Position{Group: raftgroup.Durability, Index: logIndex}
	return nil
}

// BackUpArchive implements pb.ArchivesServer.
func (s *Service) BackUpArchive(request *pb.ArchiveBackupRequest, stream grpc.ServerStreamingServer[pb.ArchiveBackupProgress]) error {
	ctx := stream.Context()
	collection, err := s.requireCollection(ctx, request.Collection, nil)
	if err != nil || request.IsProbe {
		return err
	}
	state, err := contentstate.GetSnapshotState(s.replica.GetReader(raftgroup.Durability), collection.Id)
	if err != nil || state.LastArchiveIndex == 0 {
		return err
	}
	deadline := time.Now().Add(maxBackupWait)
	for range timing.Repeat(ctx, backupPollInterval, timing.FixedDelay, timing.Immediately) {
		indexBySite := s.backups.RequestBackups(ctx, state.LastArchiveIndex)
		if contentstate.GetBackedUpIndex(indexBySite) >= state.LastArchiveIndex {
			return nil
		}
		progress := &pb.ArchiveBackupProgress{}
		for _, site := range slices.Sorted(maps.Keys(indexBySite)) {
			if indexBySite[site] < state.LastArchiveIndex {
				progress.SitesWithoutBackup = append(progress.SitesWithoutBackup, site)
			}
		}
		if len(indexBySite) < contentstate.RequiredBackupCount || time.Now().After(deadline) {
			progress.HasTimedOut = true
			return stream.Send(progress)
		}
		if err := stream.Send(progress); err != nil {
			return err
		}
	}
	return ctx.Err()
}
