package dataset

import (
	"crypto/rand"
	"fmt"
	"os"
	"sync"

	"golang.org/x/sys/unix"
)

// IdentifyMount describes the mount that contains d.
func (d *Directory) IdentifyMount() (Mount, error) {
	isMountPoint, err := d.IsMountPoint()
	if err != nil {
		return Mount{}, err
	}
	stat, err := d.GetStat("")
	if err != nil {
		return Mount{}, err
	}
	if !isMountPoint {
		descriptor, err := retryInterrupted(func() (int, error) {
			return unix.Openat(d.descriptor, "..", directoryFlags|unix.O_CLOEXEC, 0)
		})
		if err != nil {
			return Mount{}, err
		}
		parent := &Directory{descriptor: descriptor}
		defer parent.Close()
		// The root directory of a chroot is its own parent, and may be no mount point.
		if parentStat, _ := parent.GetStat(""); parentStat.Inode != stat.Inode || parentStat.Device != stat.Device {
			mount, err := parent.IdentifyMount()
			mount.Depth++
			return mount, err
		}
	}
	var fileSystem unix.Statfs_t
	_, err = retryInterrupted(func() (int, error) { return 0, unix.Fstatfs(d.descriptor, &fileSystem) })
	return Mount{Identity: fmt.Sprintf("%x %x %d", fileSystem.Type, fileSystem.Fsid.Val, stat.Inode)}, err
}

// IsLocal is Directory.IsLocal for the directory that m was taken from.
func (m Mount) IsLocal() bool { return getTypeTraits(m.getType()).isLocal }

// IsFUSE reports whether a process serves m.
func (m Mount) IsFUSE() bool { return m.getType() == unix.FUSE_SUPER_MAGIC }

func (m Mount) getType() uint32 {
	var magic int64
	_, _ = fmt.Sscanf(m.Identity, "%x", &magic) // An unknown mount has the type 0.
	return uint32(magic)
}

// getBootID returns, without /proc, a value that changes with each process.
var getBootID = sync.OnceValue(func() string {
	if bootID, err := os.ReadFile("/proc/sys/kernel/random/boot_id"); err == nil {
		return string(bootID)
	}
	return rand.Text()
})

// GetMountSessionID returns a value that changes with each boot and, from Linux 6.8, whenever the file system of the entry name,
// or of d if that is empty, is mounted again. Earlier kernels may reuse a mount's number. It sends no request to a FUSE mount at name.
func (d *Directory) GetMountSessionID(name string) string {
	var stat unix.Statx_t
	const flags = unix.AT_EMPTY_PATH | unix.AT_STATX_DONT_SYNC | unix.AT_SYMLINK_NOFOLLOW | unix.AT_NO_AUTOMOUNT
	_ = unix.Statx(d.descriptor, name, flags, unix.STATX_MNT_ID|unix.STATX_MNT_ID_UNIQUE, &stat) // The number then stays 0.
	return fmt.Sprint(getBootID(), stat.Mnt_id)
}
