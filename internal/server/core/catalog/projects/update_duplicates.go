package projects

import (
	"context"
	"encoding/binary"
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
	// currentPairs has results of hashPair, which say which entries the counts stand for. They are stored with a count of 1 in the
	// room that current leaves.
	currentPairs map[uint64]bool
}

// hashPair differs from the hash of any path, since no path has a zero byte.
func hashPair(itemPath []byte, entryID uint64) uint64 {
	return xxhash.Sum64(binary.BigEndian.AppendUint64(slices.Concat(itemPath, []byte{0}), entryID))
}

// listRecordedDuplicates returns those of entryIDs that the recorded count of path includes.
func (d *duplicateCounts) listRecordedDuplicates(path []byte, entryIDs []uint64) (recordedIDs []uint64) {
	for _, entryID := range entryIDs {
		if _, isFound := slices.BinarySearch(d.recorded.PathHashes, hashPair(path, entryID)); isFound {
			recordedIDs = append(recordedIDs, entryID)
		}
	}
	return recordedIDs
}

func (d *duplicateCounts) addPairs(path []byte, entryIDs []uint64) {
	for _, entryID := range entryIDs {
		if len(d.currentPairs) < sharing.MaxDuplicatedItemCount {
			d.currentPairs[hashPair(path, entryID)] = true
		}
	}
}

func (d *duplicateCounts) getRecordedCount(path []byte) uint32 {
	if len(d.recorded.PathHashes) > 0 {
		if i, isFound := slices.BinarySearch(d.recorded.PathHashes, xxhash.Sum64(path)); isFound {
			return d.recorded.Counts[i]
		}
	}
	return 0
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
		pairs := slices.Sorted(maps.Keys(d.currentPairs))
		encoded.PathHashes = slices.AppendSeq(pairs[:min(len(pairs), sharing.MaxDuplicatedItemCount-len(d.current))], maps.Keys(d.current))
		slices.Sort(encoded.PathHashes)
	}
	for _, hash := range encoded.PathHashes {
		encoded.Counts = append(encoded.Counts, max(d.current[hash], 1))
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
	if len(s.withheldEntries) > 0 {
		err := s.visitMirroredEntries(ctx, func(entry mirroredEntry) {
			versions := []*pb.FileVersion{entry.item, entry.saved}
			if !entry.isWithheld() {
				versions = append(versions, entry.current)
			} else if isReplacedByOtherKind(entry.item, entry.current) {
				return // retainCount has taken it.
			}
			var count uint32
			for _, file := range versions {
				if s.getWithheldCount(file) > 0 {
					count = max(count, s.getWithheldCount(file))
					duplicates.addPairs(entry.current.Path, s.withheldEntries[getRenameKey(file)].entryIDs)
				}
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
