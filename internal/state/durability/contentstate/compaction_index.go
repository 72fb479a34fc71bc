package contentstate

import (
	"errors"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/format/pack"
	"github.com/fedstore/fedstore/internal/state/durability/keyspace"
	"github.com/fedstore/fedstore/internal/state/durability/stripestate"
	"github.com/fedstore/fedstore/internal/state/placement"
)

// Two indexes lead a compaction to its work without a scan of the stripes: garbage marks, and the shapes of
// the stripes that are small or narrow.

const (
	// CompactionDeadline is the time within which unreferenced bytes must be deleted.
	CompactionDeadline = 7 * 24 * time.Hour
	// A stripe is small if it has less than half of maxBatchBytes and of the most items, so that any two merge.
	maxSmallPayloadSize = maxBatchBytes / 2
	maxSmallItemCount   = pack.MaxItemCount / 2
	// smallClass is the class of a small stripe. That of a narrow one is its overhead.
	smallClass = 0
	// minNarrowOverhead is 10% above the overhead of the default layout.
	minNarrowOverhead = 155
	// maxStatusStripeCount bounds the stripes that a status reads, to about 20 ms.
	maxStatusStripeCount = 100_000
)

// getOverhead returns the stored size of a stripe in percent of its payload.
func getOverhead(layout *pb.Layout) uint64 {
	groupCount, fragmentCount := uint64(layout.DataGroupCount), uint64(layout.DataFragmentCount)
	return 100 * (groupCount + placement.ParityGroupCount) * (fragmentCount + 1) / (groupCount * fragmentCount)
}

func encodeShapeKey(collectionID uint64, region string, numbers ...uint64) []byte {
	return keyspace.AppendNumbers(append(append(keyspace.EncodeKey(keyspace.PrefixShape, collectionID), region...), 0), numbers...)
}

// getShapeKey returns nil for a stripe that is neither small nor narrow.
func getShapeKey(stripe *pb.Stripe) []byte {
	class := getOverhead(stripe.Layout)
	if stripe.PayloadSize < maxSmallPayloadSize {
		class = smallClass
	} else if class < minNarrowOverhead {
		return nil
	}
	return encodeShapeKey(stripe.CollectionId, stripe.Region, class, stripe.Id)
}

// indexOriginalStripe records a stripe that a protect has just committed, or that version 1 stored. Each of
// its records has one reference, or is garbage.
func (t *Transaction) indexOriginalStripe(stripe *pb.Stripe, itemCount int) error {
	return t.indexForCompaction(stripe, itemCount, stripe.ReferenceCount < uint64(itemCount))
}

func (t *Transaction) indexForCompaction(stripe *pb.Stripe, itemCount int, hasGarbage bool) error {
	if t.Entry.Version < version.V2 {
		return nil
	}
	if hasGarbage {
		if err := t.markGarbage(stripe.CollectionId, stripe.Id); err != nil {
			return err
		}
	}
	key := getShapeKey(stripe)
	if key == nil || stripe.PayloadSize < maxSmallPayloadSize && itemCount > maxSmallItemCount {
		return nil
	}
	return t.SetMessage(key, &pb.StripeShape{
		PayloadSize: stripe.PayloadSize, FormatVersion: stripe.FormatVersion, KeyId: stripe.KeyId,
		CommittedNs: t.Entry.TimeNanos,
	})
}

// unindexForCompaction is part of the replacement or the deletion of a stripe.
func (t *Transaction) unindexForCompaction(stripe *pb.Stripe) error {
	if key := getShapeKey(stripe); key != nil {
		if err := t.DeleteKey(key); err != nil {
			return err
		}
	}
	return t.DeleteKey(keyspace.EncodeKey(keyspace.PrefixGarbage, stripe.CollectionId, stripe.Id))
}

// markGarbage records that a committed stripe has lost a reference.
func (t *Transaction) markGarbage(collectionID, stripeID uint64) error {
	if t.Entry.Version < version.V2 || t.markedStripeIDs[stripeID] {
		return nil
	}
	if t.markedStripeIDs == nil {
		t.markedStripeIDs = map[uint64]bool{}
	}
	t.markedStripeIDs[stripeID] = true
	key, mark := keyspace.EncodeKey(keyspace.PrefixGarbage, collectionID, stripeID), &pb.GarbageMark{}
	found, err := kv.GetMessage(t.Tx, key, mark)
	var stripe *pb.Stripe
	if err == nil && t.savedStripe != nil && (!found || mark.IsResaved) {
		stripe, err = stripestate.GetStripeWithoutHashes(t.Tx, stripeID)
	}
	if err != nil {
		return err
	}
	mark.IsResaved = stripe != nil && t.isResaving(stripe)
	if !found {
		mark.SinceNs = t.Entry.TimeNanos
	}
	mark.LogIndex = t.Entry.Index
	return t.SetMessage(key, mark)
}

// ClearGarbageMarks keeps the mark of a stripe that has lost a reference since the proposer read it.
func (t *Transaction) ClearGarbageMarks(command *pb.ClearGarbageMarksCommand) error {
	for _, stripeID := range command.StripeIds {
		key, mark := keyspace.EncodeKey(keyspace.PrefixGarbage, command.CollectionId, stripeID), &pb.GarbageMark{}
		found, err := kv.GetMessage(t.Tx, key, mark)
		if found && err == nil && mark.LogIndex <= command.LogIndex {
			err = t.DeleteKey(key)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// scanMessages calls visit with each key in [lower, upper) and its decoded value.
func scanMessages[Message any, Pointer interface {
	*Message
	proto.Message
}](reader kv.Reader, lower, upper []byte, visit func(key []byte, message Pointer) error) error {
	return kv.ScanRange(reader, lower, upper, func(key, value []byte) error {
		message := Pointer(new(Message))
		if err := proto.Unmarshal(value, message); err != nil {
			return err
		}
		return visit(key, message)
	})
}

// GetCompactionStatus returns the status without its names, and the collections that are overdue at nowNanos.
func GetCompactionStatus(reader kv.Reader, nowNanos int64) (_ *pb.CompactionStatus, overdueIDs []uint64, _ error) {
	status, isOverdue := &pb.CompactionStatus{}, map[uint64]bool{}
	countStripe := func(count *uint64, collectionID uint64, garbageSinceNanos int64) error {
		if *count == maxStatusStripeCount {
			status.IsTruncated = true
			return kv.ErrStopScan
		}
		*count++
		if garbageSinceNanos != 0 && nowNanos-garbageSinceNanos > int64(CompactionDeadline) {
			status.OverdueStripeCount++
			isOverdue[collectionID] = true
		}
		return nil
	}
	markErr := scanMessages(reader, []byte{keyspace.PrefixGarbage}, []byte{keyspace.PrefixGarbage + 1},
		func(key []byte, mark *pb.GarbageMark) error {
			return countStripe(&status.PendingStripeCount, keyspace.DecodeNumber(key, 0), mark.SinceNs)
		})
	replacedErr := ScanReplacedStripes(reader, func(_ uint64, replaced *pb.ReplacedStripe) error {
		return countStripe(&status.ReplacedStripeCount, replaced.CollectionId, replaced.GarbageSinceNs)
	})
	return status, slices.Sorted(maps.Keys(isOverdue)), errors.Join(markErr, replacedErr)
}
