package mainjob

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

func TestRevocationTakesEffectAtEverySite(t *testing.T) {
	t.Parallel()
	const partitioned = "site03"
	federation := simtest.Start(t, sim.NewTopology(14))
	source := federation.WriteFiles(t, "data", map[string][]byte{"file": simtest.GenerateBytes(1, 100_000), "empty": nil})
	var readers []string
	for number := 2; number <= 14; number++ {
		readers = append(readers, fmt.Sprintf("site%02d", number))
	}
	shareCollection(t, federation, source, []string{"data:"}, readers...)
	outputs := map[string]string{}
	for _, site := range readers {
		outputs[site] = t.TempDir()
		federation.RunAsUser(t, site, "fetch", "study:", outputs[site], "--source", "durable")
	}

	require.NoError(t, federation.AddPartition(sim.Partition{Sites: []string{partitioned}}))
	requireRefusal := func(site string, expectedCode int, timeout string) {
		newOutput := t.TempDir()
		var attempts errgroup.Group
		for _, arguments := range [][]string{
			{"fetch", "study:", newOutput, "--source", "origin"},
			{"fetch", "study:", newOutput, "--source", "durable"},
			{"fetch", "study:", outputs[site]}, // Every file is already there.
			{"cat", "study:data/file"},
			{"cat", "study:data/empty"},
		} {
			attempts.Go(func() error {
				result, err := federation.RunCommand(t.Context(), federation.GetUserProfile(site), append(arguments, "--timeout", timeout)...)
				assert.Equal(t, expectedCode, result.ExitCode, "%s: %q: %v", site, arguments, err)
				if arguments[0] == "cat" {
					assert.Empty(t, result.Stdout)
				}
				return nil
			})
		}
		require.NoError(t, attempts.Wait())
		require.Empty(t, readTree(t, newOutput))
	}
	for _, site := range readers {
		federation.RunAsUser(t, origin, "revoke", "study", sim.GetUser(site))
		if site == partitioned {
			requireRefusal(site, 4, "3s")
		} else {
			requireRefusal(site, 3, "60s")
		}
	}
	require.NoError(t, federation.HealPartitions())
	requireRefusal(partitioned, 3, "60s")
}

func TestGrantCoversOnlyItsFiles(t *testing.T) {
	t.Parallel()
	const reader = "site05"
	federation := simtest.Start(t, sim.NewTopology(5))
	files := map[string][]byte{"shared": simtest.GenerateBytes(1, 5000), "private": simtest.GenerateBytes(2, 5000), "removed": simtest.GenerateBytes(3, 5000)}
	shareCollection(t, federation, federation.WriteFiles(t, "data", files), []string{"data:shared", "data:removed"}, reader)
	federation.RunAsUser(t, origin, "project", "remove", "study", "data/removed")

	profile := federation.GetUserProfile(reader)
	for _, fetchSource := range []string{"origin", "durable"} {
		output := t.TempDir()
		federation.RunAsUser(t, reader, "fetch", "study:", output, "--source", fetchSource)
		require.Equal(t, map[string][]byte{"data/shared": files["shared"]}, readTree(t, output))
		for _, target := range []string{"study:data/private", "study:data/removed", "data:private", "data:shared"} {
			federation.RequireExit(t, 3, profile, "fetch", target, output, "--source", fetchSource)
		}
	}
	// A reader neither extends nor passes on a grant, and an administrator has no access.
	federation.RequireExit(t, 3, profile, "project", "add", "study", "data:private")
	federation.RequireExit(t, 3, profile, "grant", "study", sim.GetUser("site04"))
	federation.RequireExit(t, 3, profile, "revoke", "study", sim.GetUser(origin))
	federation.RequireExit(t, 3, federation.GetAdminProfile(origin), "cat", "data:shared")
}
