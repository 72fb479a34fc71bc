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
func (m *HighWaterMarks) isAcknowledgementRequired() bool {
	return len(m.runtime.Trust.GetRegistry().GetVoters()) > 1
}

// ReportAppend is called after a record is durable. The record must not take effect unless it returns nil.
func (m *HighWaterMarks) ReportAppend() error {
	if m == nil {
		return nil
	}
	m.mutex.Lock()
	m.appendCount++
	appendCount, isPaused := m.appendCount, time.Now().Before(m.pauseEnd)
	m.mutex.Unlock()
	select {
	case m.appended <- struct{}{}:
	default:
	}
	if m.isAcknowledgementRequired() {
		return m.waitForAcknowledgement(appendCount, requiredReportTimeout)
	}
	if !isPaused && m.waitForAcknowledgement(appendCount, optionalReportTimeout) != nil {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		m.pauseEnd = time.Now().Add(failurePause)
	}
	return nil
}

func (m *HighWaterMarks) waitForAcknowledgement(appendCount uint64, timeout time.Duration) error {
	for deadline := time.After(timeout); ; {
		m.mutex.Lock()
		isAcknowledged, acknowledged := m.acknowledgedCount >= appendCount, m.acknowledged
		m.mutex.Unlock()
		if isAcknowledged {
			return nil
		}
		select {
		case <-acknowledged:
			continue
		case <-deadline:
		case <-m.stopped:
		}
		return errcode.New(errcode.Unavailable, "no other site has acknowledged a record in the log of %s",
			m.runtime.Principal)
	}
}

// runReports sends reports, which overlap, until ctx ends. The latest is broadcast until it is acknowledged.
func (m *HighWaterMarks) runReports(ctx context.Context) {
	var calls sync.WaitGroup
	defer calls.Wait()
	var latest report
	// broadcastTimer is nil if the next report is to be broadcast.
	var broadcastTimer <-chan time.Time
	for broadcastCount := uint64(0); timing.Sleep(ctx, reportInterval) == nil; {
		select {
		case <-m.appended:
		case <-broadcastTimer:
			broadcastTimer = nil
		case <-ctx.Done():
			return
		}
		m.mutex.Lock()
		appendCount, acknowledgedCount, onlySite := m.appendCount, m.acknowledgedCount, m.nearestSite
		m.mutex.Unlock()
		if min(acknowledgedCount, broadcastCount) == appendCount {
			continue
		}
		if latest.appendCount < appendCount {
			latest = report{&pb.LogSizes{Sizes: m.log.TakeSizes()}, appendCount}
		}
		if broadcastTimer == nil {
			broadcastTimer, broadcastCount, onlySite = time.After(broadcastInterval), appendCount, ""
		}
		sent := latest
		calls.Go(func() { m.sendReport(ctx, sent, onlySite) })
	}
}

// sendReport sends to all sites if onlySite is empty. Without another site, sent counts as acknowledged.
func (m *HighWaterMarks) sendReport(ctx context.Context, sent report, onlySite string) {
	var isAcknowledged atomic.Bool
	m.callCores(ctx, func(ctx context.Context, site string, core pb.LogSizeWitnessClient) {
		if onlySite != "" && site != onlySite {
			return
		}
		_, err := core.RaiseLogSizes(ctx, sent.sizes)
		if site == m.runtime.Principal.Site {
			return
		}
		isAcknowledged.Store(true)
		if err == nil {
			m.recordAcknowledgement(sent, site)
		}
	})
	if onlySite == "" && !isAcknowledged.Load() && ctx.Err() == nil {
		m.recordAcknowledgement(sent, "")
	}
}

func (m *HighWaterMarks) recordAcknowledgement(sent report, site string) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if sent.appendCount > m.acknowledgedCount {
		close(m.acknowledged)
		m.acknowledgedCount, m.nearestSite, m.acknowledged = sent.appendCount, site, make(chan struct{})
	}
}
