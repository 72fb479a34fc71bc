package durability_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/state/durability/jobstate"
)

// A core proposes the opening of a stage before it has confirmed the caller.
func TestOpeningOfAStageEndsNoExclusion(t *testing.T) {
	m := newVersionedModel(t, 1, version.V4)
	collectionID := newModelFile("raw", 1).CollectionId
	for _, command := range []*pb.JobCommand{
		{Command: &pb.JobCommand_CreateJob{CreateJob: &pb.Job{Options: &pb.JobOptions{CollectionId: collectionID, IntervalNs: 1}}}},
		{Command: &pb.JobCommand_ExcludeFromJobs{ExcludeFromJobs: []byte("raw")}},
	} {
		command.CollectionId = collectionID
		_, err := m.Execute(&pb.DurabilityCommand{Command: &pb.DurabilityCommand_Job{Job: command}})
		require.NoError(t, err)
	}
	m.beginProtect(modelTree{"raw": 1})
	exclusions, err := jobstate.LoadExclusions(m.Reader, collectionID)
	require.NoError(t, err)
	require.True(t, exclusions.ExcludesSubtree([]byte("raw")))
}
