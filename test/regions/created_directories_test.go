package regions

import (
	"os"
	"path/filepath"

	"github.com/stretchr/testify/require"
)

func testDirectoryRenamedBeforeAnyScan(f fixture) {
	directory := f.publishFiles("unscanned", "n/a")
	f.requireExit(0, "protect", "unscanned:n", "--region", "north")
	createDirectory := func(path, content string) {
		require.NoError(f, os.Mkdir(filepath.Join(directory, path), 0o755))
		require.NoError(f, os.WriteFile(filepath.Join(directory, path, "a"), []byte(content), 0o644))
	}
	f.renamePath(directory, "n", "day0")
	for _, name := range []string{"day1", "day2"} {
		createDirectory("n", name)
		f.renamePath(directory, "n", "staged")
		f.renamePath(directory, "staged", name)
	}
	createDirectory("staged", "public")
	f.requireExit(0, "protect", "unscanned:")
	f.requireRegion("north", "unscanned:day1/a", "unscanned:day2/a")
	f.requireRegion("valley", "unscanned:staged/a")
}
