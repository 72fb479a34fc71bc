package system

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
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
	registerAction("protect project --every", 2, buildProjectJob)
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
	o := w.newProjectProtect(user, project, "--every", "366d")
	o.finish = func() { w.cancelJobs(user) }
	return o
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
