package regions

import (
	"fmt"
	"os"
	"path/filepath"

	"github.com/stretchr/testify/require"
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
