package protect

import (
	"bytes"
	"cmp"
	"context"
	"iter"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/region"
)

// routeBufferSize is the number of files that wait for the job of one region.
const routeBufferSize = 1024

// RegionResolver returns the region of each of files, and the collection's region version. isOutdated asks
// for the present rules, and the result is then empty if the federation has none. Other calls do not overlap,
// and their files ascend.
type RegionResolver func(ctx context.Context, files []*pb.FileVersion, isOutdated bool) ([]string, uint64, error)

// RunByRegion is Run with one concurrent job for each region that job.ResolveRegions returns. The files
// whose region a narrowing changes after they were planned are saved last.
func RunByRegion(ctx context.Context, job Job) error {
	router := &regionRouter{job: job, routes: map[string]*regionRoute{}}
	err := router.routeFiles(ctx, job.Files)
	for err == nil && len(router.movedFiles) > 0 {
		files := router.movedFiles
		router.movedFiles = nil
		slices.SortFunc(files, func(a, b *pb.FileVersion) int { return bytes.Compare(a.Path, b.Path) })
		err = router.routeFiles(ctx, iterateFiles(files))
	}
	return err
}

// regionRouter runs one job for each region, and adds up their reports.
type regionRouter struct {
	job    Job
	routes map[string]*regionRoute

	mutex sync.Mutex
	// reports has the last report of each job.
	reports    []*pb.ProtectProgress
	movedFiles []*pb.FileVersion
}

// regionRoute is a running job. err is set before done is closed.
type regionRoute struct {
	router *regionRouter
	region string
	// firstVersion is the region version under which its first files were resolved. Once isOutdated is
	// set, each plan is resolved again.
	firstVersion uint64
	isOutdated   atomic.Bool
	files        chan *pb.FileVersion
	done         chan struct{}
	err          error
}

// routeFiles returns once the jobs have ended. After an error from files, it saves the files before it.
func (r *regionRouter) routeFiles(ctx context.Context, files iter.Seq2[*pb.FileVersion, error]) error {
	var batch []*pb.FileVersion
	var batchBytes uint64
	var listError, sendError error
	for file, err := range files {
		if listError = err; err != nil {
			break
		}
		batch, batchBytes = append(batch, file), batchBytes+file.Size
		if len(batch) == region.MaxBatchSize || batchBytes >= defaultLimits.maxPayloadSize {
			if sendError = r.sendFiles(ctx, batch); sendError != nil {
				break
			}
			batch, batchBytes = batch[:0], 0
		}
	}
	if sendError == nil && len(batch) > 0 {
		sendError = r.sendFiles(ctx, batch)
	}
	return cmp.Or(r.finishJobs(), sendError, listError)
}

func (r *regionRouter) sendFiles(ctx context.Context, files []*pb.FileVersion) error {
	regions, regionVersion, err := r.job.ResolveRegions(ctx, files, false)
	if err != nil {
		return err
	}
	for i, file := range files {
		route := r.routes[regions[i]]
		if route == nil {
			route = r.startJob(ctx, regions[i], regionVersion)
			r.routes[regions[i]] = route
		}
		select {
		case route.files <- file:
		case <-route.done:
			return route.err
		}
	}
	return nil
}

func (r *regionRouter) startJob(ctx context.Context, jobRegion string, regionVersion uint64) *regionRoute {
	route := &regionRoute{
		router: r, region: jobRegion, firstVersion: regionVersion,
		files: make(chan *pb.FileVersion, routeBufferSize), done: make(chan struct{}),
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	job, jobIndex := r.job, len(r.reports)
	r.reports = append(r.reports, &pb.ProtectProgress{})
	job.Region, job.route = jobRegion, route
	job.Report = func(progress *pb.ProtectProgress) { r.reportSum(jobIndex, progress) }
	job.Files = func(yield func(*pb.FileVersion, error) bool) {
		for file := range route.files {
			if !yield(file, nil) {
				return
			}
		}
	}
	go func() {
		defer close(route.done)
		route.err = Run(ctx, job)
	}()
	return route
}

func (r *regionRouter) reportSum(jobIndex int, progress *pb.ProtectProgress) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.reports[jobIndex] = progress
	sum := &pb.ProtectProgress{Failures: progress.Failures, Positions: progress.Positions}
	for _, report := range r.reports {
		AddCounts(sum, report)
	}
	r.job.Report(sum)
}

// finishJobs waits for the jobs, and returns an error of one of them.
func (r *regionRouter) finishJobs() (err error) {
	for _, route := range r.routes {
		close(route.files)
	}
	for _, route := range r.routes {
		<-route.done
		err = cmp.Or(err, route.err)
	}
	clear(r.routes)
	return err
}

// getRegionVersion returns a version under which each remaining file of plan has the route's region.
func (r *regionRoute) getRegionVersion(ctx context.Context, plan *stripePlan) (uint64, error) {
	if r == nil {
		return 0, nil
	}
	if !r.isOutdated.Load() {
		return r.firstVersion, nil
	}
	regionVersion, _, err := r.moveFiles(ctx, plan)
	return regionVersion, err
}

// isSuperseded reports whether a narrowing since regionVersion explains err, which ended the write of plan.
func (r *regionRoute) isSuperseded(ctx context.Context, plan *stripePlan, regionVersion uint64, err error) bool {
	if r == nil || errcode.Get(err) != errcode.Conflict {
		return false
	}
	r.isOutdated.Store(true)
	presentVersion, hasMovedFiles, err := r.moveFiles(ctx, plan)
	return err == nil && (presentVersion != regionVersion || hasMovedFiles)
}

// moveFiles hands back to the router the files of plan that now have another region.
func (r *regionRoute) moveFiles(
	ctx context.Context, plan *stripePlan,
) (regionVersion uint64, hasMovedFiles bool, _ error) {
	files := make([]*pb.FileVersion, len(plan.runs))
	for i, run := range plan.runs {
		files[i] = run.file.version
	}
	regions, regionVersion, err := r.router.job.ResolveRegions(ctx, files, true)
	r.router.mutex.Lock()
	defer r.router.mutex.Unlock()
	for i, fileRegion := range regions {
		hasMovedFiles = hasMovedFiles || fileRegion != r.region
		if fileRegion != r.region && plan.runs[i].file.hasFailed.CompareAndSwap(false, true) {
			r.router.movedFiles = append(r.router.movedFiles, files[i])
		}
	}
	return regionVersion, hasMovedFiles, err
}

// AddCounts adds the counts of other to progress, and returns progress.
func AddCounts(progress, other *pb.ProtectProgress) *pb.ProtectProgress {
	progress.FileCount += other.FileCount
	progress.TotalBytes += other.TotalBytes
	progress.StripeCount += other.StripeCount
	progress.StoredBytes += other.StoredBytes
	progress.PlannedBytes += other.PlannedBytes
	progress.SentBytes += other.SentBytes
	return progress
}
