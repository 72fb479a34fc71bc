package stripestate

import (
	"bytes"
	"slices"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/state/durability/keyspace"
	"github.com/fedstore/fedstore/internal/state/placement"
)

// CountRepairs returns the number of pending groups whose target is store, which may be nil.
func CountRepairs(store *pb.StorageStore) uint64 {
	return store.GetRemoteRepairs().GetGroupCount() + store.GetLocalRepairs().GetGroupCount()
}

// ScanRepairs calls visit for each pending group whose target is store, oldest first, with its
// stripe, which has no hashes. It starts after cursor, and returns the cursor of the last group
// for which visit returned nil. reader must be a point-in-time view.
func ScanRepairs(reader kv.Reader, store *pb.StorageStore, cursor []byte, visit func(*pb.Stripe, *pb.GroupPlacement) error) ([]byte, error) {
	if CountRepairs(store) == 0 {
		return cursor, nil
	}
	prefix := keyspace.EncodeKey(keyspace.PrefixRepair, uint64(store.Id))
	err := kv.ScanRange(reader, slices.Concat(prefix, cursor, []byte{0}), kv.GetPrefixEnd(prefix), func(key, value []byte) error {
		stripe, err := GetStripeWithoutHashes(reader, keyspace.DecodeNumber(key, 2))
		if err != nil {
			return err
		}
		if err := visit(stripe, placement.GetPendingGroup(stripe, uint32(value[0]))); err != nil {
			return err
		}
		cursor = bytes.Clone(key[len(prefix):])
		return nil
	})
	return cursor, err
}

// NewRepairTask returns the task of a pending group that is not supplied by another. It adds to
// stripe the hashes of the groups that the task rebuilds.
func NewRepairTask(reader kv.Reader, stripe *pb.Stripe, pending *pb.GroupPlacement) (*pb.RepairTask, error) {
	task := &pb.RepairTask{Stripe: stripe, Placements: []*pb.GroupPlacement{pending}}
	rebuilt := []*pb.Group{stripe.Groups[pending.GroupIndex]}
	for _, other := range stripe.PendingGroups {
		if other.Method == pb.RepairMethod_REPAIR_METHOD_SUPPLIED && other.SupplierGroupIndex == pending.GroupIndex {
			task.Placements, rebuilt = append(task.Placements, other), append(rebuilt, stripe.Groups[other.GroupIndex])
		}
	}
	_, err := LoadHashes(reader, stripe, rebuilt...)
	return task, err
}
