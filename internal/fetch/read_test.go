package fetch

import (
	"context"
	"fmt"
	"io"
	"math"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/format/content"
)

// blockedSources holds each request for content until released is closed, and records its name.
type blockedSources struct {
	*fakeFederation
	released chan struct{}
	names    map[string]bool
}

func (b *blockedSources) waitForRelease(name string) {
	b.mutex.Lock()
	b.names[name] = true
	b.mutex.Unlock()
	<-b.released
}

func (b *blockedSources) OpenOrigin(ctx context.Context, collection *pb.Collection, failureCount int, request *pb.ReadOriginRequest) (io.ReadCloser, error) {
	b.waitForRelease(request.GetName())
	return b.fakeFederation.OpenOrigin(ctx, collection, failureCount, request)
}

func (b *blockedSources) OpenGroup(ctx context.Context, group *pb.Group, request *pb.ReadGroupRequest) (io.ReadCloser, error) {
	b.waitForRelease(request.GetName())
	return b.fakeFederation.OpenGroup(ctx, group, request)
}

// readFile resolves path in name, and checks all its bytes.
func (f *fakeFederation) readFile(ctx context.Context, engine *Engine, name, path string, source Source) error {
	version, err := engine.Resolve(ctx, &pb.ResolveFetchRequest{Name: name, Path: []byte(path)})
	if err != nil {
		return err
	}
	size, err := engine.ReadRange(ctx, version, source, 0, math.MaxUint64, &checkingWriter{expected: f.data[path]})
	if err == nil && int(size) != len(f.data[path]) {
		return fmt.Errorf("read %d bytes of %q, expected %d", size, path, len(f.data[path]))
	}
	return err
}

func TestConcurrencyOfReadsDependsOnTheirSize(t *testing.T) {
	t.Parallel()
	const windowCount = 24
	for size, expectedCount := range map[int]int{100: 128 + windowCount, content.BlockSize: 32 + windowCount, content.BlockSize + 1: windowCount} {
		for _, source := range []Source{SourceOrigin, SourceDurable} {
			synctest.Test(t, func(t *testing.T) {
				f := &blockedSources{fakeFederation: newFakeFederation()}
				f.addFile(1, "file", size)
				f.protectEntries(t, 1<<20)
				engine := NewEngine(f, testTimeout)
				// The second pass needs the capacity that the first has returned.
				for range 2 {
					f.released, f.names = make(chan struct{}), map[string]bool{}
					var reads errgroup.Group
					for i := range 200 {
						reads.Go(func() error { return f.readFile(t.Context(), engine, fmt.Sprint(i), "file", source) })
					}
					synctest.Wait()
					actualCount := len(f.names)
					close(f.released)
					require.NoError(t, reads.Wait())
					require.Equal(t, expectedCount, actualCount, "size %d, source %d", size, source)
				}
			})
		}
	}
}
