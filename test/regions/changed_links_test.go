package regions

import (
	"fmt"
	"os"
	"path/filepath"

	"github.com/stretchr/testify/require"
)

// testChangedCachedLinks makes the changes of testChangedPinnedLink and testChangedSavedLink with an intact stat cache.
func testChangedCachedLinks(f fixture) {
	for i, change := range []struct {
		path, target string // The link at path is removed if target is empty.
		isAliasSaved bool
	}{{"current", "v2", false}, {"n/link", "../v2/object", false}, {"n/link", "", false}, {"current", "v2", true}} {
		name, project := fmt.Sprint("cached", i), fmt.Sprint("cached-project", i)
		directory := f.publishFiles(name, "n/a", "v1/a", "v2/object")
		f.setLink(directory, "current", "v1")
		f.requireExit(0, "protect", name+":n", "--region", "north")
		if change.isAliasSaved {
			f.requireExit(0, "protect", name+":")
		}
		f.setLink(directory, "n/link", "../current/object")
		f.publishFiles(name, "v1/object")
		f.requireExit(0, "project", "create", project)
		f.requireExit(0, "project", "add", project, name+":n", "--links", "content")
		if change.target == "" {
			require.NoError(f, os.Remove(filepath.Join(directory, change.path)))
		} else {
			f.setLink(directory, change.path, change.target)
		}
		expectedCode := 5 // The pinned version of the link has no copy.
		if change.isAliasSaved {
			expectedCode = 0
		}
		f.requireExit(expectedCode, "protect", project+":")
		f.requireStoredInRegion("north", name, "v1/object", []byte(name+":v1/object"))
	}
}

func testPinnedLinkAtParent(f fixture) {
	directory := f.publishFiles("repinned", "data/n/a")
	f.requireExit(0, "protect", "repinned:data/n", "--region", "north")
	require.NoError(f, os.RemoveAll(filepath.Join(directory, "data")))
	f.federation.WriteFiles(f.T, "repinned", map[string][]byte{"run1/n/new": {1}, "run2/public": {2}})
	f.setLink(directory, "data", "run1")
	f.requireExit(0, "project", "create", "repinning")
	f.requireExit(0, "project", "add", "repinning", "repinned:data", "--links", "content")
	f.setLink(directory, "data", "run2")
	f.requireExit(0, "protect", "repinning:repinned/run1")
	f.requireRegion("north", "repinned:run1/n/new")
}

func testNarrowingBeneathLink(f fixture) {
	directory := f.publishFiles("mistyped", "run1/n/a")
	f.setLink(directory, "current", "run1")
	f.setLink(directory, "dangling", "absent")
	f.requireExit(3, "protect", "mistyped:current/n", "--region", "north")
	f.requireExit(3, "protect", "mistyped:dangling/d/n", "--region", "north")
	f.requireExit(0, "protect", "mistyped:")
	f.requireRegion("valley", "mistyped:run1/n/a")

	// A path with a copy gets its rule.
	require.NoError(f, os.Rename(filepath.Join(directory, "run1"), filepath.Join(directory, "run2")))
	f.setLink(directory, "run1", "run2")
	f.requireExit(3, "protect", "mistyped:run1/n", "--region", "north")
	f.requireExit(0, "protect", "mistyped:")
	f.requireRegion("north", "mistyped:run2/n/a")

	// It gets none if a rule at, above or beneath the path to which it leads excludes the region.
	directory = f.publishFiles("excluding", "data/above/a", "data/beneath/e/a")
	f.requireExit(0, "protect", "excluding:")
	require.NoError(f, os.RemoveAll(filepath.Join(directory, "data")))
	f.setLink(directory, "data", "run")
	for path, restrictedPath := range map[string]string{"data/above": "run/above", "data/beneath": "run/beneath/e"} {
		f.federation.WriteFiles(f.T, "excluding", map[string][]byte{restrictedPath + "/a": []byte(path)})
		f.requireExit(0, "protect", "excluding:"+restrictedPath, "--region", "east")
		require.Contains(f, f.requireExit(6, "protect", "excluding:"+path, "--region", "north"), `link "data"`)
		f.federation.WriteFiles(f.T, "excluding", map[string][]byte{restrictedPath + "/b": []byte(restrictedPath)})
	}
	f.requireExit(0, "protect", "excluding:")
}
