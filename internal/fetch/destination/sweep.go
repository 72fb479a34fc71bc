package destination

import (
	"cmp"
	"errors"
	"hash/maphash"
	"io/fs"
	"os"
	"path"
	"slices"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/names"
)

// writeKind says what a Tree did at a path.
type writeKind int

const (
	writtenFile writeKind = iota
	createdDirectory
	openedDirectory
)

var fingerprintSeed = maphash.MakeSeed()

// writeLog holds a fingerprint of each entry that a Root has written. A file's includes its size and
// mtime, so a modified file is not recognized. A nil writeLog records nothing.
type writeLog struct {
	// earlier is from the closed Trees, in ascending order.
	earlier []uint64

	mutex   sync.Mutex
	current []uint64
}

func getFingerprint(kind writeKind, entryPath string, size uint64, modificationTime time.Time) uint64 {
	type fields struct {
		kind    writeKind
		path    string
		size    uint64
		seconds int64
	}
	// Some file systems store no fraction of a second.
	return maphash.Comparable(fingerprintSeed, fields{kind, entryPath, size, modificationTime.Unix()})
}

func (l *writeLog) beginListing() {
	if l != nil {
		l.earlier, l.current = append(l.earlier, l.current...), nil
		slices.Sort(l.earlier)
	}
}

func (l *writeLog) addEntry(kind writeKind, entryPath string, size uint64, modificationTime time.Time) {
	if l != nil {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.current = append(l.current, getFingerprint(kind, entryPath, size, modificationTime))
	}
}

func (l *writeLog) hasEarlierEntries() bool { return l != nil && len(l.earlier) > 0 }

// hasEntry considers only the closed Trees.
func (l *writeLog) hasEntry(kind writeKind, entryPath string, size uint64, modificationTime time.Time) bool {
	if !l.hasEarlierEntries() {
		return false
	}
	_, isFound := slices.BinarySearch(l.earlier, getFingerprint(kind, entryPath, size, modificationTime))
	return isFound
}

func (l *writeLog) hasFile(entryPath string, info fs.FileInfo) bool {
	return l.hasEntry(writtenFile, entryPath, uint64(info.Size()), info.ModTime())
}

// sweepDirectory removes stale temporary files and what an earlier Tree wrote for entries that are no
// longer listed, and reports the other unlisted entries.
func (d *Directory) sweepDirectory(open *openDirectory) error {
	options, isTop := d.tree.treeOptions, d.parent == nil
	isInScope := names.IsWithin([]byte(d.path), options.Path)
	isComplete := isInScope && !options.IsFiltered
	removesOwnEntries := isComplete || isInScope && d.tree.writeLog.hasEarlierEntries()
	if !isComplete {
		options.ReportLeftover = nil
	}
	if d.tree.isExclusive.Load() || !removesOwnEntries && !d.hasFiles && !isTop {
		return nil
	}
	slices.SortFunc(d.listedNames, func(a, b listedName) int { return cmp.Compare(a.hash, b.hash) })
	isListed := func(hash uint64) bool {
		_, isFound := slices.BinarySearchFunc(d.listedNames, hash, func(name listedName, hash uint64) int {
			return cmp.Compare(name.hash, hash)
		})
		return isFound
	}
	return open.visitNames(func(name string) error {
		if isListed(xxhash.Sum64String(name)) || d.resumablePartials[name] {
			return nil
		}
		if nameHash, isTemporary := parseTemporaryName(name); isTemporary {
			isObsolete := isListed(nameHash) || path.Ext(name) == lockSuffix
			if isObsolete || isComplete {
				// A directory that cannot be made writable is another user's.
				remove := func(open *openDirectory) error { return open.removeStaleFile(name, isObsolete) }
				return ignoreError(d.withOpen(openExisting, remove), fs.ErrPermission)
			}
			return nil
		}
		entryPath := path.Join(d.path, name)
		d.hasUnlistedEntries = true
		if !removesOwnEntries || d.tree.Mirror != nil { // A mirror removes its entries after the last transfer.
			return nil
		}
		if isTop && !d.tree.writeLog.hasEntry(openedDirectory, entryPath, 0, time.Time{}) {
			if options.IsSourceDirectory == nil {
				return nil
			}
			if isLeftover, err := options.IsSourceDirectory(name); !isLeftover {
				return err
			}
		}
		_, err := d.tree.removeOwnEntry(open, entryPath, options.ReportLeftover)
		return err
	})
}

// removeStaleFile removes a temporary file unless it is locked. Where locks do not work, it removes
// only an obsolete one, whose writer would find the final file in place.
func (d *openDirectory) removeStaleFile(name string, isObsolete bool) error {
	file, err := d.openName(name, os.O_RDONLY)
	if err != nil {
		return nil //nolint:nilerr // The file is gone, or is another user's.
	}
	defer file.Close()
	if state := tryLock(file, sharedLock); state == lockBusy || state == lockUnsupported && !isObsolete {
		return nil
	}
	return ignoreError(d.root.Remove(name), fs.ErrNotExist)
}

// removal selects the entries that removeEntry removes.
type removal struct {
	// isEntered selects the directories whose entries are considered.
	isEntered func(entryPath string) bool
	isRemoved func(parent *openDirectory, entryPath string, info fs.FileInfo) bool
	// reportKept, if set, is called for each remaining entry that is not entered.
	reportKept func(path []byte)
}

// removeOwnEntry removes the unmodified entries at and beneath entryPath that an earlier Tree wrote.
func (t *Tree) removeOwnEntry(parent *openDirectory, entryPath string, reportKept func([]byte)) (isRemoved bool, _ error) {
	if t.Mirror != nil {
		return parent.removeEntry(entryPath, t.Mirror.newRemoval(t.ctx))
	}
	if !t.writeLog.hasEarlierEntries() && reportKept == nil {
		return false, nil
	}
	return parent.removeEntry(entryPath, &removal{
		isEntered: func(entryPath string) bool { return t.writeLog.hasEntry(openedDirectory, entryPath, 0, time.Time{}) },
		isRemoved: func(_ *openDirectory, entryPath string, info fs.FileInfo) bool {
			if info.IsDir() {
				return t.writeLog.hasEntry(createdDirectory, entryPath, 0, time.Time{})
			}
			_, isTemporary := parseTemporaryName(info.Name())
			return isTemporary || t.writeLog.hasFile(entryPath, info)
		},
		reportKept: reportKept,
	})
}

// removeEmptySubtree removes the directory at entryPath unless a file is beneath it. Such a file may be the
// user's only copy, and the source, which may be another user's, must not be able to erase it.
func (d *openDirectory) removeEmptySubtree(entryPath string) error {
	keptPath := ""
	_, err := d.removeEntry(entryPath, &removal{
		isEntered: func(string) bool { return keptPath == "" },
		isRemoved: func(_ *openDirectory, path string, info fs.FileInfo) bool {
			// Another fetch may have replaced the directory already.
			if !info.IsDir() && path != entryPath {
				keptPath = path
			}
			return info.IsDir() && keptPath == ""
		},
	})
	if err == nil && keptPath != "" {
		return newOccupiedDirectoryError(keptPath)
	}
	return err
}

func newOccupiedDirectoryError(filePath string) error {
	return errcode.New(errcode.Conflict,
		"a directory that holds %q is at this path of the output directory; move or remove it", filePath)
}

// requireEmptySubtree fails as removeEmptySubtree would for a file beneath entryPath, a child directory of d, but
// changes nothing. It ignores what it cannot read.
func (d *openDirectory) requireEmptySubtree(entryPath string, info fs.FileInfo) (occupiedErr error) {
	child, err := d.openChild(info)
	if err != nil {
		return nil //nolint:nilerr // The caller reports a conflict in any case.
	}
	defer child.closeDirectory()
	_ = child.visitNames(func(name string) error {
		if childInfo, err := child.root.Lstat(name); err == nil && childInfo.IsDir() {
			occupiedErr = child.requireEmptySubtree(path.Join(entryPath, name), childInfo)
		} else if err == nil {
			occupiedErr = newOccupiedDirectoryError(path.Join(entryPath, name))
		}
		return occupiedErr
	})
	return occupiedErr
}

// removeEntry reports whether nothing remains at entryPath, a child of d. It follows no link, and
// enters no other file system.
func (d *openDirectory) removeEntry(entryPath string, selected *removal) (isRemoved bool, _ error) {
	info, err := d.root.Lstat(path.Base(entryPath))
	if err != nil {
		return errors.Is(err, fs.ErrNotExist), ignoreError(err, fs.ErrNotExist)
	}
	isRemoved = selected.isRemoved(d, entryPath, info)
	keptCount := 0
	if info.IsDir() && selected.isEntered(entryPath) {
		if getDevice(info) != getDevice(d.info) {
			return false, errcode.New(errcode.Conflict, "%q in the output directory is a mount point", entryPath)
		}
		if keptCount, err = d.removeChildren(entryPath, info, selected); err != nil {
			return false, ignoreError(err, fs.ErrNotExist)
		}
	}
	if isRemoved && keptCount == 0 {
		return true, ignoreError(d.root.Remove(info.Name()), fs.ErrNotExist)
	}
	if keptCount == 0 && selected.reportKept != nil {
		selected.reportKept([]byte(entryPath))
	}
	return false, nil
}

func (d *openDirectory) removeChildren(entryPath string, info fs.FileInfo, selected *removal) (keptCount int, _ error) {
	child, err := d.openChildAsOwner(info)
	if err != nil {
		return 0, err
	}
	defer child.closeDirectory()
	// The removal of an entry reports a directory that stays read-only.
	_ = child.changeMode(addOwnerBits)
	defer func() { _ = child.changeMode(func(fs.FileMode) fs.FileMode { return info.Mode().Perm() }) }()
	err = child.visitNames(func(name string) error {
		isRemoved, err := child.removeEntry(path.Join(entryPath, name), selected)
		if !isRemoved {
			keptCount++
		}
		return err
	})
	return keptCount, err
}
