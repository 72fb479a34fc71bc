package sharing

import (
	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
)

// MaxDuplicatedItemCount bounds the path_hashes of one pb.ItemDuplicates.
const MaxDuplicatedItemCount = 1 << 14

// GetItemDuplicates returns what the last update of a schedule has recorded for a collection of a project.
func GetItemDuplicates(reader kv.Reader, projectID, collectionID uint64) (*pb.ItemDuplicates, error) {
	duplicates := &pb.ItemDuplicates{CollectionId: collectionID}
	_, err := kv.GetMessage(reader, makeKey(tableDuplicates, projectID, collectionID), duplicates)
	return duplicates, err
}

// recordDuplicates changes neither the items nor the version of the project.
func (m *mutation) recordDuplicates(duplicates *pb.ItemDuplicates) (*pb.SharingResult, error) {
	access, err := GetAccess(m.tx, m.command.User, m.command.Name)
	if err != nil {
		return nil, err
	}
	if err := access.RequireProject(RoleManager); err != nil {
		return nil, err
	}
	hashCount := len(duplicates.GetPathHashes())
	if hashCount > MaxDuplicatedItemCount || hashCount != len(duplicates.GetCounts()) {
		return nil, errcode.New(errcode.Invalid, "path_hashes has %d elements and counts %d; expected equal numbers of at most %d",
			hashCount, len(duplicates.GetCounts()), MaxDuplicatedItemCount)
	}
	key := makeKey(tableDuplicates, access.Project.Id, duplicates.GetCollectionId())
	if hashCount == 0 && !duplicates.GetIsOverflowed() {
		return &pb.SharingResult{}, m.tx.Delete(key)
	}
	return &pb.SharingResult{}, kv.SetMessage(m.tx, key, duplicates)
}
