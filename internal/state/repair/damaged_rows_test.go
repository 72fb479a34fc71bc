package repair_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/state/durability/stripestate"
)

func TestStripeWithDamagedRowsIsDecodedWithoutItsOwner(t *testing.T) {
	for lostCount, isDecodable := range map[int]bool{0: true, 1: true, 2: true, 3: false} {
		f := newFixture(t, 1)
		f.isPublished = false
		stripe, err := stripestate.GetStripeWithoutHashes(f.Reader, 1)
		require.NoError(t, err)
		for groupIndex, group := range stripe.Groups[:3] {
			_, err := f.Execute(&pb.DurabilityCommand{Command: &pb.DurabilityCommand_ReportDamage{ReportDamage: &pb.ReportDamageCommand{
				Site: group.Site, Store: group.Store,
				Groups: []*pb.DamagedGroup{{StripeId: stripe.Id, GroupIndex: uint32(groupIndex), Generation: group.Generation}},
			}}})
			require.NoError(t, err)
		}
		for _, group := range stripe.Groups[3 : 3+lostCount] {
			f.setState(int(f.loadTable().GetSite(group.Site).Id), lost)
		}
		tasks := f.runPass(time.Minute)
		if !isDecodable {
			require.Empty(t, tasks)
			continue
		}
		require.Len(t, tasks, 1, "%d lost sites", lostCount)
		require.Equal(t, decode, tasks[0].Method)
		require.Equal(t, lostCount > 0, tasks[0].GroupIndex >= 3, "a group without any readable row goes first")
		require.Equal(t, tasks, f.runPass(time.Minute), "one decode at a time")
		require.Len(t, f.repairAll(), 3+lostCount)
	}
}
