package recovery

import (
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/state/durability/contentstate"
)

// PinUnneededHolds keeps, until their owner releases them, the copies that a project holds in a collection although
// isNeeded is false. Those holds are about to end, and the entries that a restore has lost may have given the copies
// a tag or a longer retention.
func PinUnneededHolds(
	tx kv.Writer, entry kv.LogEntry, projectID, collectionID uint64, isNeeded func(path, hash []byte) (bool, error),
) error {
	t, err := contentstate.BeginTransaction(tx, entry)
	if err != nil {
		return err
	}
	return contentstate.ScanHolds(tx, projectID, collectionID, nil, func(path, hash []byte) error {
		if isHoldNeeded, err := isNeeded(path, hash); isHoldNeeded || err != nil {
			return err
		}
		durableCopy, err := contentstate.GetCopy(tx, collectionID, path, hash)
		if durableCopy == nil {
			return err
		}
		durableCopy.IsPinned = true
		return t.SaveCopy(durableCopy)
	})
}
