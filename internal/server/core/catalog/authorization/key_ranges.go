package authorization

import (
	"context"
	"sort"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/format/keytable"
	"github.com/fedstore/fedstore/internal/state/durability/stripestate"
)

// checkKeyRanges permits each of ranges, which belong to one stripe, if the subject may have the key of every record
// in it, dead and abandoned ones included. A record counts as its creator, under the path from which that was read.
func (e *evaluation) checkKeyRanges(ctx context.Context, ranges []*pb.KeyRange) error {
	if len(ranges) == 0 {
		return nil
	}
	stripe, err := e.getCommittedStripe(ranges[0].StripeId)
	if stripe.GetKeyTableEntryCount() == 0 {
		return err
	}
	collection := e.findCollection(stripe.CollectionId)
	if collection == nil || len(e.resolved.Withholding.Paths[collection.Id]) > 0 {
		return nil
	}
	items := make([]*pb.PackItem, 0, stripe.KeyTableEntryCount)
	err = stripestate.ScanPackItems(e.Replica.GetReader(raftgroup.Durability), stripe.Id, func(item *pb.PackItem) error {
		if keytable.HasEntry(item.Record, item.File.Size) {
			items = append(items, item)
		}
		return nil
	})
	if err != nil {
		return err
	}
	for rangeIndex, keyRange := range ranges {
		first := sort.Search(len(items), func(i int) bool { return items[i].Extent.Offset >= uint64(keyRange.FirstOffset) })
		end := sort.Search(len(items), func(i int) bool { return items[i].Extent.Offset > uint64(keyRange.LastOffset) })
		// No node is larger than a section, which also bounds the work.
		isPermitted := first < end && end-first <= keytable.SectionSpan
		for i := first; i < end && isPermitted; i++ {
			refusal, err := e.checkFile(ctx, collection, items[i].File)
			if err != nil {
				return err
			}
			isPermitted = refusal == nil
		}
		if !isPermitted {
			continue
		}
		e.response.PermittedKeyRanges = append(e.response.PermittedKeyRanges, uint32(rangeIndex))
		for _, item := range items[first:end] {
			e.record.Paths = append(e.record.Paths, e.resolved.ToNamePath(collection, item.File.Path))
		}
	}
	return nil
}

// areDisjointRanges reports whether ranges belong to one stripe, and ascend.
func areDisjointRanges(ranges []*pb.KeyRange) bool {
	for i := 1; i < len(ranges); i++ {
		if previous := ranges[i-1]; ranges[i].StripeId != previous.StripeId || ranges[i].FirstOffset <= max(previous.FirstOffset, previous.LastOffset) {
			return false
		}
	}
	return true
}
