package regions

import (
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
