package web

import (
	"archive/tar"
	"bytes"
	"compress/gzip"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
	"github.com/fedstore/fedstore/test/virtual"
)

func TestArchiveKeepsEachDirectoryWithItsEntries(t *testing.T) {
	t.Parallel()
	virtual.Run(t, sim.NewTopology(2), func(t *testing.T, federation *simtest.Federation) {
		root := federation.WriteFiles(t, "data", map[string][]byte{"raw/a": {1}, "raw.d/b": {2}, "raw.d-1": {3}, "raw.md": {4}, "raw0": {5}, "z.md": {6}})
		require.NoError(t, os.Mkdir(filepath.Join(root, "z"), 0o700))
		shareFiles(t, federation, root)
		owner := openConsole(t, federation, federation.GetUserProfile(ownerSite))

		// GNU tar applies the mode of a directory at the first member outside it.
		for target, prefix := range map[string]string{"/archive/data": "data/", "/archive/study": "study/data/"} {
			framed, err := gzip.NewReader(bytes.NewReader(owner.sendRequest(t, "GET", target).body))
			require.NoError(t, err)
			var actual []string
			archive := tar.NewReader(framed)
			for header, err := archive.Next(); err != io.EOF; header, err = archive.Next() {
				require.NoError(t, err)
				actual = append(actual, strings.TrimPrefix(header.Name, prefix))
			}
			require.Equal(t, []string{"raw.d-1", "raw.d/", "raw.d/b", "raw.md", "raw/", "raw/a", "raw0", "z.md", "z/"},
				slices.DeleteFunc(actual, func(name string) bool { return name == "" }))
		}
		require.Equal(t, map[string]string{"z/": ""}, decodeArchive(t, owner.sendRequest(t, "GET", "/archive/study?path=data/z")))
	})
}

func TestWgetKeepsNamesWithPercentEscapes(t *testing.T) {
	t.Parallel()
	files := map[string][]byte{}
	for _, path := range []string{"run 1", "run%201", "run%25201", "a%2Fb", "50%", "%41/%41", "%41/A", "A/A", "%2e%2e", "é%C3%A9", "tab\t%09"} {
		files[path] = []byte(path)
	}
	f := startFederation(t, 2, files)
	f.RunAsUser(t, ownerSite, "project", "tag", "study", "v1", "--allow-unprotected")
	guest := createGuest(t, f, ownerSite, "v1")
	outputDirectory := guest.runWget(t, "--execute", "restrict_file_names=nocontrol")
	for path, expected := range files {
		actual, err := os.ReadFile(filepath.Join(outputDirectory, "data", path))
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
	require.Contains(t, string(guest.getPath(t, "/all").body), `"./files/data/run%25201"`, "other clients decode a name once")
}
