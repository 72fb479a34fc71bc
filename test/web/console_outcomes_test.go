package web

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

func (f *staleFormFixture) openPage(target string) consolePage {
	f.t.Helper()
	return f.owner.openPage(f.t, http.StatusOK, target)
}

func (f *staleFormFixture) publishFiles(files map[string][]byte) {
	f.runCommand("publish", f.WriteFiles(f.t, "data", files), "--name", "data")
}

func TestSortedPagesHaveEachUnchangedFileOnce(t *testing.T) {
	runStaleFormTest(t, func(f *staleFormFixture) {
		files := map[string][]byte{}
		for i := range 230 {
			files[fmt.Sprintf("many/%03d", i)] = make([]byte, i/2)
		}
		f.publishFiles(files)
		for _, order := range []string{"size", "modified"} {
			all := f.openPage("/browse/data?path=many&sort=" + order)
			first, expected := all.listLinks("download"), all.followLink("Next page").listLinks("download")
			require.Len(f.t, first, 200)
			require.NotEmpty(f.t, expected)
			for _, name := range first[195:] {
				require.NoError(f.t, os.Remove(filepath.Join(f.root, "many", name)))
			}
			f.publishFiles(nil)
			second := all.followLink("Next page")
			require.Equal(f.t, expected, second.listLinks("download"))
			require.Equal(f.t, first[:195], second.followLink("Previous page").listLinks("download"))
		}
	})
}

func TestFindAndJumpMatchNamesAsTheyAreTyped(t *testing.T) {
	runStaleFormTest(t, func(f *staleFormFixture) {
		files := map[string][]byte{"what?.txt": nil, "star*x.txt": nil, "br[2].txt": nil, "cafe\u0301.txt": nil, "deep/results/a": nil, "deep/results/b": nil}
		for i := range 201 {
			files[fmt.Sprintf("many/%03d", i)] = nil
		}
		files["many/Sa"], files["many/SOil"], files["many/sp"] = nil, nil, nil
		f.publishFiles(files)
		find := f.getForm("/browse/data", "Find")
		for text, expected := range map[string]string{"what?": "what?.txt", "star*x": "star*x.txt", "br[2]": "br[2].txt", "CAFÉ": "cafe\u0301.txt"} {
			require.Equal(f.t, []string{expected}, find.submitFields(http.StatusOK, "name", text).listLinks("download"))
		}
		require.Equal(f.t, []string{"deep/results/"}, find.submitFields(http.StatusOK, "name", "results").listLinks("directory"))
		require.Empty(f.t, f.getForm("/browse/data?path=deep", "Find").submitFields(http.StatusOK, "name", "deep").listLinks("directory"))
		require.Contains(f.t, f.runCommand("find", "data:", "--name", "café*"), ".txt")

		jump := f.getForm("/browse/data?path=many", "Jump")
		for start, expected := range map[string]string{"soi": "SOil", "SP": "sp", "s": "sp", "T": "sp"} {
			require.Equal(f.t, expected, jump.submitFields(http.StatusOK, "start", start).listLinks("download")[0], start)
		}
	})
}

func TestJobsShowASecondRunAndAnOfflineAgent(t *testing.T) {
	runStaleFormTest(t, func(f *staleFormFixture) {
		f.runCommand("protect", "data:", "--every", "2m")
		f.writeFile("raw/second")
		time.Sleep(130 * time.Second)
		jobs := f.openPage("/jobs")
		require.Regexp(f.t, `job \d+ scheduled Snapshot 2 last success \d{4}-`, jobs.getText("jobs"))
		require.Contains(f.t, jobs.followLink("Snapshot 2").followLink("raw/").listLinks("download"), "second")
		require.Empty(f.t, f.openPage("/").getText("failing"))

		require.NoError(f.t, f.KillTarget(f.t.Context(), ownerSite+"-agent"))
		time.Sleep(10 * time.Second)
		require.Regexp(f.t, `agent \S+ is offline.* scheduled`, f.openPage("/jobs").getText("jobs"))
		require.Contains(f.t, f.runCommand("job", "list"), "is offline")
		simtest.WaitUntil(f.t, func() error {
			time.Sleep(time.Minute)
			if text := f.openPage("/").getText("failing"); !strings.Contains(text, "does not save data:") {
				return fmt.Errorf("the home page has the notice %q", text)
			}
			return nil
		})
	})
}

func TestActivityRefusesAPartialPathAndMergesADownload(t *testing.T) {
	runStaleFormTest(t, func(f *staleFormFixture) {
		f.runCommand("protect", "data:")
		f.runCommand("project", "tag", "study", "v1")
		f.RunAsUser(f.t, readerSite, "cat", "study:data/raw/a", "--source", "durable")
		activity := f.openPage("/activity/study?user=" + sim.GetUser(readerSite)).getText("activity")
		require.Equal(f.t, 1, strings.Count(activity, "raw/a"), activity)
		for _, target := range []string{"study?path=a", "study?path=data/a", "data?path=a"} {
			page := f.openPage("/activity/" + target)
			require.Contains(f.t, page.getText("absent"), "takes a whole path")
			require.NotContains(f.t, page.getText(""), "No record")
		}
		require.Empty(f.t, f.openPage("/activity/study?path=data/raw/a").getText("absent"))
		for _, target := range []string{"study:a", "data:a"} {
			require.Contains(f.t, string(f.RequireExit(f.t, 3, f.GetUserProfile(ownerSite), "audit", target).Stderr), "whole path")
		}

		invitation := f.getForm("/sharing/study", "Create link").submitFields(http.StatusOK,
			"tag", "v1", "label", "reviewer 2", "expiry", time.Now().AddDate(0, 1, 0).Format(time.DateOnly))
		consoleSession{f.owner.client, invitation.getText("guest-url")}.sendRequest(f.t, http.MethodGet, "/files/data/raw/a")
		require.Regexp(f.t, `guest:\w+ reviewer 2 download`, f.openPage("/activity/study").getText("activity"))
	})
}

func TestArchiveNamesTheTrueCauseOfItsFailure(t *testing.T) {
	runStaleFormTest(t, func(f *staleFormFixture) {
		f.writeFile("raw/a")
		refusal := f.owner.openPage(f.t, http.StatusConflict, f.openPage("/browse/study").getLink("Download all (.tar.gz)"))
		require.Regexp(f.t, "An original has been edited|without an original or a copy", refusal.getText("error"))

		f.publishFiles(map[string][]byte{"old/archived": simtest.GenerateBytes(1, 1<<20)})
		f.runCommand("archive", "data:old")
		snapshot := f.owner.sendRequest(f.t, http.MethodHead, "/archive/data?snapshot=1")
		require.Equal(f.t, "attachment; filename=data-snapshot-1.tar.gz", snapshot.header.Get("Content-Disposition"))
		require.NoError(f.t, os.RemoveAll(filepath.Join(f.root, "old")))
		f.publishFiles(nil)
		for _, site := range []string{"site03", "site04", "site05"} {
			require.NoError(f.t, f.KillTarget(f.t.Context(), site+"-store"))
		}
		time.Sleep(2 * time.Minute)
		for _, site := range []string{"site03", "site04", "site05"} {
			f.RunAsAdmin(f.t, site, "node", "declare-lost", "store")
		}
		require.Contains(f.t, f.openPage("/browse/data?path=old").getText("entries"), "copy lost")
		refusal = f.owner.openPage(f.t, http.StatusConflict, "/archive/data")
		require.Contains(f.t, refusal.getText("error"), `"old/archived", are withdrawn, or without an original or a copy`)
		require.Equal(f.t, "raw/a", decodeArchive(f.t, refusal.downloadLink("Download the other files"))["data-incomplete/raw/a"])
	})
}

// An expected failure: see journal/bugs/s3-and-console/archive_gives_wrong_cause.md.
func TestArchiveOffersTheOtherFilesBesideAnUnscannedEdit(t *testing.T) {
	runStaleFormTest(t, func(f *staleFormFixture) {
		archiveURL := f.openPage("/browse/study").getLink("Download all (.tar.gz)")
		// The scans of the publication end. The next is due after 10 minutes, and virtual time has no notifications.
		time.Sleep(30 * time.Second)
		require.NoError(f.t, os.WriteFile(filepath.Join(f.root, "raw/a"), []byte("edited"), 0o600))
		refusal := f.owner.openPage(f.t, http.StatusConflict, archiveURL).getText("")
		require.NotContains(f.t, refusal, "Download the other files", "the expected failure is absent; update the known issues")
		require.Contains(f.t, refusal, "An original has been edited")
		f.t.Skip("expected failure: only the index tells which originals have changed")
	})
}

func TestSitesPageIsAsCurrentAsStatus(t *testing.T) {
	runStaleFormTest(t, func(f *staleFormFixture) {
		f.runCommand("protect", "data:")
		administrator := openConsole(f.t, f.Federation, f.GetAdminProfile(ownerSite))
		require.Contains(f.t, administrator.openPage(f.t, http.StatusOK, "/").getText("status-time"), "As of 2")
		f.RunAsAdmin(f.t, ownerSite, "site", "set", ownerSite, "--pause", "repair", "--for", "4h")
		require.Contains(f.t, administrator.openPage(f.t, http.StatusOK, "/").getText(""), "repair is paused until")

		require.NoError(f.t, f.KillTarget(f.t.Context(), "site05-store"))
		for i := 0; !strings.Contains(string(f.RunAsAdmin(f.t, ownerSite, "status").Stdout), "1 degraded"); i++ {
			require.Less(f.t, i, 1000)
			time.Sleep(200 * time.Millisecond)
		}
		require.Contains(f.t, administrator.openPage(f.t, http.StatusOK, "/").getText("risk"), "have lost redundancy")
	})
}

func TestSitesPageShowsStoppedGateways(t *testing.T) {
	runStaleFormTest(t, func(f *staleFormFixture) {
		require.Contains(f.t, f.openPage("/sites").getText(""), "5 of 5 up")
		for _, site := range []string{"site03", "site04", "site05"} {
			require.NoError(f.t, f.KillTarget(f.t.Context(), site+"-gateway"))
		}
		page := f.openPage("/sites")
		require.Contains(f.t, page.getText("site-site04"), "gateway does not answer")
		require.Regexp(f.t, "saved copies may be unreadable.*2 of 5 up", page.getText(""))
	})
}

func TestFormsSayWhatTookEffect(t *testing.T) {
	runStaleFormTest(t, func(f *staleFormFixture) {
		f.publishFiles(map[string][]byte{"raw/b": {2}, "raw/c": {3}})
		f.runCommand("project", "update", "study")
		f.runCommand("protect", "data:")
		f.runCommand("project", "tag", "study", "v1")
		revocation := f.getForm("/sharing/study", "Revoke")
		f.runCommand("group", "create", "lab")
		f.runCommand("group", "add", "lab", sim.GetUser(readerSite))
		f.runCommand("grant", "study", "group:lab", "--role", "manager")
		revocation.fields.Set("token", f.getForm("/sharing/study", "Revoke").fields.Get("token"))
		require.Regexp(f.t, "^The grant was changed, but access remains.* through group:lab", revocation.submitFields(http.StatusOK).getText("outcome"))

		manager := openConsole(f.t, f.Federation, f.GetUserProfile(readerSite))
		removal := manager.openPage(f.t, http.StatusOK, "/browse/study?path=data/raw").getForm("Remove selected…").
			submitFields(http.StatusOK, "item", "data/raw/b").getForm("Remove files")
		require.Regexp(f.t, `^1 file removed, with exceptions.*"v1"\] still serve it`, removal.submitFields(http.StatusOK).getText("outcome"))

		selection := f.getForm("/browse/data", "Share selected…").submitFields(http.StatusOK, "item", "raw")
		addition := selection.getForm("Add files").submitFields(http.StatusOK, "project", selection.getOption("study"))
		require.Regexp(f.t, "^The files were added, with exceptions.*data/raw/b", addition.getText("outcome"))

		creation := f.getForm("/browse/data?path=raw", "Share selected…").submitFields(http.StatusOK, "item", "raw/a", "item", "raw/c").getForm("Create project")
		require.NoError(f.t, os.Remove(filepath.Join(f.root, "raw/c")))
		refusal := creation.submitFields(http.StatusConflict, "project", "paper")
		require.Contains(f.t, refusal.getText("error"), "raw/c")
		require.Empty(f.t, f.runCommand("ls", "-r", "paper:"))
	})
}

func TestDoubleClickOnUpdateShowsItsCounts(t *testing.T) {
	runStaleFormTest(t, func(f *staleFormFixture) {
		f.writeFile("raw/new")
		form := f.getForm("/update/study", "Update project")
		replies := make([]reply, 2)
		var clicks sync.WaitGroup
		for i := range replies {
			request := form.newRequest()
			clicks.Go(func() { replies[i] = sendRequest(f.t, f.owner.client, request) })
		}
		clicks.Wait()
		for _, actual := range append(replies, sendRequest(f.t, f.owner.client, form.newRequest())) {
			require.Contains(f.t, string(actual.body), "1 file added, 0 changed")
		}
	})
}

func TestStaleRemovalAnswersAtOnce(t *testing.T) {
	runStaleFormTest(t, func(f *staleFormFixture) {
		form := f.getForm("/browse/study?path=data", "Remove selected…").submitFields(http.StatusOK, "item", "data/raw").getForm("Remove files")
		f.writeFile("raw/unseen")
		f.runCommand("project", "add", "study", "data:raw")
		start := time.Now()
		form.submitFields(http.StatusConflict)
		require.Less(f.t, time.Since(start), 5*time.Second)
	})
}

func TestDescriptionKeepsItsInvisibleCharacters(t *testing.T) {
	runStaleFormTest(t, func(f *staleFormFixture) {
		const title = "Boden\u00adprobe 👩\u200d🔬"
		f.runCommand("protect", "data:")
		f.runCommand("project", "tag", "study", "v1")
		f.runCommand("project", "describe", "study", "--title", title, "--abstract", "a\tb", "--creator", "Doe, Jane")
		for _, target := range []string{"/about/study?tag=v1", "/search?text=study"} {
			page := f.openPage(target)
			require.Contains(f.t, page.getText(""), title)
			require.NotRegexp(f.t, `\\u00ad|\\u200d|a\\tb`, string(page.body))
		}
	})
}

func TestPagesOfferOnlyWhatTheViewerCanUse(t *testing.T) {
	runStaleFormTest(t, func(f *staleFormFixture) {
		f.publishFiles(map[string][]byte{"raw/old/deep/b": {2}})
		f.runCommand("protect", "data:")
		reader := openConsole(f.t, f.Federation, f.GetUserProfile(readerSite))
		getText := func(target string) string { return reader.openPage(f.t, http.StatusOK, target).getText("") }
		f.runCommand("grant", "data", sim.GetUser(readerSite))
		for _, target := range []string{"/browse/data", "/sharing/data", "/browse/study", "/about/study"} {
			require.NotRegexp(f.t, "Activity|Snapshots|deleted files", getText(target), target)
		}
		f.runCommand("grant", "data", sim.GetUser(readerSite), "--with-snapshots")
		require.Regexp(f.t, "Snapshots Access data .*Show deleted files", getText("/browse/data"))
		require.NotContains(f.t, getText("/versions/data"), "Save a snapshot")
		for _, name := range []string{"data", "study"} {
			f.runCommand("grant", name, sim.GetUser(readerSite), "--role", "manager")
		}
		reader.openPage(f.t, http.StatusOK, "/about/study").followLink("Activity")
		reader.openPage(f.t, http.StatusOK, "/versions/data").getForm("Save").submitFields(http.StatusOK)
		time.Sleep(30 * time.Second)
		require.Contains(f.t, getText("/jobs"), "succeeded")

		require.NoError(f.t, os.RemoveAll(filepath.Join(f.root, "raw/old")))
		f.publishFiles(nil)
		require.Equal(f.t, "data / raw", f.openPage("/browse/data?path=raw/old/deep&deleted=1").followLink("Hide deleted files").getText("path"))
		f.runCommand("unpublish", "data")
		require.NotContains(f.t, f.openPage("/versions/data").getText(""), "Save a snapshot")
		require.NotContains(f.t, f.openPage("/browse/data").getText(""), "Hide deleted files")
	})
}

func TestRefusedLinkAdvisesTheControlsOfItsForm(t *testing.T) {
	runStaleFormTest(t, func(f *staleFormFixture) {
		require.NoError(f.t, os.Symlink("raw/a", filepath.Join(f.root, "link")))
		f.publishFiles(nil)
		creation := f.getForm("/browse/data", "Share selected…").submitFields(http.StatusOK, "item", "link").getForm("Create project")
		refusal := creation.submitFields(http.StatusConflict, "project", "links").getText("error")
		require.Contains(f.t, refusal, "share its target too")
		require.NotContains(f.t, refusal, "--links")
		require.Contains(f.t, refusal, `project "links" exists`)
		if result, _ := f.RunCommand(f.t.Context(), f.GetUserProfile(ownerSite), "project", "show", "links"); result.ExitCode == 0 {
			f.t.Skip("expected failure: a refused selection leaves the empty project, which the next submission fills")
		}
		require.Fail(f.t, "the refusal leaves no project: remove the expected failure")
	})
}

func TestSelectionIsBoundToTotalsThatItsListingLacked(t *testing.T) {
	runStaleFormTest(t, func(f *staleFormFixture) {
		outsidePath := filepath.Join(f.PublishRoot, "outside")
		require.NoError(f.t, os.WriteFile(outsidePath, []byte{2}, 0o600))
		require.NoError(f.t, os.Chtimes(outsidePath, time.Unix(1, 0), time.Unix(1, 0)))
		files := f.getForm("/browse/data", "Share selected…")
		files.fields.Set("shown", "") // As in a listing whose totals were late.
		selection := files.submitFields(http.StatusOK, "item", "raw")
		require.NoError(f.t, os.Rename(outsidePath, filepath.Join(f.root, "raw/moved")))
		selection.getForm("Add files").submitFields(http.StatusConflict, "project", selection.getOption("study"))
		require.NotContains(f.t, f.runCommand("ls", "-r", "study:"), "moved")
		require.Equal(f.t, "raw 1 file, 1 B", selection.getText("selection"))
	})
}
