package protect

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/format/pack"
	"github.com/fedstore/fedstore/internal/format/threshold/thresholdtest"
)

// An expected failure: see journal/bugs/stores-and-repair/changed_commit_message_saves_unreadable_copy.md.
func TestCompactionDetectsAChangedItem(t *testing.T) {
	const failureIsAbsent = "the expected failure is absent; update the known issues in README.md"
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
	checksum := pack.SumItems(payload.items)

	payload.items[0].Record.Moved.Runs[0].Offset ^= 1
	require.NoError(t, payload.fillRange(t.Context(), &checkedRange{data: make([]byte, 1000)}), failureIsAbsent)
	require.NoError(t, payload.verifyMaskedKeys(), failureIsAbsent)
	require.Equal(t, checksum, pack.SumItems(payload.items), failureIsAbsent)
	t.Skip("expected failure: no check of the agent notices that an item of a compaction has changed in its memory")
}
