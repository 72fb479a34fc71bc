package keyservice

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
)

func TestChooseCommand(t *testing.T) {
	now := time.Unix(1e9, 0)
	sites := []string{"a", "b", "c", "d", "e", "f", "g"}
	current := &pb.KeyEpoch{Epoch: 1, Threshold: 2, ActivatedNs: now.UnixNano()}
	var joined []*pb.KeyParticipant
	for i, site := range sites {
		joined = append(joined, &pb.KeyParticipant{Site: site, Dealer: i < 5})
		if i < 5 {
			current.Holders = append(current.Holders, &pb.KeyHolderInfo{Site: site})
		}
	}
	newState := func(phase pb.KeyPhase, participants []*pb.KeyParticipant) *pb.KeyState {
		return &pb.KeyState{Current: current, LastEpoch: 2, Attempt: &pb.KeyAttempt{Epoch: 2, Phase: phase, Participants: participants}}
	}
	const join, deal = pb.KeyPhase_KEY_PHASE_JOIN, pb.KeyPhase_KEY_PHASE_DEAL
	for name, scenario := range map[string]struct {
		state    *pb.KeyState
		sites    []string
		idleTime time.Duration
		expected string
	}{
		"four sites":                  {new(pb.KeyState), sites[:4], time.Hour, ""},
		"fifth site":                  {new(pb.KeyState), sites[:5], 0, "open"},
		"holders unchanged":           {&pb.KeyState{Current: current, LastEpoch: 1}, sites[:5], time.Hour, ""},
		"new site":                    {&pb.KeyState{Current: current, LastEpoch: 1}, sites, 0, "open"},
		"lost site":                   {&pb.KeyState{Current: current, LastEpoch: 1}, sites[:4], 0, "open"},
		"within the retry delay":      {&pb.KeyState{Current: current, LastEpoch: 99}, sites, attemptBackoff.MaxDelay / 2, ""},
		"after the retry delay":       {&pb.KeyState{Current: current, LastEpoch: 99}, sites, attemptBackoff.MaxDelay, "open"},
		"all joined":                  {newState(join, joined), sites, 0, "start_dealing"},
		"new site is late":            {newState(join, joined[:6]), sites, 0, ""},
		"new site is absent":          {newState(join, joined[:6]), sites, joinGracePeriod, "start_dealing"},
		"every new site is absent":    {newState(join, joined[:5]), sites, time.Hour, ""},
		"holder is absent":            {newState(join, joined[1:]), sites, time.Hour, ""},
		"attempt is no longer needed": {newState(join, nil), sites[:5], 0, "abandon"},
		"dealing":                     {newState(deal, joined), sites, phaseTimeout / 2, ""},
		"dealing timed out":           {newState(deal, joined), sites, phaseTimeout, "abandon"},
		"participant is lost":         {newState(deal, joined), sites[1:], 0, "abandon"},
	} {
		actual := ""
		if command := chooseCommand(scenario.state, scenario.sites, now, scenario.idleTime); command != nil {
			message := command.ProtoReflect()
			actual = string(message.WhichOneof(message.Descriptor().Oneofs().Get(0)).Name())
		}
		require.Equal(t, scenario.expected, actual, name)
	}
}
