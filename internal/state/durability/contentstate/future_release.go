package contentstate

import (
	"slices"
	"time"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/state/durability/keyspace"
)

// ScanFutureReleases calls visit with each deletion time of copies whose release is later than clocks permit at
// nowNanos. It also visits such times of sweeps, which include those of pruned snapshots.
func ScanFutureReleases(
	reader kv.Reader, nowNanos int64, retentionPeriod time.Duration, visit func(deleteAfterNanos int64),
) error {
	for _, prefix := range []byte{keyspace.PrefixRelease, keyspace.PrefixSweep} {
		iterator, err := reader.NewIterator(keyspace.EncodeKey(prefix, uint64(nowNanos)+uint64(retentionPeriod)), []byte{prefix + 1})
		if err != nil {
			return err
		}
		for isValid := iterator.First(); isValid; {
			deleteAfterNanos := int64(keyspace.DecodeNumber(iterator.Key(), 0))
			if kv.IsFutureTime(deleteAfterNanos-int64(retentionPeriod), nowNanos) {
				visit(deleteAfterNanos)
			}
			isValid = iterator.SeekGE(keyspace.EncodeKey(prefix, uint64(deleteAfterNanos)+1))
		}
		if err := iterator.Close(); err != nil {
			return err
		}
	}
	return nil
}

// ListSweepsBetween returns the collections that have a sweep with a due time in [startNanos, endNanos).
func ListSweepsBetween(reader kv.Reader, startNanos, endNanos int64) (map[uint64]bool, error) {
	hasSweep := map[uint64]bool{}
	lower, upper := keyspace.EncodeKey(keyspace.PrefixSweep, uint64(startNanos)), keyspace.EncodeKey(keyspace.PrefixSweep, uint64(endNanos))
	return hasSweep, kv.ScanRange(reader, lower, upper, func(key, _ []byte) error {
		hasSweep[keyspace.DecodeNumber(key, 1)] = true
		return nil
	})
}

// PlanSnapshotExpiries returns the commands that make the pruned snapshots with deleteAfterNanos due.
func PlanSnapshotExpiries(reader kv.Reader, deleteAfterNanos int64) (commands []*pb.SnapshotCommand, _ error) {
	err := kv.ScanPrefix(reader, keyspace.EncodeKey(keyspace.PrefixSweep, uint64(deleteAfterNanos)), func(key, _ []byte) error {
		snapshots, err := listPrunedSnapshots(reader, keyspace.DecodeNumber(key, 1), deleteAfterNanos)
		if len(snapshots) > 0 {
			commands = append(commands, &pb.SnapshotCommand{
				CollectionId: keyspace.DecodeNumber(key, 1), Command: &pb.SnapshotCommand_PruneSnapshots{
					PruneSnapshots: &pb.PruneSnapshotsCommand{ElapsedDeleteAfterNs: deleteAfterNanos},
				},
			})
		}
		return err
	})
	return commands, err
}

func listPrunedSnapshots(reader kv.Reader, collectionID uint64, deleteAfterNanos int64) ([]*pb.Snapshot, error) {
	snapshots, err := ListSnapshots(reader, collectionID)
	return slices.DeleteFunc(snapshots, func(snapshot *pb.Snapshot) bool {
		return snapshot.DeleteAfterNs != deleteAfterNanos
	}), err
}
