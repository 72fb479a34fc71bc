package protocol

import (
	"bytes"
	"encoding/binary"

	"github.com/cespare/xxhash/v2"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/version"
)

// The running hash detects replicas that have diverged. It chains one term for each entry that
// writes, and for each step of a digest of the state that existed at the activation. Its definition
// is part of version.V2.

// digestStepBytes bounds the keys and values that one entry digests, to about 10 ms of work.
const digestStepBytes = 2 << 20

// The kinds of operation in a term.
const (
	operationSet byte = iota
	operationDelete
	operationDeleteRange
	operationDigest
)

// HashPoint is the running hash from Index on.
type HashPoint struct{ Index, Hash uint64 }

// GetHashPoints returns the changes of the running hash during the last Apply, in order.
func (a *Applier) GetHashPoints() []HashPoint { return a.hashPoints }

// hashTerm is a sum, so that the order of one entry's writes does not matter.
type hashTerm struct {
	sum            uint64
	operationCount int
	buffer         []byte
}

func (t *hashTerm) addOperation(kind byte, key, value []byte) {
	t.buffer = binary.AppendUvarint(append(t.buffer[:0], kind), uint64(len(key)))
	t.buffer = append(append(t.buffer, key...), value...)
	t.sum += xxhash.Sum64(t.buffer)
	t.operationCount++
}

// hashingWriter adds each write to its term.
type hashingWriter struct {
	kv.Writer
	term hashTerm
}

func (w *hashingWriter) Set(key, value []byte) error {
	w.term.addOperation(operationSet, key, value)
	return w.Writer.Set(key, value)
}

func (w *hashingWriter) Delete(key []byte) error {
	w.term.addOperation(operationDelete, key, nil)
	return w.Writer.Delete(key)
}

func (w *hashingWriter) DeleteRange(lower, upper []byte) error {
	w.term.addOperation(operationDeleteRange, lower, upper)
	return w.Writer.DeleteRange(lower, upper)
}

// runHashed runs the machine, and adds its writes to the running hash.
func (a *Applier) runHashed(tx kv.Writer, entry kv.LogEntry) ([]byte, error) {
	if entry.Version < version.V2 {
		return a.machine(tx, entry)
	}
	writer := &hashingWriter{Writer: tx}
	value, err := a.machine(writer, entry)
	a.chainTerm(writer.term)
	return value, err
}

// continueDigest adds the next keys to the running hash, unless it has them all. A key that changes
// before its step is covered by that write instead.
func (a *Applier) continueDigest(tx kv.Reader) error {
	if a.state.GetDigestEndIndex() != 0 {
		return nil
	}
	var term hashTerm
	var nextCursor []byte
	remainingBytes := digestStepBytes
	err := kv.ScanRange(tx, a.state.GetDigestCursor(), nil, func(key, value []byte) error {
		if remainingBytes <= 0 {
			nextCursor = bytes.Clone(key)
			return kv.ErrStopScan
		}
		remainingBytes -= len(key) + len(value)
		term.addOperation(operationDigest, key, value)
		return nil
	})
	a.state.DigestCursor = nextCursor
	if nextCursor == nil {
		a.state.DigestEndIndex = a.state.GetIndex()
	}
	term.addOperation(operationDigest, nextCursor, nil) // An empty group gets a hash too.
	a.chainTerm(term)
	return err
}

func (a *Applier) chainTerm(term hashTerm) {
	if term.operationCount == 0 {
		return
	}
	var link []byte
	for _, number := range []uint64{a.state.GetRunningHash(), a.state.GetIndex(), term.sum} {
		link = binary.BigEndian.AppendUint64(link, number)
	}
	a.state.RunningHash = xxhash.Sum64(link)
	a.hashPoints = append(a.hashPoints, HashPoint{a.state.GetIndex(), a.state.GetRunningHash()})
}
