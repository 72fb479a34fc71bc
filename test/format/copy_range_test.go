package format

import (
	"crypto/sha256"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/format/blob"
	"github.com/fedstore/fedstore/internal/format/keytable"
	"github.com/fedstore/fedstore/internal/state/durability/contentstate"
	"github.com/fedstore/fedstore/internal/state/durability/durabilitytest"
	"github.com/fedstore/fedstore/internal/state/durability/stripestate"
)

// createCopyRangeLog records a stripe with a key table, and the release and deletion of its copies by ranges.
func createCopyRangeLog(t *testing.T, state *pb.RaftAppliedState) *recordedLog {
	log := &recordedLog{Source: "copy-range", Group: raftgroup.Durability, InitialState: encodeMessage(state)}
	r := newReplica(t, log)
	driver := durabilitytest.NewDriver(r.machine, func(command []byte) ([]byte, error) {
		result := appendEntry(t, log, r, r.encodeNextEntry(probeCommand{Body: command, Delay: time.Second})).result
		return result.GetValue(), errcode.FromFailure(result.GetFailure())
	})
	require.NoError(t, driver.AddSites(6, 4))
	var files []*pb.FileVersion
	var items []*pb.PackItem
	var recordBytes uint64
	for i := range keytable.MinEntryCount {
		path := fmt.Appendf(nil, "%02d", i)
		files = append(files, &pb.FileVersion{CollectionId: 1, Path: path, Hash: new(sha256.Sum256(path))[:], Size: 1})
		items = append(items, durabilitytest.NewBlobItem(files[i], 0))
		items[i].Extent.Offset = recordBytes
		recordBytes += uint64(items[i].Record.Size)
	}
	reservation, err := driver.PlanReservation(r.machine, 1, 1, recordBytes+uint64(keytable.GetSize(len(items))))
	require.NoError(t, err)
	reservation.GetReserveStripes().Stripes[0].FormatVersion = blob.FormatVersion
	reserved, err := driver.Execute(reservation)
	require.NoError(t, err)
	_, err = driver.Execute(durabilitytest.NewCommitCommand(reserved.Stripes[0], items))
	require.NoError(t, err)
	stripe, err := stripestate.GetStripe(r.machine, reserved.Stripes[0].Id)
	require.NoError(t, err)
	require.Equal(t, recordBytes, keytable.GetOffset(stripe))

	for _, action := range []pb.CopyAction{pb.CopyAction_COPY_ACTION_RELEASE, pb.CopyAction_COPY_ACTION_DELETE} {
		update, err := contentstate.ConvertToRange(r.machine, &pb.UpdateCopiesCommand{Action: action, Files: files, RetentionPeriodNs: 1})
		require.NoError(t, err)
		command := &pb.DurabilityCommand{Command: &pb.DurabilityCommand_UpdateCopies{UpdateCopies: update}}
		// The second deletion finds other copies than it names.
		for attemptIndex := range 2 {
			result, err := driver.Execute(command)
			require.NoError(t, err)
			require.Equal(t, action == pb.CopyAction_COPY_ACTION_DELETE && attemptIndex == 1, result.IsRangeOutdated)
		}
	}
	return log
}
