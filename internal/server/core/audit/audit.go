// Package audit is a site's durable log of authorized reads. Append returns once its record is
// synced on every metadata disk that works, and fails if none does. Concurrent appends share one
// sync.
//
// The log is a series of segment files with the same names on every disk. A process never appends
// to a segment of an earlier process or after a failed write, so a torn record is always the last
// of its file and needs no recovery. An inventory of the segments, which the site keeps on one more
// disk and reports to the other sites, shows when records are lost.
package audit

import (
	"errors"
	"log/slog"
	"sync"
	"time"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/mirrorlog"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/statedir"
	"github.com/fedstore/fedstore/internal/server/node/locallog"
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
	// segmentNanos is the start of its segment, once writeOnce has returned.
	segmentNanos int64
}

// Log is safe for concurrent use.
type Log struct {
	mirror      *mirrorlog.Log
	inventory   *inventory
	marks       *locallog.HighWaterMarks
	logger      *slog.Logger
	retractions *mirrorlog.Log
	hidden      hiddenRecords
	// changes has, under the name of each expired segment, its records that are not reads.
	changes   *mirrorlog.Log
	diskCount int
	// inheritedSegmentNanos is the start of the last segment of an earlier process.
	inheritedSegmentNanos int64
	// getUnixNanos dates the records.
	getUnixNanos func() int64
	retention    time.Duration

	// hasFailingDisk keeps RepairMirror, its only user, from ending a segment at every call.
	hasFailingDisk bool
	// mergedRetractions has, by name, the copies that mergeRetractions has last merged.
	mergedRetractions map[string][]mirrorlog.Copy

	// mutex guards pending and lastNanos. It is never held during I/O.
	mutex     sync.Mutex
	pending   *batch
	lastNanos int64

	// writeMutex guards the rest.
	writeMutex sync.Mutex
	segment    *mirrorlog.Writer
	// segmentSize is the size of the records in segment, and segmentNanos the time of the first one.
	segmentSize  int
	segmentNanos int64
	closed       bool
}

// Open returns the log kept under stateDirectories, one for each metadata disk, with its inventory in
// state. It restores the segments that a replaced disk lacks, and uses no disk that checkOwner, if set, refuses.
func Open(stateDirectories []string, checkOwner func(stateDirectory string) error, state *statedir.Store, logger *slog.Logger) *Log {
	log := &Log{
		mirror: mirrorlog.New(stateDirectories, directoryName).WithOwnerCheck(checkOwner), inventory: loadInventory(state, logger),
		retractions: mirrorlog.New(stateDirectories, retractionDirectory).WithOwnerCheck(checkOwner),
		changes:     mirrorlog.New(stateDirectories, changeDirectory).WithOwnerCheck(checkOwner),
		diskCount:   len(stateDirectories), mergedRetractions: map[string][]mirrorlog.Copy{},
		logger: logger, segment: &mirrorlog.Writer{}, getUnixNanos: func() int64 { return time.Now().UnixNano() },
	}
	segments, _ := log.listSegments() // The inventory names those of a hung disk.
	for _, segment := range segments {
		log.lastNanos, log.inheritedSegmentNanos = segment.firstNanos, segment.firstNanos
	}
	if err := log.RepairMirror(); err != nil {
		logger.Warn("cannot restore the mirror of the audit log", "error", err)
	}
	return log
}

// RepairMirror copies to each disk the files that it lacks, and saves the inventory. The log's owner
// calls it every few seconds, from one goroutine.
func (l *Log) RepairMirror() error {
	l.writeMutex.Lock()
	l.segment.DropDeletedCopies()
	if l.segment.IsDegraded() && !l.hasFailingDisk {
		l.segment.Close()
	}
	// Only the current segment, and later ones, can still grow.
	l.mutex.Lock()
	firstOpenNanos := l.lastNanos + 1
	if l.pending != nil {
		firstOpenNanos = l.pending.firstNanos
	}
	l.mutex.Unlock()
	if l.segment.GetCopyCount() > 0 {
		firstOpenNanos = l.segmentNanos
	}
	l.writeMutex.Unlock()

	var closedFiles []mirrorlog.File
	segments, _ := l.listSegments() // ExtendCopies reports a hung disk.
	for _, segment := range segments {
		if segment.firstNanos < firstOpenNanos && len(segment.Copies) > 0 {
			l.inventory.raiseSize(segment.Name, 0)
			closedFiles = append(closedFiles, segment.File)
		}
	}
	// A disk gets the retractions first, so that it never has only their records.
	smallFileErr := errors.Join(l.mergeRetractions(), l.changes.ExtendCopies(l.changes.ListFiles()))
	err := l.mirror.ExtendCopies(closedFiles)
	l.hasFailingDisk = err != nil
	l.markDecided()
	return errors.Join(err, smallFileErr, l.inventory.saveChanges())
}

// SetClock, called before the first Append, replaces the machine's clock.
func (l *Log) SetClock(getUnixNanos func() int64) { l.getUnixNanos = getUnixNanos }

// Append sets the time of record and stores it durably. If no other site acknowledges that, it retracts the record.
func (l *Log) Append(record *pb.AuditRecord) error {
	_, err := l.AppendRetractable(record)
	return err
}

// AppendRetractable is Append for a change that may be refused. The caller may later call Retract or MarkUnconfirmed.
func (l *Log) AppendRetractable(record *pb.AuditRecord) (*Provisional, error) {
	added := l.addToBatch(record)
	added.storeRecord()
	return added, added.Confirm()
}

// addToBatch sets the time of record, and hides it before any scan can find it.
func (l *Log) addToBatch(record *pb.AuditRecord) *Provisional {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.lastNanos = max(l.lastNanos+1, l.getUnixNanos())
	record.TimeNs = l.lastNanos
	l.hidden.hideRecord(record.TimeNs)
	if l.pending == nil {
		next := &batch{firstNanos: record.TimeNs}
		next.writeOnce = sync.OnceValue(func() error { return l.writeBatch(next) })
		l.pending = next
	}
	added := &Provisional{log: l, record: record, batch: l.pending, stored: make(chan struct{})}
	l.pending.data, added.err = appendRecord(l.pending.data, record)
	return added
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
	createErr := l.rotateSegment(records.firstNanos)
	if createErr != nil && l.segment.GetCopyCount() > 0 {
		l.logger.Warn("a metadata disk does not accept audit segments", "error", createErr)
	}
	records.segmentNanos = l.segmentNanos
	l.segmentSize += len(records.data)
	err := l.segment.Append(records.data)
	if l.segment.GetCopyCount() == 0 {
		return errcode.New(errcode.Unavailable, "write the audit log: no disk works: %v", errors.Join(createErr, err))
	}
	if err != nil {
		l.logger.Warn("the audit log continues without one metadata disk", "error", err)
	}
	l.inventory.recordAppend(getSegmentName(l.segmentNanos), l.segmentSize)
	if l.segmentSize == len(records.data) {
		_ = l.inventory.saveChanges() // RepairMirror repeats it, and reports a failure.
	}
	return nil
}

// rotateSegment starts a segment at nowNanos if the current one is full, old or short of disks. It returns the
// errors of the disks that do not take part. It requires l.writeMutex.
func (l *Log) rotateSegment(nowNanos int64) (err error) {
	maxAge := maxSegmentAge
	if l.segment.IsDegraded() {
		maxAge = mirrorRetryInterval
	}
	age := time.Duration(nowNanos - l.segmentNanos)
	if l.segment.GetCopyCount() > 0 && l.segmentSize < maxSegmentSize && age <= maxAge {
		return nil
	}
	l.segment.Close()
	l.segmentSize, l.segmentNanos = 0, nowNanos
	l.segment, err = l.mirror.CreateFile(getSegmentName(nowNanos), segmentFormat.GetHeader())
	return err
}

// Close makes later appends fail.
func (l *Log) Close() {
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	l.closed = true
	l.segment.Close()
	l.markDecided()
	_ = l.inventory.saveChanges() // The next Open adds the segments, though not their sizes.
}
