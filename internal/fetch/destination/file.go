package destination

import (
	"context"
	"encoding/hex"
	"errors"
	"io/fs"
	"os"
	"path"
	"sync"
	"time"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/format/content"
)

// regionSize is the unit of preallocation in bytes. An interrupted fetch of a huge file then holds
// little more space than it has written.
const regionSize = 64 << 20

// ErrResumeMismatch is returned by Commit when a resumed file fails verification. The partial file
// has been removed, and the File accepts all blocks again.
var ErrResumeMismatch = errors.New("the partial file does not match the indexed hash")

// File is an entry that is being written. Calls of WriteBlock may be concurrent with each other,
// but not with other methods.
type File struct {
	root           *Root
	path           string
	version        *pb.FileVersion
	reportProgress func()
	// replace permits replacing what has the final name.
	replace bool
	// isComplete is set when an entry has been created under its final name in one step.
	isComplete bool

	// mutex guards the fields below during WriteBlock.
	mutex   sync.Mutex
	partial *os.File
	// isResumed is set if the partial file may hold bytes that were not written through partial.
	isResumed bool
	// preallocatedRegions holds the indexes of the regions that have been written to.
	preallocatedRegions map[uint64]bool
}

func (f *File) getName() string     { return path.Base(f.path) }
func (f *File) hasManyBlocks() bool { return f.version.GetSize() > content.BlockSize }

// getMode drops the setuid, setgid and sticky bits.
func (f *File) getMode() fs.FileMode { return fs.FileMode(f.version.GetMode()) & fs.ModePerm }

func (f *File) getModificationTime() time.Time { return time.Unix(0, f.version.GetMtimeNs()) }

// getPartialName returns a name that is the same in every fetch of this version, and that is short
// even if the final name has the greatest length allowed.
func (f *File) getPartialName() string {
	hash := content.Sum(append([]byte(f.getName()), f.version.GetHash()...))
	return ".fedstore-" + hex.EncodeToString(hash[:12]) + ".partial"
}

func (f *File) withParent(use func(*directory) error) error {
	err := f.root.withDirectory(path.Dir(f.path), openOrCreate, use)
	if errors.Is(err, fs.ErrExist) {
		return errcode.New(errcode.Conflict, "another entry took this path of the output directory during the fetch")
	}
	return err
}

// WriteBlock writes one verified block.
func (f *File) WriteBlock(blockIndex uint64, data []byte) error {
	if !f.hasManyBlocks() {
		if err := f.withParent(func(parent *directory) error { return f.createWhole(parent, data) }); !errors.Is(err, errors.ErrUnsupported) || f.version.GetType() != pb.EntryType_ENTRY_TYPE_FILE {
			f.isComplete = err == nil
			return err
		}
	}
	// The kernel serializes the writes of a file too, but its waiters spin.
	f.mutex.Lock()
	defer f.mutex.Unlock()
	partial, err := f.getPartial()
	if err != nil {
		return err
	}
	f.preallocateRegion(blockIndex)
	_, err = partial.WriteAt(data, int64(blockIndex)*content.BlockSize)
	return err
}

// preallocateRegion reserves disk space for the region of blockIndex at its first write.
func (f *File) preallocateRegion(blockIndex uint64) {
	regionIndex := blockIndex * content.BlockSize / regionSize
	if !f.hasManyBlocks() || f.preallocatedRegions[regionIndex] {
		return
	}
	if f.preallocatedRegions == nil {
		f.preallocatedRegions = map[uint64]bool{}
	}
	f.preallocatedRegions[regionIndex] = true
	offset := regionIndex * regionSize
	preallocateSpace(f.partial, int64(offset), int64(min(regionSize, f.version.GetSize()-offset)))
}

// createWhole creates an entry of one block. It returns errors.ErrUnsupported for a file that must
// go through a partial file.
func (f *File) createWhole(parent *directory, data []byte) error {
	switch entryType := f.version.GetType(); {
	case entryType == pb.EntryType_ENTRY_TYPE_DIRECTORY:
		return f.createDirectory(parent)
	case entryType == pb.EntryType_ENTRY_TYPE_SYMLINK:
		return f.createSymlink(parent, string(data))
	case entryType != pb.EntryType_ENTRY_TYPE_FILE:
		return errcode.New(errcode.Other, "entry type %d is unknown to this program; upgrade fedstore", entryType)
	case f.replace:
		return errors.ErrUnsupported
	default:
		return f.createUnnamed(parent, data)
	}
}

func (f *File) createDirectory(parent *directory) error {
	if f.replace {
		if err := parent.root.Remove(f.getName()); err != nil {
			return err
		}
	}
	created, err := parent.openChild(f.path, openOrCreate)
	if err != nil {
		return err
	}
	defer created.closeDirectory()
	return f.setAttributes(created.handle, parent, f.getName())
}

func (f *File) createSymlink(parent *directory, target string) error {
	name := f.getName()
	if f.replace {
		name = f.getPartialName()
		_ = parent.root.Remove(name) // Symlink reports a name that could not be removed.
	}
	if err := parent.root.Symlink(target, name); err != nil {
		return err
	}
	if err := parent.setSymlinkTime(name, f.getModificationTime()); err != nil || !f.replace {
		return err
	}
	return parent.root.Rename(name, f.getName())
}

// getPartial opens and locks the partial file on first use.
func (f *File) getPartial() (*os.File, error) {
	if f.partial != nil {
		return f.partial, nil
	}
	err := f.withParent(func(parent *directory) error {
		partial, err := f.openPartial(parent)
		if err != nil {
			return err
		}
		if !tryLock(partial) {
			_ = partial.Close()
			return errcode.New(errcode.Conflict, "another fetch is writing this file")
		}
		f.partial = partial
		return nil
	})
	return f.partial, err
}

func (f *File) openPartial(parent *directory) (*os.File, error) {
	const createFlags = os.O_RDWR | os.O_CREATE | os.O_EXCL
	name := f.getPartialName()
	partial, err := parent.root.OpenFile(name, createFlags, 0o600)
	if !errors.Is(err, fs.ErrExist) {
		return partial, err
	}
	if info, err := parent.root.Lstat(name); err == nil && info.Mode().IsRegular() && !isHardLinked(info) && uint64(info.Size()) <= f.version.GetSize() {
		if partial, err := parent.openRegular(info, os.O_RDWR); err == nil {
			f.isResumed = true
			return partial, nil
		}
	}
	if err := parent.root.Remove(name); err != nil {
		return nil, err
	}
	return parent.root.OpenFile(name, createFlags, 0o600)
}

// Commit gives the file its final name, after every block has been written or reported present.
func (f *File) Commit(ctx context.Context) error {
	if f.isComplete {
		return nil
	}
	if f.isResumed {
		isCorrect, err := f.matchesHash(ctx, f.partial)
		if err != nil {
			return err
		}
		if !isCorrect {
			f.Discard()
			return ErrResumeMismatch
		}
	}
	defer f.Suspend()
	return f.withParent(func(parent *directory) error {
		if err := f.finishPartial(parent); err != nil {
			return err
		}
		if f.replace {
			return parent.root.Rename(f.getPartialName(), f.getName())
		}
		return parent.renameExclusive(f.getPartialName(), f.getName())
	})
}

// Suspend closes the partial file and keeps it, for a later WriteBlock or a later fetch.
func (f *File) Suspend() {
	if f.partial != nil {
		_ = f.partial.Close() // Commit hashes a resumed file, which detects a lost write.
		f.partial, f.isResumed = nil, true
	}
}

// Discard removes the partial file, unless another fetch is writing it.
func (f *File) Discard() {
	if f.partial == nil && !f.isResumed {
		return
	}
	if _, err := f.getPartial(); err != nil {
		return
	}
	f.Suspend()
	// A partial file that cannot be removed is verified before it is ever used.
	_ = f.withParent(func(parent *directory) error { return parent.root.Remove(f.getPartialName()) })
	f.isResumed = false
}
