package agent

import (
	"cmp"
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/symlink"
	"github.com/fedstore/fedstore/internal/server/agent/dataset"
	"github.com/fedstore/fedstore/internal/server/agent/indexer"
	"github.com/fedstore/fedstore/internal/server/agent/linktree"
	"github.com/fedstore/fedstore/internal/server/agent/originals"
)

// inspection sends the findings of one scan. Whatever the deletion of the request's path would lose although the index
// is saved is a failure, unless the request accepts that loss.
type inspection struct {
	request    *pb.InspectRequest
	collection *pb.Collection
	originals  *originals.Service
	mutex      sync.Mutex
	stream     pb.Agent_InspectPathServer
}

// InspectPath implements pb.AgentServer.
func (a *agent) InspectPath(request *pb.InspectRequest, stream pb.Agent_InspectPathServer) error {
	ctx := stream.Context()
	if err := a.requireInspector(ctx, request); err != nil {
		return err
	}
	if _, err := a.registry.GetEpoch(ctx); err != nil {
		return err
	}
	collection := a.registry.FindCollection(request.Collection)
	if collection == nil {
		return errcode.New(errcode.NotFound, "agent %q does not publish collection %.80q", a.runtime.Principal.GetAddress(), request.Collection)
	}
	i := &inspection{request: request, originals: a.originals, stream: stream}
	var position *pb.Position
	scanRequest := &pb.ScanRequest{CollectionId: collection.Id, Paths: [][]byte{request.Path}, CallerRoot: request.CallerRoot}
	reportWork := func(workCount uint64) { i.sendProgress(&pb.InspectProgress{WorkCount: workCount}) }
	err := a.runScanRequest(ctx, scanRequest, reportWork, func(ctx context.Context, u *indexer.Updater, update indexer.Update) (err error) {
		i.collection, update.ConfirmsEpoch = update.Collection, true
		job := &update.Job
		if job.ReportFailure = i.reportFailure; !request.IsForProtect {
			job.ReportOmission, job.ReportSkipped, job.NamesEveryOmission = i.reportOmission, i.reportSkipped, true
		}
		job.ReportUnstable = func(path string) {
			i.reportFailure(path, errcode.New(errcode.Corrupt, "it is being written"))
			a.indexer.QueueChange(u.Name, path, 0)
		}
		if request.FindsWriters {
			job.ReportWriter = i.reportWriter
		}
		if position, err = u.UpdateIndex(ctx, update); err != nil || !request.FollowsLinks {
			return err
		}
		var selectsLink func(path string) bool
		if request.ModifiedBeforeNs != nil {
			selectsLink = i.isLinkSelected
		}
		targetPosition, err := linktree.ScanLinkTargets(ctx, u, update, selectsLink, i.reportLinkTargets, i.reportUnresolvedLink)
		position = cmp.Or(targetPosition, position)
		return err
	})
	if err != nil {
		return err
	}
	if !request.IsForProtect && isLinkToDirectory(string(collection.Root), string(request.Path)) {
		err := errcode.New(errcode.Other, "it is a symbolic link to a directory, whose files are not archived; name that directory")
		i.sendProgress(&pb.InspectProgress{Failures: newFileFailures(string(request.Path), err), IsOmission: true})
	}
	return stream.Send(&pb.InspectProgress{Position: position})
}

// requireInspector accepts a manager only for what their protect would reveal.
func (a *agent) requireInspector(ctx context.Context, request *pb.InspectRequest) error {
	if request.IsForProtect && !request.FindsWriters && request.ModifiedBeforeNs == nil {
		manager, err := a.authorizeProtector(ctx, &pb.AuthorizeManagerRequest{Collection: request.Collection, Path: request.Path, OmitsRecord: true})
		if err != nil || manager != nil {
			return err
		}
	}
	return a.requireOwner(ctx)
}

// isLinkToDirectory is false for the root, which may be published through a link.
func isLinkToDirectory(root, path string) bool {
	if info, err := os.Lstat(filepath.Join(root, path)); path == "" || err != nil || info.Mode().Type() != os.ModeSymlink {
		return false
	}
	info, err := os.Stat(filepath.Join(root, path))
	return err == nil && info.IsDir()
}

func (i *inspection) sendProgress(progress *pb.InspectProgress) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	_ = i.stream.Send(progress) // A broken stream cancels the scan.
}

func (i *inspection) reportLinkTargets(paths, _ []string) error {
	for _, path := range paths {
		if info, err := os.Lstat(filepath.Join(string(i.collection.Root), path)); err == nil && !info.IsDir() && i.isWithinPath(path) && i.isSelected(path) {
			continue // It is archived itself.
		}
		i.sendProgress(&pb.InspectProgress{LinkTargets: [][]byte{[]byte(path)}})
	}
	return nil
}

// isLinkSelected selects every link of a directory that another link leads to.
func (i *inspection) isLinkSelected(path string) bool {
	return !i.isWithinPath(path) || i.isSelected(path)
}

func (i *inspection) isWithinPath(path string) bool {
	return names.IsWithin([]byte(path), i.request.Path)
}

func (i *inspection) reportUnresolvedLink(path string, reason error) {
	if !errors.Is(reason, symlink.ErrExternal) { // The scan reports that.
		i.reportWarning(path, "only the link is archived, because "+reason.Error())
	}
}

func (i *inspection) reportWarning(path, reason string) {
	i.sendProgress(&pb.InspectProgress{Warnings: newFileFailures(path, errors.New(reason))})
}

// reportLoss names the value of --accept-loss that sets isAccepted.
func (i *inspection) reportLoss(path, reason, flagValue string, isAccepted bool) {
	if isAccepted {
		i.reportWarning(path, reason)
		return
	}
	err := errcode.New(errcode.Other, "%s; move it away, or give --accept-loss %s", reason, flagValue)
	i.sendProgress(&pb.InspectProgress{Failures: newFileFailures(path, err), IsOmission: true})
}

func (i *inspection) reportWriter(path string) {
	i.reportFailure(path, errcode.New(errcode.Corrupt, "it is open for writing; close it, or give --accept-loss open-files"))
}

// isSelected is false for a file that is too new.
func (i *inspection) isSelected(path string) bool {
	if i.request.ModifiedBeforeNs == nil {
		return true
	}
	info, err := os.Lstat(filepath.Join(string(i.collection.Root), path))
	return err != nil || info.IsDir() || info.ModTime().Before(time.Unix(0, *i.request.ModifiedBeforeNs))
}

// isNewDirectory selects a directory that is too new to be deleted itself, although it may have selected entries.
func (i *inspection) isNewDirectory(path string) bool {
	if i.request.ModifiedBeforeNs == nil {
		return false
	}
	info, err := os.Lstat(filepath.Join(string(i.collection.Root), path))
	return err == nil && info.IsDir() && !info.ModTime().Before(time.Unix(0, *i.request.ModifiedBeforeNs))
}

func newFileFailures(path string, err error) []*pb.FileFailure {
	return []*pb.FileFailure{{Path: []byte(path), Failure: errcode.ToFailure(err)}}
}

// hasSelectedEntry reports whether the index may have an entry at path that is old enough.
func (i *inspection) hasSelectedEntry(path string) bool {
	record, isKnown := i.originals.FindIndexedRecord(i.collection, path)
	return !isKnown || record != nil && record.MtimeNanos < i.request.GetModifiedBeforeNs()
}

// reportFailure also names a file that has become too new. The index keeps its old entry, which the core would confirm.
func (i *inspection) reportFailure(path string, err error) {
	if !i.isWithinPath(path) || i.isSelected(path) || i.hasSelectedEntry(path) {
		i.sendProgress(&pb.InspectProgress{Failures: newFileFailures(path, err)})
	}
}

func (i *inspection) reportOmittedContent(path, reason string) {
	err := errcode.New(errcode.Other, "%s; move it away, or exclude it", reason)
	i.sendProgress(&pb.InspectProgress{Failures: newFileFailures(path, err), IsOmission: true})
}

func (i *inspection) reportOmission(path string, kind dataset.OmissionKind) {
	switch {
	case !i.isWithinPath(path) || !i.isSelected(path):
	case kind.OmitsAttributes:
		i.reportLoss(path, kind.Message, "attributes", i.request.AcceptsAttributes || i.isNewDirectory(path))
	case !kind.OmitsContent:
		i.reportWarning(path, kind.Message)
	case !i.isExcludedByOwner(path, true):
		i.reportOmittedContent(path, kind.Message)
	}
}

func (i *inspection) reportSkipped(path string, entryType pb.EntryType) {
	isDirectory := entryType == pb.EntryType_ENTRY_TYPE_DIRECTORY
	_, name := dataset.SplitPath(path)
	switch {
	case !i.isWithinPath(path) || !i.isSelected(path):
	case i.isExcludedByOwner(path, isDirectory):
		if !i.request.AcceptsExcluded { // The client warns.
			i.reportLoss(path, "it is excluded from the collection, and so not archived", "excluded", false)
		}
		i.sendProgress(&pb.InspectProgress{ExcludedPaths: [][]byte{[]byte(path)}})
	case entryType == dataset.TypeSpecial:
		i.reportWarning(path, "a device, FIFO or socket is not kept")
	case isDirectory && dataset.IsSnapshotDirectory(name): // The scan reports an omission.
	case names.IsAlwaysExcluded(name, isDirectory):
		i.reportLoss(path, "it has the name of a temporary file, and so is not archived", "excluded", i.request.AcceptsExcluded)
	default:
		i.reportOmittedContent(path, "skipped because it belongs to the agent")
	}
}

func (i *inspection) isExcludedByOwner(path string, isDirectory bool) bool {
	return slices.ContainsFunc(i.collection.Excludes, func(text string) bool {
		exclusion, err := names.ParseExclusion(string(i.collection.Root), text)
		return err == nil && exclusion.MatchesEntry(path, isDirectory)
	})
}
