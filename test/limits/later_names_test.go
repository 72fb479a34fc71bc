package limits

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

func TestReplicaThatMissesARevocationListsNoLaterName(t *testing.T) {
	runFederation(t, newTopology(5), func(t *testing.T, f *federation) {
		time.Sleep(10 * time.Second) // The groups' leaders spread over the sites.
		var status struct{ Groups []struct{ Leader string } }
		simtest.WaitUntil(t, func() error {
			if err := f.RunJSON(t.Context(), f.GetAdminProfile("site01"), &status, "core", "status"); err != nil ||
				status.Groups[0].Leader != status.Groups[2].Leader {
				return err
			}
			return errors.New("access and the shard have the same leader")
		})
		accessLeader, shardLeader := status.Groups[0].Leader, status.Groups[2].Leader
		followers := slices.DeleteFunc([]string{"site01", "site02", "site03", "site04", "site05"}, func(site string) bool {
			return site == accessLeader || site == shardLeader
		})
		owner, member := followers[0], followers[1]
		root := f.WriteFiles(t, "survey", map[string][]byte{"participant-17": {1}})
		f.RunAsUser(t, owner, "publish", root, "--name", "survey")
		f.RunAsUser(t, owner, "grant", "survey", sim.GetUser(member))
		f.RunAsUser(t, member, "cat", "survey:participant-17")

		require.NoError(t, f.AddPartition(sim.Partition{Sites: []string{member}, Others: []string{accessLeader}, CutsRelays: true}))
		f.RunAsUser(t, owner, "revoke", "survey", sim.GetUser(member))
		f.WriteFiles(t, "survey", map[string][]byte{"participant-18": {2}})
		f.RunAsUser(t, owner, "publish", root, "--name", "survey")
		time.Sleep(300 * time.Millisecond)
		for _, arguments := range [][]string{{"ls", "-r", "survey:"}, {"stat", "survey:participant-18"}, {"du", "survey:"}} {
			result, err := f.RunCommand(t.Context(), f.GetUserProfile(member), append(arguments, "--timeout", "1s")...)
			require.Error(t, err, "%q printed %s", arguments, result.Stdout)
			require.Empty(t, string(result.Stdout))
		}
	})
}
