// Package dataset reads a published directory tree. It never writes in it, never follows a symbolic
// link beneath a publish root, and never opens anything outside one. Paths are raw bytes, relative
// and canonical. The implementation needs Linux; elsewhere OpenRoot fails.
package dataset

import (
	"errors"
	"io/fs"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
)

// TypeSpecial is the type of devices, FIFOs and sockets, which are never indexed.
const TypeSpecial pb.EntryType = -1

// Stat is the metadata by which a change is detected. The size of a directory is 0.
type Stat struct {
	Type       pb.EntryType
	Mode       uint32
	Size       uint64
	MtimeNanos int64
	CtimeNanos int64
	Inode      uint64
	// Device is not part of a stored record.
	Device    uint64
	Omissions Omissions
}

// CtimeSupport tells whether every write on a file system changes the file's ctime for good.
type CtimeSupport int

const (
	// CtimeUnknown is for FUSE, SMB and other types whose server may report the mtime as the ctime.
	CtimeUnknown CtimeSupport = iota
	CtimeReliable
	// CtimeUnreliable is for FAT, which stores no ctime, and for file systems in memory, where a write through a
	// mapping may not change it.
	CtimeUnreliable
)

// Mount describes the mount that contains a directory. The zero value is an unknown mount.
type Mount struct {
	// Depth is the number of path components from the mount point to the directory.
	Depth uint64
	// Identity differs between file systems, and between bind mounts of different directories. It may also
	// differ after a remount.
	Identity string
}

// IsMountAbsent reports whether the ancestor that is depth components above the absolute directory is certainly
// no mount point.
func IsMountAbsent(directory string, depth uint64) bool {
	path := filepath.Join(directory, strings.Repeat("../", int(depth)))
	ancestor, err := openAbsolute(path)
	if err != nil {
		return IsAbsent(err)
	}
	defer ancestor.Close()
	isMountPoint, err := ancestor.IsMountPoint()
	return err == nil && !isMountPoint && path != "/"
}

// Entry is a name in a directory.
type Entry struct {
	Name string
	Type pb.EntryType
	// Inode is the number that the listing shows.
	Inode uint64
}

// Event is a notification that the entry at Path may have changed.
type Event struct {
	Path string
	// RenamedPath is set with IsSubtree if Path is outdated, because an ancestor was renamed after its AddDirectory.
	RenamedPath string
	// IsSubtree is set if a directory appeared or vanished. With the empty Path, it means that
	// notifications were lost.
	IsSubtree bool
	IsRemoval bool
	// IsRenameTarget is set if an entry was renamed to Path.
	IsRenameTarget bool
	IsCreation     bool
	// RenameID, unless 0, pairs the events for the two paths of a rename. That for the former path is the first.
	RenameID uint32
	// ReachedLimit, if set, names the limit past which directories are not watched. The event is then no change.
	ReachedLimit string
}

// Fd implements pagecache.File.
func (f File) Fd() uintptr { return uintptr(f) }

// IsAbsent reports whether err proves that no entry of the expected type exists at a path. A path
// through a symbolic link does not exist. Any other error says nothing about existence.
func IsAbsent(err error) bool {
	return errors.Is(err, syscall.ENOENT) || errors.Is(err, syscall.ENOTDIR) || errors.Is(err, syscall.ELOOP)
}

// JoinPath returns the path of name in directory, which is empty for the root.
func JoinPath(directory, name string) string {
	if directory == "" {
		return name
	}
	return directory + "/" + name
}

// SplitPath is the inverse of JoinPath.
func SplitPath(path string) (directory, name string) {
	separator := strings.LastIndexByte(path, '/')
	return path[:max(separator, 0)], path[separator+1:]
}

// IsBeneath reports whether path is beneath directory, which is not the root.
func IsBeneath(path, directory string) bool {
	return len(path) > len(directory) && path[len(directory)] == '/' && strings.HasPrefix(path, directory)
}

// GetRelativePath returns the path of target beneath directory, both absolute and clean, and
// reports whether target is directory or beneath it.
func GetRelativePath(directory, target string) (string, bool) {
	if target == directory {
		return "", true
	}
	return strings.CutPrefix(target, strings.TrimSuffix(directory, "/")+"/")
}

// ResolveRoot resolves the symbolic links in a directory that a user asks to publish. It returns
// errcode.Denied unless the result is beneath one of publishRoots.
func ResolveRoot(publishRoots []string, root string) (string, error) {
	if !filepath.IsAbs(root) {
		return "", errcode.New(errcode.Invalid, "directory %q is not an absolute path", root)
	}
	resolved, err := filepath.EvalSymlinks(root)
	if err == nil {
		var directory *Directory
		if directory, err = OpenRoot(publishRoots, resolved); err == nil {
			directory.Close()
			return resolved, nil
		}
	}
	if code := errcode.Get(err); code == errcode.Denied || code == errcode.Unavailable {
		return "", err
	}
	code := errcode.Other
	if IsAbsent(err) {
		code = errcode.NotFound
	} else if errors.Is(err, fs.ErrPermission) {
		code = errcode.Denied
	}
	var pathErr *fs.PathError
	if errors.As(err, &pathErr) {
		err = pathErr.Err
	}
	return "", errcode.New(code, "the agent cannot open directory %q: %w", root, err)
}
