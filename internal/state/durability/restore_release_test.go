package durability_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/state/durability/keyspace"
	"github.com/fedstore/fedstore/internal/state/durability/stripestate"
)

func TestReleaseNeedsEnoughCurrentApprovalsOfTheLastRestore(t *testing.T) {
	f := newConfirmationFixture(t)
	// The fixture's log time advances by 1 ns for each log index.
	rule := &pb.ApprovalRule{EligibleSites: []string{"a", "b", "c"}, RequiredCount: 2, LifetimeNs: 5000}
	newApproval := func(site string, restoreLogIndex uint64) *pb.DurabilityCommand {
		return &pb.DurabilityCommand{Command: &pb.DurabilityCommand_ApproveRelease{
			ApproveRelease: &pb.ApproveReleaseCommand{RestoreLogIndex: restoreLogIndex, Site: site, Rule: rule},
		}}
	}
	isPreserved := func(generation uint64) bool {
		header, err := keyspace.GetHeader(f.state)
		require.NoError(t, err)
		return stripestate.IsPreserved(header.Restores, generation, false)
	}
	f.requireRejected(newApproval("a", 0), errcode.NotFound, "never been restored")
	first := f.restoreBackup()
	f.requireApplied(newApproval("a", first))
	second := f.restoreBackup()
	f.requireRejected(newApproval("b", first), errcode.NotFound, "the last restore has ID")
	f.requireRejected(newApproval("lost", second), errcode.Denied, "approves nothing")

	for range 2 {
		f.requireApplied(newApproval("b", second))
		require.True(t, isPreserved(first-1), "one site has approved the last restore")
	}
	f.logIndex += uint64(rule.LifetimeNs)
	f.requireApplied(newApproval("c", second))
	require.True(t, isPreserved(first-1), "the first approval has expired")
	rule.EligibleSites = []string{"a", "b"}
	f.requireApplied(newApproval("a", second))
	require.True(t, isPreserved(first-1), "an approver is lost")
	f.requireApplied(newApproval("b", second))
	require.False(t, isPreserved(first-1) || isPreserved(second-1))

	require.True(t, isPreserved(f.restoreBackup()-1), "a later restore needs its own release")
}
