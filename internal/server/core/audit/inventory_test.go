package audit

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/statedir"
)

func TestDisksReplacedInTurnKeepEveryRecord(t *testing.T) {
	directories := []string{t.TempDir(), t.TempDir()}
	log := openLog(t, directories)
	appendUsers(t, log, "a", "b")
	for _, directory := range directories {
		require.NoError(t, os.RemoveAll(filepath.Join(directory, directoryName)))
		require.NoError(t, log.RepairMirror())
	}
	appendUsers(t, log, "c")
	requireUsers(t, log, "a", "b", "c")
}

func TestLostRecordsAreReported(t *testing.T) {
	headerSize := len(segmentFormat.GetHeader())
	for name, damageDisk := range map[string]func(directory string){
		"erased": func(directory string) { require.NoError(t, os.RemoveAll(filepath.Join(directory, directoryName))) },
		"rolled back": func(directory string) {
			changeSegment(t, directory, func(data []byte) []byte { return data[:headerSize] })
		},
		"enlarged size": func(directory string) {
			changeSegment(t, directory, func(data []byte) []byte { data[headerSize+1]++; return data })
		},
	} {
		directories, state := []string{t.TempDir(), t.TempDir()}, statedir.New(t.TempDir())
		log := Open(directories, nil, state, slog.New(slog.DiscardHandler))
		appendUsers(t, log, "a", "b")
		log.Close()
		damageDisk(directories[0])
		damageDisk(directories[1])

		log = Open(directories, nil, state, slog.New(slog.DiscardHandler))
		appendUsers(t, log, "c")
		users, err := scanUsers(log, 0)
		require.Equal(t, []string{"c"}, users, name)
		require.Equal(t, errcode.Corrupt, errcode.Get(err), name)
		_, err = scanUsers(log, time.Now().UnixNano())
		require.NoError(t, err, "%s: later times are complete", name)
		log.Close()
	}
}
