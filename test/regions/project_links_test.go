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
	require.Contains(f, f.requireExit(5, "protect", "chained:"), "may be the target")
	f.requireRegion("", "chain:v1/object")

	require.NoError(f, errors.Join(os.Remove(aliasPath), os.Symlink("v1", aliasPath)))
	f.requireExit(0, "protect", "chained:")
	f.requireRegion("north", "chain:v1/object")
}
