package store

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/server/store/correction"
	"github.com/fedstore/fedstore/internal/server/store/storetest"
)

func TestStoreRefusesAHistoryThatRepeatsStripeIDs(t *testing.T) {
	const firstIndex = 1 << 40
	f := newFixture(t)
	restore := func(restoreIndex, logIndex uint64) {
		f.core.Update(func(state *storetest.State) {
			clear(state.Stripes)
			state.LogIndex, state.Restores = logIndex, []*pb.MetadataRestore{{LogIndex: restoreIndex}}
		})
	}
	restore(firstIndex, firstIndex+10)
	earlier, _ := f.reserveAndUpload(5000)
	expected := f.listFragments(earlier)

	restore(firstIndex+1, firstIndex+10)
	repeated, stream := f.reserveStripe(6000)
	require.Equal(t, earlier.Id, repeated.Id)
	_, err := f.uploadGroup(repeated, 0, stream)
	require.ErrorContains(t, err, "--after-index")
	f.core.Update(func(state *storetest.State) { clear(state.Stripes) })
	require.Error(t, f.server.corrector.CorrectStripe(t.Context(), earlier.Id, correction.RemoveOrphans))
	require.Equal(t, expected, f.listFragments(earlier))

	restore(2*firstIndex, 2*firstIndex)
	f.reserveAndUpload(5000)
	require.NoError(t, f.server.corrector.CorrectStripe(t.Context(), earlier.Id, correction.RemoveOrphans))
	require.Equal(t, expected, f.listFragments(earlier))
}
