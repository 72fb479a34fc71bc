package fetch

import (
	"slices"
	"sync"
	"time"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/format/content"
	"github.com/fedstore/fedstore/internal/network/downloadclient"
)

const (
	// maxUnadmittedSize is what a job may read from other sites without admission, in bytes.
	maxUnadmittedSize = 512 << 10
	// On a busy link, an origin is measured against the mean rate of the site's downloads divided by busyRateDivisor,
	// since fragments would only displace other downloads. All origins may be slow, so it is at least the declared share
	// divided by maxRateDivisor.
	busyRateDivisor, maxRateDivisor = 3, 30
	// A link that is slower than declared only looks idle. Below maxShortWeight bytes, a read that finds this out by adding
	// fragments loses much of its size in aborted requests. If its origin also needs less than maxShortDuration, it takes
	// a shared link for busy, and leaves the probe to the download that the core selects.
	maxShortWeight, maxShortDuration = 32 << 20, 10 * time.Second
	// A job starts without admission once the queue has not advanced for maxQueueStall or half of the timeout, since
	// the admitted downloads are then long, and after maxQueueWait in any case.
	maxQueueStall, maxQueueWait = 30 * time.Second, 10 * time.Minute
	linkWaitReportDelay         = 5 * time.Second
)

// Admission divides the link of the reader's site among its processes. *downloadclient.Client documents the methods.
type Admission interface {
	AddDemand(demand downloadclient.Demand) (admitted <-chan struct{}, release func())
	GetStatus() *pb.DownloadStatus
}

// admissionOptions is the zero value for an Engine without admission.
type admissionOptions struct {
	admission     Admission
	readerSite    string
	isInteractive bool
	// reportLinkWait is nil, or takes effect once.
	reportLinkWait func()
}

// SetAdmission makes reads from other sites than readerSite share its link. With isInteractive they never wait for
// that. It must precede the first read.
func (e *Engine) SetAdmission(admission Admission, readerSite string, isInteractive bool) {
	e.admission, e.readerSite, e.isInteractive = admission, readerSite, isInteractive
}

// SetLinkWaitReporter makes the first read that waits linkWaitReportDelay for admission call report. It must precede the first read.
func (e *Engine) SetLinkWaitReporter(report func()) { e.reportLinkWait = sync.OnceFunc(report) }

// getLinkStatus returns nil unless other processes of the reader's site download.
func (e *Engine) getLinkStatus() *pb.DownloadStatus {
	if e.admission != nil {
		if status := e.admission.GetStatus(); status.GetDownloadCount() > 1 {
			return status
		}
	}
	return nil
}

// divideLinkRates returns this download's parts of the declared rates of the reader's link and of the origin's, in bytes per
// second. Below the first, the origin is slow. origin.rate is 0 if unknown.
func (e *Engine) divideLinkRates(linkRate, originLinkRate float64, origin sourceLoad) (expectedRate, originShare float64) {
	status := e.getLinkStatus()
	if status == nil {
		return linkRate, originLinkRate
	}
	downloadCount, sourceCount := float64(status.DownloadCount), float64(max(status.SourceDownloadCount, 1))
	probesLink := status.ProbesLink
	if originLinkRate < slowLinkShare*linkRate {
		originLinkRate /= sourceCount
		probesLink = probesLink || originLinkRate < verySlowLinkShare*linkRate/downloadCount
	}
	isShort := origin.weight < maxShortWeight && (origin.rate == 0 || origin.getSeconds() < maxShortDuration.Seconds())
	if measuredRate := float64(status.BytesPerSecond); measuredRate > linkRate/2 || !probesLink && (status.HasWaitingDownloads || isShort) {
		linkRate = max(measuredRate/busyRateDivisor, linkRate/maxRateDivisor)
	}
	return linkRate / downloadCount, originLinkRate
}

func (f *file) needsRemoteOrigin(readerSite string) bool {
	return f.canUse(&f.originErr) && f.collection.GetAgentSite() != readerSite
}

// admitOriginPhase and admitFragmentPhase return when j may begin that phase, or has ended.
func (j *job) admitOriginPhase() {
	needsLink := func(f *file) bool { return f.needsRemoteOrigin(j.readerSite) }
	if i := slices.IndexFunc(j.files, needsLink); i >= 0 {
		j.waitForAdmission(j.files[i].collection.GetAgentSite(), needsLink)
	}
}

func (j *job) admitFragmentPhase() {
	j.waitForAdmission("", func(f *file) bool { return f.canUse(&f.durableErr) })
}

// waitForAdmission sets j.releaseLink if the files that needsLink selects are large. The wait counts as progress.
func (j *job) waitForAdmission(sourceSite string, needsLink func(*file) bool) {
	if j.admission == nil || j.releaseLink != nil {
		return
	}
	var size uint64
	for _, f := range j.files {
		if needsLink(f) {
			size += min(f.missingCount*content.BlockSize, f.getSize())
		}
	}
	if size <= maxUnadmittedSize {
		return
	}
	if j.rangeEndBlock > 0 {
		size = (j.rangeEndBlock - j.files[0].firstBlock) * content.BlockSize
	}
	// A transfer that has paused, for a slow writer or a failed source, does not queue again.
	demand := downloadclient.Demand{Size: size, SourceSite: sourceSite, SkipsWait: j.isInteractive || j.wasAdmitted.Load()}
	var admitted <-chan struct{}
	admitted, j.releaseLink = j.admission.AddDemand(demand)
	if demand.SkipsWait {
		return
	}
	if !j.waitInQueue(admitted) {
		demand.SkipsWait = true
		releaseQueued := j.releaseLink
		_, j.releaseLink = j.admission.AddDemand(demand)
		releaseQueued()
	}
	if j.ctx.Err() == nil {
		j.progress.ReportProgress()
		j.wasAdmitted.Store(true)
		j.hasAdvanced.Store(true)
	}
}

// waitInQueue returns false if j should start although admitted is still open.
func (j *job) waitInQueue(admitted <-chan struct{}) bool {
	startTime := time.Now()
	advanceTime, advanceCount := startTime, j.admission.GetStatus().GetAdvanceCount()
	for time.Since(advanceTime) < min(maxQueueStall, j.timeout/2) && time.Since(startTime) < maxQueueWait {
		j.progress.ReportProgress()
		if j.reportLinkWait != nil && time.Since(startTime) >= linkWaitReportDelay {
			j.reportLinkWait()
		}
		select {
		case <-admitted:
			return true
		case <-j.ctx.Done():
			return true
		case <-time.After(min(j.timeout/8, time.Second)):
		}
		if count := j.admission.GetStatus().GetAdvanceCount(); count != advanceCount {
			advanceTime, advanceCount = time.Now(), count
		}
	}
	return false
}

func (j *job) releaseAdmission() {
	if j.releaseLink != nil {
		j.releaseLink()
		j.releaseLink = nil
	}
}
