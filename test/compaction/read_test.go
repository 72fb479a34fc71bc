package compaction

import (
	"bytes"
	"math"
	"os"
	"path/filepath"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/client"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

func testOpenFiles(f fixture) {
	listStripeIDs := f.trackStripes()
	files := map[string][]byte{"small": simtest.GenerateBytes(1, 1000), "large": simtest.GenerateBytes(2, 700<<10)}
	for path, data := range files {
		f.protectFiles("open", map[string][]byte{path: data})
	}
	reader, err := client.Open(f.federation.GetUserProfile(ownerSite), client.Options{Timeout: simtest.Timeout})
	require.NoError(f, err)
	defer reader.Close()
	opened := map[string]*client.File{}
	for path := range files {
		target := client.Target{Name: "open", Path: path}
		opened[path], err = reader.OpenFile(f.Context(), target, client.OpenOptions{Source: client.SourceDurable})
		require.NoError(f, err)
	}
	requireReadable := func() {
		for path, expected := range files {
			var actual bytes.Buffer
			_, err := opened[path].WriteRange(f.Context(), &actual, 0, math.MaxUint64)
			require.NoError(f, err, path)
			require.True(f, bytes.Equal(expected, actual.Bytes()), path)
		}
	}
	requireReadable()

	// No listing has this path any more, so its reader can locate it only by its version.
	directory := f.federation.WriteFiles(f.T, "open", nil)
	require.NoError(f, os.Remove(filepath.Join(directory, "large")))
	f.requireExit(0, "publish", directory, "--name", "open")
	require.Equal(f, 2, f.compactCollection("open").ReplacedStripeCount)
	require.Len(f, listStripeIDs(), 1)
	requireReadable()
}
