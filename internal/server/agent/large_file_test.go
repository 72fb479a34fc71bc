package agent

import (
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/server/agent/changequeue"
	"github.com/fedstore/fedstore/internal/state/index"
)

// endlessSize is that of a sparse file which no test has the time to hash.
const endlessSize = 1 << 40

func newFixtureWithLargeFile(t *testing.T, size int64) *fixture {
	t.Parallel()
	f := newFixture(t)
	f.writeFile("first", nil)
	f.requirePublish()
	f.writeFile("large", nil)
	require.NoError(t, os.Truncate(filepath.Join(f.root, "large"), size))
	return f
}

// requireLargeFileLater requires that a new small file is indexed first, and the large one once it has shrunk to size.
func (f *fixture) requireLargeFileLater(size int64) {
	f.writeFile("small", nil)
	require.Eventually(f.t, func() bool { return f.listFiles()["small"] != nil }, time.Minute, 50*time.Millisecond)
	require.Nil(f.t, f.listFiles()["large"])
	require.NoError(f.t, os.Truncate(filepath.Join(f.root, "large"), size))
	require.Eventually(f.t, func() bool { return f.listFiles()["large"].GetSize() == uint64(size) }, 2*time.Minute, 50*time.Millisecond)
}

func TestBackgroundHashOfALargeFileDelaysNoOtherChange(t *testing.T) {
	requireNotifications(t)
	f := newFixtureWithLargeFile(t, endlessSize)
	time.Sleep(3 * changequeue.QuietPeriod)
	f.requireLargeFileLater(129 << 20)
}

func TestCommandThatHashesALargeFileDelaysNoOtherChange(t *testing.T) {
	requireNotifications(t)
	f := newFixtureWithLargeFile(t, endlessSize)
	var commands sync.WaitGroup
	defer commands.Wait()
	commands.Go(func() {
		_, err := f.callPublish(f.alice, f.newRequest())
		assert.NoError(t, err)
	})
	defer func() { _ = os.Truncate(filepath.Join(f.root, "large"), 0) }() // That ends the command after a failure.
	time.Sleep(500 * time.Millisecond)
	f.requireLargeFileLater(1 << 20)
}

func TestPostponedFileIsHashedOnce(t *testing.T) {
	const size = 2<<30 + 1
	f := newFixtureWithLargeFile(t, size)
	require.LessOrEqual(t, f.requirePublish().HashedBytes, uint64(size))
	require.EqualValues(t, size, f.listFiles()["large"].GetSize())
}

// A mirror keeps the path of an open deletion.
func TestDeletionStaysOpenWhileTheRenamedFileIsHashed(t *testing.T) {
	requireNotifications(t)
	t.Parallel()
	f := newFixture(t)
	f.writeFile("old", []byte("content"))
	f.requirePublish()
	collectionID := f.listFiles()["old"].CollectionId
	countOpenDeletions := func() int {
		paths, err := index.ListOpenDeletions(f.replica.GetReader(raftgroup.GetIndexID(0)), collectionID, nil, 1<<10)
		assert.NoError(t, err)
		return len(paths)
	}
	require.NoError(t, os.Truncate(filepath.Join(f.root, "old"), endlessSize))
	require.NoError(t, os.Rename(filepath.Join(f.root, "old"), filepath.Join(f.root, "large")))
	require.Eventually(t, func() bool { return f.listFiles()["old"] == nil }, time.Minute, 50*time.Millisecond)
	// The round of this file follows the end of the one that has deleted the old path.
	f.writeFile("later", nil)
	require.Eventually(t, func() bool { return f.listFiles()["later"] != nil }, time.Minute, 50*time.Millisecond)
	require.Equal(t, 1, countOpenDeletions())

	require.NoError(t, os.Truncate(filepath.Join(f.root, "large"), 129<<20))
	require.Eventually(t, func() bool { return countOpenDeletions() == 0 }, 2*time.Minute, 50*time.Millisecond)
	require.EqualValues(t, 129<<20, f.listFiles()["large"].GetSize())
}
