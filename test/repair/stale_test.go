package repair_test

import (
	"errors"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/sim"
	"github.com/fedstore/fedstore/internal/sim/simtest"
)

// stalePeriod is longer than an election, and shorter than the timeout of a proposal.
const stalePeriod = 3 * time.Second

func getDurabilityLeader(t *testing.T, federation *simtest.Federation) (leader string) {
	simtest.WaitUntil(t, func() error {
		var replica struct {
			Groups []struct{ Group, Leader string }
		}
		err := federation.RunJSON(t.Context(), federation.GetAdminProfile(owner), &replica, "core", "status")
		for _, group := range replica.Groups {
			if leader = group.Leader; group.Group == "durability" && leader != "" {
				return nil
			}
		}
		return errors.Join(errors.New("the durability group has no leader"), err)
	})
	return leader
}

// requireStalePledgeIsNotUsed lets the core of writer plan a stripe from a view in which target has the
// largest pledge, after target has withdrawn it.
func requireStalePledgeIsNotUsed(t *testing.T, federation *simtest.Federation, writer, target string) {
	directory := federation.WriteFiles(t, "stale", map[string][]byte{"file": simtest.GenerateBytes(1, 4<<20)})
	federation.RunAsUser(t, writer, "publish", directory, "--name", "stale", "--region", "valley")
	// With this budget, a group that reaches target stays there for several seconds.
	federation.RunAsAdmin(t, target, "site", "set", target, "--pledge", "1PiB", "--repair-mbit", "1")
	federation.RunAsAdmin(t, writer, "status") // its core catches up
	stripes := simtest.DecodeLines[struct{ ID uint64 }](t, federation.RunAsAdmin(t, owner, "stripe", "list", "--json"))

	require.NoError(t, federation.AddPartition(sim.Partition{Sites: []string{writer}}))
	federation.RunAsAdmin(t, target, "site", "set", target, "--pledge", "1")
	federation.RunAsAdmin(t, target, "status") // the durability group catches up
	command := federation.NewCommand(t.Context(), federation.GetUserProfile(writer), "protect", "stale:")
	command.Stderr = t.Output()
	require.NoError(t, command.Start())
	time.Sleep(stalePeriod)
	require.NoError(t, federation.HealPartitions())
	require.NoError(t, command.Wait())
	for path, header := range readHeaders(filepath.Join(federation.Directory, "sites", target)) {
		require.LessOrEqual(t, header.StripeID, stripes[len(stripes)-1].ID, path)
	}
}
