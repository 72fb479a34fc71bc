package storage

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDryRunOfProtectListsTheTargetsOfLinks(t *testing.T) {
	runFixture(t, newTopology(5), func(t *testing.T, f *fixture) {
		for _, path := range []string{"view/own", "shelf/first/a", "shelf/second", "shelf/unrelated"} {
			require.NoError(t, os.MkdirAll(filepath.Dir(filepath.Join(f.root, path)), 0o700))
			f.writeFile(path, []byte(path))
		}
		for path, text := range map[string]string{"view/link": "../current", "current": "shelf/first", "shelf/first/next": "../second"} {
			require.NoError(t, os.Symlink(text, filepath.Join(f.root, path)))
		}
		expected := []string{"view/link", "view/own", "current", "shelf/first/a", "shelf/first/next", "shelf/second"}
		requirePlan := func(target, prefix string) {
			listing := string(f.runAsOwner("protect", target, "--dry-run").Stdout)
			for _, path := range expected {
				require.Contains(t, "\n"+listing, "\n"+prefix+path+"\n")
			}
			require.Contains(t, listing, "Would save 6 files")
		}
		requirePlan("lab:view", "")
		f.runAsOwner("project", "create", "paper")
		f.runAsOwner("project", "add", "paper", "lab:")
		requirePlan("paper:lab/view", "lab/")

		require.EqualValues(t, len(expected), f.queryLines("protect", "lab:view")[0].FileCount)
		for _, target := range []string{"lab:view", "paper:lab/view"} {
			require.Zero(t, f.queryLines("protect", target, "--dry-run")[0].FileCount)
		}
	})
}
