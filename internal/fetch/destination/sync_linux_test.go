package destination

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
)

func TestSmallFetchNeverSyncsTheFileSystem(t *testing.T) {
	entries := []testEntry{{path: "a", entryType: pb.EntryType_ENTRY_TYPE_SYMLINK, mode: 0o777, data: []byte("b")}}
	for i := range 10 * maxFsyncCount {
		entries = append(entries, testEntry{path: fmt.Sprintf("b%04d", i), entryType: pb.EntryType_ENTRY_TYPE_FILE, mode: 0o644})
	}
	directory := t.TempDir()
	for _, expectedCount := range []int{len(entries), 0} {
		tree := openTree(t, directory, Options{})
		tree.syncer.fileSystemTraits = fileSystemTraits{trustsSyncfs: true, hasJournal: true}
		tree.syncer.getDirtySize = func() int64 { return 0 }
		writtenCount, err := tree.writeEntries(t, entries...)
		require.NoError(t, err)
		require.Equal(t, expectedCount, writtenCount)
		require.False(t, tree.syncer.needsFinalSync.Load())
		require.NoError(t, tree.Root.Close())
	}
}

// An expected failure: see journal/leads/resources.md.
func TestSmallFetchOfALinkNeedsNoSyncfsWithoutAJournal(t *testing.T) {
	tree := openTree(t, t.TempDir(), Options{})
	tree.syncer.fileSystemTraits = fileSystemTraits{linksNeedSyncfs: true}
	_, err := tree.writeEntries(t, testEntry{path: "a", entryType: pb.EntryType_ENTRY_TYPE_SYMLINK, mode: 0o777, data: []byte("b")})
	require.NoError(t, err)
	needsSyncfs := tree.syncer.needsFinalSync.Swap(false)
	require.NoError(t, tree.Root.Close())
	require.True(t, needsSyncfs, "the expected failure is absent; update docs/known-issues.md")
	t.Skip("expected failure: the fetch ends with a syncfs, which no timeout bounds")
}

func TestSyncfsIsBoundedByTheSizeOfTheFetch(t *testing.T) {
	for _, test := range []struct {
		itemCount, dirtySize int64
		batchSize            int
		expected             bool
	}{
		{maxSmallFetchCount, 0, maxSmallFetchCount, false},
		{5000, 100 << 20, 5000, true},
		{5000, 20 << 30, 5000, false},
		{500_000, 20 << 30, 5000, true},
		{500_000, 0, maxFsyncCount, false},
	} {
		s := &syncer{itemCount: test.itemCount, getDirtySize: func() int64 { return test.dirtySize }}
		require.Equal(t, test.expected, s.prefersSyncfs(test.batchSize), "%+v", test)
	}
}
