// Package jobstate stores the detached and scheduled protects of each collection, and the paths that they leave out.
package jobstate

import (
	"bytes"
	"cmp"
	"errors"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/state/durability/keyspace"
)

// The keys are keyspace.PrefixJob, one of these numbers, and a collection ID.
const (
	kindJob       = iota // JOB → pb.Job
	kindExclusion        // PATH → one byte, which is 1 if the path is excluded and 0 if it is included again, and the log index
)

const (
	// MaxActiveCount bounds the jobs of one collection that have not ended, and maxEndedCount the others.
	MaxActiveCount = 64
	maxEndedCount  = 32
	// MaxReportSize bounds the encoded size of a pb.JobReport.
	MaxReportSize = 64 << 10
)

func encodeJobKey(collectionID, jobID uint64) []byte {
	return keyspace.EncodeKey(keyspace.PrefixJob, kindJob, collectionID, jobID)
}

// GetJob returns errcode.NotFound if the collection has no job with jobID.
func GetJob(reader kv.Reader, collectionID, jobID uint64) (*pb.Job, error) {
	job := &pb.Job{}
	found, err := kv.GetMessage(reader, encodeJobKey(collectionID, jobID), job)
	if err == nil && !found {
		return nil, errcode.New(errcode.NotFound, "job %d does not exist", jobID)
	}
	return job, err
}

// ListLastJobKeys returns the key of each collection's newest job, in ascending order. It reads one key for each collection.
func ListLastJobKeys(reader kv.Reader) (keys []*pb.JobKey, _ error) {
	prefix := keyspace.EncodeKey(keyspace.PrefixJob, kindJob)
	iterator, err := reader.NewIterator(prefix, kv.GetPrefixEnd(prefix))
	if err != nil {
		return nil, err
	}
	for isValid := iterator.Last(); isValid; {
		key := &pb.JobKey{CollectionId: keyspace.DecodeNumber(iterator.Key(), 1), JobId: keyspace.DecodeNumber(iterator.Key(), 2)}
		keys, isValid = append(keys, key), iterator.SeekLT(encodeJobKey(key.CollectionId, 0))
	}
	slices.Reverse(keys)
	return keys, iterator.Close()
}

// ScanJobs visits the jobs of a collection, or of all if collectionID is 0, in ascending order.
func ScanJobs(reader kv.Reader, collectionID uint64, visit func(*pb.Job) error) error {
	prefix := keyspace.EncodeKey(keyspace.PrefixJob, kindJob, collectionID)
	if collectionID == 0 {
		prefix = keyspace.EncodeKey(keyspace.PrefixJob, kindJob)
	}
	return kv.ScanPrefix(reader, prefix, func(_, value []byte) error {
		job := &pb.Job{}
		if err := proto.Unmarshal(value, job); err != nil {
			return err
		}
		return visit(job)
	})
}

// ListJobs returns the jobs of a collection that have not ended, and the others.
func ListJobs(reader kv.Reader, collectionID uint64) (active, ended []*pb.Job, _ error) {
	err := ScanJobs(reader, collectionID, func(job *pb.Job) error {
		if job.End == pb.JobEnd_JOB_END_NONE {
			active = append(active, job)
		} else {
			ended = append(ended, job)
		}
		return nil
	})
	return active, ended, err
}

// GetDueTime returns when the current or next run of job is due.
func GetDueTime(job *pb.Job) (unixNanos int64) {
	if job.CurrentRun != nil {
		return job.CurrentRun.StartNs
	}
	return job.LastRun.GetStartNs() + job.Options.IntervalNs
}

// HasSucceeded reports whether a run that has ended with result saved everything.
func HasSucceeded(result *pb.JobResult) bool {
	return result.GetError() == nil && result.GetFailureCount() == 0
}

func saveJob(t *keyspace.Transaction, job *pb.Job) error {
	t.Result.Job = &pb.JobAttempt{Job: job, LogIndex: t.Entry.Index}
	return t.SetMessage(encodeJobKey(job.Options.CollectionId, job.Id), job)
}

func isScheduleOf(creator string, path []byte) func(*pb.Job) bool {
	return func(job *pb.Job) bool {
		return job.Options.IntervalNs != 0 && bytes.Equal(job.Options.Path, path) && GetCreator(job) == creator
	}
}

// GetCreator returns the address of the user who has created job.
func GetCreator(job *pb.Job) string { return job.Creator.GetName() + "@" + job.Creator.GetSite() }

var errTooManyJobs = errcode.New(errcode.Conflict, "the collection has %d active jobs, which is the maximum: cancel one", MaxActiveCount)

// CreateParts stores all records of a project's job that covers several collections, or none.
func CreateParts(t *keyspace.Transaction, parts []*pb.Job) error {
	isListed := map[uint64]bool{}
	for _, part := range parts {
		options := part.GetOptions()
		if !options.GetIsForProject() || options.IntervalNs != 0 || isListed[options.CollectionId] {
			return errcode.New(errcode.Invalid, "the parts of a job must protect a project once, each in another collection")
		}
		isListed[options.CollectionId] = true
		if active, _, err := ListJobs(t.Tx, options.CollectionId); err != nil {
			return err
		} else if len(active) >= MaxActiveCount {
			return errTooManyJobs
		}
	}
	for _, part := range parts {
		part.PartCount = uint32(len(parts))
		if _, err := CreateJob(t, part); err != nil {
			return err
		}
	}
	return nil
}

// CreateJob stores job with its first run. A schedule replaces an earlier one of its creator and path.
func CreateJob(t *keyspace.Transaction, job *pb.Job) (hasReplaced bool, _ error) {
	active, ended, err := ListJobs(t.Tx, job.Options.CollectionId)
	if err != nil {
		return false, err
	}
	if index := slices.IndexFunc(active, isScheduleOf(GetCreator(job), job.Options.Path)); index >= 0 && job.Options.IntervalNs != 0 {
		active[index].End, hasReplaced = pb.JobEnd_JOB_END_REPLACED, true
		err = saveJob(t, active[index])
	} else if len(active) >= MaxActiveCount {
		return false, errTooManyJobs
	}
	for _, old := range selectExpiredJobs(ended, t.Entry.Version) {
		err = errors.Join(err, t.DeleteKey(encodeJobKey(old.Options.CollectionId, old.Id)))
	}
	job.Id, job.CreatedNs = t.Entry.Index, t.Entry.TimeNanos
	job.CurrentRun = &pb.JobRun{Number: 1, StartNs: job.CreatedNs, ReportNs: job.CreatedNs}
	return hasReplaced, errors.Join(err, saveJob(t, job))
}

// selectExpiredJobs returns those of ended, which ascend by ID, that exceed maxEndedCount. From version.V5 on, those with the oldest
// reports do. A schedule can end long after its last report, so it competes only with schedules.
func selectExpiredJobs(ended []*pb.Job, activeVersion uint32) (expired []*pb.Job) {
	if activeVersion < version.V5 {
		return ended[:max(0, len(ended)-maxEndedCount)]
	}
	getReportTime := func(job *pb.Job) int64 { return cmp.Or(job.CurrentRun, job.LastRun).GetReportNs() }
	slices.SortStableFunc(ended, func(a, b *pb.Job) int { return cmp.Compare(getReportTime(a), getReportTime(b)) })
	countByIsSchedule := map[bool]int{}
	for _, job := range slices.Backward(ended) {
		isSchedule := job.Options.IntervalNs != 0
		if countByIsSchedule[isSchedule]++; countByIsSchedule[isSchedule] > maxEndedCount {
			expired = append(expired, job)
		}
	}
	return expired
}

// CancelJob ends the job or the schedule of request. A job that has ended stays as it is, except that from version.V5 on a fenced
// schedule becomes cancelled, which ends its alert.
func CancelJob(t *keyspace.Transaction, request *pb.CancelJobRequest) error {
	if request.JobId != 0 {
		job, err := GetJob(t.Tx, request.JobCollectionId, request.JobId)
		if err != nil {
			return err
		}
		if job.End == pb.JobEnd_JOB_END_FENCED && job.Options.IntervalNs != 0 && t.Entry.Version >= version.V5 {
			job.End = pb.JobEnd_JOB_END_CANCELLED
			return saveJob(t, job)
		}
		return EndJob(t, request.JobCollectionId, request.JobId, pb.JobEnd_JOB_END_CANCELLED)
	}
	active, _, err := ListJobs(t.Tx, request.JobCollectionId)
	if index := slices.IndexFunc(active, isScheduleOf(request.ScheduleCreator, request.SchedulePath)); index >= 0 && err == nil {
		return EndJob(t, request.JobCollectionId, active[index].Id, pb.JobEnd_JOB_END_CANCELLED)
	}
	return err // No rejection, so that the call's marks refuse a late creation.
}

// EndJob ends a job, unless it has ended.
func EndJob(t *keyspace.Transaction, collectionID, jobID uint64, end pb.JobEnd) error {
	job, err := GetJob(t.Tx, collectionID, jobID)
	if err != nil {
		return err
	}
	if job.End == pb.JobEnd_JOB_END_NONE {
		job.End = end
	}
	return saveEndedJob(t, job)
}

// saveEndedJob also deletes the exclusions once the collection has no active job.
func saveEndedJob(t *keyspace.Transaction, job *pb.Job) error {
	if err := saveJob(t, job); err != nil {
		return err
	}
	active, _, err := ListJobs(t.Tx, job.Options.CollectionId)
	if err != nil || len(active) > 0 {
		return err
	}
	return t.DeletePrefix(encodeExclusionKey(job.Options.CollectionId, nil))
}

// BeginAttempt continues the current run of a job, or begins its next one if that is due.
func BeginAttempt(t *keyspace.Transaction, collectionID, jobID uint64) error {
	job, err := GetJob(t.Tx, collectionID, jobID)
	switch {
	case err != nil:
		return err
	case job.End != pb.JobEnd_JOB_END_NONE:
		return errcode.New(errcode.Conflict, "job %d has ended", jobID)
	case job.CurrentRun == nil && t.Entry.TimeNanos < GetDueTime(job):
		return errcode.New(errcode.Conflict, "job %d is not due", jobID)
	case job.CurrentRun == nil:
		job.CurrentRun = &pb.JobRun{Number: job.LastRun.Number + 1, StartNs: t.Entry.TimeNanos}
	}
	exclusions, err := LoadExclusions(t.Tx, collectionID)
	if err != nil {
		return err
	}
	job.CurrentRun.ReportNs, job.CurrentRun.AttemptIndex = t.Entry.TimeNanos, t.Entry.Index
	err = saveJob(t, job)
	t.Result.Job.IsReleased = !job.Options.IsForProject && exclusions.ExcludesSubtree(job.Options.Path)
	return err
}

// ReportJob records the progress or the result of the latest attempt of a job, and ignores any other.
func ReportJob(t *keyspace.Transaction, report *pb.JobReport) error {
	job, err := GetJob(t.Tx, report.CollectionId, report.JobId)
	if err != nil {
		return err
	}
	run := job.CurrentRun
	if run == nil || run.AttemptIndex != report.AttemptIndex || job.End != pb.JobEnd_JOB_END_NONE {
		t.Result.Job = &pb.JobAttempt{Job: job, LogIndex: t.Entry.Index}
		return nil
	}
	if run.ReportNs, run.Result = t.Entry.TimeNanos, report.Result; !report.EndsRun {
		return saveJob(t, job)
	}
	if job.CurrentRun, job.LastRun = nil, run; HasSucceeded(run.Result) {
		job.LastSuccessNs = run.StartNs
	}
	if job.Options.IntervalNs != 0 {
		return saveJob(t, job)
	}
	job.End = pb.JobEnd_JOB_END_FINISHED
	return saveEndedJob(t, job)
}
