package stripestate

import (
	"bytes"
	"cmp"
	"errors"
	"slices"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/format/content"
	"github.com/fedstore/fedstore/internal/format/erasure"
	"github.com/fedstore/fedstore/internal/state/durability/keyspace"
	"github.com/fedstore/fedstore/internal/state/placement"
)

// MaxRepairBatchSize bounds the items of one repair command, which then applies in about 100 ms.
const MaxRepairBatchSize = 1024

func checkRepairBatchSize(itemCount int) error {
	if itemCount > MaxRepairBatchSize {
		return errcode.New(errcode.Invalid, "a repair batch has %d items; the maximum is %d", itemCount, MaxRepairBatchSize)
	}
	return nil
}

// LoadCommittedStripe returns a manifest without hashes and the size of its fragments, or nil.
func LoadCommittedStripe(reader kv.Reader, stripeID uint64) (*pb.Stripe, uint64, error) {
	stripe, err := GetStripeWithoutHashes(reader, stripeID)
	if stripe.GetState() != pb.StripeState_STRIPE_STATE_COMMITTED {
		return nil, 0, err
	}
	fragmentBytes, err := placement.GetFragmentBytes(stripe)
	return stripe, fragmentBytes, err
}

// editRepair marks the sites whose counters pending affects, and returns its key in the queue of its target.
func (t *Transaction) editRepair(stripe *pb.Stripe, pending *pb.GroupPlacement) []byte {
	t.EditSite(stripe.Groups[pending.GroupIndex].Site)
	t.EditSite(pending.OwnerSite)
	return keyspace.EncodeKey(keyspace.PrefixRepair, uint64(t.EditStore(pending.Group).Id), pending.LogIndex, stripe.Id)
}

func (t *Transaction) queueRepair(stripe *pb.Stripe, pending *pb.GroupPlacement) error {
	return t.SetValue(t.editRepair(stripe, pending), []byte{byte(pending.GroupIndex)})
}

func (t *Transaction) ReserveRepairs(command *pb.ReserveRepairsCommand) error {
	if err := checkRepairBatchSize(len(command.Proposals)); err != nil {
		return err
	}
	batchReader, isWritten := keyspace.NewBatchReader(t.Tx), map[uint64]bool{}
	defer batchReader.Close()
	for _, proposal := range command.Proposals {
		var reader kv.Reader = batchReader
		if isWritten[proposal.StripeId] {
			reader = t.Tx
		}
		stripe, fragmentBytes, err := LoadCommittedStripe(reader, proposal.StripeId)
		if err != nil {
			return err
		}
		if stripe == nil {
			continue
		}
		reserved := t.reserveProposal(stripe, proposal, fragmentBytes)
		if len(reserved) == 0 {
			continue
		}
		for _, pending := range reserved {
			if err := t.queueRepair(stripe, pending); err != nil {
				return err
			}
		}
		if err := t.SaveStripe(stripe); err != nil {
			return err
		}
		isWritten[stripe.Id] = true
		t.Result.AcceptedCount++
	}
	return nil
}

// reserveProposal adds the placements of proposal to stripe and returns them, unless one is illegal
// or was planned from another generation.
func (t *Transaction) reserveProposal(stripe *pb.Stripe, proposal *pb.RepairProposal, fragmentBytes uint64) (reserved []*pb.GroupPlacement) {
	for _, proposed := range proposal.Placements {
		pending := &pb.GroupPlacement{
			GroupIndex: proposed.GroupIndex, Group: NewPlacement(proposed.Group, t.Entry.Index), LogIndex: t.Entry.Index,
			Method: proposed.Method, SupplierGroupIndex: proposed.SupplierGroupIndex, OwnerSite: proposed.OwnerSite,
		}
		if pending.Method == pb.RepairMethod_REPAIR_METHOD_LOCAL {
			pending.Group.Generation = proposed.Group.GetGeneration()
		}
		isCurrent := int(proposed.GroupIndex) < len(stripe.Groups) && stripe.Groups[proposed.GroupIndex].Generation == proposed.Group.GetGeneration()
		if !isCurrent || lacksSupplier(stripe, pending) || placement.ReserveRepair(t.Table, stripe, pending, fragmentBytes) != nil {
			for _, pending := range reserved {
				placement.EndRepair(t.Table, stripe, pending, fragmentBytes)
				t.Table.AddUsage(placement.SubtractGroup(pending.Group, stripe.Groups[pending.GroupIndex]), -int64(fragmentBytes))
			}
			return nil
		}
		reserved = append(reserved, pending)
	}
	return reserved
}

// lacksSupplier reports whether pending waits for an upload from a repair that does not exist.
func lacksSupplier(stripe *pb.Stripe, pending *pb.GroupPlacement) bool {
	supplier := placement.GetPendingGroup(stripe, pending.SupplierGroupIndex)
	return pending.Method == pb.RepairMethod_REPAIR_METHOD_SUPPLIED &&
		(supplier.GetLogIndex() != pending.LogIndex || supplier.GetMethod() != pb.RepairMethod_REPAIR_METHOD_DECODE)
}

// FinishRepairs commits each pending group that has a current acknowledgement with the manifest's
// hashes, and aborts the others that the command names.
func (t *Transaction) FinishRepairs(command *pb.FinishRepairsCommand) error {
	if err := checkRepairBatchSize(len(command.Outcomes)); err != nil {
		return err
	}
	for outcomes := command.Outcomes; len(outcomes) > 0; {
		count := 1
		for count < len(outcomes) && outcomes[count].StripeId == outcomes[0].StripeId {
			count++
		}
		if err := t.finishStripeRepairs(outcomes[:count]); err != nil {
			return err
		}
		outcomes = outcomes[count:]
	}
	return nil
}

func (t *Transaction) finishStripeRepairs(outcomes []*pb.RepairResult) error {
	stripe, fragmentBytes, err := LoadCommittedStripe(t.Tx, outcomes[0].StripeId)
	if stripe == nil || err != nil {
		return err
	}
	isChanged := false
	for _, outcome := range outcomes {
		pending := placement.GetPendingGroup(stripe, outcome.GroupIndex)
		if pending == nil || pending.LogIndex != outcome.LogIndex {
			continue
		}
		isRepaired, err := t.isRepaired(stripe, pending, outcome.AcknowledgementDigest)
		isChanged = true
		switch {
		case err != nil:
		case isRepaired:
			err = t.commitRepair(stripe, pending, fragmentBytes)
		case outcome.RequestsSharedDecode && pending.Method == pb.RepairMethod_REPAIR_METHOD_REGENERATE:
			err = t.shareDecode(stripe, pending, fragmentBytes)
		default:
			err = t.abortRepair(stripe, pending, fragmentBytes)
		}
		if err != nil {
			return err
		}
	}
	if !isChanged {
		return nil
	}
	for _, pending := range slices.Clone(stripe.PendingGroups) {
		if lacksSupplier(stripe, pending) {
			if err := t.abortRepair(stripe, pending, fragmentBytes); err != nil {
				return err
			}
		}
	}
	return t.SaveStripe(stripe)
}

// shareDecode turns failed, and the stripe's other regeneration if that is still pending, into one
// decode at the target that will be idle first. The new generation supersedes their running tasks.
func (t *Transaction) shareDecode(stripe *pb.Stripe, failed *pb.GroupPlacement, fragmentBytes uint64) error {
	shared := []*pb.GroupPlacement{failed}
	if other := placement.GetOtherRegeneration(stripe, failed); other != nil {
		shared = append(shared, other)
	}
	slices.SortStableFunc(shared, func(a, b *pb.GroupPlacement) int {
		return cmp.Compare(placement.GetReceiveSeconds(t.Table.GetSite(a.Group.Site)), placement.GetReceiveSeconds(t.Table.GetSite(b.Group.Site)))
	})
	for i, pending := range shared {
		if err := t.DeleteKey(t.editRepair(stripe, pending)); err != nil {
			return err
		}
		placement.AddRepairLoad(t.Table, stripe, pending, fragmentBytes, -1)
		pending.Method, pending.OwnerSite, pending.LogIndex, pending.Group.Generation = pb.RepairMethod_REPAIR_METHOD_DECODE, "", t.Entry.Index, t.Entry.Index
		if i > 0 {
			pending.Method, pending.SupplierGroupIndex = pb.RepairMethod_REPAIR_METHOD_SUPPLIED, shared[0].GroupIndex
		}
		placement.AddRepairLoad(t.Table, stripe, pending, fragmentBytes, 1)
		if err := t.queueRepair(stripe, pending); err != nil {
			return err
		}
	}
	return nil
}

// DigestAcknowledgement returns the hash of what a store signed. The log carries it to every site in
// place of the acknowledgement, at a twelfth of the size.
func DigestAcknowledgement(acknowledgement *pb.GroupAcknowledgement) []byte {
	digest := content.Sum(erasure.EncodeAcknowledgement(acknowledgement))
	return digest[:]
}

func (t *Transaction) isRepaired(stripe *pb.Stripe, pending *pb.GroupPlacement, digest []byte) (bool, error) {
	if len(digest) == 0 {
		return false, nil
	}
	current := stripe.Groups[pending.GroupIndex]
	if _, err := LoadHashes(t.Tx, stripe, current); err != nil {
		return false, err
	}
	expected := &pb.GroupAcknowledgement{StripeId: stripe.Id, GroupIndex: pending.GroupIndex, Generation: pending.Group.Generation}
	for i, fragment := range pending.Group.Fragments {
		expected.Fragments = append(expected.Fragments, &pb.Fragment{DiskId: fragment.DiskId, Hash: current.Fragments[i].Hash})
	}
	return bytes.Equal(digest, DigestAcknowledgement(expected)) && t.IsWorking(pending.Group, pending.LogIndex) &&
		placement.ValidateRepair(stripe, t.Table) == nil, nil
}

// commitRepair replaces a group with pending, and retires the fragments that it supersedes.
func (t *Transaction) commitRepair(stripe *pb.Stripe, pending *pb.GroupPlacement, fragmentBytes uint64) error {
	groupIndex, current := int(pending.GroupIndex), stripe.Groups[pending.GroupIndex]
	if err := t.endRepair(stripe, pending, placement.SubtractGroup(current, pending.Group), fragmentBytes); err != nil {
		return err
	}
	if err := t.unindexGroup(stripe, groupIndex); err != nil {
		return err
	}
	t.AddSharedStripeCounts(stripe, -1)
	stripe.Groups[groupIndex] = pending.Group
	written := pending.Group
	if pending.Method == pb.RepairMethod_REPAIR_METHOD_LOCAL {
		// It writes only some fragments, so it does not undo a report of damage.
		written, pending.Group.Damaged = placement.SubtractGroup(pending.Group, current), current.Damaged
		pending.Group.DamagedRowMask = current.DamagedRowMask
	}
	t.AddSharedStripeCounts(stripe, 1)
	t.Header.RepairedGroupCount++
	t.Header.RepairedBytes += placement.GetGroupBytes(written, fragmentBytes)
	t.Result.AcceptedCount++
	return t.indexGroup(stripe, groupIndex)
}

// abortRepair retires the fragments that pending may have written.
func (t *Transaction) abortRepair(stripe *pb.Stripe, pending *pb.GroupPlacement, fragmentBytes uint64) error {
	return t.endRepair(stripe, pending, placement.SubtractGroup(pending.Group, stripe.Groups[pending.GroupIndex]), fragmentBytes)
}

func (t *Transaction) AbortRepairs(stripe *pb.Stripe, fragmentBytes uint64) error {
	for len(stripe.PendingGroups) > 0 {
		if err := t.abortRepair(stripe, stripe.PendingGroups[0], fragmentBytes); err != nil {
			return err
		}
	}
	return nil
}

func (t *Transaction) endRepair(stripe *pb.Stripe, pending *pb.GroupPlacement, superseded *pb.Group, fragmentBytes uint64) error {
	if err := t.DeleteKey(t.editRepair(stripe, pending)); err != nil {
		return err
	}
	placement.EndRepair(t.Table, stripe, pending, fragmentBytes)
	firstRetired := len(stripe.RetiredGroups)
	t.RetireGroup(stripe, pending.GroupIndex, superseded, fragmentBytes)
	return t.QueueDeletions(stripe.Id, stripe.RetiredGroups[firstRetired:])
}

func (t *Transaction) ReportDamage(command *pb.ReportDamageCommand) error {
	if err := checkRepairBatchSize(len(command.Groups)); err != nil {
		return err
	}
	for _, report := range command.Groups {
		stripe, _, err := LoadCommittedStripe(t.Tx, report.StripeId)
		if err != nil {
			return err
		}
		if int(report.GroupIndex) >= len(stripe.GetGroups()) {
			continue
		}
		group := stripe.Groups[report.GroupIndex]
		if group.Site != command.Site || group.Store != command.Store || group.Generation != report.Generation {
			continue
		}
		var rowMask uint64
		if t.Entry.Version >= version.V5 {
			rowMask = report.RowMask
		}
		if err := t.markDamaged(stripe, int(report.GroupIndex), rowMask); err != nil {
			return err
		}
	}
	return nil
}

// markDamaged adds the rows of rowMask, or all if that is 0, to the damage of a group.
func (t *Transaction) markDamaged(stripe *pb.Stripe, groupIndex int, rowMask uint64) error {
	group := stripe.Groups[groupIndex]
	if group.Damaged {
		if group.DamagedRowMask == 0 || rowMask != 0 && rowMask&^group.DamagedRowMask == 0 {
			return nil
		} else if rowMask != 0 {
			rowMask |= group.DamagedRowMask
		}
		group.DamagedRowMask, t.EditStore(group).DamageLogIndex = rowMask, t.Entry.Index
		return t.SaveStripe(stripe)
	}
	group.Damaged, group.DamagedRowMask, t.EditStore(group).DamageLogIndex = true, rowMask, t.Entry.Index
	return errors.Join(t.indexGroup(stripe, groupIndex), t.SaveStripe(stripe))
}
