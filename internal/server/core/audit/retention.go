package audit

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
)

const (
	// changeDirectory has, in the format and under the name of an expired segment, its records of changes.
	changeDirectory = "audit-changes"
	// changeSuffix follows the name of a segment in the inventory's entry for that file, which exists once the file is complete.
	changeSuffix = ".changes"
)

// SetRetention, called before the first Append, makes RemoveExpiredSegments delete reads older than period. 0 keeps all.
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
	segments, err := l.listSegments()
	count := l.countExpiredSegments(segments)
	if count == 0 || err != nil {
		return err
	}
	changeFiles := l.listChangeFiles()
	for _, expired := range segments[:count] {
		if len(expired.Copies) == 0 {
			continue
		}
		var saveErr error
		if _, isSaved := changeFiles[expired.Name]; !isSaved {
			saveErr = l.saveChangeRecords(expired)
		}
		l.inventory.raiseSize(expired.Name, 0)
		if saveErr = errors.Join(saveErr, l.inventory.saveChanges()); saveErr == nil {
			saveErr = expired.RemoveCopies()
		}
		err = errors.Join(err, saveErr)
	}
	if err != nil {
		return err
	}
	return l.retractions.RemoveFilesBefore(getDay(&pb.AuditRecord{TimeNs: segments[count].firstNanos}))
}

func isChange(record *pb.AuditRecord) bool {
	return record.Action != "" && record.Action != "fetch" && !strings.HasPrefix(record.Action, "read-")
}

// listChangeFiles returns the files of changeDirectory that the inventory has, by name.
func (l *Log) listChangeFiles() map[string]segment {
	files := map[string]segment{}
	for key, size := range l.inventory.getSizes() {
		if name, isChangeFile := strings.CutSuffix(key, changeSuffix); isChangeFile {
			files[name] = segment{minSize: size}
		}
	}
	for _, stored := range l.changes.ListFiles() {
		if file, isComplete := files[stored.Name]; isComplete {
			files[stored.Name] = segment{File: stored, minSize: file.minSize}
		}
	}
	return files
}

// saveChangeRecords copies the records of changes from expired to changeDirectory. It fails if expired is damaged.
func (l *Log) saveChangeRecords(expired segment) error {
	retractions, closeFilter := l.newRetractionFilter()
	defer closeFilter()
	var data []byte
	var encodeErr error
	readErr := expired.readRecords(func(record *pb.AuditRecord) bool {
		if isChange(record) && !retractions.isOmitted(expired.firstNanos, record) {
			record.IsUnconfirmed = retractions.isMarkedUnconfirmed(expired.firstNanos, record)
			data, encodeErr = appendRecord(data, record)
		}
		return encodeErr == nil
	})
	if err := errors.Join(readErr, encodeErr, retractions.err); err != nil {
		return fmt.Errorf("read the changes in audit segment %s: %w", expired.Name, err)
	}
	if len(data) == 0 {
		return nil
	}
	for _, partial := range l.changes.ListFiles() {
		if partial.Name == expired.Name {
			_ = partial.RemoveCopies() // CreateFile omits a disk on which it remains.
		}
	}
	writer, createErr := l.changes.CreateFile(expired.Name, segmentFormat.GetHeader())
	err := errors.Join(createErr, writer.Append(data))
	defer writer.Close()
	if writer.GetCopyCount() == 0 {
		return fmt.Errorf("save the changes in audit segment %s: %w", expired.Name, err)
	}
	l.inventory.raiseSize(expired.Name+changeSuffix, len(data))
	return nil
}

func newExpiryError(successor segment) error {
	return errcode.New(errcode.Corrupt, "the core's audit_retention has deleted its records from before %s", formatFirstTime(successor))
}

// formatFirstTime rounds the seconds up, so that the time is a --since that needs no earlier segment.
func formatFirstTime(s segment) string {
	return time.Unix(0, s.firstNanos).Add(time.Second).UTC().Format(time.RFC3339)
}
