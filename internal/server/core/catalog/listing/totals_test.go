package listing

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/dev/catalogtest"
	"github.com/fedstore/fedstore/internal/server/core/catalog/view"
	"github.com/fedstore/fedstore/internal/state/access/sharing"
)

// newProjectCounter returns the counter of a project with collectionCount empty collections, and the path of each.
func newProjectCounter(t testing.TB, collectionCount int) (_ *totalCounter, paths [][]byte) {
	resolved := &view.Resolution{Access: &sharing.Access{Project: &pb.Project{Id: 1}}}
	for i := range collectionCount {
		collection := &pb.Collection{Id: uint64(2 + i), Name: fmt.Sprintf("collection%04d", i)}
		resolved.Collections, paths = append(resolved.Collections, collection), append(paths, []byte(collection.Name))
	}
	resolved.Visibility = &sharing.Visibility{}
	request := &view.Request{Core: catalogtest.NewFixture(t).Core}
	return &totalCounter{Request: request, resolved: resolved, query: &Query{}, reportProgress: func() error { return nil }}, paths
}

func TestAbandonedCountOfSmallCollectionsEnds(t *testing.T) {
	counter, paths := newProjectCounter(t, 3)
	ctx, cancel := context.WithCancel(t.Context())
	_, err := counter.countPaths(ctx, paths)
	require.NoError(t, err)
	cancel()
	_, err = counter.countPaths(ctx, paths)
	require.ErrorIs(t, err, context.Canceled)
}

// BenchmarkTotalsOfEachCollection counts what `ls -l PROJECT:` does.
func BenchmarkTotalsOfEachCollection(b *testing.B) {
	for _, collectionCount := range []int{150, 1500} {
		b.Run(fmt.Sprint(collectionCount), func(b *testing.B) {
			counter, paths := newProjectCounter(b, collectionCount)
			b.ReportAllocs()
			for b.Loop() {
				_, err := counter.countPaths(b.Context(), paths)
				require.NoError(b, err)
			}
		})
	}
}
