package destination

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"runtime"

	"github.com/cespare/xxhash/v2"

	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/fetch/descriptors"
	"github.com/fedstore/fedstore/internal/format/content"
)

// A file of one block has no name until it is complete, where the system allows that. Other files
// have a partial name. The shared name is the same in every fetch of the version, which makes it
// resumable. Several processes may write to it, but only verified blocks of that version. A private
// name is random.
const (
	partialSuffix = ".partial"
	lockSuffix    = ".lock"
)

var parseTemporaryName = names.ParseTemporaryName

// formatTemporaryName returns a name that is short even if the final name has the greatest length allowed.
func formatTemporaryName(nameHash, id uint64, suffix string) string {
	return fmt.Sprintf(".fedstore-%016x-%016x%s", nameHash, id, suffix)
}

func (f *File) getSharedName() string {
	hash := content.Sum(append([]byte(f.getName()), f.version.GetHash()...))
	return formatTemporaryName(xxhash.Sum64String(f.getName()), binary.BigEndian.Uint64(hash[:]), partialSuffix)
}

func (f *File) newPrivateName() string {
	return formatTemporaryName(xxhash.Sum64String(f.getName()), rand.Uint64(), partialSuffix)
}

// openPartial sets f.partial on first use, and after Suspend.
func (f *File) openPartial() error {
	if f.partial != nil {
		return nil
	}
	return f.withParent(func(parent *openDirectory) (err error) {
		if !f.hasManyBlocks() && !f.replace && f.partialName == "" {
			if f.partial, err = f.createUnnamed(parent); !errors.Is(err, errors.ErrUnsupported) {
				return err
			}
		}
		if f.partialName == "" {
			f.partialName = f.getSharedName()
			if f.isPrivate {
				f.partialName = f.newPrivateName()
			}
		}
		partial, err := f.openNamedPartial(parent)
		if err != nil {
			return err
		}
		if f.hasManyBlocks() && tryLock(partial, exclusiveLock) == lockBusy {
			_ = partial.Close()
			f.partialName = ""
			return ErrContended
		}
		if err := f.restrictPartial(partial); err != nil {
			_ = partial.Close()
			if !f.isResumed {
				_ = parent.removeStaleFile(f.partialName, true)
			}
			return err
		}
		f.partial = partial
		f.countOpenPartial(1)
		return nil
	})
}

func (f *File) openNamedPartial(parent *openDirectory) (*os.File, error) {
	const createFlags = os.O_RDWR | os.O_CREATE | os.O_EXCL
	partial, err := parent.root.OpenFile(f.partialName, createFlags, 0o600)
	if !errors.Is(err, fs.ErrExist) {
		return partial, err
	}
	if partial, err := parent.openName(f.partialName, os.O_RDWR); err == nil {
		if info, err := partial.Stat(); err == nil && uint64(info.Size()) <= f.version.GetSize() {
			f.isResumed = true
			return partial, nil
		}
		_ = partial.Close()
	}
	// The name is another user's, has just been published, or holds something else.
	f.tree.isExclusive.Store(false)
	f.partialName, f.isPrivate = f.newPrivateName(), true
	return parent.root.OpenFile(f.partialName, createFlags, 0o600)
}

// publishPartial gives the inode of partial the final name, and keeps *name current. The shared name
// may refer to another inode at any time, so the inode is compared after it has got a private name.
func (f *File) publishPartial(parent *openDirectory, partial *os.File, name *string) error {
	if *name == "" {
		return f.linkUnnamed(parent, partial)
	}
	if !f.isPrivate {
		if !parent.isNameOf(*name, partial) {
			return ErrContended
		}
		privateName := f.newPrivateName()
		if err := parent.root.Rename(*name, privateName); err != nil {
			return err
		}
		*name, f.isPrivate = privateName, true
		if !parent.isNameOf(privateName, partial) {
			return ErrContended
		}
	}
	return f.renameToFinalName(parent, *name)
}

func (f *File) renameToFinalName(parent *openDirectory, name string) error {
	if !f.replace {
		return parent.renameExclusive(name, f.getName())
	}
	if err := f.checkReplaced(parent); err != nil {
		return err
	}
	rename := func() error { return parent.root.Rename(name, f.getName()) }
	err := rename()
	if runtime.GOOS == "windows" && errors.Is(err, fs.ErrPermission) {
		err = replaceReadOnlyFile(parent.root, f.getName(), rename)
	}
	if err == nil || !f.replacesDirectory {
		return err
	}
	if err := parent.removeEmptySubtree(f.path); err != nil {
		return err
	}
	return rename()
}

// replaceReadOnlyFile calls rename while name is writable, because Windows renames no file over a read-only one.
func replaceReadOnlyFile(root *os.Root, name string, rename func() error) error {
	info, err := root.Lstat(name)
	if err != nil || !info.Mode().IsRegular() || info.Mode()&0o200 != 0 || root.Chmod(name, info.Mode()|0o200) != nil {
		return rename()
	}
	if err := rename(); err != nil {
		return errors.Join(err, root.Chmod(name, info.Mode()))
	}
	return nil
}

func (f *File) countOpenPartial(change int64) {
	if f.hasManyBlocks() {
		f.tree.openPartialCount.Add(change)
	}
}

// releaseExcessDescriptors suspends f while too many files wait for further blocks, as after a store's failure.
func (f *File) releaseExcessDescriptors() {
	if f.hasManyBlocks() && f.tree.openPartialCount.Load() > int64(descriptors.MaxPartialCount) {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		f.Suspend()
	}
}

// Suspend closes the partial file and keeps it, for a later WriteBlock or a later fetch.
func (f *File) Suspend() {
	f.closeMarkers()
	if f.partial != nil {
		_ = f.partial.Close() // Commit hashes what the disk has of a resumed file, which detects a lost write.
		f.countOpenPartial(-1)
		f.partial, f.isResumed, f.isExtended = nil, f.partialName != "", false
	}
}

// Discard removes the partial file, unless another fetch has locked it.
func (f *File) Discard() {
	f.Suspend()
	f.removePartial(f.partialName)
	f.removeMarkers()
	f.partialName, f.isResumed, f.preallocatedRegions, f.hasHoles, f.hasReusedBlocks = "", false, nil, false, false
}

// Abandon ends a file that is not complete. It keeps a partial file that a later fetch can resume.
func (f *File) Abandon() {
	f.Suspend()
	if f.isPrivate {
		f.Discard()
	}
}

// RecordFailure records that the fetch gives up entryPath, a child of d, whose partial file is
// therefore not stale.
func (d *Directory) RecordFailure(entryPath []byte, version *pb.FileVersion) {
	var partialNames []string
	if f := (&File{path: string(entryPath), version: version}); f.hasManyBlocks() {
		partialNames = []string{f.getSharedName(), f.getMarkerName()}
	}
	d.recordFailure(partialNames...)
}

// removePartial ignores errors: a partial file that remains is verified before it is ever used.
func (f *File) removePartial(name string) {
	if name != "" {
		_ = f.parent.withOpen(openReadOnly, func(parent *openDirectory) error { return parent.removeStaleFile(name, true) })
	}
}
