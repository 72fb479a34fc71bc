package consensus

import (
	"bytes"
	"context"

	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/consensus/protocol"
)

// Proposal is a command for one group. The node copies its slices.
type Proposal struct {
	Group raftgroup.ID
	// RequestID is for callers that retry, perhaps at another node. Within protocol.RequestRetention,
	// further proposals with the same ID get the first one's result and change nothing.
	RequestID []byte
	// Message is the command. The proposal fails if it has a field that the group's version lacks.
	Message proto.Message
	// Command is an encoded command, for a proposal without Message.
	Command []byte
	// Order needs version.V3, and must not be modified. With it, the proposal may have no command.
	Order *pb.CommandOrder

	activatedVersion uint32
	continuesDigest  bool
}

// Result is the outcome of a command. Index is also set when the state machine rejected it.
type Result struct {
	Index uint64
	// Value must not be modified.
	Value []byte
	// IsOutOfOrder states that Proposal.Order has rejected the command.
	IsOutOfOrder bool
}

// Future is the pending result of a proposal.
type Future struct {
	node   *Node
	done   chan struct{}
	result Result
	err    error

	// Only the loop uses these.
	sequence     uint64
	stopWatching func() bool
}

// Interceptor replaces Propose. The context that it receives has no interceptor.
type Interceptor func(context.Context, Proposal) (Result, error)

type interceptorKey struct{}

// WithInterceptor returns a context in which Propose, but not ProposeAsync, calls interceptor.
func WithInterceptor(ctx context.Context, interceptor Interceptor) context.Context {
	return context.WithValue(ctx, interceptorKey{}, interceptor)
}

type submissionKey struct{}

// WithSubmissionObserver returns a context in which Propose calls observe once its command precedes all later ones.
func WithSubmissionObserver(ctx context.Context, observe func()) context.Context {
	return context.WithValue(ctx, submissionKey{}, observe)
}

// Propose commits a command and returns its result; a rejection is the state machine's error. It
// follows leader changes by itself. After errcode.Unavailable the command may still be applied.
// The local state need not include the command yet: see WaitApplied.
func (n *Node) Propose(ctx context.Context, proposal Proposal) (Result, error) {
	if intercept, _ := ctx.Value(interceptorKey{}).(Interceptor); intercept != nil {
		return intercept(WithInterceptor(ctx, nil), proposal)
	}
	future := n.ProposeAsync(ctx, proposal)
	if observe, _ := ctx.Value(submissionKey{}).(func()); observe != nil {
		observe()
	}
	return future.Wait(ctx)
}

// ProposeAsync starts Propose. The commands of successive calls for one group are applied in that
// order. When ctx ends, the node stops retransmitting the command.
func (n *Node) ProposeAsync(ctx context.Context, proposal Proposal) *Future {
	future := &Future{node: n, done: make(chan struct{})}
	err := n.prepareProposal(ctx, &proposal)
	if err == nil {
		queued := protocol.Proposal{
			Group: proposal.Group, RequestID: bytes.Clone(proposal.RequestID), Order: proposal.Order, Handle: future,
			ActivatedVersion: proposal.activatedVersion, ContinuesDigest: proposal.continuesDigest,
		}
		if queued.Body, queued.IsCompressed = protocol.CompressCommand(proposal.Command); !queued.IsCompressed {
			queued.Body = bytes.Clone(queued.Body)
		}
		err = n.submitEvent(ctx, func() { future.startProposal(ctx, queued) })
	}
	if err != nil {
		future.err = err
		close(future.done)
	}
	return future
}

// prepareProposal encodes proposal.Message, and validates proposal.
func (n *Node) prepareProposal(ctx context.Context, proposal *Proposal) error {
	g, err := n.getGroup(proposal.Group)
	if err == nil && isServingCall(ctx) {
		err = g.checkCanPropose()
	}
	if err == nil && proposal.Message != nil {
		proposal.Command, err = n.encodeCommand(proposal)
	}
	if err != nil {
		return err
	}
	needsCommand := proposal.activatedVersion == 0 && !proposal.continuesDigest && proposal.Order == nil
	if size := len(proposal.Command); size == 0 && needsCommand || size > MaxCommandSize {
		return errcode.New(errcode.Invalid, "a metadata command has %d bytes; it must have 1 to %d", size, MaxCommandSize)
	}
	if size := len(proposal.RequestID); size > MaxRequestIDSize {
		return errcode.New(errcode.Invalid, "a request ID has %d bytes; the limit is %d", size, MaxRequestIDSize)
	}
	if ctx.Err() != nil {
		return makeCommitError(ctx)
	}
	return n.CheckNotDissenting()
}

func makeCommitError(ctx context.Context) error {
	return errcode.New(errcode.Unavailable, "wait for the metadata change to commit: %w", ctx.Err())
}

func (f *Future) startProposal(ctx context.Context, proposal protocol.Proposal) {
	n, group := f.node, proposal.Group
	f.sequence = n.replica.Propose(proposal)
	f.stopWatching = context.AfterFunc(ctx, func() {
		n.reportEvent(func() {
			if n.replica.CancelProposal(group, f.sequence) {
				f.err = makeCommitError(ctx)
				close(f.done)
			}
		})
	})
}

func (f *Future) setResult(result *pb.RaftResult) {
	f.stopWatching()
	f.result = Result{Index: result.GetIndex(), Value: result.GetValue(), IsOutOfOrder: result.GetIsOutOfOrder()}
	f.err = errcode.FromFailure(result.GetFailure())
	close(f.done)
}

// Wait returns the result, as Propose does. It may be called more than once.
func (f *Future) Wait(ctx context.Context) (Result, error) {
	var err error
	select {
	case <-f.done:
	case <-f.node.stopped:
		err = errStopped
	case <-ctx.Done():
		err = makeCommitError(ctx)
	}
	select {
	case <-f.done:
		return f.result, f.err
	default:
		return Result{}, err
	}
}
