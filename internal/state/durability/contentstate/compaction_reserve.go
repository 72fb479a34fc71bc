package contentstate

import (
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/state/durability/stripestate"
	"github.com/fedstore/fedstore/internal/state/placement"
)

// A full region gains room only through compactions, so their targets may use the room that is reserved for repair
// until their sources are deleted.

// MayUseRepairRoom reports whether a compaction of the collection may do so: only if no earlier one still does.
func MayUseRepairRoom(reader kv.Reader, collectionID uint64, activeVersion uint32) (bool, error) {
	isPermitted := activeVersion >= version.V3
	err := ScanReplacedStripes(reader, func(_ uint64, replaced *pb.ReplacedStripe) error {
		if isPermitted = isPermitted && replaced.CollectionId != collectionID; !isPermitted {
			return kv.ErrStopScan
		}
		return nil
	})
	return isPermitted, err
}

// mayTargetUseRepairRoom also requires that target stays in the region of its sources, and is no larger than they.
func (t *Transaction) mayTargetUseRepairRoom(target *pb.Stripe, sourceIDs []uint64) (bool, error) {
	if !target.IsCompacted {
		return false, nil
	}
	var sourceBytes uint64
	for _, stripeID := range sourceIDs {
		source, fragmentBytes, err := stripestate.LoadCommittedStripe(t.Tx, stripeID)
		if source.GetRegion() != target.Region {
			return false, err
		}
		sourceBytes += fragmentBytes * placement.GetFragmentCount(source.GetLayout())
	}
	targetBytes, _ := placement.GetStoredBytes(target) // placement.ReserveStripe refuses an invalid layout.
	if targetBytes > sourceBytes {
		return false, nil
	}
	return MayUseRepairRoom(t.Tx, target.CollectionId, t.Entry.Version)
}
