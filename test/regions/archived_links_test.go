package regions

import (
	"os"
	"path/filepath"

	"github.com/stretchr/testify/require"
)

func testArchivedLink(f fixture) {
	directory := f.publishFiles("archived", "n/a", "v1/scan")
	f.setLink(directory, "current", "v1")
	f.setLink(directory, "n/scan", "../current/scan")
	f.requireExit(0, "protect", "archived:n", "--region", "north")
	f.requireExit(0, "archive", "archived:n")
	require.NoError(f, os.RemoveAll(filepath.Join(directory, "n")))
	for _, step := range [][2]string{{"v2", "archived:v2"}, {"v3", "archived:"}} {
		batch := step[0]
		f.federation.WriteFiles(f.T, "archived", map[string][]byte{batch + "/scan": []byte(batch), batch + "/public": []byte("p" + batch)})
		f.setLink(directory, "current", batch)
		f.requireExit(0, "protect", step[1])
		f.requireRegion("north", "archived:"+batch+"/scan")
		f.requireRegion("valley", "archived:"+batch+"/public")
	}
}

func testChainThroughArchivedLink(f fixture) {
	directory := f.publishFiles("relayed", "n/a", "old/a", "objects/a")
	f.setLink(directory, "old/objects", "../objects")
	f.requireExit(0, "protect", "relayed:n", "--region", "north")
	f.requireExit(0, "protect", "relayed:")
	f.requireExit(0, "archive", "relayed:old")
	require.NoError(f, os.RemoveAll(filepath.Join(directory, "old")))
	f.setLink(directory, "n/scan", "../old/objects/scan")
	f.federation.WriteFiles(f.T, "relayed", map[string][]byte{"objects/scan": []byte("scan")})
	f.requireExit(0, "protect", "relayed:")
	f.requireRegion("north", "relayed:objects/scan")
}
