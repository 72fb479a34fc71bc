package audit

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/statedir"
)

func TestExpiredSegmentsAreDeletedAndReported(t *testing.T) {
	const day = 24 * time.Hour
	directories, state := []string{t.TempDir(), t.TempDir()}, statedir.New(t.TempDir())
	start := time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
	now := start
	openWithRetention := func(period time.Duration) *Log {
		log := Open(directories, nil, state, slog.New(slog.DiscardHandler))
		t.Cleanup(log.Close)
		log.SetClock(func() int64 { return now.UnixNano() })
		log.SetRetention(period)
		return log
	}
	log := openWithRetention(0)
	for _, user := range []string{"day0", "day2", "day4"} {
		appendUsers(t, log, user)
		log.AppendProvisional(&pb.AuditRecord{User: "refused"}).Retract()
		now = now.Add(2 * day)
	}
	require.NoError(t, log.RemoveExpiredSegments())
	requireUsers(t, log, "day0", "day2", "day4")
	log.Close()

	log = openWithRetention(3 * day) // The segment of day 2 may have records of day 3.
	require.NoError(t, log.RemoveExpiredSegments())
	require.NoError(t, log.RepairMirror())
	require.Len(t, log.mirror.ListFiles(), 2)
	require.Len(t, log.retractions.ListFiles(), 2)
	users, err := scanUsers(log, 0)
	require.Equal(t, []string{"day2", "day4"}, users)
	require.ErrorContains(t, err, "audit_retention has deleted its records from before 2027-01-03T00:00:01Z")
	users, err = scanUsers(log, start.Add(2*day).UnixNano())
	require.NoError(t, err)
	require.Equal(t, []string{"day2", "day4"}, users)

	now = now.Add(100 * day)
	require.NoError(t, log.RemoveExpiredSegments())
	log.Close()
	users, err = scanUsers(openWithRetention(0), 0)
	require.Equal(t, []string{"day4"}, users)
	require.Equal(t, errcode.Corrupt, errcode.Get(err), "a longer period must not hide the deletion")
}

func TestErrorOfAMovedSegmentNamesAWorkingSince(t *testing.T) {
	now := time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
	log := Open([]string{t.TempDir()}, nil, statedir.New(t.TempDir()), slog.New(slog.DiscardHandler))
	defer log.Close()
	log.SetClock(func() int64 { return now.UnixNano() })
	appendUsers(t, log, "moved")
	now = now.AddDate(0, 0, 2)
	appendUsers(t, log, "kept")
	require.NoError(t, log.mirror.ListFiles()[0].RemoveCopies())
	_, err := scanUsers(log, 0)
	require.ErrorContains(t, err, "ends before 2027-01-03T00:00:01Z")
	_, err = scanUsers(log, now.Add(time.Second).UnixNano())
	require.NoError(t, err)
}

func TestFailedChangeStaysUnconfirmedAfterARestartAndTheExpiryOfItsSegment(t *testing.T) {
	directories, state := []string{t.TempDir(), t.TempDir()}, statedir.New(t.TempDir())
	now := time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
	openLog := func() *Log {
		log := Open(directories, nil, state, slog.New(slog.DiscardHandler))
		t.Cleanup(log.Close)
		log.SetClock(func() int64 { return now.UnixNano() })
		log.SetRetention(24 * time.Hour)
		return log
	}
	requireMarks := func(log *Log) {
		isUnconfirmed := map[string]bool{}
		_ = log.Scan(0, func(record *pb.AuditRecord) error { // It reports the expiry.
			if isChange(record) {
				isUnconfirmed[record.User] = record.IsUnconfirmed
			}
			return nil
		})
		require.Equal(t, map[string]bool{"committed": false, "failed": true}, isUnconfirmed)
	}
	log := openLog()
	require.NoError(t, log.Append(&pb.AuditRecord{User: "committed", Action: "protect"}))
	failed, err := log.AppendRetractable(&pb.AuditRecord{User: "failed", Action: "protect"})
	require.NoError(t, err)
	failed.MarkUnconfirmed()
	requireMarks(log)
	log.Close()

	log = openLog()
	requireMarks(log)
	now = now.AddDate(0, 0, 5)
	appendUsers(t, log, "later")
	now = now.AddDate(0, 0, 5)
	require.NoError(t, log.RemoveExpiredSegments())
	require.Empty(t, log.retractions.ListFiles())
	requireMarks(log)
}
