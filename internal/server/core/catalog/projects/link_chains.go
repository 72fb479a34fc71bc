package projects

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/server/core/catalog/linktargets"
	"github.com/fedstore/fedstore/internal/server/core/catalog/view"
	"github.com/fedstore/fedstore/internal/state/index"
)

// recordChains resolves every link of the staged project within that project, and records the chains that differ from
// the recorded ones. Readers derive from them what a removal takes along, without any shard.
func (s *itemSource) recordChains(ctx context.Context) (err error) {
	if err := s.waitForStage(ctx); err != nil {
		return err
	}
	items, err := s.openItems(nil)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, items.Close()) }()
	// An absent target is recorded too, so that a mirrored directory keeps its rule while it has no entries.
	findVersion := linktargets.PresumeDirectories(items)
	usesAgent := s.isScanned() || len(s.links.TargetByHash) > 0
	return scanLinkBatches(items, s.Progress, func(links []*pb.FileVersion) error {
		chains, err := s.resolveLinks(ctx, links, findVersion, usesAgent)
		for _, chain := range chains {
			s.recordChain(chain)
		}
		s.mirrorNestedTargets(chains)
		return err
	})
}

// scanLinkBatches visits the symbolic links among items. visit may move the cursor.
func scanLinkBatches(items *index.ItemCursor, progress *view.ProgressReporter, visit func([]*pb.FileVersion) error) error {
	for start := []byte(nil); ; {
		var links []*pb.FileVersion
		for range names.WalkSubtree(items, nil, start) {
			progress.AddWork()
			item, err := items.GetFile()
			if err != nil {
				return err
			}
			if item.Type == pb.EntryType_ENTRY_TYPE_SYMLINK {
				links = append(links, item)
			}
			if len(links) == maxLinkBatchCount {
				break
			}
		}
		if err := visit(links); err != nil || len(links) < maxLinkBatchCount {
			return err
		}
		start = names.AppendSuccessor(nil, links[len(links)-1].Path)
	}
}

func (s *itemSource) recordChain(chain *linktargets.LinkChain) {
	message, previous := chain.ToResolvedLink(), s.linkGraph.GetTargets(chain.Link.Path)
	paths := message.Targets
	if chain.UnknownLink != nil && len(paths) <= len(previous) && slices.EqualFunc(paths, previous[:len(paths)], bytes.Equal) {
		return // The chain was recorded while its texts were known.
	}
	if len(message.AbsentTarget) > 0 {
		paths = append(paths, message.AbsentTarget)
		if file := []byte(chain.StopPath); s.mayBeImplicit(message.AbsentTarget) && len(s.linkGraph.ListFiles(file)) == 0 {
			s.addLinkEvent(pb.LinkEventKind_LINK_EVENT_KIND_FILE, file, nil)
		}
	}
	s.setLinkTargets(chain.Link.Path, paths)
}

// mayBeImplicit reports whether the project has path only for links, or may get it for a later link.
func (s *itemSource) mayBeImplicit(path []byte) bool {
	kind, _, hasRule := s.pathRules.GetRule(path)
	return len(path) <= names.MaxPathSize && kind != pb.PathRuleKind_PATH_RULE_KIND_REMOVED &&
		(s.linkGraph.IsImplicit(path) || !hasRule && !s.linkGraph.IsNamed(path))
}

// SetLinkTargets replaces the recorded chain of the link at path.
func (s *itemSource) setLinkTargets(path []byte, chain [][]byte) {
	for len(chain) > 0 && !s.mayBeImplicit(chain[len(chain)-1]) {
		chain = chain[:len(chain)-1]
	}
	if !slices.EqualFunc(s.linkGraph.GetTargets(path), chain, bytes.Equal) {
		s.addLinkEvent(pb.LinkEventKind_LINK_EVENT_KIND_LINK, path, chain)
	}
}

// forgetLink ends the recorded chains at old, which the change drops or gives other content.
func (s *itemSource) forgetLink(old *pb.FileVersion) {
	if old.Type != pb.EntryType_ENTRY_TYPE_SYMLINK {
		return
	}
	s.setLinkTargets(old.Path, nil)
	for _, link := range s.linkGraph.ListLinksThrough(old.Path) {
		chain := s.linkGraph.GetTargets(link)
		position := slices.IndexFunc(chain, func(path []byte) bool { return bytes.Equal(path, old.Path) })
		s.setLinkTargets(link, chain[:position+1])
	}
}

// recordType keeps a named path from holding file, which the change pins, as its parent directory.
func (s *itemSource) recordType(file *pb.FileVersion) {
	for _, path := range s.linkGraph.ListFiles(file.Path) {
		s.addLinkEvent(pb.LinkEventKind_LINK_EVENT_KIND_DIRECTORY, path, nil)
	}
	if !file.Type.IsDirectory() && s.linkGraph.IsAboveNamed(file.Path) {
		s.addLinkEvent(pb.LinkEventKind_LINK_EVENT_KIND_FILE, file.Path, nil)
	}
}
