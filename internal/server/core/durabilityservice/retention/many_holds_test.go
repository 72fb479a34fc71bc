package retention

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/format/content"
)

// holdOtherVersions saves one version of each path. Each project holds another version of the first heldCount paths.
func holdOtherVersions(t *testing.T, pathCount, pathSize, projectCount, heldCount int) (*fixture, []*pb.FileVersion) {
	f, files := savePrunedVersions(t, pathCount, pathSize, 2)
	var held []*pb.FileVersion
	for _, file := range files[:heldCount] {
		held = append(held, &pb.FileVersion{CollectionId: file.CollectionId, Path: file.Path, Hash: make([]byte, content.HashSize)})
	}
	for projectID := range uint64(projectCount) {
		changeHolds := func(command *pb.HoldCommand) (logIndex uint64) {
			command.ProjectId = 1000 + projectID
			_, logIndex, err := f.replica.ProposeCommand(t.Context(), &pb.DurabilityCommand{Command: &pb.DurabilityCommand_ChangeHolds{ChangeHolds: command}})
			require.NoError(t, err)
			return logIndex
		}
		attemptID := changeHolds(&pb.HoldCommand{Command: &pb.HoldCommand_OpenAttempt{OpenAttempt: fmt.Sprint("project", projectID)}})
		changeHolds(&pb.HoldCommand{Command: &pb.HoldCommand_AddHolds{AddHolds: &pb.HoldAddition{AttemptId: attemptID, Files: held}}})
	}
	require.NoError(t, f.replica.WaitLinearizable(t.Context(), raftgroup.Durability))
	return f, files
}

func TestReleaseAndDeletionAreSplitByTheHoldsThatTheyPass(t *testing.T) {
	const pathCount = 30
	f, files := holdOtherVersions(t, pathCount, 8000, 20, pathCount)
	f.trust.GetRegistry().RetentionPeriodNs = int64(time.Hour)
	batchCount := 0
	update := &copyUpdate{
		Service: f.Service, request: &pb.UpdateCopiesRequest{Action: pb.CopyAction_COPY_ACTION_RELEASE},
		send: func(*pb.UpdateCopiesProgress) error {
			batchCount++
			return nil
		},
	}
	require.NoError(t, update.startBatches(t.Context(), f.CollectionID))
	for len(update.pending) > 0 {
		require.NoError(t, update.finishBatch())
	}
	require.EqualValues(t, len(files), update.total.FileCount)
	require.Equal(t, 3, batchCount)
	deletedCount, err := countDeletableCopies(f.replica.GetReader(raftgroup.Durability), files[:pathCount])
	require.NoError(t, err)
	require.Less(t, deletedCount, pathCount/2)
}

func TestManyProjectsAloneDoNotSplitABatch(t *testing.T) {
	const pathCount = 20
	f, files := holdOtherVersions(t, pathCount, 8000, 260, 1)
	count, err := countDeletableCopies(f.replica.GetReader(raftgroup.Durability), files[:pathCount])
	require.NoError(t, err)
	require.Equal(t, pathCount, count)
}
