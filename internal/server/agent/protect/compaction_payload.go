package protect

import (
	"context"
	"sort"

	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/bufferpool"
	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/format/blob"
	"github.com/fedstore/fedstore/internal/format/pack"
)

// compactedPayload is the payload of one target. Records of format 2 keep their bytes. Those of format 1 are
// bound to their stripe, so they are sealed again, as a protect of the same blocks would seal them.
type compactedPayload struct {
	content *copiedContent
	target  *pb.CompactionTarget
	pieces  []*piece
	seed    pack.Seed
	sealer  *pack.Sealer
	// items is parallel to target.Records.
	items    []*pb.PackItem
	keyTable keyTable
}

// newPayload draws a new seed.
func (c *copiedContent) newPayload(targetIndex int, stripeID uint64, publicKey []byte) (*compactedPayload, error) {
	p := &compactedPayload{
		content: c, target: c.plan.Targets[targetIndex], pieces: c.piecesByTarget[targetIndex], seed: pack.NewSeed(),
	}
	for _, record := range p.target.Records {
		item := proto.CloneOf(record.Item)
		item.Extent.StripeId = stripeID
		if moved := item.Record.GetMoved(); moved != nil {
			recordID := blob.Address{StripeID: moved.OriginStripeId, Offset: moved.OriginOffset}
			key, err := getRecordKey(c.seeds[record.SourceStripeId], recordID, moved.MaskedKey)
			if err != nil {
				return nil, err
			}
			masked := key.ApplyMask(p.seed, recordID)
			moved.MaskedKey = masked[:]
		}
		p.items = append(p.items, item)
	}
	var err error
	p.sealer, err = pack.NewSealer(publicKey, stripeID, p.seed)
	return p, err
}

// getRecordKey takes the seed of the stripe that holds a record, and its masked key if it has moved there.
func getRecordKey(seed pack.Seed, recordID blob.Address, maskedKey []byte) (blob.RecordKey, error) {
	switch len(maskedKey) {
	case 0:
		return blob.DeriveRecordKey(seed, recordID), nil
	case len(blob.RecordKey{}):
		return blob.RecordKey(maskedKey).ApplyMask(seed, recordID), nil
	default:
		return blob.RecordKey{}, errcode.New(errcode.Corrupt, "a masked record key has %d bytes", len(maskedKey))
	}
}

func (p *compactedPayload) fillRange(ctx context.Context, checked *checkedRange) error {
	target, offset := checked.data, checked.offset
	end := offset + uint64(len(target))
	if size := p.target.PayloadSize; end > size {
		clear(target[max(size, offset)-offset:])
		if err := p.keyTable.fillRange(checked); err != nil {
			return err
		}
	}
	first := sort.Search(len(p.pieces), func(i int) bool {
		return p.pieces[i].targetOffset+uint64(p.pieces[i].Size) > offset
	})
	limit := sort.Search(len(p.pieces), func(i int) bool { return p.pieces[i].targetOffset >= end })
	return p.content.visitPieces(ctx, p.pieces[first:limit], func(current *piece, data []byte) (err error) {
		item := p.items[current.recordIndex]
		if item.Record == nil {
			buffer := bufferpool.Get(len(data))
			defer bufferpool.Put(buffer)
			if data, err = p.resealPiece(buffer[:0], current, data); err != nil {
				return err
			}
		}
		checked.addSpan(checked.sumSegment(data, current.targetOffset))
		if item.Record == nil {
			err = verifyExtentSegment(p.sealer.GetPublicKey(), p.seed, item.File, item.Extent, current.blockIndex, data)
			if err != nil {
				return newWriterFault("%q: %v", item.File.Path, err)
			}
		}
		copyOverlap(target, offset, data, current.targetOffset)
		return nil
	})
}

// resealPiece appends a piece of format 1 under the target's keys. Its source's bytes are fixed by their
// hashes, so every call seals the same frame.
func (p *compactedPayload) resealPiece(destination []byte, current *piece, data []byte) ([]byte, error) {
	file, extent := p.items[current.recordIndex].File, p.items[current.recordIndex].Extent
	if current.blockIndex == extent.FirstBlock {
		destination, data = p.sealer.AppendCapsule(destination, file, extent), data[pack.CapsuleSize:]
	}
	sourceID := p.target.Records[current.recordIndex].SourceStripeId
	sourceExtent := &pb.Extent{StripeId: sourceID, FirstBlock: extent.FirstBlock, BlockCount: extent.BlockCount}
	sourceCipher := pack.NewCipher(pack.DeriveKey(p.content.seeds[sourceID], file, sourceExtent), sourceExtent)
	frame, err := sourceCipher.OpenFrame(destination[len(destination):], data, current.blockIndex)
	if err != nil {
		return nil, err
	}
	targetCipher := pack.NewCipher(pack.DeriveKey(p.seed, file, extent), extent)
	return targetCipher.SealFrame(destination, frame, current.blockIndex), nil
}
