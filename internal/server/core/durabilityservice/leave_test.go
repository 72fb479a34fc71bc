package durabilityservice

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/consensus"
	"github.com/fedstore/fedstore/internal/consensus/consensustest"
	"github.com/fedstore/fedstore/internal/dev/servicetest"
	"github.com/fedstore/fedstore/internal/format/threshold/thresholdtest"
	"github.com/fedstore/fedstore/internal/server/core/durabilityservice/local"
	"github.com/fedstore/fedstore/internal/state/durability/recovery"
	"github.com/fedstore/fedstore/internal/state/placement"
)

func TestExpulsionWaitsForTheVoterChange(t *testing.T) {
	f := newFixture(t)
	f.KeyEpoch = &pb.KeyEpoch{} // A small federation has no key.
	_, err := f.replica.Propose(t.Context(), consensus.Proposal{Command: []byte(servicetest.SetKeyEpochCommand)})
	require.NoError(t, err)
	state, err := f.replica.OpenCurrentSnapshot(f.GetContext())
	require.NoError(t, err)
	defer state.Close()
	blocker, err := (&controller{service: f.service}).findExpulsionBlocker(state, &pb.Site{Name: "site01"})
	require.NoError(t, err)
	require.Equal(t, "site01 is handing over its vote", blocker)
}

// The fixture lists site01 as a voter and lacks proofs of key shares, as does a core behind a broken link.
func TestOnlyACheckedDepartureOverridesLocalVotersAndProofs(t *testing.T) {
	f := newFixture(t)
	f.KeyEpoch = thresholdtest.Generate(t, 2, "site02", "site03", "site04", "site05", "site06").Epoch
	_, err := f.replica.Propose(t.Context(), consensus.Proposal{Command: []byte(servicetest.SetKeyEpochCommand)})
	require.NoError(t, err)
	state, err := f.replica.OpenCurrentSnapshot(f.GetContext())
	require.NoError(t, err)
	defer state.Close()
	for name, scenario := range map[string]struct {
		isRetired, isLeavePending, isBlocked bool
		expulsionIndex                       uint64
	}{
		"draining":                   {isBlocked: true},
		"declared lost":              {isRetired: true, isLeavePending: true, isBlocked: true},
		"declared lost and expelled": {isRetired: true, expulsionIndex: 1, isBlocked: true},
		"departed":                   {isRetired: true},
	} {
		registry := proto.CloneOf(f.trust.GetRegistry())
		registry.Version++
		site := registry.Sites[0]
		site.Leaving, site.Retired, site.IsLeavePending = true, scenario.isRetired, scenario.isLeavePending
		site.ExpulsionIndex = scenario.expulsionIndex
		f.trust.Update(registry)
		require.Equal(t, scenario.isBlocked, f.checkLeave(f.GetContext(), state, site.Name) != nil, name)
	}
}

func TestLeaveWaitsForFiveOtherVoters(t *testing.T) {
	sites := []string{"site01", "site02", "site03", "site04", "site05", "site06"}
	sixVoters := []consensus.GroupStatus{{Voters: sites}}
	require.NoError(t, checkRemainingVoters(&pb.SiteRegistry{Sites: make([]*pb.Site, 4)}, nil, "site01"))
	registry := &pb.SiteRegistry{Sites: make([]*pb.Site, 6), Voters: sites}
	require.NoError(t, checkRemainingVoters(registry, sixVoters, "site01"))
	require.Error(t, checkRemainingVoters(registry, append(sixVoters, consensus.GroupStatus{Voters: sites[:5]}), "site01"))
	registry.Voters = sites[:5]
	require.Error(t, checkRemainingVoters(registry, sixVoters, "site01"))

	f := newFixture(t) // Its only voter is site01.
	f.KeyEpoch = thresholdtest.Generate(t, 2, sites[:5]...).Epoch
	_, err := f.replica.Propose(t.Context(), consensus.Proposal{Command: []byte(servicetest.SetKeyEpochCommand)})
	require.NoError(t, err)
	state, err := f.replica.OpenCurrentSnapshot(f.GetContext())
	require.NoError(t, err)
	defer state.Close()
	require.ErrorContains(t, f.checkLeave(f.GetContext(), state, "site06"), "needs 5 voters")
}

func TestLeaveOfALostSiteWaitsForItsKeyShare(t *testing.T) {
	f := newFixture(t)
	state, err := f.replica.OpenCurrentSnapshot(f.GetContext())
	require.NoError(t, err)
	defer state.Close()
	f.Federation.UpdateSite("site06", func(site *pb.Site) { site.State = pb.SiteState_SITE_STATE_LOST })
	require.Contains(t, f.getLeaveBlocker(f.GetContext(), state, "site06"), "handing over its key share")
}

func TestLeaveWaitsForTheReleaseOfARestore(t *testing.T) {
	f := newFixture(t)
	restore := func(tx kv.Writer, _ kv.LogEntry) ([]byte, error) {
		return nil, recovery.PrepareRestore(tx, kv.LogEntry{Index: 1000}, 1)
	}
	restored := consensustest.StartSingleNode(t, []kv.ApplyFunc{restore})
	result, err := restored.Propose(t.Context(), consensus.Proposal{Command: []byte("restore")})
	require.NoError(t, err)
	require.NoError(t, restored.WaitApplied(t.Context(), 0, result.Index))
	state := local.Snapshot{View: restored.OpenView(0), Table: placement.NewTable(nil)}
	defer state.Close()
	require.ErrorContains(t, f.checkLeave(f.GetContext(), state, "site06"), "stripe approve-release 1000")
}
