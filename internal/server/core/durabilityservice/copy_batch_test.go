package durabilityservice

import (
	"context"
	"fmt"
	"math"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/format/content"
	"github.com/fedstore/fedstore/internal/state/durability"
	"github.com/fedstore/fedstore/internal/state/durability/durabilitytest"
)

func TestSavesWithoutUploadRequireLossTolerance(t *testing.T) {
	f := newFixture(t) // Its one voter would not survive a site loss.
	agent := principal.Principal{Site: "site01", Role: principal.RoleAgent, Name: "alice-agent"}
	core := f.federation.NewProfile(agent).Core
	files := []*pb.FileVersion{{CollectionId: f.collectionID, Path: []byte("a"), Hash: make([]byte, content.HashSize)}}
	for name, save := range map[string]func(context.Context) error{
		"LinkCopies": func(ctx context.Context) error {
			_, err := pb.NewBlobsClient(core).LinkCopies(ctx, &pb.LinkCopiesRequest{SessionId: 1, Files: files})
			return err
		},
		"ExtendRetention": func(ctx context.Context) error {
			_, err := pb.NewDurabilityClient(core).ExtendRetention(ctx, &pb.ExtendRetentionRequest{Files: files})
			return err
		},
	} {
		expectedIndex := f.replica.GetAppliedIndex(raftgroup.Durability)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		err := save(ctx)
		cancel()
		require.Equal(t, errcode.Unavailable, errcode.Get(err), "%s: %v", name, err)
		require.Equal(t, expectedIndex, f.replica.GetAppliedIndex(raftgroup.Durability), name)
	}
}

func TestLaggingCoreDoesNotTakeAStageForEmpty(t *testing.T) {
	f := newFixture(t)
	collection := &pb.Collection{Id: f.collectionID}
	opening := &pb.SnapshotCommand_OpenStage{OpenStage: &pb.OpenStageRequest{RequestId: []byte("request")}}
	_, stageID, err := f.proposeSnapshotCommand(t.Context(),
		&pb.SnapshotCommand{CollectionId: collection.Id, Command: opening})
	require.NoError(t, err)
	require.NoError(t, f.prepareCommit(f.getContext(), collection, stageID), "an empty stage saves nothing")

	committed, resumed := make(chan struct{}), make(chan struct{})
	f.observeDurability.Store(new(sync.OnceFunc(func() {
		close(committed)
		<-resumed
	})))
	var batch durability.EntryBatch
	batch.AddEntry([]byte("a"), nil)
	var staging sync.WaitGroup
	defer staging.Wait()
	defer close(resumed)
	staging.Go(func() { _, _, _ = f.proposeEntries(t.Context(), collection, stageID, batch.Packed) })
	<-committed
	ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer cancel()
	require.Error(t, f.prepareCommit(ctx, collection, stageID), "the fixture has one voter")
}

func TestBatchesOfTheLongestPathsFitALogEntry(t *testing.T) {
	const fileCount, maxCommandBytes = 400, 2 << 20
	state := kv.NewMemory()
	driver := durabilitytest.NewMemoryDriver(state)
	require.NoError(t, driver.AddSites(5, 2))
	var files []*pb.FileVersion
	for i := range fileCount {
		path := fmt.Appendf(nil, "%0*d", names.MaxPathSize, i)
		files = append(files, &pb.FileVersion{CollectionId: 1, Path: path, Hash: make([]byte, content.HashSize), Size: 1})
	}
	for chunk := range slices.Chunk(files, 50) {
		_, err := driver.SaveFiles(chunk...)
		require.NoError(t, err)
	}
	last := &pb.FileVersion{}
	updateAll := func(action pb.CopyAction, listBatch func() ([]*pb.FileVersion, error)) {
		for updatedCount := 0; updatedCount < fileCount; {
			batch, err := listBatch()
			require.NoError(t, err)
			require.NotEmpty(t, batch)
			command := newUpdateCopiesCommand(&pb.UpdateCopiesCommand{Action: action, Files: batch, RetentionPeriodNs: 1})
			require.Less(t, proto.Size(command), maxCommandBytes)
			_, err = driver.Execute(command)
			require.NoError(t, err)
			updatedCount, last = updatedCount+len(batch), batch[len(batch)-1]
		}
	}
	updateAll(pb.CopyAction_COPY_ACTION_RELEASE, func() ([]*pb.FileVersion, error) {
		return listCopies(state, 1, nil, last)
	})
	updateAll(pb.CopyAction_COPY_ACTION_DELETE, func() ([]*pb.FileVersion, error) {
		return listExpiredCopies(state, math.MaxInt64)
	})
	remaining, err := listCopies(state, 1, nil, &pb.FileVersion{})
	require.NoError(t, err)
	require.Empty(t, remaining)
}
