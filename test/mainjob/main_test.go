// Package mainjob tests publishing, sharing, protecting and restoring on real processes.
package mainjob

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

const origin = "site01"

func TestMain(m *testing.M) { simtest.RunTests(m) }

// shareCollection publishes and protects directory as collection "data", and grants paths of it to
// the users of readerSites through project "study".
func shareCollection(t *testing.T, federation *simtest.Federation, directory string, paths []string, readerSites ...string) {
	federation.RunAsUser(t, origin, "publish", directory, "--name", "data")
	federation.RunAsUser(t, origin, "protect", "data:")
	federation.RunAsUser(t, origin, "project", "create", "study")
	federation.RunAsUser(t, origin, append([]string{"project", "add", "study"}, paths...)...)
	for _, site := range readerSites {
		federation.RunAsUser(t, origin, "grant", "study", sim.GetUser(site))
	}
}

// destroyOriginAndVoter applies the promised failure and returns the other destroyed site.
func destroyOriginAndVoter(t *testing.T, federation *simtest.Federation, remainingSite string) string {
	health, err := federation.GetHealth(t.Context(), remainingSite)
	require.NoError(t, err)
	voter := health.Voters[slices.IndexFunc(health.Voters, func(site string) bool { return site != origin && site != remainingSite })]
	status, err := federation.GetStatus()
	require.NoError(t, err)
	for index, site := range status.Sites {
		if site.Name == origin || site.Name == voter {
			require.NoError(t, federation.DestroyTarget(t.Context(), site.Name))
		} else {
			require.NoError(t, federation.WipeDisk(site.Name, site.Disks[index%10].ID))
		}
	}
	return voter
}

// readTree returns the content of every regular file under root, by relative path.
func readTree(t *testing.T, root string) map[string][]byte {
	files := map[string][]byte{}
	require.NoError(t, filepath.WalkDir(root, func(path string, entry os.DirEntry, err error) error {
		if os.IsNotExist(err) {
			return nil // A running node has removed it.
		} else if err != nil || !entry.Type().IsRegular() {
			return err
		}
		files[path[len(root)+1:]], err = os.ReadFile(path)
		if os.IsNotExist(err) {
			return nil
		}
		return err
	}))
	return files
}
