package placement

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
)

func newTestSite(siteID, diskCount int) *pb.StorageSite {
	store := &pb.StorageStore{Id: uint32(siteID), Name: "store"}
	for i := range diskCount {
		store.Disks = append(store.Disks, &pb.StorageDisk{Id: uint64(100*siteID + i), CapacityBytes: 1 << 40})
	}
	return &pb.StorageSite{
		Id: uint32(siteID), Name: fmt.Sprintf("site%02d", siteID), Regions: []string{"valley"}, PledgeBytes: 1 << 40, Stores: []*pb.StorageStore{store},
	}
}

func newTestPlanner(siteCount, diskCount int) *Planner {
	var sites []*pb.StorageSite
	for siteID := 1; siteID <= siteCount; siteID++ {
		sites = append(sites, newTestSite(siteID, diskCount))
	}
	return &Planner{Table: NewTable(sites), Random: rand.New(rand.NewPCG(1, 2)), OwnerSite: "site01"}
}

func planStripe(t *testing.T, planner *Planner) *pb.Stripe {
	t.Helper()
	stripe := &pb.Stripe{Region: "valley", PayloadSize: 64 << 20}
	require.NoError(t, planner.PlanStripe(stripe))
	return stripe
}

func listSiteNames(stripe *pb.Stripe) (names []string) {
	for _, group := range stripe.Groups {
		names = append(names, group.Site)
	}
	return names
}

func TestLayoutKeepsSpareSitesAndDisks(t *testing.T) {
	for _, test := range []struct{ siteCount, diskCount, dataGroupCount, dataFragmentCount int }{
		{50, 24, 8, 8}, {14, 10, 8, 8}, {12, 10, 8, 8}, {11, 10, 7, 8}, {14, 9, 8, 7}, {7, 4, 3, 2}, {6, 3, 2, 1}, {5, 2, 2, 1},
	} {
		stripe := planStripe(t, newTestPlanner(test.siteCount, test.diskCount))
		require.EqualValues(t, test.dataGroupCount, stripe.Layout.DataGroupCount, "%+v", test)
		require.EqualValues(t, test.dataFragmentCount, stripe.Layout.DataFragmentCount, "%+v", test)
		require.NotContains(t, listSiteNames(stripe), "site01", "%+v", test)
	}
}

func TestSmallSiteDoesNotNarrowTheLayout(t *testing.T) {
	planner := newTestPlanner(14, 10)
	store := planner.Table.GetStore("site05", "store")
	store.Disks = store.Disks[:2]
	require.EqualValues(t, 8, planStripe(t, planner).Layout.DataFragmentCount)
}

func TestOwnerAndAvoidedSitesAreLastResorts(t *testing.T) {
	planner := newTestPlanner(14, 10)
	planner.AvoidSites = []string{"site02", "site03", "site04", "site05"}
	others := []string{"site01", "site06", "site07", "site08", "site09", "site10", "site11", "site12", "site13", "site14"}
	require.ElementsMatch(t, others, listSiteNames(planStripe(t, planner)))
	// However many sites are avoided, the layout stays 8+2 and omits the worst four.
	planner.AvoidSites = append(planner.AvoidSites, others[1:]...)
	require.ElementsMatch(t, others, listSiteNames(planStripe(t, planner)))

	planner = newTestPlanner(5, 10)
	planner.AvoidSites = []string{"site02"}
	require.ElementsMatch(t, []string{"site01", "site03", "site04", "site05"}, listSiteNames(planStripe(t, planner)))
	planner.AvoidSites = []string{"site04", "site02", "site03"}
	require.ElementsMatch(t, []string{"site01", "site02", "site03", "site05"}, listSiteNames(planStripe(t, planner)))
}

func TestLargeStripesAvoidSlowLinks(t *testing.T) {
	newPlanner := func(slowSiteCount int) *Planner {
		planner := newTestPlanner(14, 10)
		for i, site := range planner.Table.Sites {
			site.LinkBytesPerSecond = 125e6
			if i >= 14-slowSiteCount {
				site.LinkBytesPerSecond /= 20
			}
		}
		return planner
	}
	countSlowGroups := func(planner *Planner, stripe *pb.Stripe) (count int) {
		for _, site := range listSiteNames(stripe) {
			if planner.Table.GetSite(site).LinkBytesPerSecond < 125e6 {
				count++
			}
		}
		return count
	}
	for _, test := range []struct{ slowSiteCount, groupCount, slowGroupCount int }{{3, 10, 0}, {4, 9, 0}, {5, 8, 0}, {6, 10, 3}} {
		planner := newPlanner(test.slowSiteCount)
		stripe := planStripe(t, planner)
		require.Len(t, stripe.Groups, test.groupCount, "%+v", test)
		require.Equal(t, test.slowGroupCount, countSlowGroups(planner, stripe), "%+v", test)
	}

	planner, small := newPlanner(3), &pb.Stripe{Region: "valley", PayloadSize: 1 << 20}
	planStripe(t, planner)
	require.NoError(t, planner.PlanStripe(small))
	require.Equal(t, 3, countSlowGroups(planner, small))

	// The slow sites' pledges are used all the same.
	for _, site := range planner.Table.Sites {
		site.PledgeBytes = 4 << 30
	}
	for planner.PlanStripe(&pb.Stripe{Region: "valley", PayloadSize: 64 << 20}) == nil {
	}
	require.Greater(t, planner.Table.GetSite("site14").UsedBytes, uint64(4<<30)*6/10)
}

func TestGroupsFollowPledgesEvenly(t *testing.T) {
	planner := newTestPlanner(14, 10)
	planner.Table.GetSite("site14").PledgeBytes /= 2
	dataGroupCounts := map[string]int{}
	for range 1000 {
		for _, site := range listSiteNames(planStripe(t, planner))[:8] {
			dataGroupCounts[site]++
		}
	}
	expectedBytes := planner.Table.GetSite("site02").UsedBytes
	require.InEpsilon(t, expectedBytes/2, planner.Table.GetSite("site14").UsedBytes, 0.01)
	for _, site := range planner.Table.Sites[1:13] {
		require.InEpsilon(t, expectedBytes, site.UsedBytes, 0.01, site.Name)
		require.InEpsilon(t, 640, dataGroupCounts[site.Name], 0.1, site.Name)
		for _, disk := range site.Stores[0].Disks {
			require.InEpsilon(t, expectedBytes/10, disk.UsedBytes, 0.01, site.Name)
		}
	}
}

func TestRefusalsNameTheReason(t *testing.T) {
	changeSites := func(change func(*pb.StorageSite)) func(*Table, *pb.Stripe) {
		return func(table *Table, _ *pb.Stripe) {
			for _, site := range table.Sites[3:] {
				change(site)
			}
		}
	}
	for expected, change := range map[string]func(*Table, *pb.Stripe){
		`unknown region "mars"; the regions are ["valley"]`: func(_ *Table, stripe *pb.Stripe) { stripe.Region = "mars" },
		"at least 5 sites, and this one has 3":              changeSites(func(site *pb.StorageSite) { site.State = pb.SiteState_SITE_STATE_LOST }),
		`too few legal sites in region "valley"`:            changeSites(func(site *pb.StorageSite) { site.Regions = []string{"north"} }),
		"too few legal sites are up":                        changeSites(func(site *pb.StorageSite) { site.State = pb.SiteState_SITE_STATE_AWAY }),
		"too few disks":                                     changeSites(func(site *pb.StorageSite) { site.Stores[0].Disks = site.Stores[0].Disks[:1] }),
		"4 sites with a running store":                      changeSites(func(site *pb.StorageSite) { site.Stores[0].Down = true }),
		"of their pledge free, and found 3":                 changeSites(func(site *pb.StorageSite) { site.PledgeBytes = 1 << 20 }),
		"rebuilding its two fullest sites": func(table *Table, _ *pb.Stripe) {
			for _, site := range table.Sites {
				site.UsedBytes = site.PledgeBytes / 10 * 9
			}
		},
		`does not narrow the collection's region "north"`: func(table *Table, stripe *pb.Stripe) {
			table.Sites[0].Regions, stripe.CollectionRegion = []string{"valley", "north"}, "north"
		},
	} {
		planner, stripe := newTestPlanner(14, 10), &pb.Stripe{Region: "valley", PayloadSize: 64 << 20}
		change(planner.Table, stripe)
		err := planner.PlanStripe(stripe)
		require.ErrorContains(t, err, expected)
		require.Equal(t, errcode.Placement, errcode.Get(err), expected)
	}
}

func TestValidateRejectsEachViolation(t *testing.T) {
	retire := func(stripe *pb.Stripe, groupIndex uint32, logIndex uint64) *pb.Group {
		group := proto.CloneOf(stripe.Groups[0])
		stripe.RetiredGroups = append(stripe.RetiredGroups, &pb.GroupPlacement{GroupIndex: groupIndex, Group: group, LogIndex: logIndex})
		return group
	}
	for expected, change := range map[string]func(*Table, *pb.Stripe){
		"has groups 0 and 1 at site": func(_ *Table, stripe *pb.Stripe) { stripe.Groups[1] = stripe.Groups[0] },
		"has groups 0 and 5 at site": func(_ *Table, stripe *pb.Stripe) {
			stripe.PendingGroups = []*pb.GroupPlacement{{GroupIndex: 5, Group: stripe.Groups[0]}}
		},
		"two fragments on disk": func(_ *Table, stripe *pb.Stripe) { stripe.Groups[2].Fragments[8] = stripe.Groups[2].Fragments[0] },
		"outside its region":    func(table *Table, stripe *pb.Stripe) { table.GetSite(stripe.Groups[9].Site).Regions = nil },
		"unknown disk":          func(_ *Table, stripe *pb.Stripe) { stripe.Groups[0].Fragments[0] = stripe.Groups[1].Fragments[0] },
		"unknown store":         func(_ *Table, stripe *pb.Stripe) { stripe.Groups[0].Site = "elsewhere" },
		"has 9 groups":          func(_ *Table, stripe *pb.Stripe) { stripe.Groups = stripe.Groups[:9] },
		"has 8 fragments":       func(_ *Table, stripe *pb.Stripe) { stripe.Groups[3].Fragments = stripe.Groups[3].Fragments[:8] },
		"the minimum is 4 groups": func(_ *Table, stripe *pb.Stripe) {
			stripe.Layout.DataGroupCount, stripe.Groups = 1, stripe.Groups[:3]
		},
		"has not confirmed the deletion of group 4": func(_ *Table, stripe *pb.Stripe) { retire(stripe, 4, 0) },
		"may still hold fragment 8":                 func(_ *Table, stripe *pb.Stripe) { slices.Reverse(retire(stripe, 0, 0).Fragments) },
		"may still hold fragment 0":                 func(_ *Table, stripe *pb.Stripe) { retire(stripe, 0, stripe.Groups[0].Generation+1) },
	} {
		planner := newTestPlanner(14, 10)
		stripe := planStripe(t, planner)
		change(planner.Table, stripe)
		err := Validate(stripe, planner.Table)
		require.ErrorContains(t, err, expected)
		require.Equal(t, errcode.Placement, errcode.Get(err), expected)
	}
}

func TestReassignmentFallsBackToThePresentSite(t *testing.T) {
	planner := newTestPlanner(5, 10)
	planner.Table.GetSite("site01").State = pb.SiteState_SITE_STATE_AWAY
	stripe := planStripe(t, planner)
	current := stripe.Groups[0]
	replacement, err := planner.PlanReassignment(stripe, 0)
	require.NoError(t, err)
	require.True(t, HasSameDisks(current, replacement))

	store := planner.Table.GetStore(current.Site, current.Store)
	GetDisk(store, current.Fragments[3].DiskId).Failed = true
	replacement, err = planner.PlanReassignment(stripe, 0)
	require.NoError(t, err)
	for i, fragment := range replacement.Fragments {
		require.Equal(t, i != 3, fragment.DiskId == current.Fragments[i].DiskId, "fragment %d", i)
	}

	GetDisk(store, current.Fragments[4].DiskId).Failed = true
	_, err = planner.PlanReassignment(stripe, 0)
	require.Equal(t, errcode.Placement, errcode.Get(err))
}

// The planner succeeds exactly when four sites qualify, and never breaks a limit.
func TestPlansAreLegalAndComplete(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var sites []*pb.StorageSite
		qualifiedSites := map[string]bool{}
		for siteID := range rapid.IntRange(5, 20).Draw(t, "siteCount") {
			diskCount := rapid.IntRange(0, 12).Draw(t, "diskCount")
			site := newTestSite(siteID+1, diskCount)
			sites, qualifiedSites[site.Name] = append(sites, site), false
			switch rapid.IntRange(0, 9).Draw(t, "defect") {
			case 6:
				site.State = pb.SiteState_SITE_STATE_UNREACHABLE
			case 7:
				site.Regions = []string{"north"}
			case 8:
				site.PledgeBytes = 0
			case 9:
				site.Stores[0].Down = true
			default:
				qualifiedSites[site.Name] = diskCount >= 2
			}
		}
		qualifiedCount := 0
		for _, qualified := range qualifiedSites {
			if qualified {
				qualifiedCount++
			}
		}
		planner := &Planner{Table: NewTable(sites), Random: rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0)), OwnerSite: "site01"}
		stripe := &pb.Stripe{Region: "valley", PayloadSize: rapid.Uint64Range(1, 1<<30).Draw(t, "payloadSize")}
		err := planner.PlanStripe(stripe)
		if qualifiedCount < 4 {
			require.Equal(t, errcode.Placement, errcode.Get(err))
			return
		}
		require.NoError(t, err)
		usedSites, usedDisks := map[string]bool{}, map[uint64]bool{}
		for _, group := range stripe.Groups {
			require.True(t, qualifiedSites[group.Site], group.Site)
			usedSites[group.Site] = true
			for _, fragment := range group.Fragments {
				usedDisks[fragment.DiskId] = true
			}
		}
		require.Len(t, usedSites, int(stripe.Layout.DataGroupCount)+2)
		require.Len(t, usedDisks, len(usedSites)*int(stripe.Layout.DataFragmentCount+1))
		require.True(t, !usedSites["site01"] || qualifiedCount == 4)
	})
}

func BenchmarkPlanStripe(b *testing.B) {
	planner := newTestPlanner(14, 10)
	for b.Loop() {
		if err := planner.PlanStripe(&pb.Stripe{Region: "valley", PayloadSize: 1 << 20}); err != nil {
			b.Fatal(err)
		}
	}
}
