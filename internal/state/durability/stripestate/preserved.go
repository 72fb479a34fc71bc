package stripestate

import (
	"slices"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/state/durability/keyspace"
)

// CheckRestoreReleased returns errcode.Unavailable while any working disk may hold fragments that a restore has
// preserved. No manifest names those, so repair cannot move them.
func CheckRestoreReleased(reader kv.Reader) error {
	header, err := keyspace.GetHeader(reader)
	if last := GetLastRestore(header.GetRestores()); last != nil && !last.IsReleased {
		return NewUnreleasedError(last.LogIndex)
	}
	return err
}

// CheckNotPreserved returns errcode.Unavailable if stripe, which lost its last reference at logIndex, must stay until the
// last restore is released. That holds for each stripe of an earlier history, which may still reference it, except those
// that the restore itself found deleted. Before version.V5, it holds only for a recovered target that may have the only
// copy of a file which followed the backup.
func CheckNotPreserved(table *keyspace.SiteTable, header *pb.DurabilityHeader, stripe *pb.Stripe, logIndex uint64) error {
	restores := header.GetRestores()
	if last := GetLastRestore(restores); header.GetFormatVersion() >= keyspace.GetFormatVersion(version.V5) &&
		stripe != nil && stripe.Id < last.GetLogIndex() && !last.IsReleased && logIndex != last.LogIndex {
		return errcode.New(errcode.Unavailable, "stripe %d stays, because the history before the last restore may need it; "+
			"the sites' administrators must first run 'fedstore stripe approve-release %d'", stripe.Id, last.LogIndex)
	}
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

// IsPreserved reports whether a store must keep an unreferenced fragment of generation, because a
// log entry that a restore lost may have referenced it, and that restore is not released. isQueued tells
// whether its disk and stripe are in the deletion queue, which speaks only for the generations that the backup knew.
func IsPreserved(restores []*pb.MetadataRestore, generation uint64, isQueued bool) bool {
	return slices.ContainsFunc(restores, func(restore *pb.MetadataRestore) bool {
		return !restore.IsReleased && generation < restore.LogIndex && (!isQueued || generation > restore.BackupLogIndex)
	})
}

// IsAtLaterSite reports whether stripeID precedes an unreleased restore whose backup lacks the site of group.
func IsAtLaterSite(restores []*pb.MetadataRestore, stripeID uint64, group *pb.Group) bool {
	return slices.ContainsFunc(restores, func(restore *pb.MetadataRestore) bool {
		return !restore.IsReleased && stripeID < restore.LogIndex &&
			len(restore.BackupSites) > 0 && !slices.Contains(restore.BackupSites, group.Site)
	})
}

// IsRecovered reports whether a restore knows all content of stripeID, so that the deletion queue speaks for it.
func IsRecovered(restores []*pb.MetadataRestore, stripeID uint64) bool {
	return slices.ContainsFunc(restores, func(restore *pb.MetadataRestore) bool {
		return slices.Contains(restore.RecoveredStripeIds, stripeID)
	})
}

// GetRestoreLogIndex returns the first log index after the last of restores, or 0.
func GetRestoreLogIndex(restores []*pb.MetadataRestore) uint64 {
	return GetLastRestore(restores).GetLogIndex()
}

// GetLastRestore returns the last of restores, or nil.
func GetLastRestore(restores []*pb.MetadataRestore) *pb.MetadataRestore {
	if len(restores) == 0 {
		return nil
	}
	return restores[len(restores)-1]
}
