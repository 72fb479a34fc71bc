package locallog

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/timing"
)

const (
	// reportInterval separates the reports of a log that keeps growing. They go to the nearest site, and to all
	// sites once per broadcastInterval.
	reportInterval    = 5 * time.Millisecond
	broadcastInterval = 200 * time.Millisecond
	// requiredReportTimeout spans two calls, and a reconnection between them.
	requiredReportTimeout = 2*callTimeout + 2*time.Second
	// After optionalReportTimeout without an acknowledgement, appends do not wait for failurePause.
	optionalReportTimeout = time.Second
	failurePause          = 5 * time.Second
)

// report has sizes that cover the first appendCount appends.
type report struct {
	sizes       *pb.LogSizes
	appendCount uint64
}

// isAcknowledgementRequired is false for a sole voter, which serves reads without any other site.
func (w *Witnesses) isAcknowledgementRequired() bool {
	return len(w.runtime.Trust.GetDirectory().GetVoters()) > 1
}

// ReportAppend is called after a record is durable. The record must not take effect unless it returns nil.
func (w *Witnesses) ReportAppend() error {
	if w == nil {
		return nil
	}
	w.mutex.Lock()
	w.appendCount++
	appendCount, isPaused := w.appendCount, time.Now().Before(w.pauseEnd)
	w.mutex.Unlock()
	select {
	case w.appended <- struct{}{}:
	default:
	}
	if w.isAcknowledgementRequired() {
		return w.waitForAcknowledgement(appendCount, requiredReportTimeout)
	}
	if !isPaused && w.waitForAcknowledgement(appendCount, optionalReportTimeout) != nil {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		w.pauseEnd = time.Now().Add(failurePause)
	}
	return nil
}

func (w *Witnesses) waitForAcknowledgement(appendCount uint64, timeout time.Duration) error {
	for deadline := time.After(timeout); ; {
		w.mutex.Lock()
		isAcknowledged, acknowledged := w.acknowledgedCount >= appendCount, w.acknowledged
		w.mutex.Unlock()
		if isAcknowledged {
			return nil
		}
		select {
		case <-acknowledged:
			continue
		case <-deadline:
		case <-w.stopped:
		}
		return errcode.New(errcode.Unavailable, "no other site has acknowledged a record in the log of %s",
			w.runtime.Principal)
	}
}

// runReports sends reports, which overlap, until ctx ends. The latest is broadcast until it is acknowledged.
func (w *Witnesses) runReports(ctx context.Context) {
	var calls sync.WaitGroup
	defer calls.Wait()
	var latest report
	// broadcastTimer is nil if the next report is to be broadcast.
	var broadcastTimer <-chan time.Time
	for broadcastCount := uint64(0); timing.Sleep(ctx, reportInterval) == nil; {
		select {
		case <-w.appended:
		case <-broadcastTimer:
			broadcastTimer = nil
		case <-ctx.Done():
			return
		}
		w.mutex.Lock()
		appendCount, acknowledgedCount, onlySite := w.appendCount, w.acknowledgedCount, w.nearestSite
		w.mutex.Unlock()
		if min(acknowledgedCount, broadcastCount) == appendCount {
			continue
		}
		if latest.appendCount < appendCount {
			latest = report{&pb.LogSizes{Sizes: w.log.TakeSizes()}, appendCount}
		}
		if broadcastTimer == nil {
			broadcastTimer, broadcastCount, onlySite = time.After(broadcastInterval), appendCount, ""
		}
		sent := latest
		calls.Go(func() { w.sendReport(ctx, sent, onlySite) })
	}
}

// sendReport sends to all sites if onlySite is empty. Without another site, sent counts as acknowledged.
func (w *Witnesses) sendReport(ctx context.Context, sent report, onlySite string) {
	var hasWitness atomic.Bool
	w.callCores(ctx, func(ctx context.Context, site string, core pb.LogSizeWitnessClient) {
		if onlySite != "" && site != onlySite {
			return
		}
		_, err := core.RaiseLogSizes(ctx, sent.sizes)
		if site == w.runtime.Principal.Site {
			return
		}
		hasWitness.Store(true)
		if err == nil {
			w.recordAcknowledgement(sent, site)
		}
	})
	if onlySite == "" && !hasWitness.Load() && ctx.Err() == nil {
		w.recordAcknowledgement(sent, "")
	}
}

func (w *Witnesses) recordAcknowledgement(sent report, site string) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if sent.appendCount > w.acknowledgedCount {
		close(w.acknowledged)
		w.acknowledgedCount, w.nearestSite, w.acknowledged = sent.appendCount, site, make(chan struct{})
	}
}
