package sharing

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
)

func TestRestoreForgetsTheLinksThatItHides(t *testing.T) {
	f := newFixture(t)
	f.entry.Version = version.Fenced
	collectionID := f.project.CollectionIds[0]
	newEvent := func(kind pb.LinkEventKind, path string, targets ...[]byte) *pb.LinkEvent {
		return &pb.LinkEvent{CollectionId: collectionID, Kind: kind, Path: []byte(path), Paths: targets}
	}
	publishEvents := func(rules []*pb.PathRule, events ...*pb.LinkEvent) {
		encoded, err := EncodeLinkEvents(events)
		require.NoError(t, err)
		command := newStage(f.entry.Index+1000, collectionID)
		command.GetPublishStage().Paths = [][]byte{[]byte("data")}
		command.GetPublishStage().Mirroring = &pb.StageMirroring{BaseItemVersion: f.project.ItemVersion, Rules: rules, LinkEvents: encoded}
		f.requireCode(errcode.OK, owner, "study", command)
	}
	const link, target = pb.LinkEventKind_LINK_EVENT_KIND_LINK, pb.LinkEventKind_LINK_EVENT_KIND_TARGET
	file, tree := []byte("file"), []byte("tree")
	publishEvents([]*pb.PathRule{{CollectionId: collectionID, Path: tree, Kind: pb.PathRuleKind_PATH_RULE_KIND_MIRRORED}},
		newEvent(target, "file"), newEvent(target, "tree"),
		newEvent(link, "first", file), newEvent(link, "second", file), newEvent(link, "all", tree))
	backup := f.state.Clone()
	publishEvents(nil, newEvent(link, "first"), newEvent(link, "all"), newEvent(pb.LinkEventKind_LINK_EVENT_KIND_DROPPED, "tree"))

	f.entry.Index += 1 << 40
	_, err := PublishRestoreStages(backup, f.entry, f.state)
	require.NoError(t, err)

	project, err := FindProject(backup, f.project.Id)
	require.NoError(t, err)
	rules, err := LoadProjectRules(backup, project)
	require.NoError(t, err)
	require.Equal(t, []string{"second"}, rules.GetLinkGraph(collectionID).ListLinks())
	require.Empty(t, rules.GetPathRules(collectionID).ListRoots(pb.PathRuleKind_PATH_RULE_KIND_MIRRORED))
}
