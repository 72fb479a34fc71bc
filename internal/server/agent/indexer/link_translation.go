package indexer

import (
	"cmp"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/symlink"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/format/content"
	"github.com/fedstore/fedstore/internal/server/agent/dataset"
)

// aliasLookupTimeout bounds the wait for a file system outside the collection, which may be hung.
const aliasLookupTimeout = 5 * time.Second

// overdueAliasLookupCounts are the numbers of lookups within and outside the publish roots that are still blocked after
// aliasLookupTimeout. No other of that kind starts meanwhile, since each could block a thread.
var overdueAliasLookupCounts struct{ within, outside atomic.Int64 }

// LinkTranslator makes the text of a link independent of the agent's machine. Outside the collection it looks only for
// other names of its paths.
type LinkTranslator struct {
	// Root is absolute and contains no link.
	Root         string
	publishRoots []string
	// setsAliasedPath is set from federation version 5.
	setsAliasedPath bool
}

func (x *Service) NewLinkTranslator(root string) LinkTranslator {
	isVersion5 := version.Decode(x.runtime.Trust.GetRegistry().GetFederationVersion()) >= version.V5
	return LinkTranslator{root, x.runtime.Config.PublishRoots, isVersion5}
}

// pathAlias says that the first componentCount components of a text outside the collection lead to path within it.
type pathAlias struct {
	componentCount int
	path           string
}

// TranslateText returns nil if text is nil, or if it leads to a file system that does not answer.
func (t LinkTranslator) TranslateText(linkPath string, text []byte) *pb.LinkTarget {
	if text == nil {
		return nil
	}
	hash := content.Sum(text)
	target := &pb.LinkTarget{Hash: hash[:], Text: text}
	current, components := filepath.Dir(filepath.Join(t.Root, linkPath)), strings.Split(string(text), "/")
	if filepath.IsAbs(string(text)) {
		target.Kind, target.Text = pb.LinkTargetKind_LINK_TARGET_KIND_EXTERNAL, nil
		current, components = t.expandAbsoluteText(string(text))
	}
	for {
		if target.Kind == pb.LinkTargetKind_LINK_TARGET_KIND_EXTERNAL && (current == t.Root || len(components) == 0) {
			if current != t.Root {
				ancestor, _ := filepath.Rel(t.Root, current) // Both are absolute.
				components = []string{ancestor}
			}
			target.Kind, target.Text = pb.LinkTargetKind_LINK_TARGET_KIND_ROOTED, []byte(strings.Join(components, "/"))
			current = t.Root
		}
		if len(components) == 0 {
			return target
		}
		current, components = filepath.Join(current, components[0]), components[1:]
		if hasOverlappingPath([]string{t.Root}, current) {
			continue
		}
		alias, isKnown := t.findAlias(current, components)
		switch {
		case !isKnown:
			return nil
		case alias == nil:
			return target
		case target.Kind != pb.LinkTargetKind_LINK_TARGET_KIND_EXTERNAL:
			if alias.path == "" || t.setsAliasedPath {
				target.RootAlias = []byte(strings.Join(append([]string{current}, components[:alias.componentCount]...), "/"))
				target.AliasedPath = []byte(alias.path)
			}
			return target
		}
		if current, components = t.Root, components[alias.componentCount:]; alias.path != "" {
			components = append(strings.Split(alias.path, "/"), components...)
		}
	}
}

// expandAbsoluteText returns the directory at which text starts, and its components.
func (t LinkTranslator) expandAbsoluteText(text string) (string, []string) {
	// A publish root may itself be reached through a link, as /home often is.
	for _, publishRoot := range t.publishRoots {
		if rest, isBeneath := dataset.GetRelativePath(filepath.Clean(publishRoot), text); isBeneath {
			if resolved, err := filepath.EvalSymlinks(publishRoot); err == nil {
				return resolved, strings.Split(rest, "/")
			}
		}
	}
	return "/", strings.Split(text, "/")
}

// findAlias returns nil if components do not lead from path into the collection. A hung file system outside the publish
// roots does not make the result unknown, so that it affects no other link.
func (t LinkTranslator) findAlias(path string, components []string) (_ *pathAlias, isKnown bool) {
	overdueCount, isWithin := &overdueAliasLookupCounts.outside, false
	// A publish root that is reached through a link can hold the root without being a prefix of it.
	if hasOverlappingPath(t.publishRoots, filepath.Join(path, filepath.Join(components...))) || !hasOverlappingPath(t.publishRoots, t.Root) {
		overdueCount, isWithin = &overdueAliasLookupCounts.within, true
	}
	if overdueCount.Load() > 0 {
		return nil, !isWithin
	}
	aliases := make(chan *pathAlias, 1)
	go func() { aliases <- t.resolveAlias(path, components) }()
	select {
	case alias := <-aliases:
		return alias, true
	case <-time.After(aliasLookupTimeout):
		overdueCount.Add(1)
		go func() {
			<-aliases
			overdueCount.Add(-1)
		}()
		return nil, !isWithin
	}
}

// resolveAlias returns the shortest prefix of components whose real path is within the root, or nil.
func (t LinkTranslator) resolveAlias(path string, components []string) *pathAlias {
	for count := 0; ; count++ {
		resolved, err := filepath.EvalSymlinks(path)
		if err != nil {
			return nil
		}
		if relativePath, isWithin := dataset.GetRelativePath(t.Root, resolved); isWithin {
			return &pathAlias{count, relativePath}
		}
		if count == len(components) {
			return nil
		}
		path = resolved + "/" + components[count]
	}
}

// hasOverlappingPath reports whether path is at, above or beneath one of directories.
func hasOverlappingPath(directories []string, path string) bool {
	return slices.ContainsFunc(directories, func(directory string) bool {
		_, isBeneath := dataset.GetRelativePath(filepath.Clean(directory), path)
		_, isAbove := dataset.GetRelativePath(path, filepath.Clean(directory))
		return isBeneath || isAbove
	})
}

// NewLinkNode takes a link that leads to a hung file system for an external one.
func (t LinkTranslator) NewLinkNode(path string, text []byte) symlink.Node {
	hash := content.Sum(text)
	external := &pb.LinkTarget{Hash: hash[:], Kind: pb.LinkTargetKind_LINK_TARGET_KIND_EXTERNAL}
	return symlink.Node{Type: pb.EntryType_ENTRY_TYPE_SYMLINK, Target: cmp.Or(t.TranslateText(path, text), external)}
}
