package console

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
)

func TestOperationsHaveTheWarningsAndCausesOfStatus(t *testing.T) {
	status := &pb.FederationStatus{Current: true}
	require.Empty(t, listNotices(status))
	status.Repair = &pb.RepairStatus{RemainingBytes: 1}
	status.Warnings = []*pb.Warning{{Message: "slow"}, {Node: "store@north", Message: "no disk", IsCritical: true}}
	require.Contains(t, newOperationsView([]sample{{status: status}}).RepairSummary, "it needs a legal site")
	require.Equal(t, []string{"CRITICAL (store@north): no disk", "Warning (federation): slow"}, listNotices(status))
}
