package downloads

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
)

const (
	linkRate = 25e6
	// slotCount downloads of maxWeight fill the window of linkRate.
	slotCount          = 10
	testReportInterval = 500 * time.Millisecond
)

type fixture struct{ *queue }

func runFixture(t *testing.T, declaredRate float64, test func(*testing.T, fixture)) {
	synctest.Test(t, func(t *testing.T) { test(t, fixture{&queue{getLinkRate: func() float64 { return declaredRate }}}) })
}

// addDownloads gives each its own owner.
func (f fixture) addDownloads(count int, size uint64) (added []*download) {
	for range count {
		added = append(added, f.addDownload(fmt.Sprint(len(f.downloads)), "", &pb.DownloadReport{Size: size}))
	}
	return added
}

func (f fixture) countAdmitted() (count int) {
	for _, current := range f.downloads {
		if current.isAdmitted() {
			count++
		}
	}
	return count
}

// runReports makes all downloads report for duration. The admitted ones divide totalRate.
func (f fixture) runReports(duration time.Duration, totalRate float64) {
	for range duration / testReportInterval {
		time.Sleep(testReportInterval)
		size := uint64(totalRate * testReportInterval.Seconds() / float64(f.countAdmitted()))
		for _, current := range f.downloads {
			report := &pb.DownloadReport{Size: uint64(current.size)}
			if current.isAdmitted() && time.Since(current.admissionTime) > 0 {
				report.ReceivedSize = size
			}
			f.recordReport(current, report)
		}
	}
}

func TestFullLinkAdmitsOneDownloadForEachThatEnds(t *testing.T) {
	runFixture(t, linkRate, func(t *testing.T, f fixture) {
		added := f.addDownloads(100, 1e9)
		require.Equal(t, slotCount, f.countAdmitted())
		f.runReports(5*time.Second, 0.9*linkRate)
		count := f.countAdmitted()
		require.LessOrEqual(t, count, slotCount+2)
		f.runReports(time.Hour, 0.9*linkRate)
		require.Equal(t, count, f.countAdmitted())
		status := f.getStatus(added[0])
		require.True(t, status.IsAdmitted && status.HasWaitingDownloads)
		require.EqualValues(t, count, status.DownloadCount)
		for _, ended := range added[:20] {
			f.removeDownload(ended)
		}
		require.True(t, added[20].isAdmitted())
		require.False(t, added[40].isAdmitted())
	})
}

func TestMeasuredRateSetsTheWindow(t *testing.T) {
	for name, test := range map[string]struct {
		declaredRate, actualRate float64
		minCount, maxCount       int
	}{
		"slow link":            {1e6, 1e6, minSlotCount, minSlotCount + 2},
		"slower than declared": {10 * linkRate, linkRate, slotCount, 2 * slotCount},
		"faster than declared": {linkRate, 20 * linkRate, 100, 100},
	} {
		t.Run(name, func(t *testing.T) {
			runFixture(t, test.declaredRate, func(t *testing.T, f fixture) {
				f.addDownloads(100, 1e9)
				f.runReports(10*time.Second, test.actualRate)
				require.GreaterOrEqual(t, f.countAdmitted(), test.minCount)
				require.LessOrEqual(t, f.countAdmitted(), test.maxCount)
			})
		})
	}
}

func TestShortDownloadDoesNotWaitForLongOnes(t *testing.T) {
	runFixture(t, linkRate, func(t *testing.T, f fixture) {
		f.addDownloads(100, 1e9)
		f.runReports(time.Minute, 0.9*linkRate)
		short := f.addDownloads(10, 100e6)
		require.True(t, short[minSlotCount-1].isAdmitted())
		require.False(t, short[minSlotCount].isAdmitted())
		require.True(t, f.addDownloads(1, 1e6)[0].isAdmitted())
	})
}

func TestPausedDownloadsBlockNoOther(t *testing.T) {
	runFixture(t, linkRate, func(t *testing.T, f fixture) {
		f.addDownloads(100, 1e9)
		last := f.addDownloads(1, 1e9)[0]
		time.Sleep(stallTimeout)
		f.recordReport(last, &pb.DownloadReport{Size: 1e9})
		require.True(t, last.isAdmitted())
		require.EqualValues(t, 1, f.getStatus(last).DownloadCount)
	})
}

func TestSlowDownloadsBlockNoOther(t *testing.T) {
	for _, totalRate := range []float64{0, linkRate / 100} {
		runFixture(t, linkRate, func(t *testing.T, f fixture) {
			f.addDownloads(slotCount, 1e9)
			last := f.addDownloads(1, 1e9)[0]
			require.False(t, last.isAdmitted())
			f.runReports(stallTimeout, totalRate)
			require.True(t, last.isAdmitted())
		})
	}
}

func TestOtherOwnersAndSourcesComeFirst(t *testing.T) {
	runFixture(t, linkRate, func(t *testing.T, f fixture) {
		var added []*download
		for range 100 {
			added = append(added, f.addDownload("alice", "", &pb.DownloadReport{Size: 1e9, SourceSite: "north"}))
		}
		sameSource := f.addDownload("bob", "", &pb.DownloadReport{Size: 1e9, SourceSite: "north"})
		otherSource := f.addDownload("carol", "", &pb.DownloadReport{Size: 1e9, SourceSite: "south"})
		f.removeDownload(added[0])
		require.True(t, otherSource.isAdmitted())
		require.False(t, sameSource.isAdmitted())
		f.removeDownload(added[1])
		require.True(t, sameSource.isAdmitted())
		require.True(t, f.addDownload("alice", "", &pb.DownloadReport{Size: 1e9, IsRunning: true}).isAdmitted())
	})
}

func TestSourcesStartBelowADeclaredRateThatTheLinkLacks(t *testing.T) {
	for declaredRate, maxRate := range map[float64]float64{linkRate: linkRate, 10 * linkRate: 2 * linkRate} {
		runFixture(t, declaredRate, func(t *testing.T, f fixture) {
			first := f.addDownloads(100, 1e9)[0]
			require.EqualValues(t, slotCount, f.getStatus(first).RateDivisor)
			f.runReports(5*time.Second, linkRate)
			status := f.getStatus(first)
			totalRate := declaredRate / float64(status.RateDivisor) * float64(status.DownloadCount)
			require.GreaterOrEqual(t, totalRate, 0.99*linkRate)
			require.LessOrEqual(t, totalRate, 1.01*maxRate)
		})
	}
}

func TestMuchSmallerDownloadsThatPassDoNotAdvanceTheQueue(t *testing.T) {
	runFixture(t, linkRate, func(t *testing.T, f fixture) {
		long := f.addDownloads(100, 1e9)
		f.runReports(5*time.Second, 0.9*linkRate)
		initialCount := f.getStatus(long[99]).AdvanceCount
		short := f.addDownloads(10, 1e6)
		for _, ended := range short[:5] {
			f.removeDownload(ended)
		}
		require.EqualValues(t, 5, f.getStatus(short[9]).AdvanceCount)
		require.Equal(t, initialCount, f.getStatus(long[99]).AdvanceCount)
		for _, ended := range long[:slotCount] {
			f.removeDownload(ended)
		}
		require.Greater(t, f.getStatus(long[99]).AdvanceCount, initialCount)
	})
}

func TestReadsOfOriginsProbeTheLinkOneAtATime(t *testing.T) {
	runFixture(t, linkRate, func(t *testing.T, f fixture) {
		restore := f.addDownload("alice", "", &pb.DownloadReport{Size: 1e9})
		var reads []*download
		for range 3 {
			reads = append(reads, f.addDownload("alice", "", &pb.DownloadReport{Size: 1e9, SourceSite: "north"}))
		}
		listProbing := func() []*download {
			return slices.DeleteFunc(slices.Clone(f.downloads), func(current *download) bool { return !f.getStatus(current).ProbesLink })
		}
		var probing []*download
		for range reads {
			probing = append(probing, listProbing()...)
			f.runReports(linkProbeDuration, linkRate/20)
		}
		require.ElementsMatch(t, reads, probing)
		require.NotContains(t, probing, restore)
		f.removeDownload(listProbing()[0])
		require.Len(t, listProbing(), 1)
	})
}

func TestMachinesWithTheFewestDownloadsComeFirst(t *testing.T) {
	runFixture(t, linkRate, func(t *testing.T, f fixture) {
		const hostCount, countPerHost = slotCount, 2 * slotCount
		for index := range hostCount * countPerHost {
			f.addDownload(fmt.Sprint(index), fmt.Sprint(index/countPerHost), &pb.DownloadReport{Size: 1e9, SourceSite: fmt.Sprint(index % 13)})
			time.Sleep(time.Millisecond)
		}
		for _, ended := range slices.Clone(f.downloads[:slotCount]) {
			f.removeDownload(ended)
		}
		admittedHosts := map[string]bool{}
		for _, current := range f.downloads {
			if current.isAdmitted() {
				admittedHosts[current.host] = true
			}
		}
		require.Len(t, admittedHosts, hostCount)
	})
}

func TestSlowSourcesLeaveAnIdleLinkToOtherSources(t *testing.T) {
	for name, test := range map[string]struct {
		slowSourceCount    int
		totalRate          float64
		minCount, maxCount int
	}{
		"one slow source":   {1, linkRate / 50, slotCount / 2, slotCount},
		"five slow sources": {5, linkRate / 50, 1, 2},
		"full link":         {1, linkRate, 0, 0},
	} {
		t.Run(name, func(t *testing.T) {
			runFixture(t, linkRate, func(t *testing.T, f fixture) {
				for index := range 100 {
					f.addDownload("alice", "", &pb.DownloadReport{Size: 1e9, SourceSite: fmt.Sprint(index % test.slowSourceCount)})
				}
				f.runReports(10*time.Second, test.totalRate)
				f.reviewDownloads()
				slowCount := f.countAdmitted()
				var fast []*download
				for range 100 {
					fast = append(fast, f.addDownload("alice", "", &pb.DownloadReport{Size: 1e9, SourceSite: "fast"}))
				}
				fastCount := f.countAdmitted() - slowCount
				require.GreaterOrEqual(t, fastCount, test.minCount)
				require.LessOrEqual(t, fastCount, test.maxCount)
				require.Equal(t, fastCount > 0, fast[0].isAdmitted())
				require.EqualValues(t, fastCount, f.getStatus(fast[0]).SourceDownloadCount)
			})
		})
	}
}

func TestDominantOriginExplainsAnIdleLink(t *testing.T) {
	runFixture(t, linkRate, func(t *testing.T, f fixture) {
		for range 100 {
			f.addDownload("alice", "", &pb.DownloadReport{Size: 1e9, SourceSite: "slow"})
		}
		f.runReports(10*time.Second, linkRate/50)
		for _, current := range f.downloads[:slotCount] {
			require.True(t, f.getStatus(current).ProbesLink)
		}
		other := f.addDownload("bob", "", &pb.DownloadReport{Size: 1e9, SourceSite: "fast"})
		require.EqualValues(t, 1, f.getStatus(other).RateDivisor)
		f.runReports(10*time.Second, linkRate)
		require.Greater(t, int(f.getStatus(other).RateDivisor), slotCount)
	})
}
