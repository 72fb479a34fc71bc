package local

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/consensus"
	"github.com/fedstore/fedstore/internal/state/access/membership"
	"github.com/fedstore/fedstore/internal/state/durability/contentstate"
	"github.com/fedstore/fedstore/internal/state/durability/keyspace"
)

// PassTimeout bounds the proposals of one pass of a loop; the next pass repeats what is left.
const PassTimeout = 10 * time.Second

// MaxPlanAttempts bounds how often a request is planned again because the state moved on.
const MaxPlanAttempts = 8

// ProposeCommand returns the result of command and its log index.
func (r *Replica) ProposeCommand(ctx context.Context, command *pb.DurabilityCommand) (*pb.DurabilityResult, uint64, error) {
	return r.ProposeRequest(ctx, nil, command)
}

// ProposeRequest is ProposeCommand, except that a repeated requestID gets the result of the first.
func (r *Replica) ProposeRequest(ctx context.Context, requestID []byte, command *pb.DurabilityCommand) (*pb.DurabilityResult, uint64, error) {
	activeVersion := r.GetVersion(raftgroup.Durability)
	command.FormatVersion = keyspace.GetFormatVersion(activeVersion)
	canPin := command.GetCommitStripe() != nil || command.GetLinkCopies() != nil || command.GetUpdateCopies().GetPinsCopies()
	if canPin {
		command.ProposerIndex = r.GetAppliedIndex(raftgroup.Durability)
	}
	release, err := r.admissions.admitCommand(ctx, command)
	if err != nil {
		return nil, 0, err
	}
	defer release()
	outcome, err := r.Propose(ctx, consensus.Proposal{Group: raftgroup.Durability, Message: command, RequestID: requestID})
	if err != nil {
		return nil, 0, err
	}
	result := &pb.DurabilityResult{}
	if err := proto.Unmarshal(outcome.Value, result); err != nil {
		return nil, 0, fmt.Errorf("decode result of durability entry %d: %w", outcome.Index, err)
	}
	return result, outcome.Index, nil
}

// ProposeAndApply returns once the local replica has applied command.
func (r *Replica) ProposeAndApply(ctx context.Context, command *pb.DurabilityCommand) error {
	_, logIndex, err := r.ProposeCommand(ctx, command)
	if err != nil {
		return err
	}
	return r.WaitApplied(ctx, raftgroup.Durability, logIndex)
}

// Snapshot is a point-in-time view of the durability group with its site table.
type Snapshot struct {
	*consensus.View
	Table *keyspace.SiteTable
}

// OpenSnapshot returns a snapshot that the caller must close.
func (r *Replica) OpenSnapshot() (Snapshot, error) {
	view := r.OpenView(raftgroup.Durability)
	table, err := keyspace.LoadSiteTable(view)
	if err != nil {
		view.Close()
		return Snapshot{}, err
	}
	return Snapshot{View: view, Table: table}, nil
}

// OpenCurrentSnapshot is OpenSnapshot for a linearizable read.
func (r *Replica) OpenCurrentSnapshot(ctx context.Context) (Snapshot, error) {
	if err := r.WaitLinearizable(ctx, raftgroup.Durability); err != nil {
		return Snapshot{}, err
	}
	return r.OpenSnapshot()
}

// LoadSiteTable reads the local replica without waiting.
func (r *Replica) LoadSiteTable() (*keyspace.SiteTable, error) {
	state, err := r.OpenSnapshot()
	if err != nil {
		return nil, err
	}
	state.Close()
	return state.Table, nil
}

// RetryIfStale calls attempt on the local state. After an error that stale state could cause, it
// catches up with groups and calls attempt again, so the common case costs no round trip.
func RetryIfStale[T any](ctx context.Context, r *Replica, attempt func() (T, error), groups ...raftgroup.ID) (T, error) {
	result, err := attempt()
	switch errcode.Get(err) {
	case errcode.NotFound, errcode.Denied, errcode.Conflict, errcode.Placement:
		if err := r.WaitLinearizable(ctx, groups...); err != nil {
			return result, err
		}
		return attempt()
	default:
		return result, err
	}
}

// CatchUp returns once the local site table reflects every entry, of the access group too, that
// committed before the call.
func (r *Replica) CatchUp(ctx context.Context) error {
	if err := r.WaitLinearizable(ctx, raftgroup.Access, raftgroup.Durability); err != nil {
		return err
	}
	return r.SyncSites(ctx)
}

// NewRandom returns a new random source for a planner.
func NewRandom() *rand.Rand { return rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())) }

// SyncSites copies the local registry into the durability group if it is newer, and waits for the
// local replica to apply it.
func (r *Replica) SyncSites(ctx context.Context) error {
	registry, err := membership.GetRegistry(r.GetReader(raftgroup.Access))
	if err != nil {
		return err
	}
	header, err := keyspace.GetHeader(r.GetReader(raftgroup.Durability))
	if err != nil || header.RegistryVersion >= registry.Version {
		return err
	}
	return r.ProposeAndApply(ctx, contentstate.NewSyncSitesCommand(registry))
}

// GetGroupStatuses returns the status of each Raft group, by ID.
func (r *Replica) GetGroupStatuses() []consensus.GroupStatus {
	statuses := make([]consensus.GroupStatus, r.GetGroupCount())
	for group := range statuses {
		statuses[group] = r.GetStatus(raftgroup.ID(group))
	}
	return statuses
}
