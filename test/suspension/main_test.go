// Package suspension tests what a restore suspends and what each confirmation ends.
package suspension

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
	"github.com/fedstore/fedstore/test/virtual"
)

func TestMain(m *testing.M) { simtest.RunTests(m) }

// The user of ownerSite owns the collection "data". That of leadSite owns the project "study", which has all its files
// and the tag "v1", and which the user of readerSite reads.
const ownerSite, leadSite, readerSite = "site01", "site02", "site03"

const (
	exitInvalid, exitDenied, exitUnavailable = 2, 3, 4

	// userName is that of sim.GetUser.
	userName = "researcher"
	remedy   = "fedstore restore confirm"
)

var allSites = []string{ownerSite, leadSite, readerSite, "site04", "site05", "site06"}

type federation struct {
	*simtest.Federation
	t    *testing.T
	root string
	// confirmationFlags are added to runRestoreCommand for the user of ownerSite.
	confirmationFlags []string
}

// newTopology returns allSites. All are in the region "wide", and all but the last in "narrow".
func newTopology() sim.Topology {
	topology := sim.NewTopology(len(allSites))
	topology.RoundTripMS, topology.RetentionPeriod = new(1.0), "2s"
	for i := range topology.Sites {
		topology.Sites[i].Regions = []string{"wide", "narrow"}
	}
	topology.Sites[len(allSites)-1].Regions = []string{"wide"}
	return topology
}

func startFederation(t *testing.T) *federation {
	return populateFederation(t, simtest.Start(t, newTopology()))
}

// runInVirtualTime is for a test whose commands must get their replies within a --timeout of a few seconds.
func runInVirtualTime(t *testing.T, test func(*testing.T, *federation)) {
	virtual.Run(t, newTopology(), func(t *testing.T, started *simtest.Federation) { test(t, populateFederation(t, started)) })
}

func populateFederation(t *testing.T, started *simtest.Federation) *federation {
	f := &federation{Federation: started, t: t}
	f.root = f.WriteFiles(t, "data", map[string][]byte{"file": []byte("shared"), "other": []byte("other")})
	f.runAs(ownerSite, "publish", f.root, "--name", "data")
	f.runAs(ownerSite, "protect", "data:")
	f.runAs(leadSite, "project", "create", "study")
	f.runAs(leadSite, "grant", "study", sim.GetUser(ownerSite), "--role", "manager")
	f.runAs(leadSite, "grant", "study", sim.GetUser(readerSite))
	f.runAs(ownerSite, "project", "add", "study", "data:")
	f.runAs(leadSite, "project", "tag", "study", "v1")
	return f
}

func (f *federation) runAs(site string, arguments ...string) sim.CommandResult {
	f.t.Helper()
	return f.RunAsUser(f.t, site, arguments...)
}

// requireRefusal requires that a command is denied with expectedText.
func (f *federation) requireRefusal(expectedText, profile string, arguments ...string) {
	f.t.Helper()
	require.Contains(f.t, string(f.RequireExit(f.t, exitDenied, profile, arguments...).Stderr), expectedText, arguments)
}

func (f *federation) getConfigPath(site, role string) string {
	return filepath.Join(f.Directory, "sites", site, "config", role+".toml")
}

func (f *federation) takeBackup() string {
	path := filepath.Join(f.t.TempDir(), "backup")
	f.RunAsAdmin(f.t, ownerSite, "core", "backup", path)
	return path
}

// restoreBackup loses every replica, and restarts the cores, except those of goneSites, from the backup at path.
func (f *federation) restoreBackup(path string, goneSites ...string) {
	f.t.Helper()
	sites := slices.DeleteFunc(slices.Clone(allSites), func(site string) bool { return slices.Contains(goneSites, site) })
	for _, site := range sites {
		require.NoError(f.t, f.KillTarget(f.t.Context(), site+"-core"))
		var reset struct {
			Paths []string `json:"moved_to"`
		}
		result := f.RunAsAdmin(f.t, site, "core", "reset", "--json", "--config", f.getConfigPath(site, "core"))
		require.NoError(f.t, result.DecodeJSON(&reset))
		for _, replica := range reset.Paths {
			require.NoError(f.t, os.RemoveAll(replica))
		}
	}
	arguments := []string{"core", "restore", path, "--config", f.getConfigPath(ownerSite, "core"), "--source-only", "--allow-data-loss"}
	for _, site := range goneSites {
		arguments = append(arguments, "--without-site", site)
	}
	f.RunAsAdmin(f.t, ownerSite, arguments...)
	for _, site := range sites {
		require.NoError(f.t, f.StartTarget(f.t.Context(), site+"-core"))
	}
	simtest.WaitUntil(f.t, func() error { return f.checkHealth(f.t.Context(), len(goneSites) == 0) })
}

func (f *federation) checkHealth(ctx context.Context, needsWrites bool) error {
	health, err := f.GetHealth(ctx, ownerSite)
	if err == nil && needsWrites && (!health.DurableWritesReady || health.Stripes.Unconfirmed > 0) {
		return errors.New("the federation is not ready for durable writes")
	}
	return err
}

func (f *federation) confirmSites(sites ...string) {
	f.t.Helper()
	for _, site := range sites {
		f.RunAsAdmin(f.t, site, "restore", "confirm", "--config", f.getConfigPath(site, "gateway"))
	}
}

type pathRecord struct{ Path, Region, Error string }

type shareRecord struct {
	Project, Tag string
	Files        []pathRecord
	Truncated    bool
}

type grantRecord struct{ User, Role string }

// nameRecord is one line of a user's `restore status --json`.
type nameRecord struct {
	Name, Type, Region string
	Suspended          bool
	Excludes           []string
	PathRegions        []pathRecord `json:"path_regions"`
	AgentError         string       `json:"agent_error"`
	Shares             []shareRecord
	Grants             []grantRecord
}

func (f *federation) runRestoreCommand(site string, arguments ...string) []nameRecord {
	f.t.Helper()
	if site == ownerSite {
		arguments = append(arguments, f.confirmationFlags...)
	}
	return simtest.DecodeLines[nameRecord](f.t, f.runAs(site, slices.Concat([]string{"restore", "--json"}, arguments, []string{"--keep-sharing"})...))
}
