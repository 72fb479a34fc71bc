package consensus

import (
	"cmp"
	"context"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/consensus/protocol"
)

// A read round costs a message to and from each voter. Rounds overlap, so that a read rarely waits
// for an earlier one, but while one is unfinished the next start at most at this rate.
const (
	readRoundsPerSecond = 100
	readRoundBurst      = 8
)

// readBatch is the reads of one group that share a round. They all began before it started.
type readBatch struct {
	round uint64
	done  chan struct{}
	index uint64
	err   error
}

func (n *Node) joinReadBatch(group raftgroup.ID) (*readBatch, error) {
	g, err := n.getGroup(group)
	if err := cmp.Or(err, n.CheckNotDissenting()); err != nil {
		return nil, err
	}
	for {
		if batch := g.openReads.Load(); batch != nil {
			return batch, nil
		}
		if batch := (&readBatch{done: make(chan struct{})}); g.openReads.CompareAndSwap(nil, batch) {
			raiseSignal(n.readSignal)
			return batch, nil
		}
	}
}

func (n *Node) waitReadBatch(ctx context.Context, batch *readBatch) (uint64, error) {
	select {
	case <-batch.done:
		return batch.index, batch.err
	case <-n.stopped:
		return 0, errStopped
	case <-ctx.Done():
		return 0, errcode.New(errcode.Unavailable, "wait for a majority of the metadata voters: %w", ctx.Err())
	}
}

// GetReadIndex returns a committed index of group that covers every command committed before the
// call. It takes one round trip to the nearest majority, however far the local state lags, and
// fails with errcode.Unavailable without a majority.
func (n *Node) GetReadIndex(ctx context.Context, group raftgroup.ID) (uint64, error) {
	batch, err := n.joinReadBatch(group)
	if err != nil {
		return 0, err
	}
	return n.waitReadBatch(ctx, batch)
}

// WaitLinearizable returns once the local state of each of groups includes every command
// committed before the call, and other voters have had the same state. The groups share one round trip, and a
// change during it adds another.
func (n *Node) WaitLinearizable(ctx context.Context, groups ...raftgroup.ID) (err error) {
	batches := make([]*readBatch, len(groups))
	for i, group := range groups {
		if batches[i], err = n.joinReadBatch(group); err != nil {
			return err
		}
		defer n.BeginReadAgreement(group)()
	}
	for i, group := range groups {
		index, err := n.waitReadBatch(ctx, batches[i])
		if err == nil {
			err = n.WaitReadAgreement(ctx, group, index)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// readScheduler starts the rounds of open batches. Only the loop uses it.
type readScheduler struct {
	node    *Node
	limiter *rate.Limiter
	timer   *time.Timer
	// retryAt is when the timer fires, if that is in the future.
	retryAt time.Time
}

func newReadScheduler(n *Node) *readScheduler {
	return &readScheduler{node: n, limiter: rate.NewLimiter(readRoundsPerSecond, readRoundBurst), timer: time.AfterFunc(0, func() { raiseSignal(n.readSignal) })}
}

func (s *readScheduler) startRounds(now time.Time) {
	hasOpen, hasIdle := false, false
	for _, g := range s.node.groups {
		if g.openReads.Load() != nil {
			hasOpen, hasIdle = true, hasIdle || len(g.startedReads) == 0
		}
	}
	if !hasOpen {
		return
	}
	if !hasIdle && !s.limiter.AllowN(now, 1) {
		if !now.Before(s.retryAt) {
			s.retryAt = now.Add(time.Second / readRoundsPerSecond)
			s.timer.Reset(time.Second / readRoundsPerSecond)
		}
		return
	}
	for _, g := range s.node.groups {
		if batch := g.openReads.Swap(nil); batch != nil {
			batch.round = s.node.replica.StartRead(g.id)
			g.startedReads = append(g.startedReads, batch)
		}
	}
}

func (g *groupState) finishReads(result protocol.ReadResult) {
	count := 0
	for ; count < len(g.startedReads) && g.startedReads[count].round <= result.Round; count++ {
		batch := g.startedReads[count]
		batch.index, batch.err = result.Index, result.Err
		close(batch.done)
	}
	g.startedReads = slices.Delete(g.startedReads, 0, count)
	if len(g.startedReads) == 0 && g.openReads.Load() != nil {
		raiseSignal(g.node.readSignal)
	}
}
