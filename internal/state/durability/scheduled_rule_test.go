package durability_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
)

func TestRefusalKeepsThePendingRuleOfASchedule(t *testing.T) {
	f := newRegionFixture(t, version.V4)
	options := &pb.JobOptions{CollectionId: collectionID, Path: []byte("scheduled"), Region: narrowRegion, IntervalNs: 1}
	f.requireApplied(&pb.DurabilityCommand{Command: &pb.DurabilityCommand_Job{Job: &pb.JobCommand{
		CollectionId: collectionID, Command: &pb.JobCommand_CreateJob{CreateJob: &pb.Job{Options: options}},
	}}})
	schedules, err := f.loadRules().ListScheduledRegions()
	require.NoError(t, err)
	require.Equal(t, narrowRegion, f.loadRules().ApplyScheduledRegions(schedules, wideRegion, []byte("scheduled/a")))
	require.Equal(t, wideRegion, f.loadRules().ApplyScheduledRegions(schedules, wideRegion, []byte("other/a")))
	for path, expected := range map[string]string{"scheduled": narrowRegion, "other": ""} {
		f.requireStep(path, beginStep)
		f.requireStep(path, cancelStep)
		rule, err := f.loadRules().GetRule([]byte(path))
		require.NoError(t, err)
		require.Equal(t, expected, rule.PendingRegion, path)
	}
}
