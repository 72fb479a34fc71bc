package membership

import (
	"cmp"
	"slices"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
)

// maxNameChangeCount keeps SiteRegistry.name_changes, which every node and profile caches, at some tens of KiB.
const maxNameChangeCount = 1024

// RecordNameChange adds change, which entry makes for a user of actorSite, to the registry.
func RecordNameChange(tx kv.Writer, entry kv.LogEntry, actorSite string, change *pb.NameChange) error {
	if entry.Version < version.V3 {
		return nil
	}
	registry, err := GetRegistry(tx)
	if err != nil {
		return err
	}
	change.LogIndex = entry.Index
	addNameChanges(registry, change)
	_, err = (&transaction{Writer: tx, entry: entry, actorSite: actorSite, registry: registry}).saveRegistry()
	return err
}

// AddRestoredNameChanges adds changes, which survivors know, to the registry of a restored state.
func AddRestoredNameChanges(tx kv.Writer, changes []*pb.NameChange) error {
	registry, err := GetRegistry(tx)
	if err != nil {
		return err
	}
	addNameChanges(registry, changes...)
	return kv.SetMessage(tx, []byte(registryKey), registry)
}

// addNameChanges keeps the last transfer, unpublication and move of each name.
func addNameChanges(registry *pb.SiteRegistry, added ...*pb.NameChange) {
	type changeKey struct {
		nameID             uint64
		isTransfer, isMove bool
	}
	changes, isSeen := slices.Concat(registry.NameChanges, added), map[changeKey]bool{}
	slices.SortStableFunc(changes, func(a, b *pb.NameChange) int { return cmp.Compare(b.LogIndex, a.LogIndex) })
	registry.NameChanges = nil
	for _, change := range changes {
		key := changeKey{change.NameId, change.NewOwner != "", change.MoveCount != 0}
		if !isSeen[key] && len(registry.NameChanges) < maxNameChangeCount {
			isSeen[key], registry.NameChanges = true, append(registry.NameChanges, change)
		}
	}
}
