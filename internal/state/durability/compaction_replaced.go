package durability

import (
	"maps"
	"slices"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/state/placement"
)

// A backup from before a switch knows only the replaced stripes. They stay until RequiredBackupCount sites hold
// a later one, so that one of those survives the loss of any two sites.

const (
	// RequiredBackupCount is the number of sites that must hold a backup which includes a switch.
	RequiredBackupCount = placement.ParityGroupCount + 1
	// maxDeletedReplacedCount bounds one entry. Each stripe queues up to 90 fragments.
	maxDeletedReplacedCount = 256
)

// ScanReplacedStripes calls visit for each replaced stripe, in the order of their switches. visit may return
// kv.ErrStopScan.
func ScanReplacedStripes(reader kv.Reader, visit func(switchIndex uint64, replaced *pb.ReplacedStripe) error) error {
	return scanMessages(reader, []byte{prefixReplaced}, []byte{prefixReplaced + 1},
		func(key []byte, replaced *pb.ReplacedStripe) error {
			replaced.StripeId = decodeNumber(key, 1)
			return visit(decodeNumber(key, 0), replaced)
		})
}

// GetBackedUpIndex returns the highest log index that the backups of enough sites include, or 0.
func GetBackedUpIndex(indexBySite map[string]uint64) uint64 {
	indexes := slices.Sorted(maps.Values(indexBySite))
	if len(indexes) < RequiredBackupCount {
		return 0
	}
	return indexes[len(indexes)-RequiredBackupCount]
}

func (t *transaction) deleteReplacedStripes(command *pb.DeleteReplacedStripesCommand) error {
	if command.ExportedBackup != nil {
		return t.recordExport(command.ExportedBackup)
	}
	return t.deleteReplacedUpTo(GetBackedUpIndex(command.BackupLogIndexes), maxDeletedReplacedCount)
}

// deleteReplacedUpTo deletes at most maxCount stripes that were replaced by logIndex, and counts them in the result.
func (t *transaction) deleteReplacedUpTo(logIndex uint64, maxCount uint32) error {
	return ScanReplacedStripes(t.tx, func(switchIndex uint64, replaced *pb.ReplacedStripe) error {
		if switchIndex > logIndex || t.result.AcceptedCount == maxCount {
			return kv.ErrStopScan
		}
		if !t.keepsFragments {
			err := CheckReplacedDeletion(t.tx, t.table, switchIndex, replaced, t.entry.TimeNanos)
			if IsRetention(err) {
				return nil
			} else if err != nil {
				return err
			}
		}
		t.result.AcceptedCount++
		stripe, _, err := loadCommittedStripe(t.tx, replaced.StripeId)
		if err == nil && t.entry.Version >= version.V3 {
			err = t.deleteKey(encodeKey(prefixSuperseded, stripe.Id))
		}
		if err != nil {
			return err
		}
		if err := t.deleteStripe(stripe); err != nil {
			return err
		}
		return t.deleteKey(encodeKey(prefixReplaced, switchIndex, stripe.Id))
	})
}

// ListSitesWithReplacedFragments returns the sites that have yet to confirm the deletion of a fragment of a
// replaced stripe of a collection. Lost sites, and failed or removed disks, which confirm nothing, are left out,
// but groupCount includes them.
func ListSitesWithReplacedFragments(
	reader kv.Reader, table *SiteTable, collectionID uint64,
) (sites []string, groupCount uint64, _ error) {
	hasFragments := map[string]bool{}
	prefix := encodeKey(prefixDeletedStripe)
	err := scanMessages(reader, prefix, kv.GetPrefixEnd(prefix), func(_ []byte, deleted *pb.Stripe) error {
		if deleted.CollectionId != collectionID || deleted.ReplacedLogIndex == 0 {
			return nil
		}
		groupCount += uint64(len(deleted.RetiredGroups))
		for _, retired := range deleted.RetiredGroups {
			group := retired.Group
			if hasFragments[group.Site] || table.GetSite(group.Site).GetState() == pb.SiteState_SITE_STATE_LOST {
				continue
			}
			store := table.GetStore(group.Site, group.Store)
			group.Fragments = slices.DeleteFunc(group.Fragments, func(fragment *pb.Fragment) bool {
				return !canConfirmDeletions(table.GetSite(group.Site), store, fragment.DiskId)
			})
			if isQueued, err := isDeletionQueued(reader, table, deleted.Id, group); err != nil {
				return err
			} else if isQueued {
				hasFragments[group.Site] = true
			}
		}
		return nil
	})
	return slices.Sorted(maps.Keys(hasFragments)), groupCount, err
}
