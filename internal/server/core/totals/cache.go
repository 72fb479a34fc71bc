// Package totals counts the files and bytes beneath the paths of a collection, a snapshot or a project.
//
// It divides the paths into chunks, and keeps the totals of each in memory. Every write of a state machine marks the
// chunk of its path, so a query counts only the changed chunks and the two at its ends. The results equal those of a
// full count of the local replica. Nothing here is replicated or stored.
package totals

import (
	"bytes"
	"slices"
	"sort"
	"sync"
	"sync/atomic"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/state/durability/keyspace"
	"github.com/fedstore/fedstore/internal/state/index"
)

// The bounds of the cache, beyond which it drops arbitrary entries. A tree takes 0.1 to 2 bytes for each file.
const (
	maxCollectionCount        = 4096
	maxTreeCountPerCollection = 16
)

// positions has a log index of a collection's shard, and one of the durability group.
type positions struct{ shard, durability uint64 }

func (p positions) includes(other positions) bool {
	return p.shard >= other.shard && p.durability >= other.durability
}

func (p *positions) raiseTo(other positions) {
	p.shard, p.durability = max(p.shard, other.shard), max(p.durability, other.durability)
}

// chunk covers the paths from start up to the start of the next chunk.
type chunk struct {
	start []byte
	// count is nil if the chunk has not been counted.
	count     *rangeCount
	lastWrite positions
}

// tree has the chunks of one Source, in order. The first starts at the empty path.
type tree struct {
	chunks     []*chunk
	readsIndex bool
	// installCount is Replica.GetInstallCount of both groups when the tree was created.
	installCount uint64
}

// findChunk returns the index of the chunk that covers path.
func (t *tree) findChunk(path []byte) int {
	return sort.Search(len(t.chunks), func(i int) bool { return bytes.Compare(t.chunks[i].start, path) > 0 }) - 1
}

// getEnd returns the end of the chunk with index i, which is nil for the last one.
func (t *tree) getEnd(i int) []byte {
	if i+1 < len(t.chunks) {
		return t.chunks[i+1].start
	}
	return nil
}

// markWrite marks the chunk of path and, with includesSubtree, those beneath it.
func (t *tree) markWrite(path []byte, includesSubtree bool, write positions) {
	first := t.findChunk(path)
	last := first
	if includesSubtree && len(path) == 0 {
		last = len(t.chunks) - 1
	} else if includesSubtree && first+1 < len(t.chunks) && bytes.HasPrefix(t.chunks[first+1].start, path) {
		last = t.findChunk(names.AppendSubtreeEnd(nil, path))
	}
	for _, marked := range t.chunks[first : last+1] {
		marked.lastWrite.raiseTo(write)
	}
}

// Cache is safe for concurrent use.
type Cache struct {
	// lastIndexes has, by group, the last log entry whose application has begun.
	lastIndexes []atomic.Uint64
	// isUsed spares the writes the mutex until the first query.
	isUsed atomic.Bool

	mutex sync.Mutex
	// trees is by collection ID and Source.Key.
	trees map[uint64]map[string]*tree
}

// NewCache wraps machines, which is indexed by raftgroup.ID, so that the result observes their writes.
func NewCache(machines []kv.ApplyFunc) *Cache {
	c := &Cache{lastIndexes: make([]atomic.Uint64, len(machines)), trees: map[uint64]map[string]*tree{}}
	for group := raftgroup.Durability; int(group) < len(machines); group++ {
		apply := machines[group]
		machines[group] = func(tx kv.Writer, entry kv.LogEntry) ([]byte, error) {
			// A tree that is created from now on starts as written by this entry.
			c.lastIndexes[group].Store(entry.Index)
			if !c.isUsed.Load() {
				return apply(tx, entry)
			}
			return apply(&observedWriter{Writer: tx, cache: c, isShard: group != raftgroup.Durability, logIndex: entry.Index}, entry)
		}
	}
	return c
}

func deleteAnyKey[Key comparable, Value any](entries map[Key]Value) {
	for key := range entries {
		delete(entries, key)
		return
	}
}

// getTree returns the tree of source, or a new one.
func (c *Cache) getTree(source *Source, installCount uint64) *tree {
	c.isUsed.Store(true)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	trees := c.trees[source.Collection.Id]
	if existing := trees[source.Key]; existing != nil && existing.installCount == installCount {
		return existing
	}
	if trees == nil {
		if len(c.trees) == maxCollectionCount {
			deleteAnyKey(c.trees)
		}
		trees = map[string]*tree{}
		c.trees[source.Collection.Id] = trees
	} else if len(trees) == maxTreeCountPerCollection {
		deleteAnyKey(trees)
	}
	created := newTree()
	created.readsIndex, created.installCount = source.IsCurrentTree, installCount
	created.chunks[0].lastWrite.durability = c.lastIndexes[raftgroup.Durability].Load()
	if source.IsCurrentTree {
		created.chunks[0].lastWrite.shard = c.lastIndexes[raftgroup.GetIndexID(source.Collection.Shard)].Load()
	}
	trees[source.Key] = created
	return created
}

func newTree() *tree { return &tree{chunks: []*chunk{{}}} }

// getChunk returns a copy of the chunk that covers path, and its end or nil.
func (c *Cache) getChunk(t *tree, path []byte) (chunk, []byte) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	i := t.findChunk(path)
	return *t.chunks[i], t.getEnd(i)
}

// findMiddleStart returns the median of the chunk starts after r.start and before r.end, or nil.
func (c *Cache) findMiddleStart(t *tree, r pathRange) []byte {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	later := t.chunks[t.findChunk(r.start)+1:]
	if count := sort.Search(len(later), func(i int) bool { return !isBefore(later[i].start, r.end) }); count > 0 {
		return later[count/2].start
	}
	return nil
}

// storeCount makes the range of count a chunk, unless another query has divided it. The rest of its former chunk
// has no count then.
func (c *Cache) storeCount(t *tree, count *rangeCount) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	start, end := count.start, count.end
	i := t.findChunk(start)
	old, oldEnd := t.chunks[i], t.getEnd(i)
	coversStart, coversEnd := bytes.Equal(start, old.start), bytes.Equal(end, oldEnd)
	if oldEnd != nil && isBefore(oldEnd, end) || count.readCount < minSplitReadCount && (!coversStart || !coversEnd) {
		return
	}
	parts := []*chunk{{start: start, count: count, lastWrite: old.lastWrite}}
	if !coversStart {
		parts = slices.Insert(parts, 0, &chunk{start: old.start, lastWrite: old.lastWrite})
	}
	if !coversEnd {
		parts = append(parts, &chunk{start: end, lastWrite: old.lastWrite})
	}
	t.chunks = slices.Replace(t.chunks, i, i+1, parts...)
}

// observedWriter marks the chunks that one log entry changes.
type observedWriter struct {
	kv.Writer
	cache    *Cache
	isShard  bool
	logIndex uint64
}

func (w *observedWriter) Set(key, value []byte) error {
	w.observeKey(key, value)
	return w.Writer.Set(key, value)
}

func (w *observedWriter) Delete(key []byte) error {
	w.observeKey(key, nil)
	return w.Writer.Delete(key)
}

// DeleteRange is used for entries only when it clears a collection.
func (w *observedWriter) DeleteRange(lower, upper []byte) error {
	w.observeKey(lower, nil)
	return w.Writer.DeleteRange(lower, upper)
}

// observeKey takes a nil value for a deletion. A file, or its removal, decides about the archived versions beneath its
// path, and so does an archive record.
func (w *observedWriter) observeKey(key, value []byte) {
	if !w.isShard {
		if collectionID, path, isMatch := keyspace.ParseVersionKey(key, keyspace.PrefixCopy); isMatch {
			w.markWrite(collectionID, path, false, positions{durability: w.logIndex})
		} else if collectionID, path, isMatch := keyspace.ParseVersionKey(key, keyspace.PrefixArchive); isMatch {
			w.markWrite(collectionID, path, true, positions{durability: w.logIndex})
		}
	} else if collectionID, path, isEntry := index.ParseEntryKey(key); isEntry {
		var file pb.FileVersion
		isParent := value != nil && index.DecodeVersion(value, &file) == nil && file.Type == pb.EntryType_ENTRY_TYPE_PARENT_DIRECTORY
		w.markWrite(collectionID, path, !isParent || w.wasLeaf(key, collectionID), positions{shard: w.logIndex})
	}
}

// wasLeaf reports whether a cached collection has no parent directory at key yet. A new mtime of one changes no total.
func (w *observedWriter) wasLeaf(key []byte, collectionID uint64) bool {
	w.cache.mutex.Lock()
	isCached := len(w.cache.trees[collectionID]) > 0
	w.cache.mutex.Unlock()
	if !isCached {
		return false
	}
	var file pb.FileVersion
	previous, _, _ := w.Get(key)
	return index.DecodeVersion(previous, &file) != nil || file.Type != pb.EntryType_ENTRY_TYPE_PARENT_DIRECTORY
}

func (w *observedWriter) markWrite(collectionID uint64, path []byte, includesSubtree bool, write positions) {
	w.cache.mutex.Lock()
	defer w.cache.mutex.Unlock()
	for _, t := range w.cache.trees[collectionID] {
		if t.readsIndex || !w.isShard {
			t.markWrite(path, includesSubtree, write)
		}
	}
}
