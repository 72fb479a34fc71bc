package simulation

import (
	"bytes"
	"slices"
	"time"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/consensus/protocol"
)

var errInterrupted = errcode.New(errcode.Unavailable, "the core is not running, or the call was cancelled")

// call is a proposal or a read. done is called once, as an event of its own.
type call struct {
	group    uint32
	done     func(*pb.RaftResult, error)
	proposal protocol.Proposal

	// A read has a round. Once hasIndex is set, it waits for index to be applied.
	round, index, minimumIndex uint64
	hasIndex                   bool
}

func (w *World) finishCall(finished *call, result *pb.RaftResult, err error) {
	w.ScheduleEvent(0, func() { finished.done(result, err) })
}

// startCall runs start at the core of a site, or fails the call if there is none.
func (w *World) startCall(siteID uint32, started *call, start func(*core)) {
	c := w.getSite(siteID).core
	if c == nil {
		w.finishCall(started, nil, errInterrupted)
		return
	}
	c.calls = append(c.calls, started)
	c.scheduleEvent(0, func() { start(c) })
}

// Propose is consensus.Node.Propose at a site. It calls done once, from a later event; a crash or
// a cancellation gives errcode.Unavailable, after which the command may still be applied.
func (w *World) Propose(siteID, group uint32, requestID, command []byte, done func(*pb.RaftResult, error)) {
	w.SubmitProposal(siteID, protocol.Proposal{Group: group, RequestID: requestID, Body: command}, done)
}

// SubmitProposal is Propose for a proposal with further fields.
func (w *World) SubmitProposal(siteID uint32, proposal protocol.Proposal, done func(*pb.RaftResult, error)) {
	w.Counts["proposals started"]++
	group := proposal.Group
	started := &call{group: group, done: done, proposal: proposal}
	started.proposal.Handle = started
	w.startCall(siteID, started, func(c *core) {
		sequence := c.replica.Propose(started.proposal)
		if w.drawFault("fault: proposal cancelled") {
			c.scheduleEvent(w.DrawDuration(time.Second), func() {
				if c.replica.CancelProposal(group, sequence) {
					c.removeCall(started)
					w.finishCall(started, nil, errInterrupted)
				}
			})
		}
	})
}

func (c *core) finishProposal(finished *call, result *pb.RaftResult) {
	w, err := c.world, errcode.FromFailure(result.GetFailure())
	if result.GetIndex() != 0 && !result.GetIsOutOfOrder() {
		w.Counts["proposals acknowledged"]++
		ran := w.history.executions[entryKey{finished.group, result.GetIndex()}]
		if ran == nil || finished.proposal.RequestID == nil && !bytes.Equal(ran.command, finished.proposal.Body) || err == nil && !bytes.Equal(ran.value, result.GetValue()) {
			w.Failf("command %x at site %d got result %v, but that index ran %+v", finished.proposal.Body, c.site.id, result, ran)
		}
	}
	c.removeCall(finished)
	w.finishCall(finished, result, err)
}

// WaitLinearizable is consensus.Node.WaitLinearizable at a site. It calls done once, from a later
// event, with a copy of the site's state of group.
func (w *World) WaitLinearizable(siteID, group uint32, done func(state kv.Reader, err error)) {
	w.Counts["reads started"]++
	started := &call{group: group, minimumIndex: w.history.commitIndexes[group]}
	started.done = func(_ *pb.RaftResult, err error) {
		if err == nil && w.GetAppliedIndex(siteID, group) < started.index {
			err = errInterrupted // the core crashed at this very moment
		}
		if err != nil {
			done(nil, err)
			return
		}
		w.Counts["reads answered"]++
		done(w.GetState(siteID, group), nil)
	}
	w.startCall(siteID, started, func(c *core) { started.round = c.replica.StartRead(group) })
}

func (c *core) recordReadResult(result protocol.ReadResult) {
	w := c.world
	for _, read := range slices.Clone(c.calls) {
		if read.group != result.Group || read.round == 0 || read.round > result.Round || read.hasIndex {
			continue
		}
		if result.Err != nil {
			c.removeCall(read)
			w.finishCall(read, nil, result.Err)
		} else if result.Index < read.minimumIndex || result.Index > w.history.commitIndexes[read.group] {
			w.Failf("site %d read index %d of group %d, whose commit index was %d at the start and is %d",
				c.site.id, result.Index, read.group, read.minimumIndex, w.history.commitIndexes[read.group])
		}
		read.index, read.hasIndex = result.Index, true
	}
	c.finishReads()
}

func (c *core) finishReads() {
	c.calls = slices.DeleteFunc(c.calls, func(read *call) bool {
		isApplied := read.hasIndex && read.index <= c.states[read.group].applied.GetIndex()
		if isApplied {
			c.world.finishCall(read, nil, nil)
		}
		return isApplied
	})
}

// IsRunning reports whether a site's core is started and not paused.
func (w *World) IsRunning(siteID uint32) bool {
	c := w.getSite(siteID).core
	return c != nil && c.pausedUntil == 0
}

func (w *World) getGroupState(siteID, group uint32) groupState {
	s := w.getSite(siteID)
	if s.core == nil {
		return s.disk.states[group]
	}
	return s.core.states[group]
}

// GetState returns a copy of a site's state of group, which may be stale. It takes constant time.
func (w *World) GetState(siteID, group uint32) kv.Reader {
	return w.getGroupState(siteID, group).machine.Clone()
}

// GetAppliedIndex returns the index of GetState.
func (w *World) GetAppliedIndex(siteID, group uint32) uint64 {
	return w.getGroupState(siteID, group).applied.GetIndex()
}

// GetStatus returns a site's view of group, which is zero while its core is stopped.
func (w *World) GetStatus(siteID, group uint32) protocol.Status {
	if c := w.getSite(siteID).core; c != nil {
		return c.statuses[group]
	}
	return protocol.Status{}
}

// GetPeers returns what the running core of siteID knows of the others.
func (w *World) GetPeers(siteID uint32) []protocol.PeerStatus {
	return w.getSite(siteID).core.replica.GetPeers()
}
