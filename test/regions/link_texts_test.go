package regions

import (
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/stretchr/testify/require"
)

// deleteStatCache makes the owner's agent forget the texts that links no longer have.
func (f fixture) deleteStatCache() {
	require.NoError(f, f.federation.KillTarget(f.Context(), ownerSite+"-agent"))
	cacheCount := 0
	_ = filepath.WalkDir(filepath.Join(f.federation.Directory, "sites", ownerSite), func(path string, _ fs.DirEntry, _ error) error {
		if strings.HasPrefix(filepath.Base(path), "cache-v") {
			cacheCount++
			require.NoError(f, os.RemoveAll(path))
			return fs.SkipDir
		}
		return nil
	})
	require.NoError(f, f.federation.StartTarget(f.Context(), ownerSite+"-agent"))
	require.NotZero(f, cacheCount)
}

func testUncheckedLinkFailsAlone(f fixture) {
	directory := f.publishFiles("unchecked", "n/a", "first", "second")
	f.requireExit(0, "protect", "unchecked:n", "--region", "north")
	f.setLink(directory, "n/link", "../first")
	f.publishFiles("unchecked")
	f.requireExit(0, "project", "create", "unscanned")
	f.requireExit(0, "project", "add", "unscanned", "unchecked:", "--links", "keep", "--no-scan")
	f.setLink(directory, "n/link", "../second")
	require.NotContains(f, f.requireExit(5, "protect", "unscanned:"), "may be the target")
	f.requireRegion("north", "unchecked:first")
}

func testLinkOnMissingMount(f fixture) {
	directory := f.publishFiles("unmounted", "public")
	mountPoint := filepath.Join(directory, "n")
	require.NoError(f, os.Mkdir(mountPoint, 0o755))
	if err := syscall.Mount("none", mountPoint, "tmpfs", 0, ""); err != nil {
		f.Skipf("mounting is not permitted: %v", err)
	}
	defer func() { _ = syscall.Unmount(mountPoint, syscall.MNT_DETACH) }()
	f.publishFiles("unmounted", "n/a/b/c")
	f.requireExit(0, "protect", "unmounted:n", "--region", "north")
	f.setLink(directory, "n/first", "../o/first")
	f.setLink(directory, "n/a/b/second", "../../../o/second")
	f.publishFiles("unmounted", "o/first", "o/second")
	require.NoError(f, syscall.Unmount(mountPoint, syscall.MNT_DETACH))
	f.requireExit(0, "protect", "unmounted:o/first")
	f.requireExit(1, "protect", "unmounted:")
	f.requireRegion("north", "unmounted:o/first", "unmounted:o/second")
	f.requireRegion("valley", "unmounted:public")
}
