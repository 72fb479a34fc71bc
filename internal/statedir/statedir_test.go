package statedir

import (
	"encoding/binary"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// newMirror returns a store on two disks, and the node's directory on each.
func newMirror(t *testing.T) (*Store, []string) {
	directories := []string{filepath.Join(t.TempDir(), "core"), filepath.Join(t.TempDir(), "core")}
	return New(directories...), directories
}

func requireContent(t *testing.T, store *Store, expected string) {
	t.Helper()
	actual, err := store.Read("key")
	require.NoError(t, err)
	require.Equal(t, expected, string(actual))
}

// detachDisk makes the disk of directory disappear until the returned function is called.
func detachDisk(t *testing.T, directory string) (attach func()) {
	disk := filepath.Dir(directory)
	require.NoError(t, os.Rename(disk, disk+".detached"))
	return func() { require.NoError(t, os.Rename(disk+".detached", disk)) }
}

func TestEitherDiskCanBeReplaced(t *testing.T) {
	store, directories := newMirror(t)
	require.NoError(t, store.Write("key", []byte("secret")))
	for _, directory := range directories {
		require.NoError(t, os.RemoveAll(directory))
		require.NoError(t, store.Repair())
		requireContent(t, New(directory), "secret")
		for path, expected := range map[string]fs.FileMode{"state": 0o700, "state/key": 0o600} {
			info, err := os.Stat(filepath.Join(directory, path))
			require.NoError(t, err)
			require.Equal(t, expected, info.Mode().Perm())
		}
	}
}

func TestEveryCorruptionIsDetected(t *testing.T) {
	store, directories := newMirror(t)
	require.NoError(t, store.Write("key", []byte("secret")))
	path := filepath.Join(directories[0], subdirectory, "key")
	intact, err := os.ReadFile(path)
	require.NoError(t, err)
	for i := range intact {
		flipped := append([]byte(nil), intact...)
		flipped[i] ^= 0x40
		for _, corrupt := range [][]byte{flipped, intact[:i]} {
			require.NoError(t, os.WriteFile(path, corrupt, 0o600))
			_, err := New(directories[0]).Read("key")
			require.ErrorContains(t, err, "corrupt")
			require.NotErrorIs(t, err, fs.ErrNotExist)
		}
	}
	requireContent(t, store, "secret")
	requireContent(t, New(directories[0]), "secret")
}

func TestStaleDiskIsRecognized(t *testing.T) {
	store, directories := newMirror(t)
	require.NoError(t, store.Write("key", []byte("first")))
	for i, content := range []string{"second", "third"} {
		attach := detachDisk(t, directories[i])
		require.NoError(t, store.Write("key", []byte(content)))
		require.Error(t, store.Repair(), "an absent mount is not recreated")
		attach()
	}
	requireContent(t, store, "third")

	attach := detachDisk(t, directories[0])
	require.NoError(t, store.Remove("key"))
	attach()
	require.NoError(t, store.Repair())
	for _, directory := range directories {
		_, err := New(directory).Read("key")
		require.ErrorIs(t, err, fs.ErrNotExist)
	}
}

func TestWriteFailsWithoutAnyDisk(t *testing.T) {
	store, directories := newMirror(t)
	defer detachDisk(t, directories[0])()
	defer detachDisk(t, directories[1])()
	require.Error(t, store.Write("key", nil))
}

func TestNewerFormatIsRefused(t *testing.T) {
	store, directories := newMirror(t)
	require.NoError(t, store.Write("key", []byte("secret")))
	encoded := binary.BigEndian.AppendUint64(append([]byte(magic), formatVersion+1, 0), 1)
	encoded = binary.BigEndian.AppendUint32(encoded, crc32.Checksum(encoded, checksumTable))
	require.NoError(t, os.WriteFile(filepath.Join(directories[1], subdirectory, "key"), encoded, 0o600))
	_, err := store.Read("key")
	require.ErrorIs(t, err, errNewerVersion)
	require.ErrorIs(t, store.Write("key", nil), errNewerVersion)
	require.Error(t, store.Write("../key", nil))
}
