package client

import (
	"context"
	"maps"
	"path"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/fedstore/fedstore/internal/base/names"
)

const (
	// maxLinkHopCount is the number of links after which Linux reports a loop.
	maxLinkHopCount = 40
	// maxLinkBranchCount bounds the candidates for one link. Beyond it, the link may lead anywhere in its collection.
	maxLinkBranchCount = 1024
	// maxLinkReadCount is the number of chains that are read at once.
	maxLinkReadCount = 32
)

// pinnedTree resolves the symbolic links of one collection of a project without its agent. Its paths are the project's.
type pinnedTree struct {
	collection string
	// hasPath has the items and their ancestors.
	hasPath map[string]bool
	// textReaders is by the path of a link.
	textReaders map[string]func() (string, error)
}

// checkForeignTargets fails the files of collection outside the target to which its links lead. It reads links only
// if a file fails the check.
func (r *protectRun) checkForeignTargets(ctx context.Context, collection string, refusal error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	tree := pinnedTree{collection, map[string]bool{}, map[string]func() (string, error){}}
	var failures []FileFailure
	err := r.scanForeignFiles(ctx, collection, refusal, func(entry Entry, failure error) {
		for ancestor := range names.WalkAncestors([]byte(entry.Path)) {
			tree.hasPath[string(ancestor)] = true
		}
		if entry.Type == TypeSymlink {
			tree.textReaders[entry.Path] = sync.OnceValues(func() (string, error) {
				if entry.Withdrawn || !entry.Durable {
					return "", nil // A link without a copy fails by itself.
				}
				text, err := r.client.engine.ReadCurrentLinkText(ctx, r.target.Name, []byte(entry.Path))
				if err != nil {
					cancel(err)
				}
				return string(text), context.Cause(ctx)
			})
		}
		if failure != nil && !names.IsWithin([]byte(entry.Path), []byte(r.target.Path)) {
			failures = append(failures, FileFailure{Path: entry.Path, Err: failure})
		}
	})
	if err != nil || len(failures) == 0 {
		return err
	}
	needed, err := tree.findNeededPaths(r.target.Path)
	for _, failure := range failures {
		if needed.coversPath(failure.Path) {
			r.failures.addFailure([]byte(failure.Path), failure.Err)
		}
	}
	return err
}

// subtreeSet is a set of paths, each with everything beneath it.
type subtreeSet map[string]bool

func (s subtreeSet) coversPath(itemPath string) bool {
	for ancestor := range names.WalkAncestors([]byte(itemPath)) {
		if s[string(ancestor)] {
			return true
		}
	}
	return false
}

// findNeededPaths returns root, the chains of its links, and those of the links in the directories at their ends.
func (t pinnedTree) findNeededPaths(root string) (subtreeSet, error) {
	var mutex sync.Mutex
	needed, ends, unresolved := subtreeSet{}, subtreeSet{root: true}, slices.Collect(maps.Keys(t.textReaders))
	for len(ends) > 0 {
		current := ends
		maps.Copy(needed, current)
		ends = subtreeSet{}
		var reads errgroup.Group
		reads.SetLimit(maxLinkReadCount)
		unresolved = slices.DeleteFunc(unresolved, func(link string) bool {
			if !current.coversPath(link) {
				return false
			}
			reads.Go(func() error {
				links, targets, err := t.resolveChain(link)
				mutex.Lock()
				defer mutex.Unlock()
				for _, traversed := range links {
					needed[traversed] = true
				}
				for _, target := range targets {
					ends[target] = true
				}
				return err
			})
			return true
		})
		if err := reads.Wait(); err != nil {
			return nil, err
		}
	}
	return needed, nil
}

// linkBranch is one way to resolve a link: components remain to be resolved from the directory current.
type linkBranch struct {
	current    string
	components []string
	hopCount   int
}

// resolveChain returns link, the links that it may pass through, and the paths of the collection where it may end.
func (t pinnedTree) resolveChain(link string) (links, ends []string, _ error) {
	branches := []linkBranch{{current: path.Dir(link), components: []string{path.Base(link)}}}
nextBranch:
	for index := 0; index < len(branches); index++ {
		if index == maxLinkBranchCount {
			return links, []string{t.collection}, nil
		}
		current, components, hopCount := branches[index].current, branches[index].components, branches[index].hopCount
		for len(components) > 0 {
			if components[0] == "/" || components[0] == ".." && current == t.collection {
				for _, suffix := range t.listInternalSuffixes(components) {
					branches = append(branches, linkBranch{t.collection, suffix, hopCount})
				}
				continue nextBranch
			}
			next := path.Join(current, components[0])
			components = components[1:]
			readText := t.textReaders[next]
			if readText == nil {
				current = next
				continue
			}
			links, hopCount = append(links, next), hopCount+1
			text, err := readText()
			if err != nil {
				return nil, nil, err
			}
			if text == "" || hopCount > maxLinkHopCount {
				continue nextBranch
			}
			components = append(strings.Split(text, "/"), components...)
			if path.IsAbs(text) {
				components[0] = "/"
			}
		}
		ends = append(ends, current)
	}
	return links, ends, nil
}

// listInternalSuffixes returns each suffix of components that leads from the collection's root to an item, and the empty
// one after the collection's name. Only the owner knows where that root is, so any of them may be within it.
func (t pinnedTree) listInternalSuffixes(components []string) (suffixes [][]string) {
	components = strings.Split(path.Join("/", path.Join(components...)), "/")[1:]
	if components[len(components)-1] == t.collection {
		return [][]string{nil}
	}
	for ; len(components) > 0 && components[0] != ""; components = components[1:] {
		current := t.collection
		for index, name := range components {
			current = path.Join(current, name)
			if !t.hasPath[current] {
				break
			}
			if t.textReaders[current] != nil || index == len(components)-1 {
				suffixes = append(suffixes, components)
				break
			}
		}
	}
	return suffixes
}
