package jobs

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/kv/kvtest"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/state/access/membership/membershiptest"
	"github.com/fedstore/fedstore/internal/state/access/sharing"
	"github.com/fedstore/fedstore/internal/state/durability/durabilitytest"
)

// jobFixture has collections whose jobs were created by user0, user1 and so on.
type jobFixture struct {
	t             testing.TB
	access        *kv.Memory
	durability    *kvtest.Meter
	driver        *durabilitytest.Driver
	finder        jobFinder
	collectionIDs []uint64
}

func newJobFixture(t testing.TB, collectionCount, jobCount int) *jobFixture {
	f := &jobFixture{t: t, access: kv.NewMemory(), durability: &kvtest.Meter{Writer: kv.NewMemory()}}
	members := membershiptest.NewBuilder(t, f.access)
	members.CreateFederation(1, &pb.Site{Name: "site01", Regions: []string{"valley"}})
	members.AddUser("site01", "owner")
	members.AddPublisher("site01", "agent", "owner")
	entry := kv.LogEntry{Index: 1000, Version: version.V4}
	f.driver = durabilitytest.NewDriver(f.durability, func(command []byte) ([]byte, error) {
		entry.Index, entry.Command = entry.Index+1, command
		return durabilitytest.Apply(f.durability, entry)
	})
	for i := range collectionCount {
		entry.Index++
		options := &pb.CollectionOptions{AgentSite: "site01", AgentName: "agent", Root: fmt.Append(nil, "/data", i)}
		_, err := sharing.Apply(f.access, entry, &pb.SharingCommand{
			User: "owner@site01", Name: fmt.Sprint("data", i), Command: &pb.SharingCommand_RegisterCollection{RegisterCollection: options},
		})
		require.NoError(t, err)
		f.collectionIDs = append(f.collectionIDs, entry.Index)
		for range jobCount {
			f.createJob(i, fmt.Sprint("user", i))
		}
	}
	return f
}

func (f *jobFixture) createJob(collectionIndex int, creator string) (jobID uint64) {
	collectionID := f.collectionIDs[collectionIndex]
	job := &pb.Job{Options: &pb.JobOptions{CollectionId: collectionID}, Creator: &pb.Subject{Site: "site01", Name: creator}}
	command := &pb.JobCommand{CollectionId: collectionID, Command: &pb.JobCommand_CreateJob{CreateJob: job}}
	result, err := f.driver.Execute(&pb.DurabilityCommand{Command: &pb.DurabilityCommand_Job{Job: command}})
	require.NoError(f.t, err)
	return result.Job.Job.Id
}

// listJobIDs leaves the work of the listing in f.durability.
func (f *jobFixture) listJobIDs(ctx context.Context, creator string, request *pb.ListJobsRequest) (jobIDs []uint64, err error) {
	f.durability.KeyCount = 0
	isSelected := func(job *pb.Job, _ *pb.Collection) bool { return job.Creator.Name == creator }
	err = f.finder.scanJobs(ctx, f.access, f.durability, request, isSelected, func(collection *pb.Collection, jobs []*pb.Job) error {
		for _, job := range jobs {
			if isSelected(job, collection) {
				jobIDs = append(jobIDs, job.Id)
			}
		}
		return nil
	})
	return jobIDs, err
}

func TestListingReadsOneKeyOfEachOtherCollection(t *testing.T) {
	const collectionCount, jobCount = 30, 20
	f := newJobFixture(t, collectionCount, jobCount)
	requireJobIDs := func(expected []uint64, maxKeyCount int, request *pb.ListJobsRequest) {
		t.Helper()
		actual, err := f.listJobIDs(t.Context(), "manager", request)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
		require.LessOrEqual(t, f.durability.KeyCount, maxKeyCount)
	}
	requireJobIDs(nil, 2*collectionCount*jobCount, &pb.ListJobsRequest{})
	requireJobIDs(nil, collectionCount+1, &pb.ListJobsRequest{})

	later, earlier := f.createJob(collectionCount-1, "manager"), f.createJob(0, "manager")
	f.createJob(0, "user0")
	requireJobIDs([]uint64{earlier, later}, collectionCount+5*jobCount, &pb.ListJobsRequest{})
	requireJobIDs([]uint64{later}, collectionCount+3, &pb.ListJobsRequest{JobId: later})
	requireJobIDs([]uint64{earlier}, 1, &pb.ListJobsRequest{JobId: earlier, JobCollectionIds: []uint64{f.collectionIDs[0], 7}})
}

func TestCancelledListingReadsNoJob(t *testing.T) {
	const collectionCount = 3
	f := newJobFixture(t, collectionCount, 5)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, err := f.listJobIDs(ctx, "user0", &pb.ListJobsRequest{})
	require.ErrorIs(t, err, context.Canceled)
	require.Equal(t, collectionCount+1, f.durability.KeyCount)
}

// BenchmarkListJobs lists the 64 jobs of one collection. The first listing of a process reads all jobs.
func BenchmarkListJobs(b *testing.B) {
	for _, collectionCount := range []int{200, 2000} {
		b.Run(fmt.Sprint(collectionCount), func(b *testing.B) {
			f := newJobFixture(b, collectionCount, 64)
			listJobs := func() {
				jobIDs, err := f.listJobIDs(b.Context(), "user0", &pb.ListJobsRequest{})
				require.NoError(b, err)
				require.Len(b, jobIDs, 64)
			}
			listJobs()
			firstKeyCount := f.durability.KeyCount
			for b.Loop() {
				listJobs()
			}
			b.ReportMetric(float64(firstKeyCount), "first-keys")
			b.ReportMetric(float64(f.durability.KeyCount), "keys/op")
		})
	}
}
