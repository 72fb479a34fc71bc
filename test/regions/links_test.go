package regions

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

func testLinkTargets(f fixture) {
	directory := f.publishFiles("annex", "n/readme", "e/readme", "objects/unlinked")
	addLink := func(path, object string) {
		f.federation.WriteFiles(f.T, "annex", map[string][]byte{"objects/" + object: []byte(object)})
		require.NoError(f, os.Symlink("../objects/"+object, filepath.Join(directory, path)))
	}
	for i := range 600 {
		addLink(fmt.Sprint("n/", i), fmt.Sprint(i))
	}
	f.requireExit(0, "protect", "annex:n", "--region", "north")
	f.requireRegion("north", "annex:objects/0", "annex:objects/99")

	addLink("n/second", "second")
	f.requireExit(0, "protect", "annex:n")
	f.requireStoredInRegion("north", "annex", "objects/second", []byte("second"))

	// The scan reaches the directory and its link by their own paths too.
	require.NoError(f, os.Mkdir(filepath.Join(directory, "directory"), 0o755))
	require.NoError(f, os.Symlink("../directory", filepath.Join(directory, "n", "directory")))
	addLink("directory/third", "third")
	f.requireExit(0, "protect", "annex:")
	f.requireStoredInRegion("north", "annex", "objects/third", []byte("third"))
	f.requireRegion("valley", "annex:objects/unlinked")

	// A target of links in unrelated regions fails alone.
	f.requireExit(0, "protect", "annex:e", "--region", "east")
	addLink("e/second", "second")
	addLink("e/fourth", "fourth")
	require.Contains(f, f.requireExit(6, "protect", "annex:"), "objects/second")
	f.requireRegion("east", "annex:objects/fourth")
}

func testRefusedLinkTarget(f fixture) {
	directory := f.publishFiles("refused-link", "d/a", "target")
	f.requireExit(0, "protect", "refused-link:target", "--region", "east")
	require.NoError(f, os.Symlink("../target", filepath.Join(directory, "d", "link")))
	f.requireExit(6, "protect", "refused-link:d", "--region", "north")
	f.publishFiles("refused-link", "d/b")
	f.requireExit(0, "protect", "refused-link:")
	f.requireRegion("valley", "refused-link:d/b")
}

func testUnpublishedCollection(f fixture) {
	f.publishFiles("unpublished", "a")
	f.requireExit(0, "protect", "unpublished:")
	f.requireExit(0, "unpublish", "unpublished")
	stripes := f.listStripes()
	f.requireExit(3, "protect", "unpublished:", "--region", "north")
	actual := f.listStripes()
	require.Equal(f, stripes[len(stripes)-1].ID, actual[len(actual)-1].ID)
}

func testLinkToDirectory(f fixture) {
	directory := f.publishFiles("linked", "n/a", "mixed/e/a", "mixed/old")
	f.requireExit(0, "protect", "linked:n", "--region", "north")
	f.requireExit(0, "protect", "linked:mixed/e", "--region", "east")
	require.NoError(f, os.Symlink("..", filepath.Join(directory, "n", "root")))
	f.requireExit(0, "protect", "linked:")
	f.requireRegion("valley", "linked:mixed/old")

	require.NoError(f, os.Symlink("../mixed", filepath.Join(directory, "n", "link")))
	f.publishFiles("linked", "mixed/new", "public")
	require.Contains(f, f.requireExit(6, "protect", "linked:"), "n/link")
	snapshots := simtest.DecodeLines[struct{ ID uint64 }](f.T,
		f.federation.RunAsUser(f.T, ownerSite, "snapshot", "list", "linked", "--json"))
	for _, path := range []string{"n/a", "mixed/e/a", "mixed/old", "public"} {
		f.requireExit(0, "cat", "linked:"+path, "--snapshot", fmt.Sprint(snapshots[len(snapshots)-1].ID))
	}
	f.requireRegion("", "linked:mixed/new")
}

func testTraversedLink(f fixture) {
	directory := f.publishFiles("alias", "n/a", "e/a", "v2/north", "v2/east", "v2/public")
	for path, text := range map[string]string{"current": "v2", "n/link": "../current/north", "e/link": "../current/east"} {
		require.NoError(f, os.Symlink(text, filepath.Join(directory, path)))
	}
	f.requireExit(0, "protect", "alias:n", "--region", "north")
	f.requireExit(0, "protect", "alias:e", "--region", "east")
	f.requireExit(0, "protect", "alias:")
	f.requireRegion("north", "alias:v2/north")
	f.requireRegion("east", "alias:v2/east")
	f.requireRegion("valley", "alias:v2/public")
}

func testProjectLinkTargets(f fixture) {
	directory := f.publishFiles("pinned", "n/a", "objects/linked", "public")
	f.requireExit(0, "protect", "pinned:n", "--region", "north")
	require.NoError(f, os.Symlink("../objects/linked", filepath.Join(directory, "n", "link")))
	f.publishFiles("pinned")
	f.requireExit(0, "project", "create", "pinning")
	f.requireExit(0, "project", "add", "pinning", "pinned:")
	f.requireExit(0, "protect", "pinning:")
	f.requireRegion("north", "pinned:objects/linked")
	f.requireRegion("valley", "pinned:public")
}

func testChangedPinnedLink(f fixture) {
	directory := f.publishFiles("changed", "n/a", "v1/object", "v1/public", "v2/object")
	f.requireExit(0, "protect", "changed:n", "--region", "north")
	linkPath, aliasPath := filepath.Join(directory, "n", "link"), filepath.Join(directory, "current")
	require.NoError(f, errors.Join(os.Symlink("../current/object", linkPath), os.Symlink("v1", aliasPath)))
	f.publishFiles("changed", "n/new")
	f.requireExit(0, "project", "create", "outdated")
	f.requireExit(0, "project", "add", "outdated", "changed:n", "changed:current", "changed:v1",
		"--links", "keep", "--no-scan")
	for _, changeLink := range []func() error{
		func() error { return errors.Join(os.Remove(aliasPath), os.Symlink("v2", aliasPath)) },
		func() error { return errors.Join(os.Remove(linkPath), os.Symlink("../v2/object", linkPath)) },
		func() error { return os.Remove(linkPath) },
	} {
		require.NoError(f, changeLink())
		f.deleteStatCache()
		message := f.requireExit(5, "protect", "outdated:")
		f.requireStoredInRegion("north", "changed", "v1/object", []byte("changed:v1/object"))
		require.NotContains(f, message, "may be the target")
		f.requireRegion("valley", "changed:v1/public")
		f.requireRegion("north", "changed:n/new")
	}
}

func testRedirectedLink(f fixture) {
	linkPath := filepath.Join(f.publishFiles("redirected", "v1/object", "v2/object"), "current")
	require.NoError(f, os.Symlink("v1", linkPath))
	f.requireExit(0, "protect", "redirected:current", "--region", "north")
	require.NoError(f, errors.Join(os.Remove(linkPath), os.Symlink("v2", linkPath)))
	f.requireExit(0, "protect", "redirected:")
	f.requireRegion("north", "redirected:v1/object", "redirected:v2/object")
}
