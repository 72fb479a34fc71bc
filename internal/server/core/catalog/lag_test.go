package catalog

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/dev/catalogtest"
	"github.com/fedstore/fedstore/internal/network/coreclient"
	"github.com/fedstore/fedstore/internal/network/statclient"
	"github.com/fedstore/fedstore/internal/server/core/catalog/view"
)

func TestLaggingAccessIsForwarded(t *testing.T) {
	l := catalogtest.NewLearnerFixture(t)
	file := catalogtest.NewFile(l.Voter.RegisterCollection("data"), "a", 1)
	l.Voter.PublishFiles(file)
	stripeID := l.Voter.SaveFiles(file)
	l.Voter.ShareFiles("revoked", "data")
	l.WaitUntilCurrent()
	require.Equal(t, errcode.OK, l.GetFileCode(catalogtest.Bob, "revoked", catalogtest.Origin, file, 0))

	l.PauseGroups(t, raftgroup.Access)
	l.Voter.ShareFiles("granted", "data")
	_, err := l.Voter.ConnectClients(catalogtest.Alice).RevokeGrant(l.Ctx, l.Voter.NewProjectRequest("revoked"))
	require.NoError(t, err)
	for _, purpose := range []pb.ReadPurpose{catalogtest.Origin, catalogtest.Fragments, catalogtest.Keys} {
		require.Equal(t, errcode.NotFound, l.GetFileCode(catalogtest.Bob, "revoked", purpose, file, stripeID))
		require.Equal(t, errcode.OK, l.GetFileCode(catalogtest.Bob, "granted", purpose, file, stripeID))
	}
	_, err = l.ResolveFetch(catalogtest.Bob, &pb.ResolveFetchRequest{Name: "revoked"})
	catalogtest.RequireCode(t, errcode.NotFound, err)
	l.RequireListing(catalogtest.Bob, &pb.ListRequest{Name: "granted", Recursive: true}, "data/a=1 durable")
}

func TestLaggingShardDelaysNoRevocationAndGivesNoWrongAnswer(t *testing.T) {
	l := catalogtest.NewLearnerFixture(t)
	id := l.Voter.RegisterCollection("data")
	l.Voter.PublishFiles(catalogtest.NewFile(id, "a", 1))
	l.WaitUntilCurrent()

	l.PauseGroups(t, raftgroup.Durability, raftgroup.GetIndexID(0), raftgroup.GetIndexID(1))
	files := []*pb.FileVersion{catalogtest.NewFile(id, "a", 2), catalogtest.NewFile(id, "b", 3)}
	position := l.Voter.PublishFiles(files...)
	stripeID := l.Voter.SaveFiles(files...)
	ownWrites := &pb.Consistency{MinPositions: []*pb.Position{position}}
	l.RequireListing(catalogtest.Alice, &pb.ListRequest{Name: "data", Consistency: ownWrites}, "a=2 durable", "b=3 durable")
	ownWrites.MinPositions[0].Index += 1000
	l.RequireListing(catalogtest.Alice, &pb.ListRequest{Name: "data", Consistency: ownWrites}, "a=2 durable", "b=3 durable")
	current, err := l.ResolveFetch(catalogtest.Alice, &pb.ResolveFetchRequest{Name: "data"})
	require.NoError(t, err)
	require.Equal(t, []string{"a=2 durable", "b=3 durable"}, current)
	for _, purpose := range []pb.ReadPurpose{catalogtest.Origin, catalogtest.Fragments} {
		require.Equal(t, errcode.OK, l.GetFileCode(catalogtest.Alice, "data", purpose, files[0], stripeID))
	}

	l.Voter.ShareFiles("study", "data")
	require.NoError(t, l.Core.Replica.WaitLinearizable(l.Ctx, raftgroup.Access))
	l.RequireListing(catalogtest.Bob, &pb.ListRequest{Name: "study", Recursive: true}, "data/a=2 durable", "data/b=3 durable")
	require.Equal(t, []uint64{stripeID}, l.GetPackSeeds(catalogtest.Bob, "study", stripeID))
	response, err := l.ConnectClients(catalogtest.Alice).RemoveItems(l.Ctx, l.NewProjectRequest("study", "data/a"))
	require.NoError(t, err)
	require.EqualValues(t, 1, response.FileCount)
	require.Equal(t, errcode.Denied, l.GetFileCode(catalogtest.Bob, "study", catalogtest.Keys, files[0], 0))
}

func TestIsolatedReplicaLooksUpButAuthorizesNothing(t *testing.T) {
	l := catalogtest.NewLearnerFixture(t)
	file := catalogtest.NewFile(l.Voter.RegisterCollection("data"), "a", 1)
	l.Voter.PublishFiles(file)
	l.WaitUntilCurrent()
	_, err := l.ConnectClients(catalogtest.Alice).Stat(l.Ctx, &pb.StatRequest{Name: "data", Path: []byte("absent")})
	catalogtest.RequireCode(t, errcode.NotFound, err)

	l.VoterCore.Stop()
	require.Equal(t, errcode.Unavailable, l.GetFileCode(catalogtest.Alice, "data", catalogtest.Origin, file, 0))
	_, err = l.ResolveFetch(catalogtest.Alice, &pb.ResolveFetchRequest{Name: "data"})
	catalogtest.RequireCode(t, errcode.Unavailable, err)
	_, err = l.ConnectClients(catalogtest.Bob).Stat(l.Ctx, &pb.StatRequest{Name: "data"})
	catalogtest.RequireCode(t, errcode.Unavailable, err)
	require.Eventually(t, func() bool { return l.Core.Replica.GetStaleness(raftgroup.Access) > view.MaxStaleness }, catalogtest.TestTimeout, 100*time.Millisecond)
	_, err = l.ConnectClients(catalogtest.Alice).Stat(l.Ctx, &pb.StatRequest{Name: "data", Path: []byte("absent")})
	catalogtest.RequireCode(t, errcode.Unavailable, err)
	stat, err := l.ConnectClients(catalogtest.Alice).Stat(l.Ctx, &pb.StatRequest{Name: "data", Path: file.Path})
	require.NoError(t, err)
	require.True(t, slices.Equal(file.Hash, stat.Entry.File.Hash))
	require.Greater(t, time.Duration(stat.StalenessNs), view.MaxStaleness)
}

func TestLookupPrefersTheLeaderOfAShardThatFellBehind(t *testing.T) {
	l := catalogtest.NewLearnerFixture(t)
	id := l.Voter.RegisterCollection("data")
	l.Voter.PublishFiles(catalogtest.NewFile(id, "a", 1))
	l.WaitUntilCurrent()
	l.PauseGroups(t, raftgroup.GetIndexID(0), raftgroup.GetIndexID(1))
	l.Voter.PublishFiles(catalogtest.NewFile(id, "a", 2))
	lookups := statclient.New(coreclient.New(l.Federation.NewDialer(catalogtest.Alice), l.Federation.Trust, l.Target.Peer.Site))
	waitForEntry := func(expected string) {
		require.Eventually(t, func() bool {
			stat, statErr := lookups.Stat(l.Ctx, &pb.StatRequest{Name: "data", Path: []byte("a")})
			listQuery, listErr := l.ListEntries(catalogtest.Alice, &pb.ListRequest{Name: "data"})
			return assert.NoError(t, errors.Join(statErr, listErr)) && catalogtest.DescribeEntry(stat.Entry) == expected && listQuery[0] == expected
		}, catalogtest.TestTimeout, 10*time.Millisecond)
	}
	waitForEntry("a=2")
	// Without the leader, stale state is better than none.
	l.VoterCore.Stop()
	waitForEntry("a=1")
}

func TestFileShownByTheLeaderDoesNotVanish(t *testing.T) {
	l := catalogtest.NewLearnerFixture(t)
	id := l.Voter.RegisterCollection("data")
	l.WaitUntilCurrent()
	l.PauseGroups(t, raftgroup.GetIndexID(0), raftgroup.GetIndexID(1))
	l.Voter.PublishFiles(catalogtest.NewFile(id, "a", 1))
	// The first lookup is forwarded after maxCatchUpWait, so the second comes before maxShardLag.
	for _, isLinearizable := range []bool{true, false} {
		_, err := l.ConnectClients(catalogtest.Alice).Stat(l.Ctx, &pb.StatRequest{Name: "data", Path: []byte("a"), Consistency: &pb.Consistency{Linearizable: isLinearizable}})
		require.NoError(t, err, "linearizable=%t", isLinearizable)
	}
}
