package contentstate

import (
	"bytes"
	"errors"
	"slices"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/format/blob"
	"github.com/fedstore/fedstore/internal/format/content"
	"github.com/fedstore/fedstore/internal/format/keytable"
	"github.com/fedstore/fedstore/internal/format/pack"
	"github.com/fedstore/fedstore/internal/state/durability/keyspace"
	"github.com/fedstore/fedstore/internal/state/durability/stripestate"
	"github.com/fedstore/fedstore/internal/state/placement"
)

// maxPackCapsuleSize is several times the size of a capsule.
const maxPackCapsuleSize = 1024

// CommitStripe turns a reservation into a manifest and saves the files that it completes. If an
// acknowledgement is not current, it changes nothing and lists the group in the result; so it does
// for an item whose base or parts cannot be used.
func (t *Transaction) CommitStripe(caller SessionCaller, command *pb.CommitStripeCommand) error {
	session, stripe, err := t.loadSessionStripe(caller, command.StripeId)
	if err != nil {
		return err
	}
	if err := setFragmentHashes(stripe, command.FragmentHashes); err != nil || stripe.State == pb.StripeState_STRIPE_STATE_COMMITTED {
		return err
	}
	if len(command.PackCapsule) == 0 || len(command.PackCapsule) > maxPackCapsuleSize {
		return errcode.New(errcode.Invalid, "pack_capsule of stripe %d has %d bytes; expected 1 to %d", stripe.Id, len(command.PackCapsule), maxPackCapsuleSize)
	}
	if command, err = restoreStagedHashes(t.Tx, stripe, command); err != nil {
		return err
	}
	items, err := parseItems(stripe, command.Items)
	if err != nil {
		return err
	}
	if err := t.checkPurpose(session.Purpose, stripe.CollectionId); err != nil {
		return err
	}
	if err := t.checkItemRegions(stripe, items); err != nil {
		return err
	}
	if err := t.checkQuotaExcess(stripe, items); err != nil {
		return err
	}
	if err := placement.Validate(stripe, t.Table); err != nil {
		return err
	}
	for groupIndex, group := range stripe.Groups {
		position := slices.IndexFunc(command.Acknowledgements, func(a *pb.GroupAcknowledgement) bool { return int(a.GroupIndex) == groupIndex })
		if position < 0 {
			return errcode.New(errcode.Invalid, "group %d of stripe %d has no acknowledgement", groupIndex, stripe.Id)
		}
		if !t.IsWorking(group, group.Generation) || !isAcknowledged(stripe.Id, group, command.Acknowledgements[position]) {
			t.Result.StaleGroupIndexes = append(t.Result.StaleGroupIndexes, uint32(groupIndex))
		}
	}
	if len(t.Result.StaleGroupIndexes) > 0 {
		return nil
	}
	if t.Entry.Version >= version.V4 {
		stripe.KeyTableEntryCount = countKeyTableEntries(stripe, items)
	}
	if stripe.IsCompacted {
		return errors.Join(t.saveManifest(session, stripe, command), t.SaveStripe(stripe),
			t.saveSession(caller, session))
	}
	writer, err := t.newCopyWriter(caller.SessionID, session, stripe.CollectionId)
	if err != nil {
		return err
	}
	defer writer.Close()
	writer.setUnstablePaths(command.UnstablePaths)
	stripestate.SetLabelSalts(items, command.LabelSalts)
	plans, err := writer.planBlobs(stripe, items)
	if err != nil || len(t.Result.RefusedIndexes) > 0 {
		return err
	}

	if err := t.saveManifest(session, stripe, command); err != nil {
		return err
	}
	if err := t.saveSummary(stripe, getItemRange(items)); err != nil {
		return err
	}
	if err := writer.saveItems(stripe, items, plans); err != nil {
		return err
	}
	return t.saveSession(caller, session)
}

// countKeyTableEntries returns 0 unless the payload after the last of items has the size of their key table.
func countKeyTableEntries(stripe *pb.Stripe, items []*pb.PackItem) (count uint32) {
	for _, item := range items {
		if keytable.HasEntry(item.Record, item.File.Size) {
			count++
		}
	}
	last := items[len(items)-1]
	lastSize, _ := getRecordSize(stripe, last) // parseItems has checked it
	if count < keytable.MinEntryCount || last.Extent.Offset+lastSize+uint64(keytable.GetSize(int(count))) != stripe.PayloadSize {
		return 0
	}
	return count
}

// saveManifest makes stripe committed. The caller then stores stripe and session.
func (t *Transaction) saveManifest(
	session *pb.ProtectSession, stripe *pb.Stripe, command *pb.CommitStripeCommand,
) error {
	stripe.State, stripe.PackCapsule = pb.StripeState_STRIPE_STATE_COMMITTED, command.PackCapsule
	session.ReservedStripeCount--
	t.Header.ReservedStripeCount--
	t.Header.CommittedStripeCount++
	if err := t.IndexStripe(stripe); err != nil {
		return err
	}
	if err := t.SetValue(keyspace.EncodeKey(keyspace.PrefixItems, stripe.Id), command.Items); err != nil {
		return err
	}
	return t.SetValue(keyspace.EncodeKey(keyspace.PrefixHashes, stripe.Id), bytes.Join(command.FragmentHashes, nil))
}

// setFragmentHashes records the writer's hashes in a reserved stripe. For a committed stripe it
// checks that they are the recorded ones, which makes a commit idempotent.
func setFragmentHashes(stripe *pb.Stripe, hashes [][]byte) error {
	if expectedCount := len(stripe.Groups) * len(stripe.Groups[0].Fragments); len(hashes) != expectedCount {
		return errcode.New(errcode.Invalid, "stripe %d has %d fragments, but the commit has %d hashes", stripe.Id, expectedCount, len(hashes))
	}
	for _, group := range stripe.Groups {
		for _, fragment := range group.Fragments {
			hash := hashes[0]
			if len(hash) != keyspace.HashSize {
				return errcode.New(errcode.Invalid, "a fragment hash of stripe %d has %d bytes; expected %d", stripe.Id, len(hash), keyspace.HashSize)
			}
			if stripe.State == pb.StripeState_STRIPE_STATE_COMMITTED && !bytes.Equal(fragment.Hash, hash) {
				return errcode.New(errcode.Conflict, "stripe %d is already committed with other fragment hashes", stripe.Id)
			}
			fragment.Hash, hashes = hash, hashes[1:]
		}
	}
	return nil
}

// isAcknowledged reports whether acknowledgement has the generation, disks and hashes of group.
func isAcknowledged(stripeID uint64, group *pb.Group, acknowledgement *pb.GroupAcknowledgement) bool {
	return acknowledgement.GetStripeId() == stripeID && acknowledgement.GetGeneration() == group.Generation &&
		slices.EqualFunc(group.Fragments, acknowledgement.GetFragments(), func(expected, actual *pb.Fragment) bool {
			return expected.DiskId == actual.DiskId && bytes.Equal(expected.Hash, actual.Hash)
		})
}

// parseItems decodes the items of stripe, and checks that their records are disjoint and inside the payload.
func parseItems(stripe *pb.Stripe, encoded []byte) ([]*pb.PackItem, error) {
	var items []*pb.PackItem
	var recordEnd uint64
	err := stripestate.DecodeItems(encoded, stripe.Id, func(item *pb.PackItem) error {
		file, extent := item.File, item.Extent
		if len(items) == pack.MaxItemCount {
			return errcode.New(errcode.Invalid, "stripe %d has more than %d items", stripe.Id, pack.MaxItemCount)
		}
		if err := checkItemFile(file, stripe.CollectionId); err != nil {
			return err
		}
		recordSize, err := getRecordSize(stripe, item)
		if err != nil {
			return err
		}
		if extent.Offset < recordEnd || extent.Offset > stripe.PayloadSize || recordSize > stripe.PayloadSize-extent.Offset {
			return errcode.New(errcode.Invalid, "item %q has %d bytes at offset %d, but stripe %d has only [%d, %d) unused",
				file.Path, recordSize, extent.Offset, stripe.Id, recordEnd, stripe.PayloadSize)
		}
		recordEnd = extent.Offset + recordSize
		items = append(items, item)
		return nil
	})
	if errors.Is(err, stripestate.ErrMalformedItems) || err == nil && len(items) == 0 {
		return nil, errcode.New(errcode.Invalid, "the items of stripe %d are empty or malformed", stripe.Id)
	}
	return items, err
}

func checkItemFile(file *pb.FileVersion, collectionID uint64) error {
	if err := names.ValidatePath(file.Path); err != nil {
		return err
	}
	if file.CollectionId != collectionID || file.Mode > 0o777 || uint32(file.Type) > uint32(pb.EntryType_ENTRY_TYPE_SYMLINK) {
		return errcode.New(errcode.Invalid, "item %q has collection %d, mode %#o and type %d, which collection %d cannot hold",
			file.Path, file.CollectionId, file.Mode, file.Type, collectionID)
	}
	return nil
}

// getRecordSize fails unless the record of item is valid in the format of stripe.
func getRecordSize(stripe *pb.Stripe, item *pb.PackItem) (uint64, error) {
	file, extent := item.File, item.Extent
	if hasRecord := item.Record != nil; hasRecord != (stripe.FormatVersion == blob.FormatVersion) {
		return 0, errcode.New(errcode.Invalid, "item %q does not have format %d of stripe %d",
			file.Path, stripe.FormatVersion, stripe.Id)
	} else if hasRecord && stripe.IsCompacted {
		return getMovedSize(item)
	} else if item.Record.GetMoved() != nil {
		return 0, errcode.New(errcode.Invalid, "item %q has moved, but no compaction writes stripe %d",
			file.Path, stripe.Id)
	} else if hasRecord {
		return uint64(item.Record.Size), checkRecord(item)
	}
	blockCount := content.GetBlockCount(file.Size)
	if extent.BlockCount == 0 || extent.FirstBlock >= blockCount || extent.BlockCount > blockCount-extent.FirstBlock ||
		extent.BlockCount > stripe.PayloadSize/content.BlockSize+1 {
		return 0, errcode.New(errcode.Invalid, "item %q has %d blocks from block %d, which exceeds its %d blocks or the payload of stripe %d",
			file.Path, extent.BlockCount, extent.FirstBlock, blockCount, stripe.Id)
	}
	return pack.GetRecordSize(file.Size, extent.FirstBlock, extent.BlockCount), nil
}
