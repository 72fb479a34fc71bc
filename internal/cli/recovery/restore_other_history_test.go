package recovery

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/network/config"
	"github.com/fedstore/fedstore/internal/network/identity"
	"github.com/fedstore/fedstore/internal/server/core/backup"
	"github.com/fedstore/fedstore/internal/server/node"
	"github.com/fedstore/fedstore/internal/state/access/membership"
	"github.com/fedstore/fedstore/internal/state/access/membership/membershiptest"
	"github.com/fedstore/fedstore/internal/state/access/sharing"
)

func TestBackupOfAnUndoneRestoreTakesALaterUnpublication(t *testing.T) {
	state, entry := kv.NewMemory(), kv.LogEntry{Index: 1000, Version: version.V3}
	members := membershiptest.NewBuilder(t, state)
	members.CreateFederation(1, &pb.Site{Name: "a", Regions: []string{"valley"}})
	members.AddUser("a", "ada")
	members.AddPublisher("a", "agent", "ada")
	applyCommand := func(command *pb.SharingCommand) {
		entry.Index, command.User, command.Name = entry.Index+1, "ada@a", "draft"
		_, err := sharing.Apply(state, entry, command)
		require.NoError(t, err)
	}
	options := &pb.CollectionOptions{AgentSite: "a", AgentName: "agent", Root: []byte("/draft")}
	applyCommand(&pb.SharingCommand{Command: &pb.SharingCommand_RegisterCollection{RegisterCollection: options}})
	undone := state.Clone()
	require.NoError(t, membership.PrepareRestore(undone, kv.LogEntry{Index: 1 << 40}, "a"))
	applyCommand(&pb.SharingCommand{Command: &pb.SharingCommand_UnpublishCollection{UnpublishCollection: &pb.Empty{}}})
	continued, err := membership.GetDirectory(state)
	require.NoError(t, err)

	r := &restoration{
		core:          stoppedCore{Runtime: &node.Runtime{Config: &config.Node{Site: "a"}, Trust: identity.NewTrust(continued)}},
		options:       restoreOptions{allowsDataLoss: true, allowsUnknownRestrictions: true},
		backupIndexes: backup.Indexes{1 << 40},
	}
	require.NoError(t, r.adaptAccess(undone, kv.LogEntry{Index: 1 << 41, Version: version.V3}))
	require.Equal(t, []string{"collection draft is unpublished"}, r.CarriedOver)
}

func TestChangeOfAnUndoneHistoryHidesNoneOfTheContinuedOne(t *testing.T) {
	continued := newAccessLog(t)
	continued.unpublishCollection()
	continued.publishCollection()
	undone := continued.restoreLog(continued.newRestoration(), 1<<40)
	undone.unpublishCollection()
	incarnation := undone.publishCollection().Incarnation
	undone.transferProject("bob@a")
	r := continued.newRestoration()
	undone.restoreLog(r, 2<<40)
	require.Empty(t, r.CarriedOver, "both histories have the first unpublication")

	continued.unpublishCollection()
	continued.transferProject("eve@a")
	for _, firstIndex := range []uint64{2 << 40, 3 << 40} {
		r = continued.newRestoration(&witness{directory: continued.getDirectory()})
		continued = undone.restoreLog(r, firstIndex)
		slices.Sort(r.CarriedOver)
		require.Equal(t, []string{"collection draft is unpublished", "study belongs to eve@a"}, slices.Compact(r.CarriedOver))
		require.Greater(t, r.collections[0].Incarnation, incarnation)
	}
	continued.publishCollection()
	r = continued.newRestoration()
	continued.restoreLog(r, 4<<40)
	require.Empty(t, r.CarriedOver)
}
