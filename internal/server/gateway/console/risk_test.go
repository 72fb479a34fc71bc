package console

import (
	"strings"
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

func TestRiskQualifiesEstimatedAndEarlierCounts(t *testing.T) {
	registry := &pb.SiteRegistry{RepairGracePeriodNs: int64(time.Hour), Sites: []*pb.Site{
		{Name: "silent", State: pb.SiteState_SITE_STATE_UNREACHABLE, StateSinceNs: time.Now().UnixNano()},
	}}
	status := &pb.FederationStatus{Current: true, Stripes: &pb.StripeCounts{Total: 9, Unreadable: 2, Degraded: 7, IsEstimate: true}}
	require.Regexp(t, "^Data may be at risk.* At worst, 2 of 9 stripes are unreadable, and 7", assessRisk(status, registry, nil).Headline)
	var body strings.Builder
	view := sitesView{Operations: newOperationsView([]sample{{status: status}})}
	require.NoError(t, New(Options{}).templates.ExecuteTemplate(&body, "sites", page{Content: view}))
	require.Contains(t, body.String(), "0 being written (at worst; the stripes are being counted)")

	status.Stripes = &pb.StripeCounts{Total: 9, ByMargin: []uint64{0, 0, 9}, AgeNs: int64(24 * time.Hour)}
	require.Contains(t, assessRisk(status, registry, nil).Headline, "counted before the last outage")
}

func TestRiskPredictsNoImpossibleRepair(t *testing.T) {
	registry := &pb.SiteRegistry{RepairGracePeriodNs: int64(time.Hour), Sites: []*pb.Site{
		{Name: "silent", State: pb.SiteState_SITE_STATE_UNREACHABLE, StateSinceNs: time.Now().UnixNano()},
	}}
	for _, isCurrent := range []bool{false, true} {
		status := &pb.FederationStatus{Current: isCurrent, Stripes: &pb.StripeCounts{Total: 1, Unreadable: 1}}
		require.Regexp(t, "^Nothing is repaired|^Stripes .* cannot be repaired", assessRisk(status, registry, nil).Incidents[0].Next)
	}
}
