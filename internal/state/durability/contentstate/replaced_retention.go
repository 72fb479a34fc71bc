package contentstate

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/state/durability/keyspace"
	"github.com/fedstore/fedstore/internal/state/durability/stripestate"
	"github.com/fedstore/fedstore/internal/state/placement"
)

// From version.V3 on, a stripe whose content a protect has saved again is replaced too, and a replaced
// stripe also stays for the last exported backup, and while its successor has no margin.

// isResaving reports whether the content that stripe loses in this entry moves to another stripe of its region.
func (t *Transaction) isResaving(stripe *pb.Stripe) bool {
	return t.savedStripe != nil && t.savedStripe.Id != stripe.Id && t.savedStripe.Region == stripe.Region
}

// retireStripe deletes a stripe that has lost its last reference, or records it as replaced if it is superseded
// or preserved.
func (t *Transaction) retireStripe(stripe *pb.Stripe) error {
	key := keyspace.EncodeKey(keyspace.PrefixSuperseded, stripe.Id)
	targetIDs, isSuperseded, err := t.Tx.Get(key)
	if err != nil {
		return err
	}
	if !isSuperseded && stripestate.CheckNotPreserved(t.Table, t.Header, stripe, t.Entry.Index) == nil {
		return t.deleteStripe(stripe)
	}
	mark := &pb.GarbageMark{SinceNs: t.Entry.TimeNanos}
	if _, err := kv.GetMessage(t.Tx, keyspace.EncodeKey(keyspace.PrefixGarbage, stripe.CollectionId, stripe.Id), mark); err != nil {
		return err
	}
	return t.saveReplacedStripe(stripe, &pb.ReplacedStripe{
		ReplacedNs: t.Entry.TimeNanos, GarbageSinceNs: mark.SinceNs, CollectionId: stripe.CollectionId,
		TargetStripeIds: keyspace.DecodeNumbers(targetIDs), IsUrgent: getSiteMargin(t.Table, stripe) < placement.ParityGroupCount,
		IsResaved: mark.IsResaved,
	})
}

func (t *Transaction) saveReplacedStripe(stripe *pb.Stripe, replaced *pb.ReplacedStripe) error {
	stripe.ReferenceCount, stripe.ReplacedLogIndex = 0, t.Entry.Index
	return errors.Join(t.unindexForCompaction(stripe), t.SaveStripe(stripe),
		t.SetMessage(keyspace.EncodeKey(keyspace.PrefixReplaced, t.Entry.Index, stripe.Id), replaced))
}

// getSiteMargin returns how many further site losses stripe survives. It is negative if stripe is unreadable.
func getSiteMargin(table *keyspace.SiteTable, stripe *pb.Stripe) int {
	margin := placement.ParityGroupCount
	for _, group := range stripe.GetGroups() {
		if !table.IsReadable(group) || !table.IsConfirmed(group, stripe.Id) {
			margin--
		}
	}
	return margin
}

// checkTargetMargins refuses a switch to a target that has lost more sites since its commit than a source has.
func (s *stripeSwitch) checkTargetMargins() error {
	for _, target := range s.targets {
		margin := getSiteMargin(s.Table, target)
		isBetter := func(source *pb.Stripe) bool { return getSiteMargin(s.Table, source) > margin }
		if s.Entry.Version >= version.V3 && slices.ContainsFunc(s.sources, isBetter) {
			return errcode.New(errcode.Conflict, "stripe %d has margin %d, less than a stripe that it would replace",
				target.Id, margin)
		}
	}
	return nil
}

// recordErasure states that the collection's replaced stripes may hold bytes that must now leave their sites.
func (t *Transaction) recordErasure(collectionID uint64) error {
	if t.Entry.Version < version.V3 {
		return nil
	}
	return t.SetValue(keyspace.EncodeKey(keyspace.PrefixExport, collectionID), keyspace.AppendNumbers(nil, t.Entry.Index))
}

// NewExportCommand returns the command that follows the export of a backup of state, which is at logIndex.
func NewExportCommand(state kv.Reader, logIndex uint64, retentionPeriodNanos int64) (*pb.DurabilityCommand, error) {
	header, err := keyspace.GetHeader(state)
	exported := &pb.ExportedBackup{
		LogIndex: logIndex, LastStripeId: header.GetLastStripeId(), LastStoreId: header.GetLastStoreId(),
		LifetimeNs: min(retentionPeriodNanos, int64(CompactionDeadline)),
	}
	return &pb.DurabilityCommand{Command: &pb.DurabilityCommand_DeleteReplacedStripes{
		DeleteReplacedStripes: &pb.DeleteReplacedStripesCommand{ExportedBackup: exported},
	}}, err
}

func (t *Transaction) recordExport(exported *pb.ExportedBackup) error {
	last := &pb.ExportedBackup{}
	if _, err := kv.GetMessage(t.Tx, keyspace.EncodeKey(keyspace.PrefixExport), last); err != nil || last.LogIndex > exported.LogIndex {
		return err
	}
	exported.TimeNs = t.Entry.TimeNanos
	return t.SetMessage(keyspace.EncodeKey(keyspace.PrefixExport), exported)
}

// CheckReplacedDeletion returns errcode.Unavailable if a stripe that was replaced at switchIndex must stay at
// nowNanos, whichever backups the cores hold.
func CheckReplacedDeletion(
	reader kv.Reader, table *keyspace.SiteTable, switchIndex uint64, replaced *pb.ReplacedStripe, nowNanos int64,
) error {
	header, headerErr := keyspace.GetHeader(reader)
	source, err := stripestate.GetStripeWithoutHashes(reader, replaced.StripeId)
	if err := cmp.Or(headerErr, err, stripestate.CheckNotPreserved(table, header, source, switchIndex)); err != nil {
		return err
	}
	for _, targetID := range replaced.TargetStripeIds {
		target, err := stripestate.GetStripeWithoutHashes(reader, targetID)
		if err != nil {
			return err
		}
		if getSiteMargin(table, target) > 0 || target.ReplacedLogIndex != 0 {
			continue
		}
		if getSiteMargin(table, source) > max(-1, getSiteMargin(table, target)) {
			return errcode.New(errcode.Unavailable, "replaced stripe %d stays while its successor %d has no margin",
				replaced.StripeId, targetID)
		}
	}
	exported := &pb.ExportedBackup{}
	_, err = kv.GetMessage(reader, keyspace.EncodeKey(keyspace.PrefixExport), exported)
	isNeeded := switchIndex > exported.LogIndex &&
		nowNanos-exported.TimeNs < exported.LifetimeNs && !kv.IsFutureTime(exported.TimeNs, nowNanos)
	// Re-saved content may be deleted later. An export that precedes its garbage mark expires before CompactionDeadline.
	canWait := replaced.GarbageSinceNs == 0 || replaced.IsResaved && exported.TimeNs <= replaced.GarbageSinceNs
	if err != nil || !isNeeded || !canWait {
		return err
	}
	if isNeeded, err := isNeededByBackup(reader, table, exported, replaced); !isNeeded || err != nil {
		return err
	}
	erasureIndex, hasErasure, err := reader.Get(keyspace.EncodeKey(keyspace.PrefixExport, replaced.CollectionId))
	if err != nil || hasErasure && keyspace.DecodeNumbers(erasureIndex)[0] >= switchIndex {
		return err
	}
	return errcode.New(errcode.Unavailable, "the last 'fedstore core backup' needs the replaced stripes, so they stay "+
		"until an administrator takes another, or until %s",
		time.Unix(0, exported.TimeNs+exported.LifetimeNs).UTC().Format(time.RFC3339))
}

// isNeededByBackup reports whether replaced may have bytes of exported that its restore would find in no target.
func isNeededByBackup(
	reader kv.Reader, table *keyspace.SiteTable, exported *pb.ExportedBackup, replaced *pb.ReplacedStripe,
) (bool, error) {
	source, err := stripestate.GetStripeWithoutHashes(reader, replaced.StripeId)
	if err != nil || replaced.StripeId > exported.LastStripeId && !source.GetIsCompacted() {
		return false, err
	}
	isLaterStore := func(group *pb.Group) bool {
		return table.GetStore(group.Site, group.Store).GetId() > exported.LastStoreId
	}
	for _, targetID := range replaced.TargetStripeIds {
		target, err := stripestate.GetStripeWithoutHashes(reader, targetID)
		if err != nil || slices.ContainsFunc(target.GetGroups(), isLaterStore) {
			return true, err
		}
	}
	return !replaced.HasManifestCopies || replaced.IsResaved, nil
}

// IsRetention reports whether err, from CheckReplacedDeletion, is a reason to keep the stripe and no storage failure.
func IsRetention(err error) bool {
	_, isRetention := errors.AsType[*errcode.Error](err)
	return isRetention
}
