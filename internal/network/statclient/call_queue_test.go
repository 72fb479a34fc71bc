package statclient

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/fedstore/fedstore/internal/base/pb"
)

const (
	diskQueueDepth     = 16
	diskReadDuration   = 4 * time.Millisecond
	diskReadsPerSecond = int(diskQueueDepth * time.Second / diskReadDuration)
	lookupTimeout      = 2 * time.Second
)

// diskCatalog reads a disk for each lookup, also if the caller leaves meanwhile.
type diskCatalog struct {
	pb.CatalogClient
	slots chan struct{}
	reads sync.WaitGroup
}

func (c *diskCatalog) Stat(ctx context.Context, _ *pb.StatRequest, _ ...grpc.CallOption) (*pb.StatResponse, error) {
	done := make(chan struct{})
	c.reads.Go(func() {
		c.slots <- struct{}{}
		time.Sleep(diskReadDuration)
		<-c.slots
		close(done)
	})
	select {
	case <-done:
		return &pb.StatResponse{}, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// runWithDisk calls test in virtual time. lookUp uses a client that opens no lookup connection.
func runWithDisk(t *testing.T, test func(t *testing.T, lookUp func() error)) {
	synctest.Test(t, func(t *testing.T) {
		catalog := &diskCatalog{slots: make(chan struct{}, diskQueueDepth)}
		client := &Client{catalog: catalog}
		client.unaryCallCount.Store(openingCallCount)
		defer catalog.reads.Wait()
		test(t, func() error {
			ctx, cancel := context.WithTimeout(t.Context(), lookupTimeout)
			defer cancel()
			_, err := client.Stat(ctx, &pb.StatRequest{})
			return err
		})
		require.Zero(t, client.localCalls.GetRunningCount())
	})
}

func TestOverloadKeepsThroughputAndEnds(t *testing.T) {
	runWithDisk(t, func(t *testing.T, lookUp func() error) {
		var callers sync.WaitGroup
		defer callers.Wait()
		var answeredCount, slowCount atomic.Int64
		// sendLookups returns the number of answers that arrived meanwhile.
		sendLookups := func(ratePerSecond, seconds int) int {
			answeredCount.Store(0)
			slowCount.Store(0)
			for range ratePerSecond * seconds {
				callers.Go(func() {
					start := time.Now()
					if lookUp() == nil {
						answeredCount.Add(1)
					}
					if time.Since(start) > diskReadDuration {
						slowCount.Add(1)
					}
				})
				time.Sleep(time.Second / time.Duration(ratePerSecond))
			}
			return int(answeredCount.Load())
		}
		sendLookups(2*diskReadsPerSecond, 4)
		require.GreaterOrEqual(t, sendLookups(2*diskReadsPerSecond, 2), 2*diskReadsPerSecond*99/100)
		sendLookups(diskReadsPerSecond/2, 4)
		require.InDelta(t, diskReadsPerSecond/2, sendLookups(diskReadsPerSecond/2, 1), diskQueueDepth)
		require.Zero(t, slowCount.Load())
	})
}

func TestNoCallerOfAClosedLoopStarves(t *testing.T) {
	runWithDisk(t, func(t *testing.T, lookUp func() error) {
		var callers sync.WaitGroup
		for range 8 * maxCallCount {
			callers.Go(func() {
				for start := time.Now(); time.Since(start) < 2*lookupTimeout && !t.Failed(); {
					assert.NoError(t, lookUp())
				}
			})
		}
		callers.Wait()
	})
}

// minorityCatalog is a core without a majority, which answers only the lookups that are not linearizable.
type minorityCatalog struct{ pb.CatalogClient }

func (minorityCatalog) Stat(ctx context.Context, request *pb.StatRequest, _ ...grpc.CallOption) (*pb.StatResponse, error) {
	if request.GetConsistency().GetLinearizable() {
		<-ctx.Done()
	}
	return &pb.StatResponse{}, ctx.Err()
}

func TestLinearizableLookupsDoNotDelayLocalOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client := &Client{catalog: minorityCatalog{}}
		client.unaryCallCount.Store(openingCallCount)
		ctx, cancel := context.WithTimeout(t.Context(), lookupTimeout)
		defer cancel()
		for range 2 * maxCallCount {
			go func() {
				_, err := client.Stat(ctx, &pb.StatRequest{Consistency: &pb.Consistency{Linearizable: true}})
				assert.Error(t, err)
			}()
		}
		synctest.Wait()
		start := time.Now()
		_, err := client.Stat(t.Context(), &pb.StatRequest{})
		require.NoError(t, err)
		require.Zero(t, time.Since(start))
	})
}
