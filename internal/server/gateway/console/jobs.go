package console

import (
	"cmp"
	"context"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fedstore/fedstore/client"
	"github.com/fedstore/fedstore/internal/base/errcode"
)

const jobsPath = PathPrefix + "/jobs"

type jobRow struct {
	client.Job
	// Class is that of the state's badge.
	Class         string
	IsCancellable bool
	// LostCount is that of the job's last snapshot.
	LostCount uint64
}

// A page of jobs lists the snapshots of maxSnapshotListingCount collections at once, for snapshotListingTimeout at most.
const (
	maxSnapshotListingCount = 8
	snapshotListingTimeout  = 3 * time.Second
)

// addLostCounts leaves out the collections whose snapshots cannot be listed, such as those that the user has transferred.
func (e *exchange) addLostCounts(ctx context.Context, rows []jobRow) {
	ctx, cancel := context.WithTimeout(ctx, snapshotListingTimeout)
	defer cancel()
	rowsByCollection := map[string][]*jobRow{}
	for i := range rows {
		if row := &rows[i]; row.Result.SnapshotID != 0 {
			rowsByCollection[row.Target.Name] = append(rowsByCollection[row.Target.Name], row)
		}
	}
	var listings errgroup.Group
	listings.SetLimit(maxSnapshotListingCount)
	for collection, rows := range rowsByCollection {
		listings.Go(func() error {
			snapshots, _ := e.viewer.ListSnapshots(ctx, collection)
			for _, row := range rows {
				if i := slices.IndexFunc(snapshots, func(s client.Snapshot) bool { return s.ID == row.Result.SnapshotID }); i >= 0 {
					row.LostCount = snapshots[i].LostCount
				}
			}
			return nil
		})
	}
	_ = listings.Wait() // No listing fails.
}

func showJobs(ctx context.Context, e *exchange) (err error) {
	var view struct {
		Rows  []jobRow
		Forms formSource
	}
	if view.Forms, err = e.prepareForms(ctx); err != nil {
		return err
	}
	jobs, err := e.viewer.ListJobs(ctx)
	if err != nil {
		return err
	}
	e.viewer.AddAgentOutages(ctx, jobs)
	classes := map[string]string{"succeeded": "good", "failing": "bad", "overdue": "bad", "failed": "bad", "fenced": "warning"}
	failingCount := 0
	for _, job := range slices.Backward(jobs) {
		row := jobRow{Job: job, Class: classes[job.State], IsCancellable: isJobActive(job) || job.State == "fenced" && job.Interval != 0}
		if job.IsFailing {
			row.Class = "bad"
			view.Rows = slices.Insert(view.Rows, failingCount, row)
			failingCount++
		} else {
			view.Rows = append(view.Rows, row)
		}
	}
	e.addLostCounts(ctx, view.Rows)
	return e.renderPage("jobs", "Jobs", view)
}

func isJobActive(job client.Job) bool {
	return slices.Contains([]string{"running", "scheduled", "failing", "overdue"}, job.State)
}

// findSchedule returns the viewer's active schedule of a whole collection, or nil.
func findSchedule(ctx context.Context, e *exchange, collection string) (*client.Job, error) {
	jobs, err := e.viewer.ListJobs(ctx)
	for _, job := range jobs {
		if job.Interval != 0 && job.Target == (client.Target{Name: collection}) && job.Creator == e.viewer.GetUser() && isJobActive(job) {
			return &job, err
		}
	}
	return nil, err
}

// startJob protects a whole collection, once or on a schedule. A schedule keeps the options of the one that it replaces.
func startJob(ctx context.Context, e *exchange) (string, error) {
	interval, err := time.ParseDuration(cmp.Or(e.getField("interval"), "0"))
	if err != nil {
		return "", errcode.New(errcode.Invalid, "interval is %.40q, expected a duration such as 24h", e.getField("interval"))
	}
	name := e.request.PathValue("name")
	var options client.JobOptions
	if interval != 0 {
		replaced, err := findSchedule(ctx, e, name)
		if err != nil {
			return "", err
		}
		if replaced != nil {
			options = replaced.JobOptions
		}
		if replaced != nil && !replaced.LastSuccess.IsZero() {
			options.Region = "" // It has set that rule, which the owner may have changed since.
		}
		if options.RetainUntil.Before(time.Now()) {
			options.RetainUntil = time.Time{}
		}
	}
	options.Interval = interval
	if err = e.viewer.VerifyOrigins(ctx, name, name); err != nil {
		return "", err
	}
	_, err = e.viewer.StartJob(ctx, client.Target{Name: name}, options)
	// The form has no field for a project that is frozen, deleted or no longer managed by the viewer.
	if code := errcode.Get(err); options.UpdatedProject != "" && (code == errcode.Denied || code == errcode.NotFound) {
		options.UpdatedProject = ""
		_, err = e.viewer.StartJob(ctx, client.Target{Name: name}, options)
	}
	return jobsPath, err
}

func cancelJob(ctx context.Context, e *exchange) (string, error) {
	jobID, err := strconv.ParseUint(e.getField("job"), 10, 64)
	if err != nil {
		return "", errcode.New(errcode.Invalid, "job is %.40q, expected an ID", e.getField("job"))
	}
	_, err = e.viewer.CancelJob(ctx, jobID)
	return jobsPath, err
}
