package index

import (
	"crypto/sha256"
	"fmt"
	"maps"
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/kv/kvtest"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
)

const testPublisherID, testCollectionID, testProjectID = 7, 0xff, 9

type testShard struct {
	t        require.TestingT
	state    *kv.Memory
	logIndex uint64
}

func newTestShard(t require.TestingT) *testShard {
	shard := &testShard{t: t, state: kv.NewMemory()}
	shard.beginEpoch()
	return shard
}

func (s *testShard) dumpState() map[string]string {
	pairs := map[string]string{}
	require.NoError(s.t, kv.ScanRange(s.state, nil, nil, func(key, value []byte) error {
		pairs[string(key)] = string(value)
		return nil
	}))
	return pairs
}

// applyCommand also checks that a rejected command has not written.
func (s *testShard) applyCommand(command *pb.IndexCommand) ([]byte, error) {
	encoded, err := proto.Marshal(command)
	require.NoError(s.t, err)
	previous := &testShard{t: s.t, state: s.state.Clone()}
	s.logIndex++
	result, err := kvtest.LimitWork(Apply)(s.state, kv.LogEntry{Index: s.logIndex, Command: encoded})
	if err != nil {
		require.IsType(s.t, &errcode.Error{}, err)
		require.Equal(s.t, previous.dumpState(), s.dumpState())
	}
	return result, err
}

func (s *testShard) beginEpoch() *pb.IndexPublisherState {
	result, err := s.applyCommand(&pb.IndexCommand{Command: &pb.IndexCommand_BeginEpoch{BeginEpoch: testPublisherID}})
	require.NoError(s.t, err)
	state := &pb.IndexPublisherState{}
	require.NoError(s.t, proto.Unmarshal(result, state))
	return state
}

func (s *testShard) applyPacked(batch *pb.ChangeBatch, incarnation uint64, packed []byte) error {
	_, err := s.applyCommand(&pb.IndexCommand{Command: &pb.IndexCommand_ApplyChanges{ApplyChanges: &pb.IndexChanges{
		PublisherId: testPublisherID, Epoch: batch.Epoch, Sequence: batch.Sequence,
		CollectionId: testCollectionID, Incarnation: incarnation, PackedChanges: packed,
	}}})
	return err
}

func (s *testShard) applyBatch(batch *pb.ChangeBatch, incarnation uint64) error {
	packed, err := PackChanges(batch)
	require.NoError(s.t, err)
	return s.applyPacked(batch, incarnation, packed)
}

func (s *testShard) listEntries() []*pb.FileVersion {
	cursor, err := NewEntryCursor(s.state, testCollectionID)
	require.NoError(s.t, err)
	var files []*pb.FileVersion
	for range names.WalkSubtree(cursor, nil, nil) {
		file, err := cursor.GetFile()
		require.NoError(s.t, err)
		files = append(files, file)
	}
	require.NoError(s.t, cursor.Close())
	return files
}

func newFile(path, content string) *pb.FileVersion {
	hash := sha256.Sum256([]byte(content))
	return &pb.FileVersion{CollectionId: testCollectionID, Path: []byte(path), Hash: hash[:], Size: uint64(len(content)), Mode: 0o644}
}

func newBatch(epoch, sequence uint64, files ...*pb.FileVersion) *pb.ChangeBatch {
	return &pb.ChangeBatch{Epoch: epoch, Sequence: sequence, Files: files}
}

func requireFiles(t require.TestingT, expected, actual []*pb.FileVersion) {
	require.True(t, slices.EqualFunc(expected, actual, func(a, b *pb.FileVersion) bool { return proto.Equal(a, b) }), "expected %v, actual %v", expected, actual)
}

func TestEntriesMatchMap(t *testing.T) {
	paths := rapid.StringMatching(`[ab\n]{1,2}(/[ab]){0,2}`)
	rapid.Check(t, func(t *rapid.T) {
		shard, model := newTestShard(t), map[string]*pb.FileVersion{}
		for sequence := range rapid.Uint64Range(1, 6).Draw(t, "batchCount") {
			batch := newBatch(1, sequence+1)
			for _, path := range rapid.SliceOf(paths).Draw(t, "deleted") {
				batch.DeletedPaths = append(batch.DeletedPaths, []byte(path))
				delete(model, path)
			}
			for _, path := range rapid.SliceOf(paths).Draw(t, "changed") {
				file := newFile(path, fmt.Sprint(sequence))
				file.Type = rapid.SampledFrom([]pb.EntryType{pb.EntryType_ENTRY_TYPE_FILE, pb.EntryType_ENTRY_TYPE_SYMLINK}).Draw(t, "type")
				file.Size, file.MtimeNs = rapid.Uint64Max(math.MaxInt64).Draw(t, "size"), rapid.Int64().Draw(t, "mtime")
				file.Mode = rapid.Uint32Max(modeMask).Draw(t, "mode")
				batch.Files, model[path] = append(batch.Files, file), file
			}
			require.NoError(t, shard.applyBatch(batch, 0))
		}
		var expected []*pb.FileVersion
		for _, path := range slices.Sorted(maps.Keys(model)) {
			expected = append(expected, model[path])
		}
		requireFiles(t, expected, shard.listEntries())
		cursor, err := NewEntryCursor(shard.state, testCollectionID)
		require.NoError(t, err)
		for _, path := range rapid.SliceOf(paths).Draw(t, "lookups") {
			hash, err := cursor.FindHash([]byte(path))
			require.NoError(t, err)
			require.Equal(t, model[path].GetHash(), hash)
			file, err := GetEntry(shard.state, testCollectionID, []byte(path))
			require.NoError(t, err)
			require.True(t, proto.Equal(model[path], file))
		}
	})
}

func TestBatchesApplyInOrderAndEpochsFence(t *testing.T) {
	shard := newTestShard(t)
	first, second := newFile("a", "first"), newFile("a", "second")
	require.Equal(t, errcode.Unavailable, errcode.Get(shard.applyBatch(newBatch(1, 2, second), 0)))
	require.NoError(t, shard.applyBatch(newBatch(1, 1, first), 0))
	require.NoError(t, shard.applyBatch(newBatch(1, 2, second), 0))
	require.NoError(t, shard.applyBatch(newBatch(1, 1, first), 0))
	requireFiles(t, []*pb.FileVersion{second}, shard.listEntries())

	require.True(t, proto.Equal(&pb.IndexPublisherState{Epoch: 2, LastBatchEpoch: 1, LastBatchSequence: 2}, shard.beginEpoch()))
	require.Equal(t, errcode.Conflict, errcode.Get(shard.applyBatch(newBatch(1, 3, first), 0)))
	require.Equal(t, errcode.Conflict, errcode.Get(shard.applyBatch(newBatch(3, 1), 0)))
	require.Equal(t, errcode.Invalid, errcode.Get(shard.applyBatch(newBatch(2, 0), 0)))
	require.NoError(t, shard.applyBatch(newBatch(2, 1, first), 0))
	requireFiles(t, []*pb.FileVersion{first}, shard.listEntries())
}

func TestDelayedClearKeepsNewerEntries(t *testing.T) {
	shard := newTestShard(t)
	require.NoError(t, shard.applyBatch(newBatch(1, 1, newFile("old", "x")), 0))
	require.NoError(t, shard.applyBatch(newBatch(1, 2, newFile("new", "x")), 1))
	_, err := shard.applyCommand(&pb.IndexCommand{Command: &pb.IndexCommand_ClearCollection{ClearCollection: &pb.IndexIncarnation{PublisherId: testPublisherID, CollectionId: testCollectionID, Incarnation: 1}}})
	require.NoError(t, err)
	require.Equal(t, errcode.Conflict, errcode.Get(shard.applyBatch(newBatch(1, 3, newFile("late", "x")), 0)))
	requireFiles(t, []*pb.FileVersion{newFile("new", "x")}, shard.listEntries())
}

func TestPackChangesRefusesInvalidBatches(t *testing.T) {
	for name, change := range map[string]func(*pb.ChangeBatch){
		"path":           func(batch *pb.ChangeBatch) { batch.Files[0].Path = []byte("../a") },
		"deleted path":   func(batch *pb.ChangeBatch) { batch.DeletedPaths = [][]byte{nil} },
		"hash":           func(batch *pb.ChangeBatch) { batch.Files[0].Hash = []byte{1} },
		"setuid":         func(batch *pb.ChangeBatch) { batch.Files[0].Mode = 0o4755 },
		"type":           func(batch *pb.ChangeBatch) { batch.Files[0].Type = 3 },
		"directory size": func(batch *pb.ChangeBatch) { batch.Files[0].Type = pb.EntryType_ENTRY_TYPE_DIRECTORY },
		"count":          func(batch *pb.ChangeBatch) { batch.Files = slices.Repeat(batch.Files, MaxBatchChangeCount+1) },
	} {
		batch := newBatch(1, 1, newFile("a", "x"))
		change(batch)
		_, err := PackChanges(batch)
		require.Equal(t, errcode.Invalid, errcode.Get(err), name)
	}
}

func TestNewerFormatIsRefused(t *testing.T) {
	state, value := kv.NewMemory(), AppendVersion(nil, newFile("a", "x"))
	value[0] += 1 << (versionShift - 8)
	require.NoError(t, state.Set(append(makeKey(prefixEntry, testCollectionID), 'a'), value))
	_, err := GetEntry(state, testCollectionID, []byte("a"))
	require.ErrorContains(t, err, "format version 2")
}

func FuzzPackedChanges(f *testing.F) {
	packed, err := PackChanges(&pb.ChangeBatch{DeletedPaths: [][]byte{[]byte("a/b")}, Files: []*pb.FileVersion{newFile("a/c", "x")}})
	require.NoError(f, err)
	f.Add(packed)
	f.Add(packed[:len(packed)-1])
	f.Fuzz(func(t *testing.T, packed []byte) {
		shard := newTestShard(t)
		if shard.applyPacked(newBatch(1, 1), 0, packed) == nil {
			require.NoError(t, kv.ScanPrefix(shard.state, []byte{prefixEntry}, func(_, value []byte) error { return checkVersion(value) }))
		}
	})
}

func TestStageIsBoundedAndResumes(t *testing.T) {
	shard := newTestShard(t)
	const batchCount = 8
	for sequence := range uint64(batchCount) {
		batch := newBatch(1, sequence+1)
		for i := range MaxBatchChangeCount {
			batch.Files = append(batch.Files, newFile(fmt.Sprintf("data/%d/%d", sequence, i), "x"))
		}
		require.NoError(t, shard.applyBatch(batch, 0))
	}
	run := &pb.IndexRun{Prefix: []byte("data")}
	var itemCounts []uint64
	for isTruncated := true; isTruncated; {
		value, err := shard.applyCommand(&pb.IndexCommand{Command: &pb.IndexCommand_StageItems{StageItems: &pb.IndexStage{
			ProjectId: testProjectID, StageId: 1, CollectionId: testCollectionID, Runs: []*pb.IndexRun{run},
		}}})
		require.NoError(t, err)
		var result pb.IndexStageResult
		require.NoError(t, proto.Unmarshal(value, &result))
		itemCounts = append(itemCounts, result.Runs[0].ItemCount)
		isTruncated, run.Start = result.Runs[0].Truncated, result.Runs[0].ResumeStart
	}
	require.Len(t, itemCounts, 2)
	require.EqualValues(t, batchCount*MaxBatchChangeCount, itemCounts[0]+itemCounts[1])
}

func TestRestoreFencesPublishers(t *testing.T) {
	shard := newTestShard(t)
	require.NoError(t, shard.applyBatch(newBatch(1, 1), 0))
	require.NoError(t, PrepareRestore(shard.state, kv.LogEntry{Index: 1 << 47}))
	require.Equal(t, errcode.Conflict, errcode.Get(shard.applyBatch(newBatch(1, 9), 0)))
	require.True(t, proto.Equal(&pb.IndexPublisherState{Epoch: 1<<47 + 1, LastBatchEpoch: 1, LastBatchSequence: 1}, shard.beginEpoch()))
}
