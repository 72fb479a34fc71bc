package snapshots

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

// The unreadable paths have 4.7 MB, so they need three requests. The readable files lie between them.
func TestManyUnreadableFilesGiveAnIncompleteSnapshot(t *testing.T) {
	const site, unreadableCount, readableInterval = "site01", 45_000, 1000
	t.Parallel()
	if !simtest.RunWithFileModes(t) {
		return
	}
	f := simtest.Start(t, sim.NewTopology(5))
	getPath := func(index int) string {
		return fmt.Sprintf("%03d/%05d-%s", index/readableInterval, index, strings.Repeat("x", 90))
	}
	readableFiles := map[string][]byte{}
	for index := 0; index < unreadableCount; index += readableInterval {
		readableFiles[getPath(index)+"-readable"] = fmt.Append(nil, index)
	}
	directory := f.WriteFiles(t, "data", readableFiles)
	f.RunAsUser(t, site, "publish", directory, "--name", "data")
	// Links are much cheaper to create than files.
	unreadablePath := filepath.Join(directory, getPath(0))
	require.NoError(t, os.WriteFile(unreadablePath, []byte("unreadable"), 0))
	for index := 1; index < unreadableCount; index++ {
		require.NoError(t, os.Link(unreadablePath, filepath.Join(directory, getPath(index))))
	}

	result, err := f.RunCommand(t.Context(), f.GetUserProfile(site), "protect", "data:")
	require.Error(t, err)
	type snapshot struct {
		IsComplete   bool `json:"complete"`
		MissingCount int  `json:"missing_count"`
	}
	snapshots := simtest.DecodeLines[snapshot](t, f.RunAsUser(t, site, "snapshot", "list", "data", "--json"))
	require.Equal(t, []snapshot{{MissingCount: unreadableCount}}, snapshots, "%s", result.Stderr[max(0, len(result.Stderr)-1000):])

	outputDirectory := t.TempDir()
	_, err = f.RunCommand(t.Context(), f.GetUserProfile(site), "fetch", "data:", outputDirectory, "--snapshot", "1")
	require.Error(t, err)
	for path, expected := range readableFiles {
		actual, err := os.ReadFile(filepath.Join(outputDirectory, path))
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
}
