package audit

import (
	"cmp"
	"fmt"
	"strconv"
	"strings"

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

// listSegments returns the segments on the readable disks, oldest first, and the time of each one's first record.
func (l *Log) listSegments() (segments []mirrorlog.File, firstNanos []int64) {
	for _, file := range l.mirror.ListFiles() {
		digits, isSegment := strings.CutSuffix(file.Name, segmentSuffix)
		if nanos, err := strconv.ParseInt(digits, 10, 64); isSegment && err == nil {
			segments, firstNanos = append(segments, file), append(firstNanos, nanos)
		}
	}
	return segments, firstNanos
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

// Scan calls visit for each record from sinceNanos on, oldest first. If a segment is damaged on
// every disk, Scan visits the other segments and then returns errcode.Corrupt.
func (l *Log) Scan(sinceNanos int64, visit func(*pb.AuditRecord) error) error {
	segments, firstNanos := l.listSegments()
	var damageErr error
	for i, segment := range segments {
		if i+1 < len(segments) && firstNanos[i+1] <= sinceNanos {
			continue
		}
		var decodeErr, visitErr error
		readErr := segmentFormat.ReadFile(segment, func(payload []byte) bool {
			record := &pb.AuditRecord{}
			decodeErr = proto.Unmarshal(payload, record)
			if decodeErr == nil && record.TimeNs >= sinceNanos {
				visitErr = visit(record)
			}
			return decodeErr == nil && visitErr == nil
		})
		if visitErr != nil {
			return visitErr
		}
		if err := cmp.Or(readErr, decodeErr); err != nil {
			damageErr = errcode.New(errcode.Corrupt, "read audit segment %q: %w", segment.Copies[0].Path, err)
		}
	}
	return damageErr
}
