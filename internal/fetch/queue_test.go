package fetch

import (
	"bytes"
	"context"
	"io"
	"math"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/fedstore/fedstore/internal/base/pb"
)

// slowFederation delivers all responses over one link of 1 MB/s.
type slowFederation struct {
	*fakeFederation
	link chan struct{}
}

type slowBody struct {
	io.ReadCloser
	link chan struct{}
}

func (b slowBody) Read(buffer []byte) (int, error) {
	size, err := b.ReadCloser.Read(buffer[:min(len(buffer), 4096)])
	b.link <- struct{}{}
	time.Sleep(time.Duration(size) * time.Microsecond)
	<-b.link
	return size, err
}

func (f slowFederation) OpenOrigin(
	ctx context.Context, collection *pb.Collection, failureCount int, request *pb.ReadOriginRequest,
) (io.ReadCloser, error) {
	body, err := f.fakeFederation.OpenOrigin(ctx, collection, failureCount, request)
	return slowBody{body, f.link}, err
}

func (f slowFederation) OpenGroup(
	ctx context.Context, group *pb.Group, request *pb.ReadGroupRequest,
) (io.ReadCloser, error) {
	body, err := f.fakeFederation.OpenGroup(ctx, group, request)
	return slowBody{body, f.link}, err
}

func TestQueuedReadsDoNotTimeOutBehindSlowOnes(t *testing.T) {
	t.Parallel()
	for name, source := range map[string]Source{"origin": SourceOrigin, "durable": SourceDurable} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f, expected := newFakeFederation(), newRandomData(1, 4<<20)
				f.addData(1, "file", expected)
				f.protectEntries(t, 8<<20)
				engine := NewEngine(slowFederation{f, make(chan struct{}, 1)}, 10*time.Second)
				engine.readAheadMemory = semaphore.NewWeighted(0) // Each read queues again for its second part.
				version := resolveFile(t, engine, "file")
				var reads errgroup.Group
				for range 48 {
					reads.Go(func() error {
						var output bytes.Buffer
						_, err := engine.ReadRange(t.Context(), version, source, 0, math.MaxUint64, &output)
						if err == nil && !bytes.Equal(expected, output.Bytes()) {
							t.Errorf("the %d bytes of a read differ from the file", output.Len())
						}
						return err
					})
				}
				require.NoError(t, reads.Wait())
			})
		})
	}
}
