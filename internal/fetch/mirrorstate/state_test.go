package mirrorstate

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
)

func TestLogOfSeveralScanWindowsIsLoadedWhole(t *testing.T) {
	directory, err := os.OpenRoot(t.TempDir())
	require.NoError(t, err)
	defer directory.Close()
	state, err := Open(directory, Source{Name: "study", ProjectID: 1}, false)
	require.NoError(t, err)
	const recordCount = 5 * scanWindowSize / 2 / 100
	formatPath := func(index int) string { return fmt.Sprintf("%0100d", index) }
	for i := range recordCount {
		state.SetRecord(&pb.MirrorRecord{Path: []byte(formatPath(i)), Version: &pb.FileVersion{}})
	}
	require.NoError(t, state.Close())

	state, err = Open(directory, Source{Name: "study", ProjectID: 1}, true)
	require.NoError(t, err)
	defer state.Close()
	visitedCount := 0
	require.NoError(t, state.ScanUnlisted(func(record *pb.MirrorRecord) error {
		require.Equal(t, formatPath(visitedCount), string(record.Path))
		visitedCount++
		return nil
	}))
	require.Equal(t, recordCount, visitedCount)
}

func TestRecordsOutlastARewriteAndATornFrame(t *testing.T) {
	directory, err := os.OpenRoot(t.TempDir())
	require.NoError(t, err)
	defer directory.Close()
	var state *State
	reopenState := func(change func()) {
		if state != nil {
			require.NoError(t, state.Close())
		}
		change()
		state, err = Open(directory, Source{Name: "study"}, false)
		require.NoError(t, err)
	}
	setHash := func(path, hash string) {
		state.SetRecord(&pb.MirrorRecord{Path: []byte(path), Version: &pb.FileVersion{Hash: []byte(hash), Size: 1}})
	}
	longPath := strings.Repeat("x", names.MaxPathSize)
	reopenState(func() {})
	for _, hash := range []string{"1", "2", "3"} {
		setHash("a", "a"+hash)
		setHash(longPath, "x"+hash)
	}
	setHash("ended", "e")
	state.SetRecord(&pb.MirrorRecord{Path: []byte("ended")})
	reopenState(func() {})
	require.Equal(t, 2, state.frameCount)

	setHash("torn", "t")
	reopenState(func() {
		data, err := directory.ReadFile(LogName)
		require.NoError(t, err)
		require.NoError(t, directory.WriteFile(LogName, data[:len(data)-1], 0o600))
	})
	setHash("later", "l")
	reopenState(func() {})
	defer state.Close()
	require.Equal(t, longPath, state.FindPath([]byte("x3")))
	state.MarkListed([]byte(longPath))
	unlisted := map[string]string{}
	require.NoError(t, state.ScanUnlisted(func(record *pb.MirrorRecord) error {
		unlisted[string(record.Path)] = string(state.GetRecord(string(record.Path)).Version.Hash)
		return nil
	}))
	require.Equal(t, map[string]string{"a": "a3", "later": "l"}, unlisted)
}
