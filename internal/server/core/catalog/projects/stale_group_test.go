package projects

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/dev/catalogtest"
	"github.com/fedstore/fedstore/internal/server/core/catalog/view"
)

func TestStaleShardReportsNoAbsence(t *testing.T) {
	t.Parallel()
	l := catalogtest.NewLearnerFixture(t)
	id := l.Voter.RegisterCollection("data")
	l.WaitUntilCurrent()
	l.PauseGroups(t, raftgroup.GetIndexID(0), raftgroup.GetIndexID(1))
	l.WaitUntilStale(l.Voter.PublishFiles(catalogtest.NewFile(id, "a", 1)).Group)
	l.VoterCore.Stop()
	for l.Core.Replica.GetStaleness(raftgroup.Access) < view.MaxConnectedStaleness+2*time.Second {
		_, err := l.ConnectClients(catalogtest.Alice).Stat(l.Ctx, &pb.StatRequest{Name: "data", Path: []byte("a")})
		catalogtest.RequireCode(t, errcode.Unavailable, err)
		time.Sleep(100 * time.Millisecond)
	}
}

func TestStaleAccessListsNoVersionWhoseItemsArePruned(t *testing.T) {
	t.Parallel()
	l := catalogtest.NewLearnerFixture(t)
	id := l.Voter.RegisterCollection("data")
	l.Voter.PublishFiles(catalogtest.NewFile(id, "a", 1), catalogtest.NewFile(id, "b", 1))
	l.Voter.ShareFiles("study", "data")
	l.WaitUntilCurrent()
	l.PauseGroups(t, raftgroup.Access)
	l.Voter.PublishFiles(catalogtest.NewFile(id, "a", 2))
	_, err := l.Voter.ConnectClients(catalogtest.Alice).UpdateItems(l.Ctx, l.Voter.NewProjectRequest("study"))
	require.NoError(t, err)
	require.NoError(t, pruneShards(l.Ctx, l.Voter.Core, time.Now().Add(time.Hour)))
	l.WaitUntilStale(raftgroup.Access)
	l.RequireListing(catalogtest.Bob, &pb.ListRequest{Name: "study", Recursive: true}, "data/a=2", "data/b=1")
}

func TestStaleAccessAuthorizesNoBatch(t *testing.T) {
	t.Parallel()
	l := catalogtest.NewLearnerFixture(t)
	id := l.Voter.RegisterCollection("data")
	l.WaitUntilCurrent()
	l.PauseGroups(t, raftgroup.Access)
	transfer := &pb.ChangeNameRequest{Name: "data", NewOwner: catalogtest.Bob.GetAddress()}
	_, err := l.Voter.ConnectClients(catalogtest.Alice).TransferName(l.Ctx, transfer)
	require.NoError(t, err)
	stream, err := l.ConnectClients(catalogtest.AliceAgent).PublishChanges(l.Ctx)
	require.NoError(t, err)
	batch := &pb.ChangeBatch{Epoch: l.Epoch, Sequence: 1, CollectionId: id, Files: []*pb.FileVersion{catalogtest.NewFile(0, "a", 1)}}
	require.NoError(t, stream.Send(batch))
	_, err = stream.Recv()
	catalogtest.RequireCode(t, errcode.Unavailable, err)
	require.NoError(t, l.Ctx.Err(), "the core answers before the caller's deadline")
}
