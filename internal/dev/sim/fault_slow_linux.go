package sim

import (
	"context"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"github.com/fedstore/fedstore/internal/base/timing"
)

// DelayWrites makes every open of the file at path for writing take delay, as on a slow disk, until ctx
// ends. The kernel limits delay to 45 s.
func DelayWrites(ctx context.Context, path string, delay time.Duration) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	for range timing.Repeat(ctx, pollInterval, timing.Immediately) {
		// A lease blocks a writer, and reads as F_UNLCK while one waits.
		if _, err := unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_RDLCK); err != nil {
			continue // A writer has the file open.
		}
		for range timing.Repeat(ctx, pollInterval, timing.Immediately) {
			if lease, _ := unix.FcntlInt(file.Fd(), unix.F_GETLEASE, 0); lease != unix.F_RDLCK {
				break
			}
		}
		_ = timing.Sleep(ctx, delay)
		if _, err := unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_UNLCK); err != nil {
			return err
		}
	}
	return nil
}
