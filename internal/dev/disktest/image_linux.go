package disktest

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

const (
	blockSize = 4096
	// ioctlMapBlock is FIBMAP.
	ioctlMapBlock = 1
)

// Image is an ext4 image that is mounted at Directory.
type Image struct {
	Directory string
	path      string
}

// MountImage returns an image that lasts until the end of the test. It skips the test if it may not mount.
func MountImage(t *testing.T) *Image {
	parent, err := os.MkdirTemp("", "disktest") // The test may want its first t.TempDir in the image.
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(parent)) })
	image := &Image{Directory: filepath.Join(parent, "mount"), path: filepath.Join(parent, "image")}
	require.NoError(t, os.Mkdir(image.Directory, 0o700))
	for _, command := range [][]string{
		{"mkfs.ext4", "-q", "-b", "4096", image.path, "64M"}, {"mount", "-o", "loop", image.path, image.Directory},
	} {
		if output, err := exec.CommandContext(t.Context(), command[0], command[1:]...).CombinedOutput(); err != nil {
			t.Skipf("%s: %v: %s", command[0], err, output)
		}
	}
	t.Cleanup(func() { require.NoError(t, unix.Unmount(image.Directory, unix.MNT_DETACH)) })
	return image
}

// DamageCachedBlock loads the file at path into the page cache, and overwrites one of its blocks in the image.
func (i *Image) DamageCachedBlock(t *testing.T, path string, blockIndex int32) {
	file, err := os.Open(path)
	require.NoError(t, err)
	defer file.Close()
	require.NoError(t, file.Sync())
	_, err = os.ReadFile(path)
	require.NoError(t, err)
	_, _, errno := unix.Syscall(unix.SYS_IOCTL, file.Fd(), ioctlMapBlock, uintptr(unsafe.Pointer(&blockIndex)))
	require.Zero(t, errno)
	require.Positive(t, blockIndex)
	image, err := os.OpenFile(i.path, os.O_WRONLY, 0)
	require.NoError(t, err)
	defer image.Close()
	_, err = image.WriteAt(bytes.Repeat([]byte{0xa5}, blockSize), int64(blockIndex)*blockSize)
	require.NoError(t, err)
}

// ReadFromDisk returns the content of the file at path without the page cache.
func ReadFromDisk(t *testing.T, path string) []byte {
	file, err := os.Open(path)
	require.NoError(t, err)
	defer file.Close()
	require.NoError(t, file.Sync())
	require.NoError(t, unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	return content
}
