package fetch

import (
	"slices"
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
	// fragments loses much of its size in aborted requests, so it takes a shared link for busy.
	maxShortWeight = 32 << 20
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
}

// SetAdmission makes reads from other sites than readerSite share its link. With isInteractive they never wait for
// that. It must precede the first read.
func (e *Engine) SetAdmission(admission Admission, readerSite string, isInteractive bool) {
	e.admissionOptions = admissionOptions{admission, readerSite, isInteractive}
}

// getLinkStatus returns nil unless other processes of the reader's site download.
func (e *Engine) getLinkStatus() *pb.DownloadStatus {
	if e.admission != nil {
		if status := e.admission.GetStatus(); status.GetDownloadCount() > 1 {
			return status
		}
	}
	return nil
}

// getExpectedRate returns the bytes per second below which an origin with weight bytes left is slow, on a link of linkRate.
func (e *Engine) getExpectedRate(linkRate float64, weight int64) float64 {
	status := e.getLinkStatus()
	if status == nil {
		return linkRate
	}
	if measuredRate := float64(status.BytesPerSecond); status.HasWaitingDownloads || measuredRate > linkRate/2 || weight < maxShortWeight {
		linkRate = max(measuredRate/busyRateDivisor, linkRate/maxRateDivisor)
	}
	return linkRate / float64(status.DownloadCount)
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
	for !demand.SkipsWait && j.ctx.Err() == nil {
		j.progress.ReportProgress()
		select {
		case <-admitted:
			j.progress.ReportProgress()
			j.wasAdmitted.Store(true)
			j.hasAdvanced.Store(true)
			return
		case <-time.After(j.timeout / 4):
		case <-j.ctx.Done():
		}
	}
}

func (j *job) releaseAdmission() {
	if j.releaseLink != nil {
		j.releaseLink()
		j.releaseLink = nil
	}
}
