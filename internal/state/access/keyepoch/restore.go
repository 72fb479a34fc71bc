package keyepoch

import (
	"bytes"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/format/threshold"
)

// PrepareRestore adapts the state of a backup to a new history that begins at entry, whose index
// exceeds every index and epoch of the lost history.
//
// The key may have been reshared since the backup, and the shares of the backup's epoch erased. The
// holders then keep their newer shares, and the first to connect has its epoch adopted.
func PrepareRestore(tx kv.Writer, entry kv.LogEntry) error {
	state, err := GetState(tx)
	if err != nil {
		return err
	}
	return setState(tx, &pb.KeyState{Version: entry.Index, Current: state.GetCurrent(), LastEpoch: entry.Index, RestoredEpoch: entry.Index})
}

// IsAdoptable reports whether epoch may have been activated in a history that a restore has lost.
func IsAdoptable(state *pb.KeyState, epoch uint64) bool {
	return state.GetCurrent().GetEpoch() < epoch && epoch < state.GetRestoredEpoch()
}

// adoptEpoch is safe because an epoch is activated only after all its holders have stored their shares.
func adoptEpoch(state *pb.KeyState, site string, epoch *pb.KeyEpoch) error {
	if !IsAdoptable(state, epoch.GetEpoch()) {
		return errcode.New(errcode.Conflict, "key epoch %d is not between the current epoch %d and a restore", epoch.GetEpoch(), state.GetCurrent().GetEpoch())
	}
	current := state.GetCurrent()
	if _, err := threshold.ParseSharing(epoch); err != nil || GetHolder(epoch, site) == nil ||
		current.GetEpoch() != 0 && !bytes.Equal(epoch.GetPublicKey(), current.GetPublicKey()) {
		return errcode.New(errcode.Invalid, "key epoch %d of site %q is malformed or belongs to another key", epoch.GetEpoch(), site)
	}
	state.Current, state.Attempt = epoch, nil
	return nil
}
