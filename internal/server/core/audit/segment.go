package audit

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/diskguard"
	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/mirrorlog"
	"github.com/fedstore/fedstore/internal/base/pb"
)

const segmentSuffix = ".audit"

// segmentFormat has a pb.AuditRecord in each payload. MaxPayloadSize is above the largest request, whose
// paths a record repeats.
var segmentFormat = mirrorlog.Format{Magic: "fedstore audit\n", Version: 1, MaxPayloadSize: 128 << 20}

// getSegmentName returns the name of the segment whose first record has the time firstNanos. Names sort by time.
func getSegmentName(firstNanos int64) string {
	return fmt.Sprintf("%020d%s", firstNanos, segmentSuffix)
}

// segment has no Copies if only the inventory knows it.
type segment struct {
	mirrorlog.File
	// firstNanos is the time of its first record.
	firstNanos int64
	// minSize is that of the inventory.
	minSize uint64
}

// listSegments returns the segments of the inventory and of the readable disks, oldest first, and the errors of the hung disks.
func (l *Log) listSegments() (segments []segment, hungErr error) {
	sizes, files := l.inventory.getSizes(), map[string]mirrorlog.File{}
	for name := range sizes {
		files[name] = mirrorlog.File{Name: name}
	}
	storedFiles, hungErr := l.mirror.ListFilesAndHungDisks()
	for _, file := range storedFiles {
		files[file.Name] = file
	}
	for _, name := range slices.Sorted(maps.Keys(files)) {
		digits, isSegment := strings.CutSuffix(name, segmentSuffix)
		if nanos, err := strconv.ParseInt(digits, 10, 64); isSegment && err == nil {
			segments = append(segments, segment{files[name], nanos, sizes[name]})
		}
	}
	return segments, hungErr
}

// appendRecord returns destination unchanged on failure.
func appendRecord(destination []byte, record *pb.AuditRecord) ([]byte, error) {
	payload, err := proto.Marshal(record)
	if err == nil {
		destination, err = segmentFormat.AppendRecord(destination, payload)
	}
	if err != nil {
		return destination, fmt.Errorf("encode audit record: %w", err)
	}
	return destination, nil
}

// readRecords visits the records of s, and returns an error if some are damaged or missing.
func (s segment) readRecords(visit func(*pb.AuditRecord) bool) error {
	var decodeErr error
	var size uint64
	isStopped := false
	readErr := segmentFormat.ReadFile(s.File, func(payload []byte) bool {
		record := &pb.AuditRecord{}
		size += uint64(mirrorlog.GetRecordSize(payload))
		decodeErr = proto.Unmarshal(payload, record)
		isStopped = decodeErr != nil || !visit(record)
		return !isStopped
	})
	if readErr == nil && !isStopped && (len(s.Copies) == 0 || size < s.minSize) {
		return fmt.Errorf("%d disks have it, with %d of at least %d bytes of records", len(s.Copies), size, s.minSize)
	}
	return cmp.Or(readErr, decodeErr)
}

// Scan calls visit for each record from sinceNanos on, oldest first. If records are missing or damaged
// on every disk, Scan visits the others and then returns errcode.Corrupt, or errcode.Unavailable if it cannot know.
func (l *Log) Scan(sinceNanos int64, visit func(*pb.AuditRecord) error) error {
	unavailableErr, decidedBeforeNanos := l.marks.LoadAllSizes(), l.inventory.getDecidedBeforeNanos()
	segments, hungErr := l.listSegments()
	expiredCount, changeFiles := l.countExpiredSegments(segments), l.listChangeFiles()
	retractions, closeFilter := l.newRetractionFilter()
	defer closeFilter()
	var damageErr, visitErr error
	for i, segment := range segments {
		if i+1 < len(segments) && segments[i+1].firstNanos <= sinceNanos {
			continue
		}
		visitRecord := func(record *pb.AuditRecord) bool {
			if record.TimeNs >= sinceNanos && !retractions.isOmitted(segment.firstNanos, record) {
				isUndecided := segment.firstNanos <= l.inheritedSegmentNanos && record.TimeNs >= decidedBeforeNanos[segment.Name]
				// A change has the flag only in changeDirectory, which outlives the retractions.
				record.IsUnconfirmed = record.IsUnconfirmed && (isUndecided || len(segment.Copies) == 0) ||
					retractions.isMarkedUnconfirmed(segment.firstNanos, record)
				visitErr = visit(record)
			}
			return visitErr == nil
		}
		err := segment.readRecords(visitRecord)
		var changeErr error
		if changes, hasChanges := changeFiles[segment.Name]; hasChanges && len(segment.Copies) == 0 {
			changeErr = changes.readRecords(visitRecord)
		}
		switch {
		case visitErr != nil:
			return visitErr
		case err == nil:
		case len(segment.Copies) == 0 && i < expiredCount && changeErr == nil:
			damageErr = newExpiryError(segments[i+1])
		case hungErr != nil || errors.Is(err, diskguard.ErrHung):
			unavailableErr = errcode.New(errcode.Unavailable, "read audit segment %s: %w", segment.Name, cmp.Or(hungErr, err))
		default:
			period := "begins at " + time.Unix(0, segment.firstNanos).UTC().Format(time.RFC3339)
			if i+1 < len(segments) {
				period += " and ends before " + formatFirstTime(segments[i+1])
			}
			damageErr = errcode.New(errcode.Corrupt, "audit segment %s, which %s, is lost, damaged or archived: %w",
				segment.Name, period, cmp.Or(changeErr, err))
		}
	}
	return cmp.Or(damageErr, unavailableErr, retractions.err)
}
