package durabilityservice

import (
	"maps"
	"math"
	"slices"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/server/core/durabilityservice/local"
	"github.com/fedstore/fedstore/internal/state/access/sharing"
	"github.com/fedstore/fedstore/internal/state/durability/contentstate"
)

// maxPendingDeletionCount bounds the released copies that a status reads, to about 20 ms.
const maxPendingDeletionCount = 100_000

func (s *service) getPendingDeletions(state local.Snapshot) (*pb.PendingDeletions, error) {
	pending, collectionIDs := &pb.PendingDeletions{}, map[uint64]bool{}
	err := contentstate.ScanExpiredCopies(state, math.MaxInt64, func(file *pb.FileVersion) error {
		if pending.FileCount == maxPendingDeletionCount {
			pending.IsTruncated = true
			return kv.ErrStopScan
		}
		pending.FileCount++
		collectionIDs[file.CollectionId] = true
		if pending.FileCount > 1 {
			return nil
		}
		first, err := contentstate.GetCopy(state, file.CollectionId, file.Path, file.Hash)
		pending.FirstDeletionNs = first.GetDeleteAfterNs()
		return err
	})
	if err != nil {
		return nil, err
	}
	pending.Collections, err = s.listCollectionNames(slices.Collect(maps.Keys(collectionIDs)))
	return pending, err
}

func (s *service) getCompactionStatus(state local.Snapshot) (*pb.CompactionStatus, error) {
	status, overdueIDs, err := contentstate.GetCompactionStatus(state, s.replica.GetUnixNanos())
	if err != nil {
		return nil, err
	}
	status.OverdueCollections, err = s.listCollectionNames(overdueIDs)
	return status, err
}

// listCollectionNames sorts the names.
func (s *service) listCollectionNames(collectionIDs []uint64) (names []string, _ error) {
	for _, id := range collectionIDs {
		// A replica whose access group lags may not have the collection yet.
		if collection, err := sharing.GetCollection(s.replica.GetReader(raftgroup.Access), id); err == nil {
			names = append(names, collection.Name)
		} else if !errcode.IsRefusal(err) {
			return nil, err
		}
	}
	slices.Sort(names)
	return names, nil
}
