package fetch

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
)

func runMirror(t *testing.T, f *fakeFederation, directory string) (*Counters, error) {
	counters := &Counters{}
	return counters, NewEngine(f, testTimeout).FetchDirectory(t.Context(), DirectoryRequest{
		Query: &pb.ResolveFetchRequest{Name: "data"}, OutputDirectory: directory, Mirror: true, Counters: counters,
		ReportFailure: func([]byte, error) {},
	})
}

// newRenamedListings returns listings of two pages that have one file under the first path, and under the last.
func newRenamedListings(f *fakeFederation) (withFirst, withLast []*pb.Entry) {
	first := f.addData(1, "a", []byte("renamed"))
	for i := range 150 {
		f.addFile(1, fmt.Sprintf("f%03d", i), 1)
	}
	last := f.addData(1, "z", []byte("renamed"))
	unchanged := f.entries[1:151]
	return slices.Concat([]*pb.Entry{first}, unchanged), slices.Concat(unchanged, []*pb.Entry{last})
}

// mirrorLastPath mirrors the second result of newRenamedListings, and returns the first.
func mirrorLastPath(t *testing.T) (f *fakeFederation, directory string, withFirst []*pb.Entry) {
	f, directory = newFakeFederation(), t.TempDir()
	withFirst, f.entries = newRenamedListings(f)
	_, err := runMirror(t, f, directory)
	require.NoError(t, err)
	return f, directory, withFirst
}

func TestMirrorKeepsAFileThatIsRenamedDuringItsListing(t *testing.T) {
	t.Parallel()
	f, directory, withFirst := mirrorLastPath(t)
	pageCount := 0
	f.authorize = func(call string, _ *pb.FileVersion) error {
		if call == "page" {
			if pageCount++; pageCount == 2 {
				f.entries = withFirst
			}
			f.mayMissRenames = pageCount == 2
		}
		return nil
	}
	_, err := runMirror(t, f, directory)
	require.NoError(t, err)
	require.FileExists(t, filepath.Join(directory, "a"))
	require.NoFileExists(t, filepath.Join(directory, "z"))
}

func TestMirrorOfAnEverChangingCollectionDeletesWhatEveryListingLacks(t *testing.T) {
	t.Parallel()
	f, directory := newFakeFederation(), t.TempDir()
	_, withLast := newRenamedListings(f)
	_, err := runMirror(t, f, directory)
	require.NoError(t, err)

	listingCount := 0
	f.mayMissRenames = true
	f.authorize = func(call string, _ *pb.FileVersion) error {
		if call == "resolve" {
			if listingCount++; listingCount == 2 {
				f.entries = withLast
			} else {
				f.entries = withLast[:150]
			}
		}
		return nil
	}
	_, err = runMirror(t, f, directory)
	require.NoError(t, err)
	require.NoFileExists(t, filepath.Join(directory, "a"))
	require.FileExists(t, filepath.Join(directory, "z"))
}

func TestMirrorKeepsTheFormerPathIfTheNewOneConflicts(t *testing.T) {
	t.Parallel()
	f, directory, withFirst := mirrorLastPath(t)
	require.NoError(t, os.WriteFile(filepath.Join(directory, "a"), []byte("the reader's"), 0o644))
	f.entries = withFirst
	counters, err := runMirror(t, f, directory)
	require.NoError(t, err)
	require.EqualValues(t, 1, counters.FailedCount.Load())
	require.FileExists(t, filepath.Join(directory, "z"))
}

func TestMirrorRefusesAnotherSourceWithItsName(t *testing.T) {
	t.Parallel()
	f, directory := newFakeFederation(), t.TempDir()
	f.addFile(1, "first", 1)
	f.federationID, f.version.Collection = "real", &pb.CollectionVersion{Id: 7}
	_, err := runMirror(t, f, directory)
	require.NoError(t, err)

	f.entries = []*pb.Entry{f.addFile(1, "other", 1)}
	for federationID, collectionID := range map[string]uint64{"trial": 7, "real": 8} {
		f.federationID, f.version.Collection.Id = federationID, collectionID
		_, err = runMirror(t, f, directory)
		require.Equal(t, errcode.Invalid, errcode.Get(err))
		require.FileExists(t, filepath.Join(directory, "first"))
	}
}

func TestMirrorDeletesAPathOnlyOnceItsAbsenceIsConfirmed(t *testing.T) {
	t.Parallel()
	f, directory, withFirst := mirrorLastPath(t)
	f.entries, f.unconfirmedPaths = withFirst, [][]byte{[]byte("z")}
	_, err := runMirror(t, f, directory)
	require.NoError(t, err)
	require.FileExists(t, filepath.Join(directory, "a"))
	require.FileExists(t, filepath.Join(directory, "z"))

	f.unconfirmedPaths = [][]byte{[]byte("zz")}
	_, err = runMirror(t, f, directory)
	require.NoError(t, err)
	require.NoFileExists(t, filepath.Join(directory, "z"))
}

// An expected failure: see journal/leads/archives-scans-and-mirrors.md.
func TestMirrorKeepsAFileThatIsRenamedDuringEachListing(t *testing.T) {
	t.Parallel()
	f, directory, withFirst := mirrorLastPath(t)
	withLast := f.entries
	f.mayMissRenames = true
	isFirstPage := false
	f.authorize = func(call string, _ *pb.FileVersion) error {
		switch call {
		case "resolve":
			f.entries, isFirstPage = withLast, true
		case "page":
			if !isFirstPage {
				f.entries = withFirst
			}
			isFirstPage = false
		}
		return nil
	}
	_, err := runMirror(t, f, directory)
	require.NoError(t, err)
	require.NoFileExists(t, filepath.Join(directory, "a"))
	require.NoFileExists(t, filepath.Join(directory, "z"), "the expected failure is absent; update docs/known-issues.md")
	t.Skip("expected failure: no listing has either path of the file")
}

// refusingNameFederation lists and serves a project whose name it refuses, as after a revocation during the transfers.
type refusingNameFederation struct {
	*fakeFederation
	code errcode.Code
}

func (f refusingNameFederation) GetName(context.Context, string) (*pb.NameInfo, error) {
	return nil, errcode.New(f.code, "the name is refused")
}

func TestMirrorDeletesNothingIfItsProjectEndsDuringTheTransfers(t *testing.T) {
	t.Parallel()
	f, directory := newFakeFederation(), t.TempDir()
	f.version = &pb.ListingVersion{ProjectId: 1, ItemVersion: 1}
	f.addFile(1, "first", 1)
	_, err := runMirror(t, f, directory)
	require.NoError(t, err)

	f.entries, f.version.ItemVersion = []*pb.Entry{f.addFile(1, "second", 1)}, 2
	for _, code := range []errcode.Code{errcode.Denied, errcode.NotFound, errcode.Unavailable} {
		err = NewEngine(refusingNameFederation{f, code}, testTimeout).FetchDirectory(t.Context(), DirectoryRequest{
			Query: &pb.ResolveFetchRequest{Name: "data"}, OutputDirectory: directory, Mirror: true, Counters: &Counters{},
			ReportFailure: func([]byte, error) {},
		})
		require.Equal(t, code, errcode.Get(err))
		require.FileExists(t, filepath.Join(directory, "second"))
		require.FileExists(t, filepath.Join(directory, "first"))
	}
	_, err = runMirror(t, f, directory)
	require.NoError(t, err)
	require.NoFileExists(t, filepath.Join(directory, "first"))
}
