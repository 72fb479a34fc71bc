package jobs

import (
	"context"
	"slices"
	"sync"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/state/access/sharing"
	"github.com/fedstore/fedstore/internal/state/durability/jobstate"
)

// jobFilter selects jobs. Of the job it may read only the creator's site and name, and TransferCount, which never change.
type jobFilter func(*pb.Job, *pb.Collection) bool

// jobFinder reads only the jobs of the collections that concern a request. Its zero value is ready, and safe for concurrent use.
type jobFinder struct {
	mutex sync.Mutex
	// summaries is by collection ID.
	summaries map[uint64]jobSummary
}

// jobSummary is valid while lastJobID is that of its collection's newest job, since each new job has a higher ID.
type jobSummary struct {
	lastJobID uint64
	// headers has, without duplicates, what a jobFilter reads of the jobs.
	headers []*pb.Job
}

// getHeaders returns jobSummary.headers for the collection whose newest job has lastKey.
func (f *jobFinder) getHeaders(durability kv.Reader, lastKey *pb.JobKey) (headers []*pb.Job, _ error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if summary := f.summaries[lastKey.CollectionId]; summary.lastJobID == lastKey.JobId {
		return summary.headers, nil
	}
	err := jobstate.ScanJobs(durability, lastKey.CollectionId, func(job *pb.Job) error {
		site, name := job.Creator.GetSite(), job.Creator.GetName()
		if !slices.ContainsFunc(headers, func(header *pb.Job) bool {
			return header.Creator.Site == site && header.Creator.Name == name && header.TransferCount == job.TransferCount
		}) {
			headers = append(headers, &pb.Job{Creator: &pb.Subject{Site: site, Name: name}, TransferCount: job.TransferCount})
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	if f.summaries == nil {
		f.summaries = map[uint64]jobSummary{}
	}
	f.summaries[lastKey.CollectionId] = jobSummary{lastKey.JobId, headers}
	return headers, nil
}

// scanJobs passes the jobs of request to visit, by collection. It leaves out a collection that the replica lacks, as it may after
// a restore. Unless request names collections, it also leaves out those without a job that satisfies isSelected.
func (f *jobFinder) scanJobs(
	ctx context.Context, access, durability kv.Reader, request *pb.ListJobsRequest, isSelected jobFilter, visit func(*pb.Collection, []*pb.Job) error,
) (err error) {
	var keys []*pb.JobKey
	for _, collectionID := range request.JobCollectionIds {
		keys = append(keys, &pb.JobKey{CollectionId: collectionID})
	}
	if len(keys) == 0 {
		if keys, err = jobstate.ListLastJobKeys(durability); err != nil {
			return err
		}
	}
	for _, key := range keys {
		if err := ctx.Err(); err != nil {
			return err
		}
		collection, err := sharing.GetCollection(access, key.CollectionId)
		if errcode.Get(err) == errcode.NotFound {
			continue
		} else if err != nil {
			return err
		}
		if key.JobId != 0 {
			if headers, err := f.getHeaders(durability, key); err != nil {
				return err
			} else if !slices.ContainsFunc(headers, func(header *pb.Job) bool { return isSelected(header, collection) }) {
				continue
			}
		}
		jobs, err := readJobs(durability, collection.Id, request.JobId)
		if err == nil {
			err = visit(collection, jobs)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// readJobs returns the job of a collection with jobID, if it exists, or all its jobs in ascending order if jobID is 0.
func readJobs(durability kv.Reader, collectionID, jobID uint64) (jobs []*pb.Job, err error) {
	if jobID == 0 {
		err = jobstate.ScanJobs(durability, collectionID, func(job *pb.Job) error {
			jobs = append(jobs, job)
			return nil
		})
		return jobs, err
	}
	job, err := jobstate.GetJob(durability, collectionID, jobID)
	if errcode.Get(err) == errcode.NotFound {
		return nil, nil
	}
	return []*pb.Job{job}, err
}
