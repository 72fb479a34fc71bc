package sharing

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
)

func TestSecondRestoreKeepsARemovalFromAnotherHistory(t *testing.T) {
	for _, scenario := range []string{"later tag", "repeated tag", "later project", "later collection", "other creator"} {
		t.Run(scenario, func(t *testing.T) { checkRemovalBetweenRestores(t, scenario) })
	}
}

func checkRemovalBetweenRestores(t *testing.T, scenario string) {
	const stageID = 2
	f := newFixture(t)
	f.entry.Version = version.V3
	registerCollection := func(user string) uint64 {
		return f.requireCode(errcode.OK, user, "survey", newRegistration("owner-agent", "/survey", "")).Collection.Id
	}
	addItems := func(creator string) (*pb.Project, uint64) {
		f.requireCode(errcode.OK, creator, "paper", newCreation())
		if creator != owner {
			f.requireCode(errcode.OK, creator, "paper", newTransfer(owner))
		}
		collectionID := registerCollection(owner)
		return f.requireCode(errcode.OK, owner, "paper", newStage(stageID, collectionID)).Project, collectionID
	}
	addTag := func(project *pb.Project) *pb.Tag {
		held := &pb.HeldVersion{AttemptId: f.entry.Index, Tag: &pb.Tag{Name: "v1", ItemVersion: project.ItemVersion}}
		command := &pb.SharingCommand{Command: &pb.SharingCommand_AcceptHold{AcceptHold: held}}
		return f.requireCode(errcode.OK, owner, "paper", command).Tag
	}
	if scenario != "later collection" {
		registerCollection(owner)
	}
	if scenario != "later project" && scenario != "other creator" {
		f.requireCode(errcode.OK, owner, "paper", newCreation())
	}
	older := f.state.Clone()
	project, collectionID := addItems(owner)
	tag := addTag(project)
	newer, newerIndex := f.state.Clone(), f.entry.Index

	f.state, f.entry.Index = older, f.entry.Index+1<<40
	_, err := PrepareRestore(f.state, f.entry)
	require.NoError(t, err)
	creator, removal := owner, newRemoval("survey", "withdrawn")
	if scenario == "other creator" {
		creator = manager
	}
	repeated, _ := addItems(creator)
	if scenario == "repeated tag" {
		removal.GetRemoveItems().Tag = addTag(repeated).Name
	}
	f.requireCode(errcode.OK, owner, "paper", removal)

	for range 2 { // Two witnesses know the same.
		_, err = CarryOver(newer, newerIndex, f.state)
		require.NoError(t, err)
	}
	project, err = FindProject(newer, project.Id)
	require.NoError(t, err)
	for _, viewedTag := range []*pb.Tag{nil, tag} {
		visibility, err := GetView(project, viewedTag).LoadVisibility(newer)
		require.NoError(t, err)
		isExpected := scenario == "other creator" || scenario == "repeated tag" && viewedTag == nil
		require.Equal(t, isExpected, visibility.GetItemVersion(stageID, collectionID, []byte("withdrawn")) != 0, viewedTag)
		require.NotZero(t, visibility.GetItemVersion(stageID, collectionID, []byte("kept")))
	}
}
