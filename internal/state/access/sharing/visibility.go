package sharing

import (
	"encoding/binary"
	"math"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
)

// Visibility decides which staged items belong to one version of a project. It is immutable. Its
// size grows with the number of additions and removed paths, not with the number of items.
type Visibility struct {
	// stageVersions maps a published stage to the project version that published it.
	stageVersions map[uint64]uint64
	// removalVersions maps a collection ID and a path to the latest version that removed it.
	removalVersions map[uint64]map[string]uint64
	// partialRemovals are those with kept paths, which removalVersions omits.
	partialRemovals map[withdrawnPath][]partialRemoval
	recordCount     int
	// withdrawals is nil unless the version is frozen or tagged, and has withdrawn items.
	withdrawals map[withdrawnPath][]partialRemoval
}

// partialRemoval covers a subtree, except for what overlaps keptPaths.
type partialRemoval struct {
	// version is 0 for a withdrawal.
	version   uint64
	keptPaths pathSet
}

func addPartialRemoval(removals map[withdrawnPath][]partialRemoval, removal *pb.ProjectItemChange_Removal, version uint64) {
	key, partial := withdrawnPath{removal.CollectionId, string(removal.Path)}, partialRemoval{version, pathSet{}}
	partial.keptPaths.addPaths(removal.KeptPaths)
	removals[key] = append(removals[key], partial)
}

// LatestVersion makes LoadVisibility use the latest version that its reader has.
const LatestVersion = math.MaxUint64 - 1

// LoadVisibility returns the visibility of a version of a project, which reader must have reached.
func LoadVisibility(reader kv.Reader, projectID, version uint64) (*Visibility, error) {
	v := &Visibility{
		stageVersions: map[uint64]uint64{}, removalVersions: map[uint64]map[string]uint64{},
		partialRemovals: map[withdrawnPath][]partialRemoval{},
	}
	prefix := makeKey(tableItemChange, projectID)
	err := kv.ScanRange(reader, prefix, makeKey(tableItemChange, projectID, version+1), func(key, value []byte) error {
		var change pb.ProjectItemChange
		if err := decodeValue(key, value, &change); err != nil {
			return err
		}
		changeVersion := binary.BigEndian.Uint64(key[len(prefix):])
		if len(change.Removals) == 0 {
			v.stageVersions[change.StageId] = changeVersion
		}
		for _, removal := range change.Removals {
			if len(removal.KeptPaths) > 0 {
				addPartialRemoval(v.partialRemovals, removal, changeVersion)
				v.recordCount += len(removal.KeptPaths)
				continue
			}
			if v.removalVersions[removal.CollectionId] == nil {
				v.removalVersions[removal.CollectionId] = map[string]uint64{}
			}
			v.removalVersions[removal.CollectionId][string(removal.Path)] = changeVersion
		}
		v.recordCount += 1 + len(change.Removals)
		return nil
	})
	return v, err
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
