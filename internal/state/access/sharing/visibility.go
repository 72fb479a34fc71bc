package sharing

import (
	"math"
	"slices"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/names"
)

// Visibility decides which staged items belong to one version of a project. It is immutable. Beyond its
// history, which other views share, it takes one bit for each orphan.
type Visibility struct {
	history ItemHistory
	view    View
	// hasRemovals and hasWithdrawals tell whether those of history apply to view.
	hasRemovals, hasWithdrawals bool
	// orphanRemovals are the link targets that had left the project by view.
	orphanRemovals *orphanSet
	recordCount    int
	// HasOrphans tells that link targets may have left with their links.
	HasOrphans bool
	// withdrawals are the targets of withdrawn links.
	withdrawals *orphanSet
	// withheldPaths is the argument of WithholdItems.
	withheldPaths map[uint64]map[string]bool
}

// addRemoval hides the orphan at path, except for keptPaths. version is 0 for a withdrawal.
func (v *Visibility) addRemoval(version, collectionID uint64, path []byte, keptPaths [][]byte) {
	v.recordCount += countPathRecords(path)
	for _, keptPath := range keptPaths {
		v.recordCount += countPathRecords(keptPath)
	}
	orphans := &v.orphanRemovals
	if version == 0 {
		orphans = &v.withdrawals
	}
	*orphans = (*orphans).addOrphan(v.history.orphans, version, collectionID, Orphan{Path: path, KeptPaths: keptPaths})
}

// LatestVersion makes LoadVisibility use the latest version that its reader has.
const LatestVersion = math.MaxUint64 - 1

// LoadVisibility returns the visibility of a version of a project, which reader must have reached.
func LoadVisibility(reader kv.Reader, projectID, version uint64) (*Visibility, error) {
	return View{ProjectID: projectID, ItemVersion: version}.LoadVisibility(reader)
}

// LoadVisibility returns a visibility that hides the withdrawn items.
func (v View) LoadVisibility(reader kv.Reader) (*Visibility, error) {
	history, err := loadItemHistory(reader, v, v.ItemVersion)
	if err != nil {
		return nil, err
	}
	return history.LoadVisibility(reader, v)
}

// LoadVisibility returns the visibility of v, which h must cover. It reads reader only to find orphans.
func (h *ItemHistory) LoadVisibility(reader kv.Reader, v View) (*Visibility, error) {
	isReached := func(version uint64) bool { return version != 0 && version <= v.ItemVersion }
	visibility := &Visibility{
		history: *h, view: v, recordCount: h.recordCount,
		hasRemovals: isReached(h.firstRemovalVersion), hasWithdrawals: slices.ContainsFunc(h.withdrawals, v.isInScope),
	}
	visibility.HasOrphans = isReached(h.firstOrphanVersion) || visibility.hasWithdrawals && isReached(h.firstLinkVersion)
	if !visibility.HasOrphans {
		return visibility, nil
	}
	// This scan ends at the version that the history has seen, since reader may advance.
	scanned := v
	scanned.ItemVersion = min(v.ItemVersion, h.bounds.ItemVersion)
	return visibility, scanned.ScanOrphans(reader, func(version uint64, isStaged bool, orphans map[uint64][]Orphan) {
		if isStaged {
			return
		}
		if version > v.ItemVersion {
			version = 0
		}
		for collectionID := range orphans {
			for _, orphan := range orphans[collectionID] {
				visibility.addRemoval(version, collectionID, orphan.Path, orphan.KeptPaths)
			}
		}
	})
}

// GetItemVersion implements index.Visibility.
func (v *Visibility) GetItemVersion(stageID, collectionID uint64, path []byte) uint64 {
	if v.IsWithdrawn(collectionID, path) {
		return 0
	}
	if version := v.getStageVersion(stageID); version != 0 && version > v.GetRemovalVersion(collectionID, path) {
		return version
	}
	return 0
}

// GetRemovalVersion returns the latest version with a removal that covers path, or 0.
func (v *Visibility) GetRemovalVersion(collectionID uint64, path []byte) uint64 {
	if !v.hasRemovals && v.orphanRemovals == nil {
		return 0
	}
	var latest uint64
	// One conversion serves all ancestors, which are prefixes.
	text := string(path)
	for ancestor := range names.WalkAncestors(path) {
		key := withdrawnPath{collectionID, text[:len(ancestor)]}
		orphanVersion, _ := v.orphanRemovals.findRemoval(key, path)
		latest = max(latest, orphanVersion, findLastVersion(v.history.removalVersions[key], v.view.ItemVersion))
	}
	return latest
}

// getStageVersion returns the version that published the stage with stageID, or 0.
func (v *Visibility) getStageVersion(stageID uint64) uint64 {
	return findLastVersion(v.history.stageVersions[stageID], v.view.ItemVersion)
}

// IsPublished reports whether the stage with stageID has been published.
func (v *Visibility) IsPublished(stageID uint64) bool { return v.getStageVersion(stageID) != 0 }

// IgnoreRemovals returns the visibility that the project would have if nothing had been removed.
func (v *Visibility) IgnoreRemovals() *Visibility {
	return &Visibility{history: v.history, view: v.view}
}

// GetRecordCount returns the number of stages and removals held, as a measure of memory.
func (v *Visibility) GetRecordCount() int { return v.recordCount }
