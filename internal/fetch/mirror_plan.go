package fetch

import (
	"context"
	"path"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/watchdog"
	"github.com/fedstore/fedstore/internal/fetch/destination"
	"github.com/fedstore/fedstore/internal/fetch/mirrorstate"
	"github.com/fedstore/fedstore/internal/format/content"
)

// MirrorChange is a file or symbolic link that a mirror would write or delete.
type MirrorChange struct {
	Path      []byte
	IsDeleted bool
	// TransferBytes omits what the output directory has already.
	TransferBytes uint64
}

// getMirrorSource identifies the collection or project whose version t.pin has, without its tag.
func (t *transfer) getMirrorSource() mirrorstate.Source {
	name, _, _ := names.ParseTaggedName(t.pin.Name) // The core validates it.
	return mirrorstate.Source{
		FederationID: t.federation.GetFederationID(), Name: name,
		ProjectID: t.pin.Version.GetProjectId(), CollectionID: t.pin.Version.GetCollection().GetId(),
	}
}

// PlanMirror visits what FetchDirectory would change for request, which has Mirror set. It writes nothing, and reads
// only hashes from the federation.
func (e *Engine) PlanMirror(ctx context.Context, request DirectoryRequest, visit func(MirrorChange) error) error {
	t := &transfer{Engine: e, query: request.Query, source: request.Source, counters: request.Counters, progress: &watchdog.Clock{}}
	t.pin = t.newVersionPin()
	var plan destination.MirrorPlan
	// openPlan follows the first page, which identifies the source.
	openPlan := func() (err error) {
		if plan.Mirror == nil {
			plan, err = destination.OpenMirrorPlan(request.OutputDirectory, t.getMirrorSource(), t.progress)
		}
		return err
	}
	defer func() {
		if plan.Mirror != nil {
			plan.Close()
		}
	}()
	var originals originalTable
	hasFailedEntry := false
	planDeletion := func(path []byte) error {
		t.counters.DeletedCount.Add(1)
		return visit(MirrorChange{Path: path, IsDeleted: true})
	}
	planEntry := func(entry *pb.Entry, collection *pb.Collection) error {
		version, presence, directoryPath := entry.GetFile(), destination.Absent, path.Clean(string(entry.Path))
		var err error
		if !destination.IsDirectory(version) { // A file at the path of a directory is deleted.
			err, directoryPath = plan.MarkListed(entry.Path), path.Dir(directoryPath)
		}
		if entry.Failure != nil && !entry.IsUnstable {
			err = errcode.FromFailure(entry.Failure)
		} else if err == nil && !destination.IsDirectory(version) {
			presence, err = plan.InspectEntry(ctx, string(entry.Path), version, request.Overwrite)
		}
		if err == nil && presence == destination.Absent {
			var obstruction string
			if obstruction, err = plan.FindObstruction(ctx, directoryPath, request.Overwrite); obstruction != "" {
				if err := planDeletion([]byte(obstruction)); err != nil {
					return err
				}
			}
		}
		if err != nil {
			hasFailedEntry = hasFailedEntry || !plan.IsEditConflict(entry.Path, version, err)
			t.counters.FailedCount.Add(1)
			request.ReportFailure(entry.Path, err)
		}
		if err != nil || destination.IsDirectory(version) {
			return context.Cause(ctx)
		}
		t.counters.FileCount.Add(1)
		t.counters.TotalBytes.Add(version.Size)
		f := newFile(entry, collection, t.source, 0, content.GetBlockCount(version.Size))
		isDuplicate := originals.findOriginal(f, nil) != nil
		change := MirrorChange{Path: entry.Path, TransferBytes: version.Size}
		switch {
		case presence == destination.Present:
			t.counters.SkippedCount.Add(1)
			return nil
		case isDuplicate || t.source != SourceDurable && plan.HasContent(ctx, version):
			change.TransferBytes = 0
		case presence == destination.Outdated:
			t.visitUnchangedBlocks(ctx, plan.Mirror, f, func(_ uint64, data []byte) error {
				change.TransferBytes -= uint64(len(data))
				return nil
			})
		}
		return visit(change)
	}
	var unconfirmedPaths [][]byte
	var replacedFingerprints []uint64
	err := t.listPages(ctx, t.timeout, &pb.ResolveFetchRequest{RequiresScannedIndex: true}, func(page *pb.FetchPage) error {
		unconfirmedPaths = append(unconfirmedPaths, page.GetUnconfirmedPaths()...)
		replacedFingerprints = append(replacedFingerprints, page.GetReplacedFingerprints()...)
		err := openPlan()
		collections, _ := indexPage(page)
		for _, entry := range page.GetEntries() {
			if err == nil {
				err = planEntry(entry, collections[entry.GetFile().GetCollectionId()])
			}
		}
		return err
	})
	if err == nil {
		err = openPlan()
	}
	if err != nil {
		return err
	}
	plan.KeepSubtrees(unconfirmedPaths)
	plan.KeepReplacedVersions(replacedFingerprints)
	return plan.ScanRemovals(ctx, t.query.GetPath(), hasFailedEntry, planDeletion)
}
