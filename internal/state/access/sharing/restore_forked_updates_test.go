package sharing

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
)

func TestSecondRestoreComparesWhatAnotherHistoryMirrored(t *testing.T) {
	f := newFixture(t)
	f.entry.Version = version.V3
	addDirectories := func(paths ...string) (*pb.Project, *pb.Collection) {
		f.requireCode(errcode.OK, owner, "paper", newCreation())
		collection := f.requireCode(errcode.OK, owner, "survey", newRegistration("owner-agent", "/survey", "")).Collection
		command := newStage(f.entry.Index, collection.Id)
		stage := command.GetPublishStage()
		stage.Mirroring = &pb.StageMirroring{}
		var events []*pb.LinkEvent
		for _, path := range paths {
			stage.Paths = append(stage.Paths, []byte("survey/"+path))
			stage.Mirroring.Rules = append(stage.Mirroring.Rules,
				&pb.PathRule{CollectionId: collection.Id, Path: []byte(path), Kind: pb.PathRuleKind_PATH_RULE_KIND_MIRRORED})
			events = append(events, &pb.LinkEvent{
				CollectionId: collection.Id, Kind: pb.LinkEventKind_LINK_EVENT_KIND_LINK,
				Path: []byte(path + "/link"), Paths: [][]byte{[]byte("objects/" + paths[0])},
			})
		}
		var err error
		stage.Mirroring.LinkEvents, err = EncodeLinkEvents(events)
		require.NoError(t, err)
		return f.requireCode(errcode.OK, owner, "paper", command).Project, collection
	}
	older := f.state.Clone()
	project, collection := addDirectories("omitted", "repeated")
	newer, newerIndex := f.state.Clone(), f.entry.Index
	f.state, f.entry.Index = older, f.entry.Index+1<<40
	repeated, laterCollection := addDirectories("repeated")

	f.entry.Index += 1 << 40
	updated, err := PublishForkedStages(newer, f.entry, newerIndex, f.state)
	require.NoError(t, err)
	require.Len(t, updated, 1)
	update := updated[0]
	require.Equal(t, project.Id, update.RestoredID)
	require.Equal(t, laterCollection.Id, update.GetLaterCollection(collection).Id)
	require.True(t, update.IsItemDecided(laterCollection, []byte("repeated/dropped"), 0))
	require.True(t, update.IsItemDecided(laterCollection, []byte("named"), repeated.ItemVersion))
	require.False(t, update.IsItemDecided(laterCollection, []byte("omitted/file"), 0))

	project, err = FindProject(newer, project.Id)
	require.NoError(t, err)
	rules, err := LoadProjectRules(newer, project)
	require.NoError(t, err)
	require.Empty(t, rules.GetLinkGraph(collection.Id).GetTargets([]byte("repeated/link")))
	require.NotEmpty(t, rules.GetLinkGraph(collection.Id).GetTargets([]byte("omitted/link")))
}
