package sharing

import (
	"cmp"
	"slices"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
)

// recordBytes is the memory of one record of a visibility with a short path.
const recordBytes = 128

// countPathRecords returns the memory that path takes, in records.
func countPathRecords(path []byte) int { return 1 + len(path)/recordBytes }

// ItemHistory holds the stages, removals and withdrawals of a project with their versions. It is safe for concurrent use, and the
// visibilities of all views that it covers share it, so their memory does not grow with tags times paths.
type ItemHistory struct {
	// bounds has the last item version and the last hold version that were read.
	bounds View
	// stageVersions maps a stage to the versions that published it, and removalVersions a path to those that removed it.
	stageVersions   map[uint64][]uint64
	removalVersions map[withdrawnPath][]uint64
	// withdrawalsByPath has elements of withdrawals.
	withdrawals       []withdrawalScope
	withdrawalsByPath map[withdrawnPath][]withdrawalScope
	orphans           *orphanTable
	// These are 0 if no version has a removal, a link event, or a change that may have left orphans.
	firstRemovalVersion, firstLinkVersion, firstOrphanVersion uint64
	recordCount                                               int
}

// withdrawalScope identifies the views to which a withdrawal applies. tagID is 0 for all tags.
type withdrawalScope struct{ version, tagID uint64 }

// LoadItemHistory returns a history that covers view, which reader must have reached, and every view of its project in reader.
func LoadItemHistory(reader kv.Reader, view View) (*ItemHistory, error) {
	project, err := FindProject(reader, view.ProjectID)
	if err != nil {
		return nil, err
	}
	view.ItemVersion, view.HoldVersion = max(view.ItemVersion, project.GetItemVersion()), max(view.HoldVersion, project.GetHoldVersion())
	return loadItemHistory(reader, view, 0)
}

// loadItemHistory reads the item changes up to bounds, and the withdrawals after firstItemVersion.
func loadItemHistory(reader kv.Reader, bounds View, firstItemVersion uint64) (*ItemHistory, error) {
	h := &ItemHistory{
		bounds: bounds, orphans: &orphanTable{}, stageVersions: map[uint64][]uint64{},
		removalVersions: map[withdrawnPath][]uint64{}, withdrawalsByPath: map[withdrawnPath][]withdrawalScope{},
	}
	err := scanItemChanges(reader, bounds.ProjectID, 0, bounds.ItemVersion, func(version uint64, change *pb.ProjectItemChange) error {
		h.addItemChange(version, change)
		if bounds.ItemVersion == LatestVersion {
			h.bounds.ItemVersion = version
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	bounds.ItemVersion = firstItemVersion
	return h, bounds.scanWithdrawalsOfAllTags(reader, func(version uint64, withdrawal *pb.ProjectWithdrawal) error {
		scope := withdrawalScope{version, withdrawal.TagId}
		h.withdrawals = append(h.withdrawals, scope)
		for _, removal := range withdrawal.Removals {
			key := withdrawnPath{removal.CollectionId, string(removal.Path)}
			h.withdrawalsByPath[key] = append(h.withdrawalsByPath[key], scope)
			h.recordCount += countPathRecords(removal.Path)
		}
		return nil
	})
}

func (h *ItemHistory) addItemChange(version uint64, change *pb.ProjectItemChange) {
	h.recordCount++
	if len(change.Removals) == 0 {
		h.stageVersions[change.StageId] = append(h.stageVersions[change.StageId], version)
	}
	for _, removal := range change.Removals {
		key := withdrawnPath{removal.CollectionId, string(removal.Path)}
		h.removalVersions[key] = append(h.removalVersions[key], version)
		h.firstRemovalVersion = cmp.Or(h.firstRemovalVersion, version)
		h.recordCount += countPathRecords(removal.Path)
	}
	if h.firstLinkVersion != 0 && hidesOrphans(version, change) {
		h.firstOrphanVersion = cmp.Or(h.firstOrphanVersion, version)
	}
	if len(change.LinkEvents) > 0 {
		h.firstLinkVersion = cmp.Or(h.firstLinkVersion, version)
	}
}

// CoversView reports whether LoadVisibility accepts view. A nil history covers none.
func (h *ItemHistory) CoversView(view View) bool {
	return h != nil && view.ItemVersion <= h.bounds.ItemVersion && view.HoldVersion <= max(h.bounds.HoldVersion, view.ItemVersion)
}

// IsPublishedBy reports whether the stage with stageID was published, and by no version after maxVersion.
func (h *ItemHistory) IsPublishedBy(stageID, maxVersion uint64) bool {
	versions := h.stageVersions[stageID]
	return len(versions) > 0 && versions[len(versions)-1] <= maxVersion
}

// GetRecordCount returns the number of stages and paths held, as a measure of memory.
func (h *ItemHistory) GetRecordCount() int { return h.recordCount }

// findLastVersion returns the greatest of versions, which ascend, that is at most maxVersion, or 0.
func findLastVersion(versions []uint64, maxVersion uint64) uint64 {
	if end, _ := slices.BinarySearch(versions, maxVersion+1); end > 0 {
		return versions[end-1]
	}
	return 0
}
