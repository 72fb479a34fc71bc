package jobs

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/dev/servicetest"
	"github.com/fedstore/fedstore/internal/server/core/durabilityservice/callers"
)

func TestLogHasTheFindingsOfARunOnlyAtItsEnd(t *testing.T) {
	const findingCount = 100
	f := servicetest.NewFixture(t)
	f.ActivateSupportedVersion()
	Register(f.Server.Runtime, f.Replica, callers.NewAuthorizer("site01", f.Replica, f.AuditLog))
	f.Server.Start()
	connectClient := func(role principal.Role, name string) pb.JobsClient {
		connection, err := f.Federation.NewDialer(principal.Principal{Site: "site01", Role: role, Name: name}).GetConnection(f.Server.Target, "")
		require.NoError(t, err)
		return pb.NewJobsClient(connection)
	}
	user, agent, ctx := connectClient(principal.RoleUser, "alice"), connectClient(principal.RoleAgent, "alice-agent"), t.Context()
	created, err := user.CreateJob(ctx, &pb.JobOptions{CollectionId: f.CollectionID, Name: "data"})
	require.NoError(t, err)
	attempt, err := agent.BeginJobAttempt(ctx, &pb.JobKey{CollectionId: f.CollectionID, JobId: created.Job.Id})
	require.NoError(t, err)
	var findings []*pb.FileFailure
	for i := range findingCount {
		findings = append(findings, &pb.FileFailure{Path: fmt.Append(nil, "file", i)})
	}
	sendReport := func(endsRun bool) {
		_, err := agent.ReportJob(ctx, &pb.JobReport{
			CollectionId: f.CollectionID, JobId: created.Job.Id, AttemptIndex: attempt.LogIndex, EndsRun: endsRun,
			Result: &pb.JobResult{FailureCount: findingCount, Progress: &pb.ProtectProgress{Failures: findings, Warnings: findings}},
		})
		require.NoError(t, err)
	}
	getJob := func(caller pb.JobsClient) *pb.Job {
		stream, err := caller.ListJobs(ctx, &pb.ListJobsRequest{})
		require.NoError(t, err)
		status, err := stream.Recv()
		require.NoError(t, err)
		return status.Job
	}
	requireFindings := func(run *pb.JobRun, failureCount, warningCount int) {
		t.Helper()
		require.EqualValues(t, findingCount, run.Result.FailureCount)
		require.Equal(t, "file0", string(run.Result.Progress.Failures[0].Path))
		require.Equal(t, [2]int{failureCount, warningCount}, [2]int{len(run.Result.Progress.Failures), len(run.Result.Progress.Warnings)})
	}
	sendReport(false)
	requireFindings(getJob(user).CurrentRun, 1, 0)
	sendReport(true)
	requireFindings(getJob(agent).LastRun, 1, 0)
	requireFindings(getJob(user).LastRun, findingCount, findingCount)
}
