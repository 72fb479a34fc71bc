package protocol_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/consensus/protocol"
	"github.com/fedstore/fedstore/internal/consensus/simulation"
)

func TestFormerVoterStaysForAnUnreachableSuccessorOnlyIfItIsNeeded(t *testing.T) {
	t.Parallel()
	for _, testCase := range []struct {
		voterCount          uint32
		isLeaving, isNeeded bool
	}{
		{voterCount: 7, isLeaving: true},
		{voterCount: 5, isLeaving: true, isNeeded: true},
		{voterCount: 7, isNeeded: true},
	} {
		voterCount := testCase.voterCount
		options := makeOptions(int(voterCount)+1, 1, 2*time.Millisecond)
		options.VoterCount = int(voterCount)
		w := simulation.NewWorld(t, options)
		w.RunFor(10 * time.Second)
		leader, successor := protocol.GetSiteID(w.GetStatus(1, 0).LeaderID), voterCount+1
		formerVoter := leader%voterCount + 1
		targets := slices.DeleteFunc(getVoterSites(w, leader), func(siteID uint32) bool { return siteID == formerVoter })
		w.CutLink(leader, successor)
		w.CutLink(successor, leader)
		w.RunFor(3 * time.Second)
		if testCase.isLeaving {
			w.MarkLeaving(formerVoter)
		}
		w.SetVoters(append(targets, successor)...)
		w.RunFor(3 * time.Second)
		require.Contains(t, getVoterSites(w, leader), formerVoter, "a short silence changes nothing")
		w.RunFor(20 * time.Second)
		require.Equal(t, testCase.isNeeded, slices.Contains(getVoterSites(w, leader), formerVoter), "%+v", testCase)
		w.HealLinks()
		w.RunFor(10 * time.Second)
		require.ElementsMatch(t, append(targets, successor), getVoterSites(w, leader))
		w.Finish()
	}
}
