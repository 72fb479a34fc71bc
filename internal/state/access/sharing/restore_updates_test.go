package sharing

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
)

func TestRestoreForgetsTheLinksThatItHides(t *testing.T) {
	f := newFixture(t)
	f.entry.Version = version.V3
	collectionID := f.project.CollectionIds[0]
	const link, target = pb.LinkEventKind_LINK_EVENT_KIND_LINK, pb.LinkEventKind_LINK_EVENT_KIND_TARGET
	file, tree := []byte("file"), []byte("tree")
	f.publishLinkEvents([]*pb.PathRule{{CollectionId: collectionID, Path: tree, Kind: pb.PathRuleKind_PATH_RULE_KIND_MIRRORED}},
		f.newLinkEvent(target, "file"), f.newLinkEvent(target, "tree"),
		f.newLinkEvent(link, "first", file), f.newLinkEvent(link, "second", file), f.newLinkEvent(link, "all", tree))
	backup := f.state.Clone()
	f.publishLinkEvents(nil, f.newLinkEvent(link, "first"), f.newLinkEvent(link, "all"))

	f.entry.Index += 1 << 40
	_, err := PublishRestoreStages(backup, f.entry, f.state)
	require.NoError(t, err)

	project, err := FindProject(backup, f.project.Id)
	require.NoError(t, err)
	rules, err := LoadProjectRules(backup, project)
	require.NoError(t, err)
	require.Equal(t, [][]byte{[]byte("second")}, rules.GetLinkGraph(collectionID).ListLinksThrough(file))
	require.Empty(t, rules.GetLinkGraph(collectionID).GetTargets([]byte("all")))
	visibility, err := LoadVisibility(backup, project.Id, project.ItemVersion)
	require.NoError(t, err)
	require.Zero(t, visibility.GetRemovalVersion(collectionID, file))
	require.Equal(t, project.ItemVersion, visibility.GetRemovalVersion(collectionID, tree))
	require.Empty(t, rules.GetPathRules(collectionID).ListRoots(pb.PathRuleKind_PATH_RULE_KIND_MIRRORED))
}
