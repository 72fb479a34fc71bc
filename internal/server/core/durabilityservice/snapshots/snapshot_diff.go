package snapshots

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/once"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/format/content"
	"github.com/fedstore/fedstore/internal/server/core/archived"
	"github.com/fedstore/fedstore/internal/server/core/durabilityservice/callers"
	"github.com/fedstore/fedstore/internal/server/core/durabilityservice/local"
	"github.com/fedstore/fedstore/internal/server/core/jobstatus"
	"github.com/fedstore/fedstore/internal/state/durability/contentstate"
	"github.com/fedstore/fedstore/internal/state/durability/jobstate"
	"github.com/fedstore/fedstore/internal/state/index"
)

const (
	// maxStagingBatchCount is the number of batches of one call that are replicated at once.
	maxStagingBatchCount = 4
)

// scanDiff stages the differences between the index and the tree of a stage.
type scanDiff struct {
	*Service
	request    *pb.StageScanRequest
	collection *pb.Collection
	// failedPaths is sorted.
	failedPaths                                  [][]byte
	isFailedPath, isOmittedPath, isRequestedPath map[string]bool
	isUnstablePath                               map[string]bool
	// listSnapshots reads the collection's snapshots once.
	listSnapshots func() ([]*pb.Snapshot, error)
	// exclusions is nil unless the stage is that of a job.
	exclusions *jobstate.Exclusions

	proposals *errgroup.Group
	// prepareReuse calls WaitForFailureDetector once.
	prepareReuse func() error
	// isAborted is set once the stage is known to be closed.
	isAborted atomic.Bool
	// mutex guards the stream and the two fields below.
	mutex                sync.Mutex
	stream               grpc.ServerStreamingServer[pb.StageScanProgress]
	pathCount, lastIndex uint64
}

// StageScan implements pb.SnapshotsServer.
func (s *Service) StageScan(request *pb.StageScanRequest, stream grpc.ServerStreamingServer[pb.StageScanProgress]) error {
	ctx := stream.Context()
	collection, err := s.callers.RequireJobCollection(ctx, request.CollectionId)
	for _, path := range slices.Concat(request.Paths, request.FailedPaths, request.OmittedPaths,
		request.Candidates.GetPaths(), request.TraversedDirectories, request.UnstablePaths) {
		err = cmp.Or(err, names.ValidatePrefix(path))
	}
	if err != nil {
		return err
	}
	if shard := raftgroup.GetIndexID(collection.Shard); request.IndexPosition == nil {
		err = s.replica.WaitLinearizable(ctx, shard)
	} else {
		err = s.replica.WaitApplied(ctx, shard, request.IndexPosition.Index)
	}
	if err == nil {
		err = s.replica.WaitApplied(ctx, raftgroup.Durability, request.StageId)
	}
	if err != nil {
		return err
	}
	if s.replica.GetVersion(raftgroup.Durability) < version.V4 {
		request.FailedPaths, request.UnstablePaths = append(request.FailedPaths, request.UnstablePaths...), nil
	}
	d := &scanDiff{
		Service: s, request: request, collection: collection, stream: stream,
		failedPaths:  slices.SortedFunc(slices.Values(request.FailedPaths), bytes.Compare),
		isFailedPath: newPathSet(request.FailedPaths), isOmittedPath: newPathSet(request.OmittedPaths),
		isRequestedPath: newPathSet(request.Paths), isUnstablePath: newPathSet(request.UnstablePaths),
		listSnapshots: once.NewValues(func() ([]*pb.Snapshot, error) {
			return contentstate.ListSnapshots(s.replica.GetReader(raftgroup.Durability), collection.Id)
		}),
	}
	if request.IsForJob {
		// A later exclusion aborts the stage.
		if d.exclusions, err = jobstate.LoadExclusions(s.replica.GetReader(raftgroup.Durability), collection.Id); err != nil {
			return err
		}
		// This follows their read, because the end of the last job deletes them.
		if err := jobstatus.RequireAuthority(ctx, s.replica.Node, collection); err != nil {
			return err
		}
	}
	proposals, proposalContext := errgroup.WithContext(ctx)
	proposals.SetLimit(maxStagingBatchCount)
	d.proposals = proposals
	d.prepareReuse = once.NewValue(func() error { return s.health.WaitForFailureDetector(proposalContext) })
	if err = d.checkCandidates(); err == nil {
		err = d.stageScopes(proposalContext, listScopes(request.Paths, request.TraversedDirectories))
	}
	if err == nil {
		err = d.sendProgress(&pb.StageScanProgress{IsCompared: true}, 0)
	}
	if err := cmp.Or(proposals.Wait(), err); err != nil {
		return err
	}
	return s.replica.WaitApplied(ctx, raftgroup.Durability, d.lastIndex)
}

func newPathSet(paths [][]byte) map[string]bool {
	set := make(map[string]bool, len(paths))
	for _, path := range paths {
		set[string(path)] = true
	}
	return set
}

// isCovered reports whether path is within one of subtrees.
func isCovered(subtrees map[string]bool, path []byte) bool {
	if len(subtrees) > 0 {
		for ancestor := range names.WalkAncestors(path) {
			if subtrees[string(ancestor)] {
				return true
			}
		}
	}
	return false
}

// diffScope is a subtree, a traversed directory, or one directory above either.
type diffScope struct {
	path                    []byte
	isAncestor, isTraversed bool
	// start is the least path that has not been compared.
	start []byte
}

// listScopes returns paths and traversedDirectories with their ancestors, in order.
func listScopes(paths, traversedDirectories [][]byte) (scopes []*diffScope) {
	isListed := newPathSet(paths)
	for _, path := range paths {
		scopes = append(scopes, &diffScope{path: path})
	}
	for _, path := range slices.Concat(paths, traversedDirectories) {
		text := string(path) // The ancestors share it.
		for ancestor := range names.WalkAncestors(path) {
			if len(ancestor) < len(path) && !isListed[string(ancestor)] {
				isListed[text[:len(ancestor)]], scopes = true, append(scopes, &diffScope{path: ancestor, isAncestor: true})
			}
		}
	}
	for _, path := range traversedDirectories {
		if !isListed[string(path)] {
			isListed[string(path)], scopes = true, append(scopes, &diffScope{path: path, isTraversed: true})
		}
	}
	slices.SortFunc(scopes, func(a, b *diffScope) int { return bytes.Compare(a.path, b.path) })
	return scopes
}

func (d *scanDiff) stageScopes(ctx context.Context, scopes []*diffScope) error {
	for len(scopes) > 0 && ctx.Err() == nil {
		page, err := d.openPage()
		if err != nil {
			return err
		}
		for isDone := true; isDone && err == nil && len(scopes) > 0; {
			if isDone, err = page.compareScope(scopes[0]); isDone {
				scopes = scopes[1:]
			}
		}
		if err := errors.Join(err, page.closeCursors()); err != nil {
			return err
		}
		if d.request.IsPreview {
			err = page.convertToPreview()
		}
		if err := cmp.Or(err, d.sendProgress(page.progress, 0)); err != nil {
			return err
		}
		if page.batch.Count > 0 && !d.isAborted.Load() {
			d.proposals.Go(func() error { return d.proposePage(ctx, page) })
		}
	}
	return ctx.Err()
}

// sendProgress takes the paths that progress adds as its PathCount.
func (d *scanDiff) sendProgress(progress *pb.StageScanProgress, logIndex uint64) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.pathCount, d.lastIndex = d.pathCount+progress.PathCount, max(d.lastIndex, logIndex)
	progress.PathCount = d.pathCount
	return d.stream.Send(progress)
}

// proposeEntries adds a batch of packed entries to a stage.
func (s *Service) proposeEntries(ctx context.Context,
	collection *pb.Collection, stageID uint64, packed []byte,
) (*pb.SnapshotResult, uint64, error) {
	return s.proposeStaging(ctx, collection.Id, &pb.StageEntriesCommand{StageId: stageID, PackedEntries: packed, CollectionRegion: collection.Region})
}

func (s *Service) proposeStaging(ctx context.Context, collectionID uint64, entries *pb.StageEntriesCommand) (*pb.SnapshotResult, uint64, error) {
	return s.replica.ProposeSnapshotCommand(ctx, &pb.SnapshotCommand{
		CollectionId: collectionID, Command: &pb.SnapshotCommand_StageEntries{StageEntries: entries},
	})
}

// proposePage also asks the agent for the files whose copies have gone since they were read.
func (d *scanDiff) proposePage(ctx context.Context, page *diffPage) (err error) {
	var change *callers.Change
	if len(page.savedFiles) > 0 {
		if err := d.prepareReuse(); err != nil {
			return err
		}
		// The record precedes the proposal, because a retry skips the entries that are already staged.
		// The commit of a stripe records the other files.
		var paths [][]byte
		for _, entryIndex := range slices.Sorted(maps.Keys(page.savedFiles)) {
			paths = append(paths, page.savedFiles[entryIndex].Path)
		}
		if change, err = d.callers.BeginChange(d.collection.Owner, "protect", d.collection, paths); err != nil {
			return err
		}
	}
	result, logIndex, err := d.proposeStaging(ctx, d.collection.Id, &pb.StageEntriesCommand{
		StageId: d.request.StageId, PackedEntries: page.batch.Packed, CollectionRegion: d.collection.Region,
		SkipsLinks: len(page.savedFiles) == 0 && d.replica.GetVersion(raftgroup.Durability) >= version.V4,
	})
	if err != nil {
		return change.MarkIfFailed(err)
	}
	if result.IsAborted {
		change.MarkUnconfirmed()
		d.isAborted.Store(true)
	}
	progress := &pb.StageScanProgress{}
	for _, entryIndex := range result.PendingIndexes {
		if file := page.savedFiles[entryIndex]; file != nil {
			progress.UnsavedFiles = append(progress.UnsavedFiles, file)
		}
		delete(page.savedFiles, entryIndex)
		delete(page.reusedFiles, entryIndex)
	}
	for _, file := range page.reusedFiles {
		if !result.IsAborted && !file.Type.IsDirectory() {
			progress.ReusedFileCount, progress.ReusedBytes = progress.ReusedFileCount+1, progress.ReusedBytes+file.Size
		}
	}
	return d.sendProgress(progress, logIndex)
}

// diffPage is the merge join of the index, the tree and the failed paths, for one batch.
type diffPage struct {
	*scanDiff
	entries *archived.Cursor
	tree    *contentstate.TreeReader
	blobs   *contentstate.BlobCursor
	// losses is nil if every copy is readable.
	losses *contentstate.LossDetector
	// checksCopies is false if an unchanged entry is known to need nothing.
	checksCopies bool

	batch    contentstate.EntryBatch
	progress *pb.StageScanProgress
	// savedFiles are the entries of batch that had a copy or a blob, by index.
	savedFiles map[uint32]*pb.FileVersion
	// reusedFiles are those of savedFiles that are not durable yet.
	reusedFiles map[uint32]*pb.FileVersion
	// visitedCount and pathBytes bound the page.
	visitedCount, pathBytes int
	path, seekEnd           []byte
	entry                   contentstate.TreeEntry
}

func (d *scanDiff) openPage() (_ *diffPage, err error) {
	p := &diffPage{scanDiff: d, progress: &pb.StageScanProgress{}, savedFiles: map[uint32]*pb.FileVersion{}}
	reader := d.replica.GetReader(raftgroup.Durability)
	p.blobs = contentstate.NewBlobCursor(reader)
	p.reusedFiles = map[uint32]*pb.FileVersion{}
	table, err := d.replica.LoadSiteTable()
	if err != nil {
		return nil, err
	}
	if contentstate.CanHaveUnreadableCopies(table) {
		p.losses = &contentstate.LossDetector{Reader: reader, Table: table}
	}
	if p.tree, err = contentstate.NewTreeReader(reader, d.collection.Id); err != nil {
		return nil, err
	}
	p.checksCopies = p.losses != nil || p.tree.State.LastReleaseIndex != 0 || d.request.RetainUntilNs != 0 || d.request.IsRetry
	shard := d.replica.GetReader(raftgroup.GetIndexID(d.collection.Shard))
	if p.entries, err = archived.NewCursor(shard, reader, d.collection); err != nil {
		return nil, errors.Join(err, p.tree.Close())
	}
	return p, nil
}

func (p *diffPage) closeCursors() error {
	p.blobs.Close()
	return errors.Join(p.entries.Close(), p.tree.Close())
}

// convertToPreview replaces the batch with its paths.
func (p *diffPage) convertToPreview() error {
	packed := p.batch.Packed
	p.batch, p.progress.UnsavedFiles = contentstate.EntryBatch{}, nil
	return index.ScanChanges(packed, nil, func(path, _ []byte) error {
		p.progress.DifferingPaths = append(p.progress.DifferingPaths, bytes.Clone(path))
		return nil
	})
}

// Seek implements names.PathCursor.
func (p *diffPage) Seek(target []byte) ([]byte, bool) {
	if p.request.Candidates != nil {
		return seekSortedPaths(p.request.Candidates.Paths, target)
	}
	path, found := seekSortedPaths(p.failedPaths, target)
	selectLeast := func(other []byte, hasOther bool) {
		if hasOther && (!found || bytes.Compare(other, path) < 0) {
			path, found = other, true
		}
	}
	selectLeast(p.tree.SeekPath(target, p.tree.State.HasBase))
	if found {
		// The bound keeps the work between two paths of the tree from growing with the hidden records after them.
		selectLeast(p.seekIndexedPath(target, path))
	} else {
		path, found = p.entries.Seek(target)
	}
	p.path = append(p.path[:0], path...)
	return p.path, found
}

// seekIndexedPath is Seek of the index and the archive, but may return false instead of a path that follows last.
func (p *diffPage) seekIndexedPath(target, last []byte) ([]byte, bool) {
	p.seekEnd = names.AppendSuccessor(p.seekEnd[:0], last)
	return p.entries.SeekBefore(target, p.seekEnd)
}

func seekSortedPaths(paths [][]byte, target []byte) ([]byte, bool) {
	if i, _ := slices.BinarySearchFunc(paths, target, bytes.Compare); i < len(paths) {
		return paths[i], true
	}
	return nil, false
}

func (p *diffPage) addEntry(path []byte, entry contentstate.TreeEntry) {
	p.batch.AddEntry(path, entry)
	p.pathBytes += len(path)
}

func (p *diffPage) hasRoom(path []byte) bool {
	return p.batch.CanAdd(path) && p.visitedCount < local.MaxPagePathCount && p.pathBytes < index.MaxBatchPathBytes
}

func (p *diffPage) isPastEnd(path []byte) bool {
	return len(p.request.EndPath) > 0 && bytes.Compare(path, p.request.EndPath) >= 0
}

// compareScope reports false if the page ended before the scope did.
func (p *diffPage) compareScope(scope *diffScope) (isDone bool, _ error) {
	if scope.isAncestor || scope.isTraversed {
		if bytes.Compare(scope.path, p.request.StartPath) < 0 || p.isPastEnd(scope.path) {
			return true, nil
		}
		if !p.hasRoom(scope.path) {
			return false, nil
		}
		return true, p.compareAncestor(scope.path, scope.isTraversed)
	}
	if scope.start == nil {
		scope.start = p.request.StartPath
	}
	for path := range names.WalkSubtree(p, scope.path, scope.start) {
		if p.isPastEnd(path) {
			break
		}
		if !p.hasRoom(path) {
			scope.start = bytes.Clone(path)
			return false, nil
		}
		p.visitedCount++
		if err := p.comparePath(path); err != nil {
			return false, err
		}
	}
	return true, nil
}

// findIndexedVersion returns the packed version of path, or nil.
func (p *diffPage) findIndexedVersion(path []byte) []byte {
	if actual, found := p.seekIndexedPath(path, path); found && bytes.Equal(actual, path) {
		return p.entries.GetValue()
	}
	return nil
}

// findPreviousEntry also reports whether the tree has path, as an entry or in its base.
func (p *diffPage) findPreviousEntry(path []byte) (previous contentstate.TreeEntry, isInTree bool, _ error) {
	previous, stageID, err := p.tree.FindEntry(path, p.request.StageId)
	if err != nil || stageID != 0 {
		return previous, !previous.IsDeletion(), err
	}
	isInTree, err = p.tree.HasBaseCopy(path)
	return nil, isInTree, err
}

// compareAncestor records a directory whose other entries carry over. One that isTraversed is added as empty,
// unless the tree has it.
func (p *diffPage) compareAncestor(path []byte, isTraversed bool) error {
	file, packed := &pb.FileVersion{Path: path}, p.findIndexedVersion(path)
	if packed == nil || len(path) > 0 && p.exclusions.ExcludesSubtree(path) {
		return nil
	}
	if err := index.DecodeVersion(packed, file); err != nil {
		return err
	}
	if file.Type != pb.EntryType_ENTRY_TYPE_DIRECTORY && file.Type != pb.EntryType_ENTRY_TYPE_PARENT_DIRECTORY {
		return nil
	}
	previous, _, err := p.findPreviousEntry(path)
	file.Type = pb.EntryType_ENTRY_TYPE_PARENT_DIRECTORY
	if isTraversed && err == nil {
		return p.addEmptyDirectory(file, previous)
	}
	// Only a scan of a missing directory itself can tell that it is complete again.
	entry := contentstate.AppendTreeEntry(nil, index.AppendVersion(nil, file), previous.IsMissing())
	if err == nil && !bytes.Equal(previous, entry) {
		p.addEntry(path, entry)
	}
	return err
}

// addEmptyDirectory stages file without its entries, unless previous has entries or is missing.
func (p *diffPage) addEmptyDirectory(file *pb.FileVersion, previous contentstate.TreeEntry) error {
	previousFile := &pb.FileVersion{}
	if _, err := previous.Decode(previousFile); err != nil || previous.IsMissing() ||
		previousFile.Type == pb.EntryType_ENTRY_TYPE_PARENT_DIRECTORY || isCovered(p.isOmittedPath, file.Path) {
		return err
	}
	file.Type = pb.EntryType_ENTRY_TYPE_DIRECTORY
	p.entry = contentstate.AppendTreeEntry(p.entry[:0], index.AppendVersion(nil, file), false)
	isChanged := !bytes.Equal(previous, p.entry)
	needsClaim, err := p.checkCopy(file.Path, isChanged)
	if isChanged || needsClaim {
		p.addEntry(file.Path, p.entry)
	}
	return err
}

// unknownVersion stands for a path that the scan could not read and that the index lacks.
var unknownVersion = index.AppendVersion(nil, &pb.FileVersion{Hash: make([]byte, content.HashSize)})

func (p *diffPage) comparePath(path []byte) error {
	previous, isInTree, err := p.findPreviousEntry(path)
	if err != nil {
		return err
	}
	packed, isFailed := p.findIndexedVersion(path), isCovered(p.isFailedPath, path)
	if packed == nil && p.isFailedPath[string(path)] {
		packed = unknownVersion
	} else if packed != nil && p.entries.IsArchiveOnly() {
		isFailed = p.isFailedPath[string(path)] // It has no original, so an unreadable ancestor does not affect it.
	}
	if packed != nil && len(path) > 0 && p.exclusions.ExcludesSubtree(path) {
		parent := path[:max(bytes.LastIndexByte(path, '/'), 0)]
		if !p.exclusions.ExcludesSubtree(parent) || p.isRequestedPath[string(path)] {
			p.progress.ExcludedPaths, p.pathBytes = append(p.progress.ExcludedPaths, bytes.Clone(path)), p.pathBytes+len(path)
		}
		// The unprotect has refused an archived version. No claim is needed, which could undo a later release.
		if isArchived, err := p.isArchivedEntry(path, packed, previous); isArchived || err != nil {
			p.progress.PathCount++
			return err
		}
		packed = nil
	}
	if packed == nil && !isInTree {
		return nil
	}
	p.progress.PathCount++
	if packed == nil {
		p.addEntry(path, nil)
		return nil
	}
	p.entry = contentstate.AppendTreeEntry(p.entry[:0], packed, isFailed)
	if !isFailed && p.isUnstablePath[string(path)] {
		previous = slices.Clone(previous) // The search moves the tree's cursor.
		stableID, err := p.tree.FindStableSnapshotID(path, previous, p.listSnapshots)
		if err != nil {
			return err
		}
		p.entry = contentstate.NewUnstableEntry(packed, stableID)
	}
	isChanged := !bytes.Equal(previous, p.entry)
	if !isChanged && !p.checksCopies {
		return nil
	}
	if isCovered(p.isOmittedPath, path) {
		return p.omitContent(path, previous)
	}
	needsClaim, err := p.checkCopy(path, isChanged)
	if isChanged || needsClaim {
		p.addEntry(path, p.entry)
	}
	return err
}

// isArchivedEntry reports whether previous is the archived version of path, or an ancestor of one, and packed, its
// current version, does not hide it.
func (p *diffPage) isArchivedEntry(path, packed []byte, previous contentstate.TreeEntry) (bool, error) {
	leaf, parent, err := p.entries.FindRecords(path)
	if err != nil || previous.IsDeletion() || leaf == nil && parent == nil {
		return false, err
	}
	var current, saved, held pb.FileVersion
	if err := errors.Join(index.DecodeVersion(packed, &current), index.DecodeVersion(previous.GetPackedVersion(), &saved)); err != nil {
		return false, err
	}
	if isDirectory := current.Type.IsDirectory() && saved.Type.IsDirectory(); leaf == nil || isDirectory && parent != nil {
		return isDirectory, nil
	}
	err = index.DecodeVersion(leaf.GetPackedVersion(), &held)
	return bytes.Equal(current.Hash, held.Hash) && bytes.Equal(saved.Hash, held.Hash), err
}

// omitContent records p.entry as missing if it has content and differs from previous.
func (p *diffPage) omitContent(path []byte, previous contentstate.TreeEntry) error {
	needsCopy, err := p.entry.Decode(&pb.FileVersion{Path: path})
	if err != nil || bytes.Equal(previous, p.entry) {
		return err
	}
	p.addEntry(path, contentstate.AppendTreeEntry(nil, p.entry.GetPackedVersion(), needsCopy || p.entry.IsMissing()))
	return nil
}

// checkCopy lists p.entry as unsaved if it is, and reports whether its copy must change.
func (p *diffPage) checkCopy(path []byte, isChanged bool) (needsClaim bool, _ error) {
	file := &pb.FileVersion{CollectionId: p.collection.Id, Path: bytes.Clone(path)}
	if needsCopy, err := slices.Clone(p.entry).Decode(file); !needsCopy {
		return false, err
	}
	durableCopy, err := p.tree.FindCopy(file)
	if err == nil && durableCopy == nil {
		// Apply links the entry if the blob is usable, and otherwise reports it as pending.
		var blob *contentstate.Blob
		if blob, err = p.blobs.GetBlob(file.CollectionId, file.Hash); blob != nil {
			p.savedFiles[uint32(p.batch.Count)] = file
			p.reusedFiles[uint32(p.batch.Count)] = file
			return true, nil
		}
	}
	health := contentstate.CopyReadable
	if durableCopy != nil && p.losses != nil {
		health, err = p.losses.GetHealth(durableCopy)
	}
	if err != nil {
		return false, err
	}
	if durableCopy == nil || health == contentstate.CopyLost {
		p.progress.UnsavedFiles = append(p.progress.UnsavedFiles, file)
		return true, nil
	}
	if health == contentstate.CopyOffline {
		p.progress.OfflinePath = file.Path
	}
	needsClaim = !contentstate.IsSaved(p.tree.State, durableCopy) ||
		contentstate.GetRetainUntil(p.tree.State, durableCopy) < p.request.RetainUntilNs
	if isChanged || needsClaim {
		p.savedFiles[uint32(p.batch.Count)] = file
	}
	// In a retry, the copy may be an upload of this stage, which the agent has counted.
	if isChanged && !p.request.IsRetry && durableCopy.DeleteAfterNs == 0 && !contentstate.IsKept(p.tree.State, durableCopy) {
		p.reusedFiles[uint32(p.batch.Count)] = file
	}
	return needsClaim, nil
}
