package client

import (
	"context"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
)

const (
	// maxLinkHopCount is the number of links after which Linux reports a loop.
	maxLinkHopCount = 40
	// maxLinkReadCount is the number of chains that are read at once.
	maxLinkReadCount = 32
)

// pinnedTree resolves the symbolic links of one collection of a project. Its paths are the project's.
type pinnedTree struct {
	collection string
	// resolveAtAgent is Catalog.ResolveLinkChain.
	resolveAtAgent func([]*pb.PinnedLink) (*pb.ResolvedLink, error)
	// textReaders is by the path of a link.
	textReaders map[string]func() (string, error)
}

// checkForeignTargets fails the files of collection outside the target to which its links lead. It reads links only
// if a file fails the check.
func (r *protectRun) checkForeignTargets(ctx context.Context, collection string, refusal error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	resolveAtAgent := func(links []*pb.PinnedLink) (*pb.ResolvedLink, error) {
		callCtx, cancelCall := context.WithTimeout(ctx, r.client.options.Timeout)
		defer cancelCall()
		request := &pb.ResolveLinkChainRequest{Project: r.target.Name, Collection: collection, Links: links}
		resolved, err := r.client.catalog.ResolveLinkChain(callCtx, request)
		if err != nil {
			cancel(err)
		}
		return resolved, context.Cause(ctx)
	}
	tree := pinnedTree{collection, resolveAtAgent, map[string]func() (string, error){}}
	var failures []FileFailure
	err := r.scanForeignFiles(ctx, collection, refusal, func(entry Entry, failure error) {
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
				links, end, err := t.resolveChain(link)
				mutex.Lock()
				defer mutex.Unlock()
				for _, traversed := range links {
					needed[traversed] = true
				}
				if end != "" {
					ends[end] = true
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

// resolveChain returns link and the links that it passes through. end is empty unless the chain ends in the collection.
func (t pinnedTree) resolveChain(link string) (links []string, end string, _ error) {
	current, components := path.Dir(link), []string{path.Base(link)}
	for len(components) > 0 {
		if components[0] == ".." && current == t.collection {
			return t.resolveExternalChain(link)
		}
		next := path.Join(current, components[0])
		components = components[1:]
		readText := t.textReaders[next]
		if readText == nil {
			current = next
			continue
		}
		links = append(links, next)
		text, err := readText()
		if text == "" || err != nil || len(links) > maxLinkHopCount {
			return links, "", err
		}
		if path.IsAbs(text) {
			return t.resolveExternalChain(link)
		}
		components = append(strings.Split(text, "/"), components...)
	}
	return links, current, nil
}

// resolveExternalChain is resolveChain for a chain that depends on where the collection's root is. The agent takes a
// link whose text it lacks for a directory, so each call adds the first such link.
func (t pinnedTree) resolveExternalChain(link string) (links []string, end string, _ error) {
	var pinned []*pb.PinnedLink
	for link != "" {
		links, end = append(links, link), ""
		text, err := t.textReaders[link]()
		if text == "" || err != nil || len(links) > maxLinkHopCount {
			return links, "", err
		}
		pinned = append(pinned, &pb.PinnedLink{Path: []byte(strings.TrimPrefix(link, t.collection+"/")), Text: []byte(text)})
		resolved, err := t.resolveAtAgent(pinned)
		if err != nil {
			return nil, "", fmt.Errorf("symbolic link %q may lead to a file that lacks a copy: %w", links[0], err)
		}
		var visited []string
		for _, directory := range resolved.TraversedDirectories {
			visited = append(visited, path.Join(t.collection, string(directory)))
		}
		if count := len(resolved.Targets); count > 0 && resolved.UnresolvedReason == "" {
			end = path.Join(t.collection, string(resolved.Targets[count-1]))
		}
		link = t.findOtherLink(append(visited, end), links)
	}
	return links, end, nil
}

// findOtherLink returns the first link at or above one of paths that is not in known, or "".
func (t pinnedTree) findOtherLink(paths, known []string) string {
	for _, visited := range paths {
		current := ""
		for name := range strings.SplitSeq(visited, "/") {
			if current = path.Join(current, name); t.textReaders[current] != nil && !slices.Contains(known, current) {
				return current
			}
		}
	}
	return ""
}
