package destination

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"sync/atomic"

	"github.com/fedstore/fedstore/internal/base/errcode"
)

// readBatchNameCount is the number of names that one read of a directory returns.
const readBatchNameCount = 1024

// ErrContended means that another process wrote to the same path. A new Prepare checks its result.
var ErrContended = errcode.New(errcode.Conflict, "another process is writing this path of the output directory")

// openDirectory holds the descriptors of a directory.
type openDirectory struct {
	root *os.Root
	// handle is the same directory, for system calls that os.Root lacks.
	handle *os.File
	// info is from the time of opening.
	info fs.FileInfo
	// userCount is guarded by Root.mutex.
	userCount int
	// keptModeBits are permission bits that the umask or default ACL is known not to clear here.
	keptModeBits atomic.Uint32
}

// newOpenDirectory takes ownership of root.
func newOpenDirectory(root *os.Root) (_ *openDirectory, err error) {
	d := &openDirectory{root: root}
	if d.handle, err = root.Open("."); err == nil {
		d.info, err = d.handle.Stat()
	}
	if err != nil {
		d.closeDirectory()
		return nil, err
	}
	return d, nil
}

func (d *openDirectory) closeDirectory() {
	_ = d.handle.Close()
	_ = d.root.Close()
}

// openChild opens the directory that expected, a result of Lstat, describes.
func (d *openDirectory) openChild(expected fs.FileInfo) (*openDirectory, error) {
	root, err := d.root.OpenRoot(expected.Name())
	if err != nil {
		return nil, err
	}
	child, err := newOpenDirectory(root)
	// os.Root follows a name that has become a symbolic link.
	if err == nil && !os.SameFile(expected, child.info) {
		child.closeDirectory()
		return nil, ErrContended
	}
	return child, err
}

// openChildAsOwner is openChild, but adds the owner's bits to a mode that prevents it. The caller sets the final mode.
func (d *openDirectory) openChildAsOwner(expected fs.FileInfo) (*openDirectory, error) {
	child, err := d.openChild(expected)
	if errors.Is(err, fs.ErrPermission) && d.root.Chmod(expected.Name(), addOwnerBits(expected.Mode())) == nil {
		return d.openChild(expected)
	}
	return child, err
}

// openUnreadable is openRegular for reading a file whose mode lacks ownerReadBit. It has that bit only during the call.
func (d *openDirectory) openUnreadable(expected fs.FileInfo) (*os.File, error) {
	if err := d.root.Chmod(expected.Name(), expected.Mode()|ownerReadBit); err != nil {
		return nil, err
	}
	file, err := d.openRegular(expected, os.O_RDONLY)
	if err != nil {
		return nil, err
	}
	if err := file.Chmod(expected.Mode()); err != nil {
		_ = file.Close()
		return nil, err
	}
	return file, nil
}

// openRegular opens the regular file that expected, a result of Lstat, describes.
func (d *openDirectory) openRegular(expected fs.FileInfo, flag int) (*os.File, error) {
	file, err := d.root.OpenFile(expected.Name(), flag, 0)
	if err != nil {
		return nil, err
	}
	actual, err := file.Stat()
	if err == nil && !os.SameFile(expected, actual) {
		err = ErrContended
	}
	if err != nil {
		_ = file.Close()
		return nil, err
	}
	return file, nil
}

// openName opens name if it is a regular file without other hard links.
func (d *openDirectory) openName(name string, flag int) (*os.File, error) {
	info, err := d.root.Lstat(name)
	if err != nil {
		return nil, err
	}
	if !info.Mode().IsRegular() || isHardLinked(info) {
		return nil, errcode.New(errcode.Conflict, "%q is a link or a special file", name)
	}
	return d.openRegular(info, flag)
}

// isNameOf reports whether name refers to the inode of file.
func (d *openDirectory) isNameOf(name string, file *os.File) bool {
	named, err := d.root.Lstat(name)
	if err != nil {
		return false
	}
	opened, err := file.Stat()
	return err == nil && os.SameFile(named, opened)
}

// visitNames calls visit with each name of the directory, in bounded memory.
func (d *openDirectory) visitNames(visit func(name string) error) error {
	reader, err := d.root.Open(".")
	if err != nil {
		return err
	}
	defer reader.Close()
	for {
		names, err := reader.Readdirnames(readBatchNameCount)
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		for _, name := range names {
			if err := visit(name); err != nil {
				return err
			}
		}
	}
}

// changeMode replaces the permission bits with the result of change. It keeps the setgid and sticky
// bits, on which a shared directory relies.
func (d *openDirectory) changeMode(change func(current fs.FileMode) fs.FileMode) error {
	info, err := d.handle.Stat()
	if err != nil {
		return err
	}
	if mode := change(info.Mode().Perm()); mode != info.Mode().Perm() {
		return d.setMode(info.Mode()&^fs.ModePerm | mode)
	}
	return nil
}

func addOwnerBits(mode fs.FileMode) fs.FileMode { return mode | ownerBits }

// renameIfAbsent is renameExclusive for a file system that lacks it. It is not atomic.
func (d *openDirectory) renameIfAbsent(oldName, newName string) error {
	if _, err := d.root.Lstat(newName); err == nil {
		return fs.ErrExist
	}
	return d.root.Rename(oldName, newName)
}

func describeType(info fs.FileInfo) string {
	switch info.Mode().Type() {
	case 0:
		return "a file"
	case fs.ModeDir:
		return "a directory"
	case fs.ModeSymlink:
		return "a symbolic link"
	default:
		return "a special file"
	}
}

// ignoreError returns nil if err is one of ignored.
func ignoreError(err error, ignored ...error) error {
	for _, target := range ignored {
		if errors.Is(err, target) {
			return nil
		}
	}
	return err
}
