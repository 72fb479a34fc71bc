package store

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/server/store/storetest"
)

func TestDeletionOfAKeptFragmentStaysQueued(t *testing.T) {
	f := newFixture(t)
	registry := proto.CloneOf(f.federation.Trust.GetRegistry())
	registry.Version, registry.FederationVersion = registry.Version+1, version.V3
	f.federation.Trust.Update(registry)

	moved, stream := f.reserveStripe(5000)
	acknowledgement, err := f.uploadGroup(moved, 0, stream)
	require.NoError(t, err)
	aborted, _ := f.reserveAndUpload(5000)
	f.updateStripe(moved.Id, func(state *storetest.State, manifest *pb.Stripe) {
		state.RetireGroup(moved, 0)
		state.RetireGroup(aborted, 0)
		delete(state.Stripes, aborted.Id)
		placed := &pb.Group{Site: "other", Store: "store", Generation: state.LogIndex, Unavailable: true}
		for i, fragment := range acknowledgement.Fragments {
			placed.Fragments = append(placed.Fragments, &pb.Fragment{DiskId: uint64(i + 1), Hash: fragment.Hash})
		}
		manifest.State, manifest.Groups[0] = pb.StripeState_STRIPE_STATE_COMMITTED, placed
	})
	f.server.deleter.RequestPass()
	countDeletions := func(state *storetest.State) int { return len(state.Deletions[testSite]) }
	f.waitUntil(func(state *storetest.State) bool { return countDeletions(state) <= 4 })
	require.Equal(t, 4, storetest.Query(f.core, countDeletions))
	require.Len(t, f.listFragments(moved), 4)
	require.Empty(t, f.listFragments(aborted))

	f.updateStripe(moved.Id, func(_ *storetest.State, manifest *pb.Stripe) { manifest.Groups[0].Unavailable = false })
	f.waitUntil(func(state *storetest.State) bool { return countDeletions(state) == 0 })
	require.Empty(t, f.listFragments(moved))
}
