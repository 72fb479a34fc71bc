package client

import (
	"cmp"
	"iter"
)

// Change is the kind of a Difference.
type Change string

// The kinds of differences. A changed entry has another type, content, mode or modification time.
const (
	ChangeAdded   Change = "added"
	ChangeRemoved Change = "removed"
	ChangeChanged Change = "changed"
)

// Difference names a path at which two trees differ.
type Difference struct {
	Path   string
	Change Change
}

func isSameVersion(a, b Entry) bool {
	return a.Type == b.Type && a.Hash == b.Hash && a.Mode == b.Mode && a.ModificationTime.Equal(b.ModificationTime) &&
		a.Missing == b.Missing
}

// omitDirectories keeps only those that a scan could not read. A recursive listing has any other directory only
// while it is empty, so its presence does not tell whether the directory was added or removed.
func omitDirectories(entries iter.Seq2[Entry, error]) iter.Seq2[Entry, error] {
	return func(yield func(Entry, error) bool) {
		for entry, err := range entries {
			if (err != nil || entry.Type != TypeDirectory || entry.Missing) && !yield(entry, err) {
				return
			}
		}
	}
}

// compareListings merges two recursive listings. An error is the last value.
func compareListings(oldEntries, newEntries iter.Seq2[Entry, error]) iter.Seq2[Difference, error] {
	return func(yield func(Difference, error) bool) {
		nextOld, stopOld := iter.Pull2(omitDirectories(oldEntries))
		defer stopOld()
		nextNew, stopNew := iter.Pull2(omitDirectories(newEntries))
		defer stopNew()
		oldEntry, oldErr, hasOld := nextOld()
		newEntry, newErr, hasNew := nextNew()
		for (hasOld || hasNew) && oldErr == nil && newErr == nil {
			isOld := hasOld && (!hasNew || oldEntry.Path <= newEntry.Path)
			isNew := hasNew && (!hasOld || newEntry.Path <= oldEntry.Path)
			difference := Difference{Path: newEntry.Path, Change: ChangeChanged}
			if !isOld {
				difference.Change = ChangeAdded
			} else if !isNew {
				difference = Difference{Path: oldEntry.Path, Change: ChangeRemoved}
			}
			isEqual := isOld && isNew && isSameVersion(oldEntry, newEntry)
			if !isEqual && !yield(difference, nil) {
				return
			}
			if isOld {
				oldEntry, oldErr, hasOld = nextOld()
			}
			if isNew {
				newEntry, newErr, hasNew = nextNew()
			}
		}
		if err := cmp.Or(oldErr, newErr); err != nil {
			yield(Difference{}, err)
		}
	}
}
