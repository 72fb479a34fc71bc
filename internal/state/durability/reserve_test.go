package durability_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/state/durability"
	"github.com/fedstore/fedstore/internal/state/durability/durabilitytest"
)

// Two writers plan from one view, in which the two small sites have room to repair one stripe.
func TestConcurrentReservationsKeepRoomAtLegalSites(t *testing.T) {
	for logVersion, expected := range map[uint32]errcode.Code{version.V1: errcode.OK, version.V2: errcode.Placement} {
		f := newFixture(t, 6, 4)
		for i, pledgeMiB := range []uint64{100, 100, 100, 100, 25, 25} {
			f.Registry.Sites[i].PledgeBytes = pledgeMiB << 20
		}
		require.NoError(t, f.SyncSites())
		command, err := f.PlanReservation(f.state, sessionID, collectionID, 14<<20)
		require.NoError(t, err)
		f.requireApplied(proto.CloneOf(command))
		command.PublisherId = durabilitytest.PublisherID
		_, err = durability.ApplyCommands(f.state, kv.LogEntry{Index: 1000, Version: logVersion}, command)
		require.Equal(t, expected, errcode.Get(err), "version %d: %v", logVersion, err)
	}
}

func TestStripesKeepTheirChargeAcrossTheActivation(t *testing.T) {
	f := newRegionFixture(t, version.V1)
	oldFile, newerFile := newFile("old", 1000), newFile("new", 1000)
	_, err := f.SaveFiles(oldFile)
	require.NoError(t, err)
	oldBytes := f.getUsedBytes()
	require.Less(t, oldBytes, uint64(8*1000))

	f.entry.Version = version.V2
	items, payloadSize := durabilitytest.NewItems(newerFile)
	command, err := f.PlanReservation(f.state, sessionID, collectionID, payloadSize)
	require.NoError(t, err)
	command.GetReserveStripes().Stripes[0].CountsAllocatedBytes = true
	f.requireApplied(durabilitytest.NewCommitCommand(f.requireApplied(command).Stripes[0], items))
	require.Equal(t, oldBytes+8*4096, f.getUsedBytes())
	require.Empty(t, f.listViolations())

	require.NoError(t, f.EndSession(sessionID))
	for _, test := range []struct {
		file      *pb.FileVersion
		usedBytes uint64
	}{{oldFile, 8 * 4096}, {newerFile, 0}} {
		f.updateCopies(pb.CopyAction_COPY_ACTION_RELEASE, test.file)
		f.entry.TimeNanos += int64(time.Hour)
		f.updateCopies(pb.CopyAction_COPY_ACTION_DELETE, test.file)
		require.Equal(t, test.usedBytes, f.getUsedBytes())
		require.Empty(t, f.listViolations())
	}
}
