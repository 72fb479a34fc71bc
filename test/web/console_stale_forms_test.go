package web

import (
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
	"github.com/fedstore/fedstore/test/virtual"
)

// staleFormFixture has the project "study" with all of the collection "data".
type staleFormFixture struct {
	*simtest.Federation
	t     *testing.T
	root  string
	owner consoleSession
}

func runStaleFormTest(t *testing.T, test func(*staleFormFixture)) {
	t.Parallel()
	virtual.Run(t, sim.NewTopology(5), func(t *testing.T, federation *simtest.Federation) {
		root := federation.WriteFiles(t, "data", map[string][]byte{"raw/a": {1}})
		shareFiles(t, federation, root)
		test(&staleFormFixture{federation, t, root, openConsole(t, federation, federation.GetUserProfile(ownerSite))})
	})
}

func (f *staleFormFixture) runCommand(arguments ...string) string {
	return string(f.RunAsUser(f.t, ownerSite, arguments...).Stdout)
}

func (f *staleFormFixture) getForm(page, button string) consoleForm {
	return f.owner.openPage(f.t, http.StatusOK, page).getForm(button)
}

// writeFile gives the file an mtime of the virtual clock.
func (f *staleFormFixture) writeFile(path string) {
	time.Sleep(time.Second)
	require.NoError(f.t, os.WriteFile(filepath.Join(f.root, path), []byte(path), 0o600))
	require.NoError(f.t, os.Chtimes(filepath.Join(f.root, path), time.Now(), time.Now()))
	time.Sleep(time.Second)
}

func TestUpdateFormMakesOnlyThePreviewedChanges(t *testing.T) {
	runStaleFormTest(t, func(f *staleFormFixture) {
		f.writeFile("raw/reviewed")
		f.getForm("/update/study", "Preview").submitFields(http.StatusOK, "preview", "1")
		require.NoError(f.t, os.Rename(filepath.Join(f.root, "raw/reviewed"), filepath.Join(f.root, "raw/private")))
		require.Contains(f.t, f.getForm("/update/study", "Update project").submitFields(http.StatusConflict).getText("error"), "since the preview")
		require.NotContains(f.t, f.runCommand("ls", "-r", "study:"), "private")
		f.getForm("/update/study", "Preview").submitFields(http.StatusOK, "preview", "1")
		f.getForm("/update/study", "Update project").submitFields(http.StatusOK)
		require.Contains(f.t, f.runCommand("ls", "-r", "study:"), "private")
	})
}

func TestSelectionFormsChangeNothingThatFollowedTheirPage(t *testing.T) {
	runStaleFormTest(t, func(f *staleFormFixture) {
		selectDirectory := func(files consoleForm) consolePage { return files.submitFields(http.StatusOK, "item", "raw") }
		addFiles := func(selection consolePage, expectedStatus int) consolePage {
			return selection.getForm("Add files").submitFields(expectedStatus, "project", selection.getOption("study"))
		}
		files, projectFiles := f.getForm("/browse/data", "Share selected…"), f.getForm("/browse/study?path=data", "Remove selected…")
		f.writeFile("raw/unseen")
		require.Contains(f.t, addFiles(selectDirectory(files), http.StatusConflict).getText("error"), "raw/unseen")
		require.NotContains(f.t, f.runCommand("ls", "-r", "study:"), "unseen")

		for _, laterCommand := range [][]string{{"grant", "study", sim.GetUser("site03")}, {"project", "add", "study", "data:raw/a"}} {
			selection := selectDirectory(f.getForm("/browse/data", "Share selected…"))
			f.runCommand(laterCommand...)
			addFiles(selection, http.StatusConflict)
		}
		selection := selectDirectory(f.getForm("/browse/data", "Share selected…"))
		addFiles(selection, http.StatusOK)
		addFiles(selection, http.StatusConflict)
		projectFiles.submitFields(http.StatusConflict, "item", "data/raw")
	})
}

func TestStaleTagFormAnswersAtOnce(t *testing.T) {
	runStaleFormTest(t, func(f *staleFormFixture) {
		f.runCommand("protect", "data:")
		f.runCommand("project", "tag", "study", "v1")
		form := f.getForm("/versions/study", "Create tag")
		f.runCommand("project", "tag", "study", "v1", "--delete")
		start := time.Now()
		form.submitFields(http.StatusConflict, "tag", "v1")
		require.Less(f.t, time.Since(start), 5*time.Second)
	})
}

func TestFormsKeepWhatTheyDoNotSet(t *testing.T) {
	runStaleFormTest(t, func(f *staleFormFixture) {
		f.runCommand("protect", "data:", "--every", "1h", "--limit-mbit", "80", "--update-project", "study")
		versions := f.owner.openPage(f.t, http.StatusOK, "/versions/data")
		require.Regexp(f.t, "every 1h, at up to 9.5 MiB/s. Each run updates project study", versions.getText("schedule"))
		versions.getForm("Save").submitFields(http.StatusOK, "interval", "24h")
		require.Regexp(f.t, "every 24h, at up to 9.5 MiB/s. Each run updates project study",
			f.owner.openPage(f.t, http.StatusOK, "/versions/data").getText("schedule"))

		user := sim.GetUser("site03")
		f.runCommand("grant", "study", user, "--role", "manager")
		access := f.owner.openPage(f.t, http.StatusOK, "/sharing/study")
		access = access.getForm("Grant").submitFields(http.StatusOK, "user", user, "role", access.getOption(""), "expiry", "2100-01-31")
		require.Contains(f.t, access.getText("grants"), user+" manager 2100-01-31")
		access = access.getForm("Grant").submitFields(http.StatusOK, "user", user, "permanent", "on")
		require.Contains(f.t, access.getText("grants"), user+" manager Revoke")
	})
}

func TestSaveFormDropsAProjectThatCannotBeUpdated(t *testing.T) {
	runStaleFormTest(t, func(f *staleFormFixture) {
		f.runCommand("protect", "data:", "--every", "1h", "--limit-mbit", "80", "--update-project", "study")
		f.runCommand("project", "freeze", "study")
		f.getForm("/versions/data", "Save").submitFields(http.StatusOK, "interval", "24h")
		schedule := f.owner.openPage(f.t, http.StatusOK, "/versions/data").getText("schedule")
		require.Contains(f.t, schedule, "every 24h, at up to 9.5 MiB/s")
		require.NotContains(f.t, schedule, "study")
	})
}

func TestSelectionFormRefusesAFileThatArrivesWithAnOldMtime(t *testing.T) {
	runStaleFormTest(t, func(f *staleFormFixture) {
		listHashes := func() []struct{ Path, Hash string } {
			return simtest.DecodeLines[struct{ Path, Hash string }](f.t, f.RunAsUser(f.t, ownerSite, "ls", "-r", "--json", "study:"))
		}
		for i, test := range []struct{ page, item, newPath string }{
			{"/browse/data", "raw", "raw/moved"},
			{"/browse/data", "", "moved"},
			{"/browse/data?path=raw", "raw", "raw/later"},
			{"/browse/data?path=raw&sort=size", "raw/a", "raw/a"},
		} {
			outsidePath, content := filepath.Join(f.PublishRoot, "outside"), []byte{byte(2 + i)}
			require.NoError(f.t, os.WriteFile(outsidePath, content, 0o600))
			files := f.getForm(test.page, "Share selected…")
			require.NoError(f.t, os.Rename(outsidePath, filepath.Join(f.root, test.newPath)))
			addFiles := func(files consoleForm, expectedStatus int) consolePage {
				selection := files.submitFields(http.StatusOK, "item", test.item)
				return selection.getForm("Add files").submitFields(expectedStatus, "project", selection.getOption("study"))
			}
			before := listHashes()
			require.Contains(f.t, addFiles(files, http.StatusConflict).getText("error"), "list them again")
			require.Equal(f.t, before, listHashes())

			addFiles(f.getForm(test.page, "Share selected…"), http.StatusOK)
			require.Equal(f.t, string(content), f.runCommand("cat", "study:data/"+test.newPath))
		}
	})
}

func TestSelectionFormIgnoresChangesOutsideTheSelection(t *testing.T) {
	runStaleFormTest(t, func(f *staleFormFixture) {
		selection := f.getForm("/browse/data", "Share selected…").submitFields(http.StatusOK, "item", "raw")
		f.writeFile("raw.txt")
		f.runCommand("publish", f.root, "--name", "data")
		selection.getForm("Add files").submitFields(http.StatusOK, "project", selection.getOption("study"))
	})
}
