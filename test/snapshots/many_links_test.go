package snapshots

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

func TestSnapshotAdditionPinsManyLinkTargets(t *testing.T) {
	t.Parallel()
	const linkCount = 66_000 // Each target gets a rule, and their count exceeds 16 bits.
	f := simtest.Start(t, sim.NewTopology(5))
	files := map[string][]byte{}
	for number := range linkCount {
		files[fmt.Sprint("objects/", number)] = fmt.Append(nil, number)
	}
	root := f.WriteFiles(t, "survey", files)
	require.NoError(t, os.Mkdir(filepath.Join(root, "images"), 0o755))
	for path := range files {
		require.NoError(t, os.Symlink("../"+path, filepath.Join(root, "images", filepath.Base(path))))
	}
	f.RunAsUser(t, ownerSite, "publish", root, "--name", "survey")
	f.RunAsUser(t, ownerSite, "protect", "survey:")
	f.RunAsUser(t, ownerSite, "project", "create", "study")
	f.RunAsUser(t, ownerSite, "project", "add", "study", "survey:images", "--snapshot", "1", "--links", "content")
	for _, path := range []string{"objects/7", "objects/9999"} {
		require.Equal(t, files[path], f.RunAsUser(t, ownerSite, "cat", "study:survey/"+path).Stdout)
	}
}
