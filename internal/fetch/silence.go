package fetch

import (
	"io"
	"sync"
	"time"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/network/peerhealth"
)

// timedReader cancels a request to an agent that is silent for timeout. While the agent's other
// responses flow, the request may be silent for the transfer's longer timeout: one TCP stream can
// stall on a lossy path. The timer runs only during waits for the network, so that a slow local disk
// is not taken for a silent agent.
type timedReader struct {
	body     io.Reader
	agent    *agentState
	transfer *transfer
	timeout  time.Duration
	request  *originRequest

	mutex sync.Mutex
	timer *time.Timer
	// waitStart is zero unless the reader waits.
	waitStart time.Time
	meter     peerhealth.SilenceMeter
}

func (r *timedReader) startTimer() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.waitStart = time.Now()
	r.request.isReceiving.Store(true)
	if r.timer == nil {
		r.timer = time.AfterFunc(r.timeout, r.checkSilence)
	} else {
		r.timer.Reset(r.timeout)
	}
}

func (r *timedReader) stopTimer() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.waitStart = time.Time{}
	r.request.isReceiving.Store(false)
	r.timer.Stop()
}

func (r *timedReader) checkSilence() {
	timeout := max(r.timeout, min(r.agent.scheduler.getBlockTime(), r.transfer.getIdleTimeout()))
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.waitStart.IsZero() || time.Since(r.waitStart) < r.timeout {
		return // The timer fired for an earlier wait.
	}
	silence := r.meter.GetSilence(r.waitStart, r.transfer.federation.GetAgentArrivals(r.agent.scheduler.site, r.agent.scheduler.name))
	agentSilence := time.Since(r.agent.creationTime) - time.Duration(r.agent.receiveTime.Load())
	switch remaining := r.transfer.getIdleTimeout() - silence; {
	case silence < timeout:
		r.agent.window.ReportActivity()
		r.transfer.progress.ReportProgress()
		r.timer.Reset(min(timeout-silence, r.timeout))
	case agentSilence < timeout && remaining > 0:
		r.timer.Reset(min(timeout-agentSilence, remaining, r.timeout))
	default:
		r.request.cancel(errcode.New(errcode.Unavailable, "no response for %s", silence.Round(100*time.Millisecond)))
	}
}

func (r *timedReader) Read(buffer []byte) (int, error) {
	r.startTimer()
	size, err := r.body.Read(buffer)
	r.stopTimer()
	if size > 0 {
		r.agent.scheduler.origin.receivedSize.Add(int64(size))
		r.agent.receiveTime.Store(int64(time.Since(r.agent.creationTime)))
		r.agent.window.ReportActivity()
		r.transfer.progress.ReportProgress()
	}
	return size, err
}
