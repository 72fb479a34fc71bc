package regions

import (
	"fmt"
	"os"
	"path/filepath"

	"github.com/stretchr/testify/require"
)

// createDirectory creates path with its parents, and the file "a" in it.
func (f fixture) createDirectory(directory, path, content string) {
	require.NoError(f, os.MkdirAll(filepath.Join(directory, path), 0o755))
	require.NoError(f, os.WriteFile(filepath.Join(directory, path, "a"), []byte(content), 0o644))
}

func testBurstOfRotations(f fixture) {
	directory := f.publishFiles("burst", "n/a", "other")
	f.requireExit(0, "protect", "burst:n", "--region", "north")
	const rotationCount = 70
	for day := range rotationCount {
		f.renamePath(directory, "n", fmt.Sprint("day", day))
		f.createDirectory(directory, "n", fmt.Sprint("burst", day))
	}
	f.requireExit(0, "protect", "burst:other") // This scan records the directories, and indexes none.
	f.requireExit(0, "protect", "burst:")
	for day := 0; day < rotationCount; day += 5 {
		f.requireRegion("north", fmt.Sprintf("burst:day%d/a", day))
	}
}

func testDirectoryRenamedThroughRule(f fixture) {
	directory := f.publishFiles("passed", "n/a", "indexed/a")
	f.requireExit(0, "protect", "passed:n", "--region", "north")
	f.renamePath(directory, "n", "day0")
	f.createDirectory(directory, "staged", "staged")
	f.createDirectory(directory, "public", "public")
	for day, path := range []string{"staged", "indexed"} {
		f.renamePath(directory, path, "n")
		f.renamePath(directory, "n", fmt.Sprint("day", day+1))
	}
	f.renamePath(directory, "public", "open")
	f.requireExit(0, "protect", "passed:")
	f.requireRegion("north", "passed:day1/a", "passed:day2/a")
	f.requireRegion("valley", "passed:open/a")
}

func testDirectoryRenamedOutOfNewParent(f fixture) {
	directory := f.publishFiles("nested", "run/n/a", "public/a")
	f.requireExit(0, "protect", "nested:run/n", "--region", "north")
	f.renamePath(directory, "run", "first")
	f.createDirectory(directory, "run/n", "nested")
	f.renamePath(directory, "run/n", "day1")
	f.renamePath(directory, "public", "open")
	f.requireExit(0, "protect", "nested:")
	f.requireRegion("north", "nested:day1/a")
	f.requireRegion("valley", "nested:open/a")
}

func testNewDirectoryRenamedIntoUnrelatedRegion(f fixture) {
	directory := f.publishFiles("crossed", "n/a", "e/a")
	f.requireExit(0, "protect", "crossed:n", "--region", "north")
	f.requireExit(0, "protect", "crossed:e", "--region", "east")
	f.renamePath(directory, "n", "n0")
	f.renamePath(directory, "e", "e0")
	f.createDirectory(directory, "n", "created in north")
	f.renamePath(directory, "n", "e")
	require.Contains(f, f.requireExit(6, "protect", "crossed:"), "undo the rename")
	f.renamePath(directory, "e", "n1")
	f.requireExit(0, "protect", "crossed:")
	f.requireRegion("north", "crossed:n1/a")
}

func testDirectoryRenamedBeneathRenamedParent(f fixture) {
	directory := f.publishFiles("parents", "run/n/a", "staging/n/a", "staging/public/a", "incoming/a")
	f.requireExit(0, "protect", "parents:run/n", "--region", "north")
	f.renamePath(directory, "run", "first")
	f.renamePath(directory, "staging", "run")
	f.renamePath(directory, "run/n", "day1")
	f.renamePath(directory, "run/public", "open")
	f.renamePath(directory, "incoming", "batch")
	f.createDirectory(directory, "run/n", "parents")
	f.renamePath(directory, "run/n", "batch/day2")
	f.requireExit(0, "protect", "parents:")
	f.requireRegion("north", "parents:day1/a", "parents:batch/day2/a")
	f.requireRegion("valley", "parents:open/a", "parents:batch/a")
}
