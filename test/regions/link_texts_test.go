package regions

import (
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/disktest"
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
		disktest.SkipOutsideCI(f, "mounting is not permitted: %v", err)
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

// testAllSavedVersions has three snapshots, none of which has the chain from n/link to v1/b or to v2/a.
func testAllSavedVersions(f fixture) {
	directory := f.publishFiles("versions", "n/a", "v1/a", "v1/b", "v1/public", "v2/a", "v2/b", "tree/a", "nested")
	f.setLink(directory, "tree/link", "../nested")
	for _, texts := range [][2]string{{"../current/a", "v1"}, {"../current/b", "v2"}, {directory + "/tree", "v2"}} {
		f.setLink(directory, "n/link", texts[0])
		f.setLink(directory, "current", texts[1])
		f.requireExit(0, "protect", "versions:")
	}
	for _, link := range []string{"n/link", "current", "tree/link"} {
		require.NoError(f, os.Remove(filepath.Join(directory, link)))
	}
	f.requireExit(0, "protect", "versions:")
	f.deleteStatCache()
	f.requireExit(0, "protect", "versions:n", "--region", "north")
	for _, path := range []string{"v1/a", "v1/b", "v2/a", "v2/b", "tree/a", "nested"} {
		f.requireStoredInRegion("north", "versions", path, []byte("versions:"+path))
	}
	f.requireRegion("valley", "versions:v1/public")
}

func testFormerLinkToAncestor(f fixture) {
	directory := f.publishFiles("upward", "d/n/a", "d/sibling", "public")
	f.setLink(directory, "d/n/link", "..")
	f.setLink(directory, "d/n/dangling", "../../absent/..")
	f.requireExit(0, "protect", "upward:")
	f.setLink(directory, "d/n/link", "a")
	f.requireExit(0, "protect", "upward:d/n", "--region", "north")
	f.requireRegion("north", "upward:d/sibling")
	f.requireRegion("valley", "upward:public")
}
