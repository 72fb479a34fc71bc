package statedir

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/disktest"
)

func TestRepairFindsDamageBeneathThePageCache(t *testing.T) {
	image := disktest.MountImage(t)
	store := New(filepath.Join(image.Directory, "core"), filepath.Join(t.TempDir(), "core"))
	require.NoError(t, store.Write("key", []byte("secret")))
	path := filepath.Join(image.Directory, "core", "state", "key")
	expected, err := os.ReadFile(path)
	require.NoError(t, err)
	image.DamageCachedBlock(t, path, 0)
	requireCopyCount(t, store, 2)
	require.Equal(t, expected, disktest.ReadFromDisk(t, path))
}
