package durability_test

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/format/erasure"
	"github.com/fedstore/fedstore/internal/state/durability/durabilitytest"
	"github.com/fedstore/fedstore/internal/state/durability/keyspace"
	"github.com/fedstore/fedstore/internal/state/placement"
)

func newLargeReservation(t *testing.T, table *keyspace.SiteTable, f *fixture, ownerSite string) *pb.DurabilityCommand {
	command := &pb.ReserveStripesCommand{Stripes: []*pb.Stripe{
		{FormatVersion: erasure.FormatVersion, CollectionId: collectionID, Region: durabilitytest.Region, PayloadSize: 1e9},
	}}
	planner := placement.Planner{Table: table, Random: f.Random, OwnerSite: ownerSite}
	require.NoError(t, planner.PlanReservation(command))
	return &pb.DurabilityCommand{SessionId: sessionID, Command: &pb.DurabilityCommand_ReserveStripes{ReserveStripes: command}}
}

// reserveAtEverySite reserves one stripe per site, each planned without the last unseenCount
// reservations. It returns the number of groups at the busiest site of each stripe.
func reserveAtEverySite(t *testing.T, f *fixture, unseenCount int, hasAlternatives bool) (busiestCounts []int) {
	var tables []*keyspace.SiteTable
	var stripes []*pb.Stripe
	groupCounts := map[string]int{}
	for i, siteIndex := range f.Random.Perm(len(f.Registry.Sites)) {
		for len(tables) <= i+unseenCount {
			tables = append(tables, f.loadTable())
		}
		command := newLargeReservation(t, tables[i], f, f.Registry.Sites[siteIndex].Name)
		if !hasAlternatives {
			command.GetReserveStripes().Alternatives = nil
		}
		stripes = append(stripes, f.requireApplied(command).Stripes[0])
		for _, group := range stripes[i].Groups {
			require.NotEqual(t, f.Registry.Sites[siteIndex].Name, group.Site)
			groupCounts[group.Site]++
		}
	}
	for _, stripe := range stripes {
		counts := maps.Clone(groupCounts)
		maps.DeleteFunc(counts, func(site string, _ int) bool {
			return !slices.ContainsFunc(stripe.Groups, func(group *pb.Group) bool { return group.Site == site })
		})
		busiestCounts = append(busiestCounts, slices.Max(slices.Collect(maps.Values(counts))))
	}
	return busiestCounts
}

func TestConcurrentReservationsSpreadEvenly(t *testing.T) {
	for _, siteCount := range []int{14, 28} {
		for _, unseenCount := range []int{0, 4, siteCount / 2, siteCount} {
			for _, hasAlternatives := range []bool{false, true} {
				f, medians := newFixture(t, siteCount, 10), []int{}
				for range 3 {
					counts := reserveAtEverySite(t, f, unseenCount, hasAlternatives)
					slices.Sort(counts)
					medians = append(medians, counts[len(counts)/2])
					if hasAlternatives {
						// A site may start one group below the mean of 10, and end one above it.
						require.LessOrEqual(t, slices.Max(counts), 12, "%d sites, %d unseen reservations", siteCount, unseenCount)
					}
				}
				t.Logf("%d sites, %2d unseen, alternatives %5t: the median stripe's busiest site has %v groups in successive rounds", siteCount, unseenCount, hasAlternatives, medians)
			}
		}
	}
}

func TestAlternativeThatCannotTakeTheGroupIsSkipped(t *testing.T) {
	f := newFixture(t, 14, 10)
	first := newLargeReservation(t, f.loadTable(), f, "site01")
	alternatives := first.GetReserveStripes().Alternatives[0].Groups
	require.Len(t, alternatives, 3)
	f.requireApplied(first)
	f.setSiteState(alternatives[0].Site, pb.SiteState_SITE_STATE_AWAY)
	f.setDiskFailed(alternatives[1].Site, alternatives[1].Fragments[0].DiskId, true)

	var sites []string
	for _, group := range f.requireApplied(first).Stripes[0].Groups {
		sites = append(sites, group.Site)
	}
	require.NotContains(t, sites, alternatives[0].Site)
	require.NotContains(t, sites, alternatives[1].Site)
	require.Contains(t, sites, alternatives[2].Site)
}
