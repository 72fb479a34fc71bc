package consensus

import (
	"fmt"
	"slices"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/consensus/protocol"
)

// isConflict reports whether mismatch records a protocol.Conflict, which no running hash can end.
func isConflict(mismatch *pb.ReplicaMismatch) bool { return mismatch.GetLeaderSiteId() != 0 }

func (c *comparison) findConflict(group raftgroup.ID) protocol.Conflict {
	for _, mismatch := range c.mismatches {
		if isConflict(mismatch) && mismatch.GetGroup() == group {
			return protocol.Conflict{SiteID: mismatch.GetLeaderSiteId(), Index: mismatch.GetIndex()}
		}
	}
	return protocol.Conflict{}
}

// recordConflicts copies each group's conflict to the mismatches. It requires the comparison's mutex.
func (n *Node) recordConflicts() {
	c := &n.comparison
	for _, g := range n.groups {
		conflict := g.getStatus().Conflict
		if conflict == c.findConflict(g.id) {
			continue
		}
		site := n.getSiteName(conflict.SiteID)
		c.removeMismatches(func(m *pb.ReplicaMismatch) bool {
			return m.GetGroup() == g.id && (isConflict(m) || m.GetSite() == site)
		})
		if conflict != (protocol.Conflict{}) {
			c.mismatches = append(slices.Clip(c.mismatches), &pb.ReplicaMismatch{
				Site: site, Group: g.id, Index: conflict.Index, LeaderSiteId: conflict.SiteID,
			})
		}
	}
}

func (n *Node) describeConflict(group raftgroup.ID, conflict protocol.Conflict) string {
	return fmt.Sprintf("site %s leads %s without entries up to index %d that this core has committed, "+
		"so acknowledged changes are undone; this core keeps them, and does not answer",
		n.getSiteName(conflict.SiteID), raftgroup.Format(group), conflict.Index)
}
