package scanning

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

// startRewrites writes each of paths again and again, with bytes that are all equal, until the test ends.
func startRewrites(t *testing.T, sizeByPath map[string]int) {
	var writers sync.WaitGroup
	t.Cleanup(writers.Wait)
	for path, size := range sizeByPath {
		writers.Go(func() {
			for value := byte(1); t.Context().Err() == nil; value++ {
				file, err := os.OpenFile(path, os.O_WRONLY|os.O_TRUNC, 0)
				if !assert.NoError(t, err) {
					return
				}
				for range 2 {
					time.Sleep(time.Millisecond)
					_, err = file.Write(bytes.Repeat([]byte{value}, size/2))
					assert.NoError(t, err)
				}
				assert.NoError(t, file.Close())
				time.Sleep(10 * time.Millisecond)
			}
		})
	}
}

func TestProtectSavesWholeVersionsOfFilesThatKeepChanging(t *testing.T) {
	t.Parallel()
	const site = "site01"
	federation := simtest.Start(t, sim.NewTopology(5))
	root := federation.WriteFiles(t, "instrument", map[string][]byte{"status": nil, "preview": nil, "run": []byte("run")})
	federation.RunAsUser(t, site, "publish", root, "--name", "instrument")
	sizeByName := map[string]int{"status": 2000, "preview": 700_000}
	startRewrites(t, map[string]int{filepath.Join(root, "status"): sizeByName["status"], filepath.Join(root, "preview"): sizeByName["preview"]})
	time.Sleep(100 * time.Millisecond)
	for range 5 {
		var result struct {
			SnapshotID uint64 `json:"snapshot_id"`
		}
		require.NoError(t, federation.RunAsUser(t, site, "protect", "instrument:", "--json").DecodeJSON(&result))
		for name, size := range sizeByName {
			saved := federation.RunAsUser(t, site, "cat", "instrument:"+name, "--snapshot", fmt.Sprint(result.SnapshotID), "--source", "durable").Stdout
			require.Equal(t, size, len(saved), name)
			require.Equal(t, size, bytes.Count(saved, saved[:1]), "%s mixes two versions", name)
		}
	}
	type snapshot struct{ Complete bool }
	require.NotContains(t, simtest.DecodeLines[snapshot](t, federation.RunAsUser(t, site, "snapshot", "list", "instrument", "--json")), snapshot{})
}
