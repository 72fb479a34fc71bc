package contentstate

import (
	"bytes"
	"cmp"
	"errors"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/state/durability/keyspace"
	"github.com/fedstore/fedstore/internal/state/durability/stripestate"
)

// After a rename, a duplicate or a reuse, the data of a path is in stripes whose items name another path.
// This half of the search starts from the copies and the traces of the paths instead. It takes no last
// stripe ID, because a compaction may have moved the data into a later stripe.

// ScanSubtree calls visit for each key that consists of prefix, a path within scope, a zero byte and
// suffixSize more bytes.
func ScanSubtree(reader kv.Reader, prefix, scope []byte, suffixSize int, visit func(path, key, value []byte) error) error {
	return kv.ScanPrefix(reader, append(bytes.Clone(prefix), scope...), func(key, value []byte) error {
		if path := key[len(prefix) : len(key)-suffixSize-1]; names.IsWithin(path, scope) {
			return visit(path, key, value)
		}
		return nil
	})
}

func (s *widerSearch) examineBlobs(paths [][]byte) error {
	hasWiderStripes, err := s.HasWiderStripes(s.required)
	if !hasWiderStripes {
		return err
	}
	if s.hasTraces, err = keyspace.HasKeyWithPrefix(s.reader, keyspace.EncodeKey(keyspace.PrefixTrace, s.CollectionID)); err != nil {
		return err
	}
	blobs := NewBlobCursor(s.reader)
	defer blobs.Close()
	examineCopy := func(_, key, value []byte) error {
		if s.isDone() {
			return kv.ErrStopScan
		}
		durableCopy, err := DecodeCopy(key, value)
		if !durableCopy.GetIsBlob() {
			return err
		}
		blob, err := blobs.GetBlob(s.CollectionID, durableCopy.File.Hash)
		if blob == nil {
			return err
		}
		return s.examineBlob(durableCopy, blob)
	}
	examineTrace := func(path []byte, stripeID uint64) error { return s.examineHolder(stripeID, path, false) }
	for _, scope := range paths {
		err := ScanSubtree(s.reader, keyspace.EncodeKey(keyspace.PrefixCopy, s.CollectionID), scope, keyspace.HashSize, examineCopy)
		if err == nil && s.hasTraces {
			err = ScanPathTraces(s.reader, s.CollectionID, scope, examineTrace)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *widerSearch) examineBlob(durableCopy *pb.DurableCopy, blob *Blob) (err error) {
	if s.addSharedFile(durableCopy, blob) {
		return nil
	}
	file := durableCopy.File
	var stripeIDs, tracedIDs []uint64
	if !s.IsInside(blob.Region, s.required) {
		s.found.hashes[string(blob.Hash)] = true
		stripeIDs, err = blob.ListStripeIDs(s.reader)
	}
	for _, stripeID := range stripeIDs {
		err = cmp.Or(err, s.examineHolder(stripeID, file.Path, durableCopy.DeleteAfterNs == 0))
	}
	if err == nil && s.hasTraces && file.Size > 0 {
		tracedIDs, err = listTracedStripeIDs(s.reader, s.CollectionID, file.Hash)
	}
	for _, stripeID := range tracedIDs {
		if hasSeveralBlocks(file) {
			if s.found.tracedHashes[stripeID] == nil {
				s.found.tracedHashes[stripeID] = map[string]bool{}
			}
			s.found.tracedHashes[stripeID][string(file.Hash)] = true
		}
		err = cmp.Or(err, s.examineHolder(stripeID, file.Path, false))
	}
	if err != nil || !hasSeveralBlocks(file) {
		return err
	}
	parts, err := ListParts(s.reader, s.CollectionID, file.Hash)
	for _, part := range parts {
		err = cmp.Or(err, s.examinePart(file, part))
	}
	return err
}

// findWiderRegion returns the region of a stripe that is not gone if it is outside the required one, or "".
func (s *widerSearch) findWiderRegion(stripeID uint64) (string, error) {
	widerRegion, isKnown := s.widerRegionByStripe[stripeID]
	for i := 0; !isKnown && widerRegion == "" && i < len(s.Regions); i++ {
		if s.IsInside(s.Regions[i], s.required) {
			continue
		}
		key, summary := keyspace.AppendNumbers(encodeSummaryPrefix(s.CollectionID, s.Regions[i]), stripeID), &pb.StripeSummary{}
		if found, err := kv.GetMessage(s.reader, key, summary); err != nil {
			return "", err
		} else if found && summary.CollectionRegion != s.required {
			widerRegion = s.Regions[i]
		}
	}
	s.widerRegionByStripe[stripeID] = widerRegion
	return widerRegion, nil
}

// examineHolder examines a stripe that holds data of path, or has held it. isSaved tells that a copy which has
// not been released uses it.
func (s *widerSearch) examineHolder(stripeID uint64, path []byte, isSaved bool) error {
	widerRegion, err := s.findWiderRegion(stripeID)
	if widerRegion == "" {
		return err
	}
	stripe := s.stripeByID[stripeID]
	if stripe == nil {
		stripe, err = stripestate.GetStripeWithoutHashes(s.reader, stripeID)
	}
	if stripe == nil {
		return errors.Join(err, s.addUnconfirmedSites(stripeID))
	}
	s.addStripe(stripe, path, isSaved)
	return nil
}

func (s *widerSearch) examinePart(file *pb.FileVersion, part *pb.BlobPart) error {
	widerRegion, err := s.findWiderRegion(part.Extent.StripeId)
	if widerRegion == "" {
		return err
	}
	endNanos, err := getSessionEnd(s.reader, part.SessionId)
	if endNanos == 0 {
		s.addPartialFile(widerRegion, file.Path)
	} else {
		s.found.PartHashes[string(file.Hash)] = true
	}
	return err
}

// examineRecord examines an item of format 2 that names a selected path. examineBlobs has reported the stripe
// if a copy of that path uses it.
func (s *widerSearch) examineRecord(stripe *pb.Stripe, item *pb.PackItem) error {
	part := &pb.BlobPart{}
	isPart, err := kv.GetMessage(s.reader, encodePartKey(s.CollectionID, item.File.Hash, item.Extent), part)
	if isPart && err == nil {
		return s.examinePart(item.File, part)
	}
	isLeft, blobErr := s.isLeftToOtherPaths(stripe, item)
	if !isLeft {
		s.addStripe(stripe, item.File.Path, false)
	}
	return cmp.Or(err, blobErr)
}
