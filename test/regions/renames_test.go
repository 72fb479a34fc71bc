package regions

import (
	"fmt"
	"os"
	"path/filepath"

	"github.com/stretchr/testify/require"
)

func (f fixture) renamePath(directory, oldPath, newPath string) {
	require.NoError(f, os.Rename(filepath.Join(directory, oldPath), filepath.Join(directory, newPath)))
}

func testRenamedRule(f fixture) {
	directory := f.publishFiles("renamed", "data/n/a", "data/public")
	f.requireExit(0, "protect", "renamed:data/n", "--region", "north")
	f.renamePath(directory, "data/n", "data/m")
	f.publishFiles("renamed", "data/m/first", "data/n/replacement")
	f.requireExit(0, "protect", "renamed:data/m/first")
	f.requireRegion("north", "renamed:data/m/first")

	f.renamePath(directory, "data", "moved")
	f.publishFiles("renamed", "moved/m/second", "moved/n/third", "moved/other")
	f.requireExit(0, "protect", "renamed:")
	f.requireRegion("north", "renamed:moved/m/second", "renamed:moved/n/third")
	f.requireRegion("valley", "renamed:moved/other", "renamed:moved/public")
}

func testReusedInode(f fixture) {
	directory := f.publishFiles("reused", "n/a", "readme")
	f.requireExit(0, "protect", "reused:n", "--region", "north")
	require.NoError(f, os.RemoveAll(filepath.Join(directory, "n")))
	f.publishFiles("reused", "public/a")
	f.requireExit(0, "protect", "reused:")
	f.requireRegion("valley", "reused:public/a")
}

func testReplacedFileInRenamedDirectory(f fixture) {
	directory := f.publishFiles("edited", "d/a", "d/b")
	f.requireExit(0, "protect", "edited:d/a", "--region", "north")
	f.renamePath(directory, "d", "e")
	f.publishFiles("edited", "e/temporary", "d/b")
	f.renamePath(directory, "e/temporary", "e/a")
	f.requireExit(0, "protect", "edited:d/b", "--region", "east")
	f.publishFiles("edited", "e/b")
	f.requireExit(0, "protect", "edited:")
	f.requireRegion("north", "edited:e/a")
	f.requireRegion("valley", "edited:e/b") // Its directory was renamed before the rule of d/b began.
}

func testRotatedDirectory(f fixture) {
	directory := f.publishFiles("rotated", "n/a")
	f.requireExit(0, "protect", "rotated:n", "--region", "north")
	var targets []string
	for day := range 10 {
		f.publishFiles("rotated", fmt.Sprint("n/", day))
		f.renamePath(directory, "n", fmt.Sprint("day", day))
		targets = append(targets, fmt.Sprintf("rotated:day%d/%d", day, day))
	}
	f.requireExit(0, "protect", "rotated:")
	f.requireRegion("north", targets...)
}

func testLinkInRenamedDirectory(f fixture) {
	directory := f.publishFiles("relinked", "n/a")
	f.requireExit(0, "protect", "relinked:n", "--region", "north")
	f.setLink(directory, "n/link", "../scans/target")
	f.renamePath(directory, "n", "m")
	f.publishFiles("relinked", "scans/target", "scans/other")
	f.requireExit(0, "protect", "relinked:scans")
	f.requireRegion("north", "relinked:scans/target")
	f.requireRegion("valley", "relinked:scans/other")
}

func testRefusedNarrowingOfRenamedDirectory(f fixture) {
	directory := f.publishFiles("renarrowed", "n/a")
	f.requireExit(0, "protect", "renarrowed:n", "--region", "north")
	f.renamePath(directory, "n", "m")
	require.Contains(f, f.requireExit(6, "protect", "renarrowed:m", "--region", "east"), "has been renamed")
	f.publishFiles("renarrowed", "m/b")
	f.requireExit(0, "protect", "renarrowed:")
	f.requireRegion("north", "renarrowed:m/b")
}

func testUndoneRename(f fixture) {
	directory := f.publishFiles("undone", "n/a", "e/a")
	f.requireExit(0, "protect", "undone:n", "--region", "north")
	f.requireExit(0, "protect", "undone:e/a", "--region", "east")
	f.requireExit(0, "protect", "undone:e", "--region", "east")
	f.renamePath(directory, "e", "previous")
	f.renamePath(directory, "n", "e")
	f.publishFiles("undone", "e/b")
	require.Contains(f, f.requireExit(6, "protect", "undone:"), "undo the rename")
	f.renamePath(directory, "e", "n")
	f.publishFiles("undone", "n/c")
	f.requireExit(0, "protect", "undone:")
	f.requireRegion("north", "undone:n/a", "undone:n/b", "undone:n/c")
}

func testHardLinksInTwoRegions(f fixture) {
	directory := f.publishFiles("twonames", "a")
	require.NoError(f, os.Link(filepath.Join(directory, "a"), filepath.Join(directory, "b")))
	f.requireExit(0, "protect", "twonames:a", "--region", "north")
	f.requireExit(0, "protect", "twonames:b", "--region", "east")
	require.NoError(f, os.Remove(filepath.Join(directory, "a")))
	require.NoError(f, os.WriteFile(filepath.Join(directory, "b"), []byte("changed"), 0o644))
	f.requireExit(0, "protect", "twonames:")
	f.requireRegion("east", "twonames:b")
}
