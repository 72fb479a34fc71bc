package destination

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"os"
	"path"
	"sync"
	"syscall"
	"time"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/threadlimit"
	"github.com/fedstore/fedstore/internal/format/blob"
	"github.com/fedstore/fedstore/internal/format/content"
)

const (
	// regionSize is the unit of preallocation in bytes. An interrupted fetch of a huge file then holds
	// little more space than it has written.
	regionSize = 64 << 20
	// writebackBlockCount is the number of written blocks after which their writeback starts.
	writebackBlockCount = 32
)

// writeGate bounds the threads of the process that write blocks.
var writeGate = threadlimit.NewGate()

// ErrResumeMismatch is returned by Commit when a resumed file fails verification. The partial file
// has been removed, and the File accepts all blocks again.
var ErrResumeMismatch = errors.New("the partial file does not match the indexed hash")

// File is a file or symbolic link that is being written. Calls of WriteBlock may be concurrent with
// each other, but not with other methods.
type File struct {
	tree          *Tree
	parent        *Directory
	path          string
	version       *pb.FileVersion
	reportDurable func(*File)
	// replace permits replacing what has the final name.
	replace, replacesDirectory bool
	// IsPresent is set if Prepare found the version in place, and IsOwn if an earlier Tree wrote it.
	IsPresent, IsOwn bool
	mirroredFile
	// syncErr is valid once syncs is zero.
	syncs   sync.WaitGroup
	syncErr error

	// mutex guards the fields below during WriteBlock.
	mutex sync.Mutex
	// partial is the open content, which has the name partialName unless that is empty.
	partial     *os.File
	partialName string
	device      uint64
	// isPrivate is set if no other process writes to partialName.
	isPrivate bool
	// isResumed is set if the partial file may hold bytes that were not written through partial.
	isResumed         bool
	hasReusedBlocks   bool
	writtenBlockCount int
	// preallocatedRegions has the index of each region with a written block. It is false if the first was a hole.
	preallocatedRegions map[uint64]bool
	// hasHoles is set once a block has been left unwritten, and isExtended once partial has its final size.
	hasHoles, isExtended bool
	// markers is the open marker file, which may exist if hasMarkers is set.
	markers    *os.File
	hasMarkers bool
}

func (f *File) getName() string                { return path.Base(f.path) }
func (f *File) hasManyBlocks() bool            { return f.version.GetSize() > content.BlockSize }
func (f *File) getMode() fs.FileMode           { return f.parent.getChildMode(f.version) }
func (f *File) getModificationTime() time.Time { return time.Unix(0, f.version.GetMtimeNs()) }

// withParent returns ErrContended if another process has created or removed a name that use needs.
func (f *File) withParent(use func(*openDirectory) error) error {
	return f.parent.withOpen(openOrCreate, func(parent *openDirectory) error {
		f.device = getDevice(parent.info)
		return f.classifyError(use(parent))
	})
}

func (f *File) classifyError(err error) error {
	if err != nil && ignoreError(err, ErrContended, fs.ErrExist, fs.ErrNotExist, syscall.ESTALE) == nil {
		f.tree.isExclusive.Store(false)
		return ErrContended
	}
	return err
}

// WriteBlock writes one verified block. In a file of several blocks, one of zeros becomes a hole.
func (f *File) WriteBlock(blockIndex uint64, data []byte) error {
	writeGate.AcquireSlot()
	defer writeGate.ReleaseSlot()
	defer f.releaseExcessDescriptors()
	return f.writeContent(blockIndex, data)
}

func (f *File) writeContent(blockIndex uint64, data []byte) error {
	switch entryType := f.version.GetType(); {
	case entryType == pb.EntryType_ENTRY_TYPE_SYMLINK && !f.hasManyBlocks():
		return f.withParent(func(parent *openDirectory) error { return f.createSymlink(parent, string(data)) })
	case entryType != pb.EntryType_ENTRY_TYPE_FILE:
		return errcode.New(errcode.Other, "entry type %d is unknown to this program; upgrade fedstore", entryType)
	}
	var partial *os.File
	var err error
	if f.hasManyBlocks() && blob.IsZero(data) {
		err = f.writeHole(blockIndex)
	} else {
		partial, err = f.writeToPartial(blockIndex, data)
	}
	if err == nil {
		f.markZeroTail(blockIndex, data)
	}
	if partial != nil {
		startWriteback(partial)
	}
	return f.classifyError(err)
}

// writeToPartial returns the partial file if its writeback is due.
func (f *File) writeToPartial(blockIndex uint64, data []byte) (*os.File, error) {
	// The kernel serializes the writes of a file too, but its waiters spin.
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if err := f.openPartial(); err != nil {
		return nil, err
	}
	f.preallocateRegion(blockIndex)
	_, err := f.partial.WriteAt(data, int64(blockIndex)*content.BlockSize)
	f.writtenBlockCount++
	if err != nil || f.writtenBlockCount%writebackBlockCount != 0 {
		return nil, err
	}
	return f.partial, nil
}

func getRegionIndex(blockIndex uint64) uint64 { return blockIndex * content.BlockSize / regionSize }

// startRegion records whether the region of blockIndex is preallocated, unless it has had a block before.
func (f *File) startRegion(blockIndex uint64, isPreallocated bool) (isFirstBlock bool) {
	if _, isStarted := f.preallocatedRegions[getRegionIndex(blockIndex)]; isStarted {
		return false
	}
	if f.preallocatedRegions == nil {
		f.preallocatedRegions = map[uint64]bool{}
	}
	f.preallocatedRegions[getRegionIndex(blockIndex)] = isPreallocated
	return true
}

// preallocateRegion reserves disk space for the region of blockIndex at its first write.
func (f *File) preallocateRegion(blockIndex uint64) {
	if f.hasManyBlocks() && f.startRegion(blockIndex, true) {
		offset := getRegionIndex(blockIndex) * regionSize
		preallocateSpace(f.partial, int64(offset), int64(min(regionSize, f.version.GetSize()-offset)))
	}
}

// writeHole leaves a block unwritten, and frees the space that may have been reserved for it.
func (f *File) writeHole(blockIndex uint64) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.hasHoles = true
	f.startRegion(blockIndex, false)
	if !f.preallocatedRegions[getRegionIndex(blockIndex)] && !f.isResumed {
		return nil
	}
	// ext4 punches no hole beyond the end of a file.
	if err := f.extendPartial(); err != nil {
		return err
	}
	punchHole(f.partial, int64(blockIndex)*content.BlockSize, content.BlockSize)
	return nil
}

// extendPartial gives the partial file its final size, if its last blocks may be holes.
func (f *File) extendPartial() error {
	if !f.hasHoles || f.isExtended {
		return nil
	}
	if err := f.openPartial(); err != nil {
		return err
	}
	err := f.partial.Truncate(int64(f.version.GetSize()))
	f.isExtended = err == nil
	return err
}

func (f *File) createSymlink(parent *openDirectory, target string) error {
	name := f.getName()
	if f.replace {
		name = f.newPrivateName()
	}
	if err := parent.root.Symlink(target, name); err != nil {
		return err
	}
	err := f.tree.acceptRefusal(parent.setSymlinkTime(name, f.getModificationTime()), f.path, parent.handle, 0)
	if err == nil && f.replace {
		err = f.renameToFinalName(parent, name)
	}
	if err != nil {
		_ = parent.root.Remove(name)
		return err
	}
	f.tree.syncer.addSymlink(parent)
	return nil
}

// Commit verifies a resumed file, after every block has been written or reported present. The file
// then gets its final name in the background; Wait returns the result.
func (f *File) Commit(ctx context.Context) error {
	if f.version.GetType() == pb.EntryType_ENTRY_TYPE_SYMLINK {
		f.finishFile(nil)
		return nil
	}
	if err := f.extendPartial(); err != nil {
		return f.classifyError(err)
	}
	if f.isResumed || f.hasReusedBlocks {
		if err := f.openPartial(); err != nil {
			return err
		}
		isCorrect, err := f.matchesStoredHash(ctx, f.partial)
		if err != nil && ctx.Err() != nil {
			return err
		}
		if !isCorrect {
			f.Discard()
			return f.classifyError(cmp.Or(err, ErrResumeMismatch))
		}
	}
	err := f.withParent(func(parent *openDirectory) error {
		if err := f.verifyReplaced(ctx, parent); err != nil {
			return err
		}
		return f.finishAttributes(parent)
	})
	if err != nil {
		if !IsFull(err) && ctx.Err() == nil {
			f.Discard()
		}
		return err
	}
	f.recordIntent()
	f.removeMarkers()
	partial, name := f.partial, f.partialName
	f.partial, f.partialName, f.isResumed = nil, "", false
	f.countOpenPartial(-1)
	f.syncs.Add(1)
	isPublished := false
	f.tree.syncer.addItem(&syncItem{
		file: partial, device: f.device, isUnnamed: name == "",
		publish: func() error {
			err := f.syncIntent()
			if err == nil {
				err = f.withParent(func(parent *openDirectory) error { return f.publishPartial(parent, partial, &name) })
			}
			isPublished = err == nil
			return err
		},
		finish: func(err error) {
			defer f.syncs.Done()
			// After a failed writeback, the page cache has bytes that the disk lacks.
			if !isPublished && (!errors.Is(err, ErrContended) && !IsFull(err) || name != f.getSharedName()) {
				f.removePartial(name)
			}
			f.finishFile(f.classifyError(err))
		},
	})
	return nil
}

func (f *File) finishFile(err error) {
	if f.syncErr = err; err != nil {
		return
	}
	if !f.IsPresent || f.IsOwn {
		f.tree.writeLog.addEntry(writtenFile, f.path, f.version.GetSize(), f.getModificationTime())
	}
	if f.tree.Mirror != nil {
		f.recordInMirror()
	}
	f.reportDurable(f)
}

// Wait returns once a file that is present or committed is on the disk under its final name. The
// directory entry is on the disk once the Root has been closed.
func (f *File) Wait() error {
	f.tree.syncer.requestFlush()
	f.syncs.Wait()
	return f.syncErr
}
