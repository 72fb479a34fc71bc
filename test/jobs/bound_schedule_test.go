package jobs

import (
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
		f.startJob("data:", "--every", interval.String(), "--detach")
		waitForRun()
		f.runCommand(3, "cat", "data:raw/a", "--at", "+1h")
		f.runCommand(0, "cat", "data:kept", "--at", "+1h")
	})
}
