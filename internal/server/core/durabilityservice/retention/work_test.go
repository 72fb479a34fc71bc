package retention

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/copystate"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/kv/kvtest"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/consensus"
	"github.com/fedstore/fedstore/internal/format/content"
	"github.com/fedstore/fedstore/internal/state/durability/contentstate"
	"github.com/fedstore/fedstore/internal/state/durability/durabilitytest"
)

// savePrunedVersions saves versionCount snapshots in which pathCount files change, and prunes all but the last.
func savePrunedVersions(t *testing.T, pathCount, pathSize, versionCount int) (_ *fixture, files []*pb.FileVersion) {
	f := newFixture(t)
	driver := durabilitytest.NewDriver(f.replica.GetReader(raftgroup.Durability), func(command []byte) ([]byte, error) {
		result, err := f.replica.Propose(t.Context(), consensus.Proposal{Group: raftgroup.Durability, Command: command})
		require.NoError(t, err)
		return result.Value, f.replica.WaitApplied(t.Context(), raftgroup.Durability, result.Index)
	})
	var snapshots [][]*pb.FileVersion
	for number := range versionCount {
		for i := range pathCount {
			hash := content.Sum(fmt.Append(nil, number, i))
			files = append(files, &pb.FileVersion{CollectionId: f.CollectionID, Path: fmt.Appendf(nil, "%0*d", pathSize, i), Hash: hash[:], Size: 1})
		}
		snapshots = append(snapshots, files[len(files)-pathCount:])
	}
	require.NoError(t, driver.SavePrunedSnapshots(snapshots...))
	return f, files
}

// The fixture fails at an entry that exceeds kvtest.MaxApplyBytes.
func TestSweepOfManyVersionsIsSplitByWork(t *testing.T) {
	for _, test := range []struct{ pathCount, versionCount int }{{50, 30}, {1, 150}} {
		f, files := savePrunedVersions(t, test.pathCount, 8000, test.versionCount)
		firstIndex := f.replica.GetAppliedIndex(raftgroup.Durability)
		require.NoError(t, f.sweepCollection(f.GetContext(), f.CollectionID))
		require.Greater(t, f.replica.GetAppliedIndex(raftgroup.Durability)-firstIndex, uint64(3), "one entry swept all versions")
		for i, file := range files {
			durableCopy, err := contentstate.GetCopy(f.replica.GetReader(raftgroup.Durability), file.CollectionId, file.Path, file.Hash)
			require.NoError(t, err)
			require.Equal(t, i < len(files)-test.pathCount, durableCopy.DeleteAfterNs != 0, "file %d", i)
		}
	}
}

// readOnlyState adapts a reader to kvtest.Meter.
type readOnlyState struct {
	kv.Reader
	kv.Writer
}

func (s readOnlyState) Get(key []byte) ([]byte, bool, error) { return s.Reader.Get(key) }
func (s readOnlyState) NewIterator(lower, upper []byte) (kv.Iterator, error) {
	return s.Reader.NewIterator(lower, upper)
}

func TestPruneForecastReadsEachVersionOnce(t *testing.T) {
	const versionCount = 40
	f, files := savePrunedVersions(t, 1, 1, versionCount)
	meter := &kvtest.Meter{Writer: readOnlyState{Reader: f.replica.GetReader(raftgroup.Durability)}}
	forecast, err := contentstate.NewPruneForecast(meter, f.CollectionID, nil)
	require.NoError(t, err)
	pruned, keptStates, err := forecast.ListPrunedCopies(files[0].Path)
	require.NoError(t, err)
	require.NoError(t, forecast.Close())
	require.Len(t, pruned, versionCount-1)
	require.Equal(t, []copystate.State{copystate.Saved}, keptStates)
	require.Less(t, meter.KeyCount, 5*versionCount)
}
