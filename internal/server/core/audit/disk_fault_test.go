package audit

import (
	"bytes"
	"log/slog"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/diskguard"
	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/statedir"
)

func openLogWithState(t *testing.T, directories []string, state *statedir.Store) *Log {
	log := Open(directories, nil, state, slog.New(slog.DiscardHandler))
	t.Cleanup(log.Close)
	return log
}

func TestRetractionSurvivesTheReplacementOfBothDisks(t *testing.T) {
	directories := []string{t.TempDir(), t.TempDir()}
	log := openLog(t, directories)
	for _, directory := range append(directories, directories...) {
		log.AppendProvisional(&pb.AuditRecord{User: "refused"}).Retract()
		require.NoError(t, os.RemoveAll(directory))
		log.AppendProvisional(&pb.AuditRecord{User: "refused on one disk"}).Retract()
		require.NoError(t, os.Mkdir(directory, 0o700))
		log.AppendProvisional(&pb.AuditRecord{User: "refused before the repair"}).Retract()
		require.NoError(t, log.RepairMirror())
		requireUsers(t, log)
	}
}

// A file system may store the new size of a file, and any of the new sectors, before the others.
func TestUnwrittenSectorsEndASegmentOnlyAfterItsSyncedRecords(t *testing.T) {
	const sectorSize = 512
	for name, getRange := range map[string]func(syncedSize, size int) (int, int){
		"whole record":  func(syncedSize, size int) (int, int) { return syncedSize, size },
		"first sector":  func(syncedSize, _ int) (int, int) { return syncedSize, sectorSize },
		"middle sector": func(int, int) (int, int) { return sectorSize, 2 * sectorSize },
		"last sector":   func(_, size int) (int, int) { return 3 * sectorSize, size },
	} {
		t.Run(name, func(t *testing.T) {
			directories, state := []string{t.TempDir(), t.TempDir()}, statedir.New(t.TempDir())
			crashed := openLogWithState(t, directories, state)
			appendUsers(t, crashed, "served")
			syncedSize := crashed.segmentSize + len(segmentFormat.GetHeader())
			appendUsers(t, crashed, strings.Repeat("x", 3*sectorSize))
			changeSegment(t, directories[0], func(data []byte) []byte {
				start, end := getRange(syncedSize, len(data))
				clear(data[start:end])
				return data
			})
			changeSegment(t, directories[1], func(data []byte) []byte { return data[:syncedSize] })

			_, err := scanUsers(crashed, 0)
			require.Equal(t, errcode.Corrupt, errcode.Get(err), "this process has synced the record")
			requireUsers(t, openLogWithState(t, directories, state), "served")
		})
	}
}

func TestChangedByteIsNotTakenForAnUnwrittenSector(t *testing.T) {
	directories := []string{t.TempDir()}
	appendUsers(t, openLog(t, directories), "first", "last")
	changeSegment(t, directories[0], func(data []byte) []byte { return bytes.Replace(data, []byte("last"), []byte("l\x00st"), 1) })
	_, err := scanUsers(openLog(t, directories), 0)
	require.Equal(t, errcode.Corrupt, errcode.Get(err))
}

func TestRecordsOnHungDisksAreUnavailableAndNotLost(t *testing.T) {
	t.Parallel()
	directory, spare := t.TempDir(), t.TempDir()
	log := openLog(t, []string{directory})
	appendUsers(t, log, "reader")
	release := make(chan struct{})
	disk := diskguard.Directory{Path: directory, Alternatives: []string{spare}}
	require.ErrorIs(t, disk.RunCall(func() error { <-release; return nil }), diskguard.ErrHung)
	_, err := scanUsers(log, 0)
	close(release)
	require.Equal(t, errcode.Unavailable, errcode.Get(err), "%v", err)
	require.Eventually(t, func() bool { return disk.CheckResponse() == nil }, time.Minute, time.Millisecond)
	requireUsers(t, log, "reader")
}

func TestRetentionKeepsTheRecordsOfChanges(t *testing.T) {
	const day = 24 * time.Hour
	directories, state := []string{t.TempDir(), t.TempDir()}, statedir.New(t.TempDir())
	log, now := openLogWithState(t, directories, state), time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
	log.SetClock(func() int64 { return now.UnixNano() })
	log.SetRetention(day)
	for _, actions := range [][]string{{"fetch", "unprotect", "read-keys", "archive"}, {"read-origin"}, {"prune"}, {"fetch"}} {
		for _, action := range actions {
			require.NoError(t, log.Append(&pb.AuditRecord{User: action, Action: action}))
		}
		now = now.Add(2 * day)
	}
	for _, replacedDirectory := range directories {
		require.NoError(t, log.RemoveExpiredSegments())
		require.Len(t, log.mirror.ListFiles(), 1)
		require.NoError(t, os.RemoveAll(replacedDirectory))
		require.NoError(t, os.Mkdir(replacedDirectory, 0o700))
		require.NoError(t, log.RepairMirror())
		users, err := scanUsers(log, 0)
		require.Equal(t, []string{"unprotect", "archive", "prune", "fetch"}, users)
		require.ErrorContains(t, err, "audit_retention has deleted")
	}
}

// An expected failure: see journal/bugs/audit/audit_lists_refused_changes.md.
func TestChangeWhoseCoreCrashedIsUnconfirmed(t *testing.T) {
	directories, state := []string{t.TempDir()}, statedir.New(t.TempDir())
	_, err := openLogWithState(t, directories, state).AppendRetractable(&pb.AuditRecord{User: "owner", Action: "unprotect"})
	require.NoError(t, err)
	var isUnconfirmed []bool
	require.NoError(t, openLogWithState(t, directories, state).Scan(0, func(record *pb.AuditRecord) error {
		isUnconfirmed = append(isUnconfirmed, record.IsUnconfirmed)
		return nil
	}))
	require.Equal(t, []bool{false}, isUnconfirmed, "the expected failure is absent; update the known issues")
	t.Skip("expected failure: the log does not store that a change has succeeded")
}

func TestReadWithoutAStoredDecisionIsUnconfirmedAfterACrash(t *testing.T) {
	directories, state := []string{t.TempDir()}, statedir.New(t.TempDir())
	crashed := openLogWithState(t, directories, state)
	require.NoError(t, crashed.AppendProvisional(&pb.AuditRecord{User: "served"}).Confirm())
	crashed.AppendProvisional(&pb.AuditRecord{User: "refused"}).Retract()
	<-crashed.AppendProvisional(&pb.AuditRecord{User: "undecided"}).stored
	appendUsers(t, crashed, "authorized")
	require.NoError(t, crashed.RepairMirror())

	restarted := openLogWithState(t, directories, state)
	require.NoError(t, restarted.AppendProvisional(&pb.AuditRecord{User: "later"}).Confirm())
	for range 2 {
		isUnconfirmed := map[string]bool{}
		require.NoError(t, restarted.Scan(0, func(record *pb.AuditRecord) error {
			isUnconfirmed[record.User] = record.IsUnconfirmed
			return nil
		}))
		require.Equal(t, map[string]bool{"served": false, "undecided": true, "authorized": false, "later": false}, isUnconfirmed)
		restarted.Close()
		restarted = openLogWithState(t, directories, state)
	}
}
