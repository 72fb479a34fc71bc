package statcache

import (
	"cmp"
	"context"
	"encoding/binary"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/fedstore/fedstore/internal/base/kv"
)

// MountSession says that a file system had been mounted without interruption from the start of the session ID
// until LastScanTime, which is that start or the start of a later scan of the whole tree.
type MountSession struct {
	ID           string
	LastScanTime time.Time
}

// SetMountSession remembers session for path, which is the root or a mount point.
func (c Collection) SetMountSession(path string, session MountSession) error {
	value := append(binary.AppendVarint(nil, session.LastScanTime.UnixNano()), session.ID...)
	return c.database.commitBatch(func(batch *pebble.Batch) { _ = batch.Set(c.getKey(keyMountSession, path), value, nil) })
}

// GetMountSession returns the argument of the last SetMountSession for path, or one with the empty ID.
func (c Collection) GetMountSession(path string) (MountSession, error) {
	value, err := c.database.getValue(c.getKey(keyMountSession, path))
	nanos, size := binary.Varint(value)
	return MountSession{ID: string(value[max(size, 0):]), LastScanTime: time.Unix(0, nanos)}, err
}

// DistrustRecords has every file hashed again whose ctime is after minCtime. It is a writer of the records, and calls
// reportWork for each.
func (c Collection) DistrustRecords(ctx context.Context, minCtime time.Time, reportWork func()) error {
	distrustRecord := func(key, value []byte) error {
		reportWork()
		entry, err := decodeInodeEntry(value) // A record is such an entry with the empty path.
		if err != nil || entry.Type.IsDirectory() || entry.CtimeNanos <= minCtime.UnixNano() {
			return cmp.Or(c.database.recordError(err), ctx.Err())
		}
		// With its recorded ctime, a file that has lost all its blocks would pass as being on tape.
		entry.IsTrusted, entry.CtimeNanos = false, 0
		record := entry.encodeValue()
		return c.database.commitBatch(func(batch *pebble.Batch) { _ = batch.Set(key, append(record[:], entry.Path...), nil) })
	}
	for _, kind := range []byte{keyRecord, keyInode} {
		prefix := c.getKey(kind, "")
		if err := c.scanRange(prefix, kv.GetPrefixEnd(prefix), distrustRecord); err != nil {
			return err
		}
	}
	return nil
}
