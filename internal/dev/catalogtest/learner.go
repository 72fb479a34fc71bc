package catalogtest

import (
	"log/slog"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/consensus"
	"github.com/fedstore/fedstore/internal/consensus/consensustest"
	"github.com/fedstore/fedstore/internal/dev/transporttest"
	"github.com/fedstore/fedstore/internal/server/core/catalog/view"
)

// learnerFixture is the only voter, and a learner whose state machines can be paused. The embedded
// fixture calls the learner.
type learnerFixture struct {
	*Fixture
	Voter     *Fixture
	VoterCore *transporttest.Server
	// Link carries the voter's connections to the learner, and ReverseLink the learner's to the voter.
	Link, ReverseLink *transporttest.LinkProxy
	// pauses block the learner's machines, by group, while they are locked.
	pauses []sync.RWMutex
}

func NewLearnerFixture(t *testing.T) *learnerFixture { return newLearnerFixture(t, false) }

// NewProxiedLearnerFixture also sets Link and ReverseLink.
func NewProxiedLearnerFixture(t *testing.T) *learnerFixture { return newLearnerFixture(t, true) }

func newLearnerFixture(t *testing.T, hasProxy bool) *learnerFixture {
	siteNames := []string{consensustest.Site, "site02"}
	federation := transporttest.NewFederation(t, siteNames...)
	l := &learnerFixture{pauses: make([]sync.RWMutex, len(NewMachines()))}
	var cores []*transporttest.Server
	for _, site := range siteNames {
		cores = append(cores, federation.NewServer(principal.Principal{Site: site, Role: principal.RoleCore, Name: "core"}))
	}
	if hasProxy {
		l.Link, l.ReverseLink = federation.NewLinkProxy(cores[1]), federation.NewLinkProxy(cores[0])
	}
	registry := proto.CloneOf(federation.Trust.GetRegistry())
	registry.Voters = siteNames[:1]
	var servers []*Catalog
	for i, core := range cores {
		config := consensus.Config{
			Site: siteNames[i], SiteID: uint32(i + 1), Directories: []string{t.TempDir()}, Machines: NewMachines(),
			Dialer: core.Runtime.Dialer, Logger: slog.New(slog.DiscardHandler),
		}
		if i == 0 {
			require.NoError(t, consensus.Bootstrap(config, nil))
		} else {
			for group, machine := range config.Machines {
				config.Machines[group] = func(tx kv.Writer, entry kv.LogEntry) ([]byte, error) {
					l.pauses[group].RLock()
					defer l.pauses[group].RUnlock()
					return machine(tx, entry)
				}
			}
		}
		replica, err := consensus.Open(config)
		require.NoError(t, err)
		replica.Register(core.Server)
		replica.SetRegistry(registry)
		servers = append(servers, NewCatalog(core.Runtime, replica))
		core.Start(replica.Run, servers[i].maintenance)
		t.Cleanup(func() {
			core.Stop()
			assert.NoError(t, replica.Close())
		})
	}
	l.Voter, l.VoterCore = PopulateFixture(t, federation, cores[0].Target, servers[0]), cores[0]
	learner := *l.Voter
	learner.Target, learner.Catalog = cores[1].Target, servers[1]
	l.Fixture = &learner
	l.WaitUntilCurrent()
	return l
}

func (l *learnerFixture) WaitUntilCurrent() {
	require.Eventually(l.T, func() bool { return l.Core.Replica.WaitLinearizable(l.Ctx, 0, 1, 2, 3) == nil }, TestTimeout, 10*time.Millisecond)
}

func (l *learnerFixture) PauseGroups(t *testing.T, groups ...raftgroup.ID) {
	for _, group := range groups {
		l.pauses[group].Lock()
		t.Cleanup(l.pauses[group].Unlock)
	}
}

func (l *learnerFixture) WaitUntilStale(group raftgroup.ID) {
	isStale := func() bool { return l.Core.Replica.GetStaleness(group) > view.MaxStaleness }
	require.Eventually(l.T, isStale, TestTimeout, 100*time.Millisecond)
}
