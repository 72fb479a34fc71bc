package raftgroup

import (
	"slices"

	"github.com/fedstore/fedstore/internal/base/pb"
)

// minHistoryGap is half of the distance by which `core restore` advances every log index, and with them the
// registry's version and each publishing epoch. Nothing else advances them that far.
const minHistoryGap = 1 << 39

// IsLaterHistory reports whether a `core restore` separates index from the lower earlierIndex.
func IsLaterHistory(index, earlierIndex uint64) bool { return index > earlierIndex+minHistoryGap }

// IsSameHistory reports whether no `core restore` separates two log indexes.
func IsSameHistory(index, otherIndex uint64) bool {
	return !IsLaterHistory(index, otherIndex) && !IsLaterHistory(otherIndex, index)
}

// maxIndexLead bounds the number of access entries that follow a registry's version in its own history.
const maxIndexLead = 1 << 30

// IsUndoneIndex reports whether accessIndex is of a history that registry does not continue, as after a restore
// that was undone.
func IsUndoneIndex(accessIndex uint64, registry *pb.SiteRegistry) bool {
	return accessIndex > registry.GetVersion()+maxIndexLead ||
		slices.ContainsFunc(registry.GetSkippedIndexes(), func(skipped *pb.SkippedIndexes) bool {
			return accessIndex > skipped.KnownIndex+maxIndexLead && accessIndex < skipped.RestoreIndex
		})
}
