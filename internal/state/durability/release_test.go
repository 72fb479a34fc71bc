package durability_test

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/format/content"
	"github.com/fedstore/fedstore/internal/state/durability"
	"github.com/fedstore/fedstore/internal/state/durability/keyspace"
	"github.com/fedstore/fedstore/internal/state/durability/recovery"
	"github.com/fedstore/fedstore/internal/state/durability/stripestate"
)

// Each command of a fixture takes one second.
func (f *fixture) updateCopies(action pb.CopyAction, files ...*pb.FileVersion) *pb.DurabilityResult {
	return f.requireApplied(&pb.DurabilityCommand{Command: &pb.DurabilityCommand_UpdateCopies{
		UpdateCopies: &pb.UpdateCopiesCommand{Action: action, Files: files, RetentionPeriodNs: int64(3 * time.Second)},
	}})
}

func (f *fixture) listViolations() (problems []string) {
	checker := durability.Checker{Reader: f.state, ReportViolation: func(problem string) { problems = append(problems, problem) }}
	require.NoError(f.t, checker.Run())
	return problems
}

func TestStripeIsDeletedWithItsLastCopy(t *testing.T) {
	f := newFixture(t, 5, 2)
	first, second := newFile("first", 1), newFile("second", 2)
	stripe, err := f.SaveFiles(first, second)
	require.NoError(t, err)
	require.Zero(t, f.updateCopies(pb.CopyAction_COPY_ACTION_DELETE, first).AcceptedCount, "it is not released")
	deleteAfter := f.updateCopies(pb.CopyAction_COPY_ACTION_RELEASE, first).DeleteAfterNs
	require.Equal(t, deleteAfter, f.updateCopies(pb.CopyAction_COPY_ACTION_RELEASE, first).DeleteAfterNs)
	require.Zero(t, f.updateCopies(pb.CopyAction_COPY_ACTION_DELETE, first).AcceptedCount, "its time has not come")
	require.EqualValues(t, 1, f.updateCopies(pb.CopyAction_COPY_ACTION_DELETE, first, first, second).AcceptedCount)
	require.EqualValues(t, 1, f.getStripe(stripe.Id).ReferenceCount)

	for _, action := range []pb.CopyAction{pb.CopyAction_COPY_ACTION_RELEASE, pb.CopyAction_COPY_ACTION_RESTORE, pb.CopyAction_COPY_ACTION_DELETE, pb.CopyAction_COPY_ACTION_DELETE} {
		f.updateCopies(action, second)
	}
	require.NotNil(t, f.getCopy(second))
	for _, action := range []pb.CopyAction{pb.CopyAction_COPY_ACTION_RELEASE, pb.CopyAction_COPY_ACTION_DELETE, pb.CopyAction_COPY_ACTION_DELETE, pb.CopyAction_COPY_ACTION_DELETE} {
		f.updateCopies(action, second)
	}
	require.Nil(t, f.getStripe(stripe.Id))
	require.Zero(t, f.getUsedBytes())
	require.Len(t, f.listDeletions(stripe.Groups[0].Site), 2)
	require.Empty(t, f.listViolations())
}

func TestRestoreDeletesNothingThatTheLostHistoryMayHaveSaved(t *testing.T) {
	const backupIndex, firstIndex = 100, 1 << 47
	f := newFixture(t, 5, 2)
	released := newFile("released", 1)
	_, err := f.SaveFiles(released)
	require.NoError(t, err)
	f.updateCopies(pb.CopyAction_COPY_ACTION_RELEASE, released)
	f.commitExtent(newFile("partial", 2*content.BlockSize), 0, 1)
	reserved, commit := f.reserveFiles(newFile("reserved", 1))

	require.NoError(t, recovery.PrepareRestore(f.state, kv.LogEntry{Index: firstIndex, TimeNanos: 1e18}, backupIndex))
	require.Empty(t, f.listViolations())
	require.Zero(t, f.getCopy(released).DeleteAfterNs, "the lost entries may have cancelled the release")
	f.requireRejected(commit, errcode.Conflict, "ended or expired")
	for _, site := range f.Registry.Sites {
		require.Empty(t, f.listDeletions(site.Name))
	}
	next, err := f.SaveFiles(newFile("next", 1))
	require.NoError(t, err)
	require.EqualValues(t, firstIndex+1, next.Id)

	header, err := keyspace.GetHeader(f.state)
	require.NoError(t, err)
	require.True(t, stripestate.IsPreserved(header.Restores, reserved.Groups[0].Generation, false))
	require.False(t, stripestate.IsPreserved(header.Restores, backupIndex, true))
	require.True(t, stripestate.IsPreserved(header.Restores, backupIndex+1, true))
	require.False(t, stripestate.IsPreserved(header.Restores, firstIndex+1, false))
}

func TestCheckerFindsOneBadIndexEntry(t *testing.T) {
	f := newFixture(t, 5, 2)
	for index := range 12 {
		_, err := f.SaveFiles(newFile(fmt.Sprint(index), 1))
		require.NoError(t, err)
	}
	entries := map[string][]byte{}
	require.NoError(t, kv.ScanPrefix(f.state, []byte("g"), func(key, value []byte) error {
		entries[string(key)] = bytes.Clone(value)
		return nil
	}))
	require.Len(t, entries, 12*4)
	for text, value := range entries {
		key := []byte(text)
		require.NoError(t, f.state.Delete(key))
		require.Contains(t, f.listViolations()[0], "does not match group")
		require.NoError(t, f.state.Set(key, flipLastByte(value)))
		require.Contains(t, f.listViolations()[0], "does not match group")
		require.NoError(t, f.state.Set(key, value))
		require.NoError(t, f.state.Set(flipLastByte(key), value))
		require.Contains(t, f.listViolations()[0], "indexed groups")
		require.NoError(t, f.state.Delete(flipLastByte(key)))
		require.Empty(t, f.listViolations())
	}
}

func flipLastByte(data []byte) []byte {
	return append(bytes.Clone(data[:len(data)-1]), ^data[len(data)-1])
}

func TestCheckerFindsDamagedState(t *testing.T) {
	for expected, prefix := range map[string]string{"does not match group": "g", "differ from the reference counts": "c", "but the counters are": "m"} {
		f := newFixture(t, 5, 2)
		_, err := f.SaveFiles(newFile("a", 1))
		require.NoError(t, err)
		require.Empty(t, f.listViolations())
		require.NoError(t, f.state.DeleteRange([]byte(prefix), kv.GetPrefixEnd([]byte(prefix))))
		require.Contains(t, f.listViolations()[0], expected)
	}
}
