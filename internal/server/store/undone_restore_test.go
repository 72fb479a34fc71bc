package store

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/format/erasure"
	"github.com/fedstore/fedstore/internal/server/store/correction"
	"github.com/fedstore/fedstore/internal/server/store/fragment"
	"github.com/fedstore/fedstore/internal/server/store/storetest"
)

// moveGroup places group 0 of stripe at site, with a new generation, and returns that group.
func moveGroup(state *storetest.State, stripe *pb.Stripe, site string) *pb.Group {
	state.LogIndex++
	moved := &pb.Group{Site: site, Store: "store", Generation: state.LogIndex}
	for i, placed := range stripe.Groups[0].Fragments {
		moved.Fragments = append(moved.Fragments, &pb.Fragment{DiskId: uint64(i + 1), Hash: placed.Hash})
	}
	stripe.Groups[0] = moved
	return moved
}

func TestMoveToALaterSiteKeepsItsSourceUntilTheRelease(t *testing.T) {
	f := newMaintenanceFixture(t)
	for name, test := range map[string]struct {
		site          string
		change        func(*storetest.State, *pb.Stripe)
		expectedCount int
	}{
		"later site":       {"later", func(*storetest.State, *pb.Stripe) {}, 4},
		"site of a backup": {"other", func(*storetest.State, *pb.Stripe) {}, 0},
		"released":         {"later", func(state *storetest.State, _ *pb.Stripe) { state.Restores[0].IsReleased = true }, 0},
		"target of a repair": {"later", func(state *storetest.State, stripe *pb.Stripe) {
			stripe.PendingGroups = []*pb.GroupPlacement{{GroupIndex: 1, Group: &pb.Group{Site: testSite, Store: "store"}}}
		}, 0},
	} {
		stripe := f.commitStripe(5000, false)
		f.updateStripe(stripe.Id, func(state *storetest.State, manifest *pb.Stripe) {
			state.LogIndex += 1 << 40
			state.Restores = []*pb.MetadataRestore{{
				BackupLogIndex: state.LogIndex - 1<<40, LogIndex: state.LogIndex, BackupSites: []string{testSite, "other"},
			}}
			state.RetireGroup(stripe, 0)
			moveGroup(state, manifest, test.site)
			test.change(state, manifest)
		})
		f.server.deleter.RequestPass()
		f.waitUntil(func(state *storetest.State) bool { return len(state.Deletions[testSite]) == 0 })
		require.NoError(t, f.server.corrector.CorrectStripe(t.Context(), stripe.Id, correction.RemoveOrphans))
		require.Len(t, f.listFragments(stripe), test.expectedCount, name)
	}
}

// The earlier history's log still has the source of the move as up and confirmed, although that has deleted the group.
func TestGroupThatAnUndoneRestoreMovedIsKeptWhileItsSourceIsSilent(t *testing.T) {
	f := newMaintenanceFixture(t)
	stripe := f.commitStripe(5000, false)
	for diskIndex, header := range f.listFragments(stripe) {
		f.setGeneration(stripe, diskIndex, header, header.Generation+1<<40)
	}
	f.updateStripe(stripe.Id, func(state *storetest.State, manifest *pb.Stripe) { moveGroup(state, manifest, "other") })
	require.NoError(t, f.server.corrector.CorrectStripe(t.Context(), stripe.Id, correction.RemoveOrphans))
	require.Len(t, f.listFragments(stripe), 4)
}

func (f *fixture) setGeneration(stripe *pb.Stripe, diskIndex int, header *erasure.Header, generation uint64) {
	path := f.getFragmentPath(stripe, diskIndex)
	encoded, err := os.ReadFile(path)
	require.NoError(f, err)
	header.Generation = generation
	copy(encoded, header.Encode())
	require.NoError(f, os.WriteFile(path, encoded, 0o600))
	written, err := fragment.ReadHeaderPrefix(f.server.disks.Files, path)
	require.NoError(f, err)
	require.Equal(f, generation, written.Generation)
}

func TestStoreConfirmsOnlyAFragmentThatItReadsInTheSameHistory(t *testing.T) {
	f := newMaintenanceFixture(t)
	stripe := f.commitStripe(5000, false)
	// The fixture's store asks itself.
	view, err := f.server.views.GetView(t.Context(), stripe.Id, 0)
	require.NoError(t, err)
	checkFragment := func(fragmentIndex int) error {
		return f.server.views.CheckPlacedFragment(t.Context(), view, &erasure.Header{FragmentIndex: fragmentIndex})
	}
	require.NoError(t, os.Remove(f.getFragmentPath(stripe, 1)))
	require.NoError(t, checkFragment(0))
	require.ErrorContains(t, checkFragment(1), "has not confirmed fragment 1")
	require.ErrorContains(t, checkFragment(4), "is not placed")
	f.core.Update(func(state *storetest.State) { state.LogIndex += 1 << 40 })
	require.ErrorContains(t, checkFragment(0), "is not placed")
}
