//go:build linux

package scanning

import (
	"io/fs"
	"os"
	"path/filepath"

	"github.com/stretchr/testify/require"
)

func checkFetchKeepsACLMasksOnlyInThePublishedDirectory(c *collection) {
	c.writeFiles("clinic/earlier")
	requireMode := func(expected fs.FileMode, path string) {
		c.t.Helper()
		info, err := os.Stat(path)
		require.NoError(c.t, err)
		require.Equal(c.t, expected, info.Mode().Perm(), path)
	}
	c.setAttribute("clinic", "system.posix_acl_access", encodeACL(0))
	c.runPublish()
	fetched := collection{t: c.t, root: c.t.TempDir()}
	c.RunAsUser(c.t, owner, "fetch", c.name+":", fetched.root)
	fetched.setAttribute("clinic", "system.posix_acl_access", encodeACL(0))
	c.RunAsUser(c.t, owner, "fetch", c.name+":", fetched.root)
	requireMode(0o700, fetched.getPath("clinic"))

	link := filepath.Join(c.t.TempDir(), "link")
	require.NoError(c.t, os.Symlink(c.root, link))
	for _, outputDirectory := range []string{c.root, link} {
		c.RunAsUser(c.t, owner, "fetch", c.name+":", outputDirectory, "--overwrite")
		requireMode(0o770, c.getPath("clinic"))
	}
}
