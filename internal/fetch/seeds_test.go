package fetch

import (
	"context"
	"fmt"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/format/pack"
)

const seedDelay = 10 * time.Millisecond

// delayedSeeds authorizes each request for seeds at once, and answers it after seedDelay. The files "a"
// and "b" are in stripe 1, and "c" is in stripe 2.
type delayedSeeds struct {
	*fakeFederation
	engine   *Engine
	requests []string
}

func newDelayedSeeds(t *testing.T) *delayedSeeds {
	d := &delayedSeeds{fakeFederation: newFakeFederation()}
	for _, path := range []string{"a", "b", "c"} {
		d.addFile(1, path, 1000)
	}
	d.protectEntries(t, 2000)
	d.engine = NewEngine(d, testTimeout)
	return d
}

func (d *delayedSeeds) GetPackSeeds(ctx context.Context, epoch *pb.KeyEpoch, name string, stripeIDs []uint64) (map[uint64]pack.Seed, error) {
	seeds, err := d.fakeFederation.GetPackSeeds(ctx, epoch, name, stripeIDs)
	d.mutex.Lock()
	d.requests = append(d.requests, fmt.Sprint(name, stripeIDs))
	d.mutex.Unlock()
	select {
	case <-time.After(seedDelay):
		return seeds, err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// OpenGroup answers after the seed, because a batch would wait for it on a mutex, which stops synctest's clock.
func (d *delayedSeeds) OpenGroup(ctx context.Context, group *pb.Group, request *pb.ReadGroupRequest) (io.ReadCloser, error) {
	defer time.Sleep(3 * seedDelay)
	return d.fakeFederation.OpenGroup(ctx, group, request)
}

// startRead returns once the read waits for its seed.
func (d *delayedSeeds) startRead(ctx context.Context, name, path string) <-chan error {
	result := make(chan error, 1)
	go func() { result <- d.readFile(ctx, d.engine, name, path, SourceDurable) }()
	synctest.Wait()
	return result
}

func TestOnlyConcurrentReadsOfOneNameAndStripeShareASeedRequest(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		d, ctx := newDelayedSeeds(t), t.Context()
		for range 2 {
			d.requests = nil
			for _, result := range []<-chan error{
				d.startRead(ctx, "study", "a"), d.startRead(ctx, "study", "b"), d.startRead(ctx, "study", "c"), d.startRead(ctx, "other", "a"),
			} {
				require.NoError(t, <-result)
			}
			require.Equal(t, []string{"study[1]", "study[2]", "other[1]"}, d.requests)
		}
	})
}

func TestSharedSeedRequestBypassesNoRevocation(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		d := newDelayedSeeds(t)
		version := resolveFile(t, d.engine, "b")
		earlier := d.startRead(t.Context(), version.query.GetName(), "a")
		d.authorize = func(string, *pb.FileVersion) error { return errRevoked }
		size, err := d.engine.ReadRange(t.Context(), version, SourceDurable, 0, 1, &checkingWriter{expected: d.data["b"]})
		require.NoError(t, <-earlier)
		require.Equal(t, errcode.Denied, errcode.Get(err))
		require.Zero(t, size)
		require.Len(t, d.requests, 1)
	})
}

func TestFailureOfASeedRequestIsNotShared(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		d := newDelayedSeeds(t)
		ctx, cancel := context.WithCancel(t.Context())
		canceled, later := d.startRead(ctx, "study", "a"), d.startRead(t.Context(), "study", "b")
		cancel()
		require.ErrorIs(t, <-canceled, context.Canceled)
		require.NoError(t, <-later)

		// The first request is refused, and its reply arrives after a grant.
		d.authorize = func(string, *pb.FileVersion) error { return errRevoked }
		go func() { _, _ = d.engine.requestSeeds(t.Context(), nil, "study", []uint64{1}) }()
		synctest.Wait()
		d.authorize = nil
		seeds, err := d.engine.requestSeeds(t.Context(), nil, "study", []uint64{1})
		require.NoError(t, err)
		require.Equal(t, d.getSeed(1), seeds[1])
	})
}
