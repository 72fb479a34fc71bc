package evidence_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
	"github.com/fedstore/fedstore/test/virtual"
)

func TestMarginIsLimitedByTheVoters(t *testing.T) {
	t.Parallel()
	virtual.Run(t, sim.NewTopology(5), func(t *testing.T, f *simtest.Federation) {
		getStatus := func() status { return simtest.DecodeLines[status](t, f.RunAsAdmin(t, owner, "status", "--json"))[0] }
		f.RunAsUser(t, owner, "publish", f.WriteFiles(t, "survey", map[string][]byte{"a": {1}}), "--name", "survey")
		f.RunAsUser(t, owner, "protect", "survey:")
		require.Equal(t, [3]int{0, 0, 1}, getStatus().Stripes.ByMargin)

		require.NoError(t, f.DestroyTarget(t.Context(), "site05"))
		time.Sleep(time.Minute)
		f.RunAsAdmin(t, owner, "site", "declare-lost", "site05")
		time.Sleep(2 * time.Minute)
		stripes := getStatus().Stripes
		require.Zero(t, stripes.Degraded, "repair has finished")
		require.Equal(t, [3]int{0, 1, 0}, stripes.ByMargin, "two of the four voters are no majority")
	})
}

func TestStatusReportsAnIgnoredStoreConfiguration(t *testing.T) {
	t.Parallel()
	virtual.Run(t, sim.NewTopology(1), func(t *testing.T, f *simtest.Federation) {
		path := filepath.Join(f.Directory, "sites", owner, "config", "store.toml")
		valid, err := os.ReadFile(path)
		require.NoError(t, err)
		for _, change := range []func() error{
			func() error { return os.WriteFile(path, []byte("disks = ["), 0o600) },
			func() error { return os.Remove(path) },
		} {
			require.NoError(t, change())
			time.Sleep(30 * time.Second)
			require.Regexp(t, `configuration_ignored[^}]*store\.toml`, string(f.RunAsAdmin(t, owner, "status", "--json").Stdout))
			require.NoError(t, os.WriteFile(path, valid, 0o600))
			time.Sleep(30 * time.Second)
			require.NotContains(t, string(f.RunAsAdmin(t, owner, "status", "--json").Stdout), "configuration_ignored")
		}
	})
}
