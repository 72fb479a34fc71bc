package operator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
)

func TestStatusNamesAnUnreleasedRestoreWithoutPreservedFragments(t *testing.T) {
	status := &pb.FederationStatus{Restore: &pb.RestoreRelease{RestoreId: 77, RequiredApprovalCount: 2}}
	require.Contains(t, formatPreserved(status), "fedstore stripe approve-release 77")
	status.Restore.IsReleased = true
	require.Empty(t, formatPreserved(status))
}
