package durability_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/state/durability/durabilitytest"
	"github.com/fedstore/fedstore/internal/state/durability/recovery"
)

func TestNothingExpiresAfterARestoreUntilTheHoldsAreComplete(t *testing.T) {
	f, file := newFixture(t, 5, 2), newFile("released", 1)
	_, err := f.SaveFiles(file)
	require.NoError(t, err)
	f.updateCopies(pb.CopyAction_COPY_ACTION_RELEASE, file)
	entry := kv.LogEntry{Index: 1 << 47, TimeNanos: 1e18, Version: version.V2}
	require.NoError(t, recovery.PrepareRestore(f.state, entry, 100))
	f.Propose = func(command []byte) ([]byte, error) {
		entry.Index, entry.TimeNanos, entry.Command = entry.Index+1, entry.TimeNanos+1e9, command
		return durabilitytest.Apply(f.state, entry)
	}

	f.updateCopies(pb.CopyAction_COPY_ACTION_RELEASE, file) // The restore has cancelled the first release.
	f.updateCopies(pb.CopyAction_COPY_ACTION_DELETE, file)
	require.NotNil(t, f.getCopy(file))
	confirmation := &pb.HoldCommand{Command: &pb.HoldCommand_ConfirmComplete{ConfirmComplete: &pb.Empty{}}}
	f.requireApplied(&pb.DurabilityCommand{Command: &pb.DurabilityCommand_ChangeHolds{ChangeHolds: confirmation}})
	f.updateCopies(pb.CopyAction_COPY_ACTION_DELETE, file)
	require.Nil(t, f.getCopy(file))
}
