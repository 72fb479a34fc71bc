package keyservice

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/state/access/keyepoch"
)

var testTime = time.Unix(1e9, 0)

// newEpoch returns an epoch of the first key. Each letter of sites is a site.
func newEpoch(number uint64, threshold uint32, sites string) *pb.KeyEpoch {
	epoch := &pb.KeyEpoch{Epoch: number, Threshold: threshold, ActivatedNs: testTime.UnixNano()}
	for _, site := range sites {
		epoch.Holders = append(epoch.Holders, &pb.KeyHolderInfo{Site: string(site)})
	}
	return epoch
}

func describeCommand(command *pb.KeyCommand) string {
	if command == nil {
		return ""
	}
	message := command.ProtoReflect()
	description := string(message.WhichOneof(message.Descriptor().Oneofs().Get(0)).Name())
	if command.KeyId != 0 {
		description += fmt.Sprint(" key ", command.KeyId)
	}
	if command.Source != nil {
		description += fmt.Sprint(" from ", command.Source.Epoch)
	}
	if command.ExcludedSites != nil {
		description += " without " + strings.Join(command.ExcludedSites, "")
	}
	return description
}

func TestChooseCommand(t *testing.T) {
	const all = "abcdefg"
	previous, current, risen := newEpoch(1, 2, "abcde"), newEpoch(2, 2, "abcde"), newEpoch(2, 3, all)
	settled, failed := &pb.KeyState{Current: current, LastEpoch: 2}, &pb.KeyState{Current: current, LastEpoch: 99}
	newState := func(phase pb.KeyPhase, joined string) *pb.KeyState {
		attempt := &pb.KeyAttempt{Epoch: 3, Phase: phase}
		for _, site := range joined {
			attempt.Participants = append(attempt.Participants,
				&pb.KeyParticipant{Site: string(site), Dealer: site < 'f'})
		}
		return &pb.KeyState{Current: current, LastEpoch: 3, Attempt: attempt}
	}
	const join, deal = pb.KeyPhase_KEY_PHASE_JOIN, pb.KeyPhase_KEY_PHASE_DEAL
	for name, scenario := range map[string]struct {
		state *pb.KeyState
		// The down and silent sites do not answer, and the rolledBack ones have only the previous epoch.
		sites, down, silent, rolledBack string
		idleTime                        time.Duration
		expected                        string
	}{
		"four sites":          {state: new(pb.KeyState), sites: "abcd", idleTime: time.Hour},
		"fifth site":          {state: new(pb.KeyState), sites: "abcde", expected: "open"},
		"holders unchanged":   {state: settled, sites: "abcde", idleTime: time.Hour},
		"new site":            {state: settled, sites: all, expected: "open"},
		"new sites are down":  {state: settled, sites: all, down: "fg"},
		"lost site":           {state: settled, sites: "abcd", expected: "open"},
		"holder is down":      {state: settled, sites: all, down: "a", idleTime: time.Hour},
		"holder is silent":    {state: settled, sites: "abcde", silent: "a", expected: "open"},
		"too many are silent": {state: settled, sites: "abcde", silent: "ab"},
		"rolled back":         {state: settled, sites: all, rolledBack: "abcd", expected: "open from 1"},
		"threshold has risen": {state: &pb.KeyState{Current: risen, LastEpoch: 2}, sites: all, down: "a",
			expected: "open key 3"},
		"within the retry delay": {state: failed, sites: all, idleTime: attemptBackoff.MaxDelay / 2},
		"after the retry delay":  {state: failed, sites: all, idleTime: attemptBackoff.MaxDelay, expected: "open"},
		"all joined":             {state: newState(join, all), sites: all, expected: "start_dealing"},
		"new site is late":       {state: newState(join, "abcdef"), sites: all},
		"new site is absent": {state: newState(join, "abcdef"), sites: all, idleTime: joinGracePeriod,
			expected: "start_dealing"},
		"no new site has joined": {state: newState(join, "abcde"), sites: all, idleTime: time.Hour},
		"holder has not joined":  {state: newState(join, "bcdefg"), sites: all, idleTime: time.Hour},
		"silent holder is left out": {
			state: newState(join, "bcdefg"), sites: all, silent: "a", idleTime: joinGracePeriod,
			expected: "start_dealing without a",
		},
		"no longer needed":    {state: newState(join, ""), sites: "abcde", expected: "abandon"},
		"dealing":             {state: newState(deal, all), sites: all, idleTime: phaseTimeout / 2},
		"dealing timed out":   {state: newState(deal, all), sites: all, idleTime: phaseTimeout, expected: "abandon"},
		"participant is lost": {state: newState(deal, all), sites: "bcdefg", expected: "abandon"},
	} {
		o := observation{
			state: scenario.state, registry: &pb.SiteRegistry{FederationVersion: version.Supported},
			evidence:    keyepoch.Evidence{},
			silentSites: strings.Split(scenario.silent, ""), now: testTime, idleTime: scenario.idleTime,
		}
		for site := range strings.SplitSeq(scenario.sites, "") {
			o.registry.Sites = append(o.registry.Sites, &pb.Site{Name: site})
			if strings.Contains(scenario.rolledBack, site) {
				o.evidence[site] = []*pb.KeyEpoch{previous}
			} else if !strings.Contains(scenario.down+scenario.silent, site) {
				o.evidence[site] = keyepoch.ListKeys(scenario.state)
			}
		}
		require.Equal(t, scenario.expected, describeCommand(chooseCommand(o)), name)
	}
}

func TestMarginCountsOnlyProvedShares(t *testing.T) {
	key, evidence := newEpoch(1, 5, "abcdefgh"), keyepoch.Evidence{}
	for _, holder := range slices.Delete(slices.Clone(key.Holders), 0, 1) {
		evidence[holder.Site] = []*pb.KeyEpoch{key}
	}
	require.NoError(t, CheckMargin(key, evidence, 2))
	evidence["b"] = nil
	err := CheckMargin(key, evidence, 2)
	require.Equal(t, errcode.Unavailable, errcode.Get(err))
	require.ErrorContains(t, err, "needs 7 of its 8 holders")
}
