package agent

import (
	"cmp"
	"context"
	"errors"
	"io"
	"iter"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/retry"
	"github.com/fedstore/fedstore/internal/server/agent/statcache"
)

// reconcileBatchCount is the number of records that reconciliation writes at once.
const reconcileBatchCount = 4096

// reconcileCache makes the records of a collection equal its index, unless they are known to.
func (u *updater) reconcileCache(ctx context.Context, update indexUpdate, cache statcache.Collection) error {
	if err := cache.BeginMove(update.collection.MoveCount); err != nil {
		return err
	}
	isReconciled, err := cache.IsReconciled(update.collection.Incarnation)
	if err != nil || isReconciled {
		return err
	}
	entries := func(func(*pb.Entry, error) bool) {}
	if !update.isIndexEmpty {
		entries = u.agent.listEntries(ctx, &pb.ListRequest{Name: update.collection.Name, IncludeParentDirectories: true})
	}
	if err := u.copyEntries(entries, cache); err != nil {
		return err
	}
	// A later epoch may have found the index changed by another process since the listing began.
	u.agent.mutex.Lock()
	defer u.agent.mutex.Unlock()
	if update.epoch.hasEnded() {
		return update.epoch.session.GetError()
	}
	return cache.MarkReconciled(update.collection.Incarnation)
}

// copyEntries merges entries, in path order, into cache. A record that already matches its entry
// keeps its file system metadata, so that its file is not hashed again.
func (u *updater) copyEntries(entries iter.Seq2[*pb.Entry, error], cache statcache.Collection) error {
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
		u.workCount.Add(1)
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

// listEntries iterates linearizably over the entries at and beneath the name and path of query, in path order. It
// resumes an interrupted listing, at the same version of a project, until ctx ends. An error ends the sequence.
func (a *agent) listEntries(ctx context.Context, query *pb.ListRequest) iter.Seq2[*pb.Entry, error] {
	return func(yield func(*pb.Entry, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		var lastPath []byte
		var listingVersion *pb.ListingVersion
		for failureCount := 0; ; failureCount++ {
			stream, err := a.bulkCatalog.List(ctx, &pb.ListRequest{
				Name: query.Name, Path: query.Path, IsForProtect: query.IsForProtect, IncludeVersions: query.IncludeVersions,
				IncludeParentDirectories: query.IncludeParentDirectories, MarksChainLinks: query.MarksChainLinks,
				IncludeLinkTargets: query.IncludeLinkTargets,

				Recursive: true, StartAfter: lastPath, Version: listingVersion,
				Consistency: &pb.Consistency{Linearizable: true},
			})
			for err == nil {
				var page *pb.ListPage
				page, err = stream.Recv()
				listingVersion = cmp.Or(listingVersion, page.GetVersion())
				for _, entry := range page.GetEntries() {
					lastPath, failureCount = entry.Path, 0
					if !yield(entry, nil) {
						return
					}
				}
			}
			if errors.Is(err, io.EOF) {
				return
			}
			if errcode.Get(err) != errcode.Unavailable || retry.Default.WaitBeforeRetry(ctx, failureCount) != nil {
				yield(nil, errcode.FromRPC(err))
				return
			}
		}
	}
}
