package sharing

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
)

func TestLinkInATargetDirectoryIsNoChainLink(t *testing.T) {
	rules, link, directory := newProjectRules(), []byte("views/current"), []byte("views")
	rules.GetPathRules(1).AddRule(link, pb.PathRuleKind_PATH_RULE_KIND_CHAIN_LINK, 1)
	graph := rules.GetLinkGraph(1)
	graph.ApplyEvent(&pb.LinkEvent{Kind: pb.LinkEventKind_LINK_EVENT_KIND_TARGET, Path: directory})
	require.True(t, rules.IsChainLink(1, link))
	graph.ApplyEvent(&pb.LinkEvent{Kind: pb.LinkEventKind_LINK_EVENT_KIND_LINK, Path: []byte("all"), Paths: [][]byte{directory}})
	require.False(t, rules.IsChainLink(1, link))
}
