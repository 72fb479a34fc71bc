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
	"github.com/fedstore/fedstore/internal/format/content"
	"github.com/fedstore/fedstore/internal/server/agent/dataset"
)

// aliasLookupTimeout bounds the wait for a file system outside the collection, which may be hung.
const aliasLookupTimeout = 5 * time.Second

// overdueAliasLookupCount is the number of lookups that are still blocked after aliasLookupTimeout. No other starts
// meanwhile, since each could block a thread.
var overdueAliasLookupCount atomic.Int64

// LinkTranslator makes the text of a link independent of the agent's machine. Outside the collection it looks only for
// other names of the root.
type LinkTranslator struct {
	// Root is absolute and contains no link.
	Root         string
	publishRoots []string
}

func (x *Service) NewLinkTranslator(root string) LinkTranslator {
	return LinkTranslator{root, x.runtime.Config.PublishRoots}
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
		count, isKnown := t.findRootAlias(current, components)
		switch {
		case !isKnown:
			return nil
		case count < 0:
			return target
		case target.Kind != pb.LinkTargetKind_LINK_TARGET_KIND_EXTERNAL:
			target.RootAlias = []byte(strings.Join(append([]string{current}, components[:count]...), "/"))
			return target
		}
		current, components = t.Root, components[count:]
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

// findRootAlias is countAliasComponents with a timeout.
func (t LinkTranslator) findRootAlias(path string, components []string) (count int, isKnown bool) {
	if overdueAliasLookupCount.Load() > 0 {
		return 0, false
	}
	counts := make(chan int, 1)
	go func() { counts <- t.countAliasComponents(path, components) }()
	select {
	case count := <-counts:
		return count, true
	case <-time.After(aliasLookupTimeout):
		overdueAliasLookupCount.Add(1)
		go func() {
			<-counts
			overdueAliasLookupCount.Add(-1)
		}()
		return 0, false
	}
}

// countAliasComponents returns how many of components lead from path to the root, or -1.
func (t LinkTranslator) countAliasComponents(path string, components []string) int {
	publishRoots := slices.Clone(t.publishRoots)
	for _, publishRoot := range t.publishRoots {
		// Only a publish root that is reached through a link can hold the root without being a prefix of it.
		if hasOverlappingPath(publishRoots, t.Root) {
			break
		}
		if resolved, err := filepath.EvalSymlinks(publishRoot); err == nil {
			publishRoots = append(publishRoots, resolved)
		}
	}
	for count := 0; hasOverlappingPath(publishRoots, filepath.Clean(path)); count++ {
		resolved, err := filepath.EvalSymlinks(path)
		if resolved == t.Root {
			return count
		} else if err != nil || count == len(components) {
			break
		}
		path += "/" + components[count]
	}
	return -1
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
