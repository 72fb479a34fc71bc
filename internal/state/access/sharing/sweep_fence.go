package sharing

import (
	"encoding/binary"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
)

// GetSweepFence returns the highest sweep_index of the pb.SweepFence commands of a collection, or 0. Every stage that
// is published after that command has seen the deletion of the snapshots with which that sweep began.
func GetSweepFence(reader kv.Reader, collectionID uint64) (uint64, error) {
	value, found, err := reader.Get(makeKey(tableSweepFence, collectionID))
	if !found {
		return 0, err
	}
	return binary.BigEndian.Uint64(value), nil
}

func (m *mutation) fenceSweep(fence *pb.SweepFence) error {
	sweepIndex, err := GetSweepFence(m.tx, fence.CollectionId)
	if err != nil || fence.SweepIndex <= sweepIndex {
		return err
	}
	return m.tx.Set(makeKey(tableSweepFence, fence.CollectionId), binary.BigEndian.AppendUint64(nil, fence.SweepIndex))
}
