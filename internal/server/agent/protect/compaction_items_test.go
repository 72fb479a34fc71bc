package protect

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/format/pack"
	"github.com/fedstore/fedstore/internal/format/threshold/thresholdtest"
)

func TestCompactionDetectsAChangedItem(t *testing.T) {
	for name, change := range map[string]func(*compactedPayload){
		"run":        func(p *compactedPayload) { p.items[0].Record.Moved.Runs[0].Offset ^= 1 },
		"offset":     func(p *compactedPayload) { p.items[0].Extent.Offset ^= 1 },
		"masked key": func(p *compactedPayload) { p.items[0].Record.Moved.MaskedKey[0] ^= 1 },
		"piece":      func(p *compactedPayload) { p.pieces[0].Offset ^= 1 },
		"plan and its item": func(p *compactedPayload) {
			p.items[0].Record.Size, p.target.Records[0].Item.Record.Size = 1, 1
		},
	} {
		original := generateBytes(1, 1000)
		source, runs := encodeSource(t, original), []*pb.ByteRange{{Length: 1000}}
		item := &pb.PackItem{Extent: &pb.Extent{}, Record: &pb.BlobRecord{Moved: &pb.MovedRecord{OriginStripeId: 1, Runs: runs}}}
		plan := &pb.CompactionPlan{Sources: []*pb.Stripe{source.Manifest}, Targets: []*pb.CompactionTarget{{
			PayloadSize: 1000, Records: []*pb.CompactedRecord{{Item: item, SourceStripeId: 1, SourceRanges: runs}},
		}}}
		copied := newCopiedContent(plan, map[uint64]pack.Seed{1: pack.NewSeed()}, nil)
		require.Empty(t, copied.fillPieces(copied.piecesBySource[1], original, 0))
		payload, err := copied.newPayload(0, 2, thresholdtest.Generate(t, 2, "a", "b", "c").Epoch.GetPublicKey())
		require.NoError(t, err)
		require.NoError(t, payload.fillRange(t.Context(), &checkedRange{data: make([]byte, 1000)}))
		require.NoError(t, payload.verifyItems(2), name)
		change(payload)
		require.Error(t, payload.verifyItems(2), name)
	}
}
