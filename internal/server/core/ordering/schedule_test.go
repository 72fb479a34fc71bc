package ordering

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/commandorder"
	"github.com/fedstore/fedstore/internal/base/pb"
)

func TestEndOfAScheduleFencesItsUpdate(t *testing.T) {
	f := newFixture(t)
	update := call{"StreamUpdateItems", &pb.ProjectRequest{Project: "study", JobCollectionId: 7, JobId: 9}}
	for ending, isFenced := range map[call]bool{
		{"CancelJob", &pb.CancelJobRequest{JobCollectionId: 7, JobId: 9}}: true,
		{"CreateJob", &pb.JobOptions{CollectionId: 7, IntervalNs: 1}}:     true,
		{"CancelJob", &pb.CancelJobRequest{JobCollectionId: 8, JobId: 1}}: false,
	} {
		ctx := f.beginCommand()
		require.NoError(t, f.runCommand(ending))
		require.Equal(t, isFenced, commandorder.IsStale(f.sendCall(ctx, f.direct, update)), ending)
	}
}
