package audit

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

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

// listSegments returns the segments of the inventory and of the readable disks, oldest first.
func (l *Log) listSegments() (segments []segment) {
	sizes, files := l.inventory.getSizes(), map[string]mirrorlog.File{}
	for name := range sizes {
		files[name] = mirrorlog.File{Name: name}
	}
	for _, file := range l.mirror.ListFiles() {
		files[file.Name] = file
	}
	for _, name := range slices.Sorted(maps.Keys(files)) {
		digits, isSegment := strings.CutSuffix(name, segmentSuffix)
		if nanos, err := strconv.ParseInt(digits, 10, 64); isSegment && err == nil {
			segments = append(segments, segment{files[name], nanos, sizes[name]})
		}
	}
	return segments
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

// Scan calls visit for each record from sinceNanos on, oldest first. If records are missing or damaged
// on every disk, Scan visits the others and then returns errcode.Corrupt, or errcode.Unavailable if it cannot know.
func (l *Log) Scan(sinceNanos int64, visit func(*pb.AuditRecord) error) error {
	damageErr := l.marks.LoadAllSizes()
	segments := l.listSegments()
	expiredCount := l.countExpiredSegments(segments)
	retractions, closeFilter := l.newRetractionFilter()
	defer closeFilter()
	for i, segment := range segments {
		if i+1 < len(segments) && segments[i+1].firstNanos <= sinceNanos {
			continue
		}
		var decodeErr, visitErr error
		var size uint64
		readErr := segmentFormat.ReadFile(segment.File, func(payload []byte) bool {
			record := &pb.AuditRecord{}
			size += uint64(mirrorlog.GetRecordSize(payload))
			decodeErr = proto.Unmarshal(payload, record)
			if decodeErr == nil && record.TimeNs >= sinceNanos && !retractions.isOmitted(segment.firstNanos, record) {
				visitErr = visit(record)
			}
			return decodeErr == nil && visitErr == nil
		})
		if visitErr != nil {
			return visitErr
		}
		err := cmp.Or(readErr, decodeErr)
		if err == nil && (len(segment.Copies) == 0 || size < segment.minSize) {
			err = fmt.Errorf("%d disks have it, with %d of at least %d bytes of records", len(segment.Copies), size, segment.minSize)
		}
		if len(segment.Copies) == 0 && i < expiredCount {
			damageErr = newExpiryError(segments[i+1])
		} else if err != nil {
			damageErr = errcode.New(errcode.Corrupt, "audit segment %s, which begins at %s, is lost, damaged or archived: %w",
				segment.Name, time.Unix(0, segment.firstNanos).UTC().Format(time.RFC3339), err)
		}
	}
	return damageErr
}
