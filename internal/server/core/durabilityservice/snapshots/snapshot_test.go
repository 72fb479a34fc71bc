package snapshots

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/server/core/durabilityservice/callers"
	"github.com/fedstore/fedstore/internal/state/durability/contentstate"
)

func TestLaggingCoreDoesNotTakeAStageForEmpty(t *testing.T) {
	f := newFixture(t)
	collection := &pb.Collection{Id: f.CollectionID}
	opening := &pb.SnapshotCommand_OpenStage{OpenStage: &pb.OpenStageRequest{RequestId: []byte("request")}}
	_, stageID, err := f.replica.ProposeSnapshotCommand(t.Context(),
		&pb.SnapshotCommand{CollectionId: collection.Id, Command: opening})
	require.NoError(t, err)
	prepareCommit := func(ctx context.Context) error {
		check := callers.AgentCheck{Collection: collection, Confirm: func() error { return nil }}
		request := &pb.CommitSnapshotRequest{CollectionId: collection.Id, StageId: stageID}
		_, err := f.prepareCommit(ctx, check, request, func(*pb.CommitSnapshotProgress) error { return nil })
		return err
	}
	require.NoError(t, prepareCommit(f.GetContext()), "an empty stage saves nothing")

	committed, resumed := make(chan struct{}), make(chan struct{})
	f.ObserveDurability.Store(new(sync.OnceFunc(func() {
		close(committed)
		<-resumed
	})))
	var batch contentstate.EntryBatch
	batch.AddEntry([]byte("a"), nil)
	var staging sync.WaitGroup
	defer staging.Wait()
	defer close(resumed)
	staging.Go(func() { _, _, _ = f.proposeEntries(t.Context(), collection, stageID, batch.Packed) })
	<-committed
	ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer cancel()
	require.Error(t, prepareCommit(ctx), "the fixture has one voter")
}
