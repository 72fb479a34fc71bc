// Package restoretest runs `core restore` in a simulated federation, and fails the test on a refusal without cause.
package restoretest

import (
	"log/slog"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/consensus"
	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
	"github.com/fedstore/fedstore/internal/network/config"
	"github.com/fedstore/fedstore/internal/network/identity"
	"github.com/fedstore/fedstore/internal/server/core"
	"github.com/fedstore/fedstore/internal/state/access/membership"
)

// The refusals that --allow-data-loss overrides.
const (
	CauseLaterMetadata  = "later metadata is in"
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
	// IsSourceOnly passes --source-only, which discards any later metadata.
	IsSourceOnly bool
	// IsDiverged is set if replicas differ, so that the restore must discard later metadata without that flag.
	IsDiverged bool
	// DataLossCauses are the refusals that the scenario has provoked.
	DataLossCauses []string
}

// RestoreBackup adds --allow-data-loss only after an expected refusal, and returns the JSON result of the run that
// succeeds. An entry can commit while the cores are being killed, so it accepts a refusal for a missing entry if the
// disks confirm that.
func RestoreBackup(t testing.TB, federation *simtest.Federation, request Request) sim.CommandResult {
	t.Helper()
	configPath := filepath.Join(federation.Directory, "sites", request.Site, "config", "core.toml")
	configuration, err := config.LoadNode(configPath)
	require.NoError(t, err)
	arguments := []string{"core", "restore", request.BackupPath, "--config", configPath, "--json"}
	for _, site := range request.GoneSites {
		arguments = append(arguments, "--without-site", site)
	}
	if request.IsSourceOnly {
		arguments = append(arguments, "--source-only")
	}
	result, err := federation.RunCommand(t.Context(), federation.GetAdminProfile(request.Site), arguments...)
	var refusal string
	if err != nil {
		refusal = string(result.Stderr)
		require.Equal(t, 1, result.ExitCode, refusal)
		require.Contains(t, refusal, "was not restored", err)
		t.Logf("%q was refused: %s", arguments, refusal)
	}
	causes := slices.Clone(request.DataLossCauses)
	mayDiscard := request.IsSourceOnly || request.IsDiverged
	if mayDiscard && strings.Contains(refusal, CauseLaterMetadata) && !slices.Contains(causes, CauseLaterMetadata) {
		causes = append(causes, CauseLaterMetadata) // An idle federation commits entries too.
	}
	const missingEntry, silentSites = "later metadata was seen at", "sites that may have later metadata do not answer"
	if strings.Contains(refusal, missingEntry) || strings.Contains(refusal, silentSites) {
		require.True(t, mayReplicaBeStale(t, federation, configuration, request.GoneSites),
			"refused although the reset replica is current: %s", refusal)
	}
	if strings.Contains(refusal, missingEntry) {
		causes = append(causes, missingEntry)
	}
	requireDataLossCauses(t, refusal, causes)
	if refusal == "" {
		return result
	}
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
	// The refused restore has cached the newest registry of the surviving nodes.
	registry := loadTrust(t, configuration).GetRegistry()
	survivingVoters := slices.DeleteFunc(slices.Clone(registry.Voters), func(voter string) bool {
		return slices.Contains(goneSites, voter)
	})
	hasReplica := len(consensus.ListResetReplicas(newReplicaConfig(t, configuration))) > 0
	return !hasReplica || 2*len(survivingVoters) < len(registry.Voters) ||
		registry.Version > readResetRegistryVersion(t, configuration) || isOtherReplicaAhead(t, federation, configuration)
}

func loadTrust(t testing.TB, configuration *config.Node) *identity.Trust {
	t.Helper()
	trust, err := identity.LoadTrust(configuration.OpenState())
	require.NoError(t, err)
	return trust
}

// readResetRegistryVersion returns the highest registry version in the reset replicas of a core.
func readResetRegistryVersion(t testing.TB, configuration *config.Node) (registryVersion uint64) {
	t.Helper()
	replica := newReplicaConfig(t, configuration)
	roots := consensus.ListResetReplicas(replica)
	require.NotEmpty(t, roots)
	for _, root := range roots {
		reset := &consensus.ResetReplica{Root: root, Machines: replica.Machines}
		err := reset.ReadGroup(raftgroup.Access, func(state kv.Reader, _ *pb.RaftAppliedState) error {
			registry, err := membership.GetRegistry(state)
			registryVersion = max(registryVersion, registry.GetVersion())
			return err
		})
		require.NoError(t, err, root)
	}
	return registryVersion
}

func newReplicaConfig(t testing.TB, configuration *config.Node) consensus.Config {
	t.Helper()
	trust := loadTrust(t, configuration)
	return core.NewReplicaConfig(trust.GetSite(configuration.Site), trust.GetRegistry().GetIndexShardCount(),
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
				reset := &consensus.ResetReplica{Root: root, Machines: replica.Machines}
				_ = reset.ReadGroup(group, func(_ kv.Reader, state *pb.RaftAppliedState) error {
					lastIndex = max(lastIndex, state.Index)
					return nil
				})
			}
			return lastIndex
		}
		return getLastIndex(allRoots) > getLastIndex(consensus.ListResetReplicas(replica))
	})
}
