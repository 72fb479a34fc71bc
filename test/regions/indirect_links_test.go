package regions

import (
	"os"
	"path/filepath"
	"strings"

	"github.com/stretchr/testify/require"
)

// setLink creates or replaces the symbolic link at path in directory.
func (f fixture) setLink(directory, path, text string) {
	require.NoError(f, os.RemoveAll(filepath.Join(directory, path)))
	require.NoError(f, os.Symlink(text, filepath.Join(directory, path)))
}

func testTargetSavedAlone(f fixture) {
	directory := f.publishFiles("alone", "n/a", "e/a", "d/a", "objects/direct", "objects/indirect", "objects/public", "item")
	f.requireExit(0, "protect", "alone:n", "--region", "north")
	f.requireExit(0, "protect", "alone:e", "--region", "east")
	f.setLink(directory, "n/direct", "../objects/direct")
	f.setLink(directory, "n/directory", "../d")
	f.setLink(directory, "d/indirect", "../objects/indirect")
	f.setLink(directory, "n/item", "../item")
	f.setLink(directory, "n/conflict", "../e/a")
	f.requireExit(0, "protect", "alone:objects")
	f.requireRegion("north", "alone:objects/direct", "alone:objects/indirect")
	f.requireRegion("valley", "alone:objects/public")

	f.requireExit(0, "project", "create", "linkless")
	f.requireExit(0, "project", "add", "linkless", "alone:item")
	f.requireExit(0, "protect", "linkless:")
	f.requireRegion("north", "alone:item")

	f.publishFiles("alone", "e/new")
	f.setLink(directory, "n/conflict", "../e/new")
	require.Contains(f, f.requireExit(6, "protect", "alone:e"), "n/conflict")
	f.requireRegion("", "alone:e/new")
}

func testReplacedParent(f fixture) {
	for name, path := range map[string]string{"whole": "", "part": "moved"} {
		name = "relinked-" + name
		directory := f.publishFiles(name, "data/sets/n/a")
		f.requireExit(0, "protect", name+":data/sets/n", "--region", "north")
		require.NoError(f, os.RemoveAll(filepath.Join(directory, "data")))
		f.federation.WriteFiles(f.T, name, map[string][]byte{"moved/v2/n/new": {1}, "moved/v2/public": {2}, "moved/object": {3}})
		f.setLink(directory, "data", "moved")
		f.setLink(directory, "moved/sets", "v2")
		f.setLink(directory, "moved/v2/n/link", "../../object")
		f.requireExit(0, "protect", name+":"+path)
		f.requireRegion("north", name+":moved/v2/n/new", name+":moved/object")
		f.requireRegion("valley", name+":moved/v2/public")
	}
}

func testAbsentTarget(f fixture) {
	directory := f.publishFiles("dangling", "n/a")
	f.setLink(directory, "n/link", "../objects/later")
	f.setLink(directory, "n/overlong", "../"+strings.Repeat("x", 4090))
	f.requireExit(0, "protect", "dangling:n", "--region", "north")
	require.NoError(f, os.Remove(filepath.Join(directory, "n/link")))
	f.publishFiles("dangling", "objects/later", "objects/public")
	f.requireExit(0, "protect", "dangling:objects")
	f.requireRegion("north", "dangling:objects/later")
	f.requireRegion("valley", "dangling:objects/public")
}

func testAbsentTargetOfNamedLink(f fixture) {
	directory := f.publishFiles("unborn", "n/a", "v1/public")
	textByLink := map[string]string{"named": "o/named", "pinned": "o/pinned", "n/chained": "../current/chained", "current": "v1"}
	for link, text := range textByLink {
		f.setLink(directory, link, text)
	}
	f.requireExit(0, "project", "create", "expecting")
	f.requireExit(0, "project", "add", "expecting", "unborn:pinned")
	for _, target := range []string{"expecting:", "unborn:named", "unborn:n"} {
		f.requireExit(0, "protect", target, "--region", "north")
	}
	for link := range textByLink {
		require.NoError(f, os.Remove(filepath.Join(directory, link)))
	}
	f.publishFiles("unborn", "o/named", "o/pinned", "o/public", "v1/chained")
	f.requireExit(0, "protect", "unborn:")
	f.requireRegion("north", "unborn:o/named", "unborn:o/pinned", "unborn:v1/chained")
	f.requireRegion("valley", "unborn:o/public", "unborn:v1/public")

	f.setLink(directory, "data", "v1")
	f.requireExit(0, "protect", "unborn:")
	require.NoError(f, os.Remove(filepath.Join(directory, "data")))
	// "data" becomes a directory, so a new link through it has never led to v1.
	f.publishFiles("unborn", "data/table")
	f.setLink(directory, "later", "data/table")
	f.requireExit(0, "project", "create", "replacing")
	f.requireExit(0, "project", "add", "replacing", "unborn:later", "unborn:data")
	f.requireExit(0, "protect", "replacing:", "--region", "north")
	f.publishFiles("unborn", "v1/table")
	f.requireExit(0, "protect", "unborn:v1/table")
	f.requireRegion("valley", "unborn:v1/table")
}

func testFormerTargets(f fixture) {
	directory := f.publishFiles("former", "n/a", "o/first", "o/second", "o/deleted", "v1/a", "v1/public", "v2/a")
	f.setLink(directory, "current", "v1")
	f.setLink(directory, "n/changed", "../o/first")
	f.setLink(directory, "n/dangling", "../o/deleted")
	f.setLink(directory, "n/chain", "../current/a")
	f.requireExit(0, "protect", "former:")
	f.setLink(directory, "current", "v2")
	f.setLink(directory, "n/changed", "../o/second")
	require.NoError(f, os.Remove(filepath.Join(directory, "o/deleted")))
	f.requireExit(0, "protect", "former:n", "--region", "north")
	f.requireStoredInRegion("north", "former", "o/first", []byte("former:o/first"))
	f.requireRegion("north", "former:o/second", "former:v1/a", "former:v2/a")
	f.requireRegion("valley", "former:v1/public")
	versions := f.federation.RunAsUser(f.T, ownerSite, "ls", "former:o/deleted", "--versions", "--json")
	require.Contains(f, string(versions.Stdout), `"region":"north"`)

	f.publishFiles("former", "p/first", "p/second")
	f.setLink(directory, "pinned", "p/first")
	f.requireExit(0, "protect", "former:pinned")
	f.setLink(directory, "pinned", "p/second")
	f.requireExit(0, "project", "create", "versioned")
	f.requireExit(0, "project", "add", "versioned", "former:pinned", "--links", "content")
	f.requireExit(0, "protect", "versioned:former/pinned", "--region", "north")
	f.requireRegion("north", "former:p/first", "former:p/second")
}

func testPinnedLinkFailsAlone(f fixture) {
	directory := f.publishFiles("retargeted", "n/a", "v1/object", "v2/object", "public")
	f.requireExit(0, "protect", "retargeted:n", "--region", "north")
	f.setLink(directory, "current", "v1")
	f.setLink(directory, "n/link", "../current/object")
	f.requireExit(0, "project", "create", "resolved")
	f.requireExit(0, "project", "add", "resolved", "retargeted:")
	f.setLink(directory, "current", "v2")
	require.NoError(f, os.Remove(filepath.Join(directory, "n/link")))
	require.NotContains(f, f.requireExit(5, "protect", "resolved:"), "may be the target")
	f.requireRegion("north", "retargeted:v1/object")
	f.requireRegion("valley", "retargeted:v2/object", "retargeted:public")
}

func testTraversalRule(f fixture) {
	// A chain that leaves the collection gives "current" the rule that release cbb6760 gave it for n/codebook.
	directory := f.publishFiles("traversal", "n/a", "v1/codebook", "v2/codebook", "v2/public")
	f.setLink(directory, "current", "../outside")
	f.setLink(directory, "n/codebook", "../current")
	f.requireExit(0, "protect", "traversal:n", "--region", "north")
	f.requireExit(0, "protect", "traversal:v1/codebook", "--region", "north")
	f.setLink(directory, "n/codebook", "../current/codebook")
	f.setLink(directory, "current", "v1")

	f.publishFiles("traversal", "v1/alone", "v1/public")
	f.requireExit(0, "protect", "traversal:v1/alone")
	f.requireExit(0, "protect", "traversal:current")
	f.setLink(directory, "current", "absent")
	f.requireExit(0, "protect", "traversal:")
	f.setLink(directory, "current", "v2")
	f.requireExit(0, "protect", "traversal:")
	f.requireRegion("valley", "traversal:v1/alone", "traversal:v1/public", "traversal:v2/public")
	f.requireRegion("north", "traversal:v2/codebook")
}

func testUntraversedLinkRule(f fixture) {
	// As in testTraversalRule, these are the rules of a project that release cbb6760 narrowed.
	directory := f.publishFiles("untraversed", "n/a", "v1/a")
	f.setLink(directory, "current", "../outside")
	f.setLink(directory, "n/link", "../current")
	f.requireExit(0, "protect", "untraversed:n", "--region", "north")
	f.requireExit(0, "protect", "untraversed:v1/a", "--region", "north")
	require.NoError(f, os.Remove(filepath.Join(directory, "n/link")))
	f.setLink(directory, "current", "v1")
	f.publishFiles("untraversed", "v1/new")
	f.requireExit(0, "protect", "untraversed:current")
	f.requireRegion("north", "untraversed:v1/new")
}

func testProjectChainLink(f fixture) {
	directory := f.publishFiles("aliased", "v0/raw", "v1/figure", "v1/raw")
	f.setLink(directory, "latest", "v0")
	f.requireExit(0, "protect", "aliased:")
	f.setLink(directory, "latest", "v1")
	f.setLink(directory, "figure", "middle")
	f.setLink(directory, "middle", "latest/figure")
	f.requireExit(0, "protect", "aliased:")
	f.requireExit(0, "project", "create", "figures")
	f.requireExit(0, "project", "add", "figures", "aliased:figure", "--links", "content")
	f.requireExit(0, "protect", "figures:", "--region", "north")
	f.requireRegion("north", "aliased:figure", "aliased:middle", "aliased:v1/figure")
	f.requireRegion("valley", "aliased:v0/raw", "aliased:v1/raw")

	f.requireExit(0, "project", "create", "saved-figures")
	f.requireExit(0, "project", "add", "saved-figures", "aliased:figure", "--links", "content", "--snapshot", "2")
	f.requireExit(0, "protect", "saved-figures:", "--region", "north")
	f.requireRegion("valley", "aliased:v0/raw", "aliased:v1/raw")
}

func testProjectReplacedLink(f fixture) {
	directory := f.publishFiles("unlocked", "object")
	f.setLink(directory, "scan", "object")
	f.requireExit(0, "protect", "unlocked:")
	require.NoError(f, os.Remove(filepath.Join(directory, "scan")))
	f.publishFiles("unlocked", "scan")
	f.requireExit(0, "project", "create", "scans")
	f.requireExit(0, "project", "add", "scans", "unlocked:scan")
	f.requireExit(0, "protect", "scans:", "--region", "north")
	f.requireRegion("north", "unlocked:object")
}

func testParentOfLinkTarget(f fixture) {
	directory := f.publishFiles("lexical", "n/a", "runs/r1/a", "runs/shared", "shared")
	f.setLink(directory, "latest", "runs/r1")
	f.setLink(directory, "n/link", "../latest/../shared")
	f.requireExit(0, "protect", "lexical:shared", "--region", "east")
	f.requireExit(0, "protect", "lexical:n", "--region", "north")
	f.requireRegion("north", "lexical:runs/shared")
}

func testPinnedLinkOutsidePath(f fixture) {
	directory := f.publishFiles("outside", "n/a", "o/first", "o/public")
	f.requireExit(0, "protect", "outside:n", "--region", "north")
	f.setLink(directory, "n/link", "../o/first")
	f.requireExit(0, "project", "create", "subtree")
	f.requireExit(0, "project", "add", "subtree", "outside:")
	f.setLink(directory, "n/link", "a")
	f.requireExit(0, "protect", "subtree:outside/o")
	f.requireRegion("north", "outside:o/first")
	f.requireRegion("valley", "outside:o/public")
}
