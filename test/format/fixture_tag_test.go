package format

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

// The fixtures from federation version 3 on also have the collection "series" and the project "review".
var (
	taggedSeries = simtest.GenerateBytes(13, 300<<10)
	// appendedSeries reuses the first block of taggedSeries.
	appendedSeries   = slices.Concat(taggedSeries, simtest.GenerateBytes(14, 1000))
	linkedContent    = simtest.GenerateBytes(15, 500)
	withdrawnContent = simtest.GenerateBytes(16, 500)
)

// createTaggedProject leaves a tag as the only holder of taggedSeries, and returns the tag's manifest.
func createTaggedProject(t *testing.T, federation *simtest.Federation) string {
	runAsOwner := func(arguments ...string) { federation.RunAsUser(t, ownerSite, arguments...) }
	root := federation.WriteFiles(t, "series", map[string][]byte{"raw/target": linkedContent, "shared/withdrawn": withdrawnContent})
	require.NoError(t, os.Symlink("../raw/target", filepath.Join(root, "shared/link")))
	protectFiles(t, federation, "series", map[string][]byte{"shared/values": taggedSeries})
	runAsOwner("project", "create", "review")
	runAsOwner("project", "add", "review", "series:shared", "--links", "content")
	runAsOwner("grant", "review", sim.GetUser(readerSite))
	runAsOwner("project", "tag", "review", "v1")
	runAsOwner("project", "remove", "review", "series/shared/withdrawn", "--tag", "v1")
	protectFiles(t, federation, "series", map[string][]byte{"shared/values": appendedSeries})
	runAsOwner("project", "update", "review")
	runAsOwner("snapshot", "prune", "series", "--keep-last", "1")
	return getTagManifest(t, federation)
}

func getTagManifest(t *testing.T, federation *simtest.Federation) string {
	return string(federation.RunAsUser(t, readerSite, "project", "manifest", "review", "--tag", "v1").Stdout)
}

func (f *fixture) checkTaggedProject(t *testing.T) {
	require.Equal(t, f.expected.TagManifest, getTagManifest(t, f.Federation))
	f.requireContent(t, readerSite, taggedSeries, "review:series/shared/values", "--tag", "v1")
	f.requireContent(t, readerSite, appendedSeries, "review:series/shared/values")
	f.RequireExit(t, 3, f.GetUserProfile(readerSite), "cat", "review:series/shared/withdrawn", "--tag", "v1")
	f.requireDurableFiles(t, readerSite, "review", "series",
		map[string][]byte{"shared/link": linkedContent, "shared/withdrawn": withdrawnContent})
}
