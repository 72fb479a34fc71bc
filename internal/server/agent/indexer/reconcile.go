package indexer

import (
	"context"
	"errors"
	"iter"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/server/agent/statcache"
)

// reconcileBatchCount is the number of records that reconciliation writes at once.
const reconcileBatchCount = 4096

// reconcileCache makes the records of a collection equal its index, unless they are known to.
func (u *Updater) reconcileCache(ctx context.Context, update Update, cache statcache.Collection) error {
	if err := cache.BeginMove(update.Collection.MoveCount); err != nil {
		return err
	}
	isReconciled, err := cache.IsReconciled(update.Collection.Incarnation)
	if err != nil || isReconciled {
		return err
	}
	entries := func(func(*pb.Entry, error) bool) {}
	if !update.IsIndexEmpty {
		entries = u.registry.ListEntries(ctx, &pb.ListRequest{Name: update.Collection.Name, IncludeParentDirectories: true})
	}
	if err := u.copyEntries(entries, cache); err != nil {
		return err
	}
	// A later epoch may have found the index changed by another process since the listing began.
	return u.registry.RunInEpoch(update.Epoch, func() error { return cache.MarkReconciled(update.Collection.Incarnation) })
}

// copyEntries merges entries, in path order, into cache. A record that already matches its entry
// keeps its file system metadata, so that its file is not hashed again.
func (u *Updater) copyEntries(entries iter.Seq2[*pb.Entry, error], cache statcache.Collection) error {
	snapshot := cache.OpenSnapshot()
	defer snapshot.Close()
	nextRecord, stopRecords := iter.Pull2(snapshot.ListRecords(""))
	defer stopRecords()
	nextEntry, stopEntries := iter.Pull2(entries)
	defer stopEntries()

	// The root's record is not listed, so it is deleted first, and stored again if the index has it.
	changes := []statcache.Change{{Path: ""}}
	cached, recordErr, hasRecord := nextRecord()
	entry, entryErr, hasEntry := nextEntry()
	for (hasRecord || hasEntry) && recordErr == nil && entryErr == nil {
		u.WorkCount.Add(1)
		old := cached.Record
		if path := entry.GetPath(); !hasEntry || hasRecord && cached.Path < string(path) {
			changes = append(changes, statcache.Change{Path: cached.Path, Old: &old})
			cached, recordErr, hasRecord = nextRecord()
		} else {
			indexed, isCached := statcache.NewRecord(entry.File), hasRecord && cached.Path == string(path)
			if !isCached {
				changes = append(changes, statcache.Change{Path: string(path), Record: &indexed})
			} else {
				if !cached.IsSameVersion(&indexed) {
					changes = append(changes, statcache.Change{Path: cached.Path, Record: &indexed, Old: &old})
				}
				cached, recordErr, hasRecord = nextRecord()
			}
			entry, entryErr, hasEntry = nextEntry()
		}
		if len(changes) == reconcileBatchCount {
			if err := cache.ApplyChanges(changes, nil); err != nil {
				return err
			}
			changes = changes[:0]
		}
	}
	if err := errors.Join(recordErr, entryErr); err != nil {
		return err
	}
	return cache.ApplyChanges(changes, nil)
}
