package authorization

import (
	"errors"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/dev/catalogtest"
)

func TestCachedCoverageServesOnlyItsProjectVersionAndStripe(t *testing.T) {
	f := catalogtest.NewFixture(t)
	id := f.RegisterCollection("data")
	files := []*pb.FileVersion{catalogtest.NewFile(id, "a", 1), catalogtest.NewFile(id, "b", 2), catalogtest.NewFile(id, "c", 3)}
	f.PublishFiles(files...)
	stripeIDs := []uint64{f.SaveFiles(files[:2]...), f.SaveFiles(files[2])}
	first, second := f.ShareFiles("first", "data/a", "data/b"), f.ShareFiles("second", "data/a", "data/c")
	require.Equal(t, first.Project.ItemVersion, second.Project.ItemVersion)
	for range 2 {
		require.Equal(t, stripeIDs[:1], f.GetPackSeeds(catalogtest.Bob, "first", stripeIDs...))
		require.Equal(t, stripeIDs[1:], f.GetPackSeeds(catalogtest.Bob, "second", stripeIDs...))
	}
	require.Equal(t, 4, f.Services.(interface{ getCoverages() *coverageCache }).getCoverages().results.Len())
	lines, err := f.ReadAudit(catalogtest.Alice, "first")
	require.NoError(t, err)
	require.Equal(t, 2, strings.Count(strings.Join(lines, "\n"), "bob@site01 read-keys [data/a data/b]"))

	_, err = f.AuthorizeRead(catalogtest.Carol, "second", catalogtest.Keys, nil, stripeIDs...)
	catalogtest.RequireCode(t, errcode.NotFound, err)
	_, err = f.ConnectClients(catalogtest.Alice).RevokeGrant(f.Ctx, f.NewProjectRequest("second"))
	require.NoError(t, err)
	_, err = f.AuthorizeRead(catalogtest.Bob, "second", catalogtest.Keys, nil, stripeIDs...)
	catalogtest.RequireCode(t, errcode.NotFound, err)

	_, err = f.ConnectClients(catalogtest.Alice).RemoveItems(f.Ctx, f.NewProjectRequest("first", "data/b"))
	require.NoError(t, err)
	require.Empty(t, f.GetPackSeeds(catalogtest.Bob, "first", stripeIDs...))
	f.ShareFiles("first", "data", "data/b")
	require.Equal(t, stripeIDs, f.GetPackSeeds(catalogtest.Bob, "first", stripeIDs...))
}

func TestCoverageCacheIsBoundedAndStoresNoFailure(t *testing.T) {
	var cache coverageCache
	readErr := errors.New("read error")
	failScan := func() (bool, error) { return true, readErr }
	for stripeID := range uint64(maxCachedCoverageCount + 1) {
		key, expected := coverageKey{stripeID: stripeID}, stripeID%2 == 0
		_, err := cache.getCoverage(key, failScan)
		require.ErrorIs(t, err, readErr)
		for _, scan := range []func() (bool, error){func() (bool, error) { return expected, nil }, failScan} {
			actual, err := cache.getCoverage(key, scan)
			require.NoError(t, err)
			require.Equal(t, expected, actual)
		}
	}
	require.LessOrEqual(t, cache.results.Len(), maxCachedCoverageCount)
}

// failingCursor has hash at every path, and reports err only when it is closed.
type failingCursor struct {
	hash []byte
	err  error
}

func (c failingCursor) FindHash([]byte) ([]byte, error) { return c.hash, nil }

func (c failingCursor) Close() error { return c.err }

func TestCoverageScanReportsTheCursorsReadError(t *testing.T) {
	f := catalogtest.NewFixture(t)
	file := catalogtest.NewFile(f.RegisterCollection("data"), "a", 1)
	stripeID, items := f.SaveFiles(file), failingCursor{file.Hash, errors.New("read error")}
	_, err := scanCoverage(f.Core.Replica.GetReader(raftgroup.Durability), stripeID, items)
	require.ErrorIs(t, err, items.err)
}

func (s *Service) getCoverages() *coverageCache { return &s.coverages }
