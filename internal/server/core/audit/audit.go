// Package audit is a site's durable log of authorized reads. Append returns once its record is
// synced on every metadata disk that works, and fails if none does. Concurrent appends share one
// sync.
//
// The log is a series of segment files with the same names on every disk. A process never appends
// to a segment of an earlier process or after a failed write, so a torn record is always the last
// of its file and needs no recovery.
package audit

import (
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
)

const (
	directoryName = "audit"
	// maxSegmentSize and maxSegmentAge end a segment, which is the unit that a query skips and
	// that an operator archives.
	maxSegmentSize = 64 << 20
	maxSegmentAge  = 24 * time.Hour
	// mirrorRetryInterval is how long a segment continues without one of its disks.
	mirrorRetryInterval = time.Minute
)

// batch is the records that share one sync.
type batch struct {
	data       []byte
	firstNanos int64
	// writeOnce writes the batch for all its appenders, so that none waits for a later batch.
	writeOnce func() error
}

// Log is safe for concurrent use.
type Log struct {
	directories []string
	logger      *slog.Logger

	// mutex guards pending and lastNanos. It is never held during I/O.
	mutex     sync.Mutex
	pending   *batch
	lastNanos int64

	// writeMutex guards the rest.
	writeMutex sync.Mutex
	segment    segmentWriter
	closed     bool
}

// Open returns the log kept under stateDirectories, one for each metadata disk. It restores the
// segments that a replaced disk lacks.
func Open(stateDirectories []string, logger *slog.Logger) *Log {
	log := &Log{logger: logger}
	for _, directory := range stateDirectories {
		log.directories = append(log.directories, filepath.Join(directory, directoryName))
	}
	segments := listSegments(log.directories)
	if len(segments) > 0 {
		log.lastNanos = segments[len(segments)-1].firstNanos
	}
	log.restoreMirrors(segments)
	return log
}

// Append sets the time of record and stores it durably.
func (l *Log) Append(record *pb.AuditRecord) error {
	l.mutex.Lock()
	l.lastNanos = max(l.lastNanos+1, time.Now().UnixNano())
	record.TimeNs = l.lastNanos
	if l.pending == nil {
		next := &batch{firstNanos: record.TimeNs}
		next.writeOnce = sync.OnceValue(func() error { return l.writeBatch(next) })
		l.pending = next
	}
	joined := l.pending
	var err error
	joined.data, err = appendRecord(joined.data, record)
	l.mutex.Unlock()
	if err != nil {
		return err
	}
	return joined.writeOnce()
}

// writeBatch stores the pending batch, which accepts records until the previous one is durable.
func (l *Log) writeBatch(records *batch) error {
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	l.mutex.Lock()
	l.pending = nil
	l.mutex.Unlock()
	if l.closed {
		return errcode.New(errcode.Unavailable, "the audit log is closed")
	}
	age := time.Duration(records.firstNanos - l.segment.firstNanos)
	isDegraded := len(l.segment.files) < len(l.directories)
	if len(l.segment.files) == 0 || l.segment.size >= maxSegmentSize || age > maxSegmentAge || isDegraded && age > mirrorRetryInterval {
		l.segment.closeFiles()
		if err := l.segment.createFiles(l.directories, records.firstNanos); err != nil {
			l.logger.Warn("a metadata disk does not accept audit segments", "error", err)
		}
	}
	err := l.segment.writeData(records.data)
	if len(l.segment.files) == 0 {
		return errcode.New(errcode.Unavailable, "write the audit log in %q: no disk works: %v", l.directories, err)
	}
	if err != nil {
		l.logger.Warn("the audit log continues without one metadata disk", "error", err)
	}
	return nil
}

// Close makes later appends fail.
func (l *Log) Close() {
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	l.closed = true
	l.segment.closeFiles()
}

// restoreMirrors copies each segment to the disks that lack it or have a shorter copy.
func (l *Log) restoreMirrors(segments []segmentCopies) {
	for _, directory := range l.directories {
		for _, segment := range segments {
			source := segment.copies[0]
			target := filepath.Join(directory, filepath.Base(source.path))
			if info, err := os.Stat(target); err == nil && info.Size() >= source.size {
				continue
			}
			if err := extendSegment(source.path, target); err != nil {
				l.logger.Warn("cannot restore the mirror of the audit log", "error", err)
				break
			}
		}
	}
}
