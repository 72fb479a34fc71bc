package fetch

import (
	"cmp"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/network/downloadclient"
)

// fakeAdmission admits each demand that waits after delay. Without a status, its queue advances every second.
type fakeAdmission struct {
	delay     time.Duration
	status    *pb.DownloadStatus
	heldCount atomic.Int64
}

func (a *fakeAdmission) AddDemand(demand downloadclient.Demand) (admitted <-chan struct{}, release func()) {
	channel := make(chan struct{})
	if demand.SkipsWait {
		close(channel)
	} else {
		time.AfterFunc(a.delay, func() { close(channel) })
	}
	a.heldCount.Add(1)
	return channel, func() { a.heldCount.Add(-1) }
}

func (a *fakeAdmission) GetStatus() *pb.DownloadStatus {
	return cmp.Or(a.status, &pb.DownloadStatus{AdvanceCount: uint32(time.Now().Unix())})
}

func TestOnlyLargeReadsFromOtherSitesWaitForAdmission(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		size                    int
		source                  Source
		readerSite              string
		isInteractive, mustWait bool
	}{
		"large":                   {2 << 20, SourceAuto, "reader", false, true},
		"small":                   {maxUnadmittedSize, SourceAuto, "reader", false, false},
		"origin at the same site": {2 << 20, SourceAuto, "origin", false, false},
		"fragments":               {2 << 20, SourceDurable, "origin", false, true},
		"interactive":             {2 << 20, SourceAuto, "reader", true, false},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f, admission := newFakeFederation(), &fakeAdmission{delay: 10 * testTimeout}
				f.addFile(1, "file", test.size)
				f.protectEntries(t, 32<<20)
				engine := NewEngine(f, testTimeout)
				engine.SetAdmission(admission, test.readerSite, test.isInteractive)
				result := f.fetchWithEngine(t, engine, t.TempDir(), test.source)
				require.NoError(t, result.err)
				require.Empty(t, result.failures)
				require.Equal(t, test.mustWait, result.duration >= admission.delay)
				require.Zero(t, admission.heldCount.Load())
			})
		})
	}
}

func TestFetchFromDeadOriginTimesOutAndHoldsNoSlotBetweenAttempts(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f, admission := newFakeFederation(), &fakeAdmission{delay: time.Second}
		f.addFile(1, "file", 2<<20)
		f.wrapOrigin = originFaults["dead"]
		engine := NewEngine(f, testTimeout)
		engine.SetAdmission(admission, "reader", false)
		var heldCount atomic.Int64
		time.AfterFunc(testTimeout/2, func() {
			synctest.Wait()
			heldCount.Store(admission.heldCount.Load())
		})
		result := f.fetchWithEngine(t, engine, t.TempDir(), SourceAuto)
		require.Equal(t, errcode.Unavailable, result.failures["file"])
		require.Less(t, result.duration, testTimeout*3/2)
		require.Zero(t, heldCount.Load())
	})
}

func TestSharedLinkAddsFragmentsOnlyToAnOriginSlowerThanTheOthers(t *testing.T) {
	t.Parallel()
	const linkRate, downloadCount = 10 * megabyte, 10
	for name, test := range map[string]struct {
		declaredRate  uint64
		originRate    float64
		usesFragments bool
	}{
		"equal share":          {linkRate, linkRate / downloadCount, false},
		"link below declared":  {10 * linkRate, linkRate / downloadCount, false},
		"a tenth of the share": {linkRate, linkRate / downloadCount / 10, true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := newFakeFederation()
				f.addFile(1, "file", 8*megabyte)
				f.protectEntries(t, 32<<20)
				engine := NewEngine(&linkedFederation{
					f, &modelLink{rate: linkRate}, &modelLink{rate: test.originRate}, &modelLink{rate: linkRate},
					[2]uint64{test.declaredRate, test.declaredRate},
				}, testTimeout)
				engine.SetAdmission(&fakeAdmission{status: &pb.DownloadStatus{DownloadCount: downloadCount, BytesPerSecond: linkRate}}, "reader", false)
				result := f.fetchWithEngine(t, engine, t.TempDir(), SourceAuto)
				require.NoError(t, result.err)
				require.Empty(t, result.failures)
				require.Equal(t, test.usesFragments, f.callCounts["group"] > 0)
			})
		})
	}
}

func TestWaitForAdmissionIsBoundedAndReported(t *testing.T) {
	t.Parallel()
	stalled := &pb.DownloadStatus{DownloadCount: 3, HasWaitingDownloads: true}
	for name, test := range map[string]struct {
		status                       *pb.DownloadStatus
		delay, timeout, expectedWait time.Duration
		expectedReportCount          int64
	}{
		"short wait":      {stalled, time.Second, time.Minute, time.Second, 0},
		"default timeout": {stalled, 5 * time.Hour, time.Minute, 30 * time.Second, 1},
		"short timeout":   {stalled, 5 * time.Hour, 4 * time.Second, 2 * time.Second, 0},
		"long timeout":    {stalled, 5 * time.Hour, time.Hour, 30 * time.Second, 1},
		"advancing queue": {nil, 5 * time.Hour, time.Minute, 10 * time.Minute, 1},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f, admission := newFakeFederation(), &fakeAdmission{delay: test.delay, status: test.status}
				f.addFile(1, "file", 2<<20)
				engine := NewEngine(f, test.timeout)
				engine.SetAdmission(admission, "reader", false)
				var reportCount atomic.Int64
				engine.SetLinkWaitReporter(func() { reportCount.Add(1) })
				result := f.fetchWithEngine(t, engine, t.TempDir(), SourceAuto)
				require.NoError(t, result.err)
				require.Empty(t, result.failures)
				require.InDelta(t, test.expectedWait.Seconds(), result.duration.Seconds(), 1.5)
				require.Equal(t, test.expectedReportCount, reportCount.Load())
				require.Zero(t, admission.heldCount.Load())
			})
		})
	}
}

func TestIdleSharedLinkAddsFragmentsToASlowOrigin(t *testing.T) {
	t.Parallel()
	const linkRate, originRate = 12 * megabyte, megabyte / 2
	for name, test := range map[string]struct {
		size                                  int
		hasWaiting, probesLink, usesFragments bool
	}{
		"long read":              {12 * megabyte, false, false, true},
		"short read":             {4 * megabyte, false, false, false},
		"short read that probes": {4 * megabyte, false, true, true},
		"backlog":                {12 * megabyte, true, false, false},
		"backlog and probe":      {12 * megabyte, true, true, true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := newFakeFederation()
				f.addFile(1, "file", test.size)
				f.protectEntries(t, 32<<20)
				engine := NewEngine(&linkedFederation{
					f, &modelLink{rate: linkRate}, &modelLink{rate: originRate}, &modelLink{rate: linkRate}, [2]uint64{linkRate, linkRate},
				}, testTimeout)
				engine.SetAdmission(&fakeAdmission{status: &pb.DownloadStatus{
					DownloadCount: 2, BytesPerSecond: 2 * originRate, HasWaitingDownloads: test.hasWaiting, ProbesLink: test.probesLink,
				}}, "reader", false)
				result := f.fetchWithEngine(t, engine, t.TempDir(), SourceAuto)
				require.NoError(t, result.err)
				require.Empty(t, result.failures)
				require.Equal(t, test.usesFragments, f.callCounts["group"] > 0)
			})
		})
	}
}

func TestBacklogAddsFragmentsToAnOriginWithASlowDeclaredLink(t *testing.T) {
	t.Parallel()
	const linkRate, downloadCount, originRate = 120 * megabyte, 10, megabyte / 2
	for name, test := range map[string]struct {
		declaredOriginRate uint64
		usesFragments      bool
	}{
		"declared slow origin":           {2 * originRate, true},
		"one of many origins":            {linkRate, false},
		"declared above the part of one": {linkRate / 5, false},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := newFakeFederation()
				f.addFile(1, "file", 4*megabyte)
				f.protectEntries(t, 32<<20)
				engine := NewEngine(&linkedFederation{
					f, &modelLink{rate: linkRate}, &modelLink{rate: originRate}, &modelLink{rate: linkRate}, [2]uint64{linkRate, test.declaredOriginRate},
				}, testTimeout)
				engine.SetAdmission(&fakeAdmission{status: &pb.DownloadStatus{
					DownloadCount: downloadCount, SourceDownloadCount: 2, BytesPerSecond: downloadCount * originRate, HasWaitingDownloads: true,
				}}, "reader", false)
				result := f.fetchWithEngine(t, engine, t.TempDir(), SourceAuto)
				require.NoError(t, result.err)
				require.Empty(t, result.failures)
				require.Equal(t, test.usesFragments, f.callCounts["group"] > 0)
			})
		})
	}
}
