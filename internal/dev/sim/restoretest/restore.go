// Package restoretest runs `core restore` in a simulated federation, and fails the test on a refusal without cause.
package restoretest

import (
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/consensus"
	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
	"github.com/fedstore/fedstore/internal/network/config"
	"github.com/fedstore/fedstore/internal/network/identity"
	"github.com/fedstore/fedstore/internal/server/core"
	"github.com/fedstore/fedstore/internal/server/core/backup"
	"github.com/fedstore/fedstore/internal/state/access/membership"
)

// The refusals that --allow-data-loss overrides.
const (
	CauseLaterCopies    = "has later copies"
	CauseDeletedStripes = "of its stripes have been deleted"
	CauseSilentStores   = "stores that may have deleted its stripes do not answer"
)

// Request describes one restore.
type Request struct {
	// Site has a core that is stopped and reset.
	Site       string
	BackupPath string
	// GoneSites are passed to --without-site.
	GoneSites []string
	// DataLossCauses are the refusals that the scenario has provoked.
	DataLossCauses []string
}

// RestoreBackup adds each --allow flag only after an expected refusal, and returns the JSON result of the run that
// succeeds. Two causes of a refusal depend on timing, so it accepts them only if the disks confirm them: a scheduled
// backup that is ahead of request.BackupPath, and an entry that committed while the cores were being killed.
func RestoreBackup(t testing.TB, federation *simtest.Federation, request Request) sim.CommandResult {
	t.Helper()
	configPath := filepath.Join(federation.Directory, "sites", request.Site, "config", "core.toml")
	configuration, err := config.LoadNode(configPath)
	require.NoError(t, err)
	causes := slices.Clone(request.DataLossCauses)
	indexes, err := backup.ReadIndexes(request.BackupPath)
	require.NoError(t, err)
	newest := backup.FindNewestBackup(configuration.StateDirectories, loadTrust(t, configuration).GetDirectory())
	if newest.AccessIndex > indexes[raftgroup.Access] || newest.DurabilityIndex > indexes[raftgroup.Durability] {
		causes = append(causes, fmt.Sprintf("later metadata is in the backup %q", newest.Path))
	}

	arguments := []string{"core", "restore", request.BackupPath, "--config", configPath, "--json"}
	for _, site := range request.GoneSites {
		arguments = append(arguments, "--without-site", site)
	}
	runRestore := func(flags ...string) (_ sim.CommandResult, refusal string) {
		arguments = append(arguments, flags...)
		result, err := federation.RunCommand(t.Context(), federation.GetAdminProfile(request.Site), arguments...)
		if err == nil {
			return result, ""
		}
		refusal = string(result.Stderr)
		require.Equal(t, 1, result.ExitCode, refusal)
		require.NotEmpty(t, refusal, err)
		t.Logf("%q was refused: %s", arguments, refusal)
		return result, refusal
	}

	result, refusal := runRestore()
	requireDataLossCauses(t, refusal, causes)
	if refusal == "" {
		return result
	}
	var flags []string
	if len(causes) > 0 {
		flags = append(flags, "--allow-data-loss")
	}
	if strings.Contains(refusal, "--allow-unknown-restrictions") {
		require.True(t, mayReplicaBeStale(t, federation, configuration, request.GoneSites),
			"refused although the reset replica is current: %s", refusal)
		flags = append(flags, "--allow-unknown-restrictions")
	}
	require.NotEmpty(t, flags, "unexpected refusal: %s", refusal)
	if result, refusal = runRestore(flags...); refusal == "" {
		return result
	}

	// Without a current replica, a gateway answers for its stopped core only under --allow-data-loss.
	require.Empty(t, causes, "refused with %q: %s", flags, refusal)
	require.Contains(t, refusal, "sites that may have later metadata do not answer")
	require.NotContains(t, refusal, "--allow-")
	return federation.RunAsAdmin(t, request.Site, append(arguments, "--allow-data-loss")...)
}

// requireDataLossCauses requires that refusal has each of causes, and no other that --allow-data-loss overrides.
func requireDataLossCauses(t testing.TB, refusal string, causes []string) {
	t.Helper()
	for _, cause := range causes {
		require.Contains(t, refusal, cause)
	}
	require.Equal(t, len(causes), strings.Count(refusal, "--allow-data-loss"), "expected only %q in: %s", causes, refusal)
}

// mayReplicaBeStale reports whether a core has no reset replica with every entry, or most voters are in goneSites.
func mayReplicaBeStale(t testing.TB, federation *simtest.Federation, configuration *config.Node, goneSites []string) bool {
	t.Helper()
	// The refused restore has cached the newest directory of the surviving nodes.
	directory := loadTrust(t, configuration).GetDirectory()
	survivingVoters := slices.DeleteFunc(slices.Clone(directory.Voters), func(voter string) bool {
		return slices.Contains(goneSites, voter)
	})
	hasReplica := len(consensus.ListResetReplicas(newReplicaConfig(t, configuration))) > 0
	return !hasReplica || 2*len(survivingVoters) < len(directory.Voters) ||
		directory.Version > readResetDirectoryVersion(t, configuration) || isOtherReplicaAhead(t, federation, configuration)
}

func loadTrust(t testing.TB, configuration *config.Node) *identity.Trust {
	t.Helper()
	trust, err := identity.LoadTrust(configuration.OpenState())
	require.NoError(t, err)
	return trust
}

// readResetDirectoryVersion returns the highest directory version in the reset replicas of a core.
func readResetDirectoryVersion(t testing.TB, configuration *config.Node) (directoryVersion uint64) {
	t.Helper()
	replica := newReplicaConfig(t, configuration)
	roots := consensus.ListResetReplicas(replica)
	require.NotEmpty(t, roots)
	for _, root := range roots {
		err := consensus.ReadResetReplica(replica, root, raftgroup.Access, func(state kv.Reader, _ uint64) error {
			directory, err := membership.GetDirectory(state)
			directoryVersion = max(directoryVersion, directory.GetVersion())
			return err
		})
		require.NoError(t, err, root)
	}
	return directoryVersion
}

func newReplicaConfig(t testing.TB, configuration *config.Node) consensus.Config {
	t.Helper()
	trust := loadTrust(t, configuration)
	return core.NewReplicaConfig(trust.GetSite(configuration.Site), trust.GetDirectory().GetIndexShardCount(),
		configuration.StateDirectories, slog.New(slog.DiscardHandler))
}

// isOtherReplicaAhead reports whether another site's reset replica has an entry that those of a core lack.
func isOtherReplicaAhead(t testing.TB, federation *simtest.Federation, configuration *config.Node) bool {
	t.Helper()
	replica := newReplicaConfig(t, configuration)
	allRoots, err := filepath.Glob(filepath.Join(federation.Directory, "sites", "*", "*", "core", "raft.reset-*"))
	require.NoError(t, err)
	return slices.ContainsFunc([]raftgroup.ID{raftgroup.Access, raftgroup.Durability}, func(group raftgroup.ID) bool {
		getLastIndex := func(roots []string) (lastIndex uint64) {
			for _, root := range roots {
				// An unreadable replica shows no entry.
				_ = consensus.ReadResetReplica(replica, root, group, func(_ kv.Reader, index uint64) error {
					lastIndex = max(lastIndex, index)
					return nil
				})
			}
			return lastIndex
		}
		return getLastIndex(allRoots) > getLastIndex(consensus.ListResetReplicas(replica))
	})
}
