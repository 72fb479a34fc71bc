package repair

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
)

func TestOutagesOfAStoreAddUp(t *testing.T) {
	const hour = int64(time.Hour)
	p := policy{nowNanos: 25 * hour, gracePeriod: 24 * time.Hour}
	store := &pb.StorageStore{Address: "site01.invalid:7402", Down: true, DownSinceNs: 23 * hour}
	require.False(t, p.isOverdue(&pb.StorageSite{}, store, 1))
	store.Outages = []*pb.Outage{{StartNs: 0, EndNs: 22 * hour}}
	require.True(t, p.isOverdue(&pb.StorageSite{}, store, 1))
}
