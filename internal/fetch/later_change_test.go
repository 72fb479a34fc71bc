package fetch

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
)

func TestUpdateAfterTheListingIsNoticedWithoutAFailure(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f, directory := newFakeFederation(), t.TempDir()
		versions := newProjectVersions(f, 2)
		f.setProjectVersion(versions, 0)
		f.authorize = func(call string, _ *pb.FileVersion) error {
			if call == "origin" {
				f.setProjectVersion(versions, 1)
			}
			return nil
		}
		require.NoError(t, NewEngine(f, testTimeout).FetchDirectory(t.Context(), DirectoryRequest{
			Query: &pb.ResolveFetchRequest{Name: "study"}, OutputDirectory: directory, Counters: &Counters{},
			ReportFailure: func(path []byte, err error) { t.Errorf("%s: %v", path, err) },
		}))
		actual, err := os.ReadFile(filepath.Join(directory, "c/z"))
		require.NoError(t, err)
		require.Equal(t, f.data["changed1"], actual)
	})
}

func TestReadUsesACopyThatWasSavedAfterItsVersionWasResolved(t *testing.T) {
	t.Parallel()
	for _, fault := range []string{"dead", "wrong bytes"} {
		synctest.Test(t, func(t *testing.T) {
			f := newFakeFederation()
			entry := f.addFile(1, "file", 1000)
			engine := NewEngine(f, testTimeout)
			version, err := engine.Resolve(t.Context(), &pb.ResolveFetchRequest{Name: "data", Path: entry.Path})
			require.NoError(t, err)
			f.entries[0] = proto.CloneOf(entry)
			f.protectBlobs(1 << 20)
			f.wrapOrigin = originFaults[fault]
			var output bytes.Buffer
			_, err = engine.ReadRange(t.Context(), version, SourceAuto, 0, 1000, &output)
			require.NoError(t, err, fault)
			require.Equal(t, f.data["file"], output.Bytes())
		})
	}
}

func TestPatternSelectsMissingEntriesThatMayBeDirectories(t *testing.T) {
	t.Parallel()
	failure := errcode.ToFailure(errcode.New(errcode.Corrupt, "missing"))
	entries := []*pb.Entry{
		{Path: []byte("a"), Failure: failure, File: &pb.FileVersion{Type: pb.EntryType_ENTRY_TYPE_DIRECTORY, Mode: 0o700}},
		{Path: []byte("b"), Failure: failure, File: &pb.FileVersion{}},
		{Path: []byte("c"), Failure: failure, File: &pb.FileVersion{MtimeNs: 1}},
	}
	filter := Subset{MatchesPath: func(string) bool { return false }}.NewFilter()
	require.Equal(t, entries[:2], filter.selectEntries(entries))
}

func TestFilesThatLoseTheirCopiesDuringAFetchFailAlone(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFakeFederation()
		expectedPaths := []string{"a", "b", "c", "d", "e"}
		for _, path := range append(expectedPaths, "kept") {
			f.addFile(1, path, 1000)
		}
		f.protectBlobs(1 << 20)
		f.authorize = func(_ string, file *pb.FileVersion) error {
			index := slices.Index(expectedPaths, string(file.GetPath()))
			if index < 0 {
				return nil
			}
			f.entries[index] = &pb.Entry{Path: f.entries[index].Path, File: file, IsWithdrawn: true}
			return errcode.New(errcode.Denied, "%q is not shared", file.Path)
		}
		var failedPaths []string
		require.NoError(t, NewEngine(f, testTimeout).FetchDirectory(t.Context(), DirectoryRequest{
			Query: &pb.ResolveFetchRequest{Name: "data"}, OutputDirectory: t.TempDir(), Counters: &Counters{},
			Source:        SourceDurable,
			ReportFailure: func(path []byte, _ error) { failedPaths = append(failedPaths, string(path)) },
		}))
		require.ElementsMatch(t, expectedPaths, failedPaths)
	})
}
