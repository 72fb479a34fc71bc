package protect

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/fedstore/fedstore/internal/base/bufferpool"
	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/format/blob"
	"github.com/fedstore/fedstore/internal/format/content"
	"github.com/fedstore/fedstore/internal/format/pack"
	"github.com/fedstore/fedstore/internal/format/threshold"
)

// No site has a stripe's seed, so only the writer can tell whether a stripe is readable. It opens each segment
// and capsule before it sends them, with keys that it derives again from the seed in the pack capsule.

var errRecordCapsule = errors.New("its capsule does not yield its key")

// newWriterFault returns the error that ends a job whose own output is wrong. Nothing of that stripe is committed.
func newWriterFault(format string, arguments ...any) error {
	return errcode.New(errcode.Corrupt, "the agent cannot read back a stripe that it has encoded, so its memory, "+
		"processor or binary is faulty: %s", fmt.Sprintf(format, arguments...))
}

// getVerifiedPackCapsule returns the pack capsule of sealer if it yields seed.
func getVerifiedPackCapsule(sealer *pack.Sealer, stripeID uint64, seed pack.Seed) ([]byte, error) {
	capsule := sealer.GetPackCapsule()
	if !sealer.GetPublicKey().IsCapsuleOf(capsule, (*threshold.Secret)(&seed), pack.AppendPackLabel(nil, stripeID)) {
		return nil, newWriterFault("the capsule of stripe %d does not yield its seed", stripeID)
	}
	return capsule, nil
}

// verifyLabelSalts compares the salt of each root among items with the one under which its capsule was verified.
func verifyLabelSalts(items []*pb.PackItem, seed pack.Seed) error {
	for _, item := range items {
		key := blob.DeriveRecordKey(seed, blob.Address{StripeID: item.Extent.StripeId, Offset: uint32(item.Extent.Offset)})
		if item.Record.GetRootSize() > 0 && !bytes.Equal(item.Record.LabelSalt, key.DeriveLabelSalt()) {
			return newWriterFault("%q: its label has another salt than its capsule", item.File.Path)
		}
	}
	return nil
}

func (s extentSealer) verifySegment(encoder *recordEncoder, index int, sealed []byte) error {
	p := encoder.payload
	return verifyExtentSegment(p.sealer.GetPublicKey(), p.seed, s.file, s.extent, s.extent.FirstBlock+uint64(index), sealed)
}

// verifyExtentSegment opens a segment of format 1. That of the first block of extent includes the capsule.
func verifyExtentSegment(
	publicKey *threshold.PublicKey, seed pack.Seed, file *pb.FileVersion, extent *pb.Extent, blockIndex uint64,
	sealed []byte,
) error {
	key := pack.DeriveKey(seed, file, extent)
	if blockIndex == extent.FirstBlock {
		label := pack.AppendFileLabel(nil, file, extent)
		if !publicKey.IsCapsuleOf(sealed[:pack.CapsuleSize], (*threshold.Secret)(&key), label) {
			return errRecordCapsule
		}
		sealed = sealed[pack.CapsuleSize:]
	}
	buffer := bufferpool.Get(len(sealed))
	defer bufferpool.Put(buffer)
	frame, err := pack.NewCipher(key, extent).OpenFrame(buffer[:0], sealed, blockIndex)
	if err == nil {
		_, err = content.VerifyFrame(file, blockIndex, frame)
	}
	return err
}

func (s *blobSealer) verifySegment(encoder *recordEncoder, index int, sealed []byte) error {
	planned, file, extent := s.record.segments[index], encoder.record.file.version, encoder.record.extent
	id := blob.Address{StripeID: extent.StripeId, Offset: uint32(extent.Offset)}
	key, node := blob.DeriveRecordKey(encoder.payload.seed, id), planned.Node
	node.Key, node.StripeID = key.DeriveKey(node.Position), id.StripeID
	if node.Position == blob.GetRoot(file.GetSize()) {
		node.ChainingValue = content.Hash(file.GetHash())
		label := blob.AppendLabel(nil, file.GetCollectionId(), node.ChainingValue, id, key.DeriveLabelSalt())
		if !encoder.capsules.AddCheck(sealed[:pack.CapsuleSize], (*threshold.Secret)(&node.Key), label) {
			return errRecordCapsule
		}
		sealed = sealed[pack.CapsuleSize:]
	}
	if node.Tier == 0 {
		buffer := bufferpool.Get(blob.BlockBufferSize)
		defer bufferpool.Put(buffer)
		_, err := blob.OpenBlock(buffer, file.GetSize(), node, sealed)
		return err
	}
	children, err := blob.OpenPage(file.GetSize(), node, sealed)
	for i, child := range children {
		source := planned.children[i]
		if child.Entry != s.getExpectedEntry(source, id, key) ||
			!source.isNew && child.GetLocationChecksum() != source.LocationChecksum {
			return fmt.Errorf("entry %d of page %d of tier %d does not lead to its segment", i, node.Index, node.Tier)
		}
	}
	return err
}

// getExpectedEntry returns the entry with which verifySegment opens child. id and key are those of s.record.
func (s *blobSealer) getExpectedEntry(child *segment, id blob.Address, key blob.RecordKey) blob.Entry {
	entry := child.Entry
	if !child.isNew {
		return entry
	}
	if child.record != s.record {
		attempt := s.partAttempts[child.record]
		id, key = attempt.id, blob.DeriveRecordKey(attempt.seed, attempt.id)
	}
	entry.Key, entry.Address = key.DeriveKey(child.Position), id
	entry.Offset += child.recordOffset
	return entry
}

// verifyMaskedKeys requires that the seed of p yields the key that each moved record has in its source.
func (p *compactedPayload) verifyMaskedKeys() error {
	for index, record := range p.target.Records {
		moved := record.Item.Record.GetMoved()
		if moved == nil {
			continue
		}
		id := blob.Address{StripeID: moved.OriginStripeId, Offset: moved.OriginOffset}
		expected, sourceErr := getRecordKey(p.content.seeds[record.SourceStripeId], id, moved.MaskedKey)
		actual, targetErr := getRecordKey(p.seed, id, p.items[index].Record.Moved.MaskedKey)
		if sourceErr != nil || targetErr != nil || actual != expected {
			return newWriterFault("the masked key of the record at offset %d of stripe %d is wrong", id.Offset, id.StripeID)
		}
	}
	return nil
}
