package mainjob

import (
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
	federation.RunAsUser(t, origin, "protect", "data:kept")
	require.Equal(t, expected, federation.RunAsUser(t, origin, "cat", "data:kept", "--source", "durable").Stdout)
}
