package dataset

import (
	"errors"
	"time"

	"golang.org/x/sys/unix"
)

const (
	zfsMagic, lustreMagic, gpfsMagic, beegfsMagic = 0x2fc12fc1, 0x0bd00bd0, 0x47504653, 0x19830326
	// maxWriteDuration is assumed of a write call that no lease or inode lock reveals.
	maxWriteDuration = time.Minute
)

// fileSystemTraits describes a type of file system. The zero value is for an unknown type.
type fileSystemTraits struct {
	ctimeSupport CtimeSupport
	// hasPersistentInodes is set if a file keeps its inode number across mounts.
	hasPersistentInodes bool
	// isLocal is set if this kernel sees every open file, so that a lease tells whether there is a writer.
	isLocal   bool
	isOverlay bool
	// isInMemory is set if pages are never written back.
	isInMemory bool
	// syncsOnSeek is set if SEEK_DATA in a dirty file waits for the whole file system to be written.
	syncsOnSeek bool
	isSMB1      bool
}

func getFileSystemTraits(descriptor int) fileSystemTraits {
	var fileSystem unix.Statfs_t
	if _, err := retryInterrupted(func() (int, error) { return 0, unix.Fstatfs(descriptor, &fileSystem) }); err != nil {
		return fileSystemTraits{}
	}
	return getTypeTraits(uint32(fileSystem.Type))
}

func getTypeTraits(magic uint32) fileSystemTraits {
	switch magic {
	case unix.EXT4_SUPER_MAGIC, unix.XFS_SUPER_MAGIC, unix.BTRFS_SUPER_MAGIC, unix.F2FS_SUPER_MAGIC:
		return fileSystemTraits{ctimeSupport: CtimeReliable, hasPersistentInodes: true, isLocal: true}
	case zfsMagic:
		return fileSystemTraits{ctimeSupport: CtimeReliable, hasPersistentInodes: true, isLocal: true, syncsOnSeek: true}
	case unix.OVERLAYFS_SUPER_MAGIC:
		return fileSystemTraits{ctimeSupport: CtimeReliable, hasPersistentInodes: true, isLocal: true, isOverlay: true}
	case unix.NFS_SUPER_MAGIC, unix.CEPH_SUPER_MAGIC, lustreMagic, gpfsMagic, beegfsMagic:
		return fileSystemTraits{ctimeSupport: CtimeReliable, hasPersistentInodes: true}
	case unix.TMPFS_MAGIC:
		return fileSystemTraits{ctimeSupport: CtimeUnreliable, hasPersistentInodes: true, isLocal: true, isInMemory: true}
	case unix.RAMFS_MAGIC, unix.HUGETLBFS_MAGIC:
		return fileSystemTraits{ctimeSupport: CtimeUnreliable, isLocal: true, isInMemory: true}
	case unix.CIFS_SUPER_MAGIC: // Later dialects have SMB2_SUPER_MAGIC.
		return fileSystemTraits{isSMB1: true}
	case unix.MSDOS_SUPER_MAGIC, unix.EXFAT_SUPER_MAGIC:
		return fileSystemTraits{ctimeSupport: CtimeUnreliable, isLocal: true}
	}
	return fileSystemTraits{}
}

func (d *Directory) getTraits() fileSystemTraits {
	d.traitsOnce.Do(func() { d.traits = getFileSystemTraits(d.descriptor) })
	return d.traits
}

// HasPersistentInodes reports whether the file system of d is known to keep a file's inode number across
// mounts. FUSE, SMB and FAT may not.
func (d *Directory) HasPersistentInodes() bool { return d.getTraits().hasPersistentInodes }

// IsLocal reports whether this kernel, and so this machine's clock, is known to manage the file system of d.
func (d *Directory) IsLocal() bool { return d.getTraits().isLocal }

// IsSMB1 reports whether d is on a mount of that protocol.
func (d *Directory) IsSMB1() bool { return d.getTraits().isSMB1 }

// GetCtimeSupport classifies the file system of d by its type.
func (d *Directory) GetCtimeSupport() CtimeSupport { return d.getTraits().ctimeSupport }

// WaitForWrites precedes the hashing of f, a file in d with ctimeNanos. It reports whether the content can change
// afterwards only together with the ctime. A write call sets the ctime when it begins, and of the writes through
// a shared mapping only the first to a clean page does.
func (d *Directory) WaitForWrites(f File, ctimeNanos int64) (isTrusted bool) {
	// The kernel grants a read lease only if nobody has the file open or mapped for writing.
	_, leaseErr := unix.FcntlInt(uintptr(f), unix.F_SETLEASE, unix.F_RDLCK)
	if leaseErr == nil {
		_, _ = unix.FcntlInt(uintptr(f), unix.F_SETLEASE, unix.F_UNLCK) // Close also releases it.
	}
	traits := d.getTraits()
	if traits.isLocal && leaseErr == nil {
		return !d.LeaseMissesMappings() || d.WriteBack(f) == nil
	}
	if traits.isLocal && !traits.syncsOnSeek {
		// On ext4 and tmpfs, SEEK_DATA waits for the inode lock of a buffered write, and a read does not.
		_, _ = unix.Seek(int(f), 0, unix.SEEK_DATA)
	}
	hasWriter := traits.isLocal && leaseErr == unix.EAGAIN //nolint:errorlint // A bare Errno.
	isRecent := time.Since(time.Unix(0, ctimeNanos)).Abs() < maxWriteDuration
	return !hasWriter && !isRecent && traits.ctimeSupport != CtimeUnreliable && d.WriteBack(f) == nil
}

// WriteBack writes the dirty pages of f, a file in d. The next write to each through a mapping then sets the ctime.
func (d *Directory) WriteBack(f File) error {
	if d.getTraits().isOverlay {
		return unix.Fdatasync(int(f)) // sync_file_range does not reach the upper file system.
	}
	const flags = unix.SYNC_FILE_RANGE_WAIT_BEFORE | unix.SYNC_FILE_RANGE_WRITE | unix.SYNC_FILE_RANGE_WAIT_AFTER
	return unix.SyncFileRange(int(f), 0, 0, flags)
}

// LacksWriteback reports whether WriteBack has no effect in d, so that writes through a mapping keep the ctime.
func (d *Directory) LacksWriteback() bool { return d.getTraits().isInMemory }

// LeaseMissesMappings reports whether a file in d gets a lease although it is mapped for writing. A mapping holds only the
// upper file of an overlay.
func (d *Directory) LeaseMissesMappings() bool { return d.getTraits().isOverlay }

// AcquireLease keeps other processes from opening f, a file in d, for writing until release is called, or for 45 s. It
// returns nil if f is open for writing, or if a lease would prove nothing. isBusy is set in the first case.
func (d *Directory) AcquireLease(f File) (release func() (wasHeld bool), isBusy bool) {
	if !d.getTraits().isLocal {
		return nil, false
	}
	if _, err := unix.FcntlInt(uintptr(f), unix.F_SETLEASE, unix.F_RDLCK); err != nil {
		return nil, errors.Is(err, unix.EAGAIN)
	}
	return func() bool {
		// The kernel refuses this once it has revoked the lease.
		_, err := unix.FcntlInt(uintptr(f), unix.F_SETLEASE, unix.F_UNLCK)
		return err == nil
	}, false
}
