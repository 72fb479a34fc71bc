package audit

import (
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/mirrorlog"
	"github.com/fedstore/fedstore/internal/base/pb"
)

const (
	// retractionDirectory has a file for each day, with a line for each retracted record of that day. The copies
	// on the disks are independent. If all are lost, the log shows reads that were refused, but omits none.
	retractionDirectory = "audit-retractions"
	dayLayout           = "20060102"
	// unconfirmedPrefix begins the line of a record that MarkUnconfirmed has marked. Earlier releases ignore such a line.
	unconfirmedPrefix = "unconfirmed "
)

// Provisional is the record of a read that is not authorized yet. Its sync and its report to another site overlap the
// round trip of that authorization. Exactly one of Confirm and Retract must be called. Until then Scan omits it. If the
// process ends before the inventory has the decision, Scan reports the record with IsUnconfirmed.
type Provisional struct {
	log    *Log
	record *pb.AuditRecord
	batch  *batch
	// err and isWritten are valid once stored is closed.
	stored    chan struct{}
	err       error
	isWritten bool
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
	record.IsUnconfirmed = true
	p := l.addToBatch(record)
	go p.storeRecord()
	return p
}

// storeRecord returns once the record is durable, and another site knows that.
func (p *Provisional) storeRecord() {
	defer close(p.stored)
	if p.err == nil {
		p.err = p.batch.writeOnce()
	}
	if p.isWritten = p.err == nil; p.isWritten {
		p.err = p.log.marks.ReportAppend()
	}
}

// Confirm returns as Append does.
func (p *Provisional) Confirm() error {
	<-p.stored
	if p.err != nil && p.isWritten {
		p.Retract() // The caller refuses the request.
		return p.err
	}
	p.log.hidden.mutex.Lock()
	defer p.log.hidden.mutex.Unlock()
	delete(p.log.hidden.isRetractionSaved, p.record.TimeNs)
	return p.err
}

// Retract removes the record from all scans.
func (p *Provisional) Retract() {
	_ = p.batch.writeOnce() // It selects the segment. A failed write may still have left the record there.
	copyCount, err := p.log.retractions.AppendLine(getDay(p.record), getRecordID(p.batch.segmentNanos, p.record))
	if copyCount == 0 {
		p.log.logger.Warn("after a restart, the audit log will show a refused read as unconfirmed", "user", p.record.User, "error", err)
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

// MarkUnconfirmed makes later scans report the record, which AppendRetractable has stored, with IsUnconfirmed.
func (p *Provisional) MarkUnconfirmed() {
	copyCount, err := p.log.retractions.AppendLine(getDay(p.record), unconfirmedPrefix+getRecordID(p.batch.segmentNanos, p.record))
	if copyCount == 0 {
		p.log.logger.Warn("the audit log will not show a failed change as unconfirmed", "user", p.record.User, "error", err)
	}
}

// mergeRetractions gives each disk the retractions that it lacks. It reads only the files that have changed since its last call.
func (l *Log) mergeRetractions() error {
	isEqual := func(a, b mirrorlog.Copy) bool { return a.Path == b.Path && a.Size == b.Size }
	for _, file := range l.retractions.ListFiles() {
		if len(file.Copies) == l.diskCount && slices.EqualFunc(file.Copies, l.mergedRetractions[file.Name], isEqual) {
			continue
		}
		delete(l.mergedRetractions, file.Name)
		if err := l.retractions.MergeLines(file); err != nil {
			return err
		}
		l.mergedRetractions[file.Name] = file.Copies
	}
	return nil
}

// markDecided tells the inventory which provisional records have been confirmed or durably retracted.
func (l *Log) markDecided() {
	l.mutex.Lock()
	decidedBeforeNanos := l.lastNanos + 1
	l.mutex.Unlock()
	l.hidden.mutex.Lock()
	for timeNanos, isSaved := range l.hidden.isRetractionSaved {
		if !isSaved {
			decidedBeforeNanos = min(decidedBeforeNanos, timeNanos)
		}
	}
	l.hidden.mutex.Unlock()
	l.inventory.markDecided(getSegmentName(l.inheritedSegmentNanos), decidedBeforeNanos)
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
	// err is set once the retractions of a day were unreadable.
	err error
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

// isMarkedUnconfirmed follows isOmitted for the same record.
func (f *retractionFilter) isMarkedUnconfirmed(segmentNanos int64, record *pb.AuditRecord) bool {
	return len(f.recordIDs) > 0 && isChange(record) && f.recordIDs[unconfirmedPrefix+getRecordID(segmentNanos, record)]
}

func (f *retractionFilter) loadFile(file mirrorlog.File) {
	var err error
	if f.recordIDs, err = file.ReadLines(); err != nil {
		f.err = errcode.New(errcode.Unavailable, "the list of refused reads of the day %s is unreadable: %w", file.Name, err)
	}
}
