package fetch

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/fetch/stripereader/stripetest"
	"github.com/fedstore/fedstore/internal/format/blob"
	"github.com/fedstore/fedstore/internal/format/content"
	"github.com/fedstore/fedstore/internal/format/pack"
)

// getSeed returns a different seed for each stripe.
func (f *fakeFederation) getSeed(stripeID uint64) pack.Seed {
	seed := f.seed
	seed[0], seed[1] = byte(stripeID), byte(stripeID>>8)
	return seed
}

func newBlobCapsule(file *pb.FileVersion, recordID blob.Address, salt []byte) []byte {
	hash := content.Sum(blob.AppendLabel(nil, file.CollectionId, content.Hash(file.Hash), recordID, salt))
	return bytes.Repeat(hash[:], pack.CapsuleSize)[:pack.CapsuleSize]
}

type segmentKey struct {
	blob.Position
	chainingValue content.Hash
}

// blobWriter seals blobs into new stripes of about stripeSize bytes, and reuses each equal block.
type blobWriter struct {
	*fakeFederation
	stripeSize int
	payload    []byte
	written    map[segmentKey]blob.Entry
	// recordID and ranges are of the blob that is being written.
	recordID blob.Address
	ranges   []*pb.BlobRange
}

func (f *fakeFederation) newBlobWriter(stripeSize int) *blobWriter {
	return &blobWriter{fakeFederation: f, stripeSize: stripeSize, written: map[segmentKey]blob.Entry{}}
}

func (w *blobWriter) getAddress() blob.Address {
	return blob.Address{StripeID: uint64(len(w.stripes) + 1), Offset: uint32(len(w.payload))}
}

func (w *blobWriter) flushStripe() {
	if id := w.getAddress().StripeID; len(w.payload) > 0 {
		w.stripes[id], w.payloads[id], w.payload = stripetest.Encode(id, w.layout, w.payload), w.payload, nil
	}
}

func (w *blobWriter) addRange(address blob.Address, size uint32) {
	if last := len(w.ranges) - 1; last >= 0 && w.ranges[last].OriginStripeId == address.StripeID &&
		w.ranges[last].OriginOffset+w.ranges[last].Size == address.Offset {
		w.ranges[last].Size += size
	} else {
		w.ranges = append(w.ranges, &pb.BlobRange{
			OriginStripeId: address.StripeID, OriginOffset: address.Offset, Size: size,
		})
	}
}

// sealNode appends the segment of a block, or of a page with children. For a root, it sets the blob of file.
func (w *blobWriter) sealNode(file *pb.FileVersion, node blob.Node, data []byte, children []blob.Entry) blob.Entry {
	if len(w.payload) >= w.stripeSize {
		w.flushStripe()
	}
	start, isRoot := w.getAddress(), node.Position == blob.GetRoot(file.Size)
	if w.recordID.StripeID != start.StripeID {
		w.recordID = start
	}
	key := blob.DeriveRecordKey(w.getSeed(start.StripeID), w.recordID)
	if isRoot {
		w.payload = append(w.payload, newBlobCapsule(file, w.recordID, key.DeriveLabelSalt())...)
	}
	node.Key, node.Address = key.DeriveKey(node.Position), w.getAddress()
	var compressed []byte
	if w.compressesBlocks {
		compressed, _ = blob.CompressBlock(nil, data)
	}
	if node.Tier > 0 {
		w.payload = key.AppendPage(w.payload, node.Position, children)
	} else if len(compressed) > 0 {
		w.payload = key.AppendCompressedBlock(w.payload, node.Index, compressed)
	} else {
		w.payload = key.AppendBlock(w.payload, node.Index, data, node.ChainingValue)
	}
	node.Size = uint32(len(w.payload)) - node.Offset
	w.addRange(start, uint32(len(w.payload))-start.Offset)
	if isRoot {
		slices.SortFunc(w.ranges, func(a, b *pb.BlobRange) int {
			return cmp.Or(cmp.Compare(a.OriginStripeId, b.OriginStripeId), cmp.Compare(a.OriginOffset, b.OriginOffset))
		})
		root := &pb.BlobRange{
			OriginStripeId: start.StripeID, OriginOffset: start.Offset, Size: node.Size + pack.CapsuleSize,
		}
		w.blobs[string(file.Hash)] = &pb.Blob{
			Root: root, RecordOffset: w.recordID.Offset, Ranges: w.ranges, LabelSalt: key.DeriveLabelSalt(),
		}
		w.recordID, w.ranges = blob.Address{}, nil
	}
	return node.Entry
}

func hashChildren(children []blob.Entry, isRoot bool) content.Hash {
	var values []byte
	for _, child := range children {
		values = append(values, child.ChainingValue[:]...)
	}
	return content.HashPage(values, isRoot)
}

func (w *blobWriter) writeSubtree(file *pb.FileVersion, data []byte, position blob.Position) blob.Entry {
	node, isRoot := blob.Node{Position: position}, position == blob.GetRoot(file.Size)
	if position.Tier > 0 {
		children := make([]blob.Entry, position.GetChildCount(file.Size))
		for i := range children {
			children[i] = w.writeSubtree(file, data, position.GetChild(i))
		}
		node.ChainingValue = hashChildren(children, isRoot)
		if !isRoot && !slices.ContainsFunc(children, func(child blob.Entry) bool { return !child.IsHole() }) {
			return node.Entry
		}
		return w.sealNode(file, node, nil, children)
	}
	block := data[position.Index*content.BlockSize:][:position.GetPlainSize(file.Size)]
	node.ChainingValue = blob.HashBlock(file.Size, position.Index, block)
	key := segmentKey{position, node.ChainingValue}
	if !isRoot && blob.IsZero(block) {
		return node.Entry
	} else if reused, isWritten := w.written[key]; isWritten && !isRoot {
		w.addRange(reused.Address, reused.Size)
		return reused
	}
	w.written[key] = w.sealNode(file, node, block, nil)
	return w.written[key]
}

// protectBlobs gives each hash a new blob.
func (f *fakeFederation) protectBlobs(stripeSize int) {
	w := f.newBlobWriter(stripeSize)
	clear(f.blobs)
	for _, entry := range f.entries {
		if f.blobs[string(entry.File.Hash)] == nil {
			w.writeSubtree(entry.File, f.data[string(entry.Path)], blob.GetRoot(entry.File.Size))
		}
	}
	w.flushStripe()
	f.listBlobs()
}

// locateBlob returns the header of file as a core does: with all ranges only if they are few.
func (f *fakeFederation) locateBlob(file *pb.FileVersion, originStripeIDs ...uint64) *pb.Blob {
	stored := f.blobs[string(file.Hash)]
	header := &pb.Blob{
		Root: proto.CloneOf(stored.Root), RecordOffset: stored.RecordOffset, MaskedRecordKey: stored.MaskedRecordKey,
		KeyId: stored.KeyId, HasMoreRanges: len(stored.Ranges) > 2, LabelSalt: stored.LabelSalt,
	}
	for _, next := range stored.Ranges {
		if !header.HasMoreRanges || slices.Contains(originStripeIDs, next.OriginStripeId) {
			header.Ranges = append(header.Ranges, proto.CloneOf(next))
		}
	}
	return header
}

// listBlobs replaces the entries with ones that have the current blobs.
func (f *fakeFederation) listBlobs() {
	for i, entry := range f.entries {
		header := f.locateBlob(entry.File, f.blobs[string(entry.File.Hash)].Root.OriginStripeId)
		f.entries[i] = proto.CloneOf(entry)
		f.entries[i].Blob, f.entries[i].Extents = header, []*pb.Extent{blob.NewRootExtent(header, entry.File.Size)}
	}
}

// moveStripes copies each stripe that holds ranges to another offset of a new stripe, with another key.
func (f *fakeFederation) moveStripes() {
	const shift = 1000
	newIDs := map[uint64]uint64{}
	moveRange := func(moved *pb.BlobRange) {
		location := blob.GetRangeLocation(moved)
		if newIDs[location.StripeID] == 0 {
			w := f.newBlobWriter(0)
			id := w.getAddress().StripeID
			newIDs[location.StripeID], w.payload = id, append(make([]byte, shift), f.payloads[location.StripeID]...)
			w.flushStripe()
			f.stripes[id].Manifest.KeyId = 1
		}
		moved.StripeId, moved.Offset = newIDs[location.StripeID], location.Offset+shift
	}
	for _, hash := range slices.Sorted(maps.Keys(f.blobs)) {
		stored := f.blobs[hash]
		for _, next := range append(stored.Ranges, stored.Root) {
			moveRange(next)
		}
		recordID := blob.GetRootRecordID(stored)
		key := blob.DeriveRecordKey(f.getSeed(recordID.StripeID), recordID).ApplyMask(
			f.getSeed(stored.Root.StripeId), recordID,
		)
		stored.MaskedRecordKey = key[:]
	}
	f.listBlobs()
}

// checkStripe denies a stripe that the blob of file does not use.
func (f *fakeFederation) checkStripe(file *pb.FileVersion, stripeID uint64) error {
	isInStripe := func(next *pb.BlobRange) bool { return blob.GetRangeLocation(next).StripeID == stripeID }
	if stored := f.blobs[string(file.GetHash())]; stored != nil && !slices.ContainsFunc(stored.Ranges, isInStripe) {
		return errcode.New(errcode.Denied, "stripe %d holds no part of the file", stripeID)
	}
	return nil
}

func (f *fakeFederation) listManifests(entries ...*pb.Entry) (manifests []*pb.Stripe) {
	isListed := map[uint64]bool{}
	for _, entry := range entries {
		for id := range blob.GetStripeIDs(entry) {
			if stripe := f.stripes[id]; stripe != nil && !isListed[id] {
				isListed[id], manifests = true, append(manifests, stripe.Manifest)
			}
		}
	}
	f.manifestCount += len(isListed)
	return manifests
}

var fakeKeyEpochs = []*pb.KeyEpoch{{KeyId: 0}, {KeyId: 1}}

func (f *fakeFederation) LocateRanges(
	_ context.Context, request *pb.LocateRangesRequest,
) (*pb.LocateRangesResponse, error) {
	if err := f.beginCall("locate", request.File); err != nil {
		return nil, err
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.blobs[string(request.File.Hash)] == nil {
		return nil, errRevoked
	}
	f.callCounts["located stripe"] += len(request.OriginStripeIds)
	header := f.locateBlob(request.File, request.OriginStripeIds...)
	entry := &pb.Entry{Blob: header, Extents: []*pb.Extent{blob.NewRootExtent(header, request.File.Size)}}
	return &pb.LocateRangesResponse{
		Blob: header, Extents: entry.Extents, Stripes: f.listManifests(entry), KeyEpochs: fakeKeyEpochs,
	}, nil
}
