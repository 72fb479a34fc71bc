package local

import (
	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/state/access/membership"
	"github.com/fedstore/fedstore/internal/state/access/sharing"
)

// NewSuspensionCheck returns, for one pass, whether a collection awaits its confirmation after a restore. That includes
// a collection about which the access replica cannot tell yet.
func (r *Replica) NewSuspensionCheck() func(collectionID uint64) bool {
	return r.newSuspensionCheck(true)
}

// NewRepairSuspensionCheck is NewSuspensionCheck, but exempts a collection that was created after the restored access
// state. Nobody can confirm that one, and the durability group, which is the later one, has its region rules.
func (r *Replica) NewRepairSuspensionCheck() func(collectionID uint64) bool {
	return r.newSuspensionCheck(false)
}

func (r *Replica) newSuspensionCheck(includesLostCollections bool) func(collectionID uint64) bool {
	if !raftgroup.IsLaterHistory(r.GetAppliedIndex(raftgroup.Durability), 0) {
		return func(uint64) bool { return false }
	}
	access, results := r.GetReader(raftgroup.Access), map[uint64]bool{}
	registry, registryErr := membership.GetRegistry(access)
	return func(collectionID uint64) bool {
		if _, isCached := results[collectionID]; !isCached {
			isSuspended, err := sharing.IsSuspended(access, registry.GetHistory(), collectionID)
			if isSuspended && !includesLostCollections {
				_, lookupErr := sharing.GetCollection(access, collectionID)
				isSuspended = errcode.Get(lookupErr) != errcode.NotFound
			}
			results[collectionID] = isSuspended || err != nil || registryErr != nil
		}
		return results[collectionID]
	}
}
