package projects

import (
	"context"
	"maps"
	"slices"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/network/transport"
	"github.com/fedstore/fedstore/internal/state/access/sharing"
)

// duplicateCounts has, for the items of one collection, the number of withheld entries with the same renameKey that existed
// together with the item's original. Those entries are not its new paths.
type duplicateCounts struct {
	// recorded is from the previous update.
	recorded *pb.ItemDuplicates
	// current is by the hash of the path. It exceeds sharing.MaxDuplicatedItemCount by at most one element.
	current map[uint64]uint32
}

func (d *duplicateCounts) getRecordedCount(path []byte) uint32 {
	if len(d.recorded.PathHashes) > 0 {
		if i, isFound := slices.BinarySearch(d.recorded.PathHashes, xxhash.Sum64(path)); isFound {
			return d.recorded.Counts[i]
		}
	}
	return 0
}

// hasGainedPath reports whether withheldCount exceeds the number of duplicates that the item at path is known to have had.
func (d *duplicateCounts) hasGainedPath(path []byte, withheldCount uint32) bool {
	return !d.recorded.IsOverflowed && withheldCount > d.getRecordedCount(path)
}

func (d *duplicateCounts) setCount(path []byte, count uint32) {
	if count > 0 && len(d.current) <= sharing.MaxDuplicatedItemCount {
		d.current[xxhash.Sum64(path)] = count
	}
}

// retainCount takes an item that the index lacks. It stays if the update is not published.
func (d *duplicateCounts) retainCount(path []byte) { d.setCount(path, d.getRecordedCount(path)) }

func (d *duplicateCounts) encodeCurrent() *pb.ItemDuplicates {
	encoded := &pb.ItemDuplicates{CollectionId: d.recorded.CollectionId, IsOverflowed: len(d.current) > sharing.MaxDuplicatedItemCount}
	if !encoded.IsOverflowed {
		encoded.PathHashes = slices.Sorted(maps.Keys(d.current))
	}
	for _, hash := range encoded.PathHashes {
		encoded.Counts = append(encoded.Counts, d.current[hash])
	}
	return encoded
}

// recordDuplicates follows the staging of all collections of a schedule's update. It proposes only counts that have changed.
func (s *itemSource) recordDuplicates(ctx context.Context) error {
	if s.schedule == nil || s.message.Mirroring.GetDryRun() || s.Replica.GetVersion(raftgroup.Access) < version.V5 {
		return nil
	}
	duplicates := &s.schedule.duplicates
	if s.mayWithholdEntries {
		if err := s.loadWithheldCounts(ctx); err != nil {
			return err
		}
	}
	if len(s.withheldCounts) > 0 {
		err := s.visitMirroredEntries(ctx, func(entry mirroredEntry) {
			count := max(s.getWithheldCount(entry.item), s.getWithheldCount(entry.saved))
			if !entry.isWithheld() {
				count = max(count, s.getWithheldCount(entry.current))
			}
			duplicates.setCount(entry.current.Path, count)
		})
		if err != nil {
			return err
		}
	}
	current := duplicates.encodeCurrent()
	if proto.Equal(current, duplicates.recorded) {
		return nil
	}
	_, _, err := s.ProposeSharing(ctx, nil, &pb.SharingCommand{
		User: s.Caller.GetAddress(), Actor: transport.ToSubject(s.Caller), Name: s.message.Project,
		Command: &pb.SharingCommand_RecordDuplicates{RecordDuplicates: current},
	})
	return err
}
