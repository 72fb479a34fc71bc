// Package kv is the ordered key space that a replicated state machine reads and writes. Each Raft
// group has its own key space.
package kv

import (
	"bytes"
	"errors"
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"
)

// Reader reads a key space.
type Reader interface {
	// Get returns the value of key, which the caller may keep but must not modify.
	Get(key []byte) (value []byte, found bool, err error)
	// NewIterator returns an unpositioned iterator over [lower, upper). A nil upper is unbounded.
	// The iterator does not observe later writes.
	NewIterator(lower, upper []byte) (Iterator, error)
}

// Iterator visits keys in byte order. Key and Value are valid until it moves, and cannot fail.
// An error is permanent: that move and every later one return false. So false means the end of the
// data only if GetError, or Close, returns nil.
type Iterator interface {
	First() bool
	Last() bool
	SeekGE(key []byte) bool
	// SeekLT moves to the greatest key that is less than key.
	SeekLT(key []byte) bool
	// SeekExact moves to key, and reports whether it exists. Unlike SeekGE and Get, it seldom reads data for an absent
	// key, and is fastest for ascending keys. The next move must not be Next.
	SeekExact(key []byte) bool
	Next() bool
	Key() []byte
	Value() []byte
	// GetError returns the error, if any, that ended the iteration.
	GetError() error
	// Close also returns that error.
	Close() error
}

// LimitedSeeker is an Iterator whose moves read each deleted key that they pass.
type LimitedSeeker interface {
	// SeekGEWithLimit is SeekGE, but may stop once it knows that no key is in [key, limit). It then reports
	// isAtLimit, and the next move must be a seek.
	SeekGEWithLimit(key, limit []byte) (isValid, isAtLimit bool)
	// NextWithLimit is the same for Next.
	NextWithLimit(limit []byte) (isValid, isAtLimit bool)
}

// Writer is a transaction that reads its own writes. It copies its arguments.
type Writer interface {
	Reader
	Set(key, value []byte) error
	Delete(key []byte) error
	DeleteRange(lower, upper []byte) error
}

// MaxClockSkew is the permitted difference between the clocks of two sites: ten minutes, and one for
// the delay of a reading.
const MaxClockSkew = 11 * time.Minute

// IsFutureTime reports whether the stored log time sinceNanos is later than clocks permit at nowNanos.
// It then predates a correction of the log's time, and its age is unknown.
func IsFutureTime(sinceNanos, nowNanos int64) bool {
	return time.Duration(sinceNanos-nowNanos) > 2*MaxClockSkew
}

// LogEntry is a committed command.
type LogEntry struct {
	Index uint64
	// TimeNanos is a Unix time within MaxClockSkew of the voters' clocks. It decreases only from
	// version.V2 on, and only if it was ahead of most of them by more than twice that.
	TimeNanos int64
	// Version is the group's active federation version. Whatever a machine writes or rejects may
	// depend on it, and never on the build.
	Version uint32
	// IsActivation states that the group has Version from this entry on, unless the machine rejects it.
	IsActivation bool
	Command      []byte
}

// ApplyFunc is a deterministic state machine whose whole state is in tx. An *errcode.Error rejects
// the command and is returned to the proposer; the function must not have written in that case.
// If it has, it returns a *LateRejectionError. Any other error is a storage failure.
type ApplyFunc func(tx Writer, entry LogEntry) (result []byte, err error)

// LateRejectionError rejects a command that has written. It does not wrap Rejection, so a caller that cannot discard
// those writes takes it for a storage failure.
type LateRejectionError struct{ Rejection error }

func (e *LateRejectionError) Error() string {
	return "the entry was rejected after it wrote: " + e.Rejection.Error()
}

// GetPrefixEnd returns the least key above every key with prefix, or nil if there is none.
func GetPrefixEnd(prefix []byte) []byte {
	end := bytes.Clone(prefix)
	for i := len(end) - 1; i >= 0; i-- {
		if end[i]++; end[i] != 0 {
			return end[:i+1]
		}
	}
	return nil
}

// GetMessage decodes the value of key into message and reports whether key exists.
func GetMessage(reader Reader, key []byte, message proto.Message) (bool, error) {
	value, found, err := reader.Get(key)
	if err != nil || !found {
		return false, err
	}
	if err := proto.Unmarshal(value, message); err != nil {
		return false, fmt.Errorf("decode value of key %q: %w", key, err)
	}
	return true, nil
}

// SetMessage stores the deterministic encoding of message, so that replicas stay identical.
func SetMessage(writer Writer, key []byte, message proto.Message) error {
	value, err := proto.MarshalOptions{Deterministic: true}.Marshal(message)
	if err != nil {
		return fmt.Errorf("encode value of key %q: %w", key, err)
	}
	return writer.Set(key, value)
}

// ErrStopScan, returned by a visit function, ends a scan without an error.
var ErrStopScan = errors.New("scan stopped")

// ScanRange calls visit for each key in [lower, upper). Its arguments are valid during the call.
func ScanRange(reader Reader, lower, upper []byte, visit func(key, value []byte) error) error {
	iterator, err := reader.NewIterator(lower, upper)
	if err != nil {
		return err
	}
	for valid := iterator.First(); valid; valid = iterator.Next() {
		if err = visit(iterator.Key(), iterator.Value()); err != nil {
			break
		}
	}
	if closeErr := iterator.Close(); err == nil || errors.Is(err, ErrStopScan) {
		return closeErr
	}
	return err
}

// ScanPrefix calls visit for each key that starts with prefix.
func ScanPrefix(reader Reader, prefix []byte, visit func(key, value []byte) error) error {
	return ScanRange(reader, prefix, GetPrefixEnd(prefix), visit)
}
