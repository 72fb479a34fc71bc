package web

import (
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
	"github.com/fedstore/fedstore/test/virtual"
)

func TestConsoleUpdatesAndRemovesFiles(t *testing.T) {
	t.Parallel()
	virtual.Run(t, sim.NewTopology(5), func(t *testing.T, federation *simtest.Federation) {
		root := federation.WriteFiles(t, "data", map[string][]byte{"a": {1}, "b": {2}, "c\xff\n": {3}, "d": {4}})
		shareFiles(t, federation, root)
		federation.RunAsUser(t, ownerSite, "protect", "data:")
		federation.RunAsUser(t, ownerSite, "project", "tag", "study", "v1")
		readerProfile := federation.GetUserProfile(readerSite)
		owner, reader := openConsole(t, federation, federation.GetUserProfile(ownerSite)), openConsole(t, federation, readerProfile)
		getRemovalForm := func(session consoleSession, query, path string) consoleForm {
			return session.openPage(t, http.StatusOK, "/browse/study?path=data"+query).getForm("Remove selected…").
				submitFields(http.StatusOK, "item", url.QueryEscape(path)).getForm("Remove files")
		}
		getUpdateForm := func() consoleForm {
			return owner.openPage(t, http.StatusOK, "/browse/study").followLink("Update files…").getForm("Update project")
		}

		require.NoError(t, os.WriteFile(filepath.Join(root, "new"), []byte{5}, 0o600))
		require.NoError(t, os.Remove(filepath.Join(root, "d")))
		update := getUpdateForm()
		require.Contains(t, update.submitFields(http.StatusOK, "preview", "1").getText("result"), "1 file added, 0 changed, 1 removed")
		federation.RequireExit(t, 3, readerProfile, "cat", "study:data/new")
		require.Contains(t, update.submitFields(http.StatusOK).getText("result"), "1 file added, 0 changed, 1 removed. These tags keep the earlier versions: v1")
		federation.RequireExit(t, 0, readerProfile, "cat", "study:data/new")
		require.NoError(t, os.WriteFile(filepath.Join(root, "later"), []byte{6}, 0o600))
		require.Contains(t, update.submitFields(http.StatusConflict).getText(""), "has already updated the project")
		federation.RequireExit(t, 3, readerProfile, "cat", "study:data/later")

		unusedUpdate, removal := getUpdateForm(), getRemovalForm(owner, "", "data/c\xff\n")
		removal.submitFields(http.StatusOK)
		for _, form := range []consoleForm{update, unusedUpdate, getUpdateForm()} {
			sendRequest(t, owner.client, form.newRequest())
			federation.RequireExit(t, 3, readerProfile, "cat", "study:data/c\xff\n")
			federation.RequireExit(t, 3, readerProfile, "cat", "study:data/c\xff\n", "--tag", "v1")
		}
		federation.RunAsUser(t, ownerSite, "project", "add", "study", "data:c\xff\n")
		removal.submitFields(http.StatusConflict)
		federation.RequireExit(t, 0, readerProfile, "cat", "study:data/c\xff\n")

		getRemovalForm(owner, "&tag=v1", "data/a").submitFields(http.StatusOK)
		federation.RequireExit(t, 3, readerProfile, "cat", "study:data/a", "--tag", "v1")
		federation.RequireExit(t, 0, readerProfile, "cat", "study:data/a")

		require.NotRegexp(t, "Remove|Update", reader.openPage(t, http.StatusOK, "/browse/study").getText(""))
		forged := reader.openPage(t, http.StatusOK, "/groups").getForm("Create group")
		forged.action = "/remove/study"
		forged.submitFields(http.StatusForbidden, "item", "data/new")
		federation.RunAsUser(t, ownerSite, "group", "create", "deputies")
		federation.RunAsUser(t, ownerSite, "group", "add", "deputies", sim.GetUser(readerSite))
		federation.RunAsUser(t, ownerSite, "grant", "study", "group:deputies", "--role", "manager")
		federation.RequireExit(t, 0, readerProfile, "cat", "study:data/new")
		getRemovalForm(reader, "", "data/new").submitFields(http.StatusOK)
		federation.RequireExit(t, 3, readerProfile, "cat", "study:data/new")
	})
}

func TestConsoleDeletesAGroupAndAProject(t *testing.T) {
	t.Parallel()
	virtual.Run(t, sim.NewTopology(3), func(t *testing.T, federation *simtest.Federation) {
		shareFiles(t, federation, federation.WriteFiles(t, "data", map[string][]byte{"a": {1}}))
		owner := openConsole(t, federation, federation.GetUserProfile(ownerSite))
		federation.RunAsUser(t, ownerSite, "group", "create", "lab")
		federation.RunAsUser(t, ownerSite, "group", "add", "lab", sim.GetUser("site03"))
		federation.RunAsUser(t, ownerSite, "grant", "study", "group:lab")
		for _, deleted := range []struct{ kind, name, page, granteeSite string }{
			{"group", "lab", "/sharing/group:lab", "site03"}, {"project", "study", "/sharing/study", readerSite},
		} {
			grantee := federation.GetUserProfile(deleted.granteeSite)
			stale := owner.openPage(t, http.StatusOK, deleted.page).getForm("Delete " + deleted.kind)
			federation.RunAsUser(t, ownerSite, "grant", "study", "group:lab", "--expires", "1h")
			stale.submitFields(http.StatusConflict, "confirmation", deleted.name)
			form := owner.openPage(t, http.StatusOK, deleted.page).getForm("Delete " + deleted.kind)
			form.submitFields(http.StatusBadRequest, "confirmation", "data")
			federation.RequireExit(t, 0, grantee, "cat", "study:data/a")
			require.NotContains(t, openConsole(t, federation, grantee).openPage(t, http.StatusOK, deleted.page).getText(""), "Delete")
			form.submitFields(http.StatusOK, "confirmation", deleted.name)
			federation.RequireExit(t, 3, grantee, "cat", "study:data/a")

			federation.RunAsUser(t, ownerSite, deleted.kind, "create", deleted.name)
			form.submitFields(http.StatusConflict, "confirmation", deleted.name)
			federation.RunAsUser(t, ownerSite, deleted.kind, "show", deleted.name)
		}
	})
}
