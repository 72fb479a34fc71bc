package fetch

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
)

// setProjectVersion requires f.mutex during a fetch.
func (f *fakeFederation) setProjectVersion(versions [][]*pb.Entry, versionIndex int) {
	f.version, f.entries = &pb.ListingVersion{ProjectId: 1, ItemVersion: uint64(versionIndex)}, versions[versionIndex]
}

// newProjectVersions returns listings of two pages. Each changes the first and the last file, and has
// one file of its own.
func newProjectVersions(f *fakeFederation, versionCount int) (versions [][]*pb.Entry) {
	for i := range 150 {
		f.addFile(1, fmt.Sprintf("c/f%03d", i), 1)
	}
	unchanged := f.entries
	for i := range versionCount {
		// The agent serves each version under a path of its own.
		changed := f.addFile(1, fmt.Sprint("changed", i), 100).File
		own := f.addFile(1, fmt.Sprint("c/b", i), 100)
		versions = append(versions, slices.Concat(
			[]*pb.Entry{{Path: []byte("c/a"), File: changed}, own}, unchanged,
			[]*pb.Entry{{Path: []byte("c/z"), File: changed}}))
	}
	return versions
}

func TestOvertakenFetchDeliversOneVersion(t *testing.T) {
	t.Parallel()
	for _, trigger := range []string{"page", "origin"} {
		for _, updateCount := range []int{1, maxRecheckCount, maxRecheckCount + 1} {
			t.Run(fmt.Sprint(trigger, " ", updateCount), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) { testOvertakenFetch(t, trigger, updateCount) })
			})
		}
	}
}

// testOvertakenFetch updates the project once in each pass, at the second page or during the transfer.
func testOvertakenFetch(t *testing.T, trigger string, updateCount int) {
	f, directory := newFakeFederation(), t.TempDir()
	versions, versionIndex, recheckCount, triggerCount := newProjectVersions(f, updateCount+1), 0, 0, 0
	f.setProjectVersion(versions, 0)
	if trigger == "origin" {
		// The origin has lost one file of each version that is replaced, and serves the others.
		for i := range updateCount {
			versions[i] = append(versions[i], &pb.Entry{Path: []byte("c/zz"), File: versions[i][1].File, Superseded: true})
		}
		f.setProjectVersion(versions, 0)
	}
	dueCount := map[string]int{"page": 2, "origin": 1}[trigger]
	f.authorize = func(call string, _ *pb.FileVersion) error {
		if call == trigger {
			triggerCount++
		}
		if triggerCount == dueCount && versionIndex == recheckCount && versionIndex < updateCount {
			versionIndex++
			f.setProjectVersion(versions, versionIndex)
		}
		return nil
	}
	counters := &Counters{}
	err := NewEngine(f, testTimeout).FetchDirectory(t.Context(), DirectoryRequest{
		Query: &pb.ResolveFetchRequest{Name: "study"}, OutputDirectory: directory, Counters: counters,
		ReportFailure:  func([]byte, error) {},
		ReportRecheck:  func(error) { recheckCount, triggerCount = recheckCount+1, 0 },
		ReportLeftover: func(path []byte) { t.Errorf("%s is left over", path) },
	})
	require.Equal(t, min(updateCount, maxRecheckCount), recheckCount)
	if updateCount > maxRecheckCount {
		require.Equal(t, errcode.Corrupt, errcode.Get(err))
		return
	}
	require.NoError(t, err)
	require.Zero(t, counters.FailedCount.Load())
	require.Zero(t, counters.SkippedCount.Load())
	require.EqualValues(t, len(f.entries), counters.FileCount.Load())
	written, err := os.ReadDir(filepath.Join(directory, "c"))
	require.NoError(t, err)
	require.Len(t, written, len(f.entries))
	for _, entry := range f.entries {
		actual, err := os.ReadFile(filepath.Join(directory, string(entry.Path)))
		require.NoError(t, err)
		require.Equal(t, f.data[string(entry.File.Path)], actual)
	}
}

func TestDirectoryOfACollectionWithoutItemsIsALeftover(t *testing.T) {
	t.Parallel()
	f, directory := newFakeFederation(), t.TempDir()
	f.setProjectVersion([][]*pb.Entry{{f.addFile(1, "c/a", 1)}}, 0)
	for _, name := range []string{"emptied", "analysis"} {
		require.NoError(t, os.Mkdir(filepath.Join(directory, name), 0o755))
		require.NoError(t, os.WriteFile(filepath.Join(directory, name, "a"), nil, 0o644))
	}
	var leftovers []string
	require.NoError(t, NewEngine(f, testTimeout).FetchDirectory(t.Context(), DirectoryRequest{
		Query: &pb.ResolveFetchRequest{Name: "study"}, OutputDirectory: directory, Counters: &Counters{},
		ReportFailure:  func(path []byte, err error) { t.Errorf("%s: %v", path, err) },
		ReportLeftover: func(path []byte) { leftovers = append(leftovers, string(path)) },
	}))
	require.Equal(t, []string{"emptied"}, leftovers)
	require.FileExists(t, filepath.Join(directory, "emptied", "a"))
}
