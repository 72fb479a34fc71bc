package retention

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/consensus"
	"github.com/fedstore/fedstore/internal/format/content"
	"github.com/fedstore/fedstore/internal/state/durability/durabilitytest"
)

func TestFailingSweepDoesNotDelayOtherCollections(t *testing.T) {
	f, _ := savePrunedVersions(t, 1, 8, 2)
	propose := func(group uint32, command []byte) consensus.Result {
		result, err := f.replica.Propose(t.Context(), consensus.Proposal{Group: group, Command: command})
		require.NoError(t, err)
		require.NoError(t, f.replica.WaitApplied(t.Context(), group, result.Index))
		return result
	}
	options := &pb.CollectionOptions{AgentSite: "site01", AgentName: "alice-agent", Root: []byte("/other")}
	registration, err := proto.Marshal(&pb.AccessCommand{Command: &pb.AccessCommand_Sharing{Sharing: &pb.SharingCommand{
		User: "alice@site01", Name: "other", Command: &pb.SharingCommand_RegisterCollection{RegisterCollection: options},
	}}})
	require.NoError(t, err)
	otherID := propose(raftgroup.Access, registration).Index
	newSnapshot := func(data string) []*pb.FileVersion {
		hash := content.Sum([]byte(data))
		return []*pb.FileVersion{{CollectionId: otherID, Path: []byte("file"), Hash: hash[:], Size: 1}}
	}
	driver := durabilitytest.NewDriver(f.replica.GetReader(raftgroup.Durability), func(command []byte) ([]byte, error) {
		return propose(raftgroup.Durability, command).Value, nil
	})
	require.NoError(t, driver.SavePrunedSnapshots(newSnapshot("a"), newSnapshot("b")))
	time.Sleep(2 * time.Millisecond) // A prune is due 1 ns after its entry.

	var actualIDs []uint64
	f.sweepDueCollections(f.GetContext(), func(ctx context.Context, collectionID uint64) error {
		if actualIDs = append(actualIDs, collectionID); collectionID == f.CollectionID {
			return errors.New("injected failure")
		}
		return f.sweepCollection(ctx, collectionID)
	})
	require.Equal(t, []uint64{f.CollectionID, otherID}, actualIDs)
}
