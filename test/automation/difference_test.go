package automation

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
	"github.com/fedstore/fedstore/test/virtual"
)

func TestCoreComparesSnapshotsAndTheIndex(t *testing.T) {
	t.Parallel()
	virtual.Run(t, sim.NewTopology(5), func(t *testing.T, f *simtest.Federation) {
		files := map[string][]byte{"d.txt": nil, "d/edited": []byte("1"), "mode": nil, "type": nil}
		var expected []string
		addChange := func(path, change string) {
			expected = append(expected, fmt.Sprintf(`{"change":%q,"path":%q}`, change, path))
		}
		addChange("d/edited", "changed")
		for i := range 1100 { // More than a page.
			files[fmt.Sprintf("gone/%04d", i)] = nil
			addChange(fmt.Sprintf("gone/%04d", i), "removed")
		}
		addChange("mode", "changed")
		addChange("type", "removed")
		addChange("type/new", "added")
		root := f.WriteFiles(t, "survey", files)
		f.RunAsUser(t, site, "publish", root, "--name", "survey")
		f.RunAsUser(t, site, "protect", "survey:")
		require.Empty(t, f.RunAsUser(t, site, "snapshot", "diff", "survey", "1").Stdout)

		for _, name := range []string{"gone", "type"} {
			require.NoError(t, os.RemoveAll(filepath.Join(root, name)))
		}
		require.NoError(t, os.Chmod(filepath.Join(root, "mode"), 0o700))
		require.NoError(t, os.Mkdir(filepath.Join(root, "empty"), 0o700))
		f.WriteFiles(t, "survey", map[string][]byte{"d/edited": []byte("2"), "type/new": nil})
		f.RunAsUser(t, site, "protect", "survey:")
		for _, ids := range [][]string{{"1"}, {"1", "2"}} {
			output := f.RunAsUser(t, site, append([]string{"snapshot", "diff", "survey", "--json"}, ids...)...).Stdout
			require.JSONEq(t, "["+strings.Join(expected, ",")+"]", "["+strings.Join(strings.Fields(string(output)), ",")+"]")
		}
		f.RequireExit(t, 3, f.GetUserProfile(site), "snapshot", "diff", "survey", "3")
	})
}
