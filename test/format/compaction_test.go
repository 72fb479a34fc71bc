package format

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/format/content"
	"github.com/fedstore/fedstore/internal/state/durability/durabilitytest"
)

// createCompactionLog records a merge and a narrowing of stripes of each format.
func createCompactionLog(t *testing.T, state *pb.RaftAppliedState) *recordedLog {
	const collectionID, sessionID = 1, 1
	log, driver := newDrivenLog(t, "compaction", state)
	require.NoError(t, driver.AddNarrowRegion())
	newFile := func(path string) *pb.FileVersion {
		hash := content.Sum([]byte(path))
		return &pb.FileVersion{CollectionId: collectionID, Path: []byte(path), Hash: hash[:], Size: 1}
	}
	for _, directory := range []string{"d/", "e/"} {
		_, err := driver.SaveFiles(newFile(directory + "extent"))
		require.NoError(t, err)
		item := durabilitytest.NewBlobItem(newFile(directory+"blob"), 10)
		stripe, err := driver.ReserveRecords(sessionID, pb.SessionPurpose_SESSION_PURPOSE_PROJECT, "", item)
		require.NoError(t, err)
		_, err = driver.Execute(durabilitytest.NewCommitCommand(stripe, []*pb.PackItem{item}))
		require.NoError(t, err)
	}
	narrowing := &pb.NarrowRegionRequest{Paths: [][]byte{[]byte("d")}, Region: durabilitytest.NarrowRegion}
	for _, request := range []*pb.PlanCompactionRequest{{IsRequested: true}, {Narrowing: narrowing}} {
		request.CollectionId = collectionID
		switchCount, err := driver.RunCompaction(request)
		require.NoError(t, err)
		require.Equal(t, 2, switchCount)
	}
	for _, command := range []*pb.DurabilityCommand{
		durabilitytest.NewDeleteReplacedCommand(math.MaxUint64, math.MaxUint64, math.MaxUint64),
		{Command: &pb.DurabilityCommand_ClearGarbageMarks{ClearGarbageMarks: &pb.ClearGarbageMarksCommand{
			CollectionId: collectionID, StripeIds: []uint64{1},
		}}},
	} {
		_, err := driver.Execute(command)
		require.NoError(t, err)
	}
	return log
}
