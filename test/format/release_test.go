package format

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/state/durability/durabilitytest"
	"github.com/fedstore/fedstore/internal/state/durability/keyspace"
	"github.com/fedstore/fedstore/internal/state/durability/recovery"
)

// createReleaseLog starts from a restored backup. Its stores confirm their disks, and its sites release the restore.
func createReleaseLog(t *testing.T, state *pb.RaftAppliedState) *recordedLog {
	backup := kv.NewMemory()
	driver := durabilitytest.NewMemoryDriver(backup)
	require.NoError(t, driver.AddSites(5, 3))
	_, err := driver.SaveFiles(&pb.FileVersion{CollectionId: 1, Path: []byte("file"), Hash: make([]byte, 32), Size: 1})
	require.NoError(t, err)
	entry := kv.LogEntry{Index: state.GetIndex(), Version: version.Supported}
	require.NoError(t, recovery.PrepareRestore(backup, entry, 1))

	log := &recordedLog{
		Source: "release", Group: raftgroup.Durability,
		InitialState: encodeMessage(state), InitialPairs: listPairs(t, backup),
	}
	r := newReplica(t, log)
	appendCommand := func(command *pb.DurabilityCommand) {
		result := appendEntry(t, log, r, r.encodeNextEntry(probeCommand{Body: encodeMessage(command)})).result
		require.Nil(t, result.GetFailure())
	}
	rule := &pb.ApprovalRule{EligibleSites: []string{ownerSite, readerSite}, RequiredCount: 2, LifetimeNs: 1e15}
	for _, site := range rule.EligibleSites {
		// The first report is the return of the disks, and the second confirms them.
		for range 2 {
			table, err := keyspace.LoadSiteTable(r.machine)
			require.NoError(t, err)
			update := &pb.UpdateStoreCommand{Site: site, Store: table.GetStore(site, durabilitytest.StoreName)}
			for _, disk := range update.Store.Disks {
				disk.AttachmentId = 1
			}
			appendCommand(&pb.DurabilityCommand{Command: &pb.DurabilityCommand_UpdateStore{UpdateStore: update}})
		}
		appendCommand(&pb.DurabilityCommand{Command: &pb.DurabilityCommand_ApproveRelease{
			ApproveRelease: &pb.ApproveReleaseCommand{RestoreLogIndex: entry.Index, Site: site, Rule: rule},
		}})
	}
	return log
}
