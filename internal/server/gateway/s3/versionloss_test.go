package s3

import (
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/cache"
	"github.com/fedstore/fedstore/internal/base/diskguard"
	"github.com/fedstore/fedstore/internal/base/mirrorlog"
	"github.com/fedstore/fedstore/internal/network/identity"
)

func newCountedLog(t *testing.T) (_ *VersionLog, directories []string) {
	directories = []string{t.TempDir(), t.TempDir()}
	log := NewVersionLog(directories, &identity.Clock{})
	log.losses.counters, log.losses.counterName = mirrorlog.New(directories, counterDirectory), "1"
	log.losses.lossAtIssue = cache.New[string, string](1)
	log.losses.TakeSizes()
	return log, directories
}

// reportWithoutDisk makes one report, which the disk of directory refuses although it stays readable.
func reportWithoutDisk(t *testing.T, log *VersionLog, directory string) {
	// A link to a file of the same size that cannot be opened is listed with the size of its text.
	path, savedPath := filepath.Join(directory, counterDirectory, "1"), filepath.Join(directory, "saved")
	info, err := os.Stat(path)
	require.NoError(t, err)
	require.NoError(t, os.Rename(path, savedPath))
	require.NoError(t, os.Symlink("1//"[:info.Size()], path))
	log.losses.TakeSizes()
	require.NoError(t, os.Rename(savedPath, path))
}

func TestLossOfEitherDiskCountsOnceEachHasMissedAReport(t *testing.T) {
	log, directories := newCountedLog(t)
	reportWithoutDisk(t, log, directories[0])
	reportWithoutDisk(t, log, directories[1])
	require.False(t, log.mayLackRecords(testKey))
	require.NoError(t, os.RemoveAll(filepath.Join(directories[1], counterDirectory)))
	require.True(t, log.mayLackRecords(testKey))
}

func TestHungDiskIsNoPermanentLoss(t *testing.T) {
	t.Parallel()
	log, directories := newCountedLog(t)
	reportWithoutDisk(t, log, directories[0])
	resumed := make(chan struct{})
	resumeDisk := sync.OnceFunc(func() { close(resumed) })
	defer resumeDisk()
	disk := diskguard.Directory{Path: directories[1], Alternatives: directories}
	require.ErrorIs(t, disk.RunCall(func() error { <-resumed; return nil }), diskguard.ErrHung)
	require.True(t, log.mayLackRecords(testKey), "only the hung disk has the last record")
	log.losses.TakeSizes()

	resumeDisk()
	require.Eventually(t, func() bool { return !log.mayLackRecords(testKey) }, 5*time.Minute, 10*time.Millisecond)
}
