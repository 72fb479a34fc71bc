package statedir

import (
	"context"
	"encoding/binary"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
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

func requireCopyCount(t *testing.T, store *Store, expected int) {
	t.Helper()
	actual, err := store.Repair()
	require.NoError(t, err)
	require.Equal(t, expected, actual)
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
		requireCopyCount(t, store, 2)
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
		require.ErrorContains(t, store.WriteMirrored("other", nil), "written to 1 disks")
		copyCount, err := store.Repair()
		require.Error(t, err, "an absent mount is not recreated")
		require.Equal(t, 1, copyCount)
		attach()
	}
	requireContent(t, store, "third")

	attach := detachDisk(t, directories[0])
	require.NoError(t, store.Remove("key"))
	attach()
	requireCopyCount(t, store, 2)
	for _, directory := range directories {
		_, err := New(directory).Read("key")
		require.ErrorIs(t, err, fs.ErrNotExist)
	}
}

func TestSparesReplaceFailedDisks(t *testing.T) {
	_, directories := newMirror(t)
	var spares []string
	for i := range 4 {
		disk := t.TempDir()
		spares = append(spares, filepath.Join(disk, "core"))
		if i > 0 { // The first is an absent mount.
			require.NoError(t, os.WriteFile(filepath.Join(disk, "label"), nil, 0o600))
		}
	}
	store := NewWithSpares(directories, spares)
	require.NoError(t, store.Write("key", []byte("first")))
	require.NoDirExists(t, spares[0])
	require.NoDirExists(t, spares[2])

	for _, directory := range directories {
		require.NoError(t, os.RemoveAll(directory))
	}
	requireContent(t, store, "first")
	requireCopyCount(t, store, 3)

	attach := detachDisk(t, directories[0])
	copyCount, err := store.Repair()
	require.Error(t, err)
	require.Equal(t, 3, copyCount)
	requireContent(t, New(spares[2]), "first")
	attach()

	// No disk keeps a superseded key.
	require.NoError(t, store.Write("key", []byte("second")))
	requireCopyCount(t, store, 4)
	requireContent(t, New(spares[2]), "second")
	require.NoDirExists(t, spares[3])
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

// The race detector fails this test if WriteMirrored reads the spares without the mutex.
func TestSparesChangeDuringAMirroredWrite(t *testing.T) {
	store, _ := newMirror(t)
	spares := []string{filepath.Join(t.TempDir(), "core")}
	var setter sync.WaitGroup
	ctx, cancel := context.WithCancel(t.Context())
	defer setter.Wait()
	defer cancel()
	setter.Go(func() {
		for ctx.Err() == nil {
			store.SetSpares(spares)
		}
	})
	for range 10 {
		require.NoError(t, store.WriteMirrored("key", []byte("value")))
	}
	requireContent(t, store, "value")
}
