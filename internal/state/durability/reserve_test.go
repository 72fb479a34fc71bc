package durability_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/state/durability"
	"github.com/fedstore/fedstore/internal/state/durability/durabilitytest"
)

// Two writers plan from one view, in which the two small sites have room to repair one stripe.
func TestConcurrentReservationsKeepRoomAtLegalSites(t *testing.T) {
	for logVersion, expected := range map[uint32]errcode.Code{version.Initial: errcode.OK, version.Hashed: errcode.Placement} {
		f := newFixture(t, 6, 4)
		for i, pledgeMiB := range []uint64{100, 100, 100, 100, 25, 25} {
			f.Directory.Sites[i].PledgeBytes = pledgeMiB << 20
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
