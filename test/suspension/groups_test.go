package suspension

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

// TestGroupsGuestsAndListingsNeedConfirmation restores a backup that revives each of them. The agent and the reader's
// client are of federation version 3, and know none.
func TestGroupsGuestsAndListingsNeedConfirmation(t *testing.T) {
	t.Parallel()
	f := startFederation(t)
	released := f.WithExecutable(simtest.GetReleasedExecutable(t, 3))
	require.NoError(t, f.KillTarget(t.Context(), ownerSite+"-agent"))
	require.NoError(t, released.StartTarget(t.Context(), ownerSite+"-agent"))
	f.confirmationFlags = []string{"--without-agent"}
	const groupSite, memberSite, formerSite = "site04", "site05", "site06"
	f.runAs(groupSite, "group", "create", "lab")
	f.runAs(groupSite, "group", "add", "lab", sim.GetUser(memberSite), sim.GetUser(formerSite))
	f.runAs(leadSite, "grant", "study", "group:lab")
	f.runAs(leadSite, "project", "describe", "study", "--listed")
	f.runAs(ownerSite, "grant", "data", sim.GetUser(readerSite))
	f.runAs(ownerSite, "guest", "allow", "data")
	f.WriteFiles(t, "data", map[string][]byte{"unsaved": []byte("unsaved")})
	f.runAs(ownerSite, "project", "add", "study", "data:unsaved")
	f.runAs(leadSite, "project", "tag", "study", "v2", "--allow-unprotected")
	var guest struct {
		ID, URL string
		CAFile  string `json:"ca_file"`
	}
	require.NoError(t, f.runAs(leadSite, "guest", "create", "study", "--tag", "v2", "--expires", "1d", "--json").DecodeJSON(&guest))
	browser := newHTTPClient(t, guest.CAFile)
	getGuestStatus := func(path string) int {
		response, err := browser.Get(guest.URL + path)
		require.NoError(t, err)
		defer response.Body.Close()
		return response.StatusCode
	}
	requireAccess := func() {
		for site, target := range map[string]string{memberSite: "study:data/unsaved", readerSite: "data:unsaved"} {
			simtest.WaitUntil(t, func() error { return newCommandProbe(released, site, "cat", target)(t.Context()) })
		}
		require.Equal(t, http.StatusOK, getGuestStatus("/files/data/unsaved"))
	}
	requireAccess()
	backup := f.takeBackup()
	f.runAs(groupSite, "group", "remove", "lab", sim.GetUser(formerSite))
	f.restoreBackup(backup)
	require.Equal(t, http.StatusForbidden, getGuestStatus(""))
	f.confirmSites(allSites...)
	require.Equal(t, http.StatusForbidden, getGuestStatus(""))
	require.Empty(t, f.runAs(ownerSite, "search", "study").Stdout)
	f.requireRefusal(remedy, f.GetUserProfile(readerSite), "cat", "data:file")

	status := string(f.runAs(leadSite, "restore", "status").Stdout)
	for _, expected := range []string{"listed for every user", "group:lab", "guest:" + guest.ID + " as reader of tag v2"} {
		require.Contains(t, status, expected)
	}
	f.runRestoreCommand(leadSite, "confirm")
	require.NotEmpty(t, f.runAs(formerSite, "search", "study").Stdout)
	require.NotEqual(t, http.StatusOK, getGuestStatus("/files/data/unsaved"))
	require.Equal(t, []grantRecord{{sim.GetUser(readerSite), "reader"}}, f.runRestoreCommand(ownerSite, "confirm")[0].Grants)

	f.requireRefusal(`"group:lab" is suspended`, f.GetUserProfile(memberSite), "cat", "study:data/file")
	require.Empty(t, f.runAs(formerSite, "ls").Stdout)
	require.Empty(t, f.runAs(formerSite, "group", "list").Stdout)
	f.requireRefusal(remedy, f.GetUserProfile(formerSite), "group", "show", "lab")
	f.requireRefusal(remedy, f.GetUserProfile(formerSite), "audit", "group:lab")
	f.requireRefusal(remedy, f.GetUserProfile(groupSite), "group", "add", "lab", sim.GetUser(readerSite))
	f.requireRefusal("--keep-sharing", f.GetUserProfile(groupSite), "restore", "confirm")
	f.runAs(groupSite, "group", "remove", "lab", sim.GetUser(formerSite))
	require.Equal(t, []nameRecord{{Name: "group:lab", Type: "group", Grants: []grantRecord{{sim.GetUser(memberSite), "reader"}}}},
		f.runRestoreCommand(groupSite, "confirm", "group:lab"))
	requireAccess()
	f.RequireExit(t, exitDenied, f.GetUserProfile(formerSite), "cat", "study:data/file")
}
