package listing

import (
	"context"
	"errors"
	"slices"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/server/core/catalog/view"
	"github.com/fedstore/fedstore/internal/state/index"
)

// The end of a listing claims that the collection has no further file. This file has the conditions of that claim: all
// pages are of one publication in one history, and a scan has filled its index.

// maxOpenDeletionBytes bounds pb.FetchPage.unconfirmed_paths.
const maxOpenDeletionBytes = 1 << 20

const scanRemedy = "wait for its agent, or have its owner run 'fedstore publish'"

// pinCollection sets q.Version.Collection at the first page, and later fails if a restore or an unpublication has followed that.
func (q *Query) pinCollection(core *view.Core, collection *pb.Collection) error {
	accessIndex, expected := core.Replica.GetAppliedIndex(raftgroup.Access), q.Version.Collection
	switch {
	case expected == nil:
		deletion, err := getDeletion(core, collection)
		q.Version.Collection = &pb.CollectionVersion{
			Id: collection.Id, Incarnation: collection.Incarnation, AccessIndex: accessIndex, DeletionIndex: deletion.LogIndex,
		}
		return err
	case expected.Id != collection.Id || !raftgroup.IsSameHistory(expected.AccessIndex, accessIndex):
		return errcode.New(errcode.VersionChanged, "the metadata was restored while collection %q was read", collection.Name)
	case q.SelectsSnapshot() || expected.Incarnation == collection.Incarnation:
		return nil
	case expected.Incarnation > collection.Incarnation:
		return errcode.New(errcode.Unavailable, "the replica has incarnation %d of collection %q, expected %d",
			collection.Incarnation, collection.Name, expected.Incarnation)
	}
	return errcode.New(errcode.VersionChanged, "collection %q was unpublished while it was read", collection.Name)
}

// loadUnconfirmedPaths follows the read of the last deletion, so that mayMissRenames covers each later one, and the
// end of a pending scan, which stores the skipped paths.
func (q *Query) loadUnconfirmedPaths(core *view.Core, collection *pb.Collection) error {
	shard := core.GetShardReader(collection)
	deletedPaths, err := index.ListOpenDeletions(shard, collection.Id, q.Path, maxOpenDeletionBytes)
	if errors.Is(err, index.ErrTooManyDeletions) {
		return errcode.New(errcode.Unavailable, "a scan of collection %q has deleted many paths, and may have yet to add them under "+
			"new names: %s", collection.Name, scanRemedy)
	}
	skippedPaths, skippedErr := index.ListSkippedPaths(shard, collection.Id)
	skippedPaths = slices.DeleteFunc(skippedPaths, func(path []byte) bool { return !names.IsWithin(path, q.Path) && !names.IsWithin(q.Path, path) })
	q.unconfirmedPaths, q.hasOpenDeletions = append(deletedPaths, skippedPaths...), len(deletedPaths) > 0
	return errors.Join(err, skippedErr)
}

// isForMirror reports whether q, a query of a collection, reads the current files for `fetch --mirror`.
func (q *Query) isForMirror() bool {
	return q.requiresScannedIndex && q.includeExtents && !q.SelectsSnapshot()
}

// getDeletion takes any entry of a shard before version.V5 for a deletion.
func getDeletion(core *view.Core, collection *pb.Collection) (index.Deletion, error) {
	if group := raftgroup.GetIndexID(collection.Shard); core.Replica.GetVersion(group) < version.V5 {
		return index.Deletion{LogIndex: core.Replica.GetAppliedIndex(group)}, nil
	}
	return index.GetDeletion(core.GetShardReader(collection), collection.Id)
}

// mayMissRenames reports whether the collection of a query for a mirror may have lost an entry since the first page, or
// in a scan that had not ended then.
func (q *Query) mayMissRenames(core *view.Core, resolved *view.Resolution) (bool, error) {
	if resolved.Project != nil || !q.isForMirror() {
		return false, nil
	}
	deletion, err := getDeletion(core, resolved.Collection)
	return q.hasOpenDeletions || deletion.LogIndex != q.Version.Collection.DeletionIndex, err
}

// requirePublished fails if q selects the current files of an unpublished collection. An agent lists the index itself.
func (q *Query) requirePublished(r *view.Request, resolved *view.Resolution) error {
	if !resolved.Collection.GetUnpublished() || resolved.IsForAgent || q.SelectsSnapshot() || q.IncludeVersions {
		return nil
	}
	if err := explainAbsence(r, resolved, &Query{Path: q.Path, includeExtents: true}); err != nil {
		return err
	}
	return errcode.New(errcode.NotFound, "%q is no longer published", resolved.Name+":"+string(q.Path))
}

// requireWholeIndex fails if the index that q reads may lack files of the collection. The shard may change at any time, so it
// precedes and follows each read.
func (q *Query) requireWholeIndex(core *view.Core, resolved *view.Resolution) error {
	collection := resolved.Collection
	if collection == nil || collection.Unpublished || q.SelectsSnapshot() {
		return nil
	}
	incarnation, err := index.GetIncarnation(core.GetShardReader(collection), collection)
	switch {
	case err != nil:
		return err
	case incarnation > collection.Incarnation:
		return errcode.New(errcode.Unavailable, "the index of collection %q has incarnation %d, expected %d: it is being unpublished",
			collection.Name, incarnation, collection.Incarnation)
	case resolved.IsForAgent || q.IncludeVersions:
		return nil // The scan needs the first, and the recovery of durable copies the second.
	}
	if !q.requiresScannedIndex && collection.Incarnation == 0 {
		return nil
	}
	pending, err := index.FindPendingScan(core.GetShardReader(collection), collection)
	switch {
	case err != nil:
		return err
	case pending == pb.PendingScan_PENDING_SCAN_EMPTIED:
		return errcode.New(errcode.Unavailable, "collection %q has not been scanned since it was published again: %s", collection.Name, scanRemedy)
	case !q.requiresScannedIndex:
		return nil // Its origin may be gone for good, and its files must still be found.
	case pending == pb.PendingScan_PENDING_SCAN_CREATED:
		return errcode.New(errcode.Unavailable, "the first scan of collection %q has not ended: %s", collection.Name, scanRemedy)
	case pending == pb.PendingScan_PENDING_SCAN_RESTORED:
		return errcode.New(errcode.Unavailable, "collection %q has not been scanned since the metadata was restored, so its index may "+
			"be outdated: have its owner run 'fedstore restore confirm' and 'fedstore publish', or use 'fedstore fetch' without --mirror",
			collection.Name)
	}
	return nil
}

// isIndexObsoleteForAgent reports whether an agent would list the entries of an earlier incarnation, which remain after an
// interrupted registration. Its first batch deletes them, so it must not take their files for indexed.
func (q *Query) isIndexObsoleteForAgent(core *view.Core, resolved *view.Resolution) (bool, error) {
	collection := resolved.Collection
	if collection == nil || !resolved.IsForAgent || q.SelectsSnapshot() || q.IncludeVersions {
		return false, nil
	}
	incarnation, err := index.GetIncarnation(core.GetShardReader(collection), collection)
	return incarnation < collection.Incarnation, err
}

// hasPendingScan returns pb.NameInfo.awaits_scan.
func hasPendingScan(ctx context.Context, r *view.Request, collection *pb.Collection, consistency *pb.Consistency) (bool, error) {
	if err := r.ApplyConsistency(ctx, consistency, raftgroup.GetIndexID(collection.Shard)); err != nil {
		return false, err
	}
	pending, err := index.FindPendingScan(r.GetShardReader(collection), collection)
	deletion, deletionErr := getDeletion(r.Core, collection)
	skippedPaths, skippedErr := index.ListSkippedPaths(r.GetShardReader(collection), collection.Id)
	return pending != pb.PendingScan_PENDING_SCAN_NONE || deletion.IsOpen || len(skippedPaths) > 0, errors.Join(err, deletionErr, skippedErr)
}

// readCheckedPage is ReadPage for a reader that takes the last page for the end of the name.
func readCheckedPage(r *view.Request, resolved *view.Resolution, query *Query) (*Page, error) {
	if err := query.requirePublished(r, resolved); err != nil {
		return nil, err
	}
	isFirstPage := query.Version.GetCollection() == nil
	if err := query.pinSource(r, resolved); err != nil {
		return nil, err
	}
	if err := query.requireWholeIndex(r.Core, resolved); err != nil {
		return nil, err
	}
	if isObsolete, err := query.isIndexObsoleteForAgent(r.Core, resolved); isObsolete || err != nil {
		return &Page{}, err
	}
	if isFirstPage && resolved.Project == nil && query.isForMirror() {
		if err := query.loadUnconfirmedPaths(r.Core, resolved.Collection); err != nil {
			return nil, err
		}
	}
	result, err := ReadPage(r.Core, resolved, query)
	if err != nil {
		return nil, err
	}
	if result.replacedFingerprints, err = query.listReplacedFingerprints(r.Core, resolved, result); err != nil {
		return nil, err
	}
	if result.mayMissRenames, err = query.mayMissRenames(r.Core, resolved); err != nil {
		return nil, err
	}
	return result, query.requireWholeIndex(r.Core, resolved)
}
