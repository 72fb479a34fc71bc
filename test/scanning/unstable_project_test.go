package scanning

import (
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
	"github.com/fedstore/fedstore/test/virtual"
)

func TestProtectOfAProjectNamesItsUnstableFile(t *testing.T) {
	t.Parallel()
	virtual.Run(t, sim.NewTopology(5), func(t *testing.T, federation *simtest.Federation) {
		defer saveUnstableFile(t, federation)()
		federation.RunAsUser(t, "site01", "project", "create", "paper")
		federation.RunAsUser(t, "site01", "project", "add", "paper", "instrument:", "--no-scan")
		federation.RunAsUser(t, "site01", "grant", "paper", "researcher@site02")
		for _, site := range []string{"site01", "site02"} {
			result, err := federation.RunCommand(t.Context(), federation.GetUserProfile(site), "protect", "paper:")
			assert.ErrorContains(t, err, "exit status 5", site)
			assert.Contains(t, string(result.Stderr), "unstable", site)
		}
	})
}

func TestProtectOfAProjectAcceptsNoUnstableCopyOfAnAbortedStage(t *testing.T) {
	t.Parallel()
	virtual.Run(t, sim.NewTopology(5), func(t *testing.T, federation *simtest.Federation) {
		root := federation.WriteFiles(t, "instrument", map[string][]byte{"status": make([]byte, statusSize), "other": nil})
		federation.RunAsUser(t, "site01", "publish", root, "--name", "instrument")
		federation.RunAsUser(t, "site01", "protect", "instrument:other")
		defer startOverwrites(t, filepath.Join(root, "status"))()
		profilePath := federation.GetUserProfile("site01")
		var protect sync.WaitGroup
		protect.Go(func() {
			_, err := federation.RunCommand(t.Context(), profilePath, "protect", "instrument:status")
			assert.ErrorContains(t, err, "exit status 5")
		})
		// Each unprotect aborts the open stage, and each project pins the version that the index has then.
		const projectCount = 12
		for i := range projectCount {
			federation.RunAsUser(t, "site01", "unprotect", "instrument:other")
			federation.RunAsUser(t, "site01", "unprotect", "instrument:other", "--undo")
			federation.RunAsUser(t, "site01", "project", "create", fmt.Sprint("paper", i))
			federation.RunAsUser(t, "site01", "project", "add", fmt.Sprint("paper", i), "instrument:status", "--no-scan")
		}
		protect.Wait()
		var messages string
		for i := range projectCount {
			messages += string(federation.RequireExit(t, 5, profilePath, "protect", fmt.Sprintf("paper%d:", i)).Stderr)
		}
		assert.Contains(t, messages, "kept, but unstable")
	})
}

func TestProtectOfAProjectAcceptsNoReleasedUnstableCopy(t *testing.T) {
	t.Parallel()
	virtual.Run(t, sim.NewTopology(5), func(t *testing.T, federation *simtest.Federation) {
		stopOverwrites := sync.OnceFunc(saveUnstableFile(t, federation))
		defer stopOverwrites()
		profilePath := federation.GetUserProfile("site01")
		federation.RunAsUser(t, "site01", "project", "create", "paper")
		federation.RunAsUser(t, "site01", "project", "add", "paper", "instrument:", "--no-scan")
		federation.RunAsUser(t, "site01", "unprotect", "instrument:status")
		assert.Contains(t, string(federation.RequireExit(t, 5, profilePath, "protect", "paper:").Stderr), "kept, but unstable")

		// A stable read of the same content removes the mark.
		output := filepath.Join(t.TempDir(), "output")
		federation.RequireExit(t, 5, profilePath, "fetch", "instrument:", output)
		stopOverwrites()
		data, err := os.ReadFile(filepath.Join(output, "status"))
		require.NoError(t, err)
		federation.WriteFiles(t, "instrument", map[string][]byte{"status": data})
		federation.RunAsUser(t, "site01", "protect", "instrument:status")
		federation.RunAsUser(t, "site01", "protect", "paper:")
		assert.Equal(t, data, federation.RunAsUser(t, "site01", "cat", "paper:instrument/status", "--source", "durable").Stdout)
	})
}
