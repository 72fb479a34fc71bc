package catalog

import (
	"errors"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
)

func TestCachedCoverageServesOnlyItsProjectVersionAndStripe(t *testing.T) {
	f := newFixture(t)
	id := f.registerCollection("data")
	files := []*pb.FileVersion{newFile(id, "a", 1), newFile(id, "b", 2), newFile(id, "c", 3)}
	f.publishFiles(files...)
	stripeIDs := []uint64{f.saveFiles(files[:2]...), f.saveFiles(files[2])}
	first, second := f.shareFiles("first", "data/a", "data/b"), f.shareFiles("second", "data/a", "data/c")
	require.Equal(t, first.Project.ItemVersion, second.Project.ItemVersion)
	for range 2 {
		require.Equal(t, stripeIDs[:1], f.getPackSeeds(bob, "first", stripeIDs...))
		require.Equal(t, stripeIDs[1:], f.getPackSeeds(bob, "second", stripeIDs...))
	}
	require.Equal(t, 4, f.server.coverages.results.Len())
	lines, err := f.readAudit(alice, "first")
	require.NoError(t, err)
	require.Equal(t, 2, strings.Count(strings.Join(lines, "\n"), "bob@site01 read-keys [data/a data/b]"))

	_, err = f.authorizeRead(carol, "second", keys, nil, stripeIDs...)
	requireCode(t, errcode.NotFound, err)
	_, err = f.connectClients(alice).RevokeGrant(f.ctx, f.newProjectRequest("second"))
	require.NoError(t, err)
	_, err = f.authorizeRead(bob, "second", keys, nil, stripeIDs...)
	requireCode(t, errcode.NotFound, err)

	_, err = f.connectClients(alice).RemoveItems(f.ctx, f.newProjectRequest("first", "data/b"))
	require.NoError(t, err)
	require.Empty(t, f.getPackSeeds(bob, "first", stripeIDs...))
	f.shareFiles("first", "data", "data/b")
	require.Equal(t, stripeIDs, f.getPackSeeds(bob, "first", stripeIDs...))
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
func (c failingCursor) Close() error                    { return c.err }

func TestCoverageScanReportsTheCursorsReadError(t *testing.T) {
	f := newFixture(t)
	file := newFile(f.registerCollection("data"), "a", 1)
	stripeID, items := f.saveFiles(file), failingCursor{file.Hash, errors.New("read error")}
	_, err := scanCoverage(f.server.replica.GetReader(raftgroup.Durability), stripeID, items)
	require.ErrorIs(t, err, items.err)
}
