package web

import (
	"fmt"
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

func TestConsoleFindsSortsAndPages(t *testing.T) {
	t.Parallel()
	virtual.Run(t, sim.NewTopology(2), func(t *testing.T, federation *simtest.Federation) {
		const directory, persianName = "many\xff\n", "داده\u200cها"
		files := map[string][]byte{"run/deep/Soil.CSV": {1}, persianName: nil, "a\u200cb": nil}
		var manyNames []string
		for i := range 450 {
			manyNames = append(manyNames, fmt.Sprintf("%03d.bin", i))
			files[directory+"/"+manyNames[i]] = make([]byte, i)
		}
		root := federation.WriteFiles(t, "data", files)
		require.NoError(t, os.Symlink("run/deep", filepath.Join(root, "latest")))
		shareFiles(t, federation, root)
		session := openConsole(t, federation, federation.GetUserProfile(readerSite))

		top := session.openPage(t, http.StatusOK, "/browse/study/?path=data/")
		require.Equal(t, []string{`a\u200cb`, persianName}, top.listLinks("download"))
		require.Contains(t, top.getText("entries"), "latest symbolic link to run/deep")
		require.Regexp(t, `99 KiB .*none saved 450 files`, top.getText("entries"))
		require.Contains(t, top.getText("totals"), "454 files")

		for _, text := range []string{"soil", "*.csv"} {
			found := top.getForm("Find").submitFields(http.StatusOK, "name", text)
			require.Equal(t, []string{"run/deep/Soil.CSV"}, found.listLinks("download"))
			require.Equal(t, "1 file found. The search is complete.", found.getText("result"))
			require.Equal(t, []byte{1}, found.downloadLink("run/deep/Soil.CSV").body)
		}
		first := top.followLink(`many\xff\n/`)
		found := first.getForm("Find").submitFields(http.StatusOK, "name", "BIN")
		require.Equal(t, manyNames[:200], found.listLinks("download"))
		require.Equal(t, manyNames[400:], found.followLink("Continue the search").followLink("Continue the search").listLinks("download"))

		third := first.followLink("Next page").followLink("Next page")
		require.Equal(t, manyNames[400:], third.listLinks("download"))
		second := third.followLink("Previous page")
		require.Equal(t, manyNames[200:400], second.listLinks("download"))
		require.Equal(t, manyNames[:200], second.followLink("Previous page").listLinks("download"))
		require.Equal(t, manyNames[310:], first.getForm("Jump").submitFields(http.StatusOK, "start", "310.bin").listLinks("download"))
		bySize := first.followLink("Size")
		require.Equal(t, []string{"449.bin", "249.bin"}, []string{bySize.listLinks("download")[0], bySize.followLink("Next page").listLinks("download")[0]})

		federation.RunAsUser(t, ownerSite, "project", "remove", "study", "data/"+directory+"/400.bin")
		changed := session.openPage(t, http.StatusConflict, second.getLink("Next page"))
		require.Equal(t, manyNames[401:], changed.followLink("Continue with the new version").listLinks("download"))
		for target, status := range map[string]int{
			"/absent": http.StatusNotFound, "/find/data?name=a": http.StatusNotFound, "/find/study?path=absent&name=a": http.StatusNotFound,
			"/browse/study?snapshot=x": http.StatusBadRequest, "/browse/study?snapshot=1": http.StatusBadRequest, "/find/study?name=*[": http.StatusBadRequest,
			"/browse/study?deleted=1": http.StatusBadRequest, "/browse/study?sort=x": http.StatusBadRequest, "/browse/study?tag=v9": http.StatusNotFound,
		} {
			session.openPage(t, status, target).followLink("Home")
		}
	})
}

func TestConsoleShowsEarlierVersionsAndWhoReadThem(t *testing.T) {
	t.Parallel()
	virtual.Run(t, sim.NewTopology(5), func(t *testing.T, federation *simtest.Federation) {
		root := federation.WriteFiles(t, "data", map[string][]byte{"old/deleted": []byte("deleted"), "notes": []byte("first"), "kept": nil})
		shareFiles(t, federation, root)
		federation.RunAsUser(t, ownerSite, "protect", "data:")
		federation.RunAsUser(t, ownerSite, "project", "tag", "study", "v1")
		require.NoError(t, os.RemoveAll(filepath.Join(root, "old")))
		federation.WriteFiles(t, "data", map[string][]byte{"notes": []byte("second")})
		federation.RunAsUser(t, ownerSite, "protect", "data:")
		federation.RunAsUser(t, ownerSite, "project", "update", "study")
		owner, reader := openConsole(t, federation, federation.GetUserProfile(ownerSite)), openConsole(t, federation, federation.GetUserProfile(readerSite))

		current := owner.openPage(t, http.StatusOK, "/browse/data")
		require.Equal(t, "2 files, 6 B all saved", current.getText("totals"))
		federation.RunAsAdmin(t, ownerSite, "quota", "set", sim.GetUser(ownerSite), "1GiB")
		require.Regexp(t, sim.GetUser(ownerSite)+` [1-9].* [KM]iB of 1.0 GiB$`, current.followLink("Usage").getText("users"))
		require.NotContains(t, reader.openPage(t, http.StatusOK, "/usage").getText(""), ownerSite)
		require.Equal(t, "second", string(current.downloadLink("notes").body))
		snapshot := current.followLink("Snapshots").followLink("Snapshot 1")
		require.Equal(t, "first", string(snapshot.downloadLink("notes").body))
		require.Equal(t, "deleted", decodeArchive(t, snapshot.downloadLink("Download all (.tar.gz)"))["data/old/deleted"])
		withDeleted := current.followLink("Show deleted files")
		require.Equal(t, []string{"kept", "notes", "notes"}, withDeleted.listLinks("download"))
		require.Equal(t, "deleted", string(withDeleted.followLink("old/").downloadLink("deleted").body))
		found := withDeleted.getForm("Find").submitFields(http.StatusOK, "name", "del")
		require.Equal(t, "deleted", string(found.downloadLink("old/deleted").body))
		federation.RunAsUser(t, ownerSite, "grant", "data", sim.GetUser(readerSite))
		for _, target := range []string{found.getLink("old/deleted"), snapshot.getLink("notes"), current.getLink("Show deleted files"), "/versions/data"} {
			reader.openPage(t, http.StatusForbidden, target)
		}

		const markup = `</textarea><img src=x onerror="alert(1)">`
		described := owner.openPage(t, http.StatusOK, "/about/study").getForm("Save").submitFields(http.StatusOK,
			"title", "Soil "+markup, "abstract", markup, "creators", "Doe, Jane\r\nRoe, Ann", "license", "CC-BY-4.0", "listed", "on")
		landing := reader.openPage(t, http.StatusOK, "/browse/study").followLink("Tags").followLink("v1")
		require.Contains(t, landing.getText("citation"), "Doe, Jane and Roe, Ann")
		require.Equal(t, "first", string(landing.followLink("Browse this version").followLink("data/").downloadLink("notes").body))
		require.Equal(t, "first", decodeArchive(t, landing.downloadLink("Download all (.tar.gz)"))["study-v1/data/notes"])
		stranger := openConsole(t, federation, federation.GetUserProfile("site03"))
		results := stranger.openPage(t, http.StatusOK, "/search").getForm("Search").submitFields(http.StatusOK, "text", "soil")
		listed := results.followLink("Soil " + markup).followLink("v1")
		require.Contains(t, listed.getText(""), "You have no access")
		require.NotContains(t, listed.getText(""), "Browse")
		for _, page := range []consolePage{described, landing, results, listed} {
			require.NotContains(t, string(page.body), "<img")
			require.Contains(t, page.getText(""), markup)
		}
		federation.RunAsUser(t, ownerSite, "project", "create", "secret")
		for _, pageName := range []string{"about", "browse", "versions", "sharing", "activity", "find", "archive"} {
			stranger.openPage(t, http.StatusNotFound, "/"+pageName+"/secret")
		}

		activity := owner.openPage(t, http.StatusOK, "/activity/study").getForm("Show")
		require.Regexp(t, sim.GetUser(readerSite)+" download data/notes tag v1", activity.submitFields(http.StatusOK, "path", "data/notes").getText("activity"))
		require.NotContains(t, activity.submitFields(http.StatusOK, "user", sim.GetUser(ownerSite)).getText("activity"), "download")

		federation.RunAsUser(t, ownerSite, "project", "remove", "study", "data/notes")
		tagged := reader.openPage(t, http.StatusOK, "/browse/study?tag=v1&path=data")
		require.Equal(t, []string{"kept"}, tagged.listLinks("download"))
		refusal := reader.openPage(t, http.StatusConflict, tagged.getLink("Download all (.tar.gz)"))
		require.Contains(t, decodeArchive(t, refusal.downloadLink("Download the other files")), "data-incomplete/kept")

		federation.RunAsUser(t, ownerSite, "unpublish", "data")
		require.Equal(t, []string{"kept", "notes", "notes"}, owner.openPage(t, http.StatusOK, "/browse/data").listLinks("download"))
		reader.openPage(t, http.StatusNotFound, "/browse/data")
	})
}

func TestConsoleExplainsOutages(t *testing.T) {
	t.Parallel()
	virtual.Run(t, sim.NewTopology(5), func(t *testing.T, federation *simtest.Federation) {
		shareFiles(t, federation, federation.WriteFiles(t, "data", map[string][]byte{"saved": simtest.GenerateBytes(1, 2<<20), "unsaved": {2}}))
		federation.RunAsUser(t, ownerSite, "protect", "data:saved")
		reader, administrator := openConsole(t, federation, federation.GetUserProfile(readerSite)), openConsole(t, federation, federation.GetAdminProfile(readerSite))
		getRisk := func() string {
			administrator.openPage(t, http.StatusOK, "/")
			time.Sleep(time.Minute)
			return administrator.openPage(t, http.StatusOK, "/").getText("risk")
		}
		requirePromptFailure := func(target, expected string, maxDuration time.Duration) {
			t.Helper()
			start := time.Now()
			require.Contains(t, reader.openPage(t, http.StatusServiceUnavailable, target).getText("error"), expected)
			require.Less(t, time.Since(start), maxDuration)
		}
		require.Equal(t, "No data is at risk: every stripe has all its fragments.", getRisk())
		require.Empty(t, reader.openPage(t, http.StatusOK, "/browse/study?path=data").getText("offline"))

		require.NoError(t, federation.KillTarget(t.Context(), ownerSite+"-agent"))
		time.Sleep(10 * time.Second)
		directory := reader.openPage(t, http.StatusOK, "/browse/study?path=data")
		require.Contains(t, directory.getText("offline"), "originals of data is offline")
		require.Len(t, directory.downloadLink("saved").body, 2<<20)
		requirePromptFailure(directory.getLink("unsaved"), "no saved copy", time.Second)
		requirePromptFailure(directory.getLink("Download all (.tar.gz)"), "no saved copy", time.Second)
		owner := openConsole(t, federation, federation.GetUserProfile(ownerSite))
		getCreation := func(target string) consoleForm {
			return owner.openPage(t, http.StatusOK, target).getForm("Share selected…").submitFields(http.StatusOK, "item", "saved").getForm("Create project")
		}
		require.Contains(t, getCreation("/browse/data").submitFields(http.StatusServiceUnavailable, "project", "paper").getText("error"), "Nothing was changed")
		owner.openPage(t, http.StatusNotFound, "/browse/paper")
		getCreation("/browse/data?snapshot=1").submitFields(http.StatusOK, "project", "paper")

		require.NoError(t, federation.KillTarget(t.Context(), "site05"))
		require.Regexp(t, `^All saved data is readable, but 1 of 1 .* site05 has been unreachable since .* starts at \d{4}-`, getRisk())
		require.NoError(t, federation.KillTarget(t.Context(), "site04-store"))
		require.Regexp(t, `^Data is at risk: 1 of 1 .*site05.* of site04 has been down since .* stripes without margin are due`, getRisk())
		require.NoError(t, federation.KillTarget(t.Context(), "site03-store"))
		require.Regexp(t, `^Saved data cannot be read: 1 of 1 .* wait for the return`, getRisk())
		require.Contains(t, reader.openPage(t, http.StatusOK, "/browse/study").getText("totals"), "A site is down")

		require.NoError(t, federation.ReplacePartitions([]string{readerSite}))
		for _, target := range []string{"/browse/study", directory.getLink("saved"), "/archive/study", "/find/study?name=a"} {
			requirePromptFailure(target, "Part of the federation does not answer", 10*time.Second)
		}
	})
}
