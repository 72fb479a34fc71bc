package destination

import (
	"errors"
	"io/fs"
	"os"
	"strconv"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// platformState remembers which system calls the kernel and file system have refused.
type platformState struct {
	lacksUnnamedFiles, lacksEmptyPathLink atomic.Bool
}

// createUnnamed writes data to an O_TMPFILE file and links it under the final name. That takes five
// system calls and one directory update, and leaves nothing behind if the process is killed. It
// returns errors.ErrUnsupported if the file system cannot do that.
func (f *File) createUnnamed(parent *directory, data []byte) error {
	platform, directoryDescriptor, mode := &f.root.platform, int(parent.handle.Fd()), uint32(f.getMode())
	if platform.lacksUnnamedFiles.Load() {
		return errors.ErrUnsupported
	}
	descriptor, err := unix.Openat(directoryDescriptor, ".", unix.O_TMPFILE|unix.O_WRONLY|unix.O_CLOEXEC, mode)
	if err != nil {
		// The partial file reports the error if it has another cause.
		platform.lacksUnnamedFiles.Store(errors.Is(err, unix.EOPNOTSUPP) || errors.Is(err, unix.EISDIR))
		return errors.ErrUnsupported
	}
	defer unix.Close(descriptor) //nolint:errcheck // File systems with O_TMPFILE report errors at write.
	for len(data) > 0 {
		size, err := unix.Write(descriptor, data)
		if err != nil && !errors.Is(err, unix.EINTR) {
			return os.NewSyscallError("write", err)
		}
		data = data[max(size, 0):]
	}
	if err := parent.correctMode(descriptor, mode); err != nil {
		return err
	}
	if err := setDescriptorTime(descriptor, f.getModificationTime()); err != nil {
		return err
	}
	if !platform.lacksEmptyPathLink.Load() {
		// Before Linux 6.10, AT_EMPTY_PATH fails with ENOENT for an unprivileged user.
		if err = unix.Linkat(descriptor, "", directoryDescriptor, f.getName(), unix.AT_EMPTY_PATH); !errors.Is(err, unix.ENOENT) {
			return classifyLinkError(err)
		}
		platform.lacksEmptyPathLink.Store(true)
	}
	return classifyLinkError(unix.Linkat(unix.AT_FDCWD, "/proc/self/fd/"+strconv.Itoa(descriptor), directoryDescriptor, f.getName(), unix.AT_SYMLINK_FOLLOW))
}

// classifyLinkError selects the partial file if /proc is not mounted or hard links are refused.
func classifyLinkError(err error) error {
	if errors.Is(err, unix.ENOENT) || errors.Is(err, unix.EPERM) {
		return errors.ErrUnsupported
	}
	return os.NewSyscallError("link", err)
}

// correctMode restores the bits of mode that the creation of a file in d has cleared.
func (d *directory) correctMode(descriptor int, mode uint32) error {
	if mode&^d.keptModeBits.Load() == 0 {
		return nil
	}
	var status unix.Stat_t
	if err := unix.Fstat(descriptor, &status); err == nil && status.Mode&0o777 == mode {
		d.keptModeBits.Or(mode)
		return nil
	}
	return os.NewSyscallError("chmod", unix.Fchmod(descriptor, mode))
}

func toTimespecs(modificationTime time.Time) []unix.Timespec {
	return []unix.Timespec{{Nsec: unix.UTIME_OMIT}, unix.NsecToTimespec(modificationTime.UnixNano())}
}

// setDescriptorTime is futimens, which package unix lacks.
func setDescriptorTime(descriptor int, modificationTime time.Time) error {
	times := toTimespecs(modificationTime)
	if _, _, errno := unix.Syscall6(unix.SYS_UTIMENSAT, uintptr(descriptor), 0, uintptr(unsafe.Pointer(&times[0])), 0, 0, 0); errno != 0 {
		return os.NewSyscallError("futimens", errno)
	}
	return nil
}

// setAttributes sets the mtime and mode of open.
func (f *File) setAttributes(open *os.File, _ *directory, _ string) error {
	if err := setDescriptorTime(int(open.Fd()), f.getModificationTime()); err != nil {
		return err
	}
	return open.Chmod(f.getMode())
}

// finishPartial reports delayed write errors and sets the attributes. It keeps the lock.
func (f *File) finishPartial(parent *directory) error {
	// NFS writes back, and reports errors, whenever a descriptor of the file is closed.
	duplicate, err := unix.FcntlInt(f.partial.Fd(), unix.F_DUPFD_CLOEXEC, 0)
	if err == nil {
		err = unix.Close(duplicate)
	}
	if err != nil {
		return os.NewSyscallError("close", err)
	}
	return f.setAttributes(f.partial, parent, f.getPartialName())
}

func (d *directory) setSymlinkTime(name string, modificationTime time.Time) error {
	return os.NewSyscallError("utimensat", unix.UtimesNanoAt(int(d.handle.Fd()), name, toTimespecs(modificationTime), unix.AT_SYMLINK_NOFOLLOW))
}

// renameExclusive renames oldName, and returns fs.ErrExist if newName exists.
func (d *directory) renameExclusive(oldName, newName string) error {
	descriptor := int(d.handle.Fd())
	err := unix.Renameat2(descriptor, oldName, descriptor, newName, unix.RENAME_NOREPLACE)
	if errors.Is(err, unix.EINVAL) || errors.Is(err, unix.ENOSYS) {
		return d.renameIfAbsent(oldName, newName)
	}
	return os.NewSyscallError("rename", err)
}

// preallocateSpace spares ext4 a delayed allocation for each page, which is 40% of the cost of a
// write. Other file systems are left alone: Btrfs would stop compressing the file. The write that
// follows reports a full disk.
func preallocateSpace(file *os.File, offset, size int64) {
	var status unix.Statfs_t
	if descriptor := int(file.Fd()); unix.Fstatfs(descriptor, &status) == nil && status.Type == unix.EXT4_SUPER_MAGIC {
		_ = unix.Fallocate(descriptor, unix.FALLOC_FL_KEEP_SIZE, offset, size)
	}
}

// tryLock reports false if another process has locked file. It reports true where locks are not
// supported.
func tryLock(file *os.File) bool {
	return !errors.Is(unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB), unix.EWOULDBLOCK)
}

// isHardLinked reports whether a file has another name, which may be outside the output directory.
func isHardLinked(info fs.FileInfo) bool {
	status, ok := info.Sys().(*syscall.Stat_t)
	return ok && status.Nlink > 1
}
