package view

import (
	"context"
	"slices"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/network/readpositions"
)

// ApplyReadPositions brings groups to the state that the client's earlier lookups have read, and includes them in
// GetReadPositions. The positions of this core's own replies need no wait, because its state never goes back.
func (r *Request) ApplyReadPositions(ctx context.Context, consistency *pb.Consistency, groups ...raftgroup.ID) error {
	if !consistency.GetTracksReads() {
		return nil
	}
	siteHash := readpositions.HashSite(r.Runtime.Principal.Site)
	for position := range readpositions.List(consistency.ReadPositions).IteratePositions() {
		if position.SiteHash != siteHash && slices.Contains(groups, position.Group) {
			if err := r.requireIndex(ctx, position.Group, position.Index); err != nil {
				return err
			}
		}
	}
	r.receivedPositions, r.trackedGroups = consistency.ReadPositions, groups
	return nil
}

// GetReadPositions follows a read that has ended with err. It omits the positions that the client has sent.
func (r *Request) GetReadPositions(err error) (positions readpositions.List) {
	if len(r.trackedGroups) == 0 || err != nil && !errcode.IsRefusal(err) {
		return nil
	}
	siteHash := readpositions.HashSite(r.Runtime.Principal.Site)
	for _, group := range r.trackedGroups {
		position := readpositions.Position{Group: group, Index: r.Replica.GetMaxVisibleIndex(group), SiteHash: siteHash}
		if !r.receivedPositions.HasPosition(position) {
			positions = positions.AppendPosition(position)
		}
	}
	return positions
}
