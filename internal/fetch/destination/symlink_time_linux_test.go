package destination

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/fedstore/fedstore/internal/base/pb"
)

func TestRepeatedFetchSetsOnlyTheMtimeOfALinkThatHasNone(t *testing.T) {
	entry := testEntry{path: "link", entryType: pb.EntryType_ENTRY_TYPE_SYMLINK, mode: 0o777, data: []byte("target")}
	for _, options := range []Options{{}, mirrorOptions} {
		for _, expected := range []time.Time{modificationTime, time.Unix(7, 0)} {
			directory := t.TempDir()
			linkPath := filepath.Join(directory, entry.path)
			_, err := fetchEntries(t, directory, options)
			require.NoError(t, err)
			require.NoError(t, os.Symlink("target", linkPath))
			if expected != modificationTime {
				require.NoError(t, unix.UtimesNanoAt(unix.AT_FDCWD, linkPath, toTimespecs(expected), unix.AT_SYMLINK_NOFOLLOW))
			}
			_, err = fetchEntries(t, directory, options, entry)
			require.NoError(t, err)
			info, err := os.Lstat(linkPath)
			require.NoError(t, err)
			require.Equal(t, expected, info.ModTime())
		}
	}
}
