package catalog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
)

func (l *learnerFixture) waitUntilStale(group raftgroup.ID) {
	isStale := func() bool { return l.server.replica.GetStaleness(group) > maxStaleness }
	require.Eventually(l.t, isStale, testTimeout, 100*time.Millisecond)
}

func TestStaleShardReportsNoAbsence(t *testing.T) {
	t.Parallel()
	l := newLearnerFixture(t)
	id := l.voter.registerCollection("data")
	l.waitUntilCurrent()
	l.pauseGroups(t, raftgroup.GetIndexID(0), raftgroup.GetIndexID(1))
	l.waitUntilStale(l.voter.publishFiles(newFile(id, "a", 1)).Group)
	l.voterCore.Stop()
	for l.server.replica.GetStaleness(raftgroup.Access) < maxConnectedStaleness+2*time.Second {
		_, err := l.connectClients(alice).Stat(l.ctx, &pb.StatRequest{Name: "data", Path: []byte("a")})
		requireCode(t, errcode.Unavailable, err)
		time.Sleep(100 * time.Millisecond)
	}
}

func TestStaleAccessListsNoVersionWhoseItemsArePruned(t *testing.T) {
	t.Parallel()
	l := newLearnerFixture(t)
	id := l.voter.registerCollection("data")
	l.voter.publishFiles(newFile(id, "a", 1), newFile(id, "b", 1))
	l.voter.shareFiles("study", "data")
	l.waitUntilCurrent()
	l.pauseGroups(t, raftgroup.Access)
	l.voter.publishFiles(newFile(id, "a", 2))
	_, err := l.voter.connectClients(alice).UpdateItems(l.ctx, l.voter.newProjectRequest("study"))
	require.NoError(t, err)
	require.NoError(t, l.voter.server.pruneShards(l.ctx, time.Now().Add(time.Hour)))
	l.waitUntilStale(raftgroup.Access)
	l.requireListing(bob, &pb.ListRequest{Name: "study", Recursive: true}, "data/a=2", "data/b=1")
}

func TestStaleAccessAuthorizesNoBatch(t *testing.T) {
	t.Parallel()
	l := newLearnerFixture(t)
	id := l.voter.registerCollection("data")
	l.waitUntilCurrent()
	l.pauseGroups(t, raftgroup.Access)
	transfer := &pb.ChangeNameRequest{Name: "data", NewOwner: bob.GetAddress()}
	_, err := l.voter.connectClients(alice).TransferName(l.ctx, transfer)
	require.NoError(t, err)
	stream, err := l.connectClients(aliceAgent).PublishChanges(l.ctx)
	require.NoError(t, err)
	batch := &pb.ChangeBatch{Epoch: l.epoch, Sequence: 1, CollectionId: id, Files: []*pb.FileVersion{newFile(0, "a", 1)}}
	require.NoError(t, stream.Send(batch))
	_, err = stream.Recv()
	requireCode(t, errcode.Unavailable, err)
	require.NoError(t, l.ctx.Err(), "the core answers before the caller's deadline")
}
