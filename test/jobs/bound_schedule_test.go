package jobs

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
)

func TestScheduleNeverResumesTheUpdatesOfAProject(t *testing.T) {
	runFixture(t, newSmallFiles(), func(f *fixture) {
		runAsOther := func(arguments ...string) { f.RunAsUser(f.t, otherSite, arguments...) }
		appointManager := func() {
			runAsOther("grant", "study", sim.GetUser(ownerSite), "--role", "manager")
			f.runCommand(0, "project", "add", "study", "data:raw")
		}
		runAsOther("project", "create", "study")
		appointManager()
		for name, interruptRole := range map[string]func(){
			"revoked": func() { runAsOther("revoke", "study", sim.GetUser(ownerSite)) },
			"deleted": func() { runAsOther("project", "delete", "study"); runAsOther("project", "create", "study") },
		} {
			jobID := f.startJob("data:", "--every", interval.String(), "--update-project", "study")
			interruptRole()
			appointManager()
			f.writeFile("raw/"+name, []byte(name))
			waitForRun()
			f.runCommand(3, "ls", "study:data/raw/"+name)
			require.Contains(f.t, f.getJob(jobID).Message, "no longer updates")
			f.requireLastSnapshot()

			f.startJob("data:", "--every", interval.String(), "--update-project", "study")
			f.runCommand(0, "ls", "study:data/raw/"+name)
		}
	})
}

func TestNewIntervalUndoesNoUnprotect(t *testing.T) {
	runFixture(t, newSmallFiles(), func(f *fixture) {
		f.startJob("data:", "--every", "1h")
		f.runCommand(0, "unprotect", "data:raw")
		f.runCommand(0, "protect", "data:", "--every", "2h")
		f.startJob("data:", "--every", interval.String(), "--detach")
		waitForRun()
		f.runCommand(3, "cat", "data:raw/a", "--at", "+1h")
		f.runCommand(0, "cat", "data:kept", "--at", "+1h")
	})
}

func TestReplacedAuthorityFencesASchedule(t *testing.T) {
	runFixture(t, newSmallFiles(), func(f *fixture) {
		f.runCommand(0, "grant", "data", sim.GetUser(otherSite), "--role", "manager")
		f.RunAsUser(f.t, otherSite, "protect", "data:", "--every", interval.String())
		var request struct {
			ID string `json:"request_id"`
		}
		require.NoError(f.t, f.RunJSON(f.t.Context(), f.GetAdminProfile(otherSite), &request,
			"site", "replace-authority", "--config", filepath.Join(f.Directory, "sites", otherSite, "config", "gateway.toml")))
		for _, site := range []string{ownerSite, "site05"} {
			f.RunAsAdmin(f.t, site, "site", "approve", request.ID)
		}
		require.Contains(f.t, string(f.runCommand(0, "job", "list", "--json").Stdout), "the authority of its creator's site was replaced")
	})
}
