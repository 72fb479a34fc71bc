package federation

import (
	"strings"
	"testing"
	"time"
	"unicode"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/consensus"
)

const (
	up          = pb.SiteState_SITE_STATE_UP
	away        = pb.SiteState_SITE_STATE_AWAY
	unreachable = pb.SiteState_SITE_STATE_UNREACHABLE
	draining    = pb.SiteState_SITE_STATE_DRAINING
	lost        = pb.SiteState_SITE_STATE_LOST
)

var testTime = time.Unix(1e9, 0)

func getPastNanos(age time.Duration) int64 { return testTime.Add(-age).UnixNano() }

func newObservation(reports ...*pb.ReachReport) observation {
	return observation{
		now: testTime, unixNanos: testTime.UnixNano(), ownSite: "leader", reports: reports,
		stateStarts: map[string]stateStart{},
	}
}

func TestPlanStateFollowsTheMajorityOfVoters(t *testing.T) {
	// Each character is one voter, beginning with the leader: it reaches the site, finds it silent, or does not report.
	for _, test := range []struct {
		reports         string
		state, expected pb.SiteState
	}{
		{"srrrr", up, up},
		{"ssrrr", up, up},
		{"ss??r", up, up},
		{"ssrr", up, up},
		{"rsssr", up, unreachable},
		{"sss??", up, unreachable},
		{"srrr?", unreachable, up},
		{"ssrr?", unreachable, unreachable},
		{"rsssr", unreachable, lost},
	} {
		current := newObservation()
		for _, kind := range test.reports {
			sites := []string{"peer"}
			reports := map[rune]*pb.ReachReport{'r': {ReachedSites: sites}, 's': {SilentSites: sites}}
			current.reports = append(current.reports, reports[kind])
		}
		site := &pb.Site{Name: "peer", State: test.state, StateSinceNs: getPastNanos(2 * time.Hour)}
		require.Equal(t, test.expected, current.planState(site, time.Hour), test.reports)
	}
}

func TestPlanStateCountsEarlierOutages(t *testing.T) {
	current := newObservation(&pb.ReachReport{SilentSites: []string{"peer"}})
	site := &pb.Site{Name: "peer", State: unreachable, StateSinceNs: getPastNanos(10 * time.Minute)}
	site.Outages = []*pb.Outage{{StartNs: getPastNanos(60 * time.Minute), EndNs: getPastNanos(11 * time.Minute)}}
	require.Equal(t, unreachable, current.planState(site, time.Hour))
	site.Outages[0].StartNs = getPastNanos(62 * time.Minute)
	require.Equal(t, lost, current.planState(site, time.Hour))
}

func TestPlanState(t *testing.T) {
	const long, short, gracePeriod = time.Minute, time.Second, time.Hour
	for name, test := range map[string]struct {
		site               *pb.Site
		silence, listening time.Duration
		expected           pb.SiteState
	}{
		"heard":                    {&pb.Site{}, short, long, up},
		"silent":                   {&pb.Site{}, long, long, unreachable},
		"leader was paused":        {&pb.Site{}, long, short, up},
		"just admitted":            {&pb.Site{StateSinceNs: getPastNanos(short)}, long, long, up},
		"heard again":              {&pb.Site{State: unreachable}, short, short, up},
		"new leader hears nothing": {&pb.Site{State: unreachable}, long, short, unreachable},
		"within grace period":      {&pb.Site{State: unreachable, StateSinceNs: getPastNanos(long)}, long, long, unreachable},
		"past grace period":        {&pb.Site{State: unreachable, StateSinceNs: getPastNanos(gracePeriod)}, long, long, lost},
		"lost and heard":           {&pb.Site{State: lost}, short, long, lost},
		"leaving and heard again":  {&pb.Site{State: unreachable, Leaving: true}, short, long, draining},
		"window begins":            {&pb.Site{AwayStartNs: getPastNanos(short), AwayEndNs: getPastNanos(-long)}, short, long, away},
		"silent in window":         {&pb.Site{State: away, AwayEndNs: getPastNanos(-long)}, long, long, away},
		"back after window":        {&pb.Site{State: away, AwayEndNs: getPastNanos(short)}, short, long, up},
		"silent after window":      {&pb.Site{State: away, AwayEndNs: getPastNanos(short)}, long, long, unreachable},
	} {
		test.site.Name = "peer"
		// A core that is heard and does not answer is not reached.
		peer := consensus.PeerStatus{LastHeard: testTime, LastAnswered: testTime.Add(-test.silence)}
		peers := map[string]consensus.PeerStatus{"peer": peer}
		current := newObservation(newReachReport("leader", peers, testTime.Add(-test.listening), testTime))
		require.Equal(t, test.expected, current.planState(test.site, gracePeriod), name)
	}
}

func TestPlanStateWhenLogTimeIsAhead(t *testing.T) {
	site := &pb.Site{Name: "peer", StateSinceNs: getPastNanos(-10 * time.Minute)}
	current := newObservation(&pb.ReachReport{SilentSites: []string{"peer"}})
	require.Equal(t, up, current.planState(site, time.Hour))
	current.now = current.now.Add(unreachableTimeout)
	require.Equal(t, unreachable, current.planState(site, time.Hour))
}

func TestPlanVoters(t *testing.T) {
	// Each character is one site, named by its index: up, briefly silent, silent, away, draining,
	// lost or being expelled. A, B and S are leaving as well, and c is up with a cut link to the leader.
	// h is up with hung disks. Later sites are nearer to the leader.
	for _, test := range []struct{ sites, voters, expected string }{
		{"uuuuuuuuu", "0123456", "0123456"},
		{"ubuuuuuuu", "0123456", "0123456"},
		{"usuuuuuuu", "0123456", "0234568"},
		{"usauuuuuu", "0123456", "0345678"},
		{"usuuuuuus", "0123456", "0234567"},
		{"ussuuuuu", "0123456", "0134567"},
		{"usuuu", "01234", "01234"},
		{"uduuuu", "012345", "02345"},
		{"uduuua", "012345", "02345"},
		{"uduu", "0123", "023"},
		{"ueuuu", "01234", "0234"},
		{"uduuu", "01234", "01234"},
		{"uduuul", "0234", "01234"},
		{"uduuuc", "01234", "01234"},
		{"uduuus", "02345", "012345"},
		{"udduuul", "02345", "02345"},
		{"uBuuul", "01234", "01234"},
		{"uSuuul", "01234", "01234"},
		{"uAuuul", "01234", "01234"},
		{"uSuuuu", "012345", "02345"},
		{"uSuuul", "0234", "0234"},
		{"ulluuuuuu", "03456", "0345678"},
		{"dds", "012", "012"},
		{"uhuuuuuuu", "0123456", "0234568"},
		{"usuuuuuuh", "0123456", "0234567"},
		{"uhuuu", "01234", "01234"},
	} {
		current := observation{now: testTime, unixNanos: testTime.UnixNano(), ownSite: "0", peers: make(map[string]consensus.PeerStatus), stateStarts: make(map[string]stateStart)}
		registry := &pb.SiteRegistry{}
		for i, kind := range test.sites {
			site := &pb.Site{Name: string(rune('0' + i)), Leaving: strings.ContainsRune("deABS", kind)}
			kind = unicode.ToLower(kind)
			site.State = map[rune]pb.SiteState{'u': up, 'h': up, 'b': unreachable, 's': unreachable, 'a': away, 'd': draining, 'e': draining, 'l': lost}[kind]
			if kind == 'b' {
				site.StateSinceNs = getPastNanos(time.Second)
			}
			current.peers[site.Name] = consensus.PeerStatus{LastAnsweredOnRoute: testTime, RoundTrip: time.Duration(100 - i)}
			switch kind {
			case 'e':
				site.ExpulsionIndex = 1
			case 'c':
				delete(current.peers, site.Name)
			case 'h':
				current.peers[site.Name] = consensus.PeerStatus{LastAnsweredOnRoute: testTime, StallDuration: voterReplacementTimeout}
			}
			registry.Sites = append(registry.Sites, site)
		}
		var expected []string
		for _, name := range test.voters {
			registry.Voters = append(registry.Voters, string(name))
		}
		for _, name := range test.expected {
			expected = append(expected, string(name))
		}
		require.ElementsMatch(t, expected, current.planVoters(registry), test.sites)
	}
}
