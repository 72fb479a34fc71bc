package jobs

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

func (f *fixture) runAsManager(expectedCode int, arguments ...string) sim.CommandResult {
	f.t.Helper()
	return f.RequireExit(f.t, expectedCode, f.GetUserProfile(otherSite), arguments...)
}

func (f *fixture) startManagerJob(arguments ...string) string {
	f.t.Helper()
	f.runAsManager(0, append([]string{"protect"}, arguments...)...)
	jobs := simtest.DecodeLines[listedJob](f.t, f.runAsManager(0, "job", "list", "--json"))
	return fmt.Sprint(jobs[len(jobs)-1].ID)
}

func TestManagerRunsJobsBesideThoseOfTheOwner(t *testing.T) {
	runFixture(t, newSmallFiles(), func(f *fixture) {
		manager := sim.GetUser(otherSite)
		f.runCommand(0, "grant", "data", manager)
		f.runAsManager(3, "protect", "data:", "--detach")
		f.runCommand(0, "grant", "data", manager, "--role", "manager")
		f.runAsManager(0, "job", "wait", f.startManagerJob("data:", "--detach"))
		f.requireLastSnapshot()
		require.Equal(f.t, 1, strings.Count(string(f.runCommand(0, "audit", "data").Stdout), "request-protect"))

		ownerJobID := f.startJob("data:", "--every", "1h")
		managerJobID := f.startManagerJob("data:", "--every", interval.String())
		f.runAsManager(3, "job", "cancel", ownerJobID)
		f.runCommand(0, "grant", "data", manager, "--expires", "30d")
		f.writeFile("new", []byte("new"))
		waitForRun()
		f.requireLastSnapshot()
		f.runAsManager(0, "protect", "data:", "--every", "off")
		require.Equal(f.t, "cancelled", f.getJob(managerJobID).State)
		require.Equal(f.t, "scheduled", f.getJob(ownerJobID).State)

		managerJobID = f.startManagerJob("data:", "--every", interval.String())
		require.Contains(f.t, string(f.runCommand(0, "job", "cancel", managerJobID).Stdout), "by "+manager)
		f.runAsManager(1, "job", "wait", managerJobID)
	})
}

func TestScheduleOfAManagerEndsWithTheRole(t *testing.T) {
	runFixture(t, newSmallFiles(), func(f *fixture) {
		manager := sim.GetUser(otherSite)
		f.runCommand(0, "group", "create", "lab")
		f.runCommand(0, "grant", "data", "group:lab", "--role", "manager")
		grant, join := []string{"grant", "data", manager, "--role", "manager"}, []string{"group", "add", "lab", manager}
		for index, change := range []struct{ gain, loss []string }{
			{grant, []string{"grant", "data", manager, "--role", "reader"}},
			{grant, []string{"revoke", "data", manager}},
			{join, []string{"group", "remove", "lab", manager}},
		} {
			f.runCommand(0, change.gain...)
			jobID := f.startManagerJob("data:", "--every", interval.String())
			// The role returns before the agent has noticed its loss.
			f.runCommand(0, change.loss...)
			f.runCommand(0, change.gain...)
			f.writeFile(fmt.Sprint("later", index), nil)
			snapshotCount := f.countSnapshots()
			waitForRun()
			require.Equal(f.t, "fenced", f.getJob(jobID).State, change.loss)
			require.Equal(f.t, snapshotCount, f.countSnapshots(), change.loss)
			f.runCommand(0, change.loss...)
		}

		f.runCommand(0, grant...)
		f.startManagerJob("data:", "--every", interval.String())
		user, _, _ := strings.Cut(manager, "@")
		f.RunAsAdmin(f.t, otherSite, "user", "disable", user)
		f.writeFile("disabled", nil)
		waitForRun()
		f.requireLastSnapshot("disabled")
		f.RunAsAdmin(f.t, otherSite, "user", "enable", user, "--keep-credentials")
		time.Sleep(time.Minute)
		f.requireLastSnapshot()
	})
}

func TestScheduleOfAGroupOwnerEndsWithTheTransferOfTheGroup(t *testing.T) {
	runFixture(t, newSmallFiles(), func(f *fixture) {
		manager := sim.GetUser(otherSite)
		f.runCommand(0, "group", "create", "lab")
		f.runCommand(0, "grant", "data", "group:lab", "--role", "manager")
		f.runCommand(0, "group", "add", "lab", manager)
		jobID := f.startManagerJob("data:", "--every", "1h")
		// A member who becomes the owner keeps the role throughout.
		f.runCommand(0, "transfer", "group:lab", manager)
		f.runAsManager(0, "transfer", "group:lab", manager)
		require.Equal(f.t, "scheduled", f.getJob(jobID).State)

		f.runAsManager(0, "transfer", "group:lab", sim.GetUser(ownerSite))
		f.runCommand(0, "transfer", "group:lab", manager)
		require.Equal(f.t, "fenced", f.getJob(jobID).State)
		require.Equal(f.t, "scheduled", f.getJob(f.startManagerJob("data:", "--every", "1h")).State)
	})
}
