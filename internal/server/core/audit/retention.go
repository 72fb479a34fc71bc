package audit

import (
	"errors"
	"time"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
)

// SetRetention, called before the first Append, makes RemoveExpiredSegments delete records older than period. 0 keeps all.
func (l *Log) SetRetention(period time.Duration) { l.retention = period }

// countExpiredSegments returns how many of segments have only records older than the retention period. A segment ends
// before its successor begins, so the last one never expires.
func (l *Log) countExpiredSegments(segments []segment) (count int) {
	cutoffNanos := l.getUnixNanos() - int64(l.retention)
	for l.retention > 0 && count+1 < len(segments) && segments[count+1].firstNanos <= cutoffNanos {
		count++
	}
	return count
}

// RemoveExpiredSegments deletes the files of the expired segments. The inventory keeps their names, so that Scan reports
// their absence whatever the period is later. The caller of RepairMirror calls it, and only while the clock is right.
func (l *Log) RemoveExpiredSegments() error {
	if l.retention == 0 {
		return nil
	}
	segments := l.listSegments()
	count := l.countExpiredSegments(segments)
	if count == 0 {
		return nil
	}
	for _, expired := range segments[:count] {
		l.inventory.raiseSize(expired.Name, 0)
	}
	if err := l.inventory.saveChanges(); err != nil {
		return err
	}
	retained := segments[count]
	return errors.Join(l.mirror.RemoveFilesBefore(retained.Name),
		l.retractions.RemoveFilesBefore(getDay(&pb.AuditRecord{TimeNs: retained.firstNanos})))
}

func newExpiryError(successor segment) error {
	// Seconds are rounded up, so that the time is a valid --since.
	end := time.Unix(0, successor.firstNanos).Add(time.Second).UTC()
	return errcode.New(errcode.Corrupt, "the core's audit_retention has deleted its records from before %s", end.Format(time.RFC3339))
}
