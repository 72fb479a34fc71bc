package destination

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// platformState remembers which system calls the kernel and file system have refused.
type platformState struct {
	lacksUnnamedFiles, lacksEmptyPathLink atomic.Bool
}

// createUnnamed opens an O_TMPFILE file. It takes one directory update, and leaves nothing behind if
// the process is killed. It returns errors.ErrUnsupported if the file system cannot do that.
func (f *File) createUnnamed(parent *openDirectory) (*os.File, error) {
	platform := &f.tree.platform
	if platform.lacksUnnamedFiles.Load() {
		return nil, errors.ErrUnsupported
	}
	descriptor, err := unix.Openat(int(parent.handle.Fd()), ".",
		unix.O_TMPFILE|unix.O_WRONLY|unix.O_CLOEXEC, uint32(f.getMode()))
	if err != nil {
		// The named partial file reports the error if it has another cause.
		if errors.Is(err, unix.EOPNOTSUPP) || errors.Is(err, unix.EISDIR) {
			platform.lacksUnnamedFiles.Store(true)
		}
		return nil, errors.ErrUnsupported
	}
	return os.NewFile(uintptr(descriptor), f.getName()), nil
}

// linkUnnamed gives the result of createUnnamed the final name.
func (f *File) linkUnnamed(parent *openDirectory, file *os.File) error {
	platform, descriptor, parentDescriptor := &f.tree.platform, int(file.Fd()), int(parent.handle.Fd())
	var err error = unix.ENOENT
	if !platform.lacksEmptyPathLink.Load() {
		err = unix.Linkat(descriptor, "", parentDescriptor, f.getName(), unix.AT_EMPTY_PATH)
	}
	// Before Linux 6.10, AT_EMPTY_PATH fails with ENOENT for an unprivileged user.
	if errors.Is(err, unix.ENOENT) {
		platform.lacksEmptyPathLink.Store(true)
		err = unix.Linkat(unix.AT_FDCWD, "/proc/self/fd/"+strconv.Itoa(descriptor),
			parentDescriptor, f.getName(), unix.AT_SYMLINK_FOLLOW)
	}
	// If /proc is not mounted or hard links are refused, the next attempt uses a named partial file.
	if errors.Is(err, unix.ENOENT) || errors.Is(err, unix.EPERM) {
		platform.lacksUnnamedFiles.Store(true)
		return ErrContended
	}
	return os.NewSyscallError("link", err)
}

// correctMode restores the bits of mode that the creation of a file in d has cleared.
func (d *openDirectory) correctMode(open *os.File, mode uint32) error {
	if mode&^d.keptModeBits.Load() == 0 {
		return nil
	}
	var status unix.Stat_t
	if err := unix.Fstat(int(open.Fd()), &status); err == nil && status.Mode&0o777 == mode {
		d.keptModeBits.Or(mode)
		return nil
	}
	return setFileMode(open, fs.FileMode(mode))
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
func (f *File) setAttributes(open *os.File, _ *openDirectory, _ string, mode fs.FileMode) error {
	timeErr := setDescriptorTime(int(open.Fd()), f.getModificationTime())
	return wrapAttributeError(setFileMode(open, mode), timeErr)
}

// finishPartial reports delayed write errors and sets the attributes. It keeps the lock.
func (f *File) finishPartial(parent *openDirectory) error {
	if descriptor := int(f.partial.Fd()); f.partialName == "" {
		err := wrapAttributeError(parent.correctMode(f.partial, uint32(f.getMode())),
			setDescriptorTime(descriptor, f.getModificationTime()))
		// A FUSE server that sets attributes by path finds none. The next attempt uses a named partial file.
		if errors.Is(err, unix.ENOENT) {
			f.tree.platform.lacksUnnamedFiles.Store(true)
		}
		return err
	}
	// NFS and FUSE write back, and report errors, whenever a descriptor of the file is closed.
	duplicate, err := unix.FcntlInt(f.partial.Fd(), unix.F_DUPFD_CLOEXEC, 0)
	if err == nil {
		err = unix.Close(duplicate)
	}
	if err != nil {
		return os.NewSyscallError("close", err)
	}
	return f.setAttributes(f.partial, parent, f.partialName, f.getMode())
}

func (d *openDirectory) setMode(mode fs.FileMode) error { return setFileMode(d.handle, mode) }

func (d *openDirectory) setTime(modificationTime time.Time) error {
	return setDescriptorTime(int(d.handle.Fd()), modificationTime)
}

// removeNonDirectory leaves a directory that another process has created at name.
func (d *openDirectory) removeNonDirectory(name string) error {
	return os.NewSyscallError("unlink", ignoreError(unix.Unlinkat(int(d.handle.Fd()), name, 0), unix.EISDIR))
}

// setSymlinkTime does nothing on a FUSE file system that would set the time of the link's target, as sshfs does.
func (d *openDirectory) setSymlinkTime(name string, modificationTime time.Time) error {
	var status unix.Statfs_t
	if unix.Fstatfs(int(d.handle.Fd()), &status) == nil && status.Type == unix.FUSE_SUPER_MAGIC {
		probeName := formatTemporaryName(0, rand.Uint64(), partialSuffix)
		if err := d.root.Symlink(probeName+".absent", probeName); err != nil {
			return err
		}
		probeErr := d.setTimeWithoutFollowing(probeName, modificationTime)
		if err := ignoreError(d.root.Remove(probeName), fs.ErrNotExist); err != nil || probeErr != nil {
			return cmp.Or(err, ignoreError(probeErr, fs.ErrNotExist))
		}
	}
	return d.setTimeWithoutFollowing(name, modificationTime)
}

func (d *openDirectory) setTimeWithoutFollowing(name string, modificationTime time.Time) error {
	return os.NewSyscallError("utimensat", unix.UtimesNanoAt(int(d.handle.Fd()), name, toTimespecs(modificationTime), unix.AT_SYMLINK_NOFOLLOW))
}

// renameExclusive renames oldName, and returns fs.ErrExist if newName exists.
func (d *openDirectory) renameExclusive(oldName, newName string) error {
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

// punchHole frees a range of file that is to read as zeros. Where it cannot, the range is unwritten, or is in a
// resumed file, which is hashed.
func punchHole(file *os.File, offset, size int64) {
	_ = unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, offset, size)
}

// startWriteback leaves errors to the sync that follows.
func startWriteback(file *os.File) {
	if connection, err := file.SyscallConn(); err == nil {
		// Control keeps the descriptor valid if another goroutine commits the file.
		_ = connection.Control(func(descriptor uintptr) {
			_ = unix.SyncFileRange(int(descriptor), 0, 0, unix.SYNC_FILE_RANGE_WRITE)
		})
	}
}

// getFileSystemTraits trusts syncfs where it makes every file durable and reports failed writebacks, which it does
// from Linux 5.8 on. Overlay, FUSE and network file systems do not promise that.
func getFileSystemTraits(directory *openDirectory) fileSystemTraits {
	var system unix.Utsname
	var status unix.Statfs_t
	if unix.Uname(&system) != nil || unix.Fstatfs(int(directory.handle.Fd()), &status) != nil {
		return fileSystemTraits{linksNeedSyncfs: true}
	}
	var major, minor int
	_, _ = fmt.Sscanf(unix.ByteSliceToString(system.Release[:]), "%d.%d", &major, &minor)
	reportsErrors := major > 5 || major == 5 && minor >= 8
	switch uint32(status.Type) {
	case unix.EXT4_SUPER_MAGIC:
		hasJournal := hasExt4Journal(getDevice(directory.info))
		return fileSystemTraits{trustsSyncfs: reportsErrors, hasJournal: hasJournal, linksNeedSyncfs: !hasJournal}
	case unix.XFS_SUPER_MAGIC:
		return fileSystemTraits{trustsSyncfs: reportsErrors, hasJournal: true}
	case unix.BTRFS_SUPER_MAGIC:
		// Before Linux 5.18, the fsync of a directory logged a new link without its target.
		return fileSystemTraits{trustsSyncfs: reportsErrors, linksNeedSyncfs: major < 5 || major == 5 && minor < 18}
	case unix.TMPFS_MAGIC:
		return fileSystemTraits{trustsSyncfs: reportsErrors}
	case unix.OVERLAYFS_SUPER_MAGIC: // Its upper file system is unknown.
		return fileSystemTraits{linksNeedSyncfs: true}
	default:
		return fileSystemTraits{}
	}
}

// hasExt4Journal returns false if sysfs does not tell.
func hasExt4Journal(device uint64) bool {
	devicePath, err := os.Readlink(fmt.Sprintf("/sys/dev/block/%d:%d", unix.Major(device), unix.Minor(device)))
	if err != nil {
		return false
	}
	task, err := os.ReadFile(filepath.Join("/sys/fs/ext4", filepath.Base(devicePath), "journal_task"))
	return err == nil && !bytes.HasPrefix(task, []byte("<none>"))
}

// getDirtySize covers all file systems, since only root can read the figure of one. It returns 0 if /proc does not tell.
func getDirtySize() (size int64) {
	text, _ := os.ReadFile("/proc/meminfo")
	for _, label := range []string{"\nDirty:", "\nWriteback:"} {
		_, field, _ := strings.Cut(string(text), label)
		var kibibytes int64
		_, _ = fmt.Sscan(field, &kibibytes)
		size += kibibytes << 10
	}
	return size
}

func syncFileSystem(directory *os.File) error {
	return os.NewSyscallError("syncfs", unix.Syncfs(int(directory.Fd())))
}
