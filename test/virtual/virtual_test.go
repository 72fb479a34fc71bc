package virtual

import (
	"fmt"
	"os"
	"os/exec"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

func TestSavedFileSurvivesFaults(t *testing.T) {
	t.Parallel()
	Run(t, sim.NewTopology(5), func(t *testing.T, federation *simtest.Federation) {
		content := simtest.GenerateBytes(1, 300_000)
		federation.RunAsUser(t, "site01", "publish", federation.WriteFiles(t, "survey", map[string][]byte{"a": content}), "--name", "survey")
		federation.RunAsUser(t, "site01", "protect", "survey:")

		require.NoError(t, federation.AddPartition(sim.Partition{Sites: []string{"site01"}}))
		federation.RequireExit(t, 4, federation.GetUserProfile("site01"), "project", "create", "paper")
		require.NoError(t, federation.HealPartitions())
		require.NoError(t, federation.KillTarget(t.Context(), "site01"))
		require.NoError(t, federation.StartTarget(t.Context(), "site01"))
		time.Sleep(time.Minute)
		require.NoError(t, federation.DestroyTarget(t.Context(), "site04"))
		require.NoError(t, federation.PauseTarget(t.Context(), "site05"))
		time.Sleep(time.Minute)
		require.Equal(t, content, federation.RunAsUser(t, "site01", "cat", "survey:a", "--source", "durable").Stdout)
		metrics, err := federation.GetCoreMetrics(t.Context(), "site02")
		require.NoError(t, err)
		require.Contains(t, metrics, "fedstore_request_duration_seconds")
	})
}

func TestVersion3LastsUntilActivationIsAllowed(t *testing.T) {
	t.Parallel()
	RunAtVersion3(t, sim.NewTopology(3), func(t *testing.T, federation *simtest.Federation) {
		time.Sleep(time.Minute)
		require.Contains(t, string(federation.RunAsAdmin(t, "site02", "status", "--json").Stdout), `"federation_version":3`)
		AllowActivation(t, federation)
		time.Sleep(20 * time.Second)
		require.Contains(t, string(federation.RunAsAdmin(t, "site02", "status", "--json").Stdout), fmt.Sprint(`"federation_version":`, version.Supported))
	})
}

func TestWatchdogNamesBlockedGoroutine(t *testing.T) {
	t.Parallel()
	if os.Getenv(childVariable) == "" {
		child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		child.Env = append(os.Environ(), childVariable+"="+t.Name(), "TMPDIR="+t.TempDir())
		output, err := child.CombinedOutput()
		require.Error(t, err)
		require.Regexp(t, `(?s)virtual time has stopped.*sync\.Mutex\.Lock.*virtual\.sleepUnderMutex`, string(output))
		return
	}
	Run(t, sim.NewTopology(1), func(*testing.T, *simtest.Federation) {
		var mutex sync.Mutex
		go sleepUnderMutex(&mutex)
		sleepUnderMutex(&mutex)
	})
}

func sleepUnderMutex(mutex *sync.Mutex) {
	mutex.Lock()
	defer mutex.Unlock()
	time.Sleep(time.Second)
}
