package dataset

import (
	"os"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func openTestDirectory(t *testing.T, fileNames ...string) (*Directory, string) {
	path := t.TempDir()
	for _, name := range fileNames {
		require.NoError(t, os.WriteFile(filepath.Join(path, name), []byte("data"), 0o644))
	}
	directory, err := openAbsolute(path)
	require.NoError(t, err)
	t.Cleanup(directory.Close)
	return directory, path
}

func getOpenFlags(t *testing.T, directory *Directory, name string) int {
	file, err := directory.OpenFile(name)
	require.NoError(t, err)
	defer file.Close()
	flags, err := unix.FcntlInt(file.Fd(), unix.F_GETFL, 0)
	require.NoError(t, err)
	return flags
}

func TestReadsWaitForARecallFromTape(t *testing.T) {
	directory, _ := openTestDirectory(t, "file")
	require.Zero(t, getOpenFlags(t, directory, "file")&unix.O_NONBLOCK)
}

func TestListingKeepsTheAccessTime(t *testing.T) {
	directory, path := openTestDirectory(t, "file")
	expected := time.Unix(1e9, 0)
	require.NoError(t, os.Chtimes(path, expected, time.Time{}))
	require.NoError(t, directory.ListEntries(func([]Entry) bool { return true }))
	var stat unix.Stat_t
	require.NoError(t, unix.Stat(path, &stat))
	require.Equal(t, expected, time.Unix(stat.Atim.Unix()))
}

func TestOwnFileKeepsItsAccessTimeAfterAnotherUsersFile(t *testing.T) {
	const nobody = 65534
	if os.Geteuid() != 0 {
		t.Skip("only root can create files of two users")
	}
	directory, path := openTestDirectory(t, "own", "other")
	require.NoError(t, os.Chmod(path, 0o755))
	require.NoError(t, os.Chown(filepath.Join(path, "own"), nobody, nobody))
	t.Run("as the owner", func(t *testing.T) {
		runtime.LockOSThread() // The thread ends with this goroutine.
		require.NoError(t, unix.Setfsuid(nobody))
		require.Zero(t, getOpenFlags(t, directory, "other")&unix.O_NOATIME)
		require.NotZero(t, getOpenFlags(t, directory, "own")&unix.O_NOATIME)
	})
}
