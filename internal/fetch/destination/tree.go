package destination

import (
	"context"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
)

// TreeOptions describe a listing. The callbacks are concurrent.
type TreeOptions struct {
	// Path is the listed file or subtree, and empty for the whole output directory.
	Path []byte
	// IsFiltered is set if the listing omits entries beneath Path.
	IsFiltered bool
	// IsCopy, if set, reports whether a directory is outside every published one. The index cannot tell a directory that is
	// shared only by an ACL from a restricted one, so only a copy loses the masks of its ACLs.
	IsCopy func(directoryPath string) bool
	// ReportFailure is called for each directory that fails.
	ReportFailure func(path []byte, err error)
	// ReportWarning, if set, is called for the first entry that is written although its attributes cannot be set.
	ReportWarning func(path []byte, err error)
	// ReportLeftover, if set, is called for each entry beneath Path that the listing lacks, except
	// directly in the output directory.
	ReportLeftover func(path []byte)
	// IsSourceDirectory, if set, selects the unlisted names in the output directory that are leftovers nevertheless.
	IsSourceDirectory func(name string) (bool, error)
}

// Tree is the state of one listing. It keeps only the directories that have unfinished entries.
// AddEntry and EndListing must be called by one goroutine.
type Tree struct {
	*Root
	ctx         context.Context
	treeOptions TreeOptions
	topNode     *Directory
	// stack holds the directories in which the listing may still have entries.
	stack []*Directory
	// failedDirectories has, by path, the arguments of AddFailedEntry that are directories.
	failedDirectories map[string]*pb.FileVersion
	// syncs counts the directories that the syncer holds.
	syncs              sync.WaitGroup
	hasReportedRefusal atomic.Bool
}

// NewTree starts a listing, after the previous Tree has been closed. Once ctx has ended, no directory
// is finished.
func (r *Root) NewTree(ctx context.Context, options TreeOptions) *Tree {
	r.isExclusive.Store(r.wasEmpty && !r.hasTree)
	r.hasTree, r.receipts.isRetained = true, false
	r.writeLog.beginListing()
	if r.Mirror != nil {
		r.Mirror.beginListing()
	}
	t := &Tree{Root: r, ctx: ctx, treeOptions: options, failedDirectories: map[string]*pb.FileVersion{}}
	t.topNode = &Directory{tree: t, path: ".", isCreated: r.wasAbsent}
	t.topNode.referenceCount.Store(1)
	t.stack = []*Directory{t.topNode}
	return t
}

// IsDirectory reports whether version is a directory, with or without entries.
func IsDirectory(version *pb.FileVersion) bool {
	entryType := version.GetType()
	return entryType == pb.EntryType_ENTRY_TYPE_DIRECTORY || entryType == pb.EntryType_ENTRY_TYPE_PARENT_DIRECTORY
}

// AddEntry records the listing's next entry in path order. It returns the entry itself for a directory,
// and otherwise its parent. The caller calls Release on the result when the entry is finished.
func (t *Tree) AddEntry(entryPath []byte, version *pb.FileVersion) (*Directory, error) {
	if len(entryPath) == 0 && IsDirectory(version) {
		t.adoptTop(version)
		t.topNode.referenceCount.Add(1)
		return t.topNode, nil
	}
	if err := validatePath(entryPath); err != nil {
		return nil, err
	}
	if err := t.Mirror.MarkListed(entryPath); err != nil {
		return nil, err
	}
	text := string(entryPath)
	// The entries of directory "a" end before "a0", and "a.b" may precede them.
	for len(t.stack) > 1 && text >= t.stack[len(t.stack)-1].path+"0" {
		t.popDirectory()
	}
	var directory *Directory
	if IsDirectory(version) {
		directory = t.findDirectory(text, version)
	} else {
		directory = t.findDirectory(path.Dir(text), nil)
		directory.addListedName(path.Base(text))
		directory.hasFiles = true
	}
	directory.referenceCount.Add(1)
	return directory, nil
}

// AddFailedEntry is AddEntry for an entry that cannot be fetched. A directory is created, with its own attributes,
// only if the listing has entries beneath it.
func (t *Tree) AddFailedEntry(entryPath []byte, version *pb.FileVersion) {
	if IsDirectory(version) {
		t.failedDirectories[string(entryPath)] = version
	}
}

// validatePath refuses a path that could leave the output directory. It comes from the index, so
// its error is no usage error.
func validatePath(entryPath []byte) error {
	if err := names.ValidateTargetPath(entryPath); err != nil {
		return errcode.New(errcode.Other, "%w", err)
	}
	if filepath.Separator != '/' && (strings.ContainsAny(string(entryPath), `\:`) || !filepath.IsLocal(string(entryPath))) {
		return errcode.New(errcode.Other, "path %q is not valid on this operating system", entryPath)
	}
	return nil
}

// findDirectory returns the directory at directoryPath, which it pushes with version if it is new.
func (t *Tree) findDirectory(directoryPath string, version *pb.FileVersion) *Directory {
	for _, directory := range slices.Backward(t.stack) {
		if directory.path == directoryPath {
			return directory
		}
	}
	if version == nil {
		version = t.failedDirectories[directoryPath]
	}
	parent := t.findDirectory(path.Dir(directoryPath), nil)
	parent.addListedName(path.Base(directoryPath))
	_ = t.Mirror.MarkListed([]byte(directoryPath)) // AddEntry has accepted a path beneath it.
	t.Mirror.claimListedDirectory(directoryPath)
	parent.referenceCount.Add(1)
	directory := &Directory{tree: t, parent: parent, path: directoryPath, version: version}
	directory.referenceCount.Store(1)
	t.stack = append(t.stack, directory)
	return directory
}

func (t *Tree) popDirectory() {
	last := t.stack[len(t.stack)-1]
	t.stack = t.stack[:len(t.stack)-1]
	last.Release()
}

// adoptTop applies the version of a collection's root to the output directory, unless that has other
// uses. It then keeps its attributes, and its entries lose the access that the root did not give.
func (t *Tree) adoptTop(version *pb.FileVersion) {
	// A concurrent fetch restricts the mode before it writes, so the mode is read after wasEmpty.
	top, current := t.topNode, t.top.info.Mode()
	if info, err := t.top.handle.Stat(); err == nil {
		current = info.Mode()
	}
	isSearchableByACL := current&^fs.FileMode(version.GetMode())&0o010 != 0 && readACL(t.top.handle).IsExtended
	if top.keepsACLMask() {
		defer top.restrictNewDescendants(t.top.handle, version, 0) // It needs the mode after restrictMode.
		current = getEffectiveMode(t.top.handle, current)
		if isSearchableByACL {
			top.clearedNewChildBits = 0o070
		}
	}
	top.version = version
	isReplaced := t.options.Overwrite && len(t.treeOptions.Path) == 0 && !t.treeOptions.IsFiltered
	isDedicated := t.wasEmpty || isReplaced || addOwnerBits(current.Perm()) == addOwnerBits(top.getIndexedMode())
	top.mayHaveOtherUses = !t.wasEmpty && !isReplaced
	if isDedicated && current&fs.ModeSticky == 0 && top.restrictMode(t.top) == nil {
		if info, err := t.top.handle.Stat(); err == nil && info.Mode()&0o010 == 0 {
			top.clearedNewChildBits = 0
		}
		return
	}
	top.version = nil
	// An entry without an ACL gives the named users its permissions for others.
	if isSearchableByACL && !top.keepsACLMask() && version.GetMode()&0o001 == 0 {
		top.clearedChildBits = 0o007
	}
	for _, class := range []fs.FileMode{0o070, 0o007} {
		if current&^fs.FileMode(version.GetMode())&class&0o011 != 0 {
			top.clearedChildBits |= class
		}
	}
}

// IsExclusive reports whether the output directory was empty, and no other fetch has been noticed in it.
func (t *Tree) IsExclusive() bool { return t.isExclusive.Load() }

// EndListing records that the listing is complete.
func (t *Tree) EndListing() {
	for len(t.stack) > 0 {
		t.popDirectory()
	}
}

// Close waits until the finished directories are on the disk, or have been reported as failed.
func (t *Tree) Close() {
	t.endReceipts(false)
	t.syncer.requestFlush()
	t.syncs.Wait()
}

// syncDirectory takes ownership of handle.
func (t *Tree) syncDirectory(directoryPath string, handle *os.File, device uint64) {
	t.syncs.Add(1)
	t.syncer.addItem(&syncItem{file: handle, device: device, isDirectory: true, finish: func(err error) {
		defer t.syncs.Done()
		if err != nil {
			t.treeOptions.ReportFailure([]byte(directoryPath), err)
		}
	}})
}
