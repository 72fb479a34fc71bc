package linktargets

import (
	"context"
	"errors"
	"slices"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/symlink"
	"github.com/fedstore/fedstore/internal/state/index"
)

// ResolveRefreshedLinks is ResolveLinks with the agent, which also translates again the links whose chains leave the
// collection. A scan does not, since a new alias of the root changes no link.
func (s *LinkSource) ResolveRefreshedLinks(ctx context.Context, links []*pb.FileVersion, findVersion versionFinder) ([]*LinkChain, error) {
	for {
		chains, err := s.ResolveLinks(ctx, links, findVersion, true)
		if err != nil {
			return nil, err
		}
		var external []*pb.FileVersion
		for _, chain := range chains {
			for _, link := range chain.externalLinks {
				if hash := string(link.Hash); errors.Is(chain.Err, symlink.ErrExternal) && s.TargetByHash[hash] == nil && !s.refreshedHashes[hash] {
					s.refreshedHashes[hash], external = true, append(external, link)
				}
			}
		}
		if hasChanged, err := s.refreshTargets(ctx, external); err != nil || !hasChanged {
			return chains, err
		}
	}
}

// refreshTargets stores the targets of those of links that have become internal.
func (s *LinkSource) refreshTargets(ctx context.Context, links []*pb.FileVersion) (hasChanged bool, _ error) {
	for batch := range slices.Chunk(links, maxTargetBatchCount) {
		targets, err := s.readTargets(ctx, batch)
		if err != nil {
			return false, err
		}
		var changed []*pb.LinkTarget
		for _, target := range targets {
			indexed, err := index.GetLinkTarget(s.request.GetShardReader(s.collection), s.collection.Id, target.GetHash())
			if err != nil {
				return false, err
			}
			if indexed != nil && symlink.HasBecomeInternal(indexed, target) {
				changed, hasChanged = append(changed, target), true
			}
		}
		if err := s.storeTargets(ctx, changed); err != nil {
			return false, err
		}
	}
	return hasChanged, nil
}
