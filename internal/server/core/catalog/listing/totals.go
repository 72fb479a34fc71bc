package listing

import (
	"cmp"
	"context"
	"fmt"
	"math/bits"
	"time"

	"google.golang.org/grpc"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/server/core/archived"
	"github.com/fedstore/fedstore/internal/server/core/catalog/view"
	"github.com/fedstore/fedstore/internal/server/core/totals"
	"github.com/fedstore/fedstore/internal/state/durability/contentstate"
	"github.com/fedstore/fedstore/internal/state/durability/usagestate"
	"github.com/fedstore/fedstore/internal/state/index"
)

// GetTotals implements pb.CatalogServer.
func (s *Service) GetTotals(message *pb.TotalsRequest, stream grpc.ServerStreamingServer[pb.TotalsPage]) error {
	return view.ServeStream(s.core, message, stream, sendTotals, pb.CatalogClient.GetTotals)
}

func sendTotals(ctx context.Context, r *view.Request, message *pb.TotalsRequest, send func(*pb.TotalsPage) error) error {
	if count := len(message.Paths); count == 0 || count > maxPagePathCount {
		return errcode.New(errcode.Invalid, "the request has %d paths, expected 1 to %d", count, maxPagePathCount)
	}
	scope := message.Paths[0]
	for _, path := range message.Paths {
		if err := names.ValidateTargetPath(path); err != nil {
			return err
		}
		for ancestor := range names.WalkAncestors(scope) {
			if scope = ancestor; names.IsWithin(path, ancestor) {
				break
			}
		}
	}
	resolved, confirmedTime, err := PrepareRead(ctx, r, message.Name, scope, message.Consistency)
	if err != nil {
		return err
	}
	query := &Query{AtNanos: message.AtNs, SnapshotID: message.SnapshotId, Version: message.Version}
	if err := query.pinSource(r, resolved); err != nil {
		return err
	}
	counter := &totalCounter{Request: r, resolved: resolved, query: query, reportProgress: func() error { return send(&pb.TotalsPage{}) }}
	results, err := counter.countPaths(ctx, message.Paths)
	if err := cmp.Or(r.CheckAccessAfterRead(ctx, resolved), err); err != nil {
		return err
	}
	page := &pb.TotalsPage{StalenessNs: int64(time.Since(confirmedTime)), Version: query.Version}
	for _, counts := range results {
		page.Totals = append(page.Totals, &pb.Totals{
			FileCount: counts.FileCount, TotalBytes: counts.TotalBytes, DurableFileCount: counts.DurableFileCount,
			DurableBytes: counts.DurableBytes, ArchivedFileCount: counts.ArchivedFileCount, ArchivedBytes: counts.ArchivedBytes,
			LostFileCount: counts.LostFileCount, Digest: new(counts.Digest),
		})
	}
	if message.IncludesStoredBytes && resolved.Collection.GetOwner() == resolved.User && !query.SelectsSnapshot() {
		if err := counter.addStoredBytes(ctx, message.Paths, results, page.Totals); err != nil {
			return err
		}
	}
	return send(page)
}

// totalCounter counts the paths of one version of a name.
type totalCounter struct {
	*view.Request
	resolved       *view.Resolution
	query          *Query
	reportProgress func() error
}

// countPaths takes paths within the name.
func (c *totalCounter) countPaths(ctx context.Context, paths [][]byte) ([]totals.Counts, error) {
	results := make([]totals.Counts, len(paths))
	indexesByCollection := map[uint64][]int{}
	for i, path := range paths {
		for _, collection := range c.resolved.SelectCollections(path) {
			indexesByCollection[collection.Id] = append(indexesByCollection[collection.Id], i)
		}
	}
	for _, collection := range c.resolved.Collections {
		resultIndexes := indexesByCollection[collection.Id]
		if len(resultIndexes) == 0 {
			continue
		}
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		var collectionPaths [][]byte
		for _, i := range resultIndexes {
			collectionPaths = append(collectionPaths, c.resolved.ToCollectionPath(paths[i]))
		}
		counts, err := c.Totals.CountPaths(ctx, c.Replica, c.newSource(collection), collectionPaths, c.reportProgress)
		if err != nil {
			return nil, err
		}
		for i, resultIndex := range resultIndexes {
			results[resultIndex].Add(counts[i])
		}
	}
	return results, nil
}

func (c *totalCounter) newSource(collection *pb.Collection) *totals.Source {
	source := &totals.Source{Collection: collection}
	if c.resolved.Project == nil {
		source.OpenLifetimes = func() totals.LifetimeResolver { return &pinnedLifetimes{server: c.Core, collection: collection} }
	}
	switch project := c.resolved.Project; {
	case project != nil:
		if len(c.resolved.Withholding.Paths) == 0 {
			source.Key = fmt.Sprint("project ", c.resolved.View)
		}
		source.OpenVersions = func(shard, _ kv.Reader) (totals.VersionCursor, error) {
			return index.NewItemCursor(shard, project.Id, collection.Id, nil, c.resolved.Visibility)
		}
	case c.query.SelectsSnapshot():
		if id := *c.query.SnapshotID; c.canCacheSnapshot(collection, id) {
			source.Key = fmt.Sprint("snapshot ", id)
		}
		source.OpenVersions = func(_, durability kv.Reader) (totals.VersionCursor, error) {
			return NewSnapshotCursor(durability, collection, c.query)
		}
	default:
		includesReplaced := c.resolved.ReadsSnapshots()
		source.Key = fmt.Sprintf("current %t %t %q %q", includesReplaced, collection.Unpublished, collection.Root, collection.Excludes)
		source.IsCurrentTree = true
		source.OpenVersions = func(shard, durability kv.Reader) (totals.VersionCursor, error) {
			if collection.Unpublished {
				shard = kv.NewMemory() // The index may not have been cleared yet.
			}
			cursor, err := archived.NewCursor(shard, durability, collection)
			if err == nil && includesReplaced {
				cursor.IncludeReplaced()
			}
			return cursor, err
		}
	}
	return source
}

// canCacheSnapshot is false for a tree with copies outside snapshots, which hide each other across directories. An
// error, or the absence of the snapshot, is left to the count.
func (c *totalCounter) canCacheSnapshot(collection *pb.Collection, id uint64) bool {
	reader := c.Replica.GetReader(raftgroup.Durability)
	snapshot, _ := contentstate.GetSnapshot(reader, collection.Id, id)
	state, err := contentstate.GetSnapshotState(reader, collection.Id)
	return snapshot != nil && err == nil && !state.HasBase
}

// addStoredBytes completes replies, whose paths have results, with what only the collection's owner may know.
func (c *totalCounter) addStoredBytes(ctx context.Context, paths [][]byte, results []totals.Counts, replies []*pb.Totals) error {
	for i, reply := range replies {
		reply.HistoryBytes = results[i].HistoryBytes
	}
	reader := c.Replica.GetReader(raftgroup.Durability)
	if isMigrating, err := usagestate.IsMigrating(reader); isMigrating || err != nil || c.Replica.GetVersion(raftgroup.Durability) < version.V4 {
		return err
	}
	usage, err := usagestate.GetCollectionUsage(reader, c.resolved.Collection.Id)
	if err != nil {
		return err
	}
	for i, reply := range replies {
		reply.StoredBytes = new(usage.StoredBytes)
		if len(paths[i]) == 0 {
			continue
		}
		whole, err := c.countPaths(ctx, [][]byte{nil})
		if err != nil {
			return err
		}
		partBytes := results[i].DurableBytes + results[i].HistoryBytes
		high, low := bits.Mul64(usage.StoredBytes, partBytes)
		*reply.StoredBytes, _ = bits.Div64(high, low, max(whole[0].DurableBytes+whole[0].HistoryBytes, partBytes, 1))
	}
	return nil
}
