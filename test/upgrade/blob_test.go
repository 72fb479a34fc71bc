package upgrade

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
	"github.com/fedstore/fedstore/internal/format/content"
)

func TestBlobsAreReadByThisReleaseAndThePreviousOne(t *testing.T) {
	const owner, reader = "site01", "site02"
	t.Parallel()
	released, f := compatibleReleases[0].getExecutable(t), simtest.Start(t, newTopology(5, 3))
	random := simtest.GenerateBytes(1, 5*content.BlockSize+3)
	files := map[string][]byte{
		"empty": nil, "small": []byte("small"), "duplicate": []byte("small"), "random": random,
		"text":   bytes.Repeat([]byte("1,2,3\n"), content.BlockSize),
		"sparse": slices.Concat(make([]byte, 3*content.BlockSize), random[:10], make([]byte, 3*content.BlockSize)),
	}
	directory := f.WriteFiles(t, "data", files)
	require.NoError(t, os.WriteFile(filepath.Join(directory, "private"), []byte("private"), 0o600))
	f.RunAsUser(t, owner, "publish", directory, "--name", "data")
	f.RunAsUser(t, owner, "protect", "data:")
	f.RunAsUser(t, owner, "project", "create", "study")
	for path := range files {
		f.RunAsUser(t, owner, "project", "add", "study", "data:"+path)
	}
	f.RunAsUser(t, owner, "grant", "study", sim.GetUser(reader))

	for _, executable := range []string{simtest.GetExecutable(), released} {
		f.Federation = f.WithExecutable(executable)
		// The owner uses the seed. The private file makes the reader use capsules.
		for site, prefix := range map[string]string{owner: "data:", reader: "study:data/"} {
			for path, expected := range files {
				for _, source := range []string{"durable", "origin"} {
					actual := f.RunAsUser(t, site, "cat", prefix+path, "--source", source).Stdout
					require.True(t, bytes.Equal(expected, actual), path)
				}
			}
			f.RunAsUser(t, site, "fetch", prefix, t.TempDir(), "--source", "durable")
		}
	}
}
