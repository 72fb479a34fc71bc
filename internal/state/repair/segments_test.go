package repair

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
)

// A stripe that a restore has recovered keeps its ID from the lost history.
func TestSegmentsCoverEveryStripeIDOnce(t *testing.T) {
	const lastStripeID = 1100
	segments := splitStripeIDs(&pb.DurabilityHeader{LastStripeId: lastStripeID, Restores: []*pb.MetadataRestore{
		{BackupLastStripeId: 0, LogIndex: 100}, {BackupLastStripeId: 170, LogIndex: 500}, {BackupLastStripeId: 500, LogIndex: 1000},
	}})
	var coveredID uint64
	for _, actual := range segments {
		require.Equal(t, coveredID, actual.startAfter)
		require.Greater(t, actual.lastID, actual.startAfter)
		coveredID = actual.lastID
	}
	require.EqualValues(t, lastStripeID, coveredID)
}
