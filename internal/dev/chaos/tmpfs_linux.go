package chaos

import (
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

func mountTmpfs(directory string, sizeBytes int) error {
	if err := unix.Mount("tmpfs", directory, "tmpfs", 0, fmt.Sprint("size=", sizeBytes)); err != nil {
		return fmt.Errorf("mount a tmpfs at %q: %w", directory, err)
	}
	return nil
}

func unmountTmpfs(directory string) error { return unix.Unmount(directory, unix.MNT_DETACH) }

// allocateFreeSpace creates a file at path that takes all free blocks of its file system.
func allocateFreeSpace(path string) error {
	const blockSize, maxChunkSize = 4096, 16 << 20
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	defer file.Close()
	for offset, chunkSize := int64(0), int64(maxChunkSize); chunkSize >= blockSize; {
		switch err := unix.Fallocate(int(file.Fd()), 0, offset, chunkSize); {
		case err == nil:
			offset += chunkSize
		case errors.Is(err, unix.ENOSPC):
			chunkSize /= 2
		case !errors.Is(err, unix.EINTR):
			return fmt.Errorf("allocate %d bytes of %q: %w", chunkSize, path, err)
		}
	}
	return nil
}
