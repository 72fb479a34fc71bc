// Package kvtest counts the work on a key space, so that tests assert counts instead of times.
package kvtest

import (
	"fmt"

	"github.com/fedstore/fedstore/internal/base/kv"
)

// Every core applies a group's entries one after another, so one entry may read and write at most this much.
const (
	MaxApplyKeyCount = 1 << 17
	MaxApplyBytes    = 32 << 20
)

// Meter is a kv.Writer that counts each lookup, iterator move and write, with the bytes of its key and value.
type Meter struct {
	kv.Writer
	KeyCount, Bytes int
}

// LimitWork returns machine, but panics after an entry that exceeds MaxApplyKeyCount or MaxApplyBytes.
func LimitWork(machine kv.ApplyFunc) kv.ApplyFunc {
	return func(tx kv.Writer, entry kv.LogEntry) ([]byte, error) {
		meter := &Meter{Writer: tx}
		result, err := machine(meter, entry)
		if meter.KeyCount > MaxApplyKeyCount || meter.Bytes > MaxApplyBytes {
			panic(fmt.Sprintf("entry %d read and wrote %d keys and %d bytes; the limits are %d and %d",
				entry.Index, meter.KeyCount, meter.Bytes, MaxApplyKeyCount, MaxApplyBytes))
		}
		return result, err
	}
}

func (m *Meter) countKey(key, value []byte) {
	m.KeyCount, m.Bytes = m.KeyCount+1, m.Bytes+len(key)+len(value)
}

// Get implements kv.Reader.
func (m *Meter) Get(key []byte) ([]byte, bool, error) {
	value, found, err := m.Writer.Get(key)
	m.countKey(key, value)
	return value, found, err
}

// Set implements kv.Writer.
func (m *Meter) Set(key, value []byte) error {
	m.countKey(key, value)
	return m.Writer.Set(key, value)
}

// Delete implements kv.Writer.
func (m *Meter) Delete(key []byte) error {
	m.countKey(key, nil)
	return m.Writer.Delete(key)
}

// DeleteRange implements kv.Writer. It counts as one write, like a range tombstone.
func (m *Meter) DeleteRange(lower, upper []byte) error {
	m.countKey(lower, upper)
	return m.Writer.DeleteRange(lower, upper)
}

// NewIterator implements kv.Reader.
func (m *Meter) NewIterator(lower, upper []byte) (kv.Iterator, error) {
	iterator, err := m.Writer.NewIterator(lower, upper)
	if err != nil {
		return nil, err
	}
	return meteredIterator{iterator, m}, nil
}

type meteredIterator struct {
	kv.Iterator
	meter *Meter
}

func (it meteredIterator) countMove(isValid bool) bool {
	if isValid {
		it.meter.countKey(it.Key(), it.Value())
	} else {
		it.meter.countKey(nil, nil)
	}
	return isValid
}

func (it meteredIterator) First() bool               { return it.countMove(it.Iterator.First()) }
func (it meteredIterator) Last() bool                { return it.countMove(it.Iterator.Last()) }
func (it meteredIterator) Next() bool                { return it.countMove(it.Iterator.Next()) }
func (it meteredIterator) SeekGE(key []byte) bool    { return it.countMove(it.Iterator.SeekGE(key)) }
func (it meteredIterator) SeekLT(key []byte) bool    { return it.countMove(it.Iterator.SeekLT(key)) }
func (it meteredIterator) SeekExact(key []byte) bool { return it.countMove(it.Iterator.SeekExact(key)) }
