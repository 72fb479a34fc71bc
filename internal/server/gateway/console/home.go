package console

import (
	"context"
	"slices"
	"time"

	"github.com/fedstore/fedstore/client"
	"github.com/fedstore/fedstore/internal/base/principal"
)

// jobListingTimeout bounds what an outage of the group with the jobs adds to the home page.
const jobListingTimeout = 2 * time.Second

func showHome(ctx context.Context, e *exchange) error {
	if e.viewer.Profile.Principal.Role == principal.RoleAdmin {
		return showSites(ctx, e)
	}
	return withReadTimeout(showNames)(ctx, e)
}

func showNames(ctx context.Context, e *exchange) (err error) {
	var view struct {
		Collections []client.Collection
		Projects    []client.Project
		FailingJobs []client.Job
		// JobsError is set if FailingJobs is unknown.
		JobsError error
	}
	if view.Collections, view.Projects, err = e.viewer.ListNames(ctx); err != nil {
		return err
	}
	if e.hasVersion4() {
		ctx, cancel := context.WithTimeout(ctx, jobListingTimeout)
		defer cancel()
		view.FailingJobs, view.JobsError = e.viewer.ListJobs(ctx)
		view.FailingJobs = slices.DeleteFunc(view.FailingJobs, func(job client.Job) bool { return !job.IsFailing })
	}
	return e.renderPage("names", "Data", view)
}
