//go:build linux

package scan

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/fedstore/fedstore/internal/base/timing"
	"github.com/fedstore/fedstore/internal/dev/disktest"
)

func newProtectJob() Job { return Job{Captures: NewCaptures(NewCaptureBudget(nil), nil, nil)} }

func getKernelTime(clockID int32) time.Time {
	var now unix.Timespec
	_ = unix.ClockGettime(clockID, &now) // It fails only for an unknown clockID.
	return time.Unix(now.Unix())
}

// runInVirtualTime starts test at the time of the file system. A scan's wait then cannot end before a write that is due within it.
func runInVirtualTime(t *testing.T, test func(*testing.T)) {
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(getKernelTime(unix.CLOCK_REALTIME)))
		test(t)
	})
}

// waitForKernelTick returns once a write gets a later ctime than all earlier ones, which a sleep in virtual time does not ensure.
func waitForKernelTick() { waitForKernelTime(getKernelTime(unix.CLOCK_REALTIME)) }

// waitForKernelTime stops virtual time until the timestamps of files exceed minTime.
func waitForKernelTime(minTime time.Time) {
	for !getKernelTime(unix.CLOCK_REALTIME_COARSE).After(minTime) {
		_ = unix.Nanosleep(&unix.Timespec{Nsec: int64(time.Millisecond)}, nil)
	}
}

// writePeriodically calls write after each interval of virtual time.
func writePeriodically(interval time.Duration, write func()) (stop func()) {
	return timing.RepeatInBackground(interval, func() {
		waitForKernelTick()
		write()
	})
}

func TestProtectWaitsForAWriterThatPauses(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		for _, flags := range []int{os.O_WRONLY, os.O_WRONLY | os.O_TRUNC} {
			for _, firstSize := range []int{0, 5} {
				f := newFixture(t, "state")
				waitForKernelTick()
				writer, err := os.OpenFile(f.getPath("state"), flags, 0)
				require.NoError(t, err)
				_, err = writer.Write(bytes.Repeat([]byte{1}, firstSize))
				require.NoError(t, errors.Join(err, os.Chtimes(f.getPath("state"), time.Time{}, time.Now())))
				closed := make(chan struct{})
				time.AfterFunc(300*time.Millisecond, func() {
					defer close(closed)
					waitForKernelTick()
					_, err := writer.WriteString("rest")
					assert.NoError(t, errors.Join(err, writer.Close()))
				})
				require.NoError(t, f.runScan(newProtectJob()))
				<-closed
				require.Equal(t, f.listExpectedEntries(), f.index)
			}
		}
	})
}

func TestFileThatAnOpenWriterKeepsChangingIsUnstable(t *testing.T) {
	t.Parallel()
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t, "state")
		writer, err := os.OpenFile(f.getPath("state"), os.O_WRONLY, 0)
		require.NoError(t, err)
		defer writer.Close()
		overwrite := func() { _, _ = writer.WriteAt([]byte{1}, 0) }
		waitForKernelTick()
		overwrite()
		defer writePeriodically(400*time.Millisecond, overwrite)()
		require.NoError(t, f.runScan(newProtectJob()))
		require.Equal(t, []string{"state"}, f.unstable)
	})
}

func TestCaptureOfAMappedFileOnOverlayfsIsUnstable(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t)
		options := fmt.Sprintf("lowerdir=%s,upperdir=%s,workdir=%s", t.TempDir(), t.TempDir(), t.TempDir())
		if err := syscall.Mount("overlay", f.root, "overlay", 0, options); err != nil {
			disktest.SkipOutsideCI(t, "mounting is not permitted: %v", err)
		}
		t.Cleanup(func() { _ = syscall.Unmount(f.root, syscall.MNT_DETACH) })
		f.writeFile("mapped", 1, 10)
		paths := map[string]bool{"mapped": true}
		job := Job{Captures: NewCaptures(NewCaptureBudget(nil), nil, paths)}
		require.NoError(t, f.runScan(job))
		require.Empty(t, job.Captures.ListUnstablePaths())

		file, err := os.OpenFile(f.getPath("mapped"), os.O_RDWR, 0)
		require.NoError(t, err)
		mapping, err := syscall.Mmap(int(file.Fd()), 0, 10, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_SHARED)
		require.NoError(t, errors.Join(err, file.Close()))
		defer func() { assert.NoError(t, syscall.Munmap(mapping)) }()
		increment := func() { mapping[0]++ }
		waitForKernelTick()
		increment()
		defer writePeriodically(fineTick/2, increment)()
		require.NoError(t, f.runScan(job))
		require.Equal(t, []string{"mapped"}, job.Captures.ListUnstablePaths())
	})
}

func TestMappedFileWithAnOldCtimeIsNotQuiet(t *testing.T) {
	t.Parallel()
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t, "state")
		var fileSystem unix.Statfs_t
		require.NoError(t, unix.Statfs(f.root, &fileSystem))
		if fileSystem.Type == unix.TMPFS_MAGIC {
			t.Skip("tmpfs has no writeback")
		}
		file, err := os.OpenFile(f.getPath("state"), os.O_RDWR, 0)
		require.NoError(t, err)
		defer file.Close()
		mapping, err := syscall.Mmap(int(file.Fd()), 0, 1, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_SHARED)
		require.NoError(t, err)
		defer func() { assert.NoError(t, syscall.Munmap(mapping)) }()
		waitForKernelTick()
		mapping[0]++
		time.Sleep(time.Until(getKernelTime(unix.CLOCK_REALTIME)) + openQuietPeriod + 100*time.Millisecond)
		mapping[0]++
		defer writePeriodically(time.Second, func() { mapping[0]++ })()
		require.NoError(t, f.runScan(newProtectJob()))
		require.Equal(t, []string{"state"}, f.unstable)
	})
}

func TestIdleOpenFilesShareOneQuietPeriod(t *testing.T) {
	t.Parallel()
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t, "permanent")
		for i := range 4 {
			file, err := os.Create(f.getPath(fmt.Sprint(i)))
			require.NoError(t, err)
			defer file.Close()
		}
		for _, maxDuration := range []time.Duration{3 * openQuietPeriod, openQuietPeriod} {
			startTime := time.Now()
			require.NoError(t, f.runScan(newProtectJob()))
			require.Less(t, time.Since(startTime), maxDuration)
			require.Equal(t, f.listExpectedEntries(), f.index)
		}
	})
}

// The absence of a database's locks does not show that its writer is between two transactions.
func TestOpenDatabaseThatKeepsChangingIsUnstable(t *testing.T) {
	t.Parallel()
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t, "db")
		database, err := os.OpenFile(f.getPath("db"), os.O_RDWR, 0)
		require.NoError(t, err)
		defer database.Close()
		writeHeader := func() { _, _ = database.WriteAt([]byte("SQLite format 3\x00"), 0) }
		waitForKernelTick()
		writeHeader()
		defer writePeriodically(time.Second, writeHeader)()
		require.NoError(t, f.runScan(newProtectJob(), "db"))
		require.NotEmpty(t, f.unstable)
	})
}
