package repair_test

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/state/durability"
	"github.com/fedstore/fedstore/internal/state/durability/durabilitytest"
	"github.com/fedstore/fedstore/internal/state/durability/stripestate"
	"github.com/fedstore/fedstore/internal/state/placement"
)

const (
	fullStripeSize     = 1020 << 20
	fullGroupBytes     = fullStripeSize / 8
	fullDiskCount      = 20
	linkBytesPerSecond = 1e9 / 8
	// fullGroupCount is the number of groups at one of 14 sites that hold 3 PB.
	fullGroupCount = 3e6 * 10 / 14
)

// newFullSizeFixture has siteCount sites with links of 1 Gbit/s, and 20 disks of diskBytes each.
func newFullSizeFixture(t testing.TB, siteCount int, diskBytes uint64) *timedFixture {
	f := newTimedFixture(t, version.V4)
	f.ownerSites, f.settings, f.isPublished = map[uint64]string{}, map[string]*pb.MaintenanceSettings{}, true
	for range siteCount {
		f.addFullSizeSite(diskBytes)
	}
	return f
}

func (f *timedFixture) addFullSizeSite(diskBytes uint64) {
	id := len(f.Registry.Sites) + 1
	site := &pb.Site{
		Id: uint32(id), Name: fmt.Sprintf("site%02d", id), Regions: []string{durabilitytest.Region},
		PledgeBytes: fullDiskCount * diskBytes, LinkBytesPerSecond: linkBytesPerSecond,
	}
	f.Registry.Sites = append(f.Registry.Sites, site)
	require.NoError(f.t, f.SyncSites())
	f.addDisks(site.Name, fullDiskCount, diskBytes)
}

func (f *timedFixture) addDisks(site string, diskCount int, diskBytes uint64) {
	store := &pb.StorageStore{Name: durabilitytest.StoreName, Address: site + ".invalid:7402"}
	store.Disks = f.loadTable().GetStore(site, store.Name).GetDisks()
	for range diskCount {
		f.lastDiskID++
		store.Disks = append(store.Disks, &pb.StorageDisk{Id: f.lastDiskID, CapacityBytes: diskBytes})
	}
	require.NoError(f.t, f.UpdateStore(site, store))
}

// saveFullStripes commits stripeCount stripes of a new collection of ownerSite, in one log entry.
func (f *timedFixture) saveFullStripes(ownerSite string, stripeCount int) []*pb.Stripe {
	collectionID, reservation := uint64(len(f.ownerSites)+1), &pb.ReserveStripesCommand{}
	f.ownerSites[collectionID] = ownerSite
	planner := placement.Planner{Table: f.loadTable(), Random: f.Random, OwnerSite: ownerSite}
	var items [][]*pb.PackItem
	for i := range stripeCount {
		stripeItems, payloadSize := durabilitytest.NewItems(
			&pb.FileVersion{CollectionId: collectionID, Path: fmt.Append(nil, i), Hash: make([]byte, 32), Size: fullStripeSize})
		items = append(items, stripeItems)
		reservation.Stripes = append(reservation.Stripes,
			&pb.Stripe{FormatVersion: 1, CollectionId: collectionID, Region: durabilitytest.Region, PayloadSize: payloadSize})
	}
	require.NoError(f.t, planner.PlanReservation(reservation))
	result, err := f.Execute(&pb.DurabilityCommand{
		SessionId: collectionID, Command: &pb.DurabilityCommand_ReserveStripes{ReserveStripes: reservation},
	})
	require.NoError(f.t, err)
	var commits []*pb.DurabilityCommand
	for i, stripe := range result.Stripes {
		commits = append(commits, durabilitytest.NewCommitCommand(stripe, items[i]))
		commits[i].PublisherId = durabilitytest.PublisherID
	}
	f.entry.Index++
	_, err = durability.ApplyCommands(f.state, kv.LogEntry{Index: f.entry.Index, Version: f.entry.Version, TimeNanos: int64(f.now)}, commits...)
	require.NoError(f.t, err)
	return result.Stripes
}

// saveRuns saves runCount runs of stripes, each of a random one of the first ownerCount sites.
func (f *timedFixture) saveRuns(runCount, runLength, ownerCount int) {
	for range runCount {
		f.saveFullStripes(f.Registry.Sites[f.Random.IntN(ownerCount)].Name, runLength)
	}
}

// modelledTransfer is a repair that uses each link direction in sharesByLink for that share of remainingBytes.
type modelledTransfer struct {
	task
	sharesByLink               map[string]float64
	remainingBytes, totalBytes float64
	// decodeSources has the uplinks of which a decode uses all but one.
	decodeSources []string
}

func (f *timedFixture) newTransfer(pending task) *modelledTransfer {
	transfer := &modelledTransfer{pending, map[string]float64{"to " + pending.Group.Site: 1}, fullGroupBytes, 0, nil}
	stripe, err := stripestate.GetStripeWithoutHashes(f.Reader, pending.stripeID)
	require.NoError(f.t, err)
	if pending.Group.Site == pending.sourceSite {
		failedCount := placement.CountFailedDisks(f.loadTable().GetStore(pending.sourceSite, durabilitytest.StoreName), stripe.Groups[pending.GroupIndex])
		transfer.remainingBytes *= float64(max(failedCount-1, 0)) / 8
	}
	switch pending.Method {
	case regenerate:
		transfer.sharesByLink["from "+pending.OwnerSite] = 1
	case decode:
		transfer.remainingBytes *= 8
		for groupIndex, group := range stripe.Groups {
			if groupIndex != int(pending.GroupIndex) {
				transfer.decodeSources = append(transfer.decodeSources, "from "+group.Site)
			}
		}
	default:
		transfer.sharesByLink["from "+pending.sourceSite] = 1
	}
	return transfer
}

// selectDecodeSources has each decode omit its busiest source, as a store does for each chunk.
func selectDecodeSources(transfers []*modelledTransfer) {
	loads := map[string]float64{}
	for _, transfer := range transfers {
		for _, link := range transfer.decodeSources {
			transfer.sharesByLink[link] = 1.0 / 8
		}
		for link, share := range transfer.sharesByLink {
			loads[link] += share
		}
	}
	for _, transfer := range transfers {
		if len(transfer.decodeSources) > 8 {
			busiest := slices.MaxFunc(transfer.decodeSources, func(a, b string) int { return cmp.Compare(loads[a], loads[b]) })
			loads[busiest] -= transfer.sharesByLink[busiest]
			delete(transfer.sharesByLink, busiest)
		}
	}
}

// advanceTransfers shares linkBytes of each link direction by max-min fairness.
func advanceTransfers(transfers []*modelledTransfer, linkBytes float64) {
	usedBytes := map[string]float64{}
	for len(transfers) > 0 {
		demands, increment := map[string]float64{}, linkBytes
		for _, transfer := range transfers {
			increment = min(increment, transfer.remainingBytes)
			for link, share := range transfer.sharesByLink {
				demands[link] += share
			}
		}
		for link, demand := range demands {
			increment = min(increment, (linkBytes-usedBytes[link])/demand)
		}
		for link, demand := range demands {
			usedBytes[link] += increment * demand
		}
		var unsaturated []*modelledTransfer
		for _, transfer := range transfers {
			transfer.remainingBytes -= increment
			isSaturated := transfer.remainingBytes < 1
			for link := range transfer.sharesByLink {
				isSaturated = isSaturated || usedBytes[link] > linkBytes-1
			}
			if !isSaturated {
				unsaturated = append(unsaturated, transfer)
			}
		}
		transfers = unsaturated
	}
}

// runModelledLinks runs the scheduler for duration on idle links, and returns the finished tasks and their traffic.
func (f *timedFixture) runModelledLinks(duration time.Duration) (finished []task, trafficBytes float64) {
	const step = 500 * time.Millisecond
	transfers := map[[2]uint64]*modelledTransfer{}
	for range duration / step {
		var running []*modelledTransfer
		for _, pending := range f.runPass(step) {
			key := [2]uint64{pending.stripeID, uint64(pending.GroupIndex)}
			if transfers[key] == nil || transfers[key].LogIndex != pending.LogIndex {
				transfers[key] = f.newTransfer(pending)
				transfers[key].totalBytes = transfers[key].remainingBytes
			}
			running = append(running, transfers[key])
		}
		selectDecodeSources(running)
		advanceTransfers(running, float64(placement.GetMaxRepairRate(f.Registry.Sites[0]))*step.Seconds())
		finishedCount := len(finished)
		for _, transfer := range running {
			if transfer.remainingBytes < 1 {
				finished, trafficBytes = append(finished, transfer.task), trafficBytes+transfer.totalBytes
			}
		}
		f.finishTasks(finished[finishedCount:], true)
	}
	return finished, trafficBytes
}

// BenchmarkSiteRepair reports the days for which a site of 300 TB is repaired or drained, from the first five minutes.
func BenchmarkSiteRepair(b *testing.B) {
	const warmUp, duration = time.Minute, 4 * time.Minute
	for _, scenario := range []struct {
		state      pb.SiteState
		ownerCount int
	}{{lost, 13}, {lost, 6}, {lost, 3}, {lost, 1}, {lost, 0}, {pb.SiteState_SITE_STATE_DRAINING, 13}} {
		b.Run(fmt.Sprintf("%v/owners=%d", scenario.state, scenario.ownerCount), func(b *testing.B) {
			f := newFullSizeFixture(b, 14, 20e12)
			f.isPublished = scenario.ownerCount > 0
			f.saveRuns(1200, 50, cmp.Or(scenario.ownerCount, 13))
			f.setState(14, scenario.state)
			f.runModelledLinks(warmUp)
			finished, trafficBytes := f.runModelledLinks(duration)
			b.ReportMetric(fullGroupCount/float64(len(finished))*duration.Hours()/24, "days")
			b.ReportMetric(trafficBytes/fullGroupBytes/float64(len(finished)), "groups-sent/group")
		})
	}
}

// BenchmarkTwoFailedDisks reports the bytes that cross sites when two of the 20 disks of a store of 300 TB fail.
func BenchmarkTwoFailedDisks(b *testing.B) {
	f := newFullSizeFixture(b, 14, 20e12)
	f.saveRuns(100, 50, 13)
	store := f.failDisks("site14", 2)
	_, trafficBytes := f.runModelledLinks(10 * time.Minute)
	require.Zero(b, f.countStripes().Degraded)
	b.ReportMetric(trafficBytes/float64(stripestate.GetSharedStripeCount(store, store))*fullGroupCount/1e12, "TB")
}

func (f *timedFixture) failDisks(site string, diskCount int) *pb.StorageStore {
	store := f.loadTable().GetStore(site, durabilitytest.StoreName)
	for _, disk := range store.Disks[:diskCount] {
		disk.Failed = true
	}
	require.NoError(f.t, f.UpdateStore(site, store))
	return store
}

// BenchmarkCountsWithFailedDisks times what a request for the status reads with a failed disk at every site, and the count
// that runs in the background.
func BenchmarkCountsWithFailedDisks(b *testing.B) {
	for _, stripeCount := range []int{10_000, 100_000} {
		b.Run(fmt.Sprint("stripes=", stripeCount), func(b *testing.B) {
			f := newFullSizeFixture(b, 14, 20e12)
			f.saveRuns(stripeCount/50, 50, 13)
			for _, site := range f.Registry.Sites {
				f.failDisks(site.Name, 1)
			}
			start := time.Now()
			counts, err := stripestate.CountStripes(f.Reader, f.loadTable())
			require.NoError(b, err)
			require.Positive(b, counts.Degraded)
			countTime := time.Since(start)
			for b.Loop() {
				table := f.loadTable()
				_, err := stripestate.EstimateStripeCounts(f.Reader, table)
				require.NoError(b, err)
				stripestate.DescribeImpairments(table)
				table.CountUnbalancedBytes()
			}
			b.ReportMetric(countTime.Seconds(), "background-s")
		})
	}
}
