package regions

import (
	"os"

	"github.com/stretchr/testify/require"
)

// testLinkThatBecomesInternal indexes absolute links as external, and then creates their prefix as an alias of the root.
func testLinkThatBecomesInternal(f fixture) {
	directory := f.publishFiles("migrated", "n/a", "restricted", "shared", "public")
	f.requireExit(0, "protect", "migrated:n", "--region", "north")
	f.setLink(directory, "n/link", directory+"-former/restricted")
	f.setLink(directory, "link", directory+"-former/shared")
	f.publishFiles("migrated")
	require.NoError(f, os.Symlink(directory, directory+"-former"))

	f.requireExit(0, "project", "create", "migration")
	f.requireExit(0, "project", "add", "migration", "migrated:link", "--links", "content")
	f.requireExit(0, "cat", "migration:migrated/shared")
	f.requireExit(0, "project", "remove", "migration", "migrated/link")
	f.requireExit(3, "cat", "migration:migrated/shared")

	f.requireExit(0, "project", "add", "migration", "migrated:", "--links", "keep", "--no-scan")
	require.NoError(f, os.Remove(directory+"/n/link"))
	f.requireExit(5, "protect", "migration:")
	f.requireRegion("north", "migrated:restricted")
	f.requireRegion("valley", "migrated:public")
}
