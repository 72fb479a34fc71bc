package repair_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/state/durability/contentstate"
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

func TestStripeWithDamageInDifferentRowsCountsAsReadable(t *testing.T) {
	for name, test := range map[string]struct {
		// rowMasks has the reports of each group.
		rowMasks  [][]uint64
		lostCount int
		isLost    bool
	}{
		"three rows":                    {[][]uint64{{1}, {2}, {4}}, 0, false},
		"two groups in each row":        {[][]uint64{{3}, {6}, {5}}, 0, false},
		"three groups in one row":       {[][]uint64{{3}, {6}, {10}}, 0, true},
		"two rows and a site":           {[][]uint64{{1}, {2}}, 1, false},
		"one row and two sites":         {[][]uint64{{1}}, 2, true},
		"two rows and a whole group":    {[][]uint64{{0}, {1}, {2}}, 0, false},
		"a later report adds a row":     {[][]uint64{{1, 4}, {2, 1}}, 1, true},
		"a later report has all rows":   {[][]uint64{{1, 0}, {2}}, 1, true},
		"a delayed report removes none": {[][]uint64{{0, 1}, {2}}, 1, true},
	} {
		t.Run(name, func(t *testing.T) {
			f := newLatestVersionFixture(t)
			_, err := f.SaveFiles(&pb.FileVersion{CollectionId: 1, Path: []byte("file"), Hash: make([]byte, 32), Size: 1020 << 20})
			require.NoError(t, err)
			for groupIndex, rowMasks := range test.rowMasks {
				group := f.getGroup(groupIndex)
				for _, rowMask := range rowMasks {
					_, err := f.Execute(&pb.DurabilityCommand{Command: &pb.DurabilityCommand_ReportDamage{ReportDamage: &pb.ReportDamageCommand{
						Site: group.Site, Store: group.Store,
						Groups: []*pb.DamagedGroup{{StripeId: 1, GroupIndex: uint32(groupIndex), Generation: group.Generation, RowMask: rowMask}},
					}}})
					require.NoError(t, err)
				}
			}
			for i := range test.lostCount {
				f.setState(int(f.loadTable().GetSite(f.getGroup(3+i).Site).Id), lost)
			}
			stripe, err := stripestate.GetStripeWithoutHashes(f.Reader, 1)
			require.NoError(t, err)
			require.Equal(t, test.isLost, contentstate.IsStripeLost(f.loadTable(), stripe))
			require.Equal(t, test.isLost, f.countStripes().Unreadable == 1)
			require.Equal(t, !test.isLost, f.countStripes().ByMargin[0] == 1)
			if !test.isLost {
				f.repairAll()
				require.Zero(t, f.countStripes().Degraded)
			}
		})
	}
}
