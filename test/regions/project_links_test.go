package regions

import (
	"errors"
	"os"
	"path/filepath"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

// isReleased reports whether the copy of a project's file has a deletion time.
func (f fixture) isReleased(target string) bool {
	rows := simtest.DecodeLines[struct {
		DeleteAfter string `json:"delete_after"`
	}](f.T, f.federation.RunAsUser(f.T, ownerSite, "ls", target, "--json"))
	require.Len(f, rows, 1)
	return rows[0].DeleteAfter != ""
}

func testReleaseWithoutOriginals(f fixture) {
	directory := f.publishFiles("absent", "n/a", "table")
	require.NoError(f, os.Symlink("a", filepath.Join(directory, "n", "link")))
	f.requireExit(0, "protect", "absent:n", "--region", "north")
	f.requireExit(0, "project", "create", "complete")
	f.requireExit(0, "project", "add", "complete", "absent:")
	f.requireExit(0, "protect", "complete:")
	require.NoError(f, os.Symlink("a", filepath.Join(directory, "n", "duplicate")))
	f.publishFiles("absent")
	f.requireExit(0, "project", "create", "duplicated")
	f.requireExit(0, "project", "add", "duplicated", "absent:")
	require.NoError(f, os.Symlink("./a", filepath.Join(directory, "n", "unsaved")))
	f.publishFiles("absent")
	f.requireExit(0, "project", "create", "partial")
	f.requireExit(0, "project", "add", "partial", "absent:")
	requireCancellation := func(project string, expectedExitCode int) {
		f.requireExit(0, "unprotect", "absent:")
		require.True(f, f.isReleased(project+":absent/table"))
		f.requireExit(expectedExitCode, "protect", project+":")
		for _, path := range []string{"table", "n/a", "n/link"} {
			require.False(f, f.isReleased(project+":absent/"+path), path)
		}
	}
	require.NoError(f, errors.Join(os.RemoveAll(directory), os.Mkdir(directory, 0o755)))
	requireCancellation("complete", 0)
	// A link with the text of a saved one needs no original.
	requireCancellation("duplicated", 0)
	outputDirectory := f.TempDir()
	f.requireExit(0, "fetch", "duplicated:", outputDirectory, "--source", "durable")
	target, err := os.Readlink(filepath.Join(outputDirectory, "absent", "n", "duplicate"))
	require.NoError(f, err)
	require.Equal(f, "a", target)
	requireCancellation("partial", 5)
	require.NoError(f, os.Remove(directory))
	requireCancellation("complete", 0)
	requireCancellation("partial", 1)
}

func testReleaseOfRefusedTarget(f fixture) {
	directory := f.publishFiles("conflict", "n/a", "target")
	f.requireExit(0, "protect", "conflict:n", "--region", "north")
	f.requireExit(0, "protect", "conflict:target", "--region", "east")
	require.NoError(f, os.Symlink("../target", filepath.Join(directory, "n", "link")))
	f.publishFiles("conflict")
	f.requireExit(0, "project", "create", "conflicting")
	f.requireExit(0, "project", "add", "conflicting", "conflict:")
	f.requireExit(0, "unprotect", "conflict:target")
	require.True(f, f.isReleased("conflicting:conflict/target"))
	f.requireExit(6, "protect", "conflicting:")
	require.False(f, f.isReleased("conflicting:conflict/target"))
	f.requireContent("conflict:target")
	f.federation.RunAsAdmin(f.T, ownerSite, "fsck")
}

func testChangedSavedLink(f fixture) {
	directory := f.publishFiles("chain", "n/a", "v1/a", "v2/a")
	aliasPath := filepath.Join(directory, "current")
	require.NoError(f, os.Symlink("v1", aliasPath))
	f.requireExit(0, "protect", "chain:n", "--region", "north")
	f.requireExit(0, "protect", "chain:")
	require.NoError(f, os.Symlink("../current/object", filepath.Join(directory, "n", "link")))
	f.publishFiles("chain", "v1/object")
	f.requireExit(0, "project", "create", "chained")
	f.requireExit(0, "project", "add", "chained", "chain:n", "chain:current", "chain:v1", "--links", "keep", "--no-scan")
	require.NoError(f, errors.Join(os.Remove(aliasPath), os.Symlink("v2", aliasPath)))
	f.deleteStatCache()
	f.requireExit(0, "protect", "chained:")
	f.requireStoredInRegion("north", "chain", "v1/object", []byte("chain:v1/object"))
}

func testAbsentTargetBeyondParent(f fixture) {
	directory := f.publishFiles("detour", "d/a", "runs/r1/a")
	f.setLink(directory, "latest", "runs/r1")
	f.setLink(directory, "direct", "d/../later")
	f.setLink(directory, "chained", "latest/../public")
	f.publishFiles("detour")
	f.requireExit(0, "project", "create", "detours")
	f.requireExit(0, "project", "add", "detours", "detour:direct", "detour:chained", "--links", "keep")
	f.requireExit(0, "protect", "detours:", "--region", "north")
	for _, link := range []string{"latest", "direct", "chained"} {
		require.NoError(f, os.Remove(filepath.Join(directory, link)))
	}
	f.publishFiles("detour", "later", "public", "runs/public")
	f.requireExit(0, "protect", "detour:")
	f.requireRegion("north", "detour:later", "detour:runs/public")
	f.requireRegion("valley", "detour:public")
}

// testPinnedDirectoryReplacedByLink has a pinned chain that the file system would now lead elsewhere.
func testPinnedDirectoryReplacedByLink(f fixture) {
	directory := f.publishFiles("swapped", "n/a", "d/a", "object", "runs/object", "runs/r1/a")
	f.requireExit(0, "protect", "swapped:n", "--region", "north")
	f.requireExit(0, "protect", "swapped:d")
	f.setLink(directory, "n/link", "../d/../object")
	f.requireExit(0, "project", "create", "swapping")
	f.requireExit(0, "project", "add", "swapping", "swapped:")
	f.setLink(directory, "d", "runs/r1")
	require.NoError(f, os.Remove(filepath.Join(directory, "n/link")))
	f.requireExit(5, "protect", "swapping:")
	f.requireRegion("north", "swapped:object")
	f.requireRegion("valley", "swapped:runs/object")
}

// testReleaseOfSeparatedDuplicate has a copy of record format 1, which cannot be linked again as a blob can.
func testReleaseOfSeparatedDuplicate(f fixture) {
	directory := f.federation.WriteFiles(f.T, "separated", map[string][]byte{"e/license": []byte("equal"), "n/license": []byte("equal")})
	f.requireExit(0, "publish", directory, "--name", "separated")
	f.requireExit(0, "protect", "separated:e", "--region", "east")
	f.requireExit(0, "protect", "separated:")
	f.requireExit(0, "project", "create", "licensed")
	f.requireExit(0, "project", "add", "licensed", "separated:n")
	f.requireExit(0, "protect", "licensed:", "--region", "north")
	f.requireExit(0, "unprotect", "separated:")
	require.NoError(f, os.RemoveAll(directory))
	f.requireExit(0, "protect", "licensed:")
	require.False(f, f.isReleased("licensed:separated/n/license"))
	f.requireRegion("north", "licensed:separated/n/license")
	f.requireExit(0, "cat", "separated:n/license", "--snapshot", "0")
}
