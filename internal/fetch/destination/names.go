package destination

import (
	"cmp"
	"path"
	"slices"
	"strings"
	"sync"
	"unicode/utf8"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/text/cases"
	"golang.org/x/text/unicode/norm"

	"github.com/fedstore/fedstore/internal/base/errcode"
)

// A file system that folds case or normalizes Unicode resolves several names to one entry. The
// checks of this file compare names with those that reading the directory returns.

// listedName holds the hashes of a name, and of its folded and normalized form.
type listedName struct{ hash, foldedHash uint64 }

func (d *Directory) addListedName(name string) {
	folded := strings.ToUpper(name)
	if strings.ContainsFunc(name, func(r rune) bool { return r >= utf8.RuneSelf }) {
		folded = strings.ToUpper(norm.NFKD.String(cases.Fold().String(norm.NFKD.String(name))))
	}
	// Windows and SMB drop trailing dots and spaces.
	folded = strings.TrimRight(folded, ". ")
	d.listedNames = append(d.listedNames, listedName{xxhash.Sum64String(name), xxhash.Sum64String(folded)})
}

// storedNames caches the hashes of a directory's names, in ascending order.
type storedNames struct {
	mutex  sync.Mutex
	hashes []uint64
}

// hasName reads the directory unless the cache has hash. A read can miss a name that another process
// is replacing, so it is tried twice.
func (s *storedNames) hasName(open *openDirectory, hash uint64) (bool, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for readCount := 0; ; readCount++ {
		if _, isFound := slices.BinarySearch(s.hashes, hash); isFound || readCount == 2 {
			return isFound, nil
		}
		var err error
		if s.hashes, err = open.readNameHashes(); err != nil {
			return false, err
		}
	}
}

// readNameHashes returns the hashes of the names in d, in ascending order.
func (d *openDirectory) readNameHashes() (hashes []uint64, _ error) {
	err := d.visitNames(func(name string) error {
		hashes = append(hashes, xxhash.Sum64String(name))
		return nil
	})
	slices.Sort(hashes)
	return hashes, err
}

// spellingChecker checks paths that have no Directory. If they come in order, it reads each directory once.
type spellingChecker struct {
	top *openDirectory
	// levels has, by depth, the last directory that was read.
	levels []spellingLevel
}

type spellingLevel struct {
	path   string
	hashes []uint64
}

// isStoredPath reports whether each component of entryPath, whose parent exists, is stored with exactly that spelling.
func (c *spellingChecker) isStoredPath(entryPath string) (bool, error) {
	directoryPath := "."
	for depth, name := range strings.Split(entryPath, "/") {
		if depth == len(c.levels) || c.levels[depth].path != directoryPath {
			directory, err := c.top.openDescendant(directoryPath)
			if err != nil {
				return false, err
			}
			hashes, err := directory.readNameHashes()
			if directory.closeDirectory(); err != nil {
				return false, err
			}
			c.levels = append(c.levels[:depth], spellingLevel{directoryPath, hashes})
		}
		if _, isFound := slices.BinarySearch(c.levels[depth].hashes, xxhash.Sum64String(name)); !isFound {
			return false, nil
		}
		directoryPath = path.Join(directoryPath, name)
	}
	return true, nil
}

func (s *storedNames) clearNames() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.hashes = nil
}

// checkStoredName returns an error unless the existing entry name of d, and each of its ancestors, is
// stored with exactly that spelling. It precedes every change to an existing entry.
func (d *Directory) checkStoredName(open *openDirectory, name string) error {
	if isStored, err := d.storedNames.hasName(open, xxhash.Sum64String(name)); err != nil {
		return err
	} else if !isStored {
		return errcode.New(errcode.Conflict,
			"the output file system resolves %q to an entry whose name differs in case or Unicode form",
			path.Join(d.path, name))
	}
	return d.checkStoredPath()
}

func (d *Directory) checkStoredPath() error {
	if d.parent == nil {
		return nil
	}
	return d.parent.withOpen(openReadOnly, func(parent *openDirectory) error {
		return d.parent.checkStoredName(parent, path.Base(d.path))
	})
}

// checkDistinctNames returns an error if two listed names have become one entry. That passes
// checkStoredName if their content is equal, or if the file system does not preserve spelling.
func (d *Directory) checkDistinctNames(open *openDirectory) error {
	if d.hasFailure {
		return nil
	}
	slices.SortFunc(d.listedNames, func(a, b listedName) int { return cmp.Compare(a.foldedHash, b.foldedHash) })
	for i := 1; i < len(d.listedNames); i++ {
		if d.listedNames[i-1].foldedHash != d.listedNames[i].foldedHash {
			continue
		}
		for _, name := range d.listedNames[i-1 : i+1] {
			if isStored, err := d.storedNames.hasName(open, name.hash); err != nil {
				return err
			} else if !isStored {
				return errcode.New(errcode.Conflict, "the output file system merges entries of this directory "+
					"whose names differ only in case or Unicode form")
			}
		}
	}
	return nil
}
