package totals

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"runtime"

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
	// A chunk has at most chunkPathCount copies, and twice as many entries. It is counted in about 3 ms.
	chunkPathCount = 2048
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

// Source is a tree of file versions of one collection.
type Source struct {
	Collection *pb.Collection
	// Key is equal for the sources of a collection that have the same versions. An empty one bypasses the cache.
	Key string
	// IsCurrentTree is set if the versions follow the index and the archive. Any others change only with their copies.
	IsCurrentTree bool
	// OpenVersions is called concurrently.
	OpenVersions func(shard, durability kv.Reader) (VersionCursor, error)
}

// pass reads one state of both groups.
type pass struct {
	cache             *Cache
	source            *Source
	tree              *tree
	shard, durability *consensus.View
	readAt            positions
	state             *pb.SnapshotState
	// lossTable is nil if no copy is lost.
	lossTable *keyspace.SiteTable
	// countedChunkCount includes the partial chunks.
	countedChunkCount int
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
	p, err := c.beginPass(replica, source)
	if err != nil {
		return nil, err
	}
	defer func() {
		if p != nil {
			p.Close()
		}
	}()
	results := make([]Counts, len(paths))
	for i, path := range paths {
		for _, bounds := range listRanges(path) {
			for start, isDone := bounds[0], false; !isDone; {
				if p.countedChunkCount >= maxPassChunkCount {
					p.Close()
					p = nil
					if err := cmp.Or(ctx.Err(), reportProgress()); err != nil {
						return nil, err
					}
					if p, err = c.beginPass(replica, source); err != nil {
						return nil, err
					}
				}
				if start, err = p.addChunk(&results[i], start, bounds[1]); err != nil {
					return nil, err
				}
				isDone = start == nil || !isBefore(start, bounds[1])
			}
		}
	}
	return results, nil
}

// listRanges returns the starts and ends that cover a subtree. There are two, because "a.txt" sorts between "a" and "a/b".
func listRanges(path []byte) [][2][]byte {
	if len(path) == 0 {
		return [][2][]byte{{}}
	}
	return [][2][]byte{
		{path, names.AppendSuccessor(nil, path)}, {append(bytes.Clone(path), '/'), names.AppendSubtreeEnd(nil, path)},
	}
}

// addChunk adds the paths from start on to total, up to end or the end of their chunk at most. It returns where it has
// stopped, or nil after the last path.
func (p *pass) addChunk(total *Counts, start, end []byte) (next []byte, _ error) {
	current, chunkEnd, count := p.cache.getChunk(p.tree, start)
	isCurrent := count != nil && (!count.awaitsStage || count.lastStageID == p.state.LastStageId)
	if end == nil || chunkEnd != nil && bytes.Compare(chunkEnd, end) < 0 {
		end = chunkEnd
	}
	coversStart := bytes.Equal(start, current.start)
	if isCurrent && coversStart && bytes.Equal(end, chunkEnd) {
		total.Add(count.Counts)
		return end, nil
	}
	parts, next, err := p.countParts(start, end)
	if err != nil {
		return nil, err
	}
	for _, part := range parts {
		total.Add(part.count.Counts)
	}
	if parts[0].count.readCount < minSplitReadCount && (!coversStart || !bytes.Equal(next, chunkEnd)) {
		return next, nil
	}
	if !coversStart {
		parts = append([]*chunk{{start: current.start}}, parts...)
	}
	if !bytes.Equal(next, chunkEnd) {
		parts = append(parts, &chunk{start: next})
	}
	p.cache.replaceChunk(p.tree, current, parts)
	return next, nil
}

// countParts divides [start, end) into chunks, and counts them concurrently. It returns the end of the last one, which
// is before end if the pass has counted enough.
func (p *pass) countParts(start, end []byte) (parts []*chunk, next []byte, _ error) {
	divider, err := p.openDivider(start, end)
	if err != nil {
		return nil, nil, err
	}
	var workers errgroup.Group
	workers.SetLimit(max(minWorkerCount, runtime.GOMAXPROCS(0)/2))
	next = bytes.Clone(start)
	for isLast := false; !isLast; {
		part, partEnd := &chunk{start: next}, divider.findPartEnd(next)
		parts, next = append(parts, part), partEnd
		workers.Go(func() (err error) {
			part.count, err = p.countRange(part.start, partEnd)
			return err
		})
		p.countedChunkCount++
		isLast = bytes.Equal(next, end) || len(parts) > 1 && p.countedChunkCount >= maxPassChunkCount
	}
	return parts, next, errors.Join(divider.Close(), workers.Wait())
}
