package destination

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/watchdog"
	"github.com/fedstore/fedstore/internal/fetch/mirrorstate"
)

// MirrorPlan tells what a mirror would do, and changes nothing.
type MirrorPlan struct {
	*Mirror
	// obstructions has the results of FindObstruction, and replacedDirectories the directories at the paths of listed files.
	obstructions, replacedDirectories map[string]bool
}

// OpenMirrorPlan accepts an outputDirectory that is absent.
func OpenMirrorPlan(outputDirectory string, source mirrorstate.Source, progress *watchdog.Clock) (plan MirrorPlan, _ error) {
	plan.obstructions, plan.replacedDirectories = map[string]bool{}, map[string]bool{}
	var top *openDirectory
	root, err := os.OpenRoot(outputDirectory)
	if err == nil {
		top, err = newOpenDirectory(root)
	}
	if err = ignoreError(err, fs.ErrNotExist); err == nil {
		plan.Mirror, err = openMirror(top, source, true, progress)
	}
	if err != nil {
		if top != nil {
			top.closeDirectory()
		}
		return plan, fmt.Errorf("output directory %q: %w", outputDirectory, err)
	}
	return plan, nil
}

// Close releases the directories.
func (p MirrorPlan) Close() {
	_ = p.closeState() // Nothing was written.
	if p.top != nil {
		p.top.closeDirectory()
	}
}

// Presence says what the output directory has at the path of a file version.
type Presence int

const (
	// Absent also stands for a replaceable entry that is not a regular file.
	Absent Presence = iota
	Present
	// Outdated is a regular file that the mirror would replace.
	Outdated
)

// InspectEntry returns errcode.Conflict where the mirror would, for a file or symbolic link.
func (p MirrorPlan) InspectEntry(ctx context.Context, entryPath string, version *pb.FileVersion, overwrites bool) (presence Presence, _ error) {
	err := p.withEntry(entryPath, func(parent *openDirectory, info fs.FileInfo) error {
		if info.IsDir() {
			p.replacedDirectories[entryPath] = true
			return p.checkRemovable(ctx, parent, entryPath, info, overwrites)
		}
		known, err := p.identifyEntry(ctx, parent, entryPath, info)
		isCorrect := hasEqualContent(known.GetVersion(), version)
		if err == nil && known == nil && matchesTypeAndSize(version, info) {
			hash, hashErr := parent.hashEntry(ctx, info, p.progress)
			isCorrect, err = bytes.Equal(hash[:], version.Hash), hashErr
		}
		isOwn := known.GetIsOwn()
		if err == nil && !isCorrect && !overwrites && known.GetStamp() != 0 {
			isOwn, err = p.ownsEntry(ctx, parent, entryPath, info)
		}
		switch {
		case err != nil && !overwrites:
			return err
		case isCorrect:
			presence = Present
		case !isOwn && !overwrites:
			return newConflictError(info)
		case info.Mode().IsRegular():
			presence = Outdated
		}
		return nil
	})
	return presence, ignoreError(err, fs.ErrNotExist)
}

// checkRemovable fails if the directory of parent with info would stay, because of an entry of the reader within it.
func (p MirrorPlan) checkRemovable(ctx context.Context, parent *openDirectory, entryPath string, info fs.FileInfo, overwrites bool) error {
	if !p.ownsDirectory(entryPath) {
		if err := parent.requireEmptySubtree(entryPath, info); err != nil || overwrites {
			return err
		}
		return newConflictError(info)
	}
	directory, err := parent.openChild(info)
	if err != nil {
		return err
	}
	defer directory.closeDirectory()
	return directory.visitNames(func(name string) error {
		childPath := path.Join(entryPath, name)
		childInfo, err := directory.root.Lstat(name)
		switch _, isTemporary := parseTemporaryName(name); {
		case err != nil || isTemporary && p.state.GetRecord(childPath) == nil:
			return ignoreError(err, fs.ErrNotExist)
		case childInfo.IsDir():
			return p.checkRemovable(ctx, directory, childPath, childInfo, overwrites)
		}
		if isOwn, _ := p.ownsEntry(ctx, directory, childPath, childInfo); !isOwn { // An entry that cannot be read stays.
			return newOccupiedDirectoryError(childPath)
		}
		return nil
	})
}

// FindObstruction returns the file or symbolic link at or above directoryPath that the mirror would delete to create that
// directory, unless it has returned it before. It returns errcode.Conflict if that entry would stay.
func (p MirrorPlan) FindObstruction(ctx context.Context, directoryPath string, overwrites bool) (obstruction string, _ error) {
	err := fs.ErrNotExist
	for ancestor := directoryPath; ancestor != "." && errors.Is(err, fs.ErrNotExist); ancestor = path.Dir(ancestor) {
		err = p.withEntry(ancestor, func(parent *openDirectory, info fs.FileInfo) error {
			if info.IsDir() || p.obstructions[ancestor] {
				return nil
			}
			if !overwrites {
				if isOwn, err := p.ownsEntry(ctx, parent, ancestor, info); !isOwn {
					return cmp.Or(err, errcode.New(errcode.Conflict, "%q in the output directory is %s, not a directory", ancestor, describeType(info)))
				}
			}
			obstruction, p.obstructions[ancestor] = ancestor, true
			return nil
		})
	}
	return obstruction, ignoreError(err, fs.ErrNotExist)
}

// HasContent reports whether the output directory has the content of version at another path.
func (p MirrorPlan) HasContent(ctx context.Context, version *pb.FileVersion) (hasContent bool) {
	if sourcePath := p.FindContent(version); sourcePath != "" {
		_ = p.withEntry(sourcePath, func(parent *openDirectory, info fs.FileInfo) error {
			known, err := p.identifyEntry(ctx, parent, sourcePath, info)
			hasContent = hasEqualContent(known.GetVersion(), version)
			return err
		})
	}
	return hasContent
}

// ScanRemovals visits the unlisted files and symbolic links beneath listedPath that the mirror would delete, except the
// results of FindObstruction. After a failure, those are only the entries of directories that files replace.
func (p MirrorPlan) ScanRemovals(ctx context.Context, listedPath []byte, hasFailure bool, visit func(path []byte) error) error {
	return p.state.ScanUnlisted(func(record *pb.MirrorRecord) error {
		isRemoved := !hasFailure && names.IsWithin(record.Path, listedPath) && !p.isInKeptSubtree(record.Path) && !p.isReplacedVersion(record)
		for ancestor := range names.WalkAncestors(record.Path) {
			isRemoved = isRemoved || p.replacedDirectories[string(ancestor)]
		}
		if !isRemoved || p.obstructions[string(record.Path)] {
			return nil
		}
		return ignoreError(p.withEntry(string(record.Path), func(parent *openDirectory, info fs.FileInfo) error {
			if isOwn, _ := p.ownsEntry(ctx, parent, string(record.Path), info); isOwn && !info.IsDir() {
				return visit(record.Path)
			}
			return context.Cause(ctx)
		}), fs.ErrNotExist)
	})
}
