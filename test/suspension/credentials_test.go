package suspension

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/network/identity"
	"github.com/fedstore/fedstore/internal/network/profile"
	"github.com/fedstore/fedstore/internal/network/transport"
)

func (f *federation) openProfile(directory string) *profile.Profile {
	opened, err := profile.Open(directory)
	require.NoError(f.t, err)
	f.t.Cleanup(func() { _ = opened.Close() })
	return opened
}

// requireRenewal requires that the gateway certifies the profile's principal again, unchanged.
func (f *federation) requireRenewal(directory string) {
	user := f.openProfile(directory)
	connection, err := user.Dialer.GetConnection(transport.GetGatewayTargets(user.Trust.GetSite(user.Principal.Site))[0], "")
	require.NoError(f.t, err)
	response, err := pb.NewEnrollmentClient(connection).RenewCertificate(f.t.Context(), &pb.Empty{})
	require.NoError(f.t, err)
	certificate, err := identity.ParseCertificate(response.Certificate)
	require.NoError(f.t, err)
	require.Equal(f.t, user.Principal, certificate.Principal)
}

// listRegionRules returns the rules that the cores have for the collection "data".
func (f *federation) listRegionRules() (rules []pathRecord) {
	core := pb.NewSuspensionClient(f.openProfile(f.GetUserProfile(ownerSite)).Core)
	pages, err := core.DescribeCollection(f.t.Context(), &pb.DescribeCollectionRequest{Collection: "data"})
	require.NoError(f.t, err)
	for {
		page, err := pages.Recv()
		if errors.Is(err, io.EOF) {
			return rules
		}
		require.NoError(f.t, err)
		for _, rule := range page.Regions {
			rules = append(rules, pathRecord{Path: string(rule.Path), Region: rule.Region})
		}
	}
}

func TestOnlyTheAuthorityKeyConfirmsASite(t *testing.T) {
	t.Parallel()
	f := startFederation(t)
	f.restoreBackup(f.takeBackup())
	admin := f.GetAdminProfile(readerSite)
	for _, command := range []string{
		"restore confirm", "restore confirm --for site04 --keep-sharing", "user add mallory", "user add --existing " + userName, "site invite site07",
		"site expel site04", "transfer data " + sim.GetUser(readerSite),
		// A gateway receives the authority's key.
		"site add-node gateway --name gateway2 --host 127.0.0.1 --port 7501 --allow-shared-device --config " +
			filepath.Join(t.TempDir(), "gateway.toml") + " --metadata-disk " + t.TempDir() + " --metadata-disk " + t.TempDir(),
	} {
		f.requireRefusal("restore confirm --config", admin, strings.Fields(command)...)
	}
	var status struct {
		Suspended      bool
		Users          []struct{ User string }
		Agents         []struct{ Owner string }
		SuspendedSites []string       `json:"suspended_sites"`
		NameCounts     map[string]int `json:"suspended_name_counts"`
	}
	require.NoError(t, f.RunJSON(t.Context(), admin, &status, "restore", "status"))
	require.True(t, status.Suspended)
	require.Equal(t, []struct{ User string }{{sim.GetUser(readerSite)}}, status.Users)
	require.Equal(t, []struct{ Owner string }{{sim.GetUser(readerSite)}}, status.Agents)
	require.Equal(t, allSites, status.SuspendedSites)
	require.Equal(t, map[string]int{sim.GetUser(ownerSite): 1, sim.GetUser(leadSite): 1}, status.NameCounts)
	for _, command := range []string{"status", "fsck", "user list", "stripe list", "site requests", "site set --pledge 1TB " + readerSite} {
		f.RequireExit(t, 0, admin, strings.Fields(command)...)
	}
	f.takeBackup()

	f.confirmSites(readerSite, readerSite)
	f.RequireExit(t, 0, admin, "user", "add", "alice")
	f.requireRefusal(remedy, f.GetUserProfile("site04"), "project", "create", "other")
}

func TestCredentialsEndWithTheirPartOfTheHistory(t *testing.T) {
	t.Parallel()
	const refusal = "revoked by a restore"
	f := startFederation(t)
	restoreAndConfirm := func(backup string) {
		f.restoreBackup(backup)
		f.confirmSites(allSites...)
		f.runAs(ownerSite, "restore", "confirm", "--keep-sharing")
		f.runAs(leadSite, "restore", "confirm", "--keep-sharing")
	}
	// logIn returns the interfaces of another profile of the reader.
	logIn := func() map[string]probe {
		var issued struct{ Token string }
		require.NoError(t, f.RunJSON(t.Context(), f.GetAdminProfile(readerSite), &issued, "user", "add", userName, "--existing"))
		directory := filepath.Join(t.TempDir(), "profile")
		require.NoError(t, os.WriteFile(directory+".token", []byte(issued.Token), 0o600))
		f.RequireExit(t, 0, directory, "login", "--token-file", directory+".token")
		f.requireRenewal(directory)
		probes := map[string]probe{"cat": newProfileProbe(f.Federation.Federation, directory, "cat", "study:data/file")}
		f.addWebProbes(probes, directory)
		f.addKeyProbes(probes, directory)
		f.checkProbes(probes, "")
		return probes
	}
	requireRevoked := func(probes map[string]probe) {
		for name, runProbe := range probes {
			require.ErrorContains(t, runProbe(t.Context()), refusal, name)
		}
	}

	original, firstBackup := logIn(), f.takeBackup()
	afterBackup := logIn()
	lostAlice, err := f.AddUser(t.Context(), readerSite, "alice")
	require.NoError(t, err)
	restoreAndConfirm(firstBackup)
	requireRevoked(afterBackup)
	f.RunAsAdmin(t, readerSite, "user", "add", "alice")
	f.requireRefusal("revoked", lostAlice, "project", "create", "other")

	ofUndoneHistory, undoneAdmin := logIn(), filepath.Join(t.TempDir(), "admin")
	f.RequireExit(t, 0, undoneAdmin, "site", "create-admin", "--config", f.getConfigPath(readerSite, "gateway"))
	f.RequireExit(t, 0, undoneAdmin, "user", "list")
	require.NotZero(t, f.openProfile(undoneAdmin).Principal.History)
	restoreAndConfirm(firstBackup)
	requireRevoked(ofUndoneHistory)
	f.requireRefusal(refusal, undoneAdmin, "user", "list")

	ofAncestor := logIn()
	restoreAndConfirm(f.takeBackup())
	f.checkProbes(original, "")
	f.checkProbes(ofAncestor, "")
	requireRevoked(ofUndoneHistory)
}
