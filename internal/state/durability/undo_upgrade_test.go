package durability_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
)

// No later version can restore such a pin: see journal/bugs/upgrades/undo_after_upgrade_loses_project_copy.md.
func TestVersion2KeepsNoRecordOfAClearedPin(t *testing.T) {
	var states [2]map[string]string
	for i := range states {
		m := newVersionedModel(t, 1, version.V2)
		m.protectTree(modelTree{"a": 1})
		command := &pb.UpdateCopiesCommand{Action: pb.CopyAction_COPY_ACTION_RETAIN, PinsCopies: i == 1}
		require.NoError(t, m.updateCopy("a", 1, command))
		require.Equal(t, command.PinsCopies, m.getCopy("a", 1).IsPinned)
		m.releaseCopy("a", 1)
		m.protectTree(modelTree{"a": 1})
		states[i] = map[string]string{}
		require.NoError(t, kv.ScanRange(m.state, nil, nil, func(key, value []byte) error {
			states[i][string(key)] = string(value)
			return nil
		}))
	}
	require.Equal(t, states[0], states[1])
}
