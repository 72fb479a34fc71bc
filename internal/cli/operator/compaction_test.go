package operator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
)

func TestCompactionStatusUsesTheSingular(t *testing.T) {
	text := formatCompaction(&pb.CompactionStatus{PendingStripeCount: 1, ReplacedStripeCount: 1, OverdueStripeCount: 1})
	require.Contains(t, text, "1 stripe may hold expired data, 1 replaced one awaits backups")
	require.Contains(t, text, "1 is overdue")
	require.Contains(t, formatCompaction(&pb.CompactionStatus{PendingStripeCount: 2}),
		"2 stripes may hold expired data, 0 replaced ones await backups")
}
