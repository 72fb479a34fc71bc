package upgrade

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

func TestRegionsOfTheFirstReleaseHoldAfterTheUpgrade(t *testing.T) {
	t.Parallel()
	simtest.AcquireSlot(t)
	const site = "site01"
	topology, released := newTopology(5, 3), getReleasedExecutable(t)
	for i := range 4 {
		topology.Sites[i].Regions = []string{"valley", "north"}
	}
	f := startReleasedFederation(t, topology, released)
	requireExit := func(expectedCode int, arguments ...string) string {
		t.Helper()
		return string(f.RequireExit(t, expectedCode, f.GetUserProfile(site), arguments...).Stderr)
	}
	publishFiles := func(name string, files map[string][]byte) string {
		directory := f.WriteFiles(t, name, files)
		requireExit(0, "publish", directory, "--name", name)
		return directory
	}
	narrowed := publishFiles("narrowed", map[string][]byte{"wide": {1}})
	requireExit(0, "protect", "narrowed:")
	requireExit(0, "publish", narrowed, "--name", "narrowed", "--region", "north")
	severalBlocks := simtest.GenerateBytes(2, 600<<10)
	mixed := publishFiles("mixed", map[string][]byte{"narrow": {1}, "wide": severalBlocks})
	requireExit(0, "protect", "mixed:narrow", "--region", "north")
	requireExit(0, "protect", "mixed:")

	f.upgradeStopped(t)
	f.waitForStatus(t, site, func(s status) bool { return isActivated(s) && s.DurableWritesReady })
	require.Contains(t, requireExit(6, "protect", "mixed:", "--region", "nowhere"), "unknown region")
	require.Contains(t, requireExit(6, "protect", "narrowed:"), `"wide" is already saved in region "valley"`)
	// A version that is saved again stays in its narrower region.
	for _, content := range [][]byte{{3}, {1}} {
		publishFiles("mixed", map[string][]byte{"narrow": content})
		requireExit(0, "protect", "mixed:")
	}
	require.Contains(t, string(f.RunAsUser(t, site, "stat", "mixed:narrow", "--json").Stdout), `"region":"north"`)
	requireExit(0, "protect", "narrowed:", "--region", "north")
	requireExit(0, "protect", "narrowed:")

	requireExit(0, "compact", "mixed")
	requireExit(0, "publish", mixed, "--name", "mixed", "--region", "north")
	require.Contains(t, string(f.RunAsUser(t, site, "stat", "mixed:wide", "--json").Stdout), `"region":"north"`)
	contents := map[string][]byte{"narrowed:wide": {1}, "mixed:narrow": {1}, "mixed:wide": severalBlocks}
	for target, expected := range contents {
		result := f.RunAsUser(t, site, "cat", target, "--source", "durable")
		require.True(t, bytes.Equal(expected, result.Stdout), target)
	}
}
