package dataset

import (
	"bytes"
	"errors"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/fedstore/fedstore/internal/base/acl"
	"github.com/fedstore/fedstore/internal/base/bufferpool"
	"github.com/fedstore/fedstore/internal/base/pb"
)

const (
	statFlags = unix.AT_SYMLINK_NOFOLLOW | unix.AT_EMPTY_PATH
	// maxAttributeSize is the kernel's limit in bytes for one extended attribute, and for the list of names.
	maxAttributeSize = 64 << 10
	// maxInlineSize is the largest file in bytes that a file system stores without a data block.
	maxInlineSize = 4096
)

// hasStatx is false before Linux 4.11 and under some seccomp filters.
var hasStatx = sync.OnceValue(func() bool { return unix.Statx(unix.AT_FDCWD, "/", 0, 0, &unix.Statx_t{}) == nil })

// GetStat describes the entry name of d, without following a symbolic link. The empty name is d.
func (d *Directory) GetStat(name string) (Stat, error) { return getStat(d.descriptor, name) }

// GetFreshStat is GetStat, but bypasses the attribute cache of a network file system. For a directory
// it also invalidates the cached names if the directory has changed.
func (d *Directory) GetFreshStat(name string) (Stat, error) { return getFreshStat(d.descriptor, name) }

// GetBirthTime returns when the entry name of d was created, or the zero value if that is unknown.
func (d *Directory) GetBirthTime(name string) time.Time {
	var stat unix.Statx_t
	if unix.Statx(d.descriptor, name, statFlags, unix.STATX_BTIME, &stat) != nil || stat.Mask&unix.STATX_BTIME == 0 {
		return time.Time{}
	}
	return time.Unix(stat.Btime.Sec, int64(stat.Btime.Nsec))
}

// GetStat describes the file.
func (f File) GetStat() (Stat, error) { return getStat(int(f), "") }

// GetFreshStat is GetStat, but bypasses the attribute cache of a network file system.
func (f File) GetFreshStat() (Stat, error) { return getFreshStat(int(f), "") }

func getStat(descriptor int, name string) (Stat, error) {
	var stat unix.Stat_t
	_, err := retryInterrupted(func() (int, error) { return 0, unix.Fstatat(descriptor, name, &stat, statFlags) })
	//nolint:unconvert // The type of Nlink varies by platform.
	converted := convertStat(stat.Mode, uint64(stat.Nlink), uint64(stat.Size))
	seconds, nanos := stat.Mtim.Unix()
	converted.setMtime(seconds, nanos)
	converted.Inode, converted.CtimeNanos = stat.Ino, stat.Ctim.Nano()
	converted.Device = uint64(stat.Dev) //nolint:unconvert // The type of Dev varies by platform.
	return converted, err
}

func getFreshStat(descriptor int, name string) (Stat, error) {
	if !hasStatx() {
		return getStat(descriptor, name)
	}
	const flags = statFlags | unix.AT_STATX_FORCE_SYNC | unix.AT_NO_AUTOMOUNT
	var stat unix.Statx_t
	_, err := retryInterrupted(func() (int, error) {
		return 0, unix.Statx(descriptor, name, flags, unix.STATX_BASIC_STATS, &stat)
	})
	converted := convertStat(uint32(stat.Mode), uint64(stat.Nlink), stat.Size)
	converted.setMtime(stat.Mtime.Sec, int64(stat.Mtime.Nsec))
	converted.Inode, converted.CtimeNanos = stat.Ino, stat.Ctime.Sec*1e9+int64(stat.Ctime.Nsec)
	converted.Device = unix.Mkdev(stat.Dev_major, stat.Dev_minor)
	return converted, err
}

func convertStat(mode uint32, linkCount, size uint64) Stat {
	converted := Stat{Type: convertType(mode), Mode: mode & 0o777}
	if mode&(unix.S_ISUID|unix.S_ISGID|unix.S_ISVTX) != 0 {
		converted.Omissions = OmitsSpecialModeBits
	}
	if converted.Type != pb.EntryType_ENTRY_TYPE_DIRECTORY {
		converted.Size = size
		if linkCount > 1 {
			converted.Omissions |= OmitsHardLinks
		}
	}
	return converted
}

func (s *Stat) setMtime(seconds, nanos int64) {
	mtimeNanos, omissions := convertTime(seconds, nanos)
	s.MtimeNanos, s.Omissions = mtimeNanos, s.Omissions|omissions
}

// GetAttributes examines the extended attributes of d.
func (d *Directory) GetAttributes() (Attributes, error) {
	descriptor, err := openBeneath(d.descriptor, ".", unix.O_RDONLY|unix.O_DIRECTORY)
	if err != nil {
		return Attributes{}, err
	}
	defer unix.Close(descriptor)
	return File(descriptor).GetAttributes()
}

// GetAttributes examines the file's extended attributes, with one system call if it has none. It ignores
// those that the system sets by itself, such as SELinux labels and Lustre's layout.
func (f File) GetAttributes() (attributes Attributes, _ error) {
	size, err := retryInterrupted(func() (int, error) { return unix.Flistxattr(int(f), nil) })
	if errors.Is(err, errors.ErrUnsupported) || err == nil && size == 0 {
		return attributes, nil
	}
	buffer := bufferpool.Get(2 * maxAttributeSize)
	defer bufferpool.Put(buffer)
	list, value := buffer[:maxAttributeSize], buffer[maxAttributeSize:]
	if size, err = retryInterrupted(func() (int, error) { return unix.Flistxattr(int(f), list) }); err != nil {
		return attributes, err
	}
	for name := range bytes.SplitSeq(list[:size], []byte{0}) {
		addACL := acl.Parsers[string(name)]
		switch {
		case string(name) == "system.posix_acl_default":
			attributes.Omissions |= OmitsACL
		case string(name) == "security.capability", bytes.HasPrefix(name, []byte("user.")):
			attributes.Omissions |= OmitsExtendedAttributes
		}
		if addACL == nil {
			continue
		}
		size, err := retryInterrupted(func() (int, error) { return unix.Fgetxattr(int(f), string(name), value) })
		if err == nil {
			addACL(&attributes.Restriction, value[:size])
		} else if !errors.Is(err, unix.ENODATA) && !errors.Is(err, errors.ErrUnsupported) {
			return attributes, err
		}
	}
	if attributes.IsExtended {
		attributes.Omissions |= OmitsACL
	}
	return attributes, nil
}

// MayBeOffline reports whether the file has a size but no data on disk, like one that has been moved to
// tape. Lustre reports one block for those. A file that is all holes looks the same.
func (f File) MayBeOffline() bool {
	var stat unix.Stat_t
	return unix.Fstat(int(f), &stat) == nil && stat.Blocks <= 1 && stat.Size > maxInlineSize
}

// IsSparse reports whether the file occupies less space than its size.
func (f File) IsSparse() bool {
	var stat unix.Stat_t
	return unix.Fstat(int(f), &stat) == nil && stat.Blocks*512 < stat.Size
}

// IsHole reports whether the file system finds no data in the size bytes from offset.
func (f File) IsHole(offset int64, size int) bool {
	dataOffset, err := unix.Seek(int(f), offset, unix.SEEK_DATA)
	return err == unix.ENXIO || err == nil && dataOffset >= offset+int64(size) //nolint:errorlint // A bare Errno.
}
