package destination

import (
	"encoding/binary"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// A kill leaves the state after any system call, so the order of the file system's events decides what a repetition finds.
func TestMarkerPrecedesAnArchivedDirectoryAndOutlastsItsAttributes(t *testing.T) {
	directory := t.TempDir()
	tree := openTree(t, directory, Options{})
	descriptor, err := unix.InotifyInit1(unix.IN_NONBLOCK | unix.IN_CLOEXEC)
	require.NoError(t, err)
	defer unix.Close(descriptor)
	_, err = unix.InotifyAddWatch(descriptor, directory, unix.IN_CREATE|unix.IN_CLOSE_WRITE|unix.IN_ATTRIB|unix.IN_DELETE)
	require.NoError(t, err)
	archived, err := tree.AddEntry([]byte("run"), newDirectoryEntry("run", 0o555).getVersion())
	require.NoError(t, err)
	archived.MarkArchived()
	archived.Release()
	_, err = tree.writeEntries(t)
	require.NoError(t, err)

	buffer := make([]byte, 1<<16)
	size, err := unix.Read(descriptor, buffer)
	require.NoError(t, err)
	var masks []uint32
	for events := buffer[:size]; len(events) > 0; {
		var event unix.InotifyEvent
		headerSize, err := binary.Decode(events, binary.NativeEndian, &event)
		require.NoError(t, err)
		name := unix.ByteSliceToString(events[headerSize:][:event.Len])
		if name == "run" || name == archived.getMarkerName() {
			masks = append(masks, event.Mask)
		}
		events = events[headerSize+int(event.Len):]
	}
	require.Equal(t, []uint32{
		unix.IN_CREATE, unix.IN_CLOSE_WRITE, unix.IN_CREATE | unix.IN_ISDIR, unix.IN_ATTRIB | unix.IN_ISDIR, unix.IN_DELETE,
	}, slices.Compact(masks))
	require.NoError(t, tree.Root.Close())
}

func TestRestoreThatWasKilledAfterAMkdirIsCompleted(t *testing.T) {
	directory, entry := t.TempDir(), newDirectoryEntry("run", 0o555)
	killed := openTree(t, directory, Options{})
	archived, err := killed.AddEntry([]byte("run"), entry.getVersion())
	require.NoError(t, err)
	archived.MarkArchived()
	_, err = archived.findOrCreate(killed.top, openOrCreate)
	require.NoError(t, err)
	require.NoError(t, killed.Root.Close())

	unfinished := newDirectoryEntry("run", 0o755).getVersion()
	unfinished.MtimeNs = time.Now().UnixNano()
	repeated := openTree(t, directory, Options{})
	indexed, err := repeated.AddEntry([]byte("run"), unfinished)
	require.NoError(t, err)
	indexed.Release()
	_, err = repeated.writeEntries(t)
	require.NoError(t, err)
	require.NoError(t, repeated.Root.Close())
	info, err := os.Stat(filepath.Join(directory, "run"))
	require.NoError(t, err)
	require.Equal(t, fs.FileMode(0o500), info.Mode().Perm()&ownerBits)
	require.Equal(t, modificationTime, info.ModTime())
	require.Equal(t, []string{"run"}, listNames(t, directory))
}

// addUnfinishedDirectory adds "run" as a scan finds it during its restore.
func addUnfinishedDirectory(t *testing.T, tree *Tree, mtime time.Time) *Directory {
	unfinished := newDirectoryEntry("run", 0o755).getVersion()
	unfinished.MtimeNs = mtime.UnixNano()
	indexed, err := tree.AddEntry([]byte("run"), unfinished)
	require.NoError(t, err)
	indexed.SetArchivedMtime(new(modificationTime.UnixNano()))
	return indexed
}

func TestConcurrentRepetitionsOfARestoreKeepTheArchivedAttributes(t *testing.T) {
	for _, opensBeforeFirstEnds := range []bool{false, true} {
		directory := t.TempDir()
		killed := openTree(t, directory, Options{})
		archived, err := killed.AddEntry([]byte("run"), newDirectoryEntry("run", 0o555).getVersion())
		require.NoError(t, err)
		archived.MarkArchived()
		info, err := archived.findOrCreate(killed.top, openOrCreate)
		require.NoError(t, errors.Join(err, killed.Root.Close()))

		first, second := openTree(t, directory, Options{}), openTree(t, directory, Options{})
		firstRun, secondRun := addUnfinishedDirectory(t, first.Tree, info.ModTime()), addUnfinishedDirectory(t, second.Tree, info.ModTime())
		if opensBeforeFirstEnds {
			require.NoError(t, secondRun.withOpen(openReadOnly, func(*openDirectory) error { return nil }))
		}
		firstRun.Release()
		require.NoError(t, secondRun.withOpen(openOrCreate, func(open *openDirectory) error { return open.root.WriteFile("file", nil, 0o600) }))
		secondRun.Release()
		for _, tree := range []*testTree{first, second} {
			_, err = tree.writeEntries(t)
			require.NoError(t, errors.Join(err, tree.Root.Close()))
		}
		info, err = os.Stat(filepath.Join(directory, "run"))
		require.NoError(t, err)
		require.Equal(t, fs.FileMode(0o500), info.Mode().Perm()&ownerBits)
		require.Equal(t, modificationTime, info.ModTime())
		require.Equal(t, []string{"run"}, listNames(t, directory))
		require.NoError(t, os.Chmod(filepath.Join(directory, "run"), 0o700))
	}
}

func TestDirectoryWithItsArchivedMtimeFollowsALaterChangeOfItsSource(t *testing.T) {
	for _, isCopy := range []bool{false, true} {
		directory := t.TempDir()
		_, err := fetchEntries(t, directory, Options{}, newDirectoryEntry("run", 0o755))
		require.NoError(t, err)
		// Only a copy follows a change that precedes its own ctime.
		mtime := modificationTime.Add(time.Hour)
		if !isCopy {
			mtime = time.Now().Add(time.Hour)
		}
		tree := openTree(t, directory, Options{})
		tree.treeOptions.IsCopy = func(string) bool { return isCopy }
		addUnfinishedDirectory(t, tree.Tree, mtime).Release()
		_, err = tree.writeEntries(t)
		require.NoError(t, errors.Join(err, tree.Root.Close()))
		info, err := os.Stat(filepath.Join(directory, "run"))
		require.NoError(t, err)
		require.Equal(t, mtime.UnixNano(), info.ModTime().UnixNano())
	}
}
