package durabilitytest

import (
	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/format/blob"
	"github.com/fedstore/fedstore/internal/state/durability/contentstate"
	"github.com/fedstore/fedstore/internal/state/durability/keyspace"
	"github.com/fedstore/fedstore/internal/state/placement"
)

// NewCompactionPlanner returns a planner that reads reader, which may be stale.
func (d *Driver) NewCompactionPlanner(
	reader kv.Reader, request *pb.PlanCompactionRequest,
) (*contentstate.CompactionPlanner, error) {
	table, err := keyspace.LoadSiteTable(reader)
	if err != nil {
		return nil, err
	}
	rules, err := contentstate.LoadRegionRules(reader, table, request.CollectionId)
	return &contentstate.CompactionPlanner{
		RegionRules: rules, Request: request, Placement: placement.Planner{Table: table, Random: d.Random},
	}, err
}

// NewTargetReservation returns the reservation of target, which still needs its placement.
func NewTargetReservation(plan *pb.CompactionPlan, target *pb.CompactionTarget) *pb.ReserveStripesCommand {
	source := plan.Sources[0]
	return &pb.ReserveStripesCommand{
		Purpose: pb.SessionPurpose_SESSION_PURPOSE_COMPACTION, RegionVersion: plan.RegionVersion,
		SourceStripeIds: listStripeIDs(plan.Sources),
		Stripes: []*pb.Stripe{{
			FormatVersion: source.FormatVersion, CollectionId: source.CollectionId, KeyId: source.KeyId,
			Region: target.Region, PayloadSize: target.PayloadSize,
		}},
	}
}

func listStripeIDs(stripes []*pb.Stripe) (stripeIDs []uint64) {
	for _, stripe := range stripes {
		stripeIDs = append(stripeIDs, stripe.Id)
	}
	return stripeIDs
}

// NewTargetItems returns the items of target, with masked keys of zeros.
func NewTargetItems(target *pb.CompactionTarget) (items []*pb.PackItem) {
	for _, record := range target.Records {
		item := proto.CloneOf(record.Item)
		if item.Record != nil {
			item.Record.Moved.MaskedKey = make([]byte, len(blob.RecordKey{}))
		}
		items = append(items, item)
	}
	return items
}

// NewSwitchCommand returns the switch from the sources of plan to targets, which one session has committed.
func NewSwitchCommand(plan *pb.CompactionPlan, targets []*pb.Stripe) *pb.DurabilityCommand {
	return &pb.DurabilityCommand{SessionId: targets[0].SessionId, Command: &pb.DurabilityCommand_SwitchStripes{
		SwitchStripes: &pb.SwitchStripesCommand{
			SourceStripeIds: listStripeIDs(plan.Sources), TargetStripeIds: listStripeIDs(targets),
		},
	}}
}

// NewClearCommand returns the command that clears the garbage marks which planner found needless at logIndex.
func NewClearCommand(planner *contentstate.CompactionPlanner, logIndex uint64) *pb.DurabilityCommand {
	return &pb.DurabilityCommand{Command: &pb.DurabilityCommand_ClearGarbageMarks{
		ClearGarbageMarks: &pb.ClearGarbageMarksCommand{
			CollectionId: planner.Request.CollectionId, StripeIds: planner.CleanStripeIDs, LogIndex: logIndex,
		},
	}}
}

// NewDeleteReplacedCommand returns the command of a core that knows of one backup at each of logIndexes.
func NewDeleteReplacedCommand(logIndexes ...uint64) *pb.DurabilityCommand {
	command := &pb.DeleteReplacedStripesCommand{BackupLogIndexes: map[string]uint64{}}
	for i, logIndex := range logIndexes {
		command.BackupLogIndexes[string(rune('a'+i))] = logIndex
	}
	return &pb.DurabilityCommand{Command: &pb.DurabilityCommand_DeleteReplacedStripes{DeleteReplacedStripes: command}}
}

// WriteTargets reserves and commits the targets of plan.
func (d *Driver) WriteTargets(sessionID uint64, plan *pb.CompactionPlan) (targets []*pb.Stripe, _ error) {
	for _, target := range plan.Targets {
		table, err := keyspace.LoadSiteTable(d.Reader)
		if err != nil {
			return nil, err
		}
		table.MayUseRepairRoom = true // Apply decides.
		reservation := NewTargetReservation(plan, target)
		if err := (&placement.Planner{Table: table, Random: d.Random}).PlanReservation(reservation); err != nil {
			return nil, err
		}
		result, err := d.Execute(&pb.DurabilityCommand{
			SessionId: sessionID, Command: &pb.DurabilityCommand_ReserveStripes{ReserveStripes: reservation},
		})
		if err != nil {
			return nil, err
		}
		if _, err := d.Execute(NewCommitCommand(result.Stripes[0], NewTargetItems(target))); err != nil {
			return nil, err
		}
		targets = append(targets, result.Stripes[0])
	}
	return targets, nil
}

// RunCompaction carries out the plans for request until there is none, and returns the number of switches.
func (d *Driver) RunCompaction(request *pb.PlanCompactionRequest) (switchCount int, _ error) {
	for ; ; switchCount++ {
		planner, err := d.NewCompactionPlanner(d.Reader, request)
		if err != nil {
			return 0, err
		}
		response, err := planner.Plan()
		if response.GetPlan() == nil {
			return switchCount, err
		}
		targets, err := d.WriteTargets(d.Random.Uint64()|1, response.Plan)
		if err != nil {
			return 0, err
		}
		if _, err := d.Execute(NewSwitchCommand(response.Plan, targets)); err != nil {
			return 0, err
		}
		if err := d.EndSession(targets[0].SessionId); err != nil {
			return 0, err
		}
	}
}
