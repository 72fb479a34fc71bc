package destination

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
)

const (
	ownerBits, ownerReadBit fs.FileMode = 0o700, 0o400
	// maxModeRetryCount bounds how often one operation makes a directory writable. Another fetch that
	// finishes the directory makes it read-only again.
	maxModeRetryCount = 3
)

// Directory is a directory of a listing. It is created with the first entry that is written to it,
// and gets its final mode and mtime after the last.
type Directory struct {
	tree *Tree
	// parent is nil for the output directory, whose path is ".".
	parent *Directory
	path   string
	// version is nil if the listing has no entry for the directory.
	version *pb.FileVersion
	// isArchived is set by MarkArchived.
	isArchived bool
	// archivedMtimeNanos is set by SetArchivedMtime.
	archivedMtimeNanos *int64
	// clearedChildBits are cleared in the modes of the directory's own entries.
	clearedChildBits fs.FileMode
	// clearedNewChildBits are cleared too, but an existing entry keeps them.
	clearedNewChildBits fs.FileMode
	// clearedNewDescendantBits are the clearedNewChildBits that existing subdirectories take over.
	clearedNewDescendantBits fs.FileMode
	// referenceCount counts the unfinished entries, and the listing until it has passed the directory.
	referenceCount atomic.Int64
	// listedNames and hasFiles are written by the listing, and read when the directory is finished.
	listedNames []listedName
	hasFiles    bool
	storedNames storedNames
	// An output directory with both of these keeps its attributes. The sweep sets the second.
	mayHaveOtherUses, hasUnlistedEntries bool

	mutex sync.Mutex
	// isRestricted is set once the mode gives other users no more access than version does.
	isCreated, isRestricted, hasFailure bool
	// isNew is set if this Tree has created the directory. isCreated also covers earlier ones, and a mirror's.
	isNew bool
	// restore is set when the directory is first opened.
	restore *restoreState
	// resumablePartials holds the names of the partial files of failed entries.
	resumablePartials map[string]bool
}

// openMode selects what an operation may change to reach a directory.
type openMode int

const (
	openReadOnly openMode = iota
	// openExisting makes a read-only directory writable when necessary.
	openExisting
	openOrCreate
)

// withOpen calls use with the open directory, and again if it failed for lack of write permission.
func (d *Directory) withOpen(mode openMode, use func(*openDirectory) error) error {
	open := d.tree.top
	if d.parent != nil {
		if open = d.tree.retainDirectory(d, nil); open == nil {
			err := d.parent.withOpen(mode, func(parent *openDirectory) (err error) {
				open, err = d.openInParent(parent, mode)
				return err
			})
			if err != nil {
				return err
			}
			open = d.tree.retainDirectory(d, open)
		}
		defer d.tree.releaseDirectory(open)
	}
	for retryCount := 0; ; retryCount++ {
		err := use(open)
		canRetry := mode != openReadOnly && d.version != nil && retryCount < maxModeRetryCount
		if !errors.Is(err, fs.ErrPermission) || !canRetry || open.changeMode(addOwnerBits) != nil {
			return err
		}
	}
}

func (d *Directory) openInParent(parent *openDirectory, mode openMode) (*openDirectory, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	info, err := d.findOrCreate(parent, mode)
	if err == nil && !info.IsDir() && mode != openReadOnly {
		if err = d.removeObstruction(parent, info, mode); err == nil {
			info, err = d.findOrCreate(parent, mode)
		}
	}
	if err != nil {
		return nil, err
	}
	if !info.IsDir() {
		return nil, ErrContended
	}
	if d.restore == nil {
		if d.restore, err = d.inspectRestore(parent); err != nil {
			return nil, err
		}
	}
	openChild := parent.openChild
	if mode != openReadOnly && d.version != nil {
		openChild = parent.openChildAsOwner
	}
	open, err := openChild(info)
	if err != nil || d.isRestricted {
		return open, err
	}
	d.isCreated = d.isCreated || d.tree.writeLog.hasEntry(createdDirectory, d.path, 0, time.Time{}) ||
		d.tree.Mirror.ownsDirectory(d.path)
	allowedBits := fs.FileMode(d.version.GetMode()) &^ d.parent.clearedChildBits
	if d.isCreated {
		allowedBits = d.getIndexedMode()
	}
	forbiddenBits := (otherReadBits | otherSearchBits) &^ allowedBits
	if err := d.tree.acceptRefusal(d.restrictMode(open), d.path, open.handle, forbiddenBits); err != nil {
		open.closeDirectory()
		return nil, fmt.Errorf("restrict directory %q to mode %04o: %w", d.path, d.version.GetMode(), err)
	}
	if !d.isCreated {
		d.restrictNewDescendants(open.handle, d.version, d.parent.clearedNewDescendantBits)
	}
	d.isRestricted = true
	d.tree.Mirror.recordDirectory(d.path, false)
	d.tree.writeLog.addEntry(openedDirectory, d.path, 0, time.Time{})
	return open, nil
}

// findOrCreate returns what is at the directory's name. It requires d.mutex.
func (d *Directory) findOrCreate(parent *openDirectory, mode openMode) (fs.FileInfo, error) {
	name := path.Base(d.path)
	if mode == openOrCreate && !d.isRestricted {
		creationMode := fs.ModePerm &^ d.parent.clearedChildBits &^ d.parent.clearedNewChildBits
		if d.version != nil {
			creationMode = addOwnerBits(d.getIndexedMode())
		}
		if err := d.tree.Mirror.claimDirectory(parent, d.path); err != nil {
			return nil, err
		}
		if d.isArchived {
			if err := d.writeMarker(parent); err != nil {
				return nil, err
			}
		}
		if err := parent.root.Mkdir(name, creationMode); err == nil {
			d.isCreated, d.isNew = true, true
			d.tree.writeLog.addEntry(createdDirectory, d.path, 0, time.Time{})
		} else if !errors.Is(err, fs.ErrExist) {
			return nil, err
		}
	}
	return parent.root.Lstat(name)
}

// removeObstruction removes the file or link at the directory's name, if it may. Until an entry is
// written, it keeps a file that this fetch did not write, and reports the directory as absent.
func (d *Directory) removeObstruction(parent *openDirectory, info fs.FileInfo, mode openMode) error {
	if d.tree.Mirror != nil && mode != openOrCreate {
		return fs.ErrNotExist // It may be the source of a local copy.
	}
	if isRemoved, err := d.tree.removeOwnEntry(parent, d.path, nil); isRemoved || err != nil {
		return err
	}
	if !d.tree.options.Overwrite {
		return errcode.New(errcode.Conflict, "%q in the output directory is %s, not a directory; --overwrite replaces it",
			d.path, describeType(info))
	}
	if err := d.parent.checkStoredName(parent, info.Name()); err != nil {
		return err
	}
	if mode != openOrCreate {
		return fs.ErrNotExist
	}
	err := parent.removeNonDirectory(info.Name())
	if err == nil && d.tree.Mirror != nil {
		d.tree.Mirror.deletedCount.Add(1)
	}
	return ignoreError(err, fs.ErrNotExist)
}

// getChildMode returns the mode for an entry of d. It drops the setuid, setgid and sticky bits.
func (d *Directory) getChildMode(version *pb.FileVersion) fs.FileMode {
	return fs.FileMode(version.GetMode()) & fs.ModePerm &^ d.tree.umask &^ d.clearedChildBits &^ d.clearedNewChildBits
}

// getExistingChildMode is getChildMode for the entry open, with mode current, that the fetch has not created.
func (d *Directory) getExistingChildMode(version *pb.FileVersion, open *os.File, current fs.FileMode) fs.FileMode {
	keptBits := current & d.clearedNewChildBits & fs.FileMode(version.GetMode()) &^ d.tree.umask &^ d.clearedChildBits
	if d.isCopy() {
		return d.getChildMode(version) | keptBits
	}
	return keepACLMask(open, current, d.getChildMode(version)|keptBits)
}

func (d *Directory) isCopy() bool {
	return d.tree.treeOptions.IsCopy != nil && d.tree.treeOptions.IsCopy(d.path)
}

// keepsACLMask is false for a copy, and for an output directory that is a mirror or was empty, whose ACL may only be inherited.
func (d *Directory) keepsACLMask() bool {
	return (d.parent != nil || d.tree.Mirror == nil && !d.tree.wasEmpty) && !d.isCopy()
}

func (d *Directory) getIndexedMode() fs.FileMode {
	if d.parent == nil {
		return fs.FileMode(d.version.GetMode()) & fs.ModePerm &^ d.tree.umask
	}
	return d.parent.getChildMode(d.version)
}

// restrictMode removes the access of other users that the version does not give, before any entry is
// written. A new directory gets their final bits, so that a resumed fetch never has to add any.
func (d *Directory) restrictMode(open *openDirectory) error {
	if d.version == nil {
		return nil
	}
	return open.changeMode(func(current fs.FileMode) fs.FileMode {
		if d.isCreated {
			return addOwnerBits(d.getIndexedMode())
		}
		allowedBits := addOwnerBits(fs.FileMode(d.version.GetMode()))
		if d.parent != nil {
			allowedBits &^= d.parent.clearedChildBits
		}
		if d.keepsACLMask() {
			allowedBits = keepACLMask(open.handle, current, allowedBits)
		}
		return current & allowedBits
	})
}

// Release ends one use of AddEntry. The last one finishes the directory, and then its parent.
func (d *Directory) Release() {
	for ; d != nil && d.referenceCount.Add(-1) == 0 && d.tree.ctx.Err() == nil; d = d.parent {
		mode := openOrCreate
		if d.version == nil {
			mode = openExisting
		}
		isOpen := false
		err := d.withOpen(mode, func(open *openDirectory) error {
			isOpen = true
			return d.finishDirectory(open)
		})
		// The entries of an unlisted directory have reported why it cannot be opened.
		if err != nil && (isOpen || d.version != nil) {
			d.tree.treeOptions.ReportFailure([]byte(d.path), err)
		}
		if err != nil && d.parent != nil {
			d.parent.recordFailure(d.getMarkerName())
		}
		d.listedNames = nil
		d.storedNames.clearNames()
	}
}

// recordFailure records that an entry of d has failed, and keeps partialNames.
func (d *Directory) recordFailure(partialNames ...string) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.hasFailure = true
	if d.resumablePartials == nil {
		d.resumablePartials = map[string]bool{}
	}
	for _, name := range partialNames {
		d.resumablePartials[name] = true
	}
}

func (d *Directory) finishDirectory(open *openDirectory) error {
	if d.parent == nil {
		d.tree.endReceipts(true)
	}
	if err := d.checkDistinctNames(open); err != nil {
		return err
	}
	hasMarker := d.restore != nil && d.restore.hasMarker
	if d.restore != nil {
		d.version = d.restore.version
	}
	if err := d.sweepDirectory(open); err != nil {
		return err
	}
	handle, err := open.root.Open(".")
	if err != nil {
		return err
	}
	if d.version != nil {
		// Another user's directory keeps its attributes. openInParent has checked its mode.
		err = d.tree.acceptRefusal(d.setAttributes(open), d.path, open.handle, 0)
	}
	if err == nil && hasMarker {
		err = d.parent.withOpen(openExisting, d.removeMarker)
	}
	d.tree.syncDirectory(d.path, handle, getDevice(open.info))
	if d.parent == nil {
		for _, ancestor := range d.tree.openAncestors() {
			d.tree.syncDirectory(d.path, ancestor, getDevice(open.info))
		}
	}
	return err
}

// setAttributes sets the final mtime and mode. Only Overwrite gives other users more access to a
// directory that existed, and never to the output directory.
func (d *Directory) setAttributes(open *openDirectory) error {
	if d.mayHaveOtherUses && d.hasUnlistedEntries {
		return open.changeMode(func(current fs.FileMode) fs.FileMode { return current & open.info.Mode().Perm() })
	}
	info, err := open.handle.Stat()
	if err != nil {
		return err
	}
	if expected := time.Unix(0, d.version.GetMtimeNs()); !info.ModTime().Equal(expected) {
		if err := open.setTime(expected); err != nil {
			return err
		}
	}
	mode := d.getIndexedMode()
	if mode != info.Mode().Perm() && !d.isCreated {
		if d.canWidenMode() {
			mode = d.parent.getExistingChildMode(d.version, open.handle, info.Mode())
		} else {
			mode = mode&ownerBits | info.Mode().Perm()&^ownerBits
		}
	}
	if mode == info.Mode().Perm() {
		return nil
	}
	return open.setMode(info.Mode()&^fs.ModePerm | mode)
}

// canWidenMode is false after a failure, which may leave an entry that only the directory's mode hides.
func (d *Directory) canWidenMode() bool {
	return d.tree.options.Overwrite && d.parent != nil && !d.hasFailure && d.checkStoredPath() == nil
}
