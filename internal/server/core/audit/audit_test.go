package audit

import (
	"bytes"
	"fmt"
	"log/slog"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/mirrorlog"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/statedir"
)

func openLog(t *testing.T, directories []string) *Log {
	log := Open(directories, nil, statedir.New(t.TempDir()), slog.New(slog.DiscardHandler))
	t.Cleanup(log.Close)
	return log
}

func appendUsers(t *testing.T, log *Log, users ...string) {
	for _, user := range users {
		require.NoError(t, log.Append(&pb.AuditRecord{User: user}))
	}
}

func scanUsers(log *Log, sinceNanos int64) (users []string, err error) {
	err = log.Scan(sinceNanos, func(record *pb.AuditRecord) error {
		users = append(users, record.User)
		return nil
	})
	return users, err
}

func requireUsers(t *testing.T, log *Log, expected ...string) {
	actual, err := scanUsers(log, 0)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

func changeSegment(t *testing.T, directory string, change func([]byte) []byte) {
	path := mirrorlog.New([]string{directory}, directoryName).ListFiles()[0].Copies[0].Path
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, change(data), 0o600))
}

func TestConcurrentAppendsAreOnEveryDisk(t *testing.T) {
	directories := []string{t.TempDir(), t.TempDir()}
	log := openLog(t, directories)
	var appends errgroup.Group
	var expected []string
	for i := range 500 {
		expected = append(expected, fmt.Sprint(i))
		appends.Go(func() error { return log.Append(&pb.AuditRecord{User: fmt.Sprint(i)}) })
	}
	require.NoError(t, appends.Wait())
	for _, directory := range directories {
		actual, err := scanUsers(openLog(t, []string{directory}), 0)
		require.NoError(t, err)
		require.ElementsMatch(t, expected, actual)
	}
}

func TestLogSurvivesOneDiskAndRestoresItsMirror(t *testing.T) {
	directories := []string{t.TempDir(), t.TempDir()}
	log := openLog(t, directories)
	appendUsers(t, log, "a")
	require.NoError(t, os.RemoveAll(directories[0]))
	appendUsers(t, log, "b")
	log.Close()
	require.NoDirExists(t, directories[0])

	require.NoError(t, os.Mkdir(directories[0], 0o700))
	log = openLog(t, directories)
	require.NoError(t, os.RemoveAll(directories[1]))
	appendUsers(t, log, "c")
	requireUsers(t, log, "a", "b", "c")

	require.NoError(t, os.RemoveAll(directories[0]))
	require.Equal(t, errcode.Unavailable, errcode.Get(log.Append(&pb.AuditRecord{User: "d"})))
}

func TestTornRecordEndsOnlyItsSegment(t *testing.T) {
	directories := []string{t.TempDir()}
	appendUsers(t, openLog(t, directories), "a", "torn")
	changeSegment(t, directories[0], func(data []byte) []byte { return data[:len(data)-1] })
	log := openLog(t, directories)
	record := &pb.AuditRecord{User: "b"}
	require.NoError(t, log.Append(record))
	requireUsers(t, log, "a", "b")
	recent, err := scanUsers(log, record.TimeNs)
	require.NoError(t, err)
	require.Equal(t, []string{"b"}, recent)
}

func TestDamageIsReadAroundOrReported(t *testing.T) {
	directories := []string{t.TempDir(), t.TempDir()}
	log := openLog(t, directories)
	appendUsers(t, log, "first", "second", "third")
	damage := func(data []byte) []byte { return bytes.Replace(data, []byte("second"), []byte("secund"), 1) }
	changeSegment(t, directories[0], damage)
	requireUsers(t, log, "first", "second", "third")
	changeSegment(t, directories[1], damage)
	users, err := scanUsers(log, 0)
	require.Equal(t, errcode.Corrupt, errcode.Get(err))
	require.Equal(t, []string{"first"}, users)
}

func TestShorterCopyNeitherHidesDamageNorIsOverwritten(t *testing.T) {
	directories := []string{t.TempDir(), t.TempDir()}
	log := openLog(t, directories)
	appendUsers(t, log, "first", "second")
	size := log.segmentSize + len(segmentFormat.GetHeader())
	appendUsers(t, log, "third")
	changeSegment(t, directories[0], func(data []byte) []byte { return bytes.Replace(data, []byte("second"), []byte("secund"), 1) })
	changeSegment(t, directories[1], func(data []byte) []byte { return data[:size] })
	users, err := scanUsers(log, 0)
	require.Equal(t, errcode.Corrupt, errcode.Get(err))
	require.Equal(t, []string{"first", "second"}, users)
	requireUsers(t, openLog(t, directories), "first", "second", "third")
}

func TestNewerFormatIsRefused(t *testing.T) {
	directories := []string{t.TempDir()}
	log := openLog(t, directories)
	appendUsers(t, log, "a")
	changeSegment(t, directories[0], func(data []byte) []byte {
		data[len(segmentFormat.Magic)]++
		return data
	})
	_, err := scanUsers(log, 0)
	require.ErrorContains(t, err, "format version 2")
}

func TestUndecodableRecordIsReported(t *testing.T) {
	directories := []string{t.TempDir()}
	log := openLog(t, directories)
	appendUsers(t, log, "a")
	changeSegment(t, directories[0], func(data []byte) []byte {
		data, err := segmentFormat.AppendRecord(data, []byte{0xff})
		require.NoError(t, err)
		return data
	})
	users, err := scanUsers(log, 0)
	require.Equal(t, errcode.Corrupt, errcode.Get(err))
	require.Equal(t, []string{"a"}, users)
}
