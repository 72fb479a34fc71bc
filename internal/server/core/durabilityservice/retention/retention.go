package retention

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"google.golang.org/grpc"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/network/transport"
	"github.com/fedstore/fedstore/internal/server/core/durabilityservice/local"
	"github.com/fedstore/fedstore/internal/state/access/membership"
	"github.com/fedstore/fedstore/internal/state/access/sharing"
	"github.com/fedstore/fedstore/internal/state/durability/contentstate"
	"github.com/fedstore/fedstore/internal/state/durability/keyspace"
	"github.com/fedstore/fedstore/internal/state/index"
)

// heldVersionFormat takes the name of a project.
const heldVersionFormat = "frozen or tagged project %q holds this version: withdraw it with project remove first"

// UpdateCopies implements pb.StorageMaintenanceServer.
func (s *Service) UpdateCopies(request *pb.UpdateCopiesRequest, stream grpc.ServerStreamingServer[pb.UpdateCopiesProgress]) error {
	ctx := stream.Context()
	caller, err := transport.RequirePeer(ctx, principal.RoleUser, principal.RoleAdmin)
	if err != nil {
		return err
	}
	if request.Action != pb.CopyAction_COPY_ACTION_RELEASE && request.Action != pb.CopyAction_COPY_ACTION_RESTORE {
		return errcode.New(errcode.Invalid, "action is %s; expected a release or its cancellation", request.Action)
	}
	if err := cmp.Or(names.ValidateName(request.Collection), names.ValidatePrefix(request.Path)); err != nil {
		return err
	}
	if err := s.replica.WaitLinearizable(ctx, raftgroup.Access, raftgroup.Durability); err != nil {
		return err
	}
	collection, err := s.authorizeUpdate(caller, request)
	if err != nil {
		return err
	}
	// The record comes first, because a release takes effect even if its caller has left.
	action := map[pb.CopyAction]string{pb.CopyAction_COPY_ACTION_RELEASE: "unprotect", pb.CopyAction_COPY_ACTION_RESTORE: "undo-unprotect"}
	change, err := s.callers.BeginChange(caller.GetAddress(), action[request.Action], collection, [][]byte{request.Path})
	if err != nil {
		return err
	}
	retractable := change
	for range local.MaxPlanAttempts {
		if err = s.updateAllCopies(ctx, collection, request, retractable, stream.Send); errcode.Get(err) != errcode.Conflict {
			return change.MarkIfFailed(err)
		}
		retractable = nil // That attempt may have had an effect.
		if err := s.replica.WaitLinearizable(ctx, raftgroup.Durability); err != nil {
			return change.MarkIfFailed(err)
		}
	}
	return change.MarkIfFailed(errcode.New(errcode.Unavailable, "%v", err))
}

// releaseParts drops the parts of the interrupted uploads that request releases, and reports whether there were any.
// They are no saved data, so they have no retention period.
func (s *Service) releaseParts(ctx context.Context, collectionID uint64, request *pb.UpdateCopiesRequest) (bool, error) {
	if request.Action != pb.CopyAction_COPY_ACTION_RELEASE {
		return false, nil
	}
	view := s.replica.OpenView(raftgroup.Durability)
	sweeps, err := contentstate.PlanPartRelease(view, collectionID, request.Path)
	view.Close()
	for _, sweep := range sweeps {
		command := &pb.SnapshotCommand{CollectionId: collectionID, Command: &pb.SnapshotCommand_SweepBlobs{SweepBlobs: sweep}}
		if _, _, err := s.replica.ProposeSnapshotCommand(ctx, command); err != nil {
			return false, err
		}
	}
	return len(sweeps) > 0, err
}

// predictRefusal reports whether each of files, which belong to one collection, is held, archived or retained, and is not
// released. Apply decides.
func (s *Service) predictRefusal(files []*pb.FileVersion, endsArchive bool) (bool, error) {
	reader := s.replica.GetReader(raftgroup.Durability)
	state, err := contentstate.GetSnapshotState(reader, files[0].CollectionId)
	if err != nil {
		return false, err
	}
	holds := contentstate.NewHoldFinder(reader)
	for _, file := range files {
		durableCopy, err := contentstate.GetCopy(reader, file.CollectionId, file.Path, file.Hash)
		if err != nil || durableCopy == nil || durableCopy.DeleteAfterNs != 0 {
			return false, err
		}
		if contentstate.GetRetainUntil(state, durableCopy) > time.Now().UnixNano() || durableCopy.IsArchived && !endsArchive {
			continue
		}
		project, err := holds.FindHold(file)
		if err != nil || project == "" {
			return false, err
		}
	}
	return true, nil
}

// authorizeUpdate lets the owner release copies. An administrator who could transfer the collection may
// only cancel a release.
func (s *Service) authorizeUpdate(caller principal.Principal, request *pb.UpdateCopiesRequest) (*pb.Collection, error) {
	access := s.replica.GetReader(raftgroup.Access)
	if caller.Role == principal.RoleUser {
		return s.callers.GetOwnedCollection(caller, request.Collection)
	}
	if request.Action != pb.CopyAction_COPY_ACTION_RESTORE {
		return nil, errcode.New(errcode.Denied, "%s may cancel a release with --undo, but only an owner releases copies", caller)
	}
	registry, err := membership.GetRegistry(access)
	if err := cmp.Or(err, membership.VerifyNotRevoked(access, caller)); err != nil {
		return nil, err
	}
	abandoned, err := sharing.GetAbandonedName(access, registry, caller.Site, request.Collection)
	if err != nil {
		return nil, err
	}
	if abandoned.Collection == nil {
		return nil, errcode.New(errcode.Invalid, "%q is a project, expected a collection", request.Collection)
	}
	return abandoned.Collection, nil
}

// listCopies returns the next batch of the versions within scope that have a durable copy.
func listCopies(reader kv.Reader, collectionID uint64, scope []byte, startAfter *pb.FileVersion) (files []*pb.FileVersion, err error) {
	cursor, err := contentstate.NewCopyCursor(reader, collectionID)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, cursor.Close()) }()
	start := scope
	if startAfter.Path != nil {
		start = startAfter.Path
	}
	pathBytes := 0
	for valid := cursor.Seek(start); valid && !isBatchFull(len(files), pathBytes); valid = cursor.Next() {
		path, hash := cursor.GetVersion()
		if !bytes.HasPrefix(path, scope) {
			break
		}
		if !names.IsWithin(path, scope) || bytes.Equal(path, startAfter.Path) && bytes.Compare(hash, startAfter.Hash) <= 0 {
			continue
		}
		durableCopy, err := cursor.GetCopy()
		if err != nil {
			return nil, err
		}
		file := durableCopy.File
		files = append(files, &pb.FileVersion{CollectionId: collectionID, Path: file.Path, Hash: file.Hash, Size: file.Size})
		pathBytes += len(file.Path)
	}
	return files, nil
}

// updateCopyBatch proposes command, and returns the counts and failures of its files.
func (s *Service) updateCopyBatch(ctx context.Context, command *pb.UpdateCopiesCommand) (*pb.UpdateCopiesProgress, error) {
	files, progress := command.Files, &pb.UpdateCopiesProgress{}
	refuse := func(file *pb.FileVersion, format string, argument any) {
		progress.Failures = append(progress.Failures, &pb.FileFailure{Path: file.Path, Failure: errcode.ToFailure(errcode.New(errcode.Denied, format, argument))})
	}
	if command.Action == pb.CopyAction_COPY_ACTION_RELEASE {
		projectByFile, err := s.findFrozenFiles(ctx, files)
		if err != nil {
			return nil, err
		}
		files = slices.DeleteFunc(slices.Clone(files), func(file *pb.FileVersion) bool {
			if project := projectByFile[file]; project != "" {
				refuse(file, heldVersionFormat, project)
			}
			return projectByFile[file] != ""
		})
	}
	command.Files = files
	result, logIndex, err := s.replica.ProposeCopyUpdate(ctx, command)
	if err != nil {
		return nil, err
	}
	var isExpiring map[int]bool
	if command.Action == pb.CopyAction_COPY_ACTION_RESTORE {
		if isExpiring, err = s.findExpiringCopies(ctx, files, logIndex); err != nil {
			return nil, err
		}
	}
	for i, file := range files {
		if project := result.HoldingProjects[uint32(i)]; project != "" {
			refuse(file, heldVersionFormat, project)
		} else if _, isArchived := slices.BinarySearch(result.ArchivedIndexes, uint32(i)); isArchived {
			refuse(file, "this version is archived, and may have no original: release it with %s", "unprotect --archived")
		} else if retainUntilNanos, isRetained := result.RetainUntilNs[uint32(i)]; isRetained {
			refuse(file, "this version is retained until %s", time.Unix(0, retainUntilNanos).UTC().Format(time.RFC3339))
		} else if !isExpiring[i] {
			progress.FileCount++
			progress.TotalBytes += file.Size
		}
	}
	progress.Position = &pb.Position{Group: raftgroup.Durability, Index: logIndex}
	progress.DeleteAfterNs = result.DeleteAfterNs
	return progress, nil
}

// findExpiringCopies returns, by index, those of files that the undo at logIndex has not kept, such as the versions
// of pruned snapshots. files belong to one collection.
func (s *Service) findExpiringCopies(
	ctx context.Context, files []*pb.FileVersion, logIndex uint64,
) (_ map[int]bool, err error) {
	if err := s.replica.WaitApplied(ctx, raftgroup.Durability, logIndex); err != nil {
		return nil, err
	}
	view := s.replica.OpenView(raftgroup.Durability)
	defer view.Close()
	references := contentstate.NewReferenceReader(view, files[0].CollectionId)
	defer func() { err = errors.Join(err, references.Close()) }()
	isExpiring := map[int]bool{}
	for i, file := range files {
		durableCopy, err := contentstate.GetCopy(view, file.CollectionId, file.Path, file.Hash)
		var lifetime contentstate.CopyLifetime
		if durableCopy != nil {
			lifetime, err = references.GetLifetime(durableCopy)
		}
		if err != nil {
			return nil, err
		}
		isExpiring[i] = !lifetime.IsReferenced || lifetime.DeleteAfterNanos != 0
	}
	return isExpiring, nil
}

// findFrozenFiles returns, for each of files that a frozen project pins, that project's name. files
// belong to one collection. Once the holds are complete it returns none, and Apply decides.
func (s *Service) findFrozenFiles(ctx context.Context, files []*pb.FileVersion) (map[*pb.FileVersion]string, error) {
	header, err := keyspace.GetHeader(s.replica.GetReader(raftgroup.Durability))
	if err != nil || !header.AreHoldsIncomplete {
		return nil, err
	}
	access := s.replica.GetReader(raftgroup.Access)
	collection, err := sharing.GetCollection(access, files[0].CollectionId)
	if err != nil {
		return nil, err
	}
	projects, err := sharing.ListFrozenProjects(access, collection.Id)
	if err != nil || len(projects) == 0 {
		return nil, err
	}
	shard := raftgroup.GetIndexID(collection.Shard)
	if err := s.replica.WaitLinearizable(ctx, shard); err != nil {
		return nil, err
	}
	projectByFile := map[*pb.FileVersion]string{}
	for _, project := range projects {
		visibility, err := sharing.LoadVisibility(access, project.Id, project.ItemVersion)
		if err != nil {
			return nil, err
		}
		items, err := index.NewItemCursor(s.replica.GetReader(shard), project.Id, collection.Id, nil, visibility)
		if err != nil {
			return nil, err
		}
		for _, file := range files {
			var hash []byte
			if hash, err = items.FindHash(file.Path); err != nil {
				break
			}
			if bytes.Equal(hash, file.Hash) {
				projectByFile[file] = project.Name
			}
		}
		if err := errors.Join(err, items.Close()); err != nil {
			return nil, err
		}
	}
	return projectByFile, nil
}
