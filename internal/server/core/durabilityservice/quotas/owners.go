package quotas

import (
	"context"
	"time"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/base/timing"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/server/core/durabilityservice/local"
	"github.com/fedstore/fedstore/internal/state/access/sharing"
	"github.com/fedstore/fedstore/internal/state/durability/usagestate"
)

// syncInterval bounds the time for which a transferred collection counts for its former owner.
const syncInterval = 2 * time.Second

// RunOwnerSync records changed owners, and counts the stripes of earlier versions, while this core leads the
// durability group.
func (s *Service) RunOwnerSync(ctx context.Context) {
	var syncedIndex uint64
	for range timing.Repeat(ctx, syncInterval, timing.FixedDelay) {
		accessIndex := s.replica.GetAppliedIndex(raftgroup.Access)
		if !s.replica.IsLeader(raftgroup.Durability) || s.replica.GetVersion(raftgroup.Durability) < version.V4 {
			syncedIndex = 0
		} else if accessIndex == syncedIndex {
			continue
		} else if err := s.syncOwners(ctx); err == nil {
			syncedIndex = accessIndex
		} else if ctx.Err() == nil {
			s.logger.Warn("recording the owners of collections failed", "error", err)
		}
	}
}

// syncOwners returns once every stripe is counted for the owner that the local access replica has.
func (s *Service) syncOwners(ctx context.Context) error {
	for {
		isMigrating, err := usagestate.IsMigrating(s.replica.GetReader(raftgroup.Durability))
		var owners []*pb.CollectionOwner
		if err == nil && !isMigrating {
			owners, err = s.listChangedOwners()
		}
		if err != nil || !isMigrating && len(owners) == 0 {
			return err
		}
		passContext, cancel := context.WithTimeout(ctx, local.PassTimeout)
		err = s.replica.ProposeAndApply(passContext,
			&pb.DurabilityCommand{Command: &pb.DurabilityCommand_SyncUsage{SyncUsage: &pb.SyncUsageCommand{Owners: owners}}})
		cancel()
		if err != nil {
			return err
		}
	}
}

// listChangedOwners returns one batch.
func (s *Service) listChangedOwners() (owners []*pb.CollectionOwner, _ error) {
	access := s.replica.OpenView(raftgroup.Access)
	defer access.Close()
	err := usagestate.ScanCollections(s.replica.GetReader(raftgroup.Durability), func(collectionID uint64, usage *pb.CollectionUsage) error {
		collection, err := sharing.GetCollection(access, collectionID)
		if errcode.IsRefusal(err) {
			return nil // This replica lags, or a restore has lost the collection.
		}
		if err == nil && collection.Owner != usage.Owner && access.AppliedIndex > usage.AccessIndex {
			owners = append(owners, &pb.CollectionOwner{CollectionId: collectionID, Owner: collection.Owner, AccessIndex: access.AppliedIndex})
		}
		if len(owners) == usagestate.MaxOwnerBatchSize {
			return kv.ErrStopScan
		}
		return err
	})
	return owners, err
}
