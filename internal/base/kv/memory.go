package kv

import (
	"bytes"

	"github.com/google/btree"
)

type pair struct{ key, value []byte }

// Memory is a Writer in memory, for tests and simulation. It is not safe for concurrent use.
type Memory struct {
	tree *btree.BTreeG[pair]
}

// NewMemory returns an empty key space.
func NewMemory() *Memory {
	return &Memory{tree: btree.NewG(16, func(a, b pair) bool { return bytes.Compare(a.key, b.key) < 0 })}
}

// Clone returns an independent copy in constant time.
func (m *Memory) Clone() *Memory { return &Memory{tree: m.tree.Clone()} }

// Get implements Reader.
func (m *Memory) Get(key []byte) ([]byte, bool, error) {
	item, found := m.tree.Get(pair{key: key})
	return item.value, found, nil
}

// Set implements Writer.
func (m *Memory) Set(key, value []byte) error {
	m.tree.ReplaceOrInsert(pair{bytes.Clone(key), bytes.Clone(value)})
	return nil
}

// Delete implements Writer.
func (m *Memory) Delete(key []byte) error {
	m.tree.Delete(pair{key: key})
	return nil
}

// DeleteRange implements Writer.
func (m *Memory) DeleteRange(lower, upper []byte) error {
	return ScanRange(m, lower, upper, func(key, _ []byte) error { return m.Delete(key) })
}

// NewIterator implements Reader.
func (m *Memory) NewIterator(lower, upper []byte) (Iterator, error) {
	return &memoryIterator{tree: m.tree.Clone(), lower: bytes.Clone(lower), upper: bytes.Clone(upper)}, nil
}

type memoryIterator struct {
	tree         *btree.BTreeG[pair]
	lower, upper []byte
	current      pair
	valid        bool
}

// moveTo makes item current; a tree traversal that calls it stops there.
func (it *memoryIterator) moveTo(item pair) bool {
	it.current = item
	it.valid = bytes.Compare(item.key, it.lower) >= 0 && (it.upper == nil || bytes.Compare(item.key, it.upper) < 0)
	return false
}

func (it *memoryIterator) SeekGE(key []byte) bool {
	if bytes.Compare(key, it.lower) < 0 {
		key = it.lower
	}
	it.valid = false
	it.tree.AscendGreaterOrEqual(pair{key: key}, it.moveTo)
	return it.valid
}

func (it *memoryIterator) SeekExact(key []byte) bool {
	return it.SeekGE(key) && bytes.Equal(it.current.key, key)
}

func (it *memoryIterator) SeekLT(key []byte) bool {
	if it.upper != nil && bytes.Compare(key, it.upper) > 0 {
		key = it.upper
	}
	it.valid = false
	it.tree.DescendLessOrEqual(pair{key: key}, func(item pair) bool { return bytes.Equal(item.key, key) || it.moveTo(item) })
	return it.valid
}

func (it *memoryIterator) Last() bool {
	if it.upper != nil {
		return it.SeekLT(it.upper)
	}
	it.valid = false
	it.tree.Descend(it.moveTo)
	return it.valid
}

func (it *memoryIterator) Next() bool {
	return it.valid && it.SeekGE(append(bytes.Clone(it.current.key), 0))
}

func (it *memoryIterator) First() bool     { return it.SeekGE(it.lower) }
func (it *memoryIterator) Key() []byte     { return it.current.key }
func (it *memoryIterator) Value() []byte   { return it.current.value }
func (it *memoryIterator) Close() error    { return nil }
func (it *memoryIterator) GetError() error { return nil }
