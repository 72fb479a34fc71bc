package totals

import (
	"bytes"
	"cmp"
	"context"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/consensus"
	"github.com/fedstore/fedstore/internal/state/durability/contentstate"
	"github.com/fedstore/fedstore/internal/state/durability/keyspace"
)

const (
	// A new chunk has about chunkReadCount versions and copies, and is counted in a few milliseconds. It is divided again
	// once it has grown to maxChunkReadCount.
	chunkReadCount, maxChunkReadCount = 4096, 16384
	// A range within a chunk becomes a chunk itself if it takes minSplitReadCount reads. Otherwise every directory would.
	minSplitReadCount = 256
	// maxPassChunkCount bounds the chunks that one pass counts, and so the time for which it holds its views.
	maxPassChunkCount = 512
	// One query uses half of the CPU cores, but at least minWorkerCount goroutines.
	minWorkerCount = 4
)

// VersionCursor reads the entries of a Source.
type VersionCursor interface {
	names.PathCursor
	IsParent() bool
	GetFile() (*pb.FileVersion, error)
	Close() error
}

// SnapshotCursor is a VersionCursor whose entries can be missing or unstable, whatever their copies are.
type SnapshotCursor interface {
	GetEntryState() (isMissing, isUnstable bool)
}

// LifetimeResolver completes the lifetime of a copy with the items of projects.
type LifetimeResolver interface {
	GetDeletionTime(*pb.DurableCopy, contentstate.CopyLifetime) (int64, error)
	Close() error
}

// Source is a tree of file versions of one collection.
type Source struct {
	Collection *pb.Collection
	// Key is equal for the sources of a collection that have the same versions. An empty one bypasses the cache.
	Key string
	// IsCurrentTree is set if the versions follow the index and the archive. Any others change only with their copies.
	IsCurrentTree bool
	// OpenVersions is called concurrently.
	OpenVersions func(shard, durability kv.Reader) (VersionCursor, error)
	// OpenLifetimes is nil for a project, whose versions no prune releases. It is called concurrently.
	OpenLifetimes func() LifetimeResolver
}

// pass reads one state of both groups.
type pass struct {
	cache             *Cache
	source            *Source
	tree              *tree
	shard, durability *consensus.View
	readAt            positions
	state             *pb.SnapshotState
	// pruneKey is empty if no prune can have released a copy of the source.
	pruneKey string
	// lossTable is nil if no copy is lost.
	lossTable *keyspace.SiteTable
	// countedChunkCount includes the partial chunks.
	countedChunkCount atomic.Int64
	workers           errgroup.Group
	// idleWorkerCount is the number of further goroutines that workers admits.
	idleWorkerCount atomic.Int64

	// mutex guards the results of the ranges, and uncountedRanges.
	mutex           sync.Mutex
	uncountedRanges []pathRange
}

func (c *Cache) beginPass(replica *consensus.Node, source *Source) (*pass, error) {
	shardID := raftgroup.GetIndexID(source.Collection.Shard)
	getInstallCount := func() uint64 {
		return replica.GetInstallCount(shardID)<<32 | replica.GetInstallCount(raftgroup.Durability)
	}
	p, installCount := &pass{cache: c, source: source, tree: newTree()}, getInstallCount()
	// The tree precedes the views, so that it observes every write that they lack.
	var cached *tree
	if c != nil && source.Key != "" {
		cached = c.getTree(source, installCount)
	} else {
		p.cache = &Cache{}
	}
	p.shard, p.durability = replica.OpenView(shardID), replica.OpenView(raftgroup.Durability)
	p.readAt = positions{p.shard.AppliedIndex, p.durability.AppliedIndex}
	table, err := keyspace.LoadSiteTable(p.durability)
	if err == nil {
		p.state, err = contentstate.GetSnapshotState(p.durability, source.Collection.Id)
	}
	if err == nil && source.OpenLifetimes != nil {
		p.pruneKey, err = contentstate.GetPruneKey(p.durability, source.Collection.Id)
	}
	if err != nil {
		p.Close()
		return nil, err
	}
	// Neither the loss of a site nor the installation of a Raft snapshot writes the keys that they affect.
	isInstalling := installCount&(1<<32|1) != 0 || installCount != getInstallCount()
	if contentstate.CanHaveUnreadableCopies(table) {
		p.lossTable = table
	} else if cached != nil && !isInstalling {
		p.tree = cached
	}
	return p, nil
}

func (p *pass) Close() {
	p.shard.Close()
	p.durability.Close()
}

// CountPaths returns the totals of each of paths, which are files or subtrees of the collection. It calls
// reportProgress about every second. A nil Cache counts every path.
func (c *Cache) CountPaths(
	ctx context.Context, replica *consensus.Node, source *Source, paths [][]byte, reportProgress func() error,
) ([]Counts, error) {
	results := make([]Counts, len(paths))
	var ranges []pathRange
	for i, path := range paths {
		ranges = appendRanges(ranges, path, &results[i])
	}
	for {
		p, err := c.beginPass(replica, source)
		if err != nil {
			return nil, err
		}
		ranges, err = p.addRanges(ranges)
		if p.Close(); err != nil {
			return nil, err
		}
		if len(ranges) == 0 {
			return results, nil
		}
		if err := cmp.Or(ctx.Err(), reportProgress()); err != nil {
			return nil, err
		}
	}
}

// appendRanges appends those that cover a subtree. There are two, because "a.txt" sorts between "a" and "a/b".
func appendRanges(ranges []pathRange, path []byte, result *Counts) []pathRange {
	if len(path) == 0 {
		return append(ranges, pathRange{result: result})
	}
	return append(ranges, pathRange{path, names.AppendSuccessor(nil, path), result},
		pathRange{append(bytes.Clone(path), '/'), names.AppendSubtreeEnd(nil, path), result})
}
