package mirrorfs_test

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/record"
	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/disktest"
)

func TestScrubRepairsDamageBeneathThePageCache(t *testing.T) {
	const name = "MANIFEST-000001"
	image := disktest.MountImage(t)
	var roots []string
	for _, disk := range []string{"first", "second"} {
		require.NoError(t, os.Mkdir(filepath.Join(image.Directory, disk), 0o700))
		roots = append(roots, filepath.Join(image.Directory, disk, "raft"))
	}
	var expected bytes.Buffer
	writer := record.NewWriter(&expected)
	for index := range 100 {
		_, err := writer.WriteRecord(bytes.Repeat([]byte{byte(index)}, 1000))
		require.NoError(t, err)
	}
	require.NoError(t, writer.Close())
	mirror := openMirror(t, roots)
	writeFile(t, mirror, name, expected.String())
	image.DamageCachedBlock(t, filepath.Join(roots[0], name), 3)
	image.DamageCachedBlock(t, filepath.Join(roots[1], name), 10)
	mirror.Scrub(t.Context())
	for _, root := range roots {
		require.True(t, bytes.Equal(expected.Bytes(), disktest.ReadFromDisk(t, filepath.Join(root, name))), root)
	}
	require.NoError(t, mirror.Close())
}
