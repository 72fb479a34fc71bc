package dataset

import (
	"fmt"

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
