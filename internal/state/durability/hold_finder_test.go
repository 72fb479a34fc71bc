package durability_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/state/durability/contentstate"
)

func (m *snapshotModel) holdFiles(projectID uint64, files ...*pb.FileVersion) {
	execute := func(command *pb.HoldCommand) {
		command.ProjectId = projectID
		_, err := m.Execute(&pb.DurabilityCommand{Command: &pb.DurabilityCommand_ChangeHolds{ChangeHolds: command}})
		require.NoError(m.t, err)
	}
	execute(&pb.HoldCommand{Command: &pb.HoldCommand_OpenAttempt{OpenAttempt: fmt.Sprint("project", projectID)}})
	execute(&pb.HoldCommand{Command: &pb.HoldCommand_AddHolds{AddHolds: &pb.HoldAddition{AttemptId: m.logIndex, Files: files}}})
}

// The model fails at an entry that exceeds kvtest.MaxApplyKeyCount.
func TestReleaseDoesNotReadEveryProjectForEachCopy(t *testing.T) {
	m := newSnapshotModel(t, 1)
	var files []*pb.FileVersion
	for i := range 1000 {
		files = append(files, newModelFile(fmt.Sprintf("raw/%04d", i), 1))
	}
	_, err := m.SaveFiles(files...)
	require.NoError(t, err)
	for projectID := range uint64(300) {
		m.holdFiles(1+projectID, newModelFile(fmt.Sprint("results/", projectID), 1))
	}
	m.holdFiles(400, files[500])
	result, err := m.Execute(&pb.DurabilityCommand{Command: &pb.DurabilityCommand_UpdateCopies{UpdateCopies: &pb.UpdateCopiesCommand{
		Action: pb.CopyAction_COPY_ACTION_RELEASE, Files: files, RetentionPeriodNs: 1,
	}}})
	require.NoError(t, err)
	require.Equal(t, map[uint32]string{500: "project400"}, result.HoldingProjects)
}

func TestHoldFinderAgreesWithLookupsInAnyOrder(t *testing.T) {
	for seed := range uint64(50) {
		m, random := newSnapshotModel(t, seed), rand.New(rand.NewPCG(seed, 0))
		chooseFile := func() *pb.FileVersion {
			file := newModelFile(modelPaths[random.IntN(len(modelPaths))], random.IntN(3))
			file.CollectionId += random.Uint64N(8) / 7
			return file
		}
		for projectID := range uint64(4) {
			m.holdFiles(1+projectID, chooseFile(), chooseFile())
		}
		finder := contentstate.NewHoldFinder(m.state)
		for range 200 {
			file, expected := chooseFile(), []string(nil)
			for projectID := uint64(1); projectID <= 4; projectID++ {
				isHeld, err := contentstate.HasHold(m.state, projectID, file)
				if require.NoError(t, err); isHeld {
					expected = append(expected, fmt.Sprint("project", projectID))
				}
			}
			if random.IntN(2) == 0 {
				first, err := finder.FindHold(file)
				require.NoError(t, err)
				require.Equal(t, slices.Concat(expected, []string{""})[0], first, "seed %d", seed)
				continue
			}
			actual, err := finder.ListHolders(file)
			require.NoError(t, err)
			require.Equal(t, expected, actual, "seed %d", seed)
		}
	}
}

func TestHoldFinderFindsEveryHolderAmongManyProjects(t *testing.T) {
	const projectCount, pathCount = 150, 100
	m, random := newSnapshotModel(t, 1), rand.New(rand.NewPCG(1, 0))
	expected := make([][]string, pathCount)
	for projectID := uint64(1); projectID <= projectCount; projectID++ {
		pathIndex := random.IntN(pathCount)
		m.holdFiles(projectID, newModelFile(fmt.Sprintf("%03d", pathIndex), 1))
		expected[pathIndex] = append(expected[pathIndex], fmt.Sprint("project", projectID))
	}
	finder := contentstate.NewHoldFinder(m.state)
	for _, pathIndex := range slices.Concat(slices.Sorted(slices.Values(random.Perm(pathCount))), random.Perm(pathCount)) {
		file := newModelFile(fmt.Sprintf("%03d", pathIndex), 1)
		first, err := finder.FindHold(file)
		require.NoError(t, err)
		require.Equal(t, slices.Concat(expected[pathIndex], []string{""})[0], first)
		actual, err := finder.ListHolders(file)
		require.NoError(t, err)
		require.Equal(t, expected[pathIndex], actual)
	}
}
