package catalog

import (
	"errors"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/consensus"
	"github.com/fedstore/fedstore/internal/consensus/consensustest"
	"github.com/fedstore/fedstore/internal/dev/transporttest"
	"github.com/fedstore/fedstore/internal/network/coreclient"
	"github.com/fedstore/fedstore/internal/network/statclient"
	"github.com/fedstore/fedstore/internal/server/core/keyservice"
)

// learnerFixture is the only voter, and a learner whose state machines can be paused. The embedded
// fixture calls the learner.
type learnerFixture struct {
	*fixture
	voter     *fixture
	voterCore *transporttest.Server
	// pauses block the learner's machines, by group, while they are locked.
	pauses []sync.RWMutex
}

func newLearnerFixture(t *testing.T) *learnerFixture {
	siteNames := []string{consensustest.Site, "site02"}
	federation := transporttest.NewFederation(t, siteNames...)
	l := &learnerFixture{pauses: make([]sync.RWMutex, len(newMachines()))}
	var cores []*transporttest.Server
	for _, site := range siteNames {
		cores = append(cores, federation.NewServer(principal.Principal{Site: site, Role: principal.RoleCore, Name: "core"}))
	}
	directory := proto.CloneOf(federation.Trust.GetDirectory())
	directory.Voters = siteNames[:1]
	var servers []*server
	for i, core := range cores {
		config := consensus.Config{
			Site: siteNames[i], SiteID: uint32(i + 1), Directories: []string{t.TempDir()}, Machines: newMachines(),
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
		replica.SetDirectory(directory)
		servers = append(servers, registerServer(core.Runtime, replica, keyservice.NewMonitor(core.Runtime, replica)))
		core.Start(replica.Run, servers[i].runMaintenance)
		t.Cleanup(func() {
			core.Stop()
			assert.NoError(t, replica.Close())
		})
	}
	l.voter, l.voterCore = populateFixture(t, federation, cores[0].Target, servers[0]), cores[0]
	learner := *l.voter
	learner.target, learner.server = cores[1].Target, servers[1]
	l.fixture = &learner
	l.waitUntilCurrent()
	return l
}

func (l *learnerFixture) waitUntilCurrent() {
	require.Eventually(l.t, func() bool { return l.server.replica.WaitLinearizable(l.ctx, 0, 1, 2, 3) == nil }, testTimeout, 10*time.Millisecond)
}

func (l *learnerFixture) pauseGroups(t *testing.T, groups ...raftgroup.ID) {
	for _, group := range groups {
		l.pauses[group].Lock()
		t.Cleanup(l.pauses[group].Unlock)
	}
}

func TestLaggingAccessIsForwarded(t *testing.T) {
	l := newLearnerFixture(t)
	file := newFile(l.voter.registerCollection("data"), "a", 1)
	l.voter.publishFiles(file)
	stripeID := l.voter.saveFiles(file)
	l.voter.shareFiles("revoked", "data")
	l.waitUntilCurrent()
	require.Equal(t, errcode.OK, l.getFileCode(bob, "revoked", origin, file, 0))

	l.pauseGroups(t, raftgroup.Access)
	l.voter.shareFiles("granted", "data")
	_, err := l.voter.connectClients(alice).RevokeGrant(l.ctx, l.voter.newProjectRequest("revoked"))
	require.NoError(t, err)
	for _, purpose := range []pb.ReadPurpose{origin, fragments, keys} {
		require.Equal(t, errcode.NotFound, l.getFileCode(bob, "revoked", purpose, file, stripeID))
		require.Equal(t, errcode.OK, l.getFileCode(bob, "granted", purpose, file, stripeID))
	}
	_, err = l.resolveFetch(bob, &pb.ResolveFetchRequest{Name: "revoked"})
	requireCode(t, errcode.NotFound, err)
	l.requireListing(bob, &pb.ListRequest{Name: "granted", Recursive: true}, "data/a=1 durable")
}

func TestLaggingShardDelaysNoRevocationAndGivesNoWrongAnswer(t *testing.T) {
	l := newLearnerFixture(t)
	id := l.voter.registerCollection("data")
	l.voter.publishFiles(newFile(id, "a", 1))
	l.waitUntilCurrent()

	l.pauseGroups(t, raftgroup.Durability, raftgroup.GetIndexID(0), raftgroup.GetIndexID(1))
	files := []*pb.FileVersion{newFile(id, "a", 2), newFile(id, "b", 3)}
	position := l.voter.publishFiles(files...)
	stripeID := l.voter.saveFiles(files...)
	ownWrites := &pb.Consistency{MinPositions: []*pb.Position{position}}
	l.requireListing(alice, &pb.ListRequest{Name: "data", Consistency: ownWrites}, "a=2 durable", "b=3 durable")
	ownWrites.MinPositions[0].Index += 1000
	l.requireListing(alice, &pb.ListRequest{Name: "data", Consistency: ownWrites}, "a=2 durable", "b=3 durable")
	current, err := l.resolveFetch(alice, &pb.ResolveFetchRequest{Name: "data"})
	require.NoError(t, err)
	require.Equal(t, []string{"a=2 durable", "b=3 durable"}, current)
	for _, purpose := range []pb.ReadPurpose{origin, fragments} {
		require.Equal(t, errcode.OK, l.getFileCode(alice, "data", purpose, files[0], stripeID))
	}

	l.voter.shareFiles("study", "data")
	require.NoError(t, l.server.replica.WaitLinearizable(l.ctx, raftgroup.Access))
	l.requireListing(bob, &pb.ListRequest{Name: "study", Recursive: true}, "data/a=2 durable", "data/b=3 durable")
	require.Equal(t, []uint64{stripeID}, l.getPackSeeds(bob, "study", stripeID))
	response, err := l.connectClients(alice).RemoveItems(l.ctx, l.newProjectRequest("study", "data/a"))
	require.NoError(t, err)
	require.EqualValues(t, 1, response.FileCount)
	require.Equal(t, errcode.Denied, l.getFileCode(bob, "study", keys, files[0], 0))
}

func TestIsolatedReplicaLooksUpButAuthorizesNothing(t *testing.T) {
	l := newLearnerFixture(t)
	file := newFile(l.voter.registerCollection("data"), "a", 1)
	l.voter.publishFiles(file)
	l.waitUntilCurrent()
	_, err := l.connectClients(alice).Stat(l.ctx, &pb.StatRequest{Name: "data", Path: []byte("absent")})
	requireCode(t, errcode.NotFound, err)

	l.voterCore.Stop()
	require.Equal(t, errcode.Unavailable, l.getFileCode(alice, "data", origin, file, 0))
	_, err = l.resolveFetch(alice, &pb.ResolveFetchRequest{Name: "data"})
	requireCode(t, errcode.Unavailable, err)
	_, err = l.connectClients(bob).Stat(l.ctx, &pb.StatRequest{Name: "data"})
	requireCode(t, errcode.Unavailable, err)
	require.Eventually(t, func() bool { return l.server.replica.GetStaleness(raftgroup.Access) > maxStaleness }, testTimeout, 100*time.Millisecond)
	_, err = l.connectClients(alice).Stat(l.ctx, &pb.StatRequest{Name: "data", Path: []byte("absent")})
	requireCode(t, errcode.Unavailable, err)
	stat, err := l.connectClients(alice).Stat(l.ctx, &pb.StatRequest{Name: "data", Path: file.Path})
	require.NoError(t, err)
	require.True(t, slices.Equal(file.Hash, stat.Entry.File.Hash))
	require.Greater(t, time.Duration(stat.StalenessNs), maxStaleness)
}

func TestLookupPrefersTheLeaderOfAShardThatFellBehind(t *testing.T) {
	l := newLearnerFixture(t)
	id := l.voter.registerCollection("data")
	l.voter.publishFiles(newFile(id, "a", 1))
	l.waitUntilCurrent()
	l.pauseGroups(t, raftgroup.GetIndexID(0), raftgroup.GetIndexID(1))
	l.voter.publishFiles(newFile(id, "a", 2))
	lookups := statclient.New(coreclient.New(l.federation.NewDialer(alice), l.federation.Trust, l.target.Peer.Site))
	waitForEntry := func(expected string) {
		require.Eventually(t, func() bool {
			stat, statErr := lookups.Stat(l.ctx, &pb.StatRequest{Name: "data", Path: []byte("a")})
			listing, listErr := l.listEntries(alice, &pb.ListRequest{Name: "data"})
			return assert.NoError(t, errors.Join(statErr, listErr)) && describeEntry(stat.Entry) == expected && listing[0] == expected
		}, testTimeout, 10*time.Millisecond)
	}
	waitForEntry("a=2")
	// Without the leader, stale state is better than none.
	l.voterCore.Stop()
	waitForEntry("a=1")
}

func TestFileShownByTheLeaderDoesNotVanish(t *testing.T) {
	l := newLearnerFixture(t)
	id := l.voter.registerCollection("data")
	l.waitUntilCurrent()
	l.pauseGroups(t, raftgroup.GetIndexID(0), raftgroup.GetIndexID(1))
	l.voter.publishFiles(newFile(id, "a", 1))
	// The first lookup is forwarded after maxCatchUpWait, so the second comes before maxShardLag.
	for _, isLinearizable := range []bool{true, false} {
		_, err := l.connectClients(alice).Stat(l.ctx, &pb.StatRequest{Name: "data", Path: []byte("a"), Consistency: &pb.Consistency{Linearizable: isLinearizable}})
		require.NoError(t, err, "linearizable=%t", isLinearizable)
	}
}
