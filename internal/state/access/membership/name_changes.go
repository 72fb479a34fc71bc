package membership

import (
	"cmp"
	"slices"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
)

// maxNameChangeCount keeps Directory.name_changes, which every node and profile caches, at some tens of KiB.
const maxNameChangeCount = 1024

// RecordNameChange adds change, which entry makes for a user of actorSite, to the directory.
func RecordNameChange(tx kv.Writer, entry kv.LogEntry, actorSite string, change *pb.NameChange) error {
	if entry.Version < version.V3 {
		return nil
	}
	directory, err := GetDirectory(tx)
	if err != nil {
		return err
	}
	change.LogIndex = entry.Index
	addNameChanges(directory, change)
	_, err = (&transaction{Writer: tx, entry: entry, actorSite: actorSite, directory: directory}).saveDirectory()
	return err
}

// AddRestoredNameChanges adds changes, which survivors know, to the directory of a restored state.
func AddRestoredNameChanges(tx kv.Writer, changes []*pb.NameChange) error {
	directory, err := GetDirectory(tx)
	if err != nil {
		return err
	}
	addNameChanges(directory, changes...)
	return kv.SetMessage(tx, []byte(directoryKey), directory)
}

// addNameChanges keeps the last transfer, unpublication and move of each name.
func addNameChanges(directory *pb.Directory, added ...*pb.NameChange) {
	type changeKey struct {
		nameID             uint64
		isTransfer, isMove bool
	}
	changes, isSeen := slices.Concat(directory.NameChanges, added), map[changeKey]bool{}
	slices.SortStableFunc(changes, func(a, b *pb.NameChange) int { return cmp.Compare(b.LogIndex, a.LogIndex) })
	directory.NameChanges = nil
	for _, change := range changes {
		key := changeKey{change.NameId, change.NewOwner != "", change.MoveCount != 0}
		if !isSeen[key] && len(directory.NameChanges) < maxNameChangeCount {
			isSeen[key], directory.NameChanges = true, append(directory.NameChanges, change)
		}
	}
}
