package console

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
)

func TestIncidentsSayWhenTheirRepairStarts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { // The clock starts at midnight on 2000-01-01.
		getNanos := func(hourCount int) int64 { return time.Now().Add(time.Duration(hourCount) * time.Hour).UnixNano() }
		registry := &pb.SiteRegistry{RepairGracePeriodNs: int64(24 * time.Hour), Sites: []*pb.Site{
			{Name: "away", State: pb.SiteState_SITE_STATE_AWAY, StateSinceNs: getNanos(-1), AwayEndNs: getNanos(3)},
			{Name: "lost", State: pb.SiteState_SITE_STATE_LOST, StateSinceNs: getNanos(-2)},
			{Name: "left", State: pb.SiteState_SITE_STATE_LOST, Retired: true},
			{Name: "silent", State: pb.SiteState_SITE_STATE_UNREACHABLE, StateSinceNs: getNanos(-3)},
			{Name: "up", State: pb.SiteState_SITE_STATE_UP},
		}}
		storage := []*pb.StorageSite{{Name: "lost", UsedBytes: 1}, {Name: "left"}, {Name: "up", Stores: []*pb.StorageStore{
			{Name: "a", Disks: []*pb.StorageDisk{{Path: "/d", UsedBytes: 1, Failed: true, FailedSinceNs: getNanos(-4)}}},
			{Name: "b", Down: true, DownSinceNs: getNanos(-30), Disks: []*pb.StorageDisk{{UsedBytes: 1}}},
		}}}
		expected := [][2]string{
			{"Store b of up", "due since 1999-12-31 18:00"}, {"Disk /d of up", "other sites from 2000-01-01 20:00"},
			{"Site silent", "starts at 2000-01-01 21:00"}, {"Site lost", "due since then"}, {"Site away", "ends at 2000-01-01 03:00"},
		}
		incidents := listIncidents(registry, storage, false)
		require.Len(t, incidents, len(expected))
		for i, actual := range incidents {
			require.Contains(t, actual.Subject, expected[i][0])
			require.Contains(t, actual.Next, expected[i][1])
		}
	})
}

func TestRiskIsNotDeniedWithoutEvidence(t *testing.T) {
	stripes := &pb.StripeCounts{Total: 1, ByMargin: []uint64{0, 0, 1}}
	for _, status := range []*pb.FederationStatus{
		nil, {Stripes: stripes}, {Current: true, Stripes: stripes, Warnings: []*pb.Warning{{IsCritical: true}}},
	} {
		require.Equal(t, "bad", assessRisk(status, nil, nil).Class)
	}
	require.Equal(t, "good", assessRisk(&pb.FederationStatus{Current: true, Stripes: stripes}, nil, nil).Class)
}
