package chaos

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/fedstore/fedstore/client"
	"github.com/fedstore/fedstore/internal/dev/chaos/history"
	"github.com/fedstore/fedstore/internal/dev/filetree"
)

const (
	// scheduleInterval is the shortest that the product accepts.
	scheduleInterval = 10 * time.Second
	// jobBytesPerSecond makes an upload last long enough for a fault to interrupt it.
	jobBytesPerSecond = 1 << 20
)

// jobOwner has one collection, and lets its agent protect it.
type jobOwner struct {
	snapshotOwner
	editor filetree.BlockEditor
	// jobID is that of the acknowledged job that has not been seen to end, or 0.
	jobID          uint64
	cancelledCount int
}

// newJobClients returns a client each for detached jobs, a lasting schedule, and cancelled schedules.
func (c *campaign) newJobClients(site string) []extendedClient {
	newClient := func(prefix string, runRound, confirmService func(*jobOwner, context.Context, *rand.Rand) error) (*jobOwner, extendedClient) {
		owner := &jobOwner{snapshotOwner: snapshotOwner{campaign: c, site: site, collection: prefix + "-" + site}}
		owner.editor = filetree.BlockEditor{Directory: filepath.Join(owner.getDirectory(), "edited"), Random: c.newRandom(owner.collection)}
		return owner, extendedClient{
			name: owner.collection, site: site, prepare: owner.createCollection, meanInterval: 2 * time.Second,
			rounds:         []roundFunc{func(ctx context.Context, random *rand.Rand) error { return runRound(owner, ctx, random) }},
			confirmService: func(ctx context.Context, random *rand.Rand) error { return confirmService(owner, ctx, random) },
			listRestores:   func() []restoreTask { return owner.getRestores(owner.listSnapshotFetches()) },
		}
	}
	_, detached := newClient("detached", (*jobOwner).runDetachedJob, (*jobOwner).runDetachedJob)
	_, scheduled := newClient("scheduled", (*jobOwner).editScheduledTree, (*jobOwner).confirmScheduledSnapshot)
	canceller, cancelled := newClient("cancelled", (*jobOwner).cancelSchedule, (*jobOwner).cancelSchedule)
	cancelled.listRestores = func() []restoreTask {
		return []restoreTask{{history.Event{Kind: history.ListJobCopies, Site: site, Name: canceller.collection}, canceller.listCopies}}
	}
	return []extendedClient{detached, scheduled, cancelled}
}

func (o *jobOwner) createCollection(ctx context.Context) error {
	if err := o.editor.CreateFiles(); err != nil {
		return err
	}
	return o.retryCommands(ctx, o.site, []string{"publish", o.getDirectory(), "--name", o.collection})
}

// startJob does nothing while there is a job.
func (o *jobOwner) startJob(ctx context.Context, path string, options client.JobOptions) error {
	if o.jobID != 0 {
		return nil
	}
	target := client.Target{Name: o.collection, Path: path}
	return o.recordOperation(newClientEvent(history.StartJob, o.site, target), func(*history.Event) error {
		job, err := o.clients[o.site].StartJob(ctx, target, options)
		o.jobID = job.ID
		return err
	})
}

// recordSnapshot records that a job has saved the present tree as snapshotID.
func (o *jobOwner) recordSnapshot(snapshotID uint64) error {
	tree, err := filetree.Read(o.getDirectory())
	event := history.Event{Kind: history.FinishJob, Site: o.site, Name: o.collection, SnapshotID: snapshotID, Files: describeTree(tree)}
	o.addSnapshot("", snapshotID, tree)
	return o.recordOperation(event, func(*history.Event) error { return err })
}

// runDetachedJob edits the tree only while no acknowledged job runs, and then waits for one.
func (o *jobOwner) runDetachedJob(ctx context.Context, random *rand.Rand) error {
	if o.jobID == 0 {
		if err := o.editor.ApplyEdit(); err != nil {
			return err
		}
	}
	if err := o.startJob(ctx, "", client.JobOptions{LimitBytesPerSecond: drawItem(random, []uint64{0, jobBytesPerSecond})}); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, writeTimeout)
	defer cancel()
	result, err := o.clients[o.site].WaitForJob(ctx, o.jobID, client.ProtectOptions{})
	if err == nil {
		o.jobID = 0
		return o.recordSnapshot(result.SnapshotID)
	}
	jobs, listError := o.clients[o.site].ListJobs(ctx)
	index := slices.IndexFunc(jobs, func(job client.Job) bool { return job.ID == o.jobID })
	if listError != nil || index >= 0 && slices.Contains([]string{"running", "overdue", "succeeded"}, jobs[index].State) {
		return err
	}
	err = fmt.Errorf("job %d has ended or is not listed: %w", o.jobID, err)
	o.jobID = 0
	return o.recordOperation(history.Event{Kind: history.FinishJob, Site: o.site, Name: o.collection}, func(*history.Event) error { return err })
}

func (o *jobOwner) editScheduledTree(ctx context.Context, _ *rand.Rand) error {
	return errors.Join(o.editor.ApplyEdit(), o.startJob(ctx, "", client.JobOptions{Interval: scheduleInterval}))
}

// confirmScheduledSnapshot succeeds once the schedule has saved the last edit, without a command.
func (o *jobOwner) confirmScheduledSnapshot(ctx context.Context, _ *rand.Rand) error {
	if err := o.startJob(ctx, "", client.JobOptions{Interval: scheduleInterval}); err != nil {
		return err
	}
	snapshots, err := o.clients[o.site].ListSnapshots(ctx, o.collection)
	if len(snapshots) == 0 {
		return errors.Join(fmt.Errorf("%s has no snapshot", o.collection), err)
	}
	fetch := history.Event{Site: o.site, Name: o.collection, SnapshotID: snapshots[len(snapshots)-1].ID, Source: string(client.SourceDurable)}
	tree, err := filetree.Read(o.getDirectory())
	if err := errors.Join(err, o.fetchTree(ctx, &fetch)); err != nil {
		return err
	}
	if !maps.Equal(describeTree(tree), fetch.Files) {
		return fmt.Errorf("snapshot %d, the last of %s, differs from its directory", fetch.SnapshotID, o.collection)
	}
	return o.recordSnapshot(fetch.SnapshotID)
}

// cancelSchedule schedules a new directory and cancels that. It then adds a file, which nothing may save.
func (o *jobOwner) cancelSchedule(ctx context.Context, random *rand.Rand) error {
	path := fmt.Sprint("run-", o.cancelledCount)
	writeFile := func(name string) error {
		directory := filepath.Join(o.getDirectory(), path)
		return errors.Join(os.MkdirAll(directory, 0o755), os.WriteFile(filepath.Join(directory, name), generateBytes(random, scenarioFileSize), 0o644))
	}
	if err := errors.Join(writeFile("early"), o.startJob(ctx, path, client.JobOptions{Interval: scheduleInterval})); err != nil {
		return err
	}
	sleepFor(ctx, drawDuration(random, 0, 2*maxRaceOffset))
	command := drawItem(random, [][]string{{"job", "cancel", fmt.Sprint(o.jobID)}, {"protect", o.collection + ":" + path, "--every", "off"}})
	event := history.Event{Kind: history.CancelJob, Site: o.site, Name: o.collection, Path: path + "/late"}
	if err := o.recordOperation(event, func(*history.Event) error { return o.runUserCommand(ctx, o.site, command...) }); err != nil {
		return err
	}
	o.jobID = 0
	o.cancelledCount++
	return writeFile("late")
}

// listCopies sets event.Files to the files that have a durable copy.
func (o *jobOwner) listCopies(ctx context.Context, event *history.Event) error {
	entries, err := o.listEntries(ctx, o.site, client.Target{Name: o.collection}, client.ListOptions{Versions: true, Linearizable: true})
	event.Files = getHashesByPath(slices.DeleteFunc(entries, func(entry client.Entry) bool { return !hasKeptCopy(entry) }))
	return err
}
