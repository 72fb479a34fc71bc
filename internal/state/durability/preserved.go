package durability

import (
	"slices"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
)

// CheckRestoreReleased returns errcode.Unavailable while any working disk may hold fragments that a restore has
// preserved. No manifest names those, so repair cannot move them.
func CheckRestoreReleased(reader kv.Reader) error {
	header, err := GetHeader(reader)
	if last := GetLastRestore(header.GetRestores()); last != nil && !last.IsReleased {
		return NewUnreleasedError(last.LogIndex)
	}
	return err
}

// checkNotPreserved returns errcode.Unavailable if the stores would keep fragments of stripe after its deletion,
// because it is a recovered target that may have the only copy of a file which followed the backup.
func checkNotPreserved(table *SiteTable, restores []*pb.MetadataRestore, stripe *pb.Stripe) error {
	isPreserved := func(group *pb.Group) bool { return IsPreserved(restores, group.Generation, true) }
	if !table.IsFenced || IsRecovered(restores, stripe.GetId()) || !slices.ContainsFunc(stripe.GetGroups(), isPreserved) {
		return nil
	}
	return errcode.New(errcode.Unavailable, "stripe %d stays, because it also holds files that only a later backup names; "+
		"the sites' administrators must first run 'fedstore stripe approve-release %d'", stripe.Id, GetRestoreLogIndex(restores))
}

// NewUnreleasedError returns the error of CheckRestoreReleased for the restore with restoreID.
func NewUnreleasedError(restoreID uint64) error {
	return errcode.New(errcode.Unavailable, "the disks may hold preserved fragments, which only a later backup names; "+
		"the sites' administrators must first run 'fedstore stripe approve-release %d'", restoreID)
}
