package routing

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/timing"
	"github.com/fedstore/fedstore/internal/consensus"
)

// network has one target and two relays. Only the routes in workingRoutes answer; "" is the direct one.
type network struct {
	mutex         sync.Mutex
	workingRoutes []string
	lastAnswer    time.Time
	// history has each argument of SetRelay, after the initial "".
	history []string
}

func (n *network) GetRelay(string) (string, time.Time) {
	return n.getPeers()["target"].RelaySite, time.Time{}
}

func (n *network) SetRelay(_, relaySite string, _ time.Time) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.history = append(n.history, relaySite)
}

func (n *network) CheckRoute(ctx context.Context, _, relaySite string) error {
	for range timing.Repeat(ctx, 10*time.Millisecond) {
		n.mutex.Lock()
		isWorking := slices.Contains(n.workingRoutes, relaySite)
		n.mutex.Unlock()
		if isWorking {
			return nil
		}
	}
	return ctx.Err()
}

func (n *network) getPeers() map[string]consensus.PeerStatus {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	current, answering := n.history[len(n.history)-1], consensus.PeerStatus{LastAnswered: time.Now(), LastAnsweredOnRoute: time.Now()}
	if slices.Contains(n.workingRoutes, current) {
		n.lastAnswer = time.Now()
	}
	return map[string]consensus.PeerStatus{
		"a": answering, "b": answering, "target": {RelaySite: current, LastAnsweredOnRoute: n.lastAnswer},
	}
}

func TestRouteChangesOnlyForACutLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := &network{history: []string{""}}
		router := &Router{Dialer: n, GetPeers: n.getPeers, Logger: slog.New(slog.DiscardHandler)}
		go func() { _ = router.Run(t.Context()) }()
		for _, step := range []struct {
			name                           string
			workingRoutes, expectedHistory []string
		}{
			{"all links work", []string{"", "a", "b"}, []string{""}},
			{"the target is paused", nil, []string{""}},
			{"it resumes", []string{"", "a", "b"}, []string{""}},
			{"only one relay reaches it", []string{"b"}, []string{"", "b"}},
			{"only the other does", []string{"a"}, []string{"", "b", "a"}},
			{"the link returns", []string{"", "a", "b"}, []string{"", "b", "a", ""}},
		} {
			n.mutex.Lock()
			n.workingRoutes = step.workingRoutes
			n.mutex.Unlock()
			time.Sleep(12 * time.Second)
			synctest.Wait()
			require.Equal(t, step.expectedHistory, n.history, step.name)
			require.Equal(t, n.history[len(n.history)-1] != "", len(router.ListWarnings()) > 0, step.name)
		}
	})
}
