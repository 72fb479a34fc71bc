package keyservice

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/state/access/keyepoch"
)

func TestLeavingSitesStayHoldersWhileTheKeyNeedsThem(t *testing.T) {
	current := newEpoch(2, 5, "abcdefg")
	current.LowestThreshold = 5
	for name, scenario := range map[string]struct {
		sites, leaving, expectedHolders string
	}{
		"no replacement":        {"abcdefg", "fg", ""},
		"one replacement":       {"abcdefgh", "fg", "abcdefgh"},
		"two replacements":      {"abcdefghi", "fg", "abcdehi"},
		"too few other dealers": {"abcdefghij", "efg", "abcdefghij"},
	} {
		attempt := &pb.KeyAttempt{Epoch: 3}
		o := observation{
			state:    &pb.KeyState{Current: current, LastEpoch: 3, Attempt: attempt},
			registry: &pb.SiteRegistry{FederationVersion: version.Supported}, evidence: keyepoch.Evidence{}, now: testTime,
		}
		for site := range strings.SplitSeq(scenario.sites, "") {
			listed := &pb.Site{Name: site, Leaving: strings.Contains(scenario.leaving, site)}
			o.registry.Sites, o.evidence[site] = append(o.registry.Sites, listed), []*pb.KeyEpoch{current}
			attempt.Participants = append(attempt.Participants, &pb.KeyParticipant{Site: site, Dealer: site < "h"})
		}
		command := chooseCommand(o)
		if scenario.expectedHolders == "" {
			require.Equal(t, "abandon", describeCommand(command), name)
			continue
		}
		require.Equal(t, "start_dealing", describeCommand(command), name)
		require.ElementsMatch(t, strings.Split(scenario.expectedHolders, ""), o.listNextHolders(0, nil), name)
	}
}
