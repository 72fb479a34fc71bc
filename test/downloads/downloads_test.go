// Package downloads tests many simultaneous fetches at one site in virtual time.
package downloads

import (
	"bytes"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
	"github.com/fedstore/fedstore/test/virtual"
)

const (
	ownerSite, readerSite = "site01", "site02"
	// The fetches need 20 s together.
	fetchCount, fileSize, linkMbit = 24, 4 << 20, 40.0
)

func TestMain(m *testing.M) { simtest.RunTests(m) }

// runFetches calls test while fetchCount processes fetch one protected file. waitForFetches compares their output, and
// returns the bytes that they read from fragments.
func runFetches(t *testing.T, timeout string, test func(t *testing.T, f *simtest.Federation, waitForFetches func() uint64)) {
	t.Parallel()
	topology := sim.NewTopology(5)
	topology.LinkMbit = new(linkMbit)
	virtual.Run(t, topology, func(t *testing.T, f *simtest.Federation) {
		files := map[string][]byte{"large": simtest.GenerateBytes(1, fileSize), "small": []byte("small")}
		f.RunAsUser(t, ownerSite, "publish", f.WriteFiles(t, "data", files), "--name", "data")
		f.RunAsUser(t, ownerSite, "protect", "data:")
		f.RunAsUser(t, ownerSite, "grant", "data", "researcher@"+readerSite)
		time.Sleep(5 * time.Second)
		var fetches sync.WaitGroup
		defer fetches.Wait()
		var durableBytes atomic.Uint64
		for range fetchCount {
			directory := t.TempDir()
			fetches.Go(func() {
				var result struct {
					DurableBytes uint64 `json:"durable_bytes"`
				}
				assert.NoError(t, f.RunJSON(t.Context(), f.GetUserProfile(readerSite), &result, "fetch", "data:", directory, "--timeout", timeout))
				durableBytes.Add(result.DurableBytes)
				actual, err := os.ReadFile(filepath.Join(directory, "large"))
				assert.NoError(t, err)
				assert.True(t, bytes.Equal(files["large"], actual), "the content differs")
			})
		}
		time.Sleep(2 * time.Second)
		test(t, f, func() uint64 {
			fetches.Wait()
			return durableBytes.Load()
		})
	})
}

func TestFetchesOnAFullLinkKeepTheirOriginAndWaitBeyondTheirTimeout(t *testing.T) {
	runFetches(t, "5s", func(t *testing.T, f *simtest.Federation, waitForFetches func() uint64) {
		start := time.Now()
		require.Equal(t, "small", string(f.RunAsUser(t, readerSite, "cat", "data:small").Stdout))
		require.Less(t, time.Since(start), 3*time.Second)
		require.Less(t, waitForFetches(), uint64(fetchCount*fileSize/8))
	})
}

func TestWaitingFetchesRunWhenTheirCoreIsPaused(t *testing.T) {
	runFetches(t, "1m", func(t *testing.T, f *simtest.Federation, waitForFetches func() uint64) {
		require.NoError(t, f.PauseTarget(t.Context(), readerSite+"-core"))
		waitForFetches()
	})
}
