package audit

import (
	"bytes"
	"fmt"
	"maps"
	"path/filepath"
	"sync"
	"time"

	"github.com/fedstore/fedstore/internal/base/mirrorlog"
	"github.com/fedstore/fedstore/internal/base/pb"
)

const (
	// retractionDirectory has a file for each day, with a line for each retracted record of that day. The copies
	// on the disks are independent. If all are lost, the log shows reads that were refused, but omits none.
	retractionDirectory = "audit-retractions"
	dayLayout           = "20060102"
)

// Provisional is the record of a read that is not authorized yet. Its sync and its report to another site overlap the
// round trip of that authorization. Exactly one of Confirm and Retract must be called. Until then Scan omits it, unless the
// process has restarted.
type Provisional struct {
	log    *Log
	record *pb.AuditRecord
	batch  *batch
	// err is valid once stored is closed.
	stored chan struct{}
	err    error
}

// hiddenRecords has the records of this process that a running Scan must omit. It is safe for concurrent use.
type hiddenRecords struct {
	mutex sync.Mutex
	// isRetractionSaved has the time of each as its key.
	isRetractionSaved map[int64]bool
	scanCount         int
}

// AppendProvisional sets the time of record, and begins to store it. The caller must not modify it.
func (l *Log) AppendProvisional(record *pb.AuditRecord) *Provisional {
	joined, err := l.addToBatch(record, func() { l.hidden.hideRecord(record.TimeNs) })
	p := &Provisional{log: l, record: record, batch: joined, stored: make(chan struct{})}
	go func() {
		defer close(p.stored)
		if p.err = err; err == nil {
			p.err = l.storeBatch(joined)
		}
	}()
	return p
}

// Confirm returns as Append does.
func (p *Provisional) Confirm() error {
	<-p.stored
	p.log.hidden.mutex.Lock()
	defer p.log.hidden.mutex.Unlock()
	delete(p.log.hidden.isRetractionSaved, p.record.TimeNs)
	return p.err
}

// Retract removes the record from all scans.
func (p *Provisional) Retract() {
	_ = p.batch.writeOnce() // It selects the segment. A failed write may still have left the record there.
	copyCount, err := p.log.retractions.ApplyToDisks(func(_ int, directory string) error {
		// The first newline ends a torn line.
		line := fmt.Appendf(nil, "\n%s\n", getRecordID(p.batch.segmentNanos, p.record))
		_, err := mirrorlog.AppendToCopy(filepath.Join(directory, getDay(p.record)), mirrorlog.OpenOrCreate, line)
		return err
	})
	if copyCount == 0 {
		p.log.logger.Warn("after a restart, the audit log will show a read that was refused", "user", p.record.User, "error", err)
		return
	}
	hidden := &p.log.hidden
	hidden.mutex.Lock()
	defer hidden.mutex.Unlock()
	hidden.isRetractionSaved[p.record.TimeNs] = true
	if hidden.scanCount == 0 {
		delete(hidden.isRetractionSaved, p.record.TimeNs)
	}
}

func getDay(record *pb.AuditRecord) string {
	return time.Unix(0, record.TimeNs).UTC().Format(dayLayout)
}

// getRecordID names the segment, since two processes can give equal records the same time, but never share a segment.
func getRecordID(segmentNanos int64, record *pb.AuditRecord) string {
	return fmt.Sprintf("%d %d", segmentNanos, record.TimeNs)
}

func (h *hiddenRecords) hideRecord(timeNanos int64) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.isRetractionSaved == nil {
		h.isRetractionSaved = map[int64]bool{}
	}
	h.isRetractionSaved[timeNanos] = false
}

func (h *hiddenRecords) isHidden(timeNanos int64) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	_, isHidden := h.isRetractionSaved[timeNanos]
	return isHidden
}

// addScans changes the count of running scans. Later scans find the saved retractions on the disks.
func (h *hiddenRecords) addScans(count int) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.scanCount += count; h.scanCount == 0 {
		maps.DeleteFunc(h.isRetractionSaved, func(_ int64, isSaved bool) bool { return isSaved })
	}
}

// retractionFilter finds the provisional and retracted records of one scan. It holds the retractions of one day.
type retractionFilter struct {
	log       *Log
	files     []mirrorlog.File
	dayIndex  int64
	recordIDs map[string]bool
}

// newRetractionFilter returns a filter whose close the caller must call.
func (l *Log) newRetractionFilter() (_ *retractionFilter, closeFilter func()) {
	l.hidden.addScans(1)
	return &retractionFilter{log: l, files: l.retractions.ListFiles()}, func() { l.hidden.addScans(-1) }
}

func (f *retractionFilter) isOmitted(segmentNanos int64, record *pb.AuditRecord) bool {
	if dayIndex := record.TimeNs / int64(24*time.Hour); f.recordIDs == nil || dayIndex != f.dayIndex {
		f.dayIndex, f.recordIDs = dayIndex, map[string]bool{}
		for _, file := range f.files {
			if file.Name == getDay(record) {
				f.loadFile(file)
			}
		}
	}
	isOfThisProcess := segmentNanos > f.log.inheritedSegmentNanos
	return isOfThisProcess && f.log.hidden.isHidden(record.TimeNs) || len(f.recordIDs) > 0 && f.recordIDs[getRecordID(segmentNanos, record)]
}

func (f *retractionFilter) loadFile(file mirrorlog.File) {
	for _, stored := range file.Copies {
		content := make([]byte, stored.Size)
		size, _ := stored.ReadAt(content, 0) // An unreadable retraction only keeps its record.
		for line := range bytes.SplitSeq(content[:size], []byte("\n")) {
			f.recordIDs[string(line)] = true
		}
	}
}
