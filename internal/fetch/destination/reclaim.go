package destination

import (
	"context"
	"io/fs"
	"path"

	"github.com/cespare/xxhash/v2"

	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
)

// Reclaim removes the stale partial files of a full output directory, which its Tree would sweep only after it has
// written every entry beside them.
type Reclaim struct {
	tree *Tree
	// partials holds the partial files by their directory and the hash of their final name.
	partials map[partialKey][]*foundPartial
	// isListed has each directory that has a partial file beneath it.
	isListed map[string]bool
}

type partialKey struct {
	directory string
	nameHash  uint64
}

type foundPartial struct {
	name                    string
	isResumable, isObsolete bool
}

// StartReclaim finds the partial files beneath the output directory. It returns nil if there are none.
func (t *Tree) StartReclaim(ctx context.Context) *Reclaim {
	r := &Reclaim{tree: t, partials: map[partialKey][]*foundPartial{}, isListed: map[string]bool{}}
	if !r.findPartials(ctx, t.top, ".") {
		return nil
	}
	return r
}

// findPartials ignores what it cannot read. It follows no link, and enters no other file system.
func (r *Reclaim) findPartials(ctx context.Context, open *openDirectory, directoryPath string) (isFound bool) {
	_ = open.visitNames(func(name string) error {
		if nameHash, isTemporary := parseTemporaryName(name); !isTemporary {
			open.visitChild(name, func(child *openDirectory) {
				isFound = r.findPartials(ctx, child, path.Join(directoryPath, name)) || isFound
			})
		} else if path.Ext(name) == partialSuffix && name != r.tree.receipts.name {
			key := partialKey{directoryPath, nameHash}
			r.partials[key], isFound = append(r.partials[key], &foundPartial{name: name}), true
		}
		return ctx.Err()
	})
	if isFound {
		r.isListed[directoryPath] = false
	}
	return isFound
}

// visitChild calls visit if name is a readable directory on the file system of d.
func (d *openDirectory) visitChild(name string, visit func(*openDirectory)) {
	if info, err := d.root.Lstat(name); err == nil && info.IsDir() && getDevice(info) == getDevice(d.info) {
		if child, err := d.openChild(info); err == nil {
			defer child.closeDirectory()
			visit(child)
		}
	}
}

func (d *openDirectory) visitDescendant(directoryPath string, visit func(*openDirectory)) {
	if directoryPath == "." {
		visit(d)
		return
	}
	d.visitDescendant(path.Dir(directoryPath), func(parent *openDirectory) { parent.visitChild(path.Base(directoryPath), visit) })
}

// AddEntry records an entry of the listing.
func (r *Reclaim) AddEntry(entryPath []byte, version *pb.FileVersion) {
	f := &File{path: string(entryPath), version: version}
	for directory := f.path; directory != path.Dir(directory); directory = path.Dir(directory) {
		if _, hasPartials := r.isListed[directory]; hasPartials {
			r.isListed[directory] = true
		}
	}
	for _, found := range r.partials[partialKey{path.Dir(f.path), xxhash.Sum64String(f.getName())}] {
		found.isResumable = found.name == f.getSharedName() || found.name == f.getMarkerName()
		found.isObsolete = !found.isResumable
	}
}

// coversDirectory reports whether the listing has every file that belongs in directoryPath. An unlisted directory at
// the top may be the output directory of another fetch.
func (r *Reclaim) coversDirectory(directoryPath string) bool {
	options, top := r.tree.treeOptions, r.tree.topNode
	if options.IsFiltered || !names.IsWithin([]byte(directoryPath), options.Path) {
		return false
	}
	for path.Dir(directoryPath) != "." {
		directoryPath = path.Dir(directoryPath)
	}
	return directoryPath == "." || r.isListed[directoryPath] || top.version != nil && !top.mayHaveOtherUses
}

// RemoveStalePartials follows the last AddEntry. foreignPaths are the remaining partial files that the listing
// cannot resume.
func (r *Reclaim) RemoveStalePartials() (removedCount int, foreignPaths []string) {
	for key, partials := range r.partials {
		for _, found := range partials {
			if found.isResumable {
				continue
			}
			if (found.isObsolete || r.coversDirectory(key.directory)) && r.removePartial(key.directory, found) {
				removedCount++
			} else {
				foreignPaths = append(foreignPaths, path.Join(key.directory, found.name))
			}
		}
	}
	return removedCount, foreignPaths
}

func (r *Reclaim) removePartial(directoryPath string, found *foundPartial) (isRemoved bool) {
	r.tree.top.visitDescendant(directoryPath, func(open *openDirectory) {
		if isRefusal(open.removeStaleFile(found.name, found.isObsolete)) && open.changeMode(addOwnerBits) == nil {
			_ = open.removeStaleFile(found.name, found.isObsolete)
			_ = open.changeMode(func(fs.FileMode) fs.FileMode { return open.info.Mode().Perm() })
		}
		_, err := open.root.Lstat(found.name)
		isRemoved = err != nil
	})
	return isRemoved
}
