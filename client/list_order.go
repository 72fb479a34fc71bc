package client

import (
	"iter"
	"slices"
	"sort"
	"strings"

	"github.com/fedstore/fedstore/internal/base/names"
)

// maxReorderedCount bounds the entries that wait for a directory which may precede them.
const maxReorderedCount = 1024

// GetKey returns the position of the entry in a listing with KeyOrder: its path, and a slash if it has entries.
func (e Entry) GetKey() string {
	if e.HasEntries {
		return e.Path + "/"
	}
	return e.Path
}

// pathSorter turns the children of one directory from key order, in which directory "a" follows "a.b", into
// the byte order of their paths.
type pathSorter struct {
	// listKeys yields the entries after a key, in key order.
	listKeys func(startAfter string) iter.Seq2[Entry, error]
	// pending is in path order.
	pending []Entry
	// Each directory up to resolvedPath has been looked up, or precedes the listing.
	resolvedPath string
}

func (s *pathSorter) yieldEntries(yield func(Entry, error) bool) {
	for entry, err := range s.listKeys(s.resolvedPath) {
		if err == nil && (!entry.HasEntries || entry.Path > s.resolvedPath) {
			s.insertEntry(entry)
		}
		for err == nil && len(s.pending) > 0 {
			directory := s.findUnresolvedDirectory(s.pending[0].Path, entry.GetKey())
			if directory != "" && len(s.pending) <= maxReorderedCount {
				break
			} else if directory != "" {
				err = s.resolveDirectory(directory)
			} else if !yield(s.pending[0], nil) {
				return
			} else {
				s.pending = s.pending[1:]
			}
		}
		if err != nil {
			yield(Entry{}, err)
			return
		}
	}
	for _, entry := range s.pending {
		if !yield(entry, nil) {
			return
		}
	}
}

func (s *pathSorter) insertEntry(entry Entry) {
	index := sort.Search(len(s.pending), func(i int) bool { return s.pending[i].Path > entry.Path })
	s.pending = slices.Insert(s.pending, index, entry)
}

// findUnresolvedDirectory returns the least directory up to path that can still follow lastKey, or "".
func (s *pathSorter) findUnresolvedDirectory(path, lastKey string) string {
	for end := strings.LastIndexByte(path, '/') + 2; end <= len(path); end++ {
		if (end == len(path) || path[end] < '/') && path[:end] > s.resolvedPath && path[:end]+"/" > lastKey {
			return path[:end]
		}
	}
	return ""
}

// resolveDirectory adds the directory at path to the pending entries, if it exists.
func (s *pathSorter) resolveDirectory(path string) error {
	s.resolvedPath = path
	start := path + ".\xff"
	for entry, err := range s.listKeys(start[:min(len(start), names.MaxPathSize)]) {
		if err == nil && entry.GetKey() == path+"/" {
			s.insertEntry(entry)
		}
		if err != nil || entry.GetKey() >= path+"/" {
			return err
		}
	}
	return nil
}
