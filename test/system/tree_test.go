package system

import (
	"cmp"
	"encoding/hex"
	"fmt"
	"maps"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"github.com/stretchr/testify/require"
	"lukechampine.com/blake3"

	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

// tree maps a path to its content: "fileN", or linkPrefix and the text of a symbolic link.
type tree map[string]string

const linkPrefix = "->"

// otherRegionDirectory may be restricted to otherRegion. Few edits duplicate its content or link to it.
const (
	otherRegionDirectory = "e"
	otherRegionLink      = linkPrefix + "../e/f1"
)

// variablePath is a link or a directory.
const variablePath = "current"

// fileVersion identifies a durable copy.
type fileVersion struct{ collection, path, content string }

var (
	collections = []string{"survey", "images"}
	// Every tree has these directories, and some of these files and links.
	directories = []string{"a", "b", "c", otherRegionDirectory}
	filePaths   = []string{"a/f1", "a/f2", "b/f1", "b/f2", "c/f1", "c/f2", otherRegionDirectory + "/f1"}
	linkPaths   = []string{"a/l1", "a/l2", "b/l1", variablePath}
	nestedPaths = []string{variablePath + "/f1", variablePath + "/f2"}
	leafPaths   = slices.Concat(filePaths, linkPaths, nestedPaths)
	// linkTexts has chains, directories, a path through a link, a cycle, an ancestor, and dangling and external targets.
	linkTexts = map[string][]string{
		"a/l1":       {"../b/f1", "../b/l1", "../b/f2", "../c/f1", "../current/f1", "f1"},
		"a/l2":       {"../b/f1", "../b/l1", "./../c/", "../current/f2", "..", "../absent", "/external"},
		"b/l1":       {"../c/f1", "../c/f2", "f2", "../a/l1"},
		variablePath: {"b", "c"},
	}
)

func init() {
	registerAction("edit", 4, func(w *world) *operation {
		w.editTree(w.chooseCollection())
		return nil
	})
}

func isWithin(leaf, subtree string) bool {
	return subtree == "" || leaf == subtree || strings.HasPrefix(leaf, subtree+"/")
}

func listLeaves(subtree string) []string {
	return slices.DeleteFunc(slices.Clone(leafPaths), func(leaf string) bool { return !isWithin(leaf, subtree) })
}

// choosePath returns the root, a directory, a file or a link.
func (w *world) choosePath() string {
	return chooseOne(w, "", "a", chooseOne(w, directories...), chooseOne(w, linkPaths...), chooseOne(w, leafPaths...))
}

// chooseOverlappingPath returns subtree, or a path above or beneath it.
func (w *world) chooseOverlappingPath(subtree string) string {
	return chooseOne(w, subtree, subtree, strings.Split(subtree, "/")[0], chooseOne(w, listLeaves(subtree)...))
}

// getBytes returns the bytes of a file, or the text of a link.
func getBytes(content string) []byte {
	if text, isLink := strings.CutPrefix(content, linkPrefix); isLink {
		return []byte(text)
	}
	var id int
	_, _ = fmt.Sscanf(content, "file%d", &id)
	sizes := []int{0, 100, 5000, 30, 70_000, 1000, 300_000}
	return append([]byte(content+"\n"), simtest.GenerateBytes(byte(id), sizes[id%len(sizes)])...)
}

var hashesByContent = map[string]string{}

// findContent returns the content with hash, or hash if no tree has had it.
func findContent(hash string) string {
	for content, candidate := range hashesByContent {
		if candidate == hash {
			return content
		}
	}
	return hash
}

func computeHash(data []byte) string {
	sum := blake3.Sum256(data)
	return hex.EncodeToString(sum[:])
}

// readTree returns the files and links that a fetch has written to directory.
func readTree(directory string) tree {
	found := tree{}
	for _, leaf := range leafPaths {
		if found[path.Dir(leaf)] != "" {
			continue // It is beneath a link.
		}
		if text, err := os.Readlink(filepath.Join(directory, leaf)); err == nil {
			found[leaf] = linkPrefix + text
		} else if data, err := os.ReadFile(filepath.Join(directory, leaf)); err == nil {
			found[leaf] = findContent(computeHash(data))
		}
	}
	return found
}

func (w *world) getRoot(collection string) string { return filepath.Join(w.PublishRoot, collection) }

// writeLeaf replaces a file or link, or deletes it if content is empty.
func (w *world) writeLeaf(collection, leaf, content string) {
	w.recordEvent("  %s:%s = %q", collection, leaf, content)
	target, temporary := filepath.Join(w.getRoot(collection), leaf), filepath.Join(w.PublishRoot, "temporary")
	if slices.Contains(nestedPaths, leaf) && w.trees[collection][variablePath] != "" {
		w.writeLeaf(collection, variablePath, "")
	}
	if content == "" || leaf == variablePath {
		maps.DeleteFunc(w.trees[collection], func(other, _ string) bool { return isWithin(other, leaf) })
		if require.NoError(w.t, os.RemoveAll(target)); content == "" {
			w.deletedLeaves[collection] = append(w.deletedLeaves[collection], fileVersion{collection, leaf, ""})
			return
		}
	}
	require.NoError(w.t, os.MkdirAll(filepath.Dir(target), 0o755))
	if text, isLink := strings.CutPrefix(content, linkPrefix); isLink {
		require.NoError(w.t, os.Symlink(text, temporary))
	} else {
		require.NoError(w.t, os.WriteFile(temporary, getBytes(content), 0o644))
	}
	require.NoError(w.t, os.Rename(temporary, target))
	w.trees[collection][leaf], hashesByContent[content] = content, computeHash(getBytes(content))
	w.pastVersions[fileVersion{collection, leaf, content}] = true
}

func (w *world) createTree(collection string) {
	w.trees[collection] = tree{}
	for _, directory := range directories {
		require.NoError(w.t, os.MkdirAll(filepath.Join(w.getRoot(collection), directory), 0o755))
	}
	for _, leaf := range filePaths {
		w.writeLeaf(collection, leaf, fmt.Sprint("file", w.allocateID()))
	}
	for _, leaf := range linkPaths {
		w.writeLeaf(collection, leaf, linkPrefix+linkTexts[leaf][w.allocateID()%2])
	}
}

// chooseLinkOrTarget returns the path of a link, or a path that it needs.
func (w *world) chooseLinkOrTarget(collection string) string {
	link := chooseOne(w, linkPaths...)
	return chooseOne(w, link, cmp.Or(chooseOne(w, w.trees[collection].findClosure([]string{link})...), link))
}

// editTree rewrites, duplicates, reverts, redirects or deletes one path.
func (w *world) editTree(collection string) {
	leaf, content := chooseOne(w, chooseOne(w, leafPaths...), w.chooseLinkOrTarget(collection)), fmt.Sprint("file", w.allocateID())
	switch {
	case slices.Contains(nestedPaths, leaf):
		if w.drawChance(40) {
			return
		}
	case w.drawChance(15) && len(w.trees[collection]) > len(slices.Concat(filePaths, linkPaths))*3/4 && !strings.HasSuffix(leaf, "/f1"):
		// The agent takes an empty directory for a missing mount.
		content = ""
	case strings.HasPrefix(leaf, "a/l") && w.drawChance(6):
		content = otherRegionLink
	case linkTexts[leaf] != nil && (leaf == variablePath || w.drawChance(85)):
		content = linkPrefix + chooseOne(w, linkTexts[leaf]...)
	case w.drawChance(15):
		content = cmp.Or(w.trees[collection][chooseOne(w, filePaths...)], content)
	case w.drawChance(10):
		earlier := listContents(w.listPastVersions(collection, leaf), leaf)
		slices.Sort(earlier)
		content = cmp.Or(chooseOne(w, earlier...), content)
	}
	w.writeLeaf(collection, leaf, content)
}

// editTreeRandomly makes up to two edits.
func (w *world) editTreeRandomly(collection string) {
	for range w.random.IntN(3) {
		w.editTree(collection)
	}
}

func (t tree) isLink(leaf string) bool { return strings.HasPrefix(t[leaf], linkPrefix) }

// isLeaf reports whether subtree is no directory of t.
func (t tree) isLeaf(subtree string) bool {
	return slices.Contains(leafPaths, subtree) && (subtree != variablePath || t[nestedPaths[0]]+t[nestedPaths[1]] == "")
}

// listLinkTrees returns each combination of the versions of the links.
func listLinkTrees(versions []fileVersion) []tree {
	trees := []tree{{}}
	for _, link := range linkPaths {
		var extended []tree
		for _, content := range listContents(versions, link) {
			for _, links := range trees {
				extended = append(extended, maps.Clone(links))
				extended[len(extended)-1][link] = content
			}
		}
		if len(extended) > 0 {
			trees = extended
		}
	}
	return trees
}

// addLaterRun lets a fault overtake o with the result of build, which runs after a file of subtree has been rewritten.
func (w *world) addLaterRun(o *operation, collection, subtree string, build func() *operation) {
	leaves := slices.DeleteFunc(listLeaves(subtree), func(leaf string) bool { return !slices.Contains(filePaths, leaf) })
	if len(leaves) == 0 {
		return
	}
	o.buildLaterRun = func() *operation {
		later, content := build(), fmt.Sprint("file", w.allocateID())
		o.changedLeaf = chooseOne(w, leaves...)
		later.prepare = func() { w.writeLeaf(collection, o.changedLeaf, content) }
		return later
	}
}

// resolveLink returns the links through which link leads, and the leaves at its end, which may be absent. It is
// independent of the product's resolver.
func (t tree) resolveLink(link string) (chain, targets []string) {
	current := link
	for range leafPaths {
		// Only the whole path or its first component can be a link.
		next, rest := current, ""
		if first, remainder, _ := strings.Cut(current, "/"); slices.Contains(linkPaths, first) {
			next, rest = first, remainder
		}
		text, isLink := strings.CutPrefix(t[next], linkPrefix)
		if !isLink {
			return chain, listLeaves(current)
		}
		if chain = append(chain, next); path.IsAbs(text) {
			break
		}
		current = strings.TrimPrefix(path.Join(path.Dir(next), text, rest), ".")
	}
	return chain, nil
}

// findClosure returns the leaves that the links among roots need, also through the links in their targets.
func (t tree) findClosure(roots []string) (closure []string) {
	queue := slices.Clone(roots)
	for index := 0; index < len(queue); index++ {
		if !t.isLink(queue[index]) {
			continue
		}
		chain, targets := t.resolveLink(queue[index])
		if closure = slices.Concat(closure, chain[1:], targets); len(targets) == 1 && slices.Contains(nestedPaths, targets[0]) {
			closure = append(closure, variablePath) // A scan of the target also finds that its parent is no link.
		}
		queue = append(queue, slices.DeleteFunc(targets, func(leaf string) bool { return slices.Contains(queue, leaf) })...)
	}
	slices.Sort(closure)
	return slices.Compact(closure)
}

// listRegionTargets returns the paths, absent ones included, to which the links among roots pass a requested region.
func (t tree) listRegionTargets(roots []string) (restricted []string) {
	queue := slices.Clone(roots)
	for index := 0; index < len(queue); index++ {
		if _, targets := t.resolveLink(queue[index]); t.isLink(queue[index]) && len(targets) < len(leafPaths) {
			restricted = append(restricted, targets...)
			queue = append(queue, slices.DeleteFunc(targets, func(leaf string) bool { return slices.Contains(queue, leaf) })...)
		}
	}
	return restricted
}

// listResolvedLinks returns the links among roots that do not dangle, leave the tree or lead to its root.
func (t tree) listResolvedLinks(roots []string) []string {
	return slices.DeleteFunc(slices.Clone(roots), func(root string) bool {
		_, targets := t.resolveLink(root)
		return !t.isLink(root) || len(targets) == len(leafPaths) || !slices.ContainsFunc(targets, func(leaf string) bool { return t[leaf] != "" && t[leaf] != unknown })
	})
}
