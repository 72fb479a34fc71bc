package raftstore

import (
	"bytes"

	"github.com/cockroachdb/pebble/v2"

	"github.com/fedstore/fedstore/internal/base/kv"
)

// minPooledGetCount point reads of one table in a transaction predict many more.
const minPooledGetCount = 16

// tableIterators are a transaction's iterators over the keys with one first byte. A new iterator or a Get opens a
// file at every level of the database, which costs several times as much as a seek near the last one.
// Iterator.SetOptions lets an iterator observe the writes of its batch up to then.
type tableIterators struct {
	getCount int
	// point serves Get, with pointOptions. idle has been closed by its last user.
	point, idle  *pebble.Iterator
	pointOptions pebble.IterOptions
}

// getTable takes a key without the prefix of the space.
func (w *spaceWriter) getTable(key []byte) *tableIterators {
	var index byte
	if len(key) > 0 {
		index = key[0]
	}
	if w.tables == nil {
		w.tables = map[byte]*tableIterators{}
	}
	if w.tables[index] == nil {
		w.tables[index] = &tableIterators{}
	}
	return w.tables[index]
}

func (w *spaceWriter) Get(key []byte) ([]byte, bool, error) {
	table := w.getTable(key)
	if table.getCount++; table.getCount > minPooledGetCount {
		if value, found, err := w.seekValue(table, key); err == nil {
			return value, found, nil
		}
	}
	return getValue(w.batch, w.addPrefix(key)) // also retries on another disk
}

func (w *spaceWriter) seekValue(table *tableIterators, key []byte) (value []byte, found bool, err error) {
	if table.point != nil {
		table.point.SetOptions(&table.pointOptions)
	} else {
		table.pointOptions = pebble.IterOptions{LowerBound: w.prefix, UpperBound: kv.GetPrefixEnd(w.prefix), UseL6Filters: true}
		if table.point, err = w.batch.NewIter(&table.pointOptions); err != nil {
			return nil, false, err
		}
	}
	if found = table.point.SeekPrefixGE(w.addPrefix(key)); found {
		value, err = table.point.ValueAndErr()
	} else {
		err = table.point.Error()
	}
	if err != nil {
		_ = table.point.Close() // returns err
		table.point = nil
	}
	return bytes.Clone(value), found, err
}

func (w *spaceWriter) NewIterator(lower, upper []byte) (kv.Iterator, error) {
	table, options := w.getTable(lower), w.newIteratorOptions(lower, upper)
	iterator := table.idle
	if table.idle = nil; iterator != nil {
		iterator.SetOptions(options)
	} else {
		var err error
		if iterator, err = w.batch.NewIter(options); err != nil {
			return nil, err
		}
	}
	return &pooledIterator{w.wrapIterator(iterator, options), table}, nil
}

// pooledIterator returns its Pebble iterator to table.
type pooledIterator struct {
	spaceIterator
	table *tableIterators
}

func (it *pooledIterator) Close() error {
	if it.iterator == nil {
		return it.GetError()
	}
	defer func() { it.iterator = nil }()
	if it.err != nil || it.table.idle != nil {
		return it.spaceIterator.Close()
	}
	it.table.idle = it.iterator
	return nil
}

// closeIterators must precede the commit of the batch. Their users have had their errors.
func (w *spaceWriter) closeIterators() {
	for _, table := range w.tables {
		for _, iterator := range []*pebble.Iterator{table.point, table.idle} {
			if iterator != nil {
				_ = iterator.Close()
			}
		}
	}
	w.tables = nil
}
