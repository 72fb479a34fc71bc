package raftstore

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/kv"
)

// IsRetryable reports whether err is a corruption, after which reads use another disk.
func IsRetryable(err error) bool {
	// IsCorruptionError formats its argument, which costs more than the read of an absent key.
	return err != nil && !errors.Is(err, pebble.ErrNotFound) && pebble.IsCorruptionError(err)
}

func getValue(source pebble.Reader, key []byte) ([]byte, bool, error) {
	value, closer, err := source.Get(key)
	if IsRetryable(err) {
		value, closer, err = source.Get(key)
	}
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, false, nil
	} else if err != nil {
		return nil, false, err
	}
	value = bytes.Clone(value)
	return value, true, closer.Close()
}

// getMessage returns the decoded value of key, or nil if there is none.
func getMessage[T any, P interface {
	*T
	proto.Message
}](source pebble.Reader, key []byte) (P, error) {
	value, found, err := getValue(source, key)
	if !found {
		return nil, err
	}
	message := P(new(T))
	if err := proto.Unmarshal(value, message); err != nil {
		return nil, fmt.Errorf("decode value of key %q: %w", key, err)
	}
	return message, nil
}

// spaceReader implements kv.Reader for the keys with one prefix.
type spaceReader struct {
	source pebble.Reader
	prefix []byte
}

func (r *spaceReader) Get(key []byte) ([]byte, bool, error) {
	return getValue(r.source, slices.Concat(r.prefix, key))
}

// getBounds returns the prefixed form of [lower, upper).
func (r *spaceReader) getBounds(lower, upper []byte) (prefixedLower, prefixedUpper []byte) {
	if upper == nil {
		return slices.Concat(r.prefix, lower), kv.GetPrefixEnd(r.prefix)
	}
	if bytes.Compare(lower, upper) > 0 {
		upper = lower
	}
	return slices.Concat(r.prefix, lower), slices.Concat(r.prefix, upper)
}

func (r *spaceReader) NewIterator(lower, upper []byte) (kv.Iterator, error) {
	var options pebble.IterOptions
	options.LowerBound, options.UpperBound = r.getBounds(lower, upper)
	iterator, err := r.source.NewIter(&options)
	if err != nil {
		return nil, err
	}
	return &spaceIterator{Iterator: iterator, seekKey: slices.Clip(r.prefix)}, nil
}

type spaceIterator struct {
	*pebble.Iterator
	seekKey []byte // starts with the prefix
}

func (it *spaceIterator) Key() []byte { return it.Iterator.Key()[prefixSize:] }

func (it *spaceIterator) SeekGE(key []byte) bool {
	it.seekKey = append(it.seekKey[:prefixSize], key...)
	return it.Iterator.SeekGE(it.seekKey)
}

// spaceWriter implements kv.Writer for the keys with one prefix in an indexed batch.
type spaceWriter struct {
	spaceReader
	batch *pebble.Batch
	key   []byte // starts with the prefix
}

func newSpaceWriter(batch *pebble.Batch, prefix []byte) *spaceWriter {
	return &spaceWriter{spaceReader: spaceReader{batch, prefix}, batch: batch, key: slices.Clip(prefix)}
}

func (w *spaceWriter) addPrefix(key []byte) []byte {
	w.key = append(w.key[:prefixSize], key...)
	return w.key
}

func (w *spaceWriter) Get(key []byte) ([]byte, bool, error) {
	return getValue(w.batch, w.addPrefix(key))
}
func (w *spaceWriter) Set(key, value []byte) error { return w.batch.Set(w.addPrefix(key), value, nil) }
func (w *spaceWriter) Delete(key []byte) error     { return w.batch.Delete(w.addPrefix(key), nil) }

// maxPointDeleteCount is the size up to which a range is deleted key by key. Every range
// tombstone makes the next read sort all those in the memtable again, so many small ones cost
// quadratic time.
const maxPointDeleteCount = 256

func (w *spaceWriter) DeleteRange(lower, upper []byte) error {
	remainingCount := maxPointDeleteCount
	return kv.ScanRange(w, lower, upper, func(key, _ []byte) error {
		if remainingCount--; remainingCount >= 0 {
			return w.Delete(key)
		}
		start, end := w.getBounds(key, upper)
		if err := w.batch.DeleteRange(start, end, nil); err != nil {
			return err
		}
		return kv.ErrStopScan
	})
}
