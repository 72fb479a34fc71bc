package store

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/server/store/storetest"
)

// The core has no AdoptGroup. TestDeletionOfAKeptFragmentStaysQueued has the case of another store that is down.
func TestOnlyCopyOutlivesItsQueuedDeletion(t *testing.T) {
	f := newFixture(t)
	for name, hideCopy := range map[string]func(*storetest.State, *pb.Group){
		"a restore followed its acknowledgement": func(state *storetest.State, _ *pb.Group) {
			state.LogIndex++
			state.Restores = []*pb.MetadataRestore{{BackupLogIndex: state.LogIndex - 1, LogIndex: state.LogIndex}}
		},
		"the placed disks are gone": func(_ *storetest.State, group *pb.Group) { group.Site = testSite },
	} {
		stripe, stream := f.reserveStripe(5000)
		acknowledgement, err := f.uploadGroup(stripe, 0, stream)
		require.NoError(t, err)
		deleteGroup := func(change func(*storetest.State, *pb.Group)) {
			f.updateStripe(stripe.Id, func(state *storetest.State, manifest *pb.Stripe) {
				state.RetireGroup(stripe, 0)
				placed := &pb.Group{Site: "other", Store: "store", Generation: state.LogIndex}
				for i, fragment := range proto.CloneOf(acknowledgement).Fragments {
					placed.Fragments = append(placed.Fragments, &pb.Fragment{DiskId: uint64(i + 1), Hash: fragment.Hash})
				}
				manifest.State, manifest.Groups[0] = pb.StripeState_STRIPE_STATE_COMMITTED, placed
				change(state, placed)
			})
			f.server.deleter.RequestPass()
			f.waitUntil(func(state *storetest.State) bool { return len(state.Deletions[testSite]) == 0 })
		}
		deleteGroup(hideCopy)
		require.Len(t, f.listFragments(stripe), 4, "the only copy was deleted although %s", name)

		deleteGroup(func(*storetest.State, *pb.Group) {})
		_, err = os.Stat(f.getFragmentPath(stripe, 0))
		require.ErrorIs(t, err, os.ErrNotExist, name)
	}
}
