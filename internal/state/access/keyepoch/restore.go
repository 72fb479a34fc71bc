package keyepoch

import (
	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/format/threshold"
)

// PrepareRestore adapts the state of a backup to a new history that begins at entry, whose index
// exceeds every index and epoch of the lost history.
//
// Keys may have been reshared or generated since the backup, and the shares of the backup's epochs
// erased. The holders then keep their newer shares, and the first to connect has its epochs adopted.
func PrepareRestore(tx kv.Writer, entry kv.LogEntry) error {
	state, err := GetState(tx)
	if err != nil {
		return err
	}
	return setState(tx, &pb.KeyState{Version: entry.Index, Current: state.GetCurrent(), LastEpoch: entry.Index, RestoredEpoch: entry.Index})
}

// IsAdoptable reports whether epoch may have been activated in a history that a restore has lost.
func IsAdoptable(state *pb.KeyState, epoch *pb.KeyEpoch) bool {
	return ListKeys(state).Find(epoch.GetKeyId()).GetEpoch() < epoch.GetEpoch() &&
		epoch.GetEpoch() < state.GetRestoredEpoch()
}

// adoptEpoch is safe because an epoch is activated only after all its holders have stored their shares.
func adoptEpoch(state *pb.KeyState, site string, epoch *pb.KeyEpoch) error {
	current := ListKeys(state).Find(epoch.GetKeyId())
	if !IsAdoptable(state, epoch) {
		return errcode.New(errcode.Conflict, "key epoch %d is not between the current epoch %d and a restore",
			epoch.GetEpoch(), current.GetEpoch())
	}
	if _, err := threshold.ParseSharing(epoch); err != nil || GetHolder(epoch, site) == nil ||
		current != nil && !IsSameKey(epoch, current) {
		return errcode.New(errcode.Invalid, "key epoch %d of site %q is malformed or belongs to another key", epoch.GetEpoch(), site)
	}
	activateEpoch(state, epoch)
	return nil
}
