// Package ordering applies the rules of package commandorder to the proposals of a core's handlers.
package ordering

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/commandorder"
	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/once"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/consensus"
	"github.com/fedstore/fedstore/internal/network/transport"
	"github.com/fedstore/fedstore/internal/state/access/sharing"
)

const (
	// markTimeout bounds the proposal of a call that has changed nothing. The caller then tries another core.
	markTimeout = 10 * time.Second
	// maxApplyWait is two of the longest round trips.
	maxApplyWait = 300 * time.Millisecond
	// maxFencedCount bounds the rejections of one proposal for its fence keys. The caller then repeats its call.
	maxFencedCount = 8
)

type service struct {
	pb.UnimplementedCommandsServer
	replica *consensus.Node
}

// Register makes server order the calls that propose to replica.
func Register(server *transport.Server, replica *consensus.Node) {
	s := &service{replica: replica}
	pb.RegisterCommandsServer(server, s)
	server.SetCallOrderer(s.orderCall)
}

func (s *service) GetReadIndexes(context.Context, *pb.Empty) (*pb.CommandHeader, error) {
	return &pb.CommandHeader{ReadIndexes: s.getAppliedIndexes()}, nil
}

func (s *service) getAppliedIndexes() map[raftgroup.ID]uint64 {
	return map[raftgroup.ID]uint64{
		raftgroup.Access:     s.replica.GetAppliedIndex(raftgroup.Access),
		raftgroup.Durability: s.replica.GetAppliedIndex(raftgroup.Durability),
	}
}

// attempt is one run of the handler of an ordered call.
type attempt struct {
	*service
	rule        *commandorder.Rule
	command     *commandorder.Command
	getRequest  func() any
	hasProposed atomic.Bool
	// durabilityKeys is Keys.MarkedInDurability and accessKeys is Keys.MarkedFinallyInAccess, or nil if that is empty.
	durabilityKeys, accessKeys atomic.Pointer[[]uint64]
}

// orderCall implements transport.CallOrderer.
func (s *service) orderCall(
	ctx context.Context, rule *commandorder.Rule, getRequest func() any, handle func(context.Context) error,
) error {
	if commandorder.GetCommand(ctx) == nil {
		// A client of an earlier release sends no header, so each of its attempts is a command that begins here.
		header := &pb.CommandHeader{Id: commandorder.NewID(), ReadIndexes: s.getAppliedIndexes()}
		ctx = commandorder.ReceiveCommand(ctx, header)
	}
	a := &attempt{service: s, rule: rule, command: commandorder.GetCommand(ctx), getRequest: getRequest}
	complete := once.NewValue(func() error { return a.commitMarks(ctx) })
	err := handle(commandorder.WithCompletion(consensus.WithInterceptor(ctx, a.interceptProposal), complete))
	if err == nil {
		err = complete()
	}
	return cmp.Or(a.command.GetRejection(), err)
}

// commitMarks follows the proposals of a handler that has succeeded.
func (a *attempt) commitMarks(ctx context.Context) (err error) {
	if !a.hasProposed.Load() && a.rule.Flags&commandorder.Forwardable == 0 {
		ctx, cancel := context.WithTimeout(ctx, markTimeout)
		defer cancel()
		_, err = a.proposeInOrder(ctx, consensus.Proposal{Group: a.rule.Group})
	}
	if err := cmp.Or(a.command.GetRejection(), err); err != nil {
		return err
	}
	return cmp.Or(a.markInDurability(ctx), a.markKeys(ctx, raftgroup.Access, a.accessKeys.Load()))
}

func (a *attempt) markInDurability(ctx context.Context) error {
	return a.markKeys(ctx, raftgroup.Durability, a.durabilityKeys.Load())
}

func (a *attempt) markKeys(ctx context.Context, group raftgroup.ID, keys *[]uint64) error {
	if keys == nil || a.replica.GetVersion(group) < version.V3 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, markTimeout)
	defer cancel()
	order := &pb.CommandOrder{CallId: commandorder.NewID(), MarkedKeys: *keys}
	_, err := a.replica.Propose(ctx, consensus.Proposal{Group: group, Order: order})
	return err
}

func (a *attempt) markInAccess(ctx context.Context, keys commandorder.Keys) error {
	if len(keys.MarkedInAccess) == 0 || a.hasProposed.Load() || a.replica.GetVersion(raftgroup.Access) < version.V3 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, markTimeout)
	defer cancel()
	result, err := a.replica.Propose(ctx, consensus.Proposal{Group: raftgroup.Access, Order: &pb.CommandOrder{
		CallId: commandorder.NewID(), ReadIndex: a.command.GetHeader().ReadIndexes[raftgroup.Access],
		MarkedKeys: keys.MarkedInAccess, CheckedKeys: keys.CheckedInAccess,
	}})
	a.recordRejection(raftgroup.Access, result, err)
	return err
}

// markBeforeTransfer fences the earlier releases of an owner who transfers a collection. The call can end between its
// commit and its later mark, and a former owner cannot repeat it.
func (a *attempt) markBeforeTransfer(ctx context.Context, proposal consensus.Proposal) error {
	message, _ := proposal.Message.(*pb.AccessCommand)
	command := message.GetSharing()
	if command.GetTransferName() == "" {
		return nil
	}
	readContext, cancel := context.WithTimeout(ctx, markTimeout)
	defer cancel()
	if err := a.replica.WaitLinearizable(readContext, raftgroup.Access); err != nil {
		return err
	}
	_, err := sharing.GetOwnedCollection(a.replica.GetReader(raftgroup.Access), command.User, command.Name)
	if code := errcode.Get(err); code == errcode.NotFound || code == errcode.Denied || code == errcode.Invalid {
		return nil // The name is a project's, or the state machine refuses the command or repeats its result.
	} else if err != nil {
		return err
	}
	return a.markInDurability(ctx)
}

func (a *attempt) interceptProposal(ctx context.Context, proposal consensus.Proposal) (consensus.Result, error) {
	if proposal.Group != a.rule.Group || !commandorder.IsOrderedVariant(proposal.Message) {
		return a.replica.Propose(ctx, proposal)
	}
	return a.proposeInOrder(ctx, proposal)
}

// proposeInOrder commits only the call's marks if proposal has no message.
func (a *attempt) proposeInOrder(ctx context.Context, proposal consensus.Proposal) (consensus.Result, error) {
	if err := a.command.GetRejection(); err != nil {
		return consensus.Result{}, err
	}
	keys, err := a.getKeys(ctx)
	if err != nil {
		return consensus.Result{}, err
	}
	if a.addOrder(ctx, keys, &proposal); proposal.Message == nil && proposal.Order == nil {
		return consensus.Result{}, nil
	}
	if proposal.Message != nil {
		if err := a.markInAccess(ctx, keys); err != nil {
			return consensus.Result{}, err
		}
	}
	if err := a.markBeforeTransfer(ctx, proposal); err != nil {
		return consensus.Result{}, err
	}
	result, err := proposePastFences(ctx, proposal, a.replica.Propose)
	if err == nil && !a.hasProposed.Swap(true) && proposal.Group == raftgroup.Durability {
		// The caller's next command takes its read index from this replica. Handlers of access wait by themselves.
		ctx, cancel := context.WithTimeout(ctx, maxApplyWait)
		defer cancel()
		_ = a.replica.WaitApplied(ctx, proposal.Group, result.Index)
	}
	a.recordRejection(proposal.Group, result, err)
	return result, err
}

// recordRejection ends the attempt if group has rejected a proposal as out of order, with result and err.
func (a *attempt) recordRejection(group raftgroup.ID, result consensus.Result, err error) {
	switch {
	case err == nil:
	case result.IsOutOfOrder && errcode.Get(err) == errcode.Unavailable:
		update := &pb.CommandHeader{ReadIndexes: map[raftgroup.ID]uint64{group: result.Index}}
		update.StaleCount = a.command.GetHeader().StaleCount + 1
		if a.hasProposed.Load() {
			update.Id = commandorder.NewID() // The command is known to be unfinished, so it starts again.
		}
		a.command.SetRejection(commandorder.NewStaleError(err.Error(), update))
	case result.IsOutOfOrder:
		a.command.SetRejection(err)
	}
}

// proposePastFences repeats proposal while its fence keys reject it. Each repetition keeps them, since it may
// be delivered after its caller has left.
func proposePastFences(
	ctx context.Context, proposal consensus.Proposal, propose func(context.Context, consensus.Proposal) (consensus.Result, error),
) (consensus.Result, error) {
	for range maxFencedCount {
		result, err := propose(ctx, proposal)
		if !result.IsOutOfOrder || errcode.Get(err) != errcode.Other {
			return result, err
		}
		proposal.Order = proto.CloneOf(proposal.Order)
		proposal.Order.ProposerIndex = result.Index
	}
	return consensus.Result{}, errcode.New(errcode.Unavailable,
		"concurrent commands fenced the proposal %d times in a row", maxFencedCount)
}

func (a *attempt) addOrder(ctx context.Context, keys commandorder.Keys, proposal *consensus.Proposal) {
	if keys.IsEmpty() {
		return
	}
	if commandorder.OmitsMarks(ctx) {
		keys.Marked = nil
	}
	if len(keys.MarkedInDurability) > 0 {
		a.durabilityKeys.Store(&keys.MarkedInDurability)
	}
	if len(keys.MarkedFinallyInAccess) > 0 {
		a.accessKeys.Store(&keys.MarkedFinallyInAccess)
	}
	header, identifyingKeys := a.command.GetHeader(), keys.Marked
	if len(identifyingKeys) == 0 {
		identifyingKeys = keys.Checked
	}
	if header.StaleCount < commandorder.MaxStaleCount {
		keys.Checked = slices.Concat(keys.Checked, keys.CheckedAbsences)
	} else if a.rule.Flags&commandorder.EndsAccess != 0 {
		keys.Checked = nil
	}
	method, _ := grpc.Method(ctx)
	digest := sha256.Sum256(fmt.Appendf(nil, "%x %s %x", header.Id, method, identifyingKeys))
	if a.rule.Flags&commandorder.AppliedOnce != 0 && proposal.RequestID == nil && proposal.Message != nil &&
		!a.hasProposed.Load() {
		proposal.RequestID = digest[:16]
	}
	if a.replica.GetVersion(proposal.Group) >= version.V3 {
		proposal.Order = &pb.CommandOrder{
			CallId: digest[:16], ReadIndex: header.ReadIndexes[proposal.Group],
			MarkedKeys: slices.Concat(keys.Marked, keys.MarkedByAttempt), AbsenceKeys: keys.MarkedAbsences,
			CheckedKeys: keys.Checked, OpposedKeys: keys.Opposed,
			FenceKeys: keys.Fences, ProposerIndex: a.replica.GetAppliedIndex(proposal.Group),
		}
	}
}

func (a *attempt) getKeys(ctx context.Context) (commandorder.Keys, error) {
	caller, err := transport.AuthenticatePeer(ctx)
	if err != nil {
		return commandorder.Keys{}, err
	}
	call, request := commandorder.Call{
		CallerSite: caller.Site, CallerName: caller.Name, HasProposed: a.hasProposed.Load(), IsPrepared: a.command.GetHeader().GetIsPrepared(),
		LinkedCollections: a.command.ListLinkedCollections(), UpdatedPaths: a.command.GetUpdatedPaths(),
		CommandID: a.command.GetHeader().GetId(), JobCollectionID: a.command.GetHeader().GetAuthority().GetJobCollectionId(),
	}, a.getRequest()
	// The handler has authorized the call, so the local replica has the collection.
	access := a.replica.GetReader(raftgroup.Access)
	var agentCollectionID uint64
	switch request := request.(type) {
	case interface{ GetCollection() string }:
		call.CollectionID, err = sharing.GetCollectionID(access, request.GetCollection())
	case *pb.OpenStageRequest:
		agentCollectionID = request.CollectionId
	case *pb.CommitSnapshotRequest:
		agentCollectionID = request.CollectionId
	case *pb.ExtendRetentionRequest:
		if len(request.Files) > 0 {
			agentCollectionID = request.Files[0].CollectionId
		}
	}
	if agentCollectionID != 0 {
		call.AgentCollection, err = sharing.GetCollection(access, agentCollectionID)
	}
	return a.rule.GetKeys(call, request), err
}
