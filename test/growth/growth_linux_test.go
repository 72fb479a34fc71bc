package growth

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/server/core/archived"
	"github.com/fedstore/fedstore/internal/state/access/membership/membershiptest"
	"github.com/fedstore/fedstore/internal/state/access/sharing"
	"github.com/fedstore/fedstore/internal/state/durability/contentstate"
	"github.com/fedstore/fedstore/internal/state/durability/keyspace"
	"github.com/fedstore/fedstore/internal/state/index"
)

func newFile(path string, versionNumber int) *pb.FileVersion {
	return &pb.FileVersion{CollectionId: 1, Path: []byte(path), Hash: new(sha256.Sum256(fmt.Append(nil, path, versionNumber)))[:], Size: 1}
}

// BenchmarkTaggedProjects gives each project holds on 10 of the 1,000 files of one collection. A later snapshot replaces all files.
func BenchmarkTaggedProjects(b *testing.B) {
	const fileCount, heldCount = 1000, 10
	runAtSizes(b, 10_000, func(b *testing.B, r *replica, projectCount int) {
		driver := r.newDriver()
		var versions [2][]*pb.FileVersion
		var paths [][]byte
		for i := range fileCount {
			path := fmt.Sprintf("raw/%04d", i)
			versions[0], versions[1] = append(versions[0], newFile(path, 0)), append(versions[1], newFile(path, 1))
			paths = append(paths, []byte(path))
		}
		require.NoError(b, driver.SavePrunedSnapshots(versions[:]...))
		r.measureStep("hold", func() {
			for i := range projectCount {
				addition := &pb.HoldAddition{AttemptId: r.entry.Index + 1}
				for j := range heldCount {
					addition.Files = append(addition.Files, versions[0][i%(fileCount/heldCount)+j*(fileCount/heldCount)])
				}
				for _, command := range []*pb.HoldCommand{
					{Command: &pb.HoldCommand_OpenAttempt{OpenAttempt: fmt.Sprint("project", i)}}, {Command: &pb.HoldCommand_AddHolds{AddHolds: addition}},
				} {
					command.ProjectId = uint64(100 + i)
					_, err := driver.Execute(&pb.DurabilityCommand{Command: &pb.DurabilityCommand_ChangeHolds{ChangeHolds: command}})
					require.NoError(b, err)
				}
			}
		})
		r.measureStep("sweep", func() {
			_, err := driver.ChangeSnapshots(1,
				&pb.SnapshotCommand{Command: &pb.SnapshotCommand_BeginSweep{BeginSweep: &pb.Empty{}}},
				&pb.SnapshotCommand{Command: &pb.SnapshotCommand_SweepPaths{SweepPaths: &pb.SweepPathsCommand{Paths: paths[:min(fileCount, contentstate.MaxCopyBatchSize)]}}})
			require.NoError(b, err)
		})
		for i, name := range []string{"release-held", "release-other"} {
			r.measureStep(name, func() {
				heldFileCount := 0
				for files := versions[i]; len(files) > 0; {
					batch, err := contentstate.LimitBatchByHolds(driver.Reader, files)
					require.NoError(b, err)
					update := &pb.UpdateCopiesCommand{Action: pb.CopyAction_COPY_ACTION_RELEASE, Files: batch, RetentionPeriodNs: 1}
					result, err := driver.Execute(&pb.DurabilityCommand{Command: &pb.DurabilityCommand_UpdateCopies{UpdateCopies: update}})
					require.NoError(b, err)
					files, heldFileCount = files[len(batch):], heldFileCount+len(result.HoldingProjects)
				}
				require.Equal(b, (1-i)*fileCount, heldFileCount)
			})
		}
	})
}

// BenchmarkGrantsWithOneExpiry grants 100 projects to each user.
func BenchmarkGrantsWithOneExpiry(b *testing.B) {
	const projectCount, expiryNanos = 100, int64(time.Hour)
	runAtSizes(b, 100_000, func(b *testing.B, r *replica, grantCount int) {
		r.writeState(raftgroup.Access, func(tx kv.Writer) error {
			members := membershiptest.NewBuilder(b, tx)
			members.CreateFederation(1, &pb.Site{Name: "site01"})
			for i := range grantCount/projectCount + 1 {
				members.AddUser("site01", fmt.Sprint("user", i))
			}
			return nil
		})
		applyCommand := func(command *pb.SharingCommand) {
			command.User, command.ReadVersion = "user0@site01", math.MaxUint64
			_, err := r.applyEntry(raftgroup.Access, func(tx kv.Writer, entry kv.LogEntry) ([]byte, error) { return sharing.Apply(tx, entry, command) }, nil)
			require.NoError(b, err)
		}
		r.measureStep("grant", func() {
			for i := range projectCount {
				name := fmt.Sprint("project", i)
				applyCommand(&pb.SharingCommand{Name: name, Command: &pb.SharingCommand_CreateProject{CreateProject: &pb.Empty{}}})
				for j := range grantCount / projectCount {
					grant := &pb.Grant{User: fmt.Sprintf("user%d@site01", j+1), ExpiresNs: expiryNanos}
					applyCommand(&pb.SharingCommand{Name: name, Command: &pb.SharingCommand_AddGrant{AddGrant: grant}})
				}
			}
		})
		r.entry.TimeNanos = expiryNanos
		r.measureStep("expire", func() {
			for hasGrant, err := true, error(nil); hasGrant; {
				applyCommand(&pb.SharingCommand{Command: &pb.SharingCommand_ExpireGrants{ExpireGrants: &pb.Empty{}}})
				hasGrant, err = sharing.HasExpiredGrant(r.store.GetReader(raftgroup.Access), expiryNanos)
				require.NoError(b, err)
			}
		})
	})
}

// BenchmarkExcludedArchive lists a collection whose archived files are all excluded, by their directory or by their names.
func BenchmarkExcludedArchive(b *testing.B) {
	const directorySize = 1000
	runAtSizes(b, 1_000_000, func(b *testing.B, r *replica, fileCount int) {
		for directory := range fileCount / directorySize {
			r.writeState(raftgroup.Durability, func(tx kv.Writer) (err error) {
				for i := range directorySize {
					file := newFile(fmt.Sprintf("2025/run%04d/frame%04d.tif", directory, i), 0)
					key := keyspace.AppendVersion(keyspace.EncodeKey(keyspace.PrefixArchive), 1, file.Path, file.Hash)
					err = errors.Join(err, tx.Set(key, index.AppendVersion(keyspace.AppendNumbers(nil, 1), file)))
				}
				return err
			})
		}
		for name, exclusion := range map[string]string{"directory": "/2025", "names": "*.tif"} {
			r.measureStep(name, func() {
				collection := &pb.Collection{Id: 1, Root: []byte("/data"), Excludes: []string{exclusion}}
				cursor, err := archived.NewCursor(kv.NewMemory(), r.store.GetReader(raftgroup.Durability), collection)
				require.NoError(b, err)
				for path := range names.WalkSubtree(cursor, nil, nil) {
					b.Fatalf("%q is listed", path)
				}
				require.NoError(b, cursor.Close())
			})
		}
	})
}

// BenchmarkRunningJobs has a schedule in each collection, whose last run has the maximum of findings. Each then reports its progress once.
func BenchmarkRunningJobs(b *testing.B) {
	var findings []*pb.FileFailure
	for range 200 {
		findings = append(findings, &pb.FileFailure{Path: []byte(strings.Repeat("p", 116))})
	}
	runAtSizes(b, 2000, func(b *testing.B, r *replica, jobCount int) {
		driver, reports := r.newDriver(), []*pb.JobReport(nil)
		executeCommand := func(collectionID uint64, command *pb.JobCommand) *pb.JobAttempt {
			command.CollectionId = collectionID
			result, err := driver.Execute(&pb.DurabilityCommand{Command: &pb.DurabilityCommand_Job{Job: command}})
			require.NoError(b, err)
			return result.Job
		}
		r.measureStep("run", func() {
			for id := uint64(1); id <= uint64(jobCount); id++ {
				job := &pb.Job{Options: &pb.JobOptions{CollectionId: id, IntervalNs: 1}}
				jobID := executeCommand(id, &pb.JobCommand{Command: &pb.JobCommand_CreateJob{CreateJob: job}}).Job.Id
				beginAttempt := func() *pb.JobReport {
					attempt := executeCommand(id, &pb.JobCommand{Command: &pb.JobCommand_BeginJobAttempt{BeginJobAttempt: jobID}})
					progress := &pb.ProtectProgress{Failures: findings[:1]}
					return &pb.JobReport{CollectionId: id, JobId: jobID, AttemptIndex: attempt.LogIndex, Result: &pb.JobResult{Progress: progress}}
				}
				last := beginAttempt()
				last.EndsRun, last.Result.Progress = true, &pb.ProtectProgress{Failures: findings, Warnings: findings}
				executeCommand(id, &pb.JobCommand{Command: &pb.JobCommand_ReportJob{ReportJob: last}})
				reports = append(reports, beginAttempt())
			}
		})
		r.measureStep("report", func() {
			for _, report := range reports {
				require.NotNil(b, executeCommand(report.CollectionId, &pb.JobCommand{Command: &pb.JobCommand_ReportJob{ReportJob: report}}).Job.CurrentRun.Result)
			}
		})
	})
}
