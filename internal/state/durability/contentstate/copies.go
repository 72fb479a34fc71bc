package contentstate

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/format/blob"
	"github.com/fedstore/fedstore/internal/format/content"
	"github.com/fedstore/fedstore/internal/state/durability/keyspace"
	"github.com/fedstore/fedstore/internal/state/durability/stripestate"
)

// referenceChanges maps stripe IDs to changes of their reference counts.
type referenceChanges map[uint64]int64

func (r referenceChanges) addExtents(extents []*pb.Extent, change int64) {
	for _, extent := range extents {
		r[extent.StripeId] += change
	}
}

// applyReferenceChanges updates the stripes, and retires those that have no reference.
func (t *Transaction) applyReferenceChanges(references referenceChanges) error {
	for _, stripeID := range slices.Sorted(maps.Keys(references)) {
		stripe, err := stripestate.GetStripeWithoutHashes(t.Tx, stripeID)
		if err != nil {
			return err
		}
		if stripe == nil {
			return fmt.Errorf("stripe %d is referenced but absent", stripeID)
		}
		if stripe.IsCompacted && references[stripeID] < 0 && !t.isResaving(stripe) {
			if err := t.recordErasure(stripe.CollectionId); err != nil {
				return err
			}
		}
		if stripe.ReferenceCount += uint64(references[stripeID]); stripe.ReferenceCount == 0 {
			err = t.retireStripe(stripe)
		} else if references[stripeID] < 0 && stripe.FormatVersion != blob.FormatVersion {
			err = errors.Join(t.markGarbage(stripe.CollectionId, stripeID), t.SaveStripe(stripe))
		} else if references[stripeID] != 0 {
			err = t.SaveStripe(stripe)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// saveItems records the extents or records of a stripe that has just committed, saves the files that they
// complete, and stores the stripe.
func (w *copyWriter) saveItems(stripe *pb.Stripe, items []*pb.PackItem, plans []*blobPlan) error {
	t, references, areAllNew := w.Transaction, w.blobs.references, w.areAllCopiesNew(items)
	if t.Entry.Version >= version.V3 {
		t.savedStripe = stripe
		// A generation is the log index of the reservation, at which the writer began to send these versions.
		for _, group := range stripe.Groups {
			t.ProposerIndex = min(t.ProposerIndex, group.Generation)
		}
	}
	for i, item := range items {
		var err error
		if item.Record != nil {
			err = w.saveRecord(stripe, item, plans[i], areAllNew)
		} else if !item.Abandoned {
			err = w.saveExtent(stripe, item, areAllNew)
		}
		if err != nil {
			return err
		}
	}
	if err := errors.Join(w.blobs.flushBlobs(), w.saveActivity()); err != nil {
		return err
	}
	// A stripe with no reference stays until its session ends, so that a retried commit finds it.
	if stripe.ReferenceCount = uint64(references[stripe.Id]); stripe.ReferenceCount > 0 {
		if err := t.DeleteKey(keyspace.EncodeKey(keyspace.PrefixSessionStripe, stripe.SessionId, stripe.Id)); err != nil {
			return err
		}
	}
	delete(references, stripe.Id)
	maps.DeleteFunc(references, func(_ uint64, change int64) bool { return change == 0 })
	isSuperseding := slices.ContainsFunc(slices.Collect(maps.Values(references)), func(change int64) bool { return change < 0 })
	t.Result.SupersedesStripes = t.Entry.Version >= version.V3 && (isSuperseding || w.resavesPart)
	stripe.SupersedesStripes = t.Result.SupersedesStripes
	if err := errors.Join(t.indexOriginalStripe(stripe, len(items)), t.SaveStripe(stripe)); err != nil {
		return err
	}
	return errors.Join(w.blobs.markSuperseded(stripe.Id), t.applyReferenceChanges(references))
}

func (w *copyWriter) saveExtent(stripe *pb.Stripe, item *pb.PackItem, isNew bool) (err error) {
	extents := []*pb.Extent{item.Extent}
	if item.Extent.BlockCount < content.GetBlockCount(item.File.Size) {
		if extents, err = w.addPartialExtent(w.sessionID, item, w.blobs.references); extents == nil || err != nil {
			return err
		}
	}
	return w.addCopy(item.File, copyContent{extents: extents, region: stripe.Region}, isNew)
}

// areAllCopiesNew reports whether the items are distinct versions in key order, none of which has a
// copy. One iterator decides that much faster than a lookup for each. After an error it returns
// false, and the lookups retry or report it.
func (t *Transaction) areAllCopiesNew(items []*pb.PackItem) (areAllNew bool) {
	if len(items) < 2 {
		return false
	}
	keys := make([][]byte, len(items))
	for index, item := range items {
		keys[index] = keyspace.EncodeCopyKey(item.File.CollectionId, item.File.Path, item.File.Hash)
		if index > 0 && bytes.Compare(keys[index-1], keys[index]) >= 0 {
			return false
		}
	}
	iterator, err := t.Tx.NewIterator(keys[0], kv.GetPrefixEnd(keys[len(keys)-1]))
	if err != nil {
		return false
	}
	defer func() { areAllNew = iterator.Close() == nil && areAllNew }()
	isValid := iterator.First()
	for _, key := range keys {
		if isValid && bytes.Compare(iterator.Key(), key) < 0 {
			isValid = iterator.SeekGE(key)
		}
		if isValid && bytes.Equal(iterator.Key(), key) {
			return false
		}
	}
	return true
}

// addPartialExtent records one extent of a file that spans stripes. If the session's extents now
// cover the file, it removes them and returns them in block order.
func (t *Transaction) addPartialExtent(sessionID uint64, item *pb.PackItem, references referenceChanges) ([]*pb.Extent, error) {
	file, extent := item.File, item.Extent
	fileKey := keyspace.AppendVersion(keyspace.EncodeKey(keyspace.PrefixPartialFile, sessionID), file.CollectionId, file.Path, file.Hash)
	extentPrefix := keyspace.AppendVersion(keyspace.EncodeKey(keyspace.PrefixPartialExtent, sessionID), file.CollectionId, file.Path, file.Hash)
	if err := t.SetMessage(keyspace.AppendNumbers(slices.Clip(extentPrefix), extent.FirstBlock, extent.StripeId, extent.Offset), extent); err != nil {
		return nil, err
	}
	references[extent.StripeId]++
	value, found, err := t.Tx.Get(fileKey)
	if err != nil {
		return nil, err
	}
	committedBlockCount, blockCount := extent.BlockCount, content.GetBlockCount(file.Size)
	if found {
		committedBlockCount += binary.BigEndian.Uint64(value)
	}
	var chain []*pb.Extent
	if committedBlockCount >= blockCount {
		extents, err := t.listPartialExtents(extentPrefix)
		if err != nil {
			return nil, err
		}
		chain = selectCoveringExtents(extents, blockCount)
	}
	if chain == nil {
		return nil, t.SetValue(fileKey, keyspace.AppendNumbers(nil, committedBlockCount))
	}
	if err := t.dropPartialExtents(extentPrefix, references); err != nil {
		return nil, err
	}
	return chain, t.DeleteKey(fileKey)
}

func (t *Transaction) listPartialExtents(prefix []byte) ([]*pb.Extent, error) {
	var extents []*pb.Extent
	err := kv.ScanPrefix(t.Tx, prefix, func(_, value []byte) error {
		extent := &pb.Extent{}
		extents = append(extents, extent)
		return proto.Unmarshal(value, extent)
	})
	return extents, err
}

func (t *Transaction) dropPartialExtents(prefix []byte, references referenceChanges) error {
	extents, err := t.listPartialExtents(prefix)
	if err != nil {
		return err
	}
	references.addExtents(extents, -1)
	return t.DeletePrefix(prefix)
}

// selectCoveringExtents returns consecutive extents that cover blocks [0, blockCount), or nil if
// there are none. extents is ordered by first block, and may overlap if a writer repeated a part.
func selectCoveringExtents(extents []*pb.Extent, blockCount uint64) []*pb.Extent {
	reachableByEnd := map[uint64]*pb.Extent{}
	for _, extent := range extents {
		end := extent.FirstBlock + extent.BlockCount
		if (extent.FirstBlock == 0 || reachableByEnd[extent.FirstBlock] != nil) && reachableByEnd[end] == nil {
			reachableByEnd[end] = extent
		}
	}
	var chain []*pb.Extent
	for extent := reachableByEnd[blockCount]; extent != nil; extent = reachableByEnd[extent.FirstBlock] {
		chain = append(chain, extent)
	}
	slices.Reverse(chain)
	return chain
}

func (t *Transaction) SaveCopy(durableCopy *pb.DurableCopy) error {
	file := durableCopy.File
	durableCopy.File = &pb.FileVersion{Size: file.Size, Type: file.Type, Mode: file.Mode, MtimeNs: file.MtimeNs}
	err := t.SetMessage(keyspace.EncodeCopyKey(file.CollectionId, file.Path, file.Hash), durableCopy)
	durableCopy.File = file
	return err
}
