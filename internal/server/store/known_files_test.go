package store

import (
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/disklabel"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/server/store/correction"
	"github.com/fedstore/fedstore/internal/server/store/disk"
)

const testInodeCheckCount = 3

// newLargeStoreFixture has ten known stripes, which is more than one pass reads the inodes of.
func newLargeStoreFixture(t *testing.T) (f *maintenanceFixture, stripes []*pb.Stripe) {
	f = newMaintenanceFixture(t)
	f.server.reconciler.InodeCheckCount = testInodeCheckCount
	for range 10 {
		stripes = append(stripes, f.commitStripe(5000, false))
	}
	require.NoError(t, f.reconcileDisks())
	return f, stripes
}

// listInodeReads runs a pass, and returns the fragments on the first disk that it has examined.
func (f *maintenanceFixture) listInodeReads() map[string]bool {
	f.system.startRecording(nil)
	require.NoError(f, f.reconcileDisks())
	paths := map[string]bool{}
	for _, performed := range f.system.startRecording(nil) {
		if performed.kind != "list" && strings.HasPrefix(performed.path, filepath.Join(f.diskPaths[0], disk.FragmentDirectoryName)) {
			paths[performed.path] = true
		}
	}
	return paths
}

func TestReconciliationsReadTheInodesOfKnownFilesInTurn(t *testing.T) {
	f, stripes := newLargeStoreFixture(t)
	for range 2 {
		examined := map[string]bool{}
		for range 4 {
			paths := f.listInodeReads()
			require.LessOrEqual(t, len(paths), testInodeCheckCount)
			maps.Copy(examined, paths)
		}
		require.Len(t, examined, len(stripes))
	}
}

func TestMissingOrReplacedFileIsFoundAtOnceAndEveryInodeIsThenRead(t *testing.T) {
	for name, damageFile := range map[string]func(path, content string) error{
		"missing": func(path, _ string) error { return os.Remove(path) },
		"unfinished": func(path, content string) error {
			require.NoError(t, os.WriteFile(path+".restored", []byte(markIncomplete(t, content)), disk.FileMode))
			return os.Rename(path+".restored", path)
		},
	} {
		t.Run(name, func(t *testing.T) {
			f, stripes := newLargeStoreFixture(t)
			expected, path := f.takeImage(), f.getFragmentPath(stripes[8], 0)
			require.NoError(t, damageFile(path, expected[path]))
			require.NoError(t, os.Truncate(f.getFragmentPath(stripes[9], 0), 100))
			require.Equal(t, []bool{false, true, true, true, true}, f.runConfirmation(1))
			examined := f.listInodeReads()
			for _, stripe := range stripes {
				require.Contains(t, examined, f.getFragmentPath(stripe, 0))
			}
			require.True(t, maps.Equal(expected, f.takeImage()))
			require.NotContains(t, f.runConfirmation(2), false)
			require.LessOrEqual(t, len(f.listInodeReads()), testInodeCheckCount)
		})
	}
}

// A disk that is restored file by file can have old contents under the same inode numbers.
func TestEveryFileIsExaminedOnceTheLabelHasBeenRewritten(t *testing.T) {
	f, stripes := newLargeStoreFixture(t)
	labelPath := filepath.Join(f.diskPaths[0], disklabel.FileName)
	require.NoError(t, os.Link(labelPath, labelPath+".link")) // It changes the ctime.
	require.Len(t, f.listInodeReads(), len(stripes))
}

// The new file could get the inode number of the known one.
func TestRebuiltFragmentGetsItsNameOnlyOnceItIsSynced(t *testing.T) {
	f := newMaintenanceFixture(t)
	path := f.getFragmentPath(f.commitStripe(5000, false), 0)
	expected := f.takeImage()
	require.NoError(t, f.reconcileDisks())
	require.NoError(t, os.Remove(path))
	syncCount := 0
	f.system.startRecording(func(current operation) error {
		if current.kind == "sync" && strings.HasPrefix(current.path, path) {
			syncCount++
			if _, err := os.Stat(path); err == nil {
				t.Error("the fragment has its name before its sync")
			}
		}
		return nil
	})
	require.NoError(t, f.reconcileDisks())
	require.Positive(t, syncCount)
	require.True(t, maps.Equal(expected, f.takeImage()))
}

// A read or a scrub rebuilds the fragment, so no pass meets its damage. A flipped bit says nothing about inodes.
func TestTruncationThatACorrectionFindsMakesTheNextPassReadEveryInode(t *testing.T) {
	f, stripes := newLargeStoreFixture(t)
	expected, path := f.takeImage(), f.getFragmentPath(stripes[8], 0)
	flipped := []byte(expected[path])
	flipped[len(flipped)-1] ^= 1
	require.NoError(t, os.WriteFile(path, flipped, disk.FileMode))
	require.NoError(t, f.server.corrector.CorrectStripe(t.Context(), stripes[8].Id, correction.CorrectAll))
	require.LessOrEqual(t, len(f.listInodeReads()), testInodeCheckCount+1)

	for _, stripe := range stripes[8:] {
		require.NoError(t, os.Truncate(f.getFragmentPath(stripe, 0), 100))
	}
	require.NoError(t, f.server.corrector.CorrectStripe(t.Context(), stripes[8].Id, correction.CorrectAll))
	require.NotContains(t, f.runConfirmation(1), false)
	require.True(t, maps.Equal(expected, f.takeImage()), "the disk was confirmed with a truncated fragment")
	require.LessOrEqual(t, len(f.listInodeReads()), testInodeCheckCount+1)
}
