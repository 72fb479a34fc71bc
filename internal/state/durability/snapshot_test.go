package durability_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/format/content"
	"github.com/fedstore/fedstore/internal/state/durability/contentstate"
	"github.com/fedstore/fedstore/internal/state/durability/durabilitytest"
	"github.com/fedstore/fedstore/internal/state/index"
)

const (
	modelCollectionID = 1
	modelRetention    = time.Hour
)

var modelPaths = []string{"a", "a.txt", "b", "c"}

// modelTree maps each path to its content, which is negative if it is missing.
type modelTree map[string]int

// modelProtect is a protect of the whole collection, with the steps that it has left.
type modelProtect struct {
	stageID, sessionID uint64
	tree               modelTree
	unstaged, unsaved  []string
}

// snapshotModel runs protects, prunes and sweeps in random order, with delayed duplicates of their commands.
type snapshotModel struct {
	*durabilitytest.Driver
	t        *testing.T
	state    *kv.Memory
	nowNanos int64
	logIndex uint64
	protects []*modelProtect
	// history holds the idempotent commands so far.
	history []*pb.SnapshotCommand
	// trees has the tree of each snapshot by ID. lastStageID is that of the last commit.
	trees       map[uint64]modelTree
	lastStageID uint64
	// finishSweep, if set, is the rest of a sweep that has begun.
	finishSweep func()
}

func newSnapshotModel(t *testing.T, seed uint64) *snapshotModel {
	return newVersionedModel(t, seed, version.Supported)
}

// runSnapshotVersions runs check as a subtest for each federation version that has snapshots.
func runSnapshotVersions(t *testing.T, check func(t *testing.T, federationVersion uint32)) {
	for federationVersion := version.V2; federationVersion <= version.Supported; federationVersion++ {
		t.Run(fmt.Sprint("version ", federationVersion), func(t *testing.T) { check(t, federationVersion) })
	}
}

func newVersionedModel(t *testing.T, seed uint64, federationVersion uint32) *snapshotModel {
	m := &snapshotModel{t: t, state: kv.NewMemory(), trees: map[uint64]modelTree{}}
	m.Driver = durabilitytest.NewDriver(m.state, func(command []byte) ([]byte, error) {
		m.logIndex++
		m.nowNanos += int64(time.Second)
		entry := kv.LogEntry{Index: m.logIndex, TimeNanos: m.nowNanos, Version: federationVersion, Command: command}
		return durabilitytest.Apply(m.state, entry)
	})
	m.Random = rand.New(rand.NewPCG(seed, 0))
	require.NoError(t, m.AddSites(5, 2))
	return m
}

func newModelFile(path string, number int) *pb.FileVersion {
	hash := content.Sum([]byte{byte(number)})
	return &pb.FileVersion{CollectionId: modelCollectionID, Path: []byte(path), Hash: hash[:], Size: uint64(number)}
}

func (m *snapshotModel) applyCommand(command *pb.SnapshotCommand) *pb.SnapshotResult {
	command.CollectionId = modelCollectionID
	result, err := m.Execute(&pb.DurabilityCommand{Command: &pb.DurabilityCommand_Snapshot{Snapshot: command}})
	require.NoError(m.t, err)
	return result.Snapshot
}

func (m *snapshotModel) beginProtect(tree modelTree) *modelProtect {
	request := &pb.OpenStageRequest{RequestId: fmt.Append(nil, m.nowNanos)}
	opened := m.applyCommand(&pb.SnapshotCommand{Command: &pb.SnapshotCommand_OpenStage{OpenStage: request}}).Opened
	p := &modelProtect{stageID: opened.StageId, sessionID: m.Random.Uint64() | 1, tree: tree, unstaged: slices.Clone(modelPaths)}
	for _, path := range slices.Sorted(maps.Keys(tree)) {
		if m.getCopy(path, tree[path]) == nil {
			p.unsaved = append(p.unsaved, path)
		}
	}
	return p
}

func (m *snapshotModel) getCopy(path string, number int) *pb.DurableCopy {
	file := newModelFile(path, number)
	durableCopy, err := contentstate.GetCopy(m.state, file.CollectionId, file.Path, file.Hash)
	require.NoError(m.t, err)
	return durableCopy
}

func (m *snapshotModel) stageEntry(p *modelProtect, path string) *pb.SnapshotCommand {
	var batch contentstate.EntryBatch
	var entry contentstate.TreeEntry
	if number := p.tree[path]; number != 0 {
		entry = contentstate.AppendTreeEntry(nil, index.AppendVersion(nil, newModelFile(path, max(number, -number))), number < 0)
	}
	batch.AddEntry([]byte(path), entry)
	entries := &pb.StageEntriesCommand{StageId: p.stageID, PackedEntries: batch.Packed}
	command := &pb.SnapshotCommand{Command: &pb.SnapshotCommand_StageEntries{StageEntries: entries}}
	m.applyCommand(command)
	return command
}

func (m *snapshotModel) saveFile(p *modelProtect, path string) {
	items, payloadSize := durabilitytest.NewItems(newModelFile(path, p.tree[path]))
	command, err := m.PlanReservation(m.state, p.sessionID, modelCollectionID, payloadSize)
	require.NoError(m.t, err)
	command.GetReserveStripes().Purpose = pb.SessionPurpose_SESSION_PURPOSE_SNAPSHOT
	result, err := m.Execute(command)
	require.NoError(m.t, err)
	_, err = m.Execute(durabilitytest.NewCommitCommand(result.Stripes[0], items))
	require.NoError(m.t, err)
}

// advanceProtect takes one step, and reports whether the protect has ended.
func (m *snapshotModel) advanceProtect(p *modelProtect) bool {
	switch {
	case len(p.unsaved) > 0 && (len(p.unstaged) == 0 || m.Random.IntN(2) == 0):
		if m.Random.IntN(8) > 0 {
			m.saveFile(p, p.unsaved[0])
		}
		p.unsaved = p.unsaved[1:]
	case len(p.unstaged) > 0:
		m.history, p.unstaged = append(m.history, m.stageEntry(p, p.unstaged[0])), p.unstaged[1:]
	default:
		return m.commitProtect(p)
	}
	return false
}

func (m *snapshotModel) commitProtect(p *modelProtect) bool {
	result := m.applyCommand(&pb.SnapshotCommand{Command: &pb.SnapshotCommand_CommitStage{CommitStage: p.stageID}})
	if len(result.Snapshots) > 0 {
		require.Greater(m.t, p.stageID, m.lastStageID, "an older scan has superseded a newer one")
		id := result.Snapshots[0].Id
		if earlier := m.trees[id]; earlier != nil {
			require.Equal(m.t, earlier, p.tree)
		}
		m.trees[id], m.lastStageID = p.tree, p.stageID
	}
	if result.IsAborted || len(result.Snapshots) > 0 {
		return true
	}
	// A delayed duplicate would make a missing entry pending again, which the model does not follow.
	m.history = nil
	tree, err := contentstate.NewTreeReader(m.state, modelCollectionID)
	require.NoError(m.t, err)
	pendingCount := int64(0)
	for _, path := range modelPaths {
		entry, err := tree.FindPendingEntry([]byte(path), p.stageID)
		require.NoError(m.t, err)
		if entry != nil {
			pendingCount++
			p.tree[path] = -p.tree[path]
			m.stageEntry(p, path)
		}
	}
	require.Equal(m.t, tree.State.OpenStage.PendingCount, pendingCount)
	return false
}

// beginSweep plans a sweep now, and leaves its other commands for later.
func (m *snapshotModel) beginSweep() {
	begun := m.applyCommand(&pb.SnapshotCommand{Command: &pb.SnapshotCommand_BeginSweep{BeginSweep: &pb.Empty{}}})
	sweeper, err := contentstate.NewSweeper(m.state.Clone(), modelCollectionID, begun.TimeNs)
	require.NoError(m.t, err)
	batch := &pb.SweepPathsCommand{}
	for _, path := range modelPaths {
		needsSweep, err := sweeper.NeedsSweep([]byte(path))
		require.NoError(m.t, err)
		if needsSweep {
			batch.Paths = append(batch.Paths, []byte(path))
		}
	}
	finish := &pb.FinishSweepCommand{
		BeginIndex: m.logIndex, BeginTimeNs: begun.TimeNs,
		AbortedStageIds: sweeper.State.AbortedStageIds, NextDueNs: sweeper.NextDueNanos,
	}
	m.finishSweep = func() {
		m.finishSweep = nil
		commands := []*pb.SnapshotCommand{
			{Command: &pb.SnapshotCommand_SweepPaths{SweepPaths: batch}}, {Command: &pb.SnapshotCommand_FinishSweep{FinishSweep: finish}},
		}
		for _, command := range commands {
			m.applyCommand(command)
		}
		m.history = append(m.history, commands...)
	}
}

// runMaintenance does what the leader's loops do, and reports whether a sweep was due.
func (m *snapshotModel) runMaintenance() bool {
	deletion := &pb.UpdateCopiesCommand{Action: pb.CopyAction_COPY_ACTION_DELETE, FencedSweepIndex: m.getLastSweepIndex()}
	require.NoError(m.t, contentstate.ScanExpiredCopies(m.state, m.nowNanos+1, func(file *pb.FileVersion) error {
		deletion.Files = append(deletion.Files, file)
		return nil
	}))
	_, err := m.Execute(&pb.DurabilityCommand{Command: &pb.DurabilityCommand_UpdateCopies{UpdateCopies: deletion}})
	require.NoError(m.t, err)
	if m.finishSweep != nil {
		m.finishSweep()
		return true
	}
	collectionID, err := contentstate.FindDueSweep(m.state, m.nowNanos, nil)
	require.NoError(m.t, err)
	if collectionID != 0 {
		m.beginSweep()
	}
	return collectionID != 0
}

func (m *snapshotModel) pruneSnapshots(keepCount uint32) {
	prune := &pb.PruneSnapshotsCommand{Rules: &pb.PruneRules{KeepLastCount: keepCount}, RetentionPeriodNs: int64(modelRetention)}
	m.applyCommand(&pb.SnapshotCommand{Command: &pb.SnapshotCommand_PruneSnapshots{PruneSnapshots: prune}})
}

// checkSnapshots requires that every snapshot has its tree, its counts, and a kept copy of each file.
func (m *snapshotModel) checkSnapshots() {
	snapshots, err := contentstate.ListSnapshots(m.state, modelCollectionID)
	require.NoError(m.t, err)
	tree, err := contentstate.NewTreeReader(m.state, modelCollectionID)
	require.NoError(m.t, err)
	require.True(m.t, len(m.trees) == 0 || snapshots[len(snapshots)-1].Id == uint64(len(m.trees)), "the last snapshot is gone")
	for _, snapshot := range snapshots {
		actual, counts := modelTree{}, [3]int64{}
		for _, path := range modelPaths {
			entry, _, err := tree.FindEntry([]byte(path), snapshot.StageId)
			require.NoError(m.t, err)
			file := &pb.FileVersion{}
			needsCopy, err := entry.Decode(file)
			require.NoError(m.t, err)
			if entry.IsMissing() {
				actual[path], counts[2] = -int(file.Size), counts[2]+1
			} else if needsCopy {
				actual[path], counts[0], counts[1] = int(file.Size), counts[0]+1, counts[1]+int64(file.Size)
				durableCopy := m.getCopy(path, int(file.Size))
				require.True(m.t, durableCopy != nil && durableCopy.DeleteAfterNs == 0 && contentstate.IsReferenced(tree.State, durableCopy),
					"snapshot %d needs the copy %v of %q", snapshot.Id, durableCopy, path)
			}
		}
		require.Equal(m.t, m.trees[snapshot.Id], actual, "snapshot %d", snapshot.Id)
		require.Equal(m.t, counts, [3]int64{snapshot.Counts.GetFileCount(), snapshot.Counts.GetTotalBytes(), snapshot.Counts.GetMissingCount()})
	}
}

func (m *snapshotModel) runStep() {
	switch choice := m.Random.IntN(100); {
	case len(m.protects) == 0 || choice < 3:
		tree := modelTree{}
		for _, path := range modelPaths {
			if number := m.Random.IntN(4); number > 0 {
				tree[path] = number
			}
		}
		m.protects = append(m.protects, m.beginProtect(tree))
	case choice < 75:
		i := m.Random.IntN(len(m.protects))
		if p := m.protects[i]; choice < 5 || m.advanceProtect(p) {
			require.NoError(m.t, m.EndSession(p.sessionID))
			m.protects = slices.Delete(m.protects, i, i+1)
		}
	case choice < 79:
		m.pruneSnapshots(1 + m.Random.Uint32N(3))
	case choice < 83:
		m.nowNanos += m.Random.Int64N(int64(contentstate.ResumptionPeriod))
	case choice < 88 && len(m.history) > 0:
		m.applyCommand(m.history[m.Random.IntN(len(m.history))])
	default:
		m.runMaintenance()
	}
}

func (m *snapshotModel) countKeys(prefix byte) (count int) {
	require.NoError(m.t, kv.ScanPrefix(m.state, []byte{prefix}, func(_, _ []byte) error { count++; return nil }))
	return count
}

func TestSnapshotsKeepTheirTreesAndLeaveNothingBehind(t *testing.T) {
	runSnapshotVersions(t, checkSnapshotsKeepTheirTreesAndLeaveNothingBehind)
}

func checkSnapshotsKeepTheirTreesAndLeaveNothingBehind(t *testing.T, federationVersion uint32) {
	for seed := range uint64(60) {
		m := newVersionedModel(t, seed, federationVersion)
		for range 400 {
			m.runStep()
			m.checkSnapshots()
		}
		for _, p := range m.protects {
			require.NoError(t, m.EndSession(p.sessionID))
		}
		m.pruneSnapshots(1)
		for range 3 {
			for m.nowNanos += int64(contentstate.ResumptionPeriod); m.runMaintenance(); {
			}
		}
		m.checkSnapshots()
		snapshots, err := contentstate.ListSnapshots(m.state, modelCollectionID)
		require.NoError(t, err)
		versions := map[string]bool{}
		for _, snapshot := range snapshots {
			for path, number := range m.trees[snapshot.Id] {
				if number > 0 {
					versions[fmt.Sprint(path, number)] = true
				}
			}
		}
		require.Greater(t, len(m.trees), 3, "seed %d", seed)
		require.Equal(t, len(versions), m.countKeys('c'), "copies of seed %d", seed)
		require.Equal(t, len(versions), m.countKeys('m'), "stripes of seed %d", seed)
		require.LessOrEqual(t, m.countKeys('t'), len(snapshots)*len(modelPaths), "entries of seed %d", seed)
		require.Zero(t, m.countKeys('y'), "sweeps of seed %d", seed)
	}
}

func TestInterruptedProtectResumesForSevenDays(t *testing.T) {
	runSnapshotVersions(t, checkInterruptedProtectResumesForSevenDays)
}

func checkInterruptedProtectResumesForSevenDays(t *testing.T, federationVersion uint32) {
	m := newVersionedModel(t, 1, federationVersion)
	p := m.beginProtect(modelTree{"a": 1})
	m.stageEntry(p, "a")
	m.saveFile(p, "a")
	require.NoError(t, m.EndSession(p.sessionID))
	m.beginProtect(modelTree{})
	for _, delay := range []time.Duration{contentstate.ResumptionPeriod - time.Hour, 2 * time.Hour} {
		require.False(t, contentstate.IsReferenced(nil, m.getCopy("a", 1)))
		for m.nowNanos += int64(delay); m.runMaintenance(); {
		}
	}
	require.Nil(t, m.getCopy("a", 1))
}

func TestCopyOutlivesItsLastHoldByTheRetentionPeriod(t *testing.T) {
	t.Run("pruned", func(t *testing.T) {
		runSnapshotVersions(t, func(t *testing.T, federationVersion uint32) { checkRetentionAfterHold(t, federationVersion, false) })
	})
	t.Run("released before the hold", func(t *testing.T) { checkRetentionAfterHold(t, version.Supported, true) })
}

func checkRetentionAfterHold(t *testing.T, federationVersion uint32, isReleased bool) {
	m := newVersionedModel(t, 1, federationVersion)
	changeHolds := func(command *pb.HoldCommand) {
		command.ProjectId = 2
		_, err := m.Execute(&pb.DurabilityCommand{Command: &pb.DurabilityCommand_ChangeHolds{ChangeHolds: command}})
		require.NoError(t, err)
	}
	waitForSweeps := func(delay time.Duration) {
		for m.nowNanos += int64(delay); m.runMaintenance(); {
		}
	}
	for _, tree := range []modelTree{{"a": 1}, {}} {
		p := m.beginProtect(tree)
		for _, path := range p.unsaved {
			m.saveFile(p, path)
		}
		m.stageEntry(p, "a")
		require.True(t, m.commitProtect(p))
	}
	holdDuration := 2 * modelRetention
	if isReleased {
		m.releaseCopy("a", 1)
		holdDuration = modelRetention * 3 / 4
	}
	changeHolds(&pb.HoldCommand{Command: &pb.HoldCommand_OpenAttempt{OpenAttempt: "paper"}})
	attemptID, files := m.logIndex, []*pb.FileVersion{newModelFile("a", 1)}
	changeHolds(&pb.HoldCommand{Command: &pb.HoldCommand_AddHolds{AddHolds: &pb.HoldAddition{AttemptId: attemptID, Files: files}}})
	changeHolds(&pb.HoldCommand{Command: &pb.HoldCommand_CloseAttempt{CloseAttempt: &pb.HoldAttemptEnd{AttemptId: attemptID}}})
	m.pruneSnapshots(1)
	waitForSweeps(holdDuration)
	removal := &pb.HoldRemoval{Generation: attemptID, Files: files, RetentionPeriodNs: int64(modelRetention)}
	changeHolds(&pb.HoldCommand{Command: &pb.HoldCommand_RemoveHolds{RemoveHolds: removal}})
	waitForSweeps(modelRetention / 2)
	require.NotNil(t, m.getCopy("a", 1))
	waitForSweeps(modelRetention)
	require.Nil(t, m.getCopy("a", 1))
}

func TestUnprotectAndProtectAreOrdered(t *testing.T) {
	runSnapshotVersions(t, checkUnprotectAndProtectAreOrdered)
}

func checkUnprotectAndProtectAreOrdered(t *testing.T, federationVersion uint32) {
	m := newVersionedModel(t, 1, federationVersion)
	first := m.beginProtect(modelTree{"a": 1, "b": 1})
	m.saveFile(first, "a")
	m.saveFile(first, "b")
	release := func(path string, command *pb.UpdateCopiesCommand) error {
		command.Action, command.RetentionPeriodNs = pb.CopyAction_COPY_ACTION_RELEASE, int64(modelRetention)
		command.Files = []*pb.FileVersion{newModelFile(path, 1)}
		_, err := m.Execute(&pb.DurabilityCommand{Command: &pb.DurabilityCommand_UpdateCopies{UpdateCopies: command}})
		return err
	}
	releaseIndex := m.logIndex + 1
	require.NoError(t, release("a", &pb.UpdateCopiesCommand{BegunRelease: &pb.PathRelease{}}))
	require.True(t, m.applyCommand(&pb.SnapshotCommand{Command: &pb.SnapshotCommand_CommitStage{CommitStage: first.stageID}}).IsAborted)
	// The aborted protect finishes an upload, and learns of the release.
	m.saveFile(first, "a")
	require.NotZero(t, m.getCopy("a", 1).DeleteAfterNs)
	reopening := &pb.OpenStageRequest{RequestId: []byte("again"), FirstStageId: first.stageID}
	require.Len(t, m.applyCommand(&pb.SnapshotCommand{Command: &pb.SnapshotCommand_OpenStage{OpenStage: reopening}}).Opened.ReleasedPaths, 1)
	require.NoError(t, release("b", &pb.UpdateCopiesCommand{ReleaseIndex: releaseIndex}))
	// A new protect overtakes the unprotect.
	m.stageEntry(m.beginProtect(modelTree{"a": 1}), "a")
	require.Zero(t, m.getCopy("a", 1).DeleteAfterNs)
	require.Equal(t, errcode.Conflict, errcode.Get(release("c", &pb.UpdateCopiesCommand{ReleaseIndex: releaseIndex})))
}

func TestProtectClaimsACopyThatAnInterruptedOneSavedAgain(t *testing.T) {
	runSnapshotVersions(t, checkProtectClaimsACopyThatAnInterruptedOneSavedAgain)
}

func checkProtectClaimsACopyThatAnInterruptedOneSavedAgain(t *testing.T, federationVersion uint32) {
	m := newVersionedModel(t, 1, federationVersion)
	commitTree := func(p *modelProtect) {
		m.stageEntry(p, "a")
		require.True(t, m.commitProtect(p))
	}
	first := m.beginProtect(modelTree{"a": 1})
	m.saveFile(first, "a")
	commitTree(first)
	require.NoError(t, m.EndSession(first.sessionID))
	_, err := m.Execute(&pb.DurabilityCommand{Command: &pb.DurabilityCommand_UpdateCopies{UpdateCopies: &pb.UpdateCopiesCommand{
		Action: pb.CopyAction_COPY_ACTION_RELEASE, RetentionPeriodNs: int64(modelRetention),
		Files: []*pb.FileVersion{newModelFile("a", 1)}, BegunRelease: &pb.PathRelease{},
	}}})
	require.NoError(t, err)
	for m.nowNanos += int64(2 * modelRetention); m.runMaintenance(); {
	}
	require.Nil(t, m.getCopy("a", 1))

	interrupted := m.beginProtect(modelTree{"a": 1})
	m.stageEntry(interrupted, "a")
	m.saveFile(interrupted, "a")
	commitTree(m.beginProtect(modelTree{"a": 1}))
	state, err := contentstate.GetSnapshotState(m.state, modelCollectionID)
	require.NoError(t, err)
	require.True(t, contentstate.IsKept(state, m.getCopy("a", 1)))
}

func TestKeepRulesCountOnlyCompleteSnapshots(t *testing.T) {
	var snapshots []*pb.Snapshot
	for i, text := range []string{"01-05 10", "01-31 23", "02-01 00", "02-02 09", "02-02 10", "02-03 08", "02-03 09", "02-03 10"} {
		parsed, err := time.Parse("2006-01-02 15", "2027-"+text)
		require.NoError(t, err)
		snapshots = append(snapshots, &pb.Snapshot{Id: uint64(i + 1), TimeNs: parsed.UnixNano(), Counts: &pb.TreeCounts{}})
	}
	snapshots[6].Counts.MissingCount, snapshots[7].Counts.MissingCount, snapshots[2].RetainUntilNs = 1, 1, 2
	for rules, expectedIDs := range map[*pb.PruneRules][]uint64{
		{KeepLastCount: 2}: {1, 2, 4, 7}, {KeepDailyCount: 4}: {1, 4, 7}, {KeepMonthlyCount: 2}: {1, 4, 5, 7},
	} {
		require.Equal(t, expectedIDs, selectPrunedIDs(t, snapshots, rules, version.V2), "%v", rules)
	}
	require.Equal(t, []uint64{1, 2, 4}, selectPrunedIDs(t, snapshots, &pb.PruneRules{KeepLastCount: 2}, version.V3))
	require.Equal(t, []uint64{1, 4, 7}, selectPrunedIDs(t, snapshots, &pb.PruneRules{KeepDailyCount: 4}, version.V3))
	require.Equal(t, []uint64{1, 4, 5, 7}, selectPrunedIDs(t, snapshots, &pb.PruneRules{KeepMonthlyCount: 2}, version.V3))
	_, err := contentstate.SelectPrunedSnapshots(snapshots, &pb.PruneRules{}, 1, version.V3)
	require.Equal(t, errcode.Invalid, errcode.Get(err))
}

func TestKeepRulesKeepRecentIncompleteSnapshots(t *testing.T) {
	var snapshots []*pb.Snapshot
	for day := range 6 {
		snapshots = append(snapshots, &pb.Snapshot{
			Id: uint64(day + 1), TimeNs: int64(day) * int64(24*time.Hour), Counts: &pb.TreeCounts{MissingCount: 1},
		})
	}
	snapshots[0].Counts.MissingCount = 0
	for _, rules := range []*pb.PruneRules{{KeepLastCount: 3}, {KeepDailyCount: 3}} {
		require.Equal(t, []uint64{2, 3}, selectPrunedIDs(t, snapshots, rules, version.V3), "%v", rules)
	}
}

func selectPrunedIDs(t *testing.T, snapshots []*pb.Snapshot, rules *pb.PruneRules, activeVersion uint32) (ids []uint64) {
	t.Helper()
	pruned, err := contentstate.SelectPrunedSnapshots(snapshots, rules, 1, activeVersion)
	require.NoError(t, err)
	for _, snapshot := range pruned {
		ids = append(ids, snapshot.Id)
	}
	return ids
}

func FuzzStagedEntries(f *testing.F) {
	var batch contentstate.EntryBatch
	batch.AddEntry([]byte("a"), contentstate.AppendTreeEntry(nil, index.AppendVersion(nil, newModelFile("a", 1)), false))
	batch.AddEntry([]byte("b"), nil)
	f.Add(batch.Packed)
	f.Fuzz(func(t *testing.T, packed []byte) {
		for _, federationVersion := range []uint32{version.V2, version.Supported} {
			m := newVersionedModel(t, 1, federationVersion)
			entries := &pb.StageEntriesCommand{StageId: m.beginProtect(nil).stageID, PackedEntries: packed}
			command := &pb.SnapshotCommand{CollectionId: modelCollectionID, Command: &pb.SnapshotCommand_StageEntries{StageEntries: entries}}
			if _, err := m.Execute(&pb.DurabilityCommand{Command: &pb.DurabilityCommand_Snapshot{Snapshot: command}}); err != nil {
				require.Equal(t, errcode.Invalid, errcode.Get(err))
				require.Zero(t, m.countKeys('t'))
			}
		}
	})
}
