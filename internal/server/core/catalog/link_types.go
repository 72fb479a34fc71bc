package catalog

import (
	"context"
	"errors"
	"slices"

	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/state/access/sharing"
)

// recordType keeps a named path or a chain from holding file, which the staged project has, as its parent directory.
func (s *itemSource) recordType(file *pb.FileVersion) {
	for _, path := range s.linkGraph.ListFiles(file.Path) {
		s.addLinkEvent(pb.LinkEventKind_LINK_EVENT_KIND_DIRECTORY, path, nil)
	}
	if !file.Type.IsDirectory() && s.linkGraph.IsAboveNamed(file.Path) ||
		file.Type == pb.EntryType_ENTRY_TYPE_FILE && len(s.linkGraph.ListLinksBeneath(file.Path)) > 0 {
		s.addLinkEvent(pb.LinkEventKind_LINK_EVENT_KIND_FILE, file.Path, nil)
	}
}

// recordFileAbove records a file or link that the project already has above target, the new end of a chain.
func (s *itemSource) recordFileAbove(ctx context.Context, target []byte) error {
	if len(s.linkGraph.ListFiles(target)) > 0 {
		return nil
	}
	for ancestor := range names.WalkAncestors(target) {
		if len(ancestor) == len(target) || !s.linkGraph.IsImplicit(ancestor) {
			continue
		}
		item, err := s.findStagedItem(ctx, ancestor)
		if err != nil {
			return err
		}
		if item != nil && item.Type == pb.EntryType_ENTRY_TYPE_FILE {
			s.recordType(item)
		} else if item.GetType() == pb.EntryType_ENTRY_TYPE_SYMLINK {
			s.endChainsAt(item)
		}
	}
	return nil
}

// dropReplacedLink removes the last element from the recorded chain of link if the chain only passes through that path,
// and the project no longer has a link there. The chain would otherwise keep all that has replaced the link.
func (s *itemSource) dropReplacedLink(ctx context.Context, link *pb.ResolvedLink) error {
	chain, previous := append(slices.Clip(link.Targets), link.AbsentTarget), s.linkGraph.GetTargets(link.Path)
	index := sharing.CountCommonElements(chain, previous)
	if index != len(previous)-1 || index == len(chain) || !names.IsWithin(chain[index], previous[index]) {
		return nil
	}
	for _, path := range previous[:index] {
		if isIndexed, err := s.hasIndexedVersion(ctx, path); err != nil || !isIndexed {
			return err
		}
	}
	item, err := s.findStagedItem(ctx, previous[index])
	if err == nil && item.GetType() != pb.EntryType_ENTRY_TYPE_SYMLINK {
		s.setLinkTargets(link.Path, previous[:index])
	}
	return err
}

// findStagedItem returns what the staged project has at path, or nil.
func (s *itemSource) findStagedItem(ctx context.Context, path []byte) (*pb.FileVersion, error) {
	if err := s.waitForStage(ctx); err != nil {
		return nil, err
	}
	items, err := s.openItems(path)
	if err != nil {
		return nil, err
	}
	item, err := findItem(items, path)
	return item, errors.Join(err, items.Close())
}
