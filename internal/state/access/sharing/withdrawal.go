package sharing

import (
	"encoding/binary"
	"slices"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
)

// withdrawnPath is a file or subtree of a collection.
type withdrawnPath struct {
	collectionID uint64
	path         string
}

// MayWithdraw reports whether user may take files of collection out of the tags of project, which cannot be
// undone. The project's owner could also delete those tags.
func MayWithdraw(user string, project *pb.Project, collection *pb.Collection) bool {
	return user == collection.GetOwner() || user == project.Owner
}

// withdrawItems withdraws paths from the tag with tagName or, if that is empty, from every tag and
// from a frozen project. The record has the version that saveProject creates next.
func (m *mutation) withdrawItems(project *pb.Project, tagName string, paths []*pb.ProjectItemChange_Removal) error {
	withdrawal := &pb.ProjectWithdrawal{Removals: paths}
	if tagName != "" {
		tag, err := GetTag(m.tx, project, tagName)
		if err != nil {
			return err
		}
		withdrawal.TagId = tag.Id
	}
	// Without holds, the record serves the restore of a backup from another history, which may have tags.
	if len(paths) == 0 || !NeedsHolds(project) && m.entry.Version < version.V3 {
		return nil
	}
	if NeedsHolds(project) {
		project.HoldVersion = project.Version + 1
	}
	return kv.SetMessage(m.tx, makeKey(tableWithdrawal, project.Id, project.Version+1), withdrawal)
}

// View identifies an immutable set of items: one version of a project, less what had been withdrawn
// from it by HoldVersion.
type View struct {
	ProjectID, ItemVersion, TagID, HoldVersion uint64
}

// GetView returns the view of tag or, if that is nil, of the current version of project.
func GetView(project *pb.Project, tag *pb.Tag) View {
	view := View{ProjectID: project.Id, ItemVersion: project.ItemVersion, HoldVersion: project.HoldVersion}
	if tag != nil {
		view.ItemVersion, view.TagID = tag.ItemVersion, tag.Id
	}
	return view
}

// isInScope reports whether the withdrawal with scope applies to v.
func (v View) isInScope(scope withdrawalScope) bool {
	return v.ItemVersion < scope.version && scope.version <= v.HoldVersion && (scope.tagID == 0 || scope.tagID == v.TagID)
}

// scanWithdrawals visits the withdrawals from v, oldest first.
func (v View) scanWithdrawals(reader kv.Reader, visit func(version uint64, withdrawal *pb.ProjectWithdrawal) error) error {
	return v.scanWithdrawalsOfAllTags(reader, func(version uint64, withdrawal *pb.ProjectWithdrawal) error {
		if !v.isInScope(withdrawalScope{version, withdrawal.TagId}) {
			return nil
		}
		return visit(version, withdrawal)
	})
}

// HasWithdrawal reports whether a withdrawal from v names path or one of its ancestors.
func (v View) HasWithdrawal(reader kv.Reader, collectionID uint64, path []byte) (isWithdrawn bool, _ error) {
	err := v.scanWithdrawals(reader, func(_ uint64, withdrawal *pb.ProjectWithdrawal) error {
		isWithdrawn = isWithdrawn || slices.ContainsFunc(withdrawal.Removals, func(removal *pb.ProjectItemChange_Removal) bool {
			return removal.CollectionId == collectionID && names.IsWithin(path, removal.Path)
		})
		return nil
	})
	return isWithdrawn, err
}

func (v View) scanWithdrawalsOfAllTags(reader kv.Reader, visit func(version uint64, withdrawal *pb.ProjectWithdrawal) error) error {
	if v.HoldVersion <= v.ItemVersion {
		return nil
	}
	lower := makeKey(tableWithdrawal, v.ProjectID, v.ItemVersion+1)
	upper := makeKey(tableWithdrawal, v.ProjectID, v.HoldVersion+1)
	return kv.ScanRange(reader, lower, upper, func(key, value []byte) error {
		withdrawal := &pb.ProjectWithdrawal{}
		if err := decodeValue(key, value, withdrawal); err != nil {
			return err
		}
		return visit(binary.BigEndian.Uint64(key[len(key)-8:]), withdrawal)
	})
}

// IsWithdrawn reports whether a withdrawal covers path, or it is withheld.
func (v *Visibility) IsWithdrawn(collectionID uint64, path []byte) bool {
	if isWithheld := v.IsWithheld(collectionID, path); isWithheld || !v.hasWithdrawals && v.withdrawals == nil {
		return isWithheld
	}
	text := string(path)
	for ancestor := range names.WalkAncestors(path) {
		key := withdrawnPath{collectionID, text[:len(ancestor)]}
		if v.hasWithdrawals && slices.ContainsFunc(v.history.withdrawalsByPath[key], v.view.isInScope) {
			return true
		}
		if _, isOrphan := v.withdrawals.findRemoval(key, path); isOrphan {
			return true
		}
	}
	return false
}

// IncludeWithdrawn returns the visibility of the version's manifest, which no withdrawal changes.
func (v *Visibility) IncludeWithdrawn() *Visibility {
	manifest := *v
	manifest.hasWithdrawals, manifest.withdrawals, manifest.withheldPaths = false, nil, nil
	return &manifest
}
