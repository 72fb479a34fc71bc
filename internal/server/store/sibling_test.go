package store

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/server/store/storetest"
)

func TestStoreRefusesAGroupWhileItsSiblingKeepsAnother(t *testing.T) {
	f := newFixture(t)
	stripe, stream := f.reserveStripe(5000)
	acknowledgement, err := f.uploadGroup(stripe, 0, stream)
	require.NoError(t, err)
	f.updateStripe(stripe.Id, func(state *storetest.State, manifest *pb.Stripe) {
		placed := &pb.Group{Site: "other", Store: "store", Generation: state.LogIndex}
		for i, fragment := range acknowledgement.Fragments {
			placed.Fragments = append(placed.Fragments, &pb.Fragment{DiskId: uint64(i + 1), Hash: fragment.Hash})
		}
		manifest.State, manifest.Groups[0] = pb.StripeState_STRIPE_STATE_COMMITTED, placed
		state.LogIndex++
		state.Restores = []*pb.MetadataRestore{{BackupLogIndex: state.LogIndex - 1, LogIndex: state.LogIndex}}
	})
	// The fixture's store acts as its own sibling.
	siblings := stripe.Groups[:1]
	require.NoError(t, f.server.views.RefuseSiblingGroups(t.Context(), siblings, stripe.Id, 0))
	require.ErrorContains(t, f.server.views.RefuseSiblingGroups(t.Context(), siblings, stripe.Id, 1), "of group 0 of stripe")
}
