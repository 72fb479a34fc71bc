package raftstore

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/batchrepr"
	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/consensus/protocol"
)

// maxReadAttemptCount bounds the damaged tables that one operation can meet and still succeed.
const maxReadAttemptCount = 8

// RetryAfterRepair calls read again while it fails on a corrupt table, because each such failure
// repairs that table from another disk.
func RetryAfterRepair(read func() error) error {
	for attemptCount := 1; ; attemptCount++ {
		err := read()
		if err == nil || attemptCount == maxReadAttemptCount || !pebble.IsCorruptionError(err) {
			return err
		}
	}
}

func getValue(source pebble.Reader, key []byte) (value []byte, found bool, err error) {
	err = RetryAfterRepair(func() error {
		borrowed, closer, err := source.Get(key)
		if errors.Is(err, pebble.ErrNotFound) {
			return nil
		} else if err != nil {
			return err
		}
		// Only Close reports that the value could not be read.
		value = bytes.Clone(borrowed)
		err = closer.Close()
		found = err == nil
		return err
	})
	if !found {
		return nil, false, err
	}
	return value, true, nil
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

// classifyError lets the caller of a request try again, here or at another core. An error in a
// transaction gets no code, which would make it a rejection.
func (r *spaceReader) classifyError(err error) error {
	if _, isTransaction := r.source.(*pebble.Batch); err == nil || isTransaction {
		return err
	}
	return errcode.New(errcode.Unavailable, "read the metadata: %w", err)
}

func (r *spaceReader) Get(key []byte) ([]byte, bool, error) {
	value, found, err := getValue(r.source, slices.Concat(r.prefix, key))
	return value, found, r.classifyError(err)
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

func (r *spaceReader) newIteratorOptions(lower, upper []byte) *pebble.IterOptions {
	// Only SeekExact reads filters. Most of its keys are absent, so that of the last level pays too.
	options := &pebble.IterOptions{UseL6Filters: true}
	options.LowerBound, options.UpperBound = r.getBounds(lower, upper)
	return options
}

func (r *spaceReader) wrapIterator(iterator *pebble.Iterator, options *pebble.IterOptions) spaceIterator {
	return spaceIterator{
		reader: r, iterator: iterator, seekKey: slices.Clip(r.prefix), lower: options.LowerBound, upper: options.UpperBound,
	}
}

func (r *spaceReader) NewIterator(lower, upper []byte) (kv.Iterator, error) {
	options := r.newIteratorOptions(lower, upper)
	iterator, err := r.source.NewIter(options)
	if err != nil {
		return nil, err
	}
	return new(r.wrapIterator(iterator, options)), nil
}

// spaceIterator implements kv.Iterator. Pebble's own forgets its error at the next seek, and returns
// nil for a value that it cannot read.
type spaceIterator struct {
	reader   *spaceReader
	iterator *pebble.Iterator
	seekKey  []byte // starts with the prefix
	limitKey []byte
	value    []byte
	// lower and upper are the bounds, with the prefix.
	lower, upper []byte
	err          error
}

func (it *spaceIterator) finishMove(isValid bool) bool {
	if isValid {
		it.value, it.err = it.iterator.ValueAndErr()
	} else {
		it.value, it.err = nil, it.iterator.Error()
	}
	return isValid && it.err == nil
}

func (it *spaceIterator) First() bool { return it.err == nil && it.finishMove(it.iterator.First()) }
func (it *spaceIterator) Last() bool  { return it.err == nil && it.finishMove(it.iterator.Last()) }
func (it *spaceIterator) Next() bool  { return it.err == nil && it.finishMove(it.iterator.Next()) }

func (it *spaceIterator) SeekGE(key []byte) bool {
	it.seekKey = append(it.seekKey[:prefixSize], key...)
	return it.err == nil && it.finishMove(it.iterator.SeekGE(it.seekKey))
}

func (it *spaceIterator) SeekLT(key []byte) bool {
	it.seekKey = append(it.seekKey[:prefixSize], key...)
	return it.err == nil && it.finishMove(it.iterator.SeekLT(it.seekKey))
}

// SeekGEWithLimit implements kv.LimitedSeeker.
func (it *spaceIterator) SeekGEWithLimit(key, limit []byte) (isValid, isAtLimit bool) {
	if it.err != nil {
		return false, false
	}
	it.seekKey = append(it.seekKey[:prefixSize], key...)
	return it.finishLimitedMove(it.iterator.SeekGEWithLimit(it.seekKey, it.encodeLimit(limit)))
}

// NextWithLimit implements kv.LimitedSeeker.
func (it *spaceIterator) NextWithLimit(limit []byte) (isValid, isAtLimit bool) {
	if it.err != nil {
		return false, false
	}
	return it.finishLimitedMove(it.iterator.NextWithLimit(it.encodeLimit(limit)))
}

func (it *spaceIterator) encodeLimit(limit []byte) []byte {
	it.limitKey = append(append(it.limitKey[:0], it.reader.prefix...), limit...)
	return it.limitKey
}

func (it *spaceIterator) finishLimitedMove(state pebble.IterValidityState) (isValid, isAtLimit bool) {
	return it.finishMove(state == pebble.IterValid), state == pebble.IterAtLimit
}

// SeekExact relies on the default comparer, for which the prefix of a key is all of it.
func (it *spaceIterator) SeekExact(key []byte) bool {
	it.seekKey = append(it.seekKey[:prefixSize], key...)
	// SeekPrefixGE fails for a key outside the bounds.
	if bytes.Compare(it.seekKey, it.lower) < 0 || bytes.Compare(it.seekKey, it.upper) >= 0 {
		return false
	}
	return it.err == nil && it.finishMove(it.iterator.SeekPrefixGE(it.seekKey))
}

func (it *spaceIterator) Key() []byte     { return it.iterator.Key()[prefixSize:] }
func (it *spaceIterator) Value() []byte   { return it.value }
func (it *spaceIterator) GetError() error { return it.reader.classifyError(it.err) }

func (it *spaceIterator) Close() error {
	return it.reader.classifyError(cmp.Or(it.err, it.iterator.Close()))
}

// spaceWriter implements kv.Writer for the keys with one prefix in an indexed batch.
type spaceWriter struct {
	spaceReader
	batch *pebble.Batch
	key   []byte // starts with the prefix
	// tables is indexed by the first byte of a key.
	tables map[byte]*tableIterators
}

// newSpaces returns the key spaces of group in batch, and the function to call after their last use.
func newSpaces(batch *pebble.Batch, group uint32) (_ protocol.Spaces, closeIterators func()) {
	machine, requests := newSpaceWriter(batch, makePrefix(group, kindMachine)), newSpaceWriter(batch, makePrefix(group, kindRequests))
	closeIterators = func() {
		machine.closeIterators()
		requests.closeIterators()
	}
	setSavepoint := func() func() error {
		size, count := batch.Len(), batch.Count()
		return func() error {
			closeIterators()
			return truncateBatch(batch, size, count)
		}
	}
	return protocol.Spaces{Machine: machine, Requests: requests, SetSavepoint: setSavepoint}, closeIterators
}

// truncateBatch keeps the first count records of batch, which end at size. It rebuilds the index, since Pebble has no savepoints.
func truncateBatch(batch *pebble.Batch, size int, count uint32) error {
	records := slices.Clone(batch.Repr()[:size])
	batchrepr.SetCount(records, count)
	var kept pebble.Batch
	if err := kept.SetRepr(records); err != nil {
		return err
	}
	batch.Reset()
	return batch.Apply(&kept, nil)
}

func newSpaceWriter(batch *pebble.Batch, prefix []byte) *spaceWriter {
	return &spaceWriter{spaceReader: spaceReader{batch, prefix}, batch: batch, key: slices.Clip(prefix)}
}

func (w *spaceWriter) addPrefix(key []byte) []byte {
	w.key = append(w.key[:prefixSize], key...)
	return w.key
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
