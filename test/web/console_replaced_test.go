package web

import (
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestConsoleSharesADirectoryWithoutItsReplacedArchivedFile(t *testing.T) {
	runStaleFormTest(t, func(f *staleFormFixture) {
		logPath := filepath.Join(f.root, "raw/log")
		require.NoError(f.t, os.WriteFile(logPath, []byte("first"), 0o644))
		f.runCommand("archive", "data:raw")
		require.NoError(f.t, os.WriteFile(logPath, []byte("second"), 0o644))
		f.publishFiles(nil)
		require.NoError(f.t, os.Remove(logPath))
		f.publishFiles(nil)
		selection := f.getForm("/browse/data", "Share selected…").submitFields(http.StatusOK, "item", "raw")
		selection.getForm("Create project").submitFields(http.StatusOK, "project", "logs")
		shared := f.runCommand("ls", "-r", "logs:")
		require.Contains(f.t, shared, "raw/a")
		require.NotContains(f.t, shared, "raw/log")
	})
}
