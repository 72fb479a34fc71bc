package projects

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/base/symlink"
	"github.com/fedstore/fedstore/internal/server/core/catalog/linktargets"
	"github.com/fedstore/fedstore/internal/server/core/catalog/listing"
	"github.com/fedstore/fedstore/internal/server/core/catalog/view"
)

// isScanned reports whether the change pins the file system as it is now.
func (s *itemSource) isScanned() bool {
	return !selectsDurableVersions(s.message) && needsScan(s.Request, s.collection, s.message.Mirroring)
}

// resolveLinks relies on an indexed external target only if the change does not need the agent for a scan.
func (s *itemSource) resolveLinks(
	ctx context.Context, links []*pb.FileVersion, findVersion func([]byte) (*pb.FileVersion, error), usesAgent bool,
) ([]*linktargets.LinkChain, error) {
	if s.isScanned() {
		return s.links.ResolveRefreshedLinks(ctx, links, findVersion)
	}
	return s.links.ResolveLinks(ctx, links, findVersion, usesAgent)
}

// resolveInSource resolves links in the tree from which the change would pin their targets. A result has no hash if the
// text of its link is unknown.
func (s *itemSource) resolveInSource(ctx context.Context, links []*pb.FileVersion) (results []*pb.ResolvedLink, err error) {
	var cursor view.VersionCursor = s.entries
	if selectsDurableVersions(s.message) {
		snapshot, openErr := s.openSelectedSnapshot(ctx)
		if openErr != nil {
			return nil, openErr
		}
		defer func() { err = errors.Join(err, snapshot.Close()) }()
		cursor = snapshot
	}
	chains, err := s.resolveLinks(ctx, links, linktargets.NewVersionFinder(cursor), true)
	if err != nil {
		return nil, err
	}
	// Outside the scanned paths, the index may lack a new target or still have a deleted one.
	var unconfirmedPaths [][]byte
	isScanned, hasOrigin := s.isScanned(), !selectsDurableVersions(s.message) && isIndexedByAgent(s.Core, s.collection)
	for _, chain := range chains {
		if isScanned || hasOrigin && errors.Is(chain.Err, symlink.ErrDangling) {
			unconfirmedPaths = append(unconfirmedPaths, chain.Link.Path)
		}
	}
	origin := linktargets.OriginChains{}
	if err := s.links.ResolveAtOrigin(ctx, origin, unconfirmedPaths, !isScanned); err != nil {
		return nil, err
	}
	for _, chain := range chains {
		result := origin[string(chain.Link.Path)]
		if !bytes.Equal(result.GetHash(), chain.Link.Hash) || s.isTargetArchived(result, chain) {
			result = chain.ToResolvedLink()
		}
		results = append(results, result)
	}
	return results, nil
}

// isTargetArchived reports whether a link dangles at its origin only because chain, its resolution in the source, leads to
// or through an archived entry. The index may still have its deleted original.
func (s *itemSource) isTargetArchived(atOrigin *pb.ResolvedLink, chain *linktargets.LinkChain) bool {
	absent := atOrigin.AbsentTarget
	if len(absent) == 0 || chain.Err != nil || selectsDurableVersions(s.message) {
		return false
	}
	return slices.ContainsFunc(chain.ListTargets(), func(target string) bool {
		return names.IsWithin(absent, []byte(target)) && s.entries.IsArchived([]byte(target))
	})
}

func (s *itemSource) openSelectedSnapshot(ctx context.Context) (*listing.SnapshotCursor, error) {
	resolved, err := s.ResolveName(ctx, s.collection.Name)
	if err != nil {
		return nil, err
	}
	selection := &listing.Query{
		AtNanos: s.message.AtNs, SnapshotID: s.message.SnapshotId, Version: &pb.ListingVersion{}, KeepsEmptiedParents: true,
	}
	if err := listing.PinSnapshot(s.Core, resolved, selection); err != nil {
		return nil, err
	}
	return listing.NewSnapshotCursor(s.Replica.GetReader(raftgroup.Durability), s.collection, selection)
}
