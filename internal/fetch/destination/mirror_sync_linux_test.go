package destination

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
)

func TestMirrorRepeatsAFinalSyncThatDidNotSucceed(t *testing.T) {
	directory, killedImage := t.TempDir(), t.TempDir()
	tree := openTree(t, directory, mirrorOptions)
	tree.syncer.fileSystemTraits = fileSystemTraits{linksNeedSyncfs: true}
	_, err := tree.writeEntries(t, testEntry{path: "link", entryType: pb.EntryType_ENTRY_TYPE_SYMLINK, mode: 0o777, data: []byte("a")})
	require.NoError(t, err)
	require.NoError(t, os.CopyFS(killedImage, os.DirFS(directory)))
	tree.syncer.fileSystemErr = errFileSystemSync
	require.ErrorIs(t, tree.Root.Close(), errFileSystemSync)

	for _, interrupted := range []string{directory, killedImage} {
		for _, expected := range []bool{true, false} {
			root := openTree(t, interrupted, mirrorOptions).Root
			require.Equal(t, expected, root.syncer.needsFinalSync.Load())
			require.NoError(t, root.Close())
		}
	}
}
