package contentstate

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/state/durability/keyspace"
)

// blobWriter changes the blobs for one command, and collects the changes of the stripes' reference counts.
// A stripe has one reference for each blob that uses it.
type blobWriter struct {
	*Transaction
	cursor *BlobCursor
	// changedByKey has the headers that flushBlobs stores.
	changedByKey map[blobKey]*Blob
	references   referenceChanges
	// successorIDs are the results of addSuccessors, in ascending order.
	successorIDs []uint64
	// tracedIDsByKey has the hash traces that loadDeletedFiles has read.
	tracedIDsByKey map[blobKey][]uint64
	// isStripeGone caches the function of that name. No stripe is deleted before references are applied.
	isStripeGone map[uint64]bool
}

// newBlobWriter returns a writer whose cursor the caller must close.
func (t *Transaction) newBlobWriter() *blobWriter {
	return &blobWriter{
		Transaction: t, cursor: NewBlobCursor(t.Tx), changedByKey: map[blobKey]*Blob{}, references: referenceChanges{},
		isStripeGone: map[uint64]bool{},
	}
}

// findBlob returns the header with the changes of this command, or nil.
func (w *blobWriter) findBlob(collectionID uint64, hash []byte) (*Blob, error) {
	if blob := w.changedByKey[newBlobKey(collectionID, hash)]; blob != nil {
		return blob, nil
	}
	return w.cursor.GetBlob(collectionID, hash)
}

func (w *blobWriter) markChanged(blob *Blob) {
	w.changedByKey[newBlobKey(blob.CollectionID, blob.Hash)] = blob
}

// attachCopy makes durableCopy, which has no content yet, a copy of blob. The caller saves it.
func (w *blobWriter) attachCopy(durableCopy *pb.DurableCopy, blob *Blob) {
	durableCopy.IsBlob, durableCopy.Region = true, blob.Region
	blob.CopyCount++
	blob.HadUnstableCopy = blob.HadUnstableCopy || durableCopy.IsUnstable
	w.markChanged(blob)
}

// detachCopy takes its content from a copy of either format, which the caller then saves or deletes.
func (w *blobWriter) detachCopy(durableCopy *pb.DurableCopy) error {
	w.references.addExtents(durableCopy.Extents, -1)
	wasBlob, file := durableCopy.IsBlob, durableCopy.File
	durableCopy.Extents, durableCopy.IsBlob = nil, false
	if !wasBlob {
		return nil
	}
	blob, err := w.findBlob(file.CollectionId, file.Hash)
	if err != nil {
		return err
	}
	if blob == nil {
		return fmt.Errorf("the blob of %q in collection %d is absent", file.Path, file.CollectionId)
	}
	blob.CopyCount--
	blob.HadDuplicate = blob.HadDuplicate || blob.CopyCount > 0 && w.Entry.Version >= version.V5
	w.markChanged(blob)
	return w.savePathTraces(blob, file.Path)
}

// setRanges replaces the ranges of blob that have originStripeID with ranges, which are ordered by
// offset. Its cost does not depend on the size of the blob. The caller updates the root.
func (w *blobWriter) setRanges(blob *Blob, originStripeID uint64, ranges []*pb.BlobRange) error {
	previous, err := blob.GetRanges(w.Tx, originStripeID)
	if err != nil {
		return err
	}
	w.markChanged(blob)
	blob.RangeCount += uint64(len(ranges) - len(previous))
	switch {
	case !blob.Blob.HasMoreRanges:
		blob.Blob.Ranges = ranges
	case len(ranges) == 0:
		err = w.DeleteKey(blob.encodeKey(originStripeID))
	default:
		err = w.SetMessage(blob.encodeKey(originStripeID), &pb.Blob{Ranges: ranges})
	}
	previousIDs, stripeIDs := ListRangeStripeIDs(previous), ListRangeStripeIDs(ranges)
	for _, stripeID := range slices.Concat(previousIDs, stripeIDs) {
		if isUsed := slices.Contains(stripeIDs, stripeID); err == nil && isUsed != slices.Contains(previousIDs, stripeID) {
			err = w.setUsage(blob, stripeID, originStripeID, isUsed)
		}
	}
	return err
}

// setUsage records that stripeID has gained its first range of blob from originStripeID, or lost its last.
func (w *blobWriter) setUsage(blob *Blob, stripeID, originStripeID uint64, isUsed bool) (err error) {
	var otherOriginIDs []uint64
	if blob.NeedsUserKey(stripeID) {
		key := keyspace.EncodeHashKey(keyspace.PrefixBlobUser, stripeID, blob.Hash)
		if blob.Blob.HasMoreRanges {
			value, _, err := w.Tx.Get(key)
			if err != nil {
				return err
			}
			otherOriginIDs = setMembership(keyspace.DecodeNumbers(value), originStripeID, false)
		}
		if originIDs := setMembership(slices.Clone(otherOriginIDs), originStripeID, isUsed); len(originIDs) == 0 {
			err = w.DeleteKey(key)
		} else {
			err = w.SetValue(key, keyspace.AppendNumbers(nil, originIDs...))
		}
		if err != nil {
			return err
		}
	}
	switch {
	case len(otherOriginIDs) > 0:
		return nil
	case isUsed:
		w.references[stripeID]++
		return nil
	default:
		w.references[stripeID]--
		return w.saveHashTrace(blob.CollectionID, blob.Hash, stripeID)
	}
}

// addRanges gives blob, which has none, ranges that are ordered by origin address.
func (w *blobWriter) addRanges(blob *Blob, ranges []*pb.BlobRange) error {
	for len(ranges) > 0 {
		originID, count := ranges[0].OriginStripeId, 1
		for count < len(ranges) && ranges[count].OriginStripeId == originID {
			count++
		}
		if err := w.setRanges(blob, originID, ranges[:count:count]); err != nil {
			return err
		}
		ranges = ranges[count:]
	}
	return nil
}

func (w *blobWriter) removeRanges(blob *Blob) error {
	return blob.ScanRanges(w.Tx, func(ranges []*pb.BlobRange) error {
		if err := w.saveTracedSpans(blob, ranges); err != nil {
			return err
		}
		return w.setRanges(blob, ranges[0].OriginStripeId, nil)
	})
}

// flushBlobs stores the changed headers, and deletes the blobs that have no copy. The caller then
// applies references.
func (w *blobWriter) flushBlobs() error {
	blobs := slices.SortedFunc(maps.Values(w.changedByKey), func(a, b *Blob) int {
		if a.CollectionID != b.CollectionID {
			return cmp.Compare(a.CollectionID, b.CollectionID)
		}
		return compareHashes(a.Hash, b.Hash)
	})
	var key blobKey
	var value []byte
	for _, blob := range blobs {
		var err error
		if key = newBlobKey(blob.CollectionID, blob.Hash); blob.CopyCount == 0 {
			err = errors.Join(w.removeRanges(blob), w.DeleteKey(key[:]))
		} else if value, err = (proto.MarshalOptions{Deterministic: true}).MarshalAppend(value[:0], blob.StoredBlob); err == nil {
			err = w.SetValue(key[:], value)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// finishBlobs is flushBlobs, and applies references.
func (w *blobWriter) finishBlobs() error {
	if err := w.flushBlobs(); err != nil {
		return err
	}
	return w.applyReferenceChanges(w.references)
}

func encodePartKey(collectionID uint64, hash []byte, extent *pb.Extent) []byte {
	return keyspace.AppendNumbers(keyspace.EncodeHashKey(keyspace.PrefixBlobPart, collectionID, hash), extent.StripeId, extent.Offset)
}

// dropPart ends the reference of a part that exists.
func (w *blobWriter) dropPart(collectionID uint64, hash []byte, part *pb.BlobPart, isAdopted bool) error {
	w.references[part.Extent.StripeId]--
	if err := w.DeleteKey(encodePartKey(collectionID, hash, part.Extent)); err != nil || isAdopted {
		return err
	}
	return w.saveHashTrace(collectionID, hash, part.Extent.StripeId)
}
