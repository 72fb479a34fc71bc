package reachability_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

func TestLeaveNeedsReadableStoresAndReachableSites(t *testing.T) {
	t.Parallel()
	const leaving, holder, slow, stopped, target = "site02", "site03", "site04", "site05", "site06"
	f := startFederation(t, 5, "")
	f.saveFile("data")
	require.NoError(t, f.AddSite(t.Context(), sim.SiteTopology{Name: target, DiskCount: new(3)}))
	waitForLeaveError := func(expected string) {
		simtest.WaitUntil(t, func() error {
			result, err := f.RunCommand(t.Context(), f.GetAdminProfile(leaving),
				"site", "leave", leaving, "--timeout", "3s")
			require.Error(t, err, "site leave says that the disks can be erased")
			if strings.Contains(string(result.Stderr), expected) {
				return nil
			}
			return err
		})
	}

	require.NoError(t, f.SetLinkRate(slow, 1))
	require.NoError(t, f.BlockPort(target, "store"))
	require.NoError(t, f.BlockPort(holder, "store"))
	waitForLeaveError(leaving + " holds") // The drain begins before the stores are known to be unreadable.
	current := f.waitForStatus("two unreadable stores", func(s status) bool {
		nodes := s.listWarnedNodes("store_unreadable")
		return slices.Contains(nodes, "core@"+target) && slices.Contains(nodes, "core@"+holder)
	})
	require.Equal(t, 1, current.Stripes.Degraded)
	require.Equal(t, 3, current.getSite(slow).DiskCount, "a slow store counts as down")
	require.NoError(t, f.SetLinkRate(slow, 1000))
	require.Zero(t, f.waitForState(leaving, "draining").getSite(target).UsedBytes,
		"an unreadable store received a group")

	require.NoError(t, f.UnblockPorts())
	require.NoError(t, f.BlockPort(holder, "store"))
	waitForLeaveError("store of " + holder)

	require.NoError(t, f.KillTarget(t.Context(), stopped))
	f.waitForState(stopped, "unreachable")
	require.NoError(t, f.UnblockPorts())
	waitForLeaveError("4 sites would remain")
	f.RunAsAdmin(t, leaving, "site", "resume", leaving)
	refusal := f.RequireExit(t, 1, f.GetAdminProfile(leaving), "site", "leave", leaving)
	require.Contains(t, string(refusal.Stderr), "wait for "+stopped)

	require.NoError(t, f.StartTarget(t.Context(), stopped))
	f.waitForState(stopped, "up")
	f.RunAsAdmin(t, leaving, "site", "leave", leaving, "--timeout", simtest.Timeout.String())
	for _, site := range []string{leaving, slow, stopped} {
		require.NoError(t, f.KillTarget(t.Context(), site+"-store"))
	}
	f.requireRestorable("data")
}
