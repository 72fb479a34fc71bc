package disk

import (
	"slices"

	"github.com/fedstore/fedstore/internal/base/pb"
)

// RecordDamage counts a fragment on target that was found missing or corrupt. isMismatch is set unless its size and
// header are right.
func (s *Set) RecordDamage(target *Disk, isMismatch bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	target.damageCount++
	if isMismatch {
		target.mismatchCount++
	}
}

// GetMismatchCount returns the number of mismatches that RecordDamage has counted for the disk that is at the path of target.
func (s *Set) GetMismatchCount(target *Disk) uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return target.mismatchCount
}

// ListHealth describes each disk that has had a valid label, once.
func (s *Set) ListHealth() (healths []*pb.DiskHealth) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, target := range s.disks {
		isElsewhere := slices.ContainsFunc(s.disks, func(other *Disk) bool {
			return other != target && other.id == target.id && other.checkFailure == nil
		})
		isListed := slices.ContainsFunc(healths, func(health *pb.DiskHealth) bool { return health.Id == target.id })
		if target.id != 0 && !isElsewhere && !isListed {
			healths = append(healths, &pb.DiskHealth{
				Id: target.id, LatencyNs: int64(target.latency.last), ErrorCount: target.damageCount + target.errorCount,
			})
		}
	}
	return healths
}
