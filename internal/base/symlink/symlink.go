// Package symlink resolves symbolic links as Linux does, within one tree of a collection: its index, a snapshot, a
// project version or its file system. It does no I/O, and sees nothing outside the collection.
package symlink

import (
	"cmp"
	"errors"
	"path"
	"slices"
	"strings"

	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
)

// MaxHopCount is the number of links after which Linux reports a loop.
const MaxHopCount = 40

// unknownRoot is a directory that no text can name.
const unknownRoot = "/\x00"

// The reasons why a link leads to no entry of its tree.
var (
	ErrExternal = errors.New("its target is outside the collection")
	ErrExcluded = errors.New("its target is excluded from the collection")
	ErrDangling = errors.New("its target does not exist")
	ErrLoop     = errors.New("it is part of a loop")
	ErrUnknown  = errors.New("its target is unknown")
)

// Node is an entry of a Tree. Target is nil unless it is a link whose target is known.
type Node struct {
	Type   pb.EntryType
	Target *pb.LinkTarget
}

// Tree is one state of a collection.
type Tree struct {
	// Root is the collection's absolute path. If it is empty, a chain that leads above the root does not return.
	Root string
	// GetNode returns the entry at path, whose parent is a directory of the tree, or ErrDangling if there is none. Any
	// error ends the chain. remaining are the components that the chain resolves after path.
	GetNode func(path string, remaining []string) (Node, error)
}

// Chain is what a link needs from its tree. All paths are relative to the root, which is "".
type Chain struct {
	// Links are the further links of the chain, in order and without repetition.
	Links []string
	// TraversedLinks are the links that the chain passes through, as directories of a longer path.
	TraversedLinks []string
	// TraversedDirectories are those that the chain enters and leaves again with "..".
	TraversedDirectories []string
	// End is the file or directory at the end, unless Err is set.
	End         string
	IsDirectory bool

	// Err is one of this package's errors, or that of Tree.GetNode.
	Err error
	// StopPath is the entry that caused Err, and Remaining are the components after it. ErrExternal has neither.
	StopPath  string
	Remaining []string
	// IsBlocked is set with ErrDangling if StopPath is a regular file.
	IsBlocked bool
}

// ListTargets returns c.Links, followed by c.End if the chain has an end.
func (c *Chain) ListTargets() []string {
	if c.Err != nil {
		return slices.Clip(c.Links)
	}
	return append(slices.Clip(c.Links), c.End)
}

// GetPresumedEnd returns where a chain with c.Err would end if no link followed, or "" if that depends on "..".
func (c *Chain) GetPresumedEnd() string {
	end := path.Join(c.StopPath, path.Join(c.Remaining...))
	if slices.Contains(c.Remaining, "..") || len(end) > names.MaxPathSize || c.IsBlocked && end == c.StopPath {
		return ""
	}
	return end
}

// ResolveLink follows the link at linkPath, which has target. A nil target is unknown.
func (t Tree) ResolveLink(linkPath string, target *pb.LinkTarget) Chain {
	if target == nil {
		return Chain{Err: ErrUnknown, StopPath: linkPath}
	}
	root := cmp.Or(t.Root, unknownRoot)
	r := resolution{tree: t, root: root, linkPath: linkPath, current: path.Dir(path.Join(root, linkPath))}
	err := r.expandTarget(target)
	for err == nil && len(r.Remaining) > 0 {
		err = r.resolveComponent()
	}
	end, isInside := getRelativePath(root, r.current)
	switch {
	case err == nil && isInside:
		r.End, r.IsDirectory, r.StopPath, r.Remaining = end, !r.isAtFile, "", nil
	case err == nil || errors.Is(err, ErrExternal):
		r.Err, r.StopPath, r.Remaining = ErrExternal, "", nil
	default:
		r.Err = err
	}
	return r.Chain
}

// resolution is the state of one call of ResolveLink.
type resolution struct {
	Chain
	tree           Tree
	root, linkPath string
	// current is absolute, and contains no link.
	current  string
	isAtFile bool
	hopCount int
	// aliasedPaths has, by absolute name outside the collection, the path to which it leads.
	aliasedPaths map[string]string
}

// expandTarget prepends the components of a link in the directory r.current.
func (r *resolution) expandTarget(target *pb.LinkTarget) error {
	switch target.Kind {
	case pb.LinkTargetKind_LINK_TARGET_KIND_RELATIVE:
	case pb.LinkTargetKind_LINK_TARGET_KIND_ROOTED:
		r.current = r.root
	default:
		return ErrExternal
	}
	r.hopCount++
	r.Remaining = append(strings.Split(string(target.Text), "/"), r.Remaining...)
	if len(target.RootAlias) > 0 {
		if r.aliasedPaths == nil {
			r.aliasedPaths = map[string]string{}
		}
		r.aliasedPaths[string(target.RootAlias)] = string(target.AliasedPath)
	}
	return nil
}

func (r *resolution) resolveComponent() error {
	if r.isAtFile {
		r.IsBlocked = true
		return ErrDangling
	}
	name := r.Remaining[0]
	r.Remaining = r.Remaining[1:]
	directory, isInside := getRelativePath(r.root, r.current)
	if name == ".." && isInside && directory != "" && !strings.HasPrefix(r.linkPath, directory+"/") {
		r.TraversedDirectories = append(r.TraversedDirectories, directory)
	}
	next := path.Join(r.current, name)
	if _, isAncestor := getRelativePath(next, r.root); isAncestor || name == ".." || next == r.current {
		r.current = next
		return nil
	}
	if r.StopPath, isInside = getRelativePath(r.root, next); !isInside {
		return r.skipRootAlias(next)
	}
	node, err := r.tree.GetNode(r.StopPath, r.Remaining)
	if err != nil {
		return err
	}
	if node.Type == pb.EntryType_ENTRY_TYPE_SYMLINK {
		return r.followLink(r.StopPath, node.Target)
	}
	r.current, r.isAtFile = next, !node.Type.IsDirectory()
	return nil
}

func (r *resolution) followLink(linkPath string, target *pb.LinkTarget) error {
	if r.hopCount >= MaxHopCount {
		return ErrLoop
	}
	if linkPath != r.linkPath && !slices.Contains(r.Links, linkPath) {
		r.Links = append(r.Links, linkPath)
	}
	if slices.ContainsFunc(r.Remaining, func(name string) bool { return name != "" && name != "." }) {
		r.TraversedLinks = append(r.TraversedLinks, linkPath)
	}
	if target == nil {
		return ErrUnknown
	}
	return r.expandTarget(target)
}

// skipRootAlias continues a chain that has left the collection at outsidePath, if it returns through an alias.
func (r *resolution) skipRootAlias(outsidePath string) error {
	aliasedPath, isAlias := r.aliasedPaths[outsidePath]
	for ; !isAlias; aliasedPath, isAlias = r.aliasedPaths[outsidePath] {
		if len(r.Remaining) == 0 {
			return ErrExternal
		}
		outsidePath, r.Remaining = outsidePath+"/"+r.Remaining[0], r.Remaining[1:]
	}
	if r.current = r.root; aliasedPath == "" {
		return nil
	}
	// The aliased path may have become a link that leads through the alias again.
	if r.hopCount++; r.hopCount > MaxHopCount {
		return ErrLoop
	}
	r.Remaining = append(strings.Split(aliasedPath, "/"), r.Remaining...)
	return nil
}

// getRelativePath takes two clean absolute paths, and reports whether target is at or beneath directory.
func getRelativePath(directory, target string) (string, bool) {
	if target == directory {
		return "", true
	}
	return strings.CutPrefix(target, strings.TrimSuffix(directory, "/")+"/")
}
