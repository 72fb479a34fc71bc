package destination

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"path"
	"slices"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/format/content"
)

// removalBatchSize bounds the paths of files that are sorted at a time.
const removalBatchSize = 1 << 16

var errUnconfirmedAbsence = errors.New("kept until a scan confirms that the source no longer has it")

var errReplacedVersion = errors.New("kept: it is archived, but not shared, because its original was overwritten before its deletion")

// GetDeletedCount returns the number of files and symbolic links that m has removed.
func (m *Mirror) GetDeletedCount() uint64 { return m.deletedCount.Load() }

// IsEditConflict reports whether err, the failure of version at entryPath, only means that the reader has changed an entry
// that an earlier run has mirrored. After any other failure, an unlisted file may be the only local copy of a renamed one.
func (m *Mirror) IsEditConflict(entryPath []byte, version *pb.FileVersion, err error) bool {
	if m == nil || errcode.Get(err) != errcode.Conflict {
		return false
	}
	recorded := m.state.GetRecord(string(entryPath)).GetVersion()
	return recorded != nil && !IsDirectory(recorded) && (hasEqualContent(recorded, version) || m.FindContent(version) == "")
}

// KeepEarlierListings restricts RemoveUnlisted to the paths that no listing of this run has had.
func (m *Mirror) KeepEarlierListings() { m.state.KeepEarlierListings() }

// newRemoval selects the mirror's own entries, and the temporary files in its own directories.
func (m *Mirror) newRemoval(ctx context.Context) *removal {
	return &removal{
		isEntered: m.ownsDirectory,
		isRemoved: func(parent *openDirectory, entryPath string, info fs.FileInfo) bool {
			if _, isTemporary := parseTemporaryName(info.Name()); isTemporary && m.state.GetRecord(entryPath) == nil {
				return true
			}
			isOwn, _ := m.ownsEntry(ctx, parent, entryPath, info) // An entry that cannot be read stays.
			if isOwn && !info.IsDir() {
				m.deletedCount.Add(1)
			}
			return isOwn
		},
	}
}

// unlistedRemover removes entries of one directory at a time.
type unlistedRemover struct {
	*Tree
	parentPath string
	// parent is nil if it is absent or cannot be opened, and then parentErr is set.
	parent    *openDirectory
	parentErr error
	// endedPaths are the entries of parent whose records end once it has been synced.
	endedPaths []string
	spellings  spellingChecker
	// widened has the directories that widenAncestors has changed for parent, outermost first.
	widened []directoryMode
}

type directoryMode struct {
	path string
	mode fs.FileMode
}

// KeepSubtrees excludes files and subtrees from RemoveUnlisted and ScanRemovals.
func (m *Mirror) KeepSubtrees(paths [][]byte) {
	m.isKept = make(map[string]bool, len(paths))
	for _, kept := range paths {
		m.isKept[string(kept)] = true
	}
}

// KeepReplacedVersions excludes the versions with fingerprints, which it sorts, from RemoveUnlisted and ScanRemovals.
func (m *Mirror) KeepReplacedVersions(fingerprints []uint64) {
	slices.Sort(fingerprints)
	m.replacedFingerprints = fingerprints
}

func (m *Mirror) isReplacedVersion(record *pb.MirrorRecord) bool {
	if len(m.replacedFingerprints) == 0 || record.Version == nil || IsDirectory(record.Version) {
		return false
	}
	return slices.ContainsFunc([]int64{record.Version.MtimeNs, getArchivedMtime(record)}, func(mtimeNanos int64) bool {
		_, isFound := slices.BinarySearch(m.replacedFingerprints, content.GetVersionFingerprint(record.Path, mtimeNanos))
		return isFound
	})
}

// getArchivedMtime returns the mtime in nanoseconds that an archive of the record's content had at the last listing.
func getArchivedMtime(record *pb.MirrorRecord) int64 {
	return *cmp.Or(record.ArchivedMtimeNs, &record.Version.MtimeNs)
}

func (m *Mirror) isInKeptSubtree(entryPath []byte) bool {
	for ancestor := range names.WalkAncestors(entryPath) {
		if m.isKept[string(ancestor)] {
			return true
		}
	}
	return false
}

// RemoveUnlisted removes the mirror's own entries beneath the listed path that the listing lacks, and calls reportKept
// for those that the reader has changed. It follows Close.
func (t *Tree) RemoveUnlisted(reportKept func(path []byte)) error {
	r := &unlistedRemover{Tree: t, spellings: spellingChecker{top: t.top}}
	defer r.leaveParent()
	var files, directories []string
	hasKeptEntry := map[string]bool{}
	removePaths := func(paths []string) error {
		slices.Sort(paths) // That visits each directory once, and after its entries.
		for _, entryPath := range slices.Backward(paths) {
			if err := r.removePath(entryPath, reportKept); err != nil {
				return err
			}
		}
		return nil
	}
	err := t.Mirror.state.ScanUnlisted(func(record *pb.MirrorRecord) (err error) {
		switch {
		case !names.IsWithin(record.Path, t.treeOptions.Path):
		case t.Mirror.isInKeptSubtree(record.Path):
			if t.treeOptions.ReportWarning != nil && !IsDirectory(record.Version) {
				t.treeOptions.ReportWarning(record.Path, errUnconfirmedAbsence)
			}
		case t.Mirror.isReplacedVersion(record):
			t.Mirror.hasKeptReplacedVersion = true
			for ancestor := range names.WalkAncestors(record.Path) {
				hasKeptEntry[string(ancestor)] = true
			}
			if t.treeOptions.ReportWarning != nil {
				t.treeOptions.ReportWarning(record.Path, errReplacedVersion)
			}
		case IsDirectory(record.Version):
			directories = append(directories, string(record.Path))
		default:
			if files = append(files, string(record.Path)); len(files) == removalBatchSize {
				files, err = nil, removePaths(files)
			}
		}
		return err
	})
	if err != nil {
		return err
	}
	if len(t.treeOptions.Path) == 0 && len(t.Mirror.isKept) == 0 {
		t.Mirror.removesAttributeMarker.Store(true) // Every file has been compared.
	}
	directories = slices.DeleteFunc(directories, func(directory string) bool { return hasKeptEntry[directory] })
	return removePaths(append(files, directories...))
}

func (r *unlistedRemover) removePath(entryPath string, reportKept func(path []byte)) error {
	if path.Dir(entryPath) != r.parentPath {
		r.leaveParent()
		r.parentPath = path.Dir(entryPath)
		r.parent, r.parentErr = r.top.openDescendant(r.parentPath)
		if errors.Is(r.parentErr, fs.ErrPermission) {
			r.widenAncestors(entryPath)
			r.parent, r.parentErr = r.top.openDescendant(r.parentPath)
		}
	}
	r.options.Progress.ReportProgress()
	isRemoved, err := true, ignoreError(r.parentErr, fs.ErrNotExist)
	isStored := false
	if r.parent != nil {
		// On a file system that folds case, the path may lead to a listed entry.
		isStored, err = r.spellings.isStoredPath(entryPath)
	}
	if isStored {
		selected := r.Mirror.newRemoval(r.ctx)
		selected.isEntered = func(entered string) bool { return entered == entryPath && r.Mirror.ownsDirectory(entered) }
		isOwnEntry := selected.isRemoved
		selected.isRemoved = func(parent *openDirectory, candidate string, info fs.FileInfo) bool {
			_, isTemporary := parseTemporaryName(info.Name())
			// On a file system that folds case, a listed entry may be in a directory whose former name is unlisted.
			return (candidate == entryPath || isTemporary) && isOwnEntry(parent, candidate, info)
		}
		_ = r.parent.changeMode(addOwnerBits) // The removal reports a directory that stays read-only.
		isRemoved, err = r.parent.removeEntry(entryPath, selected)
	}
	if r.ctx.Err() != nil {
		return context.Cause(r.ctx)
	} else if err != nil {
		r.treeOptions.ReportFailure([]byte(entryPath), err)
		return nil
	}
	if !isRemoved {
		reportKept([]byte(entryPath))
	}
	if isRemoved || !r.Mirror.ownsDirectory(entryPath) {
		r.endedPaths = append(r.endedPaths, entryPath)
	}
	return nil
}

// widenAncestors adds the owner's bits to the mirrored directories above entryPath that lack one, until leaveParent.
func (r *unlistedRemover) widenAncestors(entryPath string) {
	for index := range len(entryPath) {
		if entryPath[index] != '/' {
			continue
		}
		ancestor := entryPath[:index]
		info, err := r.top.root.Lstat(ancestor)
		if err != nil || !info.IsDir() {
			return
		}
		if info.Mode()&ownerBits != ownerBits && IsDirectory(r.Mirror.state.GetRecord(ancestor).GetVersion()) &&
			r.top.root.Chmod(ancestor, addOwnerBits(info.Mode())) == nil {
			r.widened = append(r.widened, directoryMode{ancestor, info.Mode()})
		}
	}
}

// leaveParent gives the directory its mode and mtime back, since the listing has set those.
func (r *unlistedRemover) leaveParent() {
	var err error
	if parent := r.parent; parent != nil {
		err = errors.Join(parent.changeMode(func(fs.FileMode) fs.FileMode { return parent.info.Mode().Perm() }),
			ignoreError(parent.setTime(parent.info.ModTime()), fs.ErrPermission, errors.ErrUnsupported),
			syncDescriptor(parent.handle, true))
		parent.closeDirectory()
	}
	for _, directory := range slices.Backward(r.widened) {
		err = errors.Join(err, r.top.root.Chmod(directory.path, directory.mode))
	}
	if err != nil {
		r.treeOptions.ReportFailure([]byte(r.parentPath), err)
	} else {
		for _, ended := range r.endedPaths {
			r.Mirror.state.SetRecord(&pb.MirrorRecord{Path: []byte(ended)})
		}
	}
	r.parent, r.endedPaths, r.widened = nil, nil, nil
}
