package upgrade

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

// The owner's agent is upgraded first, and so works against released cores.
func TestRegionsHoldBeforeAndAfterTheActivation(t *testing.T) {
	t.Parallel()
	simtest.AcquireSlot(t)
	const site = "site01"
	topology, released := newTopology(5, 3), getReleasedExecutable(t)
	for i := range 4 {
		topology.Sites[i].Regions = []string{"valley", "north"}
	}
	f := startFederation(t, topology, released)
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

	checkRegions := func() {
		require.Contains(t, requireExit(6, "protect", "narrowed:"), `"wide" is already saved in region "valley"`)
		// A version that is saved again stays in its narrower region.
		for _, content := range [][]byte{{3}, {1}} {
			publishFiles("mixed", map[string][]byte{"narrow": content})
			requireExit(0, "protect", "mixed:")
		}
		require.Contains(t, string(f.RunAsUser(t, site, "stat", "mixed:narrow", "--json").Stdout), `"region":"north"`)
	}
	require.Contains(t, requireExit(4, "compact", "mixed", "--timeout", "2s"), "upgrade it")
	f.restartNodes(t, simtest.GetExecutable(), site, "agent")
	checkRegions()
	requireExit(6, "publish", mixed, "--name", "mixed", "--region", "north")
	requireExit(6, "protect", "mixed:wide", "--region", "north")
	require.Contains(t, requireExit(4, "compact", "mixed", "--timeout", "2s"), "needs federation version 2")

	// The narrowing waits for the wider upload of its file, and then finds the wider copy.
	publishFiles("race", map[string][]byte{"large": simtest.GenerateBytes(1, 100<<20), "small": {1}})
	require.NoError(t, f.SetLinkRate(site, 20))
	upload := f.NewCommand(t.Context(), f.GetUserProfile(site), "protect", "race:")
	require.NoError(t, upload.Start())
	simtest.WaitUntil(t, func() error {
		listing := string(f.RunAsAdmin(t, site, "stripe", "list", "--reserved", "--json").Stdout)
		if !strings.Contains(listing, `"state":"reserved"`) {
			return fmt.Errorf("no stripe is reserved: %s", listing)
		}
		return nil
	})
	requireExit(4, "protect", "race:small", "--region", "north", "--timeout", "3s")
	require.NoError(t, f.SetLinkRate(site, 1000))
	require.NoError(t, upload.Wait())
	require.Contains(t, requireExit(6, "protect", "race:small", "--region", "north"), "is already saved")

	for _, name := range f.listSites() {
		f.restartNodes(t, simtest.GetExecutable(), name, "core", "gateway", "store")
	}
	f.waitForStatus(t, site, func(s status) bool { return isActivated(s) && s.DurableWritesReady })
	// Only the core's check, which needs the migration, has this message.
	simtest.WaitUntil(t, func() error {
		message := requireExit(6, "protect", "mixed:", "--region", "nowhere")
		if !strings.Contains(message, "unknown region") {
			return fmt.Errorf("the stripes have no summaries yet: %s", message)
		}
		return nil
	})
	checkRegions()
	requireExit(0, "protect", "narrowed:", "--region", "north")
	requireExit(0, "protect", "narrowed:")

	// The agent of site02 has not been upgraded.
	requireOldAgentExit := func(expectedCode int, arguments ...string) {
		result := f.RequireExit(t, expectedCode, f.GetUserProfile("site02"), arguments...)
		require.Equal(t, expectedCode != 0, bytes.Contains(result.Stderr, []byte("upgrade it")), "%s", result.Stderr)
	}
	unruled := f.WriteFiles(t, "unruled", map[string][]byte{"a": {1}})
	for range 2 {
		requireOldAgentExit(0, "publish", unruled, "--name", "unruled", "--region", "valley")
	}
	requireOldAgentExit(4, "publish", unruled, "--name", "unruled", "--region", "north", "--timeout", "2s")
	requireOldAgentExit(4, "protect", "unruled:", "--region", "north", "--timeout", "2s")

	// The released client reads what a compaction has moved.
	requireExit(0, "compact", "mixed")
	requireExit(0, "publish", mixed, "--name", "mixed", "--region", "north")
	require.Contains(t, string(f.RunAsUser(t, site, "stat", "mixed:wide", "--json").Stdout), `"region":"north"`)
	contents := map[string][]byte{"narrowed:wide": {1}, "mixed:narrow": {1}, "mixed:wide": severalBlocks}
	for target, expected := range contents {
		result, err := f.WithExecutable(released).RunCommand(t.Context(), f.GetUserProfile(site),
			"cat", target, "--source", "durable")
		require.NoError(t, err)
		require.True(t, bytes.Equal(expected, result.Stdout), target)
	}
}
