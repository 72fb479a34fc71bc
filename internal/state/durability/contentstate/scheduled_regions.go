package contentstate

import (
	"slices"

	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/state/durability/jobstate"
)

// ListScheduledRegions returns the options of the schedules that have a region, and have yet to confirm it.
func (r *RegionRules) ListScheduledRegions() (schedules []*pb.JobOptions, _ error) {
	jobs, _, err := jobstate.ListJobs(r.reader, r.CollectionID)
	for _, job := range jobs {
		if job.Options.IntervalNs != 0 && job.Options.Region != "" && job.LastSuccessNs == 0 {
			schedules = append(schedules, job.Options)
		}
	}
	return schedules, err
}

// ApplyScheduledRegions narrows required for path, because a schedule may wait long for the run that begins its rule.
func (r *RegionRules) ApplyScheduledRegions(schedules []*pb.JobOptions, required string, path []byte) string {
	for _, options := range schedules {
		if !options.IsForProject && names.IsWithin(path, options.Path) && r.IsInside(options.Region, required) {
			required = options.Region
		}
	}
	return required
}

// omitScheduledPaths keeps another request from cancelling the rule that a schedule has yet to confirm.
func (r *RegionRules) omitScheduledPaths(cancel *pb.NarrowRegionCommand) error {
	schedules, err := r.ListScheduledRegions()
	for _, options := range schedules {
		scope := options.Path
		if options.IsForProject {
			_, scope = names.SplitProjectPath(scope)
		}
		if options.Region == cancel.Region {
			cancel.Paths = slices.DeleteFunc(cancel.Paths, func(path []byte) bool { return names.IsWithin(path, scope) })
		}
	}
	return err
}
