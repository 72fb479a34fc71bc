package raftgroup

// minHistoryGap is half of the distance by which `core restore` advances every log index, and with them the
// directory's version and each publishing epoch. Nothing else advances them that far.
const minHistoryGap = 1 << 39

// IsLaterHistory reports whether a `core restore` separates index from the lower earlierIndex.
func IsLaterHistory(index, earlierIndex uint64) bool { return index > earlierIndex+minHistoryGap }

// IsSameHistory reports whether no `core restore` separates two log indexes.
func IsSameHistory(index, otherIndex uint64) bool {
	return !IsLaterHistory(index, otherIndex) && !IsLaterHistory(otherIndex, index)
}
