package recovery

import (
	"cmp"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/consensus"
	"github.com/fedstore/fedstore/internal/server/core/revocations"
)

// saveRevocations follows a reset, which may be a step of undoing the last restore. It returns a note for the output. It
// reads every reset replica, so that an interrupted command can be repeated, and tolerates corrupt ones.
func (s stoppedCore) saveRevocations() (note string, _ error) {
	registryVersion := s.Trust.GetRegistry().GetVersion()
	if !raftgroup.IsLaterHistory(registryVersion, 0) {
		return "", nil
	}
	var latest *revocations.List
	var latestIndex uint64
	var readErr error
	for _, root := range consensus.ListResetReplicas(s.replica) {
		replica := &consensus.ResetReplica{Root: root, Machines: s.replica.Machines}
		readErr = cmp.Or(replica.ReadGroup(raftgroup.Access, func(state kv.Reader, last *pb.RaftAppliedState) error {
			if last.Index <= latestIndex || !raftgroup.IsSameHistory(last.Index, registryVersion) {
				return nil
			}
			list, err := revocations.ReadList(state, s.Config.Site)
			if err == nil {
				latest, latestIndex = list, last.Index
			}
			return err
		}), readErr)
	}
	switch {
	case latest != nil:
		return "\nif this undoes a restore, the core repeats the revocations, removals and unpublications since then; " +
			"repeat transfers, expulsions and other restrictions yourself", latest.Save(s.State)
	case readErr != nil:
		note = "\na reset replica is unreadable (" + names.EscapeText(readErr.Error()) + "); if this undoes a restore, repeat every " +
			"revocation since then"
	}
	return note, nil
}
