package protect

import (
	"bytes"
	"context"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/fetch/stripereader"
	"github.com/fedstore/fedstore/internal/fetch/stripereader/stripetest"
	"github.com/fedstore/fedstore/internal/format/blob"
	"github.com/fedstore/fedstore/internal/format/erasure"
	"github.com/fedstore/fedstore/internal/format/pack"
	"github.com/fedstore/fedstore/internal/format/threshold/thresholdtest"
)

// encodeSource returns a stripe of payload whose manifest has the fragment hashes.
func encodeSource(t *testing.T, payload []byte) *stripetest.Stripe {
	source := stripetest.Encode(1, &pb.Layout{DataGroupCount: 3, DataFragmentCount: 2}, payload)
	geometry, err := erasure.GetStripeGeometry(source.Manifest)
	require.NoError(t, err)
	for groupIndex, stream := range source.Groups {
		encoder := erasure.NewLocalEncoder(geometry)
		for rowIndex := range geometry.GetRowCount() {
			row := geometry.GetRow(rowIndex)
			encoder.AddRow(stream[row.GroupOffset:][:row.CellSize*geometry.GetDataFragmentCount()])
		}
		for fragmentIndex, hash := range encoder.GetHashes() {
			source.Manifest.Groups[groupIndex].Fragments[fragmentIndex].Hash = hash[:]
		}
	}
	return source
}

// The source spans two windows, and is read again for the upload, as a large one is.
func TestCompactedPayloadHasOnlyVerifiedBytes(t *testing.T) {
	original := make([]byte, sourceWindowSize+700_001)
	_, _ = rand.NewChaCha8([32]byte{}).Read(original)
	source, seed, recordID := encodeSource(t, original), pack.NewSeed(), blob.Address{StripeID: 1}
	runs := []*pb.ByteRange{{Offset: 5, Length: 1000}, {Offset: 7 << 20, Length: uint64(len(original)) - 7<<20}}
	expected := bytes.Join([][]byte{original[5:1005], original[7<<20:]}, nil)
	moved := &pb.MovedRecord{OriginStripeId: 1, Runs: runs}
	item := &pb.PackItem{Extent: &pb.Extent{}, Record: &pb.BlobRecord{Moved: moved}}
	plan := &pb.CompactionPlan{Sources: []*pb.Stripe{source.Manifest}, Targets: []*pb.CompactionTarget{{
		PayloadSize: uint64(len(expected)),
		Records:     []*pb.CompactedRecord{{Item: item, SourceStripeId: 1, SourceRanges: runs}},
	}}}
	copied := newCopiedContent(plan, map[uint64]pack.Seed{1: seed}, func(
		ctx context.Context, stripe *pb.Stripe, ranges []stripereader.Range, visit func(*stripereader.Batch) error,
	) error {
		return stripereader.New().Read(ctx, stripereader.Request{
			Stripe: stripe, Ranges: ranges, Open: source.Open, Visit: visit, IdleTimeout: waitTimeout,
		})
	})
	copied.isRetained = false
	source.SetFault(stripetest.Corrupt, 0)
	require.Empty(t, copied.loadSources(t.Context()))

	payload, err := copied.newPayload(0, 2, thresholdtest.Generate(t, 2, "a", "b", "c").Epoch.GetPublicKey())
	require.NoError(t, err)
	masked := blob.RecordKey(payload.items[0].Record.Moved.MaskedKey)
	require.Equal(t, blob.DeriveRecordKey(seed, recordID), masked.ApplyMask(payload.seed, recordID))
	actual := bytes.Repeat([]byte{1}, len(expected)+10)
	for _, bounds := range [][2]int{{0, 300_000}, {300_000, len(actual)}} {
		checked := &checkedRange{data: actual[bounds[0]:bounds[1]], offset: uint64(bounds[0])}
		require.NoError(t, payload.fillRange(t.Context(), checked))
		require.True(t, checked.isIntact())
	}
	require.True(t, bytes.Equal(append(expected, make([]byte, 10)...), actual))

	source.SetFault(stripetest.Corrupt, 1, 2)
	require.Equal(t, errcode.Corrupt, errcode.Get(payload.fillRange(t.Context(), &checkedRange{data: actual})))
	require.Len(t, copied.loadSources(t.Context()), 1)
}
