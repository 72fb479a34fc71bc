package dataset

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestHolesAreFound(t *testing.T) {
	const mebibyte = 1 << 20
	written, err := os.Create(filepath.Join(t.TempDir(), "sparse"))
	require.NoError(t, err)
	defer written.Close()
	_, err = written.WriteAt([]byte("data"), 9*mebibyte)
	require.NoError(t, err)
	require.NoError(t, written.Truncate(32*mebibyte))
	file := File(written.Fd())
	require.False(t, file.IsHole(8*mebibyte, 2*mebibyte))
	if !file.IsSparse() {
		t.Skip("the file system of the temporary directory has no holes")
	}
	require.True(t, file.IsHole(0, mebibyte))
	require.True(t, file.IsHole(31*mebibyte, mebibyte))
}
