package sharing

import (
	"math"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
)

// Visibility decides which staged items belong to one version of a project. It is immutable. Its
// size grows with the number of additions, removed paths and their orphans, not with the number of items.
type Visibility struct {
	// stageVersions maps a published stage to the project version that published it.
	stageVersions map[uint64]uint64
	// removalVersions maps a collection ID and a path to the latest version that removed it.
	removalVersions map[uint64]map[string]uint64
	// partialRemovals are those with kept paths, which removalVersions omits.
	partialRemovals map[withdrawnPath][]partialRemoval
	recordCount     int
	// HasOrphans tells that link targets may have left with their links.
	HasOrphans bool
	// withdrawals is empty unless the version is frozen or tagged, and has withdrawn items.
	withdrawals map[withdrawnPath][]partialRemoval
	// withheldPaths is the argument of WithholdItems.
	withheldPaths map[uint64]map[string]bool
}

// partialRemoval covers a subtree, except for what overlaps keptPaths.
type partialRemoval struct {
	// version is 0 for a withdrawal.
	version   uint64
	keptPaths pathSet
}

// addRemoval hides the subtree at path, except for keptPaths. version is 0 for a withdrawal.
func (v *Visibility) addRemoval(version, collectionID uint64, path []byte, keptPaths [][]byte) {
	v.recordCount += 1 + len(keptPaths)
	if version != 0 && len(keptPaths) == 0 {
		if v.removalVersions[collectionID] == nil {
			v.removalVersions[collectionID] = map[string]uint64{}
		}
		versions := v.removalVersions[collectionID]
		versions[string(path)] = max(versions[string(path)], version)
		return
	}
	key, partial, removals := withdrawnPath{collectionID, string(path)}, partialRemoval{version: version}, v.partialRemovals
	if len(keptPaths) > 0 {
		partial.keptPaths = pathSet{}
		partial.keptPaths.addPaths(keptPaths)
	}
	if version == 0 {
		removals = v.withdrawals
	}
	removals[key] = append(removals[key], partial)
}

// LatestVersion makes LoadVisibility use the latest version that its reader has.
const LatestVersion = math.MaxUint64 - 1

// LoadVisibility returns the visibility of a version of a project, which reader must have reached.
func LoadVisibility(reader kv.Reader, projectID, version uint64) (*Visibility, error) {
	return View{ProjectID: projectID, ItemVersion: version}.LoadVisibility(reader)
}

// LoadVisibility returns a visibility that hides the withdrawn items.
func (v View) LoadVisibility(reader kv.Reader) (*Visibility, error) {
	visibility := &Visibility{
		stageVersions: map[uint64]uint64{}, removalVersions: map[uint64]map[string]uint64{},
		partialRemovals: map[withdrawnPath][]partialRemoval{}, withdrawals: map[withdrawnPath][]partialRemoval{},
	}
	// The second scan ends at the version that the first has seen, since reader may advance.
	scanned, hasLinks, mayHaveOrphans := v, false, false
	err := scanItemChanges(reader, v.ProjectID, 0, v.ItemVersion, func(version uint64, change *pb.ProjectItemChange) error {
		if len(change.Removals) == 0 {
			visibility.stageVersions[change.StageId] = version
		}
		for _, removal := range change.Removals {
			visibility.addRemoval(version, removal.CollectionId, removal.Path, nil)
		}
		visibility.recordCount++
		if v.ItemVersion == LatestVersion {
			scanned.ItemVersion = version
		}
		mayHaveOrphans = mayHaveOrphans || hasLinks && hidesOrphans(version, change)
		hasLinks = hasLinks || len(change.LinkEvents) > 0
		return nil
	})
	if err != nil {
		return nil, err
	}
	err = v.scanWithdrawals(reader, func(_ uint64, withdrawal *pb.ProjectWithdrawal) error {
		for _, removal := range withdrawal.Removals {
			visibility.addRemoval(0, removal.CollectionId, removal.Path, nil)
		}
		mayHaveOrphans = hasLinks
		return nil
	})
	if err != nil || !mayHaveOrphans {
		return visibility, err
	}
	visibility.HasOrphans = true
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
	if version := v.stageVersions[stageID]; version != 0 && version > v.GetRemovalVersion(collectionID, path) {
		return version
	}
	return 0
}

// GetRemovalVersion returns the latest version with a removal that covers path, or 0.
func (v *Visibility) GetRemovalVersion(collectionID uint64, path []byte) uint64 {
	removals := v.removalVersions[collectionID]
	if removals == nil && len(v.partialRemovals) == 0 {
		return 0
	}
	var latest uint64
	for ancestor := range names.WalkAncestors(path) {
		latest = max(latest, removals[string(ancestor)])
		for _, partial := range v.partialRemovals[withdrawnPath{collectionID, string(ancestor)}] {
			if !partial.keptPaths.hasOverlap(path) {
				latest = max(latest, partial.version)
			}
		}
	}
	return latest
}

// IsPublished reports whether the stage with stageID has been published.
func (v *Visibility) IsPublished(stageID uint64) bool { return v.stageVersions[stageID] != 0 }

// IgnoreRemovals returns the visibility that the project would have if nothing had been removed.
func (v *Visibility) IgnoreRemovals() *Visibility { return &Visibility{stageVersions: v.stageVersions} }

// GetRecordCount returns the number of stages and removals held, as a measure of memory.
func (v *Visibility) GetRecordCount() int { return v.recordCount }
