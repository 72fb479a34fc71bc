package protect

import (
	"cmp"
	"context"
	"sync"

	"github.com/fedstore/fedstore/internal/base/pb"
)

// routeBufferSize is the number of files that wait for the job of one region.
const routeBufferSize = 1024

// RunByRegion is Run with one concurrent job for each region that getRegion returns.
func RunByRegion(ctx context.Context, job Job, getRegion func(*pb.FileVersion) (string, error)) error {
	router := &regionRouter{job: job, routes: map[string]*regionRoute{}}
	var err error
	for file, fileErr := range job.Files {
		var region string
		if err = fileErr; err == nil {
			region, err = getRegion(file)
		}
		if err != nil || !router.sendFile(ctx, region, file) {
			break
		}
	}
	return cmp.Or(router.finishJobs(), err)
}

// regionRouter runs one job for each region, and adds up their reports.
type regionRouter struct {
	job    Job
	routes map[string]*regionRoute

	mutex sync.Mutex
	// reports has the last report of each job.
	reports []*pb.ProtectProgress
}

// regionRoute is a running job. err is set before done is closed.
type regionRoute struct {
	files chan *pb.FileVersion
	done  chan struct{}
	err   error
}

// sendFile returns false if the job of region has failed.
func (r *regionRouter) sendFile(ctx context.Context, region string, file *pb.FileVersion) bool {
	route := r.routes[region]
	if route == nil {
		route = r.startJob(ctx, region)
		r.routes[region] = route
	}
	select {
	case route.files <- file:
		return true
	case <-route.done:
		return false
	}
}

func (r *regionRouter) startJob(ctx context.Context, region string) *regionRoute {
	route := &regionRoute{files: make(chan *pb.FileVersion, routeBufferSize), done: make(chan struct{})}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	job, jobIndex := r.job, len(r.reports)
	r.reports = append(r.reports, &pb.ProtectProgress{})
	job.Region = region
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
