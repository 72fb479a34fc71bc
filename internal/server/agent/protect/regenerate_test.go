package protect

import (
	"context"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/format/erasure"
	"github.com/fedstore/fedstore/internal/format/pack"
	"github.com/fedstore/fedstore/internal/server/store/storetest"
)

func TestRegenerationSendsTheSameGroupOrNoByte(t *testing.T) {
	f := newFixture(t, 5, 3, 2)
	f.addFiles(700, 700, 0, 5<<20, 700)
	f.contents["1"][0]++ // an abandoned record
	f.requireSaved("1")
	stripe := f.listCommittedStripes()[0]
	geometry, err := erasure.GetStripeGeometry(stripe)
	require.NoError(t, err)
	items := storetest.Query(f.core, func(state *storetest.State) []*pb.PackItem { return state.Items[stripe.Id] })
	regenerateGroup := func(groupIndex int, seed pack.Seed) ([]byte, error) {
		payload, err := newPayload(f.source, newPlanFromItems(items), stripe.Id, f.keys.Epoch.GetPublicKey(), seed, func(*pb.FileVersion, error) {})
		require.NoError(t, err)
		defer payload.closeReaders()
		response, pacedBytes := httptest.NewRecorder(), 0
		err = sendRegeneratedGroup(t.Context(), response, newStripeEncoder(payload, geometry, semaphore.NewWeighted(2)), stripe, groupIndex,
			func(_ context.Context, byteCount int) error {
				pacedBytes += byteCount
				return nil
			})
		require.Equal(t, response.Body.Len(), pacedBytes)
		return response.Body.Bytes(), err
	}

	seed, streams := pack.Seed(*f.keys.Open(t, stripe.PackCapsule, pack.AppendPackLabel(nil, stripe.Id))), f.readStreams(stripe)
	for groupIndex, expected := range streams {
		actual, err := regenerateGroup(groupIndex, seed)
		require.NoError(t, err)
		require.True(t, string(expected) == string(actual), "group %d differs", groupIndex)
		require.NoError(t, verifyFirstBlock(t.Context(), f.source, items, geometry, groupIndex))
	}
	sent, err := regenerateGroup(0, pack.NewSeed())
	require.Equal(t, errcode.Corrupt, errcode.Get(err))
	require.Empty(t, sent)

	// The last record lies in the last data group, so the first can still be regenerated.
	f.contents["4"][699]++
	for _, groupIndex := range []int{2, 3, 4} {
		sent, err := regenerateGroup(groupIndex, seed)
		require.Equal(t, errcode.Corrupt, errcode.Get(err))
		require.Empty(t, sent)
	}
	_, err = regenerateGroup(0, seed)
	require.NoError(t, err)

	// A preparation refuses only the group that starts in a changed block.
	f.contents["3"][2*geometry.GetRow(0).CellSize*geometry.GetDataFragmentCount()-10_000]++
	require.Equal(t, errcode.Corrupt, errcode.Get(verifyFirstBlock(t.Context(), f.source, items, geometry, 2)))
	require.NoError(t, verifyFirstBlock(t.Context(), f.source, items, geometry, 0))
}
