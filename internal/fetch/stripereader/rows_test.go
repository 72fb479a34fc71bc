package stripereader

import (
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/fetch/stripereader/stripetest"
	"github.com/fedstore/fedstore/internal/format/erasure"
)

// The reference decoder: a span is readable if its group has its row, or if at most two groups lack that row.
func TestEveryDecodableRangeIsDelivered(t *testing.T) {
	payload := newPayload(4 << 20)
	ranges := coverPayload(len(payload))
	for seed := range uint64(40) {
		random := rand.New(rand.NewPCG(seed, 0))
		layout := &pb.Layout{DataGroupCount: 2 + random.Uint32N(4), DataFragmentCount: 1 + random.Uint32N(2)}
		stripe := stripetest.Encode(1, layout, payload)
		geometry, err := erasure.GetStripeGeometry(stripe.Manifest)
		require.NoError(t, err)
		downGroups := random.Perm(len(stripe.Groups))[:random.IntN(3)]
		stripe.SetFault([]stripetest.Fault{stripetest.Dead, stripetest.Silent}[seed%2], downGroups...)
		lostGroupsByRow := make([][]int, geometry.GetRowCount())
		for rowIndex := range lostGroupsByRow {
			lostGroupsByRow[rowIndex] = slices.Clone(downGroups)
			for groupIndex := range stripe.Groups {
				if !slices.Contains(downGroups, groupIndex) && random.IntN(6) == 0 {
					stripe.DamageRow(groupIndex, rowIndex)
					lostGroupsByRow[rowIndex] = append(lostGroupsByRow[rowIndex], groupIndex)
				}
			}
		}
		expected := slices.Repeat([]int32{1}, len(ranges))
		for rangeIndex, current := range ranges {
			for located := range geometry.GetSpans(current.Offset, uint64(current.Size)) {
				lostGroups := lostGroupsByRow[geometry.GetGroupRowIndex(located.GroupOffset)]
				if len(lostGroups) > erasure.GlobalParityCount && slices.Contains(lostGroups, located.GroupIndex) {
					expected[rangeIndex] = 0
				}
			}
		}
		synctest.Test(t, func(t *testing.T) {
			start := time.Now()
			actual, err := readRanges(New(), stripe, payload, ranges)
			require.Equal(t, expected, actual, "seed %d", seed)
			if slices.Contains(expected, 0) {
				require.Equal(t, errcode.Unavailable, errcode.Get(err), "seed %d", seed)
			} else {
				require.NoError(t, err, "seed %d", seed)
			}
			require.Less(t, time.Since(start), 30*time.Second, "seed %d: a silent store was asked for each row", seed)
		})
	}
}

// Only errcode.Unavailable makes a fetch load the manifest again, which names the new store of a group that has moved.
func TestShortageIsCorruptOnlyIfOneRowHasThreeCorruptGroups(t *testing.T) {
	payload := newPayload(1 << 20)
	for thirdRowIndex, expected := range []errcode.Code{errcode.Unavailable, errcode.Corrupt} {
		stripe := stripetest.Encode(1, &pb.Layout{DataGroupCount: 3, DataFragmentCount: 2}, payload)
		stripe.IsRowDamageCorrupt = true
		stripe.DamageRow(0, 1)
		stripe.DamageRow(1, 1)
		stripe.DamageRow(2, thirdRowIndex)
		if expected == errcode.Unavailable {
			stripe.SetFault(stripetest.Dead, 3)
		}
		synctest.Test(t, func(t *testing.T) {
			_, err := readRanges(New(), stripe, payload, coverPayload(len(payload)))
			require.Equal(t, expected, errcode.Get(err), "%v", err)
		})
	}
}
