package mainjob

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

func TestProtectReplacesACopyLostBeyondTolerance(t *testing.T) {
	t.Parallel()
	federation := simtest.Start(t, sim.NewTopology(5))
	expected := simtest.GenerateBytes(1, 1<<20)
	shareCollection(t, federation, federation.WriteFiles(t, "data", map[string][]byte{"kept": expected, "changed": simtest.GenerateBytes(2, 4<<20)}), []string{"data:"})
	// The changed original has bytes in every group, so the agent can regenerate none.
	federation.WriteFiles(t, "data", map[string][]byte{"changed": {2, 3}})
	type stripe struct {
		Fragments []struct {
			Site, Disk   string
			Group, Index int
		}
	}
	fragments := simtest.DecodeLines[stripe](t, federation.RunAsAdmin(t, origin, "stripe", "list", "--json"))[0].Fragments
	// Running stores would repair the first group before the third is lost.
	var stores []string
	for _, fragment := range fragments {
		if fragment.Index == 0 {
			stores = append(stores, fragment.Site+"-store")
			require.NoError(t, federation.PauseTarget(t.Context(), fragment.Site+"-store"))
		}
	}
	for _, fragment := range fragments {
		if fragment.Group < 3 && fragment.Index < 2 {
			require.NoError(t, federation.WipeDisk(fragment.Site, fragment.Disk))
		}
	}
	for _, store := range stores {
		require.NoError(t, federation.ResumeTarget(t.Context(), store))
	}
	simtest.WaitUntil(t, func() error {
		var status struct{ Stripes struct{ Unreadable int } }
		if err := federation.RunJSON(t.Context(), federation.GetAdminProfile(origin), &status, "status"); err != nil || status.Stripes.Unreadable == 1 {
			return err
		}
		return fmt.Errorf("status has %d unreadable stripes, expected 1", status.Stripes.Unreadable)
	})
	for _, arguments := range [][]string{{"stat", "data:kept", "--json"}, {"ls", "data:kept", "--json"}} {
		require.Contains(t, string(federation.RunAsUser(t, origin, arguments...).Stdout), `"durable":false,"copy_lost":true`)
	}
	require.Contains(t, string(federation.RequireExit(t, 1, federation.GetAdminProfile(origin), "fsck").Stderr), `"data:kept", hash`)
	federation.RunAsUser(t, origin, "protect", "data:kept")
	require.Contains(t, string(federation.RunAsUser(t, origin, "stat", "data:kept", "--json").Stdout), `"durable":true`)
	require.Equal(t, expected, federation.RunAsUser(t, origin, "cat", "data:kept", "--source", "durable").Stdout)
}

func TestProtectAndStatusDoNotOverstate(t *testing.T) {
	t.Parallel()
	topology := sim.NewTopology(5)
	for index := range topology.Sites {
		topology.Sites[index].DiskCount, topology.Sites[index].Pledge = new(2), "1MiB"
	}
	federation := simtest.Start(t, topology)
	federation.RemoveQuota(t, origin)
	getHealth := func() (health sim.Health) {
		require.NoError(t, federation.RunJSON(t.Context(), federation.GetAdminProfile(origin), &health, "status"))
		return health
	}
	// Each file is about a hundredth of the pledges, so a byte still fits when the next one does not.
	for index, exitCode := 0, 0; exitCode == 0; index++ {
		name := fmt.Sprint(index)
		federation.RunAsUser(t, origin, "publish", federation.WriteFiles(t, "data", map[string][]byte{name: simtest.GenerateBytes(1, 50<<10+index)}), "--name", "data")
		result, _ := federation.RunCommand(t.Context(), federation.GetUserProfile(origin), "protect", "data:"+name)
		exitCode = result.ExitCode
		require.Contains(t, []int{0, 6}, exitCode, "%s", result.Stderr)
	}
	require.False(t, getHealth().DurableWritesReady)

	fragments := simtest.DecodeLines[struct{ Fragments []struct{ Site string } }](t, federation.RunAsAdmin(t, origin, "stripe", "list", "--json"))[0].Fragments
	for _, fragmentIndex := range []int{0, 2, 4} {
		require.NoError(t, federation.KillTarget(t.Context(), fragments[fragmentIndex].Site+"-store"))
	}
	simtest.WaitUntil(t, func() error {
		if result, _ := federation.RunCommand(t.Context(), federation.GetUserProfile(origin), "protect", "data:0", "--timeout", "3s"); result.ExitCode != 4 ||
			!bytes.Contains(result.Stderr, []byte("cannot be read now")) {
			return fmt.Errorf("protect of an unreadable copy exited with code %d: %s", result.ExitCode, result.Stderr)
		}
		return nil
	})
}
