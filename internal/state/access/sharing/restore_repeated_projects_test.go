package sharing

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
)

func TestSecondRestoreKeepsTheTransferOfARepeatedProject(t *testing.T) {
	const stageID = 2
	for repeatedPath, expectedOwner := range map[string]string{"patients": manager, "other": owner} {
		f := newFixture(t)
		f.entry.Version = version.Fenced
		collectionID := f.project.CollectionIds[0]
		createProject := func(path string) *pb.Project {
			f.requireCode(errcode.OK, owner, "paper", newCreation())
			command := newStage(stageID, collectionID)
			command.GetPublishStage().Paths = [][]byte{[]byte("data/" + path)}
			command.GetPublishStage().Mirroring = &pb.StageMirroring{Rules: []*pb.PathRule{
				{CollectionId: collectionID, Path: []byte(path), Kind: pb.PathRuleKind_PATH_RULE_KIND_MIRRORED},
			}}
			return f.requireCode(errcode.OK, owner, "paper", command).Project
		}
		older := f.state.Clone()
		project := createProject("patients")
		newer, newerIndex := f.state.Clone(), f.entry.Index
		f.state, f.entry.Index = older, f.entry.Index+1<<40
		createProject(repeatedPath)

		// Only the second replica has the removal.
		for _, command := range []*pb.SharingCommand{newTransfer(manager), newRemoval("data", "patients/removed")} {
			f.requireCode(errcode.OK, owner, "paper", command)
			_, err := CarryOver(newer, newerIndex, f.state)
			require.NoError(t, err)
		}
		project, err := FindProject(newer, project.Id)
		require.NoError(t, err)
		require.Equal(t, expectedOwner, project.Owner, repeatedPath)
		visibility, err := LoadVisibility(newer, project.Id, project.ItemVersion)
		require.NoError(t, err)
		require.Zero(t, visibility.GetItemVersion(stageID, collectionID, []byte("patients/removed")))
	}
}
