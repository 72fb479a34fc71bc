package listing

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/dev/catalogtest"
	"github.com/fedstore/fedstore/internal/server/core/catalog/view"
)

// publishTwoPages publishes the collection "data", whose second page has only the file "z".
func publishTwoPages(f *catalogtest.Fixture) (collectionID uint64) {
	id := f.RegisterCollection("data")
	files := []*pb.FileVersion{catalogtest.NewFile(id, "z", 1)}
	for i := range maxPagePathCount {
		files = append(files, catalogtest.NewFile(id, fmt.Sprintf("f%04d", i), 1))
	}
	f.PublishFiles(files...)
	return id
}

func unpublishData(f *catalogtest.Fixture) error {
	_, err := f.ConnectClients(catalogtest.Alice).UnpublishCollection(f.Ctx, &pb.ChangeNameRequest{Name: "data"})
	return err
}

func TestListingFailsOnceItsCollectionHasBeenUnpublished(t *testing.T) {
	f := catalogtest.NewFixture(t)
	publishTwoPages(f)
	r, request := &view.Request{Core: f.Core, Caller: catalogtest.Alice}, &pb.ResolveFetchRequest{Name: "data"}
	catalogtest.RequireCode(t, errcode.NotFound, resolveFetch(f.Ctx, r, request, func(*pb.FetchPage) error { return unpublishData(f) }))
	for _, startAfter := range []string{"", "\xff\xff"} {
		_, err := f.ListEntries(catalogtest.Alice, &pb.ListRequest{Name: "data", StartAfter: []byte(startAfter)})
		catalogtest.RequireCode(t, errcode.NotFound, err)
	}
	f.RequireListing(catalogtest.Alice, &pb.ListRequest{Name: "data", IncludeVersions: true})

	// request is left as it would be resumed after its first page.
	publishTwoPages(f)
	_, err := f.ResolveFetch(catalogtest.Alice, request)
	catalogtest.RequireCode(t, errcode.VersionChanged, err)
}

func TestListingDoesNotResumeInAnotherHistory(t *testing.T) {
	f := catalogtest.NewFixture(t)
	publishTwoPages(f)
	r, request := &view.Request{Core: f.Core, Caller: catalogtest.Alice}, &pb.ListRequest{Name: "data", Recursive: true}
	errBroken := errcode.New(errcode.Unavailable, "the stream broke")
	require.ErrorIs(t, listEntries(f.Ctx, r, request, func(*pb.ListPage) error { return errBroken }), errBroken)
	f.RequireListing(catalogtest.Alice, request, "z=1")
	require.NotNil(t, request.Version.Collection)
	request.Version.Collection.AccessIndex += 1 << 50
	_, err := f.ListEntries(catalogtest.Alice, request)
	catalogtest.RequireCode(t, errcode.VersionChanged, err)
}

func TestListingWaitsForTheScanThatFillsTheIndex(t *testing.T) {
	f := catalogtest.NewFixture(t)
	for _, plainCode := range []errcode.Code{errcode.OK, errcode.Unavailable} {
		id := f.RegisterCollection("data")
		requireCodes := func(plainCode, strictCode errcode.Code) {
			t.Helper()
			_, err := f.ListEntries(catalogtest.Alice, &pb.ListRequest{Name: "data"})
			catalogtest.RequireCode(t, plainCode, err)
			_, err = f.ResolveFetch(catalogtest.Alice, &pb.ResolveFetchRequest{Name: "data", RequiresScannedIndex: true})
			catalogtest.RequireCode(t, strictCode, err)
			_, err = f.ListEntries(catalogtest.AliceAgent, &pb.ListRequest{Name: "data"})
			require.NoError(t, err)
		}
		requireCodes(plainCode, errcode.Unavailable)
		for _, phase := range []pb.ScanPhase{pb.ScanPhase_SCAN_PHASE_FILLING, pb.ScanPhase_SCAN_PHASE_NONE} {
			f.PublishBatches(&pb.ChangeBatch{CollectionId: id, Files: []*pb.FileVersion{catalogtest.NewFile(id, "a", 1)}, ScanPhase: &phase})
			requireCodes(plainCode, errcode.Unavailable)
		}
		f.PublishBatches(&pb.ChangeBatch{CollectionId: id, ScanPhase: pb.ScanPhase_SCAN_PHASE_COMPLETE.Enum()})
		requireCodes(errcode.OK, errcode.OK)
		require.NoError(t, unpublishData(f))
	}
}

func TestMirrorLearnsOfADeletionDuringItsListing(t *testing.T) {
	f := catalogtest.NewFixture(t)
	id, r := publishTwoPages(f), &view.Request{Core: f.Core, Caller: catalogtest.Alice}
	for _, deletesFile := range []bool{false, true} {
		pageCount, mayMissRenames := 0, false
		request := &pb.ResolveFetchRequest{Name: "data", RequiresScannedIndex: true}
		require.NoError(t, resolveFetch(f.Ctx, r, request, func(page *pb.FetchPage) error {
			if pageCount++; pageCount == 1 {
				f.PublishFiles(catalogtest.NewFile(id, "f0000", 2))
				if deletesFile {
					f.DeleteFile(id, "z") // The last page then has no entry.
				}
			}
			mayMissRenames = page.MayMissRenames
			return nil
		}))
		require.Equal(t, deletesFile, mayMissRenames)
	}
}

// listUnconfirmedPaths returns those of a mirror's listing of path.
func listUnconfirmedPaths(t *testing.T, f *catalogtest.Fixture, path string) (paths []string, mayMissRenames bool) {
	t.Helper()
	request := &pb.ResolveFetchRequest{Name: "data", Path: []byte(path), RequiresScannedIndex: true}
	require.NoError(t, resolveFetch(f.Ctx, &view.Request{Core: f.Core, Caller: catalogtest.Alice}, request, func(page *pb.FetchPage) error {
		for _, unconfirmed := range page.UnconfirmedPaths {
			paths = append(paths, string(unconfirmed))
		}
		mayMissRenames = mayMissRenames || page.MayMissRenames
		return nil
	}))
	return paths, mayMissRenames
}

func TestMirrorLearnsTheDeletionsOfARunningScanWithinItsPath(t *testing.T) {
	f := catalogtest.NewFixture(t)
	id := publishTwoPages(f)
	requirePaths := func(path string, expected ...string) {
		t.Helper()
		paths, mayMissRenames := listUnconfirmedPaths(t, f, path)
		require.Equal(t, expected, paths)
		require.Equal(t, len(expected) > 0, mayMissRenames)
	}
	for _, batch := range []*pb.ChangeBatch{{DeletedPaths: [][]byte{[]byte("z")}}, {Files: []*pb.FileVersion{catalogtest.NewFile(id, "a", 1)}}} {
		batch.CollectionId, batch.ScanPhase = id, pb.ScanPhase_SCAN_PHASE_UPDATING.Enum()
		f.PublishBatches(batch)
		requirePaths("", "z")
		requirePaths("f0000")
	}
	f.RequireListing(catalogtest.Alice, &pb.ListRequest{Name: "data", Path: []byte("a"), RequiresScannedIndex: true}, "a=1")
	f.PublishBatches(&pb.ChangeBatch{CollectionId: id, ScanPhase: pb.ScanPhase_SCAN_PHASE_UPDATED.Enum()})
	requirePaths("")
	f.PublishBatches(&pb.ChangeBatch{CollectionId: id, DeletedPaths: [][]byte{[]byte("a")}, ScanPhase: pb.ScanPhase_SCAN_PHASE_UPDATING.Enum()})
	requirePaths("", "a")
}

func TestSkippedPathsOfARepublishStayUnconfirmedUntilTheyAreIndexed(t *testing.T) {
	f := catalogtest.NewFixture(t)
	id := f.RegisterCollection("data")
	requireAfterScan := func(phase pb.ScanPhase, indexedPath string, skipped []string, expected ...string) {
		t.Helper()
		batch := &pb.ChangeBatch{CollectionId: id, Files: []*pb.FileVersion{catalogtest.NewFile(id, indexedPath, 1)}, ScanPhase: &phase}
		for _, path := range skipped {
			batch.SkippedPaths = append(batch.SkippedPaths, []byte(path))
		}
		f.PublishBatches(batch)
		paths, _ := listUnconfirmedPaths(t, f, "")
		require.Equal(t, expected, paths)
	}
	const complete = pb.ScanPhase_SCAN_PHASE_COMPLETE
	requireAfterScan(complete, "a", []string{"raw"})
	require.NoError(t, unpublishData(f))
	f.RegisterCollection("data")
	requireAfterScan(complete, "a", []string{"live.db", "raw"}, "live.db", "raw")
	requireAfterScan(pb.ScanPhase_SCAN_PHASE_UPDATING, "live.db", nil, "raw")
	requireAfterScan(complete, "a", []string{"other", "raw/b"}, "raw/b")
	requireAfterScan(complete, "a", nil)
}
