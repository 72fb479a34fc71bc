//go:build linux

package scan

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/format/content"
)

func TestCapturesBeyondTheMemoryBudgetAreSpooled(t *testing.T) {
	const fileCount, fileSize = 6, 1001
	f, stateDirectory, paths := newFixture(t), t.TempDir(), map[string]bool{}
	for index := range byte(fileCount) {
		paths[fmt.Sprint(index)] = true
		f.writeFile(fmt.Sprint(index), index, fileSize)
	}
	budget := NewCaptureBudget([]string{stateDirectory + "/absent", stateDirectory})
	budget.maxMemoryBytes = 2 * fileSize
	captures := NewCaptures(budget, nil, paths)
	require.NoError(t, f.runScan(Job{Captures: captures}))
	require.EqualValues(t, 2*fileSize, budget.memoryBytes.Load())

	spooled, err := io.ReadAll(io.NewSectionReader(captures.store.spool.file, 0, fileCount*fileSize))
	require.NoError(t, err)
	require.Len(t, spooled, (fileCount-2)*fileSize)
	for index := range byte(fileCount) {
		expected := bytes.Repeat([]byte{index}, fileSize)
		reader, isFound := captures.FindContent(content.Sum(expected))
		require.True(t, isFound, "file %d", index)
		actual, err := io.ReadAll(io.NewSectionReader(reader, 7, fileSize))
		require.NoError(t, err)
		require.Equal(t, expected[7:], actual)
		require.False(t, bytes.Contains(spooled, expected[:16]), "the spool has plaintext")
	}
	entries, err := os.ReadDir(stateDirectory)
	require.NoError(t, err)
	require.Empty(t, entries)

	captures.ReleaseContent()
	require.Nil(t, captures.store.addContent([]byte("from an abandoned scan")))
	require.Zero(t, budget.memoryBytes.Load())
	require.Zero(t, budget.spooledBytes.Load())
}
