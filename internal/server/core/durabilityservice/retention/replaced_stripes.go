package retention

import (
	"context"
	"maps"
	"slices"

	"github.com/fedstore/fedstore/internal/base/compactiontime"
	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/base/timing"
	"github.com/fedstore/fedstore/internal/server/core/durabilityservice/local"
	"github.com/fedstore/fedstore/internal/state/durability/contentstate"
)

// runReplacedDeletions deletes replaced stripes while this core leads the durability group.
func (s *Service) runReplacedDeletions(ctx context.Context) {
	for range timing.Repeat(ctx, retentionInterval, timing.FixedDelay) {
		if !s.replica.IsLeader(raftgroup.Durability) {
			continue
		}
		dueNanos := s.replica.GetUnixNanos() - int64(compactiontime.GetBackupDelay(s.trust.GetRegistry()))
		switchIndex, _, err := s.findDeletableSwitch(func(replaced *pb.ReplacedStripe) bool {
			return replaced.IsUrgent || replaced.ReplacedNs <= dueNanos
		})
		if err == nil && switchIndex != 0 {
			_, err = s.deleteReplacedStripes(ctx, switchIndex)
		}
		if err != nil && ctx.Err() == nil {
			s.logger.Warn("deleting replaced stripes failed", "error", err)
		}
	}
}

// findDeletableSwitch returns the last switch among the selected stripes that only await backups, or 0, and
// the reason why another of them must stay.
func (s *Service) findDeletableSwitch(
	isSelected func(*pb.ReplacedStripe) bool,
) (lastSwitchIndex uint64, retention, _ error) {
	state, err := s.replica.OpenSnapshot()
	if err != nil {
		return 0, nil, err
	}
	defer state.Close()
	err = contentstate.ScanReplacedStripes(state, func(switchIndex uint64, replaced *pb.ReplacedStripe) error {
		if !isSelected(replaced) {
			return nil
		}
		err := contentstate.CheckReplacedDeletion(state, state.Table, switchIndex, replaced, s.replica.GetUnixNanos())
		if contentstate.IsRetention(err) {
			retention = err
			return nil
		}
		lastSwitchIndex = switchIndex
		return err
	})
	return lastSwitchIndex, retention, err
}

// deleteReplacedStripes requests backups that include switchIndex, and deletes every stripe whose switch enough
// backups include. If those up to switchIndex must stay, it returns the sites that have no such backup yet.
func (s *Service) deleteReplacedStripes(ctx context.Context, switchIndex uint64) (laggingSites []string, _ error) {
	indexBySite := s.backups.RequestBackups(ctx, switchIndex)
	if contentstate.GetBackedUpIndex(indexBySite) < switchIndex {
		maps.DeleteFunc(indexBySite, func(_ string, logIndex uint64) bool { return logIndex >= switchIndex })
		if len(indexBySite) == 0 {
			return nil, errcode.New(errcode.Placement, "replaced stripes stay until %d sites hold a later backup, and "+
				"fewer are left", contentstate.RequiredBackupCount)
		}
		return slices.Sorted(maps.Keys(indexBySite)), nil
	}
	if err := s.manifests.CopySuccessorManifests(ctx, contentstate.GetBackedUpIndex(indexBySite)); err != nil {
		return nil, err
	}
	for {
		batchContext, cancel := context.WithTimeout(ctx, local.PassTimeout)
		result, logIndex, err := s.replica.ProposeCommand(batchContext, &pb.DurabilityCommand{
			Command: &pb.DurabilityCommand_DeleteReplacedStripes{
				DeleteReplacedStripes: &pb.DeleteReplacedStripesCommand{BackupLogIndexes: indexBySite},
			},
		})
		if err == nil {
			err = s.replica.WaitApplied(batchContext, raftgroup.Durability, logIndex)
		}
		cancel()
		if err != nil || result.AcceptedCount == 0 {
			return nil, err
		}
	}
}

// FinishCompaction implements pb.CompactionsServer.
func (s *Service) FinishCompaction(
	ctx context.Context, request *pb.FinishCompactionRequest,
) (*pb.FinishCompactionResponse, error) {
	collection, err := s.callers.RequireAgentCollection(ctx, request.CollectionId)
	if err != nil {
		return nil, err
	}
	if err := s.replica.WaitLinearizable(ctx, raftgroup.Durability); err != nil {
		return nil, err
	}
	lastSwitchIndex, retention, err := s.findDeletableSwitch(func(replaced *pb.ReplacedStripe) bool {
		return replaced.CollectionId == collection.Id
	})
	response := &pb.FinishCompactionResponse{}
	if err == nil && lastSwitchIndex != 0 {
		response.SitesWithoutBackup, err = s.deleteReplacedStripes(ctx, lastSwitchIndex)
	}
	if retention != nil {
		response.RetentionReason = retention.Error()
	}
	if err != nil {
		return nil, err
	}
	state, err := s.replica.OpenSnapshot()
	if err != nil {
		return nil, err
	}
	defer state.Close()
	response.UnconfirmedSites, response.UnconfirmedGroupCount, err = contentstate.ListSitesWithReplacedFragments(
		state, state.Table, collection.Id)
	return response, err
}
