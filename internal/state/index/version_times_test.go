package index

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
)

func TestEachContentOfAPathHasALaterSecond(t *testing.T) {
	state, random := kv.NewMemory(), rand.New(rand.NewPCG(1, 0))
	_, err := beginEpoch(state, testPublisherID)
	require.NoError(t, err)
	var previous *pb.FileVersion
	mtime, previousSeconds := time.Unix(-20, 0), int64(-100)
	for sequence := range uint64(300) {
		mtime = mtime.Add([]time.Duration{0, 0, time.Second / 3, 9 * time.Second, -5 * time.Second}[random.IntN(5)])
		file := newFile("a", fmt.Sprint(random.IntN(3)))
		file.MtimeNs = mtime.UnixNano()
		packed, err := PackChanges(newBatch(1, sequence+1, file))
		require.NoError(t, err)
		changes := &pb.IndexChanges{PublisherId: testPublisherID, Epoch: 1, Sequence: sequence + 1, CollectionId: 1, PackedChanges: packed}
		require.NoError(t, applyChanges(state, kv.LogEntry{Index: sequence + 1, Version: version.V5}, changes))

		cursor, err := NewVersionTimeCursor(state, 1)
		require.NoError(t, err)
		delaySeconds, err := cursor.FindDelay(file.Path, file)
		require.NoError(t, err)
		require.NoError(t, cursor.Close())
		expected := max(mtime.Unix(), previousSeconds+1)
		if string(previous.GetHash()) == string(file.Hash) {
			expected = max(mtime.Unix(), previousSeconds)
		}
		require.Equal(t, expected, mtime.Unix()+delaySeconds, "change %d", sequence)
		previous, previousSeconds = file, expected
	}
}

// listReplacementDelays adds and deletes five versions of one path, with one mtime.
func listReplacementDelays(t *testing.T, archivedChangeIndexes []uint32) (delays []int64) {
	state, sequence := kv.NewMemory(), uint64(0)
	_, err := beginEpoch(state, testPublisherID)
	require.NoError(t, err)
	applyBatch := func(batch *pb.ChangeBatch) {
		packed, err := PackChanges(batch)
		require.NoError(t, err)
		sequence++
		require.NoError(t, applyChanges(state, kv.LogEntry{Index: sequence, Version: version.V5}, &pb.IndexChanges{
			PublisherId: testPublisherID, Epoch: 1, Sequence: sequence, CollectionId: 1, PackedChanges: packed, ArchivedChangeIndexes: archivedChangeIndexes,
		}))
	}
	for _, content := range []string{"old", "old", "new", "new", "old"} {
		file := newFile("a", content)
		applyBatch(&pb.ChangeBatch{Files: []*pb.FileVersion{file}})
		applyBatch(&pb.ChangeBatch{DeletedPaths: [][]byte{file.Path}})
		cursor, err := NewVersionTimeCursor(state, 1)
		require.NoError(t, err)
		delaySeconds, err := cursor.FindDelay(file.Path, file)
		require.NoError(t, err)
		require.NoError(t, cursor.Close())
		delays = append(delays, delaySeconds)
	}
	return delays
}

func TestReplacementOfADeletedArchivedFileHasALaterSecond(t *testing.T) {
	require.Equal(t, []int64{0, 0, 1, 1, 2}, listReplacementDelays(t, []uint32{0}))
}

func TestReplacementOfADeletedFileHasALaterSecond(t *testing.T) {
	require.Equal(t, []int64{0, 0, 1, 1, 2}, listReplacementDelays(t, nil))
}

// versionTimeFixture is a shard with one collection.
type versionTimeFixture struct {
	t                     *testing.T
	state                 kv.Writer
	sequence, incarnation uint64
	archivedChangeIndexes []uint32
}

func newVersionTimeFixture(t *testing.T) *versionTimeFixture {
	f := &versionTimeFixture{t: t, state: kv.NewMemory()}
	_, err := beginEpoch(f.state, testPublisherID)
	require.NoError(t, err)
	return f
}

func (f *versionTimeFixture) applyBatch(batch *pb.ChangeBatch) {
	packed, err := PackChanges(batch)
	require.NoError(f.t, err)
	f.sequence++
	require.NoError(f.t, applyChanges(f.state, kv.LogEntry{Index: f.sequence, Version: version.V5}, &pb.IndexChanges{
		PublisherId: testPublisherID, Epoch: 1, Sequence: f.sequence, CollectionId: 1, Incarnation: f.incarnation, PackedChanges: packed,
		ArchivedChangeIndexes: f.archivedChangeIndexes,
	}))
}

// publishFile returns the delay of file's version time.
func (f *versionTimeFixture) publishFile(file *pb.FileVersion) int64 {
	f.applyBatch(&pb.ChangeBatch{Files: []*pb.FileVersion{file}})
	return f.findDelay(file)
}

func (f *versionTimeFixture) findDelay(file *pb.FileVersion) int64 {
	cursor, err := NewVersionTimeCursor(f.state, 1)
	require.NoError(f.t, err)
	delaySeconds, err := cursor.FindDelay(file.Path, file)
	require.NoError(f.t, err)
	require.NoError(f.t, cursor.Close())
	return delaySeconds
}

func TestVersionTimesOutliveDeletionsLinksAndUnpublications(t *testing.T) {
	f, random := newVersionTimeFixture(t), rand.New(rand.NewPCG(1, 0))
	previousHashes, previousSeconds := map[string]string{}, map[string]int64{}
	for step := range int64(2000) {
		path := fmt.Sprint(random.IntN(3))
		file := newFile(path, fmt.Sprint(random.IntN(3)))
		switch random.IntN(6) {
		case 0:
			f.applyBatch(&pb.ChangeBatch{DeletedPaths: [][]byte{file.Path}})
		case 1:
			file.Type = pb.EntryType_ENTRY_TYPE_SYMLINK
			f.applyBatch(&pb.ChangeBatch{Files: []*pb.FileVersion{file}})
		case 2:
			f.incarnation++
			f.applyBatch(&pb.ChangeBatch{})
		default:
			mtimeSeconds := step/4 + random.Int64N(8)
			file.MtimeNs = mtimeSeconds * int64(time.Second)
			expected := max(mtimeSeconds, previousSeconds[path])
			if hash, isKnown := previousHashes[path]; isKnown && hash != string(file.Hash) {
				expected = max(mtimeSeconds, previousSeconds[path]+1)
			}
			require.Equal(t, expected, mtimeSeconds+f.publishFile(file), "step %d", step)
			previousHashes[path], previousSeconds[path] = string(file.Hash), expected
		}
	}
}

func TestReplacementAfterManyDeletionsHasALaterSecond(t *testing.T) {
	f, pathCount := newVersionTimeFixture(t), 0
	deleteGeneration := func() {
		for range deletionGenerationSize / MaxBatchChangeCount {
			additions, deletions := &pb.ChangeBatch{}, &pb.ChangeBatch{}
			for range MaxBatchChangeCount {
				file := newFile(fmt.Sprintf("%06d", pathCount), "old")
				additions.Files, deletions.DeletedPaths = append(additions.Files, file), append(deletions.DeletedPaths, file.Path)
				pathCount++
			}
			f.applyBatch(additions)
			f.applyBatch(deletions)
		}
	}
	deleteGeneration()
	deleteGeneration()
	require.EqualValues(t, 1, f.publishFile(newFile("000000", "new")))
	deleteGeneration()
	require.EqualValues(t, 1, f.publishFile(newFile("065536", "new")))
	recordCount := 0
	require.NoError(t, kv.ScanPrefix(f.state, makeKey(prefixDeletedFile), func(_, _ []byte) error {
		recordCount++
		return nil
	}))
	require.Equal(t, 2*deletionGenerationSize, recordCount)

	require.Zero(t, f.publishFile(newFile("000001", "new")), "the expected failure is absent; update the known issues")
	t.Skip("expected failure: a shard keeps only the latest deletions of a collection")
}

func TestArchivedFileThatIsListedAgainHasALaterSecond(t *testing.T) {
	f, archived := newVersionTimeFixture(t), newFile("a", "old")
	require.Zero(t, f.publishFile(archived))
	require.EqualValues(t, 1, f.publishFile(newFile("a", "new")))
	f.archivedChangeIndexes = []uint32{0}
	f.applyBatch(&pb.ChangeBatch{DeletedPaths: [][]byte{archived.Path}})

	require.Zero(t, f.findDelay(archived), "the expected failure is absent; update the known issues")
	t.Skip("expected failure: the deletion of the replacement adds no record for the archived hash, whose delay should be 2 s")
}
