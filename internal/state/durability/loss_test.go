package durability_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/state/durability/contentstate"
)

func TestSavingALostCopyAgainReplacesIt(t *testing.T) {
	f, file := newFixture(t, 14, 10), newFile("file", 100)
	isLost := func() bool {
		isLost, err := (&contentstate.LossDetector{Reader: f.state}).IsCopyLost(f.getCopy(file))
		require.NoError(t, err)
		return isLost
	}
	original, err := f.SaveFiles(file)
	require.NoError(t, err)
	groups := original.Groups
	f.setSiteState(groups[0].Site, pb.SiteState_SITE_STATE_LOST)
	f.setDiskFailed(groups[1].Site, groups[1].Fragments[0].DiskId, true)
	f.setDiskFailed(groups[1].Site, groups[1].Fragments[1].DiskId, true)
	f.setDiskFailed(groups[2].Site, groups[2].Fragments[0].DiskId, true)
	f.setSiteState(groups[3].Site, pb.SiteState_SITE_STATE_UNREACHABLE)
	require.False(t, isLost())
	_, err = f.SaveFiles(file)
	require.NoError(t, err)
	require.Equal(t, original.Id, f.getCopy(file).Extents[0].StripeId)

	f.setSiteState(groups[3].Site, pb.SiteState_SITE_STATE_LOST)
	require.True(t, isLost())
	replacement, err := f.SaveFiles(file)
	require.NoError(t, err)
	require.False(t, isLost())
	require.Equal(t, replacement.Id, f.getCopy(file).Extents[0].StripeId)
	require.Nil(t, f.getStripe(original.Id))
}
