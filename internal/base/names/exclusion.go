package names

import "slices"

// NoExclusion is a pattern that matches nothing. It stands for an empty list, which in a request means
// that the remembered patterns stay.
const NoExclusion = "/."

// MergeExclusions returns the patterns of a collection after a request that adds and removes some.
func MergeExclusions(remembered, added, removed []string) []string {
	var merged []string
	for _, pattern := range slices.Concat(remembered, added) {
		if pattern != NoExclusion && !slices.Contains(merged, pattern) && !slices.Contains(removed, pattern) {
			merged = append(merged, pattern)
		}
	}
	if len(merged) == 0 && len(remembered) > 0 {
		return []string{NoExclusion}
	}
	return merged
}
