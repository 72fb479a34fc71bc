package sharing

import (
	"bytes"
	"encoding/binary"

	"github.com/fedstore/fedstore/internal/base/kv"
)

// HasUncommittedChange reports whether source has changed a name of both states in a way that committed, a later state
// of the same history, lacks. CarryOver can take such a change for a committed one with the same version.
func HasUncommittedChange(source, committed kv.Reader) (hasChange bool, _ error) {
	prefix := makeKey(tableHistory)
	var sharedID uint64
	err := kv.ScanPrefix(source, prefix, func(key, value []byte) error {
		id := binary.BigEndian.Uint64(key[len(prefix):])
		committedValue, _, err := committed.Get(key)
		isCommitted := bytes.Equal(value, committedValue)
		if isCommitted && bytes.Equal(key, makeKey(tableHistory, id, id)) {
			sharedID = id // The creation is the first record of a name.
		}
		hasChange = hasChange || id == sharedID && !isCommitted
		return err
	})
	return hasChange, err
}
