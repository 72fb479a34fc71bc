package membership_test

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

// shareDataset protects a collection of site01, and adds it to the project "study".
func shareDataset(t *testing.T, federation *simtest.Federation) map[string][]byte {
	files := map[string][]byte{"large": simtest.GenerateBytes(1, 3<<20), "empty": {}}
	federation.RunAsUser(t, "site01", "project", "create", "study")
	for run := range 3 { // Each run writes its own stripe.
		files[fmt.Sprint("run", run)] = simtest.GenerateBytes(byte(2+run), 300<<10)
		federation.RunAsUser(t, "site01", "publish", federation.WriteFiles(t, "data", files), "--name", "data")
		federation.RunAsUser(t, "site01", "protect", "data:")
	}
	federation.RunAsUser(t, "site01", "project", "add", "study", "data:")
	return files
}

// requireRestorable grants the project to a new user of site, who must read it from fragments.
func requireRestorable(t *testing.T, federation *simtest.Federation, site, userName string, expected map[string][]byte) {
	profile, err := federation.AddUser(t.Context(), site, userName)
	require.NoError(t, err)
	federation.RunAsUser(t, "site01", "grant", "study", userName+"@"+site)
	output := t.TempDir()
	federation.RequireExit(t, 0, profile, "fetch", "study:", output, "--source", "durable")
	for name, content := range expected {
		actual, err := os.ReadFile(filepath.Join(output, "data", name))
		require.NoError(t, err)
		require.True(t, bytes.Equal(content, actual), name)
	}
}

// startReader reads one file from fragments in a loop, as the user of site, until stop is called.
// Every read must succeed.
func startReader(t *testing.T, federation *simtest.Federation, site string, expected []byte) (stop func()) {
	federation.RunAsUser(t, "site01", "grant", "study", sim.GetUser(site))
	var group sync.WaitGroup
	var isStopped atomic.Bool
	readCount := 0
	group.Go(func() {
		for ; !isStopped.Load() || readCount == 0; time.Sleep(200 * time.Millisecond) {
			result, err := federation.RunCommand(context.WithoutCancel(t.Context()), federation.GetUserProfile(site), "cat", "study:data/large", "--source", "durable")
			assert.NoError(t, err)
			assert.True(t, bytes.Equal(expected, result.Stdout))
			readCount++
		}
	})
	stop = sync.OnceFunc(func() {
		isStopped.Store(true)
		group.Wait()
		t.Logf("%d background reads", readCount)
	})
	t.Cleanup(stop)
	return stop
}

// No site that held a fragment, a vote or a key share when the data was saved remains at the end.
func TestEverySiteIsReplaced(t *testing.T) {
	t.Parallel()
	const siteCount, reader = 5, "new1"
	federation := simtest.Start(t, sim.NewTopology(siteCount))
	files := shareDataset(t, federation)

	stopReader := func() {}
	for number := 1; number <= siteCount; number++ {
		original, replacement := fmt.Sprintf("site%02d", number), fmt.Sprint("new", number)
		require.NoError(t, federation.AddSite(t.Context(), sim.SiteTopology{Name: replacement}))
		if replacement == reader {
			stopReader = startReader(t, federation, reader, files["large"])
		}
		if number%2 == 0 {
			federation.RunAsAdmin(t, original, "site", "leave", original)
		}
		require.NoError(t, federation.DestroyTarget(t.Context(), original))
		if number%2 == 1 {
			federation.RunAsAdmin(t, reader, "site", "declare-lost", original)
		}
		waitForHealth(t, federation, reader, original+" replaced", func(health sim.Health) bool {
			isHandedOver := func(sites []string) bool { return len(sites) == siteCount && !slices.Contains(sites, original) }
			return isHandedOver(health.Voters) && isHandedOver(health.KeyHolders) && health.Stripes.Degraded+health.Stripes.Unreadable == 0
		})
	}
	stripes := federation.RunAsAdmin(t, reader, "stripe", "list", "--json")
	require.Len(t, simtest.DecodeLines[struct{}](t, stripes), 3)
	require.NotContains(t, string(stripes.Stdout), `"site":"site`)

	status, err := federation.GetStatus()
	require.NoError(t, err)
	for index, site := range status.Sites[siteCount:] {
		if site.Name == "new2" || site.Name == "new4" {
			require.NoError(t, federation.DestroyTarget(t.Context(), site.Name))
			continue
		}
		// The first wipes a metadata disk, and the others a fragment disk.
		require.NoError(t, federation.WipeDisk(site.Name, site.Disks[(10+index)%12].ID))
	}
	requireRestorable(t, federation, "new3", "newcomer", files)
	stopReader()
}
