package simulation

import (
	"fmt"
	"slices"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/format/content"
	"github.com/fedstore/fedstore/internal/format/erasure"
	"github.com/fedstore/fedstore/internal/format/pack"
	"github.com/fedstore/fedstore/internal/state/durability/durabilitytest"
	"github.com/fedstore/fedstore/internal/state/durability/keyspace"
	"github.com/fedstore/fedstore/internal/state/placement"
)

const (
	region       = "valley"
	ownerSite    = "site01"
	collectionID = 1
)

// writer saves one file per session, one block per stripe.
type writer struct {
	sessionID uint64
	file      *pb.FileVersion
	nextBlock uint64
	// stripe is the open reservation, and acknowledgements has one element per group.
	stripe           *pb.Stripe
	acknowledgements []*pb.GroupAcknowledgement
	// callID identifies the call whose result the writer waits for until waitUntilStep.
	callID        uint64
	waitUntilStep int
}

func (w *Workload) stepWriter(current *writer) {
	switch {
	case !w.hasFaults || w.stepCount < current.waitUntilStep:
	case current.file == nil:
		hash := content.Sum(fmt.Append(nil, w.lastID))
		*current = writer{sessionID: w.newID(), file: &pb.FileVersion{
			CollectionId: collectionID, Path: fmt.Append(nil, "file", w.lastID), Hash: hash[:], Size: uint64(1+w.random.IntN(2)) * content.BlockSize,
		}}
		fallthrough
	case current.stripe == nil:
		w.reserveStripe(current)
	case slices.Contains(current.acknowledgements, nil):
		w.uploadGroups(current)
	default:
		w.commitStripe(current)
	}
}

// callCore proposes command for the writer's session, and passes a successful result to done if the
// writer still waits for it. After a conflict the writer gives up its session.
func (w *Workload) callCore(current *writer, command *pb.DurabilityCommand, done func(*pb.DurabilityResult)) {
	callID := w.newID()
	command.SessionId, command.PublisherId = current.sessionID, durabilitytest.PublisherID
	current.callID, current.waitUntilStep = callID, w.stepCount+callTimeoutSteps
	w.proposeCommand(command, func(result *pb.DurabilityResult, err error) {
		if current.callID != callID {
			return
		}
		current.waitUntilStep = 0
		switch errcode.Get(err) {
		case errcode.OK:
			done(result)
		case errcode.Conflict:
			*current = writer{}
		case errcode.Placement:
			w.Counts["stale plan refused"]++
		case errcode.Unavailable:
		default:
			w.reportViolation("command %v failed: %w", command, err)
		}
	})
}

func (w *Workload) newPlanner() *placement.Planner {
	return &placement.Planner{Table: requireValue(keyspace.LoadSiteTable(w.log.GetStaleView())), Random: w.random, OwnerSite: ownerSite}
}

func (w *Workload) reserveStripe(current *writer) {
	stripe := &pb.Stripe{
		FormatVersion: erasure.FormatVersion, CollectionId: collectionID, Region: region,
		PayloadSize: pack.GetRecordSize(current.file.Size, current.nextBlock, 1),
	}
	command := &pb.ReserveStripesCommand{RequestId: fmt.Append(nil, current.nextBlock), Stripes: []*pb.Stripe{stripe}}
	w.reservePlanned(current, command, func() {})
}

// reservePlanned places the stripe of command, and calls done once it is the writer's reservation.
func (w *Workload) reservePlanned(current *writer, command *pb.ReserveStripesCommand, done func()) {
	if w.newPlanner().PlanReservation(command) != nil {
		return
	}
	w.callCore(current, &pb.DurabilityCommand{Command: &pb.DurabilityCommand_ReserveStripes{ReserveStripes: command}}, func(result *pb.DurabilityResult) {
		current.stripe = result.Stripes[0]
		current.acknowledgements = make([]*pb.GroupAcknowledgement, len(current.stripe.Groups))
		done()
	})
}

// uploadGroups sends the groups that have no acknowledgement, and reassigns one that fails. An upload
// that times out may still arrive, however late.
func (w *Workload) uploadGroups(current *writer) {
	stripe, failedIndex := current.stripe, -1
	for groupIndex, group := range stripe.Groups {
		if current.acknowledgements[groupIndex] != nil {
			continue
		}
		target := w.getStore(group.Site)
		upload := func() *pb.GroupAcknowledgement { return w.writeGroup(target, stripe.Id, groupIndex, group) }
		if w.random.IntN(12) == 0 {
			target.delayedWrites = append(target.delayedWrites, upload)
		} else {
			current.acknowledgements[groupIndex] = upload()
		}
		if current.acknowledgements[groupIndex] == nil {
			failedIndex = groupIndex
		}
	}
	if failedIndex < 0 {
		return
	}
	planner := w.newPlanner()
	var replacement *pb.Group
	if placement.Validate(stripe, planner.Table) == nil {
		replacement, _ = planner.PlanReassignment(stripe, failedIndex)
	}
	if replacement == nil || w.random.IntN(10) == 0 {
		abort := &pb.DurabilityCommand{Command: &pb.DurabilityCommand_AbortStripe{AbortStripe: &pb.AbortStripeCommand{StripeId: stripe.Id}}}
		w.callCore(current, abort, func(*pb.DurabilityResult) {
			w.Counts["stripe aborted"]++
			*current = writer{}
		})
		return
	}
	replacement.Generation = stripe.Groups[failedIndex].Generation
	command := &pb.ReassignGroupsCommand{StripeId: stripe.Id, Placements: []*pb.GroupPlacement{{GroupIndex: uint32(failedIndex), Group: replacement}}}
	w.callCore(current, &pb.DurabilityCommand{Command: &pb.DurabilityCommand_ReassignGroups{ReassignGroups: command}}, func(result *pb.DurabilityResult) {
		w.Counts["group reassigned"]++
		current.stripe = result.Stripes[0]
	})
}

// commitItems calls done unless an acknowledgement is stale.
func (w *Workload) commitItems(current *writer, items []*pb.PackItem, done func(*pb.DurabilityResult)) {
	command := durabilitytest.NewCommitCommand(current.stripe, items)
	command.GetCommitStripe().Acknowledgements = current.acknowledgements
	w.callCore(current, command, func(result *pb.DurabilityResult) {
		for _, groupIndex := range result.StaleGroupIndexes {
			w.Counts["stale acknowledgement refused"]++
			current.acknowledgements[groupIndex] = nil
		}
		if len(result.StaleGroupIndexes) == 0 {
			done(result)
		}
	})
}

func (w *Workload) commitStripe(current *writer) {
	item := &pb.PackItem{File: current.file, Extent: &pb.Extent{FirstBlock: current.nextBlock, BlockCount: 1}}
	w.commitItems(current, []*pb.PackItem{item}, func(*pb.DurabilityResult) {
		w.Counts["stripe committed"]++
		if current.stripe, current.nextBlock = nil, current.nextBlock+1; current.nextBlock < content.GetBlockCount(current.file.Size) {
			return
		}
		w.Counts["file saved"]++
		w.savedFiles = append(w.savedFiles, current.file)
		w.callCore(current, &pb.DurabilityCommand{Command: &pb.DurabilityCommand_EndSession{EndSession: &pb.EndSessionCommand{}}}, nil)
		*current = writer{}
	})
}
