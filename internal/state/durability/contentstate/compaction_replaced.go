package contentstate

import (
	"maps"
	"slices"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/state/durability/keyspace"
	"github.com/fedstore/fedstore/internal/state/durability/stripestate"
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
	return scanMessages(reader, []byte{keyspace.PrefixReplaced}, []byte{keyspace.PrefixReplaced + 1},
		func(key []byte, replaced *pb.ReplacedStripe) error {
			replaced.StripeId = keyspace.DecodeNumber(key, 1)
			return visit(keyspace.DecodeNumber(key, 0), replaced)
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

func (t *Transaction) DeleteReplacedStripes(command *pb.DeleteReplacedStripesCommand) error {
	if command.ExportedBackup != nil {
		return t.recordExport(command.ExportedBackup)
	}
	return t.DeleteReplacedUpTo(GetBackedUpIndex(command.BackupLogIndexes), maxDeletedReplacedCount)
}

// DeleteReplacedUpTo deletes at most maxCount stripes that were replaced by logIndex, and counts them in the result.
func (t *Transaction) DeleteReplacedUpTo(logIndex uint64, maxCount uint32) error {
	return ScanReplacedStripes(t.Tx, func(switchIndex uint64, replaced *pb.ReplacedStripe) error {
		if switchIndex > logIndex || t.Result.AcceptedCount == maxCount {
			return kv.ErrStopScan
		}
		if !t.KeepsFragments {
			err := CheckReplacedDeletion(t.Tx, t.Table, switchIndex, replaced, t.Entry.TimeNanos)
			if IsRetention(err) {
				return nil
			} else if err != nil {
				return err
			}
		}
		t.Result.AcceptedCount++
		stripe, _, err := stripestate.LoadCommittedStripe(t.Tx, replaced.StripeId)
		if err == nil && t.Entry.Version >= version.V3 {
			err = t.DeleteKey(keyspace.EncodeKey(keyspace.PrefixSuperseded, stripe.Id))
		}
		if err != nil {
			return err
		}
		if err := t.deleteStripe(stripe); err != nil {
			return err
		}
		return t.DeleteKey(keyspace.EncodeKey(keyspace.PrefixReplaced, switchIndex, stripe.Id))
	})
}

// ListSitesWithReplacedFragments returns the sites that have yet to confirm the deletion of a fragment of a
// replaced stripe of a collection. Lost sites, and failed or removed disks, which confirm nothing, are left out,
// but groupCount includes them.
func ListSitesWithReplacedFragments(
	reader kv.Reader, table *keyspace.SiteTable, collectionID uint64,
) (sites []string, groupCount uint64, _ error) {
	hasFragments := map[string]bool{}
	prefix := keyspace.EncodeKey(keyspace.PrefixDeletedStripe)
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
				return !stripestate.CanConfirmDeletions(table.GetSite(group.Site), store, fragment.DiskId)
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
