package system

import (
	"bytes"
	"context"
	"fmt"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/memnet"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
	"github.com/fedstore/fedstore/test/virtual"
)

func init() {
	registerAction("protect --every", 3, func(w *world) *operation {
		collection := w.chooseCollection()
		w.editTreeRandomly(collection)
		user := w.chooseActor(collection)
		// The command waits for the first run. No step lasts until the second.
		o := w.newProtect(user, collection, w.choosePath(), "--every", "366d")
		o.finish = func() { w.cancelJobs(user) }
		return o
	}, "job cancel")
	registerAction("protect project --detach", 2, buildProjectJob)
}

// TestJobPlan runs the jobs that the seeded plans rarely draw, or cancel after their first run.
func TestJobPlan(t *testing.T) {
	t.Parallel()
	runWorld(t, false, func(w *world) {
		w.createInitialData()
		w.checkSecondRun()
		for seed, faultName := range []string{"", "", "lost reply", "overtaken"} {
			w.runStep(step{Action: "protect project --detach", Fault: faultName, Seed: seed})
		}
		w.requireThat(slices.ContainsFunc(virtual.ListSuccessfulCommands(w.Federation), func(line string) bool {
			return strings.Contains(line, " job wait ")
		}), "no job of a project has succeeded")
	})
}

// checkSecondRun specifies the second run of a schedule as a protect of the files that were not released meanwhile.
func (w *world) checkSecondRun() {
	const interval, editedLeaf, releasedLeaf = 20 * time.Second, "c/f1", "c/f2"
	collection := collections[0]
	user := w.getOwner(collection)
	w.writeLeaf(collection, editedLeaf, fmt.Sprint("file", w.allocateID()))
	w.writeLeaf(collection, releasedLeaf, fmt.Sprint("file", w.allocateID()))
	w.runOperation(w.newProtect(user, collection, path.Dir(editedLeaf), "--every", interval.String()), "")
	w.runOperation(w.newUnprotect(user, collection, releasedLeaf), "")
	w.writeLeaf(collection, editedLeaf, fmt.Sprint("file", w.allocateID()))

	o, earlierCount := w.newProtect(user, collection, editedLeaf), len(w.state.listSnapshots(collection))
	o.submitForm = func(context.Context, func(*memnet.Host)) sim.CommandResult {
		var snapshots []struct{ ID uint64 }
		for deadline := time.Now().Add(2 * interval); len(snapshots) <= earlierCount; time.Sleep(time.Second) {
			w.requireThat(time.Now().Before(deadline), "the schedule has had no second run")
			snapshots = queryLines[struct{ ID uint64 }](w, o.profile, "snapshot", "list", collection)
		}
		w.cancelJobs(user)
		return sim.CommandResult{Stdout: fmt.Appendf(nil, `{"snapshot_id":%d}`, snapshots[len(snapshots)-1].ID)}
	}
	applyProtect := o.apply
	o.apply = func(s state) verdict {
		delete(s, newPathFact(kindLatest, collection, releasedLeaf))
		return applyProtect(s)
	}
	w.runOperation(o, "")
}

// buildProjectJob usually first gives the project's owner all collections, and adds a path of each.
func buildProjectJob(w *world) *operation {
	project := w.chooseProject()
	user := w.getOwner(project)
	for _, collection := range collections {
		if owner := w.getOwner(collection); owner != user && w.drawChance(70) {
			w.runOperation(w.newTransfer(owner, collection), "")
			w.runOperation(w.newPublish(user, collection, "--move", "--confirm-deletions"), "")
		}
		w.runOperation(w.newProjectAdd(user, project, collection, w.choosePath(), "content", ""), "")
	}
	return w.detachProtect(w.newProjectProtect(user, project))
}

// cancelJobs ends the jobs of user, so that none takes effect in a later step.
func (w *world) cancelJobs(user string) {
	profile := w.getProfile(user)
	listing := w.runRecorded(w.t.Context(), profile, "job", "list")
	for attempt := 0; listing.ExitCode == exitUnavailable && attempt < 5 && !bytes.Contains(listing.Stderr, []byte("federation version")); attempt++ {
		listing = w.runRecorded(w.t.Context(), profile, "job", "list")
	}
	if bytes.Contains(listing.Stderr, []byte("disabled")) {
		// The job of a disabled user would continue once the user is enabled.
		name, site, _ := strings.Cut(user, "@")
		require.NoError(w.t, w.PauseTarget(w.t.Context(), site+"-agent"))
		defer func() { require.NoError(w.t, w.ResumeTarget(w.t.Context(), site+"-agent")) }()
		w.repeatUntilSuccess(w.GetAdminProfile(site), "user", "enable", name, "--keep-credentials")
		defer w.repeatUntilSuccess(w.GetAdminProfile(site), "user", "disable", name)
		time.Sleep(replicationDelay)
		listing = w.runRecorded(w.t.Context(), profile, "job", "list")
	}
	// Any other refusal is that of revoked credentials or a restore, which fence the jobs.
	for _, job := range simtest.DecodeLines[struct {
		ID    uint64
		State string
	}](w.t, listing) {
		if slices.Contains([]string{"running", "scheduled", "failing", "overdue"}, job.State) {
			w.repeatUntilSuccess(profile, "job", "cancel", fmt.Sprint(job.ID))
		}
	}
}
