package regions

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"

	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/server/agent/dataset"
	"github.com/fedstore/fedstore/internal/server/agent/scan"
	"github.com/fedstore/fedstore/internal/server/agent/statcache"
)

// scanObserver records the inodes that appear at restricted paths between two protects.
type scanObserver struct {
	*Policy
	// tracked, pruningRequests and directoryByPath precede the scan. history does so too, and is nil without pruningRequests.
	tracked         observedInodes
	pruningRequests map[string]uint64
	directoryByPath map[string]*createdDirectory
	history         *inodeHistory

	mutex sync.Mutex
	// changedPaths has only tracked paths.
	changedPaths map[string]bool
	// changedInodes has the numbers that history has for other paths than the changed ones.
	changedInodes map[uint64]bool
}

// beginScanObserver implements indexer.ScanObserver.
func (s *Service) beginScanObserver(ctx context.Context, collection *pb.Collection) (func([]statcache.Change), func(map[string]scan.Scope)) {
	o := &scanObserver{Policy: &Policy{service: s, collection: collection}, changedPaths: map[string]bool{}, changedInodes: map[uint64]bool{}}
	var err error
	if o.tracked, err = o.loadTrackedInodes(); len(o.tracked) > 0 {
		dataset.FlushEvents()
	}
	o.directoryByPath = s.getCreationTracker(collection.Name).listDirectories()
	if o.pruningRequests = s.listPruningRequests(collection.Name); err == nil && len(o.pruningRequests) > 0 {
		o.history, err = o.loadInodeHistory(nil)
	}
	return o.observeChanges, func(completedTargets map[string]scan.Scope) {
		ctx := context.WithoutCancel(ctx) // No later scan repeats the changes of an interrupted one.
		recordErr := o.recordChanges(ctx, completedTargets)
		if err == nil && o.history != nil && coversSubtree(completedTargets, "") {
			err = o.pruneEntries(ctx, o.pruningRequests, o.changedInodes)
		}
		if err = errors.Join(err, recordErr); err != nil {
			s.runtime.Logger.Warn("the inodes of restricted paths were not recorded", "collection", collection.Name, "error", err)
		}
	}
}

func (o *scanObserver) observeChanges(changes []statcache.Change) {
	for _, change := range changes {
		if change.Record == nil {
			continue
		}
		if _, isTracked := o.tracked[change.Path]; isTracked {
			o.mutex.Lock()
			o.changedPaths[change.Path] = true
			o.mutex.Unlock()
		}
		if o.history != nil && len(o.history.listFormerEntries(change.Path, change.Record.Inode, nil)) > 0 {
			o.mutex.Lock()
			o.changedInodes[change.Record.Inode] = true
			o.mutex.Unlock()
		}
	}
}

func (o *scanObserver) recordChanges(ctx context.Context, completedTargets map[string]scan.Scope) error {
	o.mutex.Lock()
	paths := addAncestors(slices.Collect(maps.Keys(o.changedPaths)))
	o.mutex.Unlock()
	maps.DeleteFunc(o.directoryByPath, func(path string, _ *createdDirectory) bool { return !coversSubtree(completedTargets, path) })
	// The earlier paths of a directory decide whether its present one conflicts with them.
	err := o.recordCreatedDirectories(ctx, o.directoryByPath)
	observed := o.readPresentInodes(ctx, paths)
	if slices.ContainsFunc(paths, func(path string) bool { return observed[path] != nil && !isSameInode(o.tracked[path], observed[path]) }) {
		err = errors.Join(err, o.recordInodes(ctx, nil, observed))
	}
	return err
}

func coversSubtree(targets map[string]scan.Scope, path string) bool {
	for ancestor := range names.WalkAncestors([]byte(path)) {
		if targets[string(ancestor)]&scan.ScopeSubtree != 0 {
			return true
		}
	}
	return false
}
