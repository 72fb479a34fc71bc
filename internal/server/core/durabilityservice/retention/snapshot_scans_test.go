package retention

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/consensus"
	"github.com/fedstore/fedstore/internal/state/access/sharing"
	"github.com/fedstore/fedstore/internal/state/durability/contentstate"
	"github.com/fedstore/fedstore/internal/state/durability/durabilitytest"
	"github.com/fedstore/fedstore/internal/state/index"
	"github.com/fedstore/fedstore/internal/state/placement"
)

// missingFixture has three incomplete snapshots. The file is absent from the first, saved in the second and missing in the third.
type missingFixture struct {
	*fixture
	driver *durabilitytest.Driver
	file   *pb.FileVersion
	stripe *pb.Stripe
}

func newMissingFixture(t *testing.T) *missingFixture {
	f := &missingFixture{fixture: newFixture(t)}
	f.file = &pb.FileVersion{CollectionId: f.CollectionID, Path: []byte("file"), Hash: bytes.Repeat([]byte{1}, 32), Size: 1}
	f.driver = durabilitytest.NewDriver(f.replica.GetReader(raftgroup.Durability), func(command []byte) ([]byte, error) {
		result, err := f.replica.Propose(f.GetContext(), consensus.Proposal{Group: raftgroup.Durability, Command: command})
		require.NoError(t, err)
		return result.Value, f.replica.WaitApplied(f.GetContext(), raftgroup.Durability, result.Index)
	})
	item := durabilitytest.NewBlobItem(f.file, 0)
	var err error
	f.stripe, err = f.driver.ReserveRecords(1, pb.SessionPurpose_SESSION_PURPOSE_SNAPSHOT, "", item)
	require.NoError(t, err)
	_, err = f.driver.Execute(durabilitytest.NewCommitCommand(f.stripe, []*pb.PackItem{item}))
	require.NoError(t, err)
	for i, path := range []string{"unreadable", "file", "file"} {
		opening := &pb.SnapshotCommand_OpenStage{OpenStage: &pb.OpenStageRequest{RequestId: []byte{byte(i)}}}
		var batch contentstate.EntryBatch
		batch.AddEntry([]byte(path), contentstate.AppendTreeEntry(nil, index.AppendVersion(nil, f.file), i != 1))
		entries := &pb.StageEntriesCommand{StageId: f.applyCommand(&pb.SnapshotCommand{Command: opening}).Opened.StageId, PackedEntries: batch.Packed}
		f.applyCommand(&pb.SnapshotCommand{Command: &pb.SnapshotCommand_StageEntries{StageEntries: entries}})
		f.applyCommand(&pb.SnapshotCommand{Command: &pb.SnapshotCommand_CommitStage{CommitStage: entries.StageId}})
	}
	return f
}

func (f *missingFixture) applyCommand(command *pb.SnapshotCommand) *pb.SnapshotResult {
	result, err := f.driver.ChangeSnapshots(f.CollectionID, command)
	require.NoError(f.T, err)
	return result
}

func (f *missingFixture) listSnapshots() []*pb.Snapshot {
	snapshots, err := contentstate.ListSnapshots(f.replica.GetReader(raftgroup.Durability), f.CollectionID)
	require.NoError(f.T, err)
	return snapshots
}

func (f *missingFixture) reportDamage(stripe *pb.Stripe, groupIndex int) {
	group := stripe.Groups[groupIndex]
	_, err := f.driver.Execute(&pb.DurabilityCommand{Command: &pb.DurabilityCommand_ReportDamage{ReportDamage: &pb.ReportDamageCommand{
		Site: group.Site, Store: group.Store,
		Groups: []*pb.DamagedGroup{{StripeId: stripe.Id, GroupIndex: uint32(groupIndex), Generation: group.Generation}},
	}}})
	require.NoError(f.T, err)
}

func ignoreProgress() error { return nil }

func TestPruneKeepsTheLastCopyOfAMissingFile(t *testing.T) {
	f := newMissingFixture(t)
	keptIDs, err := f.listFallbackSnapshots(f.CollectionID, ignoreProgress)
	require.NoError(t, err)
	prune := &pb.PruneSnapshotsCommand{Rules: &pb.PruneRules{KeepLastCount: 1, KeptSnapshotIds: keptIDs}, RetentionPeriodNs: int64(time.Hour)}
	pruned := f.applyCommand(&pb.SnapshotCommand{Command: &pb.SnapshotCommand_PruneSnapshots{PruneSnapshots: prune}}).Snapshots
	require.Len(t, pruned, 1)
	require.EqualValues(t, 1, pruned[0].Id)
}

// Federation version 4 prunes that snapshot.
func TestIndexEntryOfAMissingFileIsNoOriginal(t *testing.T) {
	f := newMissingFixture(t)
	collection, err := sharing.GetCollection(f.replica.GetReader(raftgroup.Access), f.CollectionID)
	require.NoError(t, err)
	counter := &effectCounter{Service: f.Service, collection: collection, pruned: f.listSnapshots()[:2]}
	paths, _, _, err := counter.listPrunedPaths(nil)
	require.NoError(t, err)
	require.Len(t, paths, 1)
	require.True(t, paths[0].isMissing)
}

func TestSnapshotCountsItsLostFiles(t *testing.T) {
	f := newMissingFixture(t)
	for groupIndex := range placement.ParityGroupCount + 1 {
		counts, err := f.countLostFiles(f.CollectionID, f.listSnapshots(), ignoreProgress)
		require.NoError(t, err)
		require.Empty(t, counts)
		f.reportDamage(f.stripe, groupIndex)
	}
	counts, err := f.countLostFiles(f.CollectionID, f.listSnapshots(), ignoreProgress)
	require.NoError(t, err)
	require.Equal(t, map[uint64]uint64{2: 1}, counts)
}
