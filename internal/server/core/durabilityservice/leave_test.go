package durabilityservice

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/consensus"
	"github.com/fedstore/fedstore/internal/consensus/consensustest"
	"github.com/fedstore/fedstore/internal/state/durability"
	"github.com/fedstore/fedstore/internal/state/placement"
)

func TestExpulsionWaitsForTheVoterChange(t *testing.T) {
	f := newFixture(t)
	f.keyEpoch = &pb.KeyEpoch{} // A small federation has no key.
	_, err := f.replica.Propose(t.Context(), consensus.Proposal{Command: []byte(setKeyEpochCommand)})
	require.NoError(t, err)
	state, err := f.openCurrentSnapshot(f.getContext())
	require.NoError(t, err)
	defer state.Close()
	blocker, err := (&controller{service: f.service}).findExpulsionBlocker(state, &pb.Site{Name: "site01"})
	require.NoError(t, err)
	require.Equal(t, "site01 is handing over its vote", blocker)
}

func TestLeaveOfALostSiteWaitsForItsKeyShare(t *testing.T) {
	f := newFixture(t)
	state, err := f.openCurrentSnapshot(f.getContext())
	require.NoError(t, err)
	defer state.Close()
	f.federation.UpdateSite("site06", func(site *pb.Site) { site.State = pb.SiteState_SITE_STATE_LOST })
	require.Contains(t, f.getLeaveBlocker(f.getContext(), state, "site06"), "handing over its key share")
}

func TestLeaveWaitsForTheReleaseOfARestore(t *testing.T) {
	f := newFixture(t)
	restore := func(tx kv.Writer, _ kv.LogEntry) ([]byte, error) {
		return nil, durability.PrepareRestore(tx, kv.LogEntry{Index: 1000}, 1)
	}
	restored := consensustest.StartSingleNode(t, []kv.ApplyFunc{restore})
	result, err := restored.Propose(t.Context(), consensus.Proposal{Command: []byte("restore")})
	require.NoError(t, err)
	require.NoError(t, restored.WaitApplied(t.Context(), 0, result.Index))
	state := snapshot{View: restored.OpenView(0), table: placement.NewTable(nil)}
	defer state.Close()
	require.ErrorContains(t, f.checkLeave(f.getContext(), state, "site06"), "stripe approve-release 1000")
}
