package durability_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/state/durability/contentstate"
	"github.com/fedstore/fedstore/internal/state/durability/recovery"
)

// restoreState restores a backup of the present state.
func (f blobFixture) restoreState() {
	backupIndex := f.entry.Index
	f.entry.Index += 1 << 40
	require.NoError(f.t, recovery.PrepareRestore(f.state, f.entry, backupIndex))
}

// repeatNarrowing gives path the confirmed and pending rule that a restore of release 6960906 took from a replica.
func (f blobFixture) repeatNarrowing(path string) {
	const beginStep = pb.NarrowingStep_NARROWING_STEP_BEGIN
	for _, step := range []pb.NarrowingStep{beginStep, confirmStep, beginStep} {
		narrowing := &pb.NarrowRegionCommand{
			CollectionId: collectionID, Step: step, Paths: [][]byte{[]byte(path)}, Region: narrowRegion, LastStripeId: f.entry.Index,
		}
		f.requireApplied(&pb.DurabilityCommand{Command: &pb.DurabilityCommand_NarrowRegion{NarrowRegion: narrowing}})
	}
}

func TestRegionThatMayHaveBeenWiderWaitsForPreservedFragments(t *testing.T) {
	for wasSavedBeforeBackup, expected := range map[bool]errcode.Code{true: errcode.OK, false: errcode.Unavailable} {
		f := newBlobFixture(t)
		if wasSavedBeforeBackup {
			file := newFile("a", 10)
			reservation := f.planUpload(narrowRegion, file)
			reservation.GetReserveStripes().Stripes[0].CollectionRegion = narrowRegion
			require.NoError(t, f.commitFiles(f.requireApplied(reservation).Stripes[0], file))
		}
		f.restoreState()
		request := &pb.NarrowRegionRequest{Step: confirmStep, Paths: [][]byte{nil}, Region: narrowRegion}
		for hasCommands := true; hasCommands; {
			rules, err := f.LoadRules(collectionID)
			require.NoError(t, err)
			commands, _, err := rules.PlanNarrowing(request, narrowRegion, func(string) bool { return false })
			hasCommands = len(commands) > 0
			if hasCommands {
				f.requireApplied(commands[0])
			} else {
				require.Equal(t, expected, errcode.Get(err), err)
			}
		}
	}
}

func TestRestoreKeepsPrunedSnapshotsAndSkipsLostIDs(t *testing.T) {
	f := blobFixture{newRegionFixture(t, version.V3)}
	commitSnapshot := func(path string) uint64 {
		file := newFile(path, 10)
		f.saveBlobs(wideRegion, file)
		require.Empty(t, f.stageFiles(file))
		state, err := contentstate.GetSnapshotState(f.state, collectionID)
		require.NoError(t, err)
		commit := &pb.SnapshotCommand{Command: &pb.SnapshotCommand_CommitStage{CommitStage: state.OpenStage.Id}}
		return f.applySnapshotCommand(commit).Snapshots[0].Id
	}
	require.Equal(t, []uint64{1, 2}, []uint64{commitSnapshot("a"), commitSnapshot("b")})
	prune := &pb.PruneSnapshotsCommand{RetentionPeriodNs: 1, Rules: &pb.PruneRules{KeepLastCount: 1}}
	pruned := f.applySnapshotCommand(&pb.SnapshotCommand{Command: &pb.SnapshotCommand_PruneSnapshots{PruneSnapshots: prune}})
	require.Len(t, pruned.Snapshots, 1)

	f.restoreState()
	firstIndex := f.entry.Index
	first, err := contentstate.GetSnapshot(f.state, collectionID, 1)
	require.NoError(t, err)
	require.Zero(t, first.DeleteAfterNs)
	require.Equal(t, []uint64{firstIndex + 1, firstIndex + 2}, []uint64{commitSnapshot("c"), commitSnapshot("d")})
}
