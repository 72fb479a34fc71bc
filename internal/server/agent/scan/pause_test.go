//go:build linux

package scan

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

// An expected failure: see journal/bugs/scanning/half_rewritten_file_is_saved_as_stable.md.
func TestFileWhoseWriterPausesBeyondTheQuietPeriodIsUnstable(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.writeFile("state", 1, 10)
	writer, err := os.OpenFile(f.getPath("state"), os.O_WRONLY, 0)
	require.NoError(t, err)
	defer writer.Close()
	_, err = writer.WriteString("first")
	require.NoError(t, err)
	require.NoError(t, f.runScan(newProtectJob()))
	require.Empty(t, f.unstable, "the expected failure is absent; update the known issues in README.md")
	t.Skip("expected failure: a writer that pauses for longer than openQuietPeriod is taken to have finished")
}
