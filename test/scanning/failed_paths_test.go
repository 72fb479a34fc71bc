package scanning

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
	"github.com/fedstore/fedstore/test/virtual"
)

func TestFailedPathsBeyondOneMessageMakeASnapshotIncomplete(t *testing.T) {
	t.Parallel()
	virtual.Run(t, sim.NewTopology(5), func(t *testing.T, federation *simtest.Federation) {
		// Each directory has a file whose path is too long, so the scan cannot read it in full. Their paths have 4.3 MiB.
		const site, directoryCount = "site01", 560
		files := map[string][]byte{"a": []byte("first"), "m.txt": []byte("middle"), "z": []byte("last")}
		rootPath := federation.WriteFiles(t, "deep", files)
		federation.RunAsUser(t, site, "publish", rootPath, "--name", "deep")
		root, err := os.OpenRoot(rootPath)
		require.NoError(t, err)
		defer root.Close()
		parent := "m" + strings.Repeat("/"+strings.Repeat("d", 249), 32)
		for index := range directoryCount {
			directory := fmt.Sprintf("%s/%04d", parent, index)
			require.NoError(t, root.MkdirAll(directory, 0o755))
			require.NoError(t, root.WriteFile(directory+"/"+strings.Repeat("f", 200), nil, 0o644))
		}
		files[parent+"/0280-between"] = []byte("between")
		require.NoError(t, root.WriteFile(parent+"/0280-between", []byte("between"), 0o644))

		result, _ := federation.RunCommand(t.Context(), federation.GetUserProfile(site), "protect", "deep:")
		require.NotZero(t, result.ExitCode)
		snapshots := simtest.DecodeLines[struct {
			FileCount    int `json:"file_count"`
			MissingCount int `json:"missing_count"`
		}](t, federation.RunAsUser(t, site, "snapshot", "list", "deep", "--json"))
		require.Len(t, snapshots, 1, "%.300s", result.Stderr)
		require.Equal(t, directoryCount, snapshots[0].MissingCount)
		for path, expected := range files {
			saved := federation.RunAsUser(t, site, "cat", "deep:"+path, "--snapshot", "1", "--source", "durable")
			require.Equal(t, expected, saved.Stdout)
		}
	})
}
