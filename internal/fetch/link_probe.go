package fetch

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/fedstore/fedstore/internal/format/content"
)

const (
	// minTrustedRate is the rate of the reader's link, in bytes per second, from which fragments are read without a probe.
	minTrustedRate = 500e3
	// minMeasuredSize is more than the handshakes of a few connections, in bytes.
	minMeasuredSize = 64 << 10
	// probePauseFactor times the duration of a failed probe passes before the next.
	probePauseFactor = 16
)

// linkEvidence is what a scheduler knows of the reader's link. One that is far slower than declared looks like a slow
// origin, and connections to all stores would congest it for longer than their requests wait.
type linkEvidence struct {
	// peakRate is the highest rate at which the agent's bytes have arrived, in or out of order.
	peakRate             float64
	isProbing, hasPassed bool
}

// sampleLink requires s.mutex.
func (s *scheduler) sampleLink(elapsed time.Duration) {
	s.link.receivedSize.Store(max(s.origin.receivedSize.Load(), s.engine.federation.GetAgentArrivals(s.site, s.name).Size))
	if s.link.addSample(rateSample{activeTime: elapsed}); s.link.hasSamples(minSampleCount) {
		s.peakRate = max(s.peakRate, s.link.getRate(minSampleCount))
	}
}

// isLinkTrusted requires s.mutex.
func (s *scheduler) isLinkTrusted() bool {
	linkRate, declaredRate := s.getLinkRates()
	return s.hasPassed || s.peakRate >= minTrustedRate || declaredRate < slowLinkShare*linkRate
}

// getBlockTime returns how long one block takes on a link that is not trusted, and otherwise 0. A shorter silence of
// the agent may only be its turn among the site's other traffic.
func (s *scheduler) getBlockTime() time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isLinkTrusted() || s.peakRate == 0 || s.link.receivedSize.Load() < minMeasuredSize {
		return 0
	}
	blockTime := time.Duration(content.BlockSize / s.peakRate * float64(time.Second))
	if s.isProbing {
		return 2 * blockTime
	}
	return blockTime
}

// startProbe reads about one block from fragments and discards it. It takes nothing from the origin, whose requests
// may have those bytes in flight. It requires s.mutex.
func (s *scheduler) startProbe() {
	if s.isProbing || time.Now().Before(s.pauseEnd) {
		return
	}
	for _, queue := range slices.Backward(s.queues) {
		if runs, weight := queue.selectProbeRuns(); weight > 0 {
			s.isProbing = true
			timeout := time.Duration(min(float64(weight)/max(2*s.peakRate, minRate), maxSilence.Seconds()) * float64(time.Second))
			queue.running.Go(func() { queue.runProbe(runs, timeout) })
			return
		}
	}
}

// selectProbeRuns returns the last blocks of q as runs of new files. It requires q.mutex.
func (q *runQueue) selectProbeRuns() (runs []blockRun, weight int64) {
	if !q.hasCopies {
		return nil, 0
	}
	candidates := q.pending
	if len(candidates) == 0 && len(q.requests) > 0 {
		candidates = q.requests[len(q.requests)-1].runs
	}
	for _, run := range slices.Backward(candidates) {
		if weight >= content.BlockSize {
			break
		}
		if original := run.file; !run.isEmpty() && original.hasFallback() && !original.entry.GetIsCopyLost() {
			// The last block of a file may be short.
			firstBlock := max(run.firstBlock, max(run.endBlock, 2)-2)
			f := newFile(original.entry, original.collection, SourceDurable, firstBlock, firstBlock+1)
			f.sink = discardSink{}
			runs, weight = append(runs, f.getRun()), weight+f.getRun().getTransferWeight()
		}
	}
	return mergeRuns(runs), weight
}

// runProbe passes if runs arrive at twice the agent's rate, for which timeout stands, from their first byte on.
func (q *runQueue) runProbe(runs []blockRun, timeout time.Duration) {
	ctx, cancel := context.WithCancel(q.probeCtx)
	defer cancel()
	start, owner := time.Now(), q.job
	probe := &job{
		transfer: &transfer{
			Engine: owner.Engine, query: owner.query, source: SourceDurable, counters: &Counters{}, progress: owner.progress,
			tables: owner.tables, abort: owner.abort, bypassesWindows: true,
		},
		ctx: ctx, manifests: owner.manifests, keyEpochs: owner.keyEpochs,
		reportBlockBytes: sync.OnceFunc(func() { time.AfterFunc(timeout+defaultLatency, cancel) }),
	}
	probe.readRuns(runs)
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.isProbing = false
	if !slices.ContainsFunc(runs, func(run blockRun) bool { return run.lacksBlocks(run.firstBlock, run.endBlock) }) {
		q.hasPassed = true
		q.divideWork()
	} else if q.probeCtx.Err() == nil {
		q.pause = max(q.pause, probePauseFactor/2*time.Since(start))
		q.pauseReads()
	}
}
