// Package keyepoch is the part of the access state machine that orders the generation and
// resharing of the federation keys. It holds public values and encrypted deals only.
//
// At most one attempt is open, for one key. Its epoch replaces that key's current one in the entry
// that records the last participant's confirmation, so abandoning an attempt changes nothing. No key
// is removed. Which shares exist is not part of the state: see Evidence.
package keyepoch

import (
	"cmp"
	"slices"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
)

// The current epochs have their own records, so that reading them does not decode an attempt's deals.
var (
	currentKey   = []byte("kc")
	laterKeysKey = []byte("kl")
	progressKey  = []byte("kp")
)

// Keys holds the current epoch of each key, in order of key ID. It is empty until the first is generated.
type Keys []*pb.KeyEpoch

// Find returns the current epoch of the key with keyID, or nil.
func (k Keys) Find(keyID uint64) *pb.KeyEpoch {
	for _, key := range k {
		if key.GetKeyId() == keyID {
			return key
		}
	}
	return nil
}

// GetWriteKey returns the current epoch of the key for new stripes, or nil.
func (k Keys) GetWriteKey() *pb.KeyEpoch {
	if len(k) == 0 {
		return nil
	}
	return k[len(k)-1]
}

// GetNewestEpoch returns the highest current epoch, or 0.
func (k Keys) GetNewestEpoch() (epoch uint64) {
	for _, key := range k {
		epoch = max(epoch, key.GetEpoch())
	}
	return epoch
}

// ListKeys returns the keys of state.
func ListKeys(state *pb.KeyState) Keys {
	if state.GetCurrent().GetEpoch() == 0 {
		return state.GetLaterKeys()
	}
	return append(Keys{state.GetCurrent()}, state.GetLaterKeys()...)
}

// GetKeys returns the stored keys.
func GetKeys(reader kv.Reader) (Keys, error) {
	state := new(pb.KeyState)
	err := readKeys(reader, state)
	return ListKeys(state), err
}

// GetState returns the keys and the open attempt, if any. reader must be a transaction or a
// point-in-time view.
func GetState(reader kv.Reader) (*pb.KeyState, error) {
	state := new(pb.KeyState)
	if _, err := kv.GetMessage(reader, progressKey, state); err != nil {
		return nil, err
	}
	return state, readKeys(reader, state)
}

func readKeys(reader kv.Reader, state *pb.KeyState) error {
	later := new(pb.KeyState)
	if _, err := kv.GetMessage(reader, laterKeysKey, later); err != nil {
		return err
	}
	state.Current, state.LaterKeys = new(pb.KeyEpoch), later.GetLaterKeys()
	_, err := kv.GetMessage(reader, currentKey, state.Current)
	return err
}

func setState(tx kv.Writer, state *pb.KeyState) error {
	if err := kv.SetMessage(tx, currentKey, state.GetCurrent()); err != nil {
		return err
	}
	if len(state.GetLaterKeys()) > 0 {
		if err := kv.SetMessage(tx, laterKeysKey, &pb.KeyState{LaterKeys: state.GetLaterKeys()}); err != nil {
			return err
		}
	}
	return kv.SetMessage(tx, progressKey, &pb.KeyState{Version: state.GetVersion(), Attempt: state.GetAttempt(), LastEpoch: state.GetLastEpoch(), RestoredEpoch: state.GetRestoredEpoch()})
}

// activateEpoch makes epoch the current one of its key, and ends the open attempt.
func activateEpoch(state *pb.KeyState, epoch *pb.KeyEpoch) {
	state.Attempt = nil
	if epoch.GetKeyId() == 0 {
		state.Current = epoch
		return
	}
	others := slices.DeleteFunc(state.LaterKeys, func(key *pb.KeyEpoch) bool { return key.KeyId == epoch.KeyId })
	state.LaterKeys = append(others, epoch)
	slices.SortFunc(state.LaterKeys, func(a, b *pb.KeyEpoch) int { return cmp.Compare(a.KeyId, b.KeyId) })
}

// getAttemptKey returns the current epoch of the open attempt's key, or nil in a key generation.
func getAttemptKey(state *pb.KeyState) *pb.KeyEpoch {
	return ListKeys(state).Find(state.GetAttempt().GetKeyId())
}

// GetSource returns the epoch whose shares the open attempt deals, or nil in a key generation.
func GetSource(state *pb.KeyState) *pb.KeyEpoch {
	return cmp.Or(state.GetAttempt().GetSource(), getAttemptKey(state))
}
