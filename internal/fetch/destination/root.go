// Package destination writes fetched files beneath an output directory, or one file to a pipe.
//
// A file gets its final name only when it is complete. No write follows a symbolic link or leaves
// the output directory: every directory is opened relative to its parent, and every operation
// names one component of an open directory. An existing file is replaced only on request. Files
// are not synced; one that a power failure damages is found by its hash in the next fetch.
package destination

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"sync"
	"sync/atomic"

	"github.com/fedstore/fedstore/internal/base/errcode"
)

// maxOpenDirectoryCount bounds the idle directories that stay open, at two descriptors each.
const maxOpenDirectoryCount = 128

// Root is an open output directory. It is safe for concurrent use.
type Root struct {
	overwrite bool
	// wasEmpty is set if the directory had no entries when it was opened, so that no path needs
	// to be inspected.
	wasEmpty bool
	top      *directory
	platform platformState

	mutex sync.Mutex
	// directories holds the open subdirectories by path.
	directories map[string]*directory
}

// directory is an open directory.
type directory struct {
	root *os.Root
	// handle is the same directory, for system calls that os.Root lacks.
	handle *os.File
	// userCount is guarded by Root.mutex.
	userCount int
	// keptModeBits are permission bits that the umask or default ACL is known not to clear here.
	keptModeBits atomic.Uint32
}

// Options select how a Root treats existing files.
type Options struct {
	// Overwrite replaces files and symbolic links that differ.
	Overwrite bool
}

// Open creates outputDirectory if it is absent, and opens it.
func Open(outputDirectory string, options Options) (*Root, error) {
	if err := os.MkdirAll(outputDirectory, 0o777); err != nil {
		return nil, fmt.Errorf("create output directory: %w", err)
	}
	root, err := os.OpenRoot(outputDirectory)
	if err != nil {
		return nil, fmt.Errorf("open output directory: %w", err)
	}
	top, err := newDirectory(root)
	if err != nil {
		return nil, fmt.Errorf("open output directory %q: %w", outputDirectory, err)
	}
	_, err = top.handle.Readdirnames(1)
	return &Root{overwrite: options.Overwrite, wasEmpty: errors.Is(err, io.EOF), top: top, directories: map[string]*directory{}}, nil
}

// Close closes the directories. Every File must have been committed or abandoned.
func (r *Root) Close() {
	for _, open := range r.directories {
		open.closeDirectory()
	}
	r.top.closeDirectory()
}

// newDirectory takes ownership of root.
func newDirectory(root *os.Root) (*directory, error) {
	handle, err := root.Open(".")
	if err != nil {
		_ = root.Close()
		return nil, err
	}
	return &directory{root: root, handle: handle}, nil
}

func (d *directory) closeDirectory() {
	_ = d.handle.Close()
	_ = d.root.Close()
}

// openMode selects what happens when a directory is absent.
type openMode bool

const (
	openExisting openMode = false
	openOrCreate openMode = true
)

// withDirectory calls use with the directory at directoryPath, which is "." for the top.
func (r *Root) withDirectory(directoryPath string, mode openMode, use func(*directory) error) error {
	if directoryPath == "." {
		return use(r.top)
	}
	open := r.retainDirectory(directoryPath, nil)
	if open == nil {
		err := r.withDirectory(path.Dir(directoryPath), mode, func(parent *directory) (err error) {
			open, err = parent.openChild(directoryPath, mode)
			return err
		})
		if err != nil {
			return err
		}
		open = r.retainDirectory(directoryPath, open)
	}
	defer func() {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		open.userCount--
	}()
	return use(open)
}

// retainDirectory adds a user to the cached directory at directoryPath. If there is none it caches and
// returns opened, which may be nil.
func (r *Root) retainDirectory(directoryPath string, opened *directory) *directory {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if cached := r.directories[directoryPath]; cached != nil {
		if opened != nil {
			opened.closeDirectory()
		}
		cached.userCount++
		return cached
	}
	if opened == nil {
		return nil
	}
	if len(r.directories) >= maxOpenDirectoryCount {
		for cachedPath, cached := range r.directories {
			if cached.userCount == 0 {
				cached.closeDirectory()
				delete(r.directories, cachedPath)
			}
		}
	}
	opened.userCount++
	r.directories[directoryPath] = opened
	return opened
}

// openChild opens the last component of childPath, which must not be a symbolic link.
func (d *directory) openChild(childPath string, mode openMode) (*directory, error) {
	name := path.Base(childPath)
	if mode == openOrCreate {
		if err := d.root.Mkdir(name, 0o777); err != nil && !errors.Is(err, fs.ErrExist) {
			return nil, err
		}
	}
	expected, err := d.root.Lstat(name)
	if err != nil {
		return nil, err
	}
	if !expected.IsDir() {
		return nil, errcode.New(errcode.Conflict, "%q in the output directory is %s, not a directory; remove it first", childPath, describeType(expected))
	}
	root, err := d.root.OpenRoot(name)
	if err != nil {
		return nil, err
	}
	child, err := newDirectory(root)
	if err != nil {
		return nil, err
	}
	if err := checkIdentity(child.handle, expected); err != nil {
		child.closeDirectory()
		return nil, err
	}
	return child, nil
}

// openRegular opens the regular file that expected, a result of Lstat, describes.
func (d *directory) openRegular(expected fs.FileInfo, flag int) (*os.File, error) {
	file, err := d.root.OpenFile(expected.Name(), flag, 0)
	if err != nil {
		return nil, err
	}
	if err := checkIdentity(file, expected); err != nil {
		_ = file.Close()
		return nil, err
	}
	return file, nil
}

// checkIdentity detects that a name became a symbolic link between Lstat and open, which os.Root
// would have followed.
func checkIdentity(file *os.File, expected fs.FileInfo) error {
	actual, err := file.Stat()
	if err == nil && !os.SameFile(expected, actual) {
		return errcode.New(errcode.Conflict, "%q was replaced while it was being opened", expected.Name())
	}
	return err
}

// renameIfAbsent is the portable form of renameExclusive. It is not atomic.
func (d *directory) renameIfAbsent(oldName, newName string) error {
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
