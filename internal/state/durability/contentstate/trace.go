package contentstate

import (
	"bytes"
	"slices"
	"time"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/format/content"
	"github.com/fedstore/fedstore/internal/state/durability/keyspace"
)

// The items of a stripe name only the paths from which its records were read. A trace records that a
// stripe still holds data that nothing leads to any more: of a hash whose blob, part or record has left the
// stripe, or of a path whose copy has been deleted. Narrowings and audits read the traces, and a sweep deletes those
// whose stripe is gone.

func encodeHashTracePrefix(collectionID uint64, hash []byte) []byte {
	return append(append(keyspace.EncodeKey(keyspace.PrefixTrace, collectionID), '#'), hash...)
}

func encodePathTracePrefix(collectionID uint64, path []byte) []byte {
	return append(append(keyspace.EncodeKey(keyspace.PrefixTrace, collectionID), '/'), path...)
}

func (t *Transaction) saveHashTrace(collectionID uint64, hash []byte, stripeID uint64) error {
	if err := t.markGarbage(collectionID, stripeID); err != nil {
		return err
	}
	key := keyspace.AppendNumbers(encodeHashTracePrefix(collectionID, hash), stripeID)
	if t.Entry.Version >= version.V5 {
		if _, found, err := t.Tx.Get(key); found || err != nil {
			return err // It may have spans.
		}
	}
	return t.SetValue(key, nil)
}

// saveTracedSpans adds ranges, which blob is about to lose, to its hash traces. Reused blocks are in the records of other
// hashes, so no item tells which bytes of a stripe the blob had.
func (t *Transaction) saveTracedSpans(blob *Blob, ranges []*pb.BlobRange) error {
	if t.Entry.Version < version.V5 || !blob.Blob.HasMoreRanges && blob.Size <= content.BlockSize {
		return nil
	}
	for _, stripeID := range ListRangeStripeIDs(ranges) {
		spans, err := loadTracedSpans(t.Tx, blob.CollectionID, blob.Hash, stripeID)
		if err != nil {
			return err
		}
		inStripe := slices.DeleteFunc(slices.Clone(ranges), func(blobRange *pb.BlobRange) bool { return GetRangeStripeID(blobRange) != stripeID })
		for _, blobRange := range inStripe {
			spans = append(spans, getRangeSpan(blobRange))
		}
		var value []byte
		for _, merged := range mergeSpans(spans) {
			value = keyspace.AppendNumbers(value, merged.start, merged.end)
		}
		if err := t.SetValue(keyspace.AppendNumbers(encodeHashTracePrefix(blob.CollectionID, blob.Hash), stripeID), value); err != nil {
			return err
		}
		if err := t.saveOriginTrace(blob, stripeID, inStripe); err != nil {
			return err
		}
	}
	return nil
}

// loadTracedSpans returns nothing for a blob of one block, and for a trace from before version.V5.
func loadTracedSpans(reader kv.Reader, collectionID uint64, hash []byte, stripeID uint64) (spans []span, _ error) {
	value, _, err := reader.Get(keyspace.AppendNumbers(encodeHashTracePrefix(collectionID, hash), stripeID))
	for bounds := range slices.Chunk(keyspace.DecodeNumbers(value), 2) {
		spans = append(spans, span{bounds[0], bounds[1]})
	}
	return spans, err
}

// listTracedStripeIDs returns the stripes that may hold the content with hash, and that its blob need not use.
func listTracedStripeIDs(reader kv.Reader, collectionID uint64, hash []byte) (stripeIDs []uint64, _ error) {
	err := kv.ScanPrefix(reader, encodeHashTracePrefix(collectionID, hash), func(key, _ []byte) error {
		stripeIDs = append(stripeIDs, keyspace.DecodeFinalNumber(key))
		return nil
	})
	return stripeIDs, err
}

// ScanPathTraces calls visit for each path within scope that has lost a copy, with each stripe that may still hold its
// content. path is valid during the call.
func ScanPathTraces(reader kv.Reader, collectionID uint64, scope []byte, visit func(path []byte, stripeID uint64) error) error {
	return ScanSubtree(reader, encodePathTracePrefix(collectionID, nil), scope, 8, func(path, key, _ []byte) error {
		return visit(path, keyspace.DecodeFinalNumber(key))
	})
}

// savePathTraces records the stripes of blob for a path that loses its copy. An empty file has no data.
func (w *blobWriter) savePathTraces(blob *Blob, path []byte) error {
	stripeIDs, err := blob.ListStripeIDs(w.Tx)
	if err != nil {
		return err
	}
	return w.saveHolderTraces(blob, path, stripeIDs)
}

// saveHolderTraces records stripeIDs for path, and the stripes that blob has left.
func (w *blobWriter) saveHolderTraces(blob *Blob, path []byte, stripeIDs []uint64) (err error) {
	if blob.Size == 0 {
		return nil
	}
	tracedIDs, isLoaded := w.tracedIDsByKey[newBlobKey(blob.CollectionID, blob.Hash)]
	if !isLoaded {
		tracedIDs, err = listTracedStripeIDs(w.Tx, blob.CollectionID, blob.Hash)
	}
	prefix := append(encodePathTracePrefix(blob.CollectionID, path), 0)
	for _, stripeID := range append(stripeIDs, tracedIDs...) {
		// A sweep that is deleting the hash trace of a stripe that is gone would miss this trace, and none follows it.
		isGone, isKnown := w.isStripeGone[stripeID]
		if err == nil && w.Entry.Version >= version.V3 && !isKnown {
			isGone, err = isStripeGone(w.Tx, stripeID)
			w.isStripeGone[stripeID] = isGone
		}
		if err == nil && !isGone {
			err = w.SetValue(keyspace.AppendNumbers(bytes.Clone(prefix), stripeID), nil)
		}
	}
	return err
}

// loadDeletedFiles reads, in key order, what detachCopy will need for files. No hash trace may be written before that.
func (w *blobWriter) loadDeletedFiles(files []*pb.FileVersion) error {
	if len(files) == 0 {
		return nil
	}
	collectionID := files[0].CollectionId
	hashes := sortHashes(listFileHashes(collectionID, files))
	w.tracedIDsByKey = make(map[blobKey][]uint64, len(hashes))
	prefix := encodeHashTracePrefix(collectionID, nil)
	traces, err := w.Tx.NewIterator(prefix, kv.GetPrefixEnd(prefix))
	if err != nil {
		return err
	}
	target, isValid := bytes.Clone(prefix), traces.First()
	for _, hash := range hashes {
		if target = append(target[:len(prefix)], hash[:]...); isValid && bytes.Compare(traces.Key(), target) < 0 {
			isValid = traces.SeekGE(target)
		}
		var stripeIDs []uint64
		for ; isValid && bytes.HasPrefix(traces.Key(), target); isValid = traces.Next() {
			stripeIDs = append(stripeIDs, keyspace.DecodeFinalNumber(traces.Key()))
		}
		w.tracedIDsByKey[newBlobKey(collectionID, hash[:])] = stripeIDs
	}
	if err := traces.Close(); err != nil {
		return err
	}
	return w.cursor.LoadBlobs(collectionID, hashes)
}

// traceSweepInterval lets one sweep serve many stripes.
const traceSweepInterval = int64(24 * time.Hour)

// scheduleTraceSweep follows the last confirmation of the deletion of a stripe.
func (t *Transaction) scheduleTraceSweep(collectionID uint64) error {
	if hasTraces, err := keyspace.HasKeyWithPrefix(t.Tx, keyspace.EncodeKey(keyspace.PrefixTrace, collectionID)); !hasTraces {
		return err
	}
	return t.scheduleSweep(collectionID, (t.Entry.TimeNanos/traceSweepInterval+1)*traceSweepInterval)
}
