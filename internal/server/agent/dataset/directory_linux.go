package dataset

import (
	"bytes"
	"encoding/binary"
	"io"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/fedstore/fedstore/internal/base/bufferpool"
	"github.com/fedstore/fedstore/internal/base/pb"
)

const (
	// directoryFlags open a directory for lookups only, which needs no read permission.
	directoryFlags = unix.O_PATH | unix.O_DIRECTORY
	// listBufferSize holds about 1,000 names.
	listBufferSize = 32 << 10
	// leaseBreakTimeout exceeds the 45 s after which Linux revokes a lease by default.
	leaseBreakTimeout = 50 * time.Second
	leasePollInterval = 10 * time.Millisecond
)

// hasOpenat2 is false before Linux 5.6 and under some seccomp filters.
var hasOpenat2 = sync.OnceValue(func() bool {
	descriptor, err := unix.Openat2(unix.AT_FDCWD, "/", &unix.OpenHow{Flags: directoryFlags | unix.O_CLOEXEC})
	return err == nil && unix.Close(descriptor) == nil
})

// Directory is an open directory. It is safe for concurrent use. Its errors are bare syscall.Errno
// values, so that they reveal no absolute path.
type Directory struct {
	descriptor int
	traitsOnce sync.Once
	traits     fileSystemTraits
}

func openAbsolute(path string) (*Directory, error) {
	descriptor, err := retryInterrupted(func() (int, error) { return unix.Open(path, directoryFlags|unix.O_CLOEXEC, 0) })
	if err != nil {
		return nil, err
	}
	return &Directory{descriptor: descriptor}, nil
}

// Close releases the directory.
func (d *Directory) Close() { _ = unix.Close(d.descriptor) }

// OpenDirectory opens a directory beneath d. The empty path is d itself.
func (d *Directory) OpenDirectory(path string) (*Directory, error) {
	if path == "" {
		path = "."
	}
	descriptor, err := openBeneath(d.descriptor, path, directoryFlags)
	if err != nil {
		return nil, err
	}
	return &Directory{descriptor: descriptor}, nil
}

// OpenFile opens a path beneath d for reading, without blocking on a FIFO and, where permitted,
// without changing its access time. The caller checks its type with File.GetStat.
func (d *Directory) OpenFile(path string) (File, error) {
	// An open that meets another process's lease fails, and makes the kernel break the lease.
	for deadline := time.Now().Add(leaseBreakTimeout); ; time.Sleep(leasePollInterval) {
		descriptor, err := d.openForReading(path, 0)
		if err != unix.EWOULDBLOCK || time.Now().After(deadline) { //nolint:errorlint // A bare Errno.
			return File(descriptor), err
		}
	}
}

// openForReading opens path without blocking. Its reads do block, since those of a file on tape would otherwise fail.
// They keep the access time, which the kernel permits only for the caller's own files.
func (d *Directory) openForReading(path string, flags int) (int, error) {
	descriptor, err := openBeneath(d.descriptor, path, flags|unix.O_RDONLY|unix.O_NONBLOCK|unix.O_NOCTTY)
	if err != nil {
		return -1, err
	}
	if _, err = unix.FcntlInt(uintptr(descriptor), unix.F_SETFL, unix.O_NOATIME); err == unix.EPERM { //nolint:errorlint // A bare Errno.
		_, err = unix.FcntlInt(uintptr(descriptor), unix.F_SETFL, 0)
	}
	if err != nil {
		_ = unix.Close(descriptor)
		return -1, err
	}
	return descriptor, nil
}

// ReadLink returns the target of the symbolic link name of d. If name is of another type, the
// error satisfies IsAbsent.
func (d *Directory) ReadLink(name string) ([]byte, error) {
	target := make([]byte, unix.PathMax)
	size, err := retryInterrupted(func() (int, error) { return unix.Readlinkat(d.descriptor, name, target) })
	if err == unix.EINVAL { //nolint:errorlint // A bare Errno.
		return nil, unix.ENOENT
	} else if err != nil {
		return nil, err
	}
	return target[:size], nil
}

// IsMountPoint reports whether a file system is mounted on d. Before Linux 5.8 it misses a bind
// mount from the same file system.
func (d *Directory) IsMountPoint() (bool, error) {
	var extended unix.Statx_t
	if unix.Statx(d.descriptor, "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, 0, &extended) == nil && extended.Attributes_mask&unix.STATX_ATTR_MOUNT_ROOT != 0 {
		return extended.Attributes&unix.STATX_ATTR_MOUNT_ROOT != 0, nil
	}
	var stat, parentStat unix.Stat_t
	if err := unix.Fstat(d.descriptor, &stat); err != nil {
		return false, err
	}
	if err := unix.Fstatat(d.descriptor, "..", &parentStat, 0); err != nil {
		return false, err
	}
	return stat.Dev != parentStat.Dev, nil
}

// ListEntries passes the entries of d to visit in unordered chunks, which visit may keep. It stops
// at the first error, or when visit returns false.
func (d *Directory) ListEntries(visit func([]Entry) bool) error {
	descriptor, err := d.openForReading(".", unix.O_DIRECTORY)
	if err != nil {
		return err
	}
	defer unix.Close(descriptor)
	buffer := bufferpool.Get(listBufferSize)
	defer bufferpool.Put(buffer)
	for {
		size, err := retryInterrupted(func() (int, error) { return unix.Getdents(descriptor, buffer) })
		if err != nil || size == 0 {
			return err
		}
		if entries := d.decodeEntries(buffer[:size]); len(entries) > 0 && !visit(entries) {
			return nil
		}
	}
}

// decodeEntries parses linux_dirent64 records: inode (8 bytes), offset (8), size (2), type (1), name.
func (d *Directory) decodeEntries(records []byte) []Entry {
	const sizeOffset, typeOffset, nameOffset = 16, 18, 19
	entries := make([]Entry, 0, len(records)/32)
	text := string(records) // One allocation holds all names.
	for offset := 0; offset < len(records); offset += int(binary.NativeEndian.Uint16(records[offset+sizeOffset:])) {
		name := text[offset+nameOffset:][:bytes.IndexByte(records[offset+nameOffset:], 0)]
		if name == "." || name == ".." {
			continue
		}
		entry := Entry{Name: name, Type: convertType(uint32(records[offset+typeOffset]) << 12)}
		entry.Inode = binary.NativeEndian.Uint64(records[offset:])
		if records[offset+typeOffset] == unix.DT_UNKNOWN {
			// If this fails too, the entry passes as a file, whose examination reports the error.
			entry.Type = pb.EntryType_ENTRY_TYPE_FILE
			if stat, err := d.GetStat(name); err == nil {
				entry.Type = stat.Type
			}
		}
		entries = append(entries, entry)
	}
	return entries
}

// File is an open file. It is a bare descriptor, because os.File adds system calls to every open.
type File int

// ReadAt implements io.ReaderAt.
func (f File) ReadAt(data []byte, offset int64) (int, error) {
	total := 0
	for total < len(data) {
		size, err := retryInterrupted(func() (int, error) { return unix.Pread(int(f), data[total:], offset+int64(total)) })
		if err != nil {
			return total, err
		}
		if size == 0 {
			return total, io.EOF
		}
		total += size
	}
	return total, nil
}

// Close releases the file. No other call may be running or follow.
func (f File) Close() error { return unix.Close(int(f)) }

func openBeneath(directory int, path string, flags int) (int, error) {
	flags |= unix.O_NOFOLLOW | unix.O_CLOEXEC
	if !hasOpenat2() {
		return openByComponent(directory, path, flags)
	}
	findEnd := func(path string) int {
		if len(path) < unix.PathMax {
			return -1
		}
		return strings.LastIndexByte(path[:unix.PathMax], '/')
	}
	return openInParts(directory, path, flags, findEnd, func(parent int, part string, flags int) (int, error) {
		return unix.Openat2(parent, part, &unix.OpenHow{Flags: uint64(flags), Resolve: unix.RESOLVE_BENEATH | unix.RESOLVE_NO_SYMLINKS})
	})
}

// openByComponent gives the result of openat2 with one openat per component.
func openByComponent(directory int, path string, flags int) (int, error) {
	findEnd := func(path string) int { return strings.IndexByte(path, '/') }
	return openInParts(directory, path, flags, findEnd, func(parent int, name string, flags int) (int, error) {
		if name == ".." || name == "" {
			return -1, unix.EXDEV
		}
		return unix.Openat(parent, name, flags, 0)
	})
}

// openInParts holds at most two descriptors at any depth. findEnd returns the index of the slash that ends the first
// part of its argument, or -1 if that is the last part.
func openInParts(
	directory int, path string, flags int, findEnd func(path string) int, openPart func(parent int, part string, flags int) (int, error),
) (int, error) {
	for parent := directory; ; {
		part, partFlags, endIndex := path, flags, findEnd(path)
		if endIndex >= 0 {
			part, path, partFlags = path[:endIndex], path[endIndex+1:], directoryFlags|unix.O_NOFOLLOW|unix.O_CLOEXEC
		}
		child, err := retryInterrupted(func() (int, error) { return openPart(parent, part, partFlags) })
		if parent != directory {
			_ = unix.Close(parent)
		}
		if err != nil || endIndex < 0 {
			return child, err
		}
		parent = child
	}
}

func retryInterrupted(call func() (int, error)) (int, error) {
	for {
		if result, err := call(); err != unix.EINTR { //nolint:errorlint // A bare Errno.
			return result, err
		}
	}
}

func convertType(mode uint32) pb.EntryType {
	switch mode & unix.S_IFMT {
	case unix.S_IFREG:
		return pb.EntryType_ENTRY_TYPE_FILE
	case unix.S_IFDIR:
		return pb.EntryType_ENTRY_TYPE_DIRECTORY
	case unix.S_IFLNK:
		return pb.EntryType_ENTRY_TYPE_SYMLINK
	default:
		return TypeSpecial
	}
}
