package durability_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/state/durability"
)

// restoreState restores a backup of the present state.
func (f blobFixture) restoreState() {
	backupIndex := f.entry.Index
	f.entry.Index += 1 << 40
	require.NoError(f.t, durability.PrepareRestore(f.state, f.entry, backupIndex))
}

func TestRestoreTakesRegionRulesFromALaterReplica(t *testing.T) {
	f := newBlobFixture(t)
	backup := f.state.Clone()
	require.Empty(t, f.requireStep("patients", confirmStep))
	for _, expectedCount := range []int{1, 0} {
		ruleCount, err := durability.CarryOverRegions(backup, f.entry, f.state)
		require.NoError(t, err)
		require.Equal(t, expectedCount, ruleCount)
	}
	rules, err := durability.LoadRegionRules(backup, f.loadTable(), collectionID)
	require.NoError(t, err)
	require.False(t, rules.IsLegalEverywhere(wideRegion))
	for path, expected := range map[string]string{"patients/a": narrowRegion, "public": wideRegion} {
		actual, err := rules.ResolveRegion(wideRegion, []byte(path), nil)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
}

func TestRestoreTakesTheRuleOfARegionWithEqualSites(t *testing.T) {
	later := blobFixture{newRegionFixture(t, version.V3)}
	require.Empty(t, later.requireStep("patients", confirmStep))
	f := blobFixture{newRegionFixture(t, version.V3)}
	for _, site := range f.Directory.Sites {
		if slices.Contains(site.Regions, narrowRegion) {
			site.Regions = append(site.Regions, "summit")
		}
	}
	require.NoError(t, f.SyncSites())
	for _, step := range []pb.NarrowingStep{pb.NarrowingStep_NARROWING_STEP_BEGIN, confirmStep} {
		request := &pb.NarrowRegionRequest{Step: step, Paths: [][]byte{nil}, Region: "summit"}
		commands, _, err := f.loadRules().PlanNarrowing(request, wideRegion, func(string) bool { return false })
		require.NoError(t, err)
		for _, command := range commands {
			f.requireApplied(command)
		}
	}
	_, err := durability.CarryOverRegions(f.state, f.entry, later.state)
	require.NoError(t, err)
	require.Contains(t, f.loadRules().Regions, narrowRegion)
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
		state, err := durability.GetSnapshotState(f.state, collectionID)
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
	first, err := durability.GetSnapshot(f.state, collectionID, 1)
	require.NoError(t, err)
	require.Zero(t, first.DeleteAfterNs)
	require.Equal(t, []uint64{firstIndex + 1, firstIndex + 2}, []uint64{commitSnapshot("c"), commitSnapshot("d")})
}

func TestCopiesOfATagThatARestoreDeletesArePinned(t *testing.T) {
	f, held, other := newBlobFixture(t), newFile("held", 10), newFile("other", 20)
	_, err := f.SaveFiles(held, other)
	require.NoError(t, err)
	addition := &pb.HoldAddition{AttemptId: f.entry.Index + 1, Files: []*pb.FileVersion{held}}
	for _, command := range []*pb.HoldCommand{
		{ProjectId: 7, Command: &pb.HoldCommand_OpenAttempt{OpenAttempt: "study"}},
		{ProjectId: 7, Command: &pb.HoldCommand_AddHolds{AddHolds: addition}},
	} {
		f.requireApplied(&pb.DurabilityCommand{Command: &pb.DurabilityCommand_ChangeHolds{ChangeHolds: command}})
	}
	require.NoError(t, durability.PinHeldCopies(f.state, 7))
	require.True(t, f.getCopy(held).IsPinned)
	require.False(t, f.getCopy(other).IsPinned)
}

func TestLinkedCopyIsALaterSave(t *testing.T) {
	f, file := newBlobFixture(t), newFile("a", 10)
	f.saveBlobs(wideRegion, file)
	backup := f.state.Clone()
	for _, expected := range []bool{false, true} {
		actual, err := durability.HasLaterSaves(backup, f.state)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
		require.Empty(t, f.linkFiles(renameFile(file, "b")))
	}
}
