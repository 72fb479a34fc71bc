//go:build unix

package command

import (
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRestrictOutputFile(t *testing.T) {
	file, err := os.Create(filepath.Join(t.TempDir(), "token"))
	require.NoError(t, err)
	defer file.Close()
	require.NoError(t, file.Chmod(0o644))
	(&Environment{Stdout: file}).RestrictOutputFile()
	info, err := file.Stat()
	require.NoError(t, err)
	require.Equal(t, fs.FileMode(0o600), info.Mode())
}
