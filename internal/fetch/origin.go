package fetch

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/watchdog"
	"github.com/fedstore/fedstore/internal/fetch/flowwindow"
	"github.com/fedstore/fedstore/internal/network/origin"
	"github.com/fedstore/fedstore/internal/network/peerhealth"
)

const (
	// originStreamCount requests to one agent run at once, because each is limited to one core's
	// compression and one TCP window. On a lossy 1 Gbit/s path, 1 stream gave 24 MB/s, 8 gave about 100
	// and 32 gave 68.
	originStreamCount = 8
	// minBatchSize is the least size in bytes for which another stream pays.
	minBatchSize = 2 << 20
	// maxBatchSize and maxBatchRunCount bound one request, which is one authorization.
	maxBatchSize     = flowwindow.MaxRequestSize
	maxBatchRunCount = 1024
	// maxBatchPathSize keeps a request below origin.MaxRequestSize.
	maxBatchPathSize = 2 << 20
	// minRunWeight is the share of the window that a tiny file takes. It bounds the requests, and so
	// the connections, to one agent.
	minRunWeight = 8 << 10
	// maxConcurrentAgentCount bounds the agents that one job reads at once.
	maxConcurrentAgentCount = 16
	// fallbackSilence is the time without a byte from an agent after which its files are read from
	// fragments. It exceeds the five round trips of a first request on a 300 ms path.
	fallbackSilence = 1500 * time.Millisecond
	// agentAvoidance is how long a failed agent is passed over for files that have a durable copy.
	agentAvoidance = 30 * time.Second
)

type agentID struct{ site, name string }

func (f *file) getAgentID() agentID {
	return agentID{f.collection.GetAgentSite(), f.collection.GetAgentName()}
}

// agentState is what an Engine knows of one agent.
type agentState struct {
	window *flowwindow.Window
	// health has a penalty from a request that found the agent unavailable, until one succeeds.
	health       peerhealth.Peer
	failureCount atomic.Int64
	scheduler    *scheduler
	// receiveTime is when any response last had a byte, in nanoseconds since creationTime.
	receiveTime  atomic.Int64
	creationTime time.Time
	// rangeReadCount is the number of running calls of ReadRange that could use several streams.
	rangeReadCount atomic.Int64
}

func (e *Engine) getAgent(id agentID) *agentState {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.agents[id] == nil {
		// In a steady state requests are half received on average, so the capacity is the limit.
		e.agents[id] = &agentState{
			window:    flowwindow.New(flowwindow.Options{MinShareCount: originStreamCount, LatencyFactor: 2, HeldFactor: 2.5}),
			scheduler: &scheduler{engine: e, agentID: id}, creationTime: time.Now(),
		}
	}
	return e.agents[id]
}

// recordFailure penalizes the agent if err, of a request that began at failureCount, shows it to be unavailable. It returns
// err with the agent's name.
func (a *agentState) recordFailure(failureCount int64, err error) error {
	id := a.scheduler.agentID
	err = fmt.Errorf("origin %s@%s: %w", id.name, id.site, err)
	if errcode.Get(err) == errcode.Unavailable && !errors.Is(err, watchdog.ErrBlocked) {
		a.health.SetPenalty(peerhealth.Failed, agentAvoidance, err)
		a.failureCount.CompareAndSwap(failureCount, failureCount+1)
	}
	return err
}

// isAvoided reports whether files that have a durable copy are read from it first.
func (e *Engine) isAvoided(id agentID) bool {
	return e.getAgent(id).health.GetPenalty() != nil || e.federation.IsSiteDown(id.site)
}

// readOrigins is the origin phase of a pass, in which fragments help an origin that is slow.
func (j *job) readOrigins(passIndex int) {
	if j.endPreconnect != nil {
		j.endPreconnect()
	}
	// After a blocked read, collections get separate requests, so that one hung mount delays no other.
	type originID struct {
		agentID
		collectionID uint64
	}
	isBlocked := slices.ContainsFunc(j.files, func(f *file) bool { return errors.Is(f.originErr, watchdog.ErrBlocked) })
	filesByOrigin := map[originID][]*file{}
	for _, f := range j.files {
		id := originID{agentID: f.getAgentID()}
		if isBlocked {
			id.collectionID = f.collection.GetId()
		}
		if cause, isAbandoned := j.abandonedCollections.Load(f.collection.GetId()); isAbandoned {
			f.recordError(&f.originErr, cause.(error))
		} else if f.canUse(&f.originErr) {
			filesByOrigin[id] = append(filesByOrigin[id], f)
		}
	}
	var running errgroup.Group
	running.SetLimit(maxConcurrentAgentCount)
	for key, files := range filesByOrigin {
		id := key.agentID
		agent := j.getAgent(id)
		penalty := agent.health.GetPenalty()
		if _, isAbandoned := j.abandonedAgents.Load(id); isAbandoned && penalty != nil {
			recordOriginError(files, penalty.Cause)
			continue
		}
		if passIndex == 0 && j.isAvoided(id) {
			if penalty != nil && j.reportFallback != nil && slices.ContainsFunc(files, (*file).hasFallback) {
				j.reportFallback(penalty.Cause)
			}
			files = slices.DeleteFunc(files, (*file).hasFallback)
		}
		running.Go(func() error {
			j.readAgent(agent, files)
			return nil
		})
	}
	_ = running.Wait()
	j.suspendFiles()
}

// hasFallback reports whether f has a durable copy that has not failed.
func (f *file) hasFallback() bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.durableErr == nil
}

// getBatchSize divides totalSize bytes so that streamCount streams are busy until the end.
func getBatchSize(totalSize, streamCount int64) int64 {
	roundCount := totalSize/(streamCount*maxBatchSize) + 1
	return max(totalSize/(streamCount*roundCount)+1, minBatchSize)
}

// readAgent requests the missing blocks of files from their agent. The first request that fails as
// a whole ends the phase, so that the fragment phase gets all that is left in one piece.
func (j *job) readAgent(agent *agentState, files []*file) {
	if len(files) == 0 {
		return
	}
	ctx, cancel := context.WithCancelCause(j.ctx)
	defer cancel(nil)
	queue := j.newRunQueue(ctx, agent.scheduler, files)
	idleTimeout, batchSize := j.getIdleTimeout(), int64(maxBatchSize)
	if queue.hasCopies {
		idleTimeout = min(fallbackSilence, idleTimeout/2)
	}
	if j.isLast {
		batchSize = getBatchSize(queue.pendingWeight, originStreamCount)
	}
	earlierPenalty, failureCount := agent.health.GetPenalty(), agent.failureCount.Load()
	agent.scheduler.addQueue(queue)
	for request, weight := queue.takeRequest(batchSize); request != nil; request, weight = queue.takeRequest(batchSize) {
		share, err := j.acquireShare(request.ctx, agent, weight)
		// Another job may have found the agent dead while this one waited for the window.
		if penalty := agent.health.GetPenalty(); penalty != nil && penalty != earlierPenalty {
			cancel(penalty.Cause)
		} else if cause := j.getAbandonmentCause(files); cause != nil {
			cancel(cause)
		}
		if err != nil || ctx.Err() != nil {
			share.Release()
			request.endRequest()
			continue
		}
		queue.running.Go(func() {
			// The share and the runs are released last, so that their waiters see the failure.
			defer share.Release()
			defer request.endRequest()
			err := j.readBatch(agent, request, share, idleTimeout)
			if err == nil || errors.Is(err, errReassigned) || ctx.Err() != nil {
				return
			}
			cancel(agent.recordFailure(failureCount, err))
		})
	}
	queue.closeQueue()
	if ctx.Err() != nil && j.ctx.Err() == nil {
		if j.reportFallback != nil && slices.ContainsFunc(files, (*file).hasFallback) {
			j.reportFallback(context.Cause(ctx))
		}
		recordOriginError(files, context.Cause(ctx))
	}
}

// getAbandonmentCause returns nil unless files are of one collection, whose blocked read has caused a timeout.
func (t *transfer) getAbandonmentCause(files []*file) error {
	id := files[0].collection.GetId()
	cause, isAbandoned := t.abandonedCollections.Load(id)
	if !isAbandoned || slices.ContainsFunc(files, func(f *file) bool { return f.collection.GetId() != id }) {
		return nil
	}
	return cause.(error)
}

// acquireShare waits for the agent's window, or returns nil if the transfer bypasses it.
func (t *transfer) acquireShare(ctx context.Context, agent *agentState, weight int64) (*flowwindow.Share, error) {
	if t.bypassesWindows {
		return nil, ctx.Err()
	}
	defer agent.window.WatchProgress(t.progress.ReportProgress)()
	return agent.window.Acquire(ctx, weight)
}

func recordOriginError(files []*file, err error) {
	for _, f := range files {
		f.recordError(&f.originErr, err)
	}
}

// readBatch makes one request.
func (j *job) readBatch(agent *agentState, request *originRequest, share *flowwindow.Share, idleTimeout time.Duration) error {
	ctx := request.ctx
	if err := j.originSockets.Acquire(ctx, 1); err != nil {
		return context.Cause(ctx)
	}
	defer j.originSockets.Release(1)
	message, files := request.buildMessage()
	if len(files) == 0 {
		return errReassigned
	}
	reader := &timedReader{agent: agent, transfer: j.transfer, timeout: idleTimeout, request: request}
	reader.startTimer()
	defer reader.stopTimer()

	// The agent names a blocked read before it would be taken for dead, and in time for another attempt.
	message.Name, message.StallTimeoutMs = j.query.GetName(), uint32(min(idleTimeout*3/4, j.timeout/4, time.Hour).Milliseconds())
	message.AcceptsSiteCount = true
	start := time.Now()
	body, err := j.federation.OpenOrigin(ctx, files[0].collection, int(agent.failureCount.Load()), message)
	var response io.Reader
	if err == nil {
		defer body.Close()
		share.ReportLatency(time.Since(start))
		request.reportResponse(time.Since(start))
		reader.body = body
		var siteCount int
		if siteCount, response, err = origin.ReadSiteCount(reader); err == nil {
			agent.scheduler.reportSiteCount(siteCount)
		}
	}
	if err == nil {
		err = origin.ReadResponse(response, message,
			func(runIndex int, blockIndex uint64, data []byte) error {
				if !request.claimBlock(runIndex) {
					return errReassigned
				}
				share.ReportReceived(getRunWeight(uint64(len(data))))
				j.deliverBlock(files[runIndex], blockIndex, data, &j.counters.OriginBytes)
				return nil
			},
			func(runIndex int, err error) {
				files[runIndex].recordError(&files[runIndex].originErr, err)
				request.dropRun(runIndex)
			})
	}
	if err == nil {
		agent.health.ClearPenalty()
		j.abandonedAgents.Delete(files[0].getAgentID())
	} else if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}
