// Package keyepoch is the part of the access state machine that orders the generation and
// resharing of the federation key. It holds public values and encrypted deals only.
//
// At most one attempt is open. Its epoch replaces the current one in the entry that records the
// last participant's confirmation, and every holder that is not lost must participate. So the
// current epoch's shares are always on disk, and abandoning an attempt changes nothing.
package keyepoch

import (
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
)

// The current epoch has its own key, so that reading it does not decode an attempt's deals.
var (
	currentKey  = []byte("kc")
	progressKey = []byte("kp")
)

// GetCurrent returns the current epoch, whose number is 0 until the key has been generated.
func GetCurrent(reader kv.Reader) (*pb.KeyEpoch, error) {
	current := new(pb.KeyEpoch)
	_, err := kv.GetMessage(reader, currentKey, current)
	return current, err
}

// GetState returns the current epoch and the open attempt, if any. reader must be a transaction or
// a point-in-time view.
func GetState(reader kv.Reader) (*pb.KeyState, error) {
	state := new(pb.KeyState)
	if _, err := kv.GetMessage(reader, progressKey, state); err != nil {
		return nil, err
	}
	var err error
	state.Current, err = GetCurrent(reader)
	return state, err
}

func setState(tx kv.Writer, state *pb.KeyState) error {
	if err := kv.SetMessage(tx, currentKey, state.GetCurrent()); err != nil {
		return err
	}
	return kv.SetMessage(tx, progressKey, &pb.KeyState{Version: state.GetVersion(), Attempt: state.GetAttempt(), LastEpoch: state.GetLastEpoch(), RestoredEpoch: state.GetRestoredEpoch()})
}
