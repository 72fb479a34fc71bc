package rebuild

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/network/storeclient"
)

func TestPreparationsShareTheNextRequest(t *testing.T) {
	for _, test := range []struct {
		firstError                      error
		expectedSizes, expectedRefusals []int
	}{
		{nil, []int{1, storeclient.MaxPreparedCount, 2}, []int{2, storeclient.MaxPreparedCount + 2}},
		// A silent owner costs one timeout, not one for each request.
		{context.DeadlineExceeded, []int{1}, nil},
	} {
		synctest.Test(t, func(t *testing.T) {
			var sizes, refusals []int
			responded := make(chan struct{})
			p := &preparer{queues: map[ownerKey][]preparation{}, sendRequest: func(_ context.Context, _ *pb.Subject, regenerations []*pb.Regeneration) ([]uint32, error) {
				<-responded
				sizes = append(sizes, len(regenerations))
				return []uint32{1}, test.firstError
			}}
			var results []<-chan bool
			for range storeclient.MaxPreparedCount + 3 {
				results = append(results, p.queueRegeneration(t.Context(), &pb.Subject{}, &pb.Regeneration{}))
				synctest.Wait()
			}
			close(responded)
			for index, isRefused := range results {
				if <-isRefused {
					refusals = append(refusals, index)
				}
			}
			synctest.Wait()
			require.Equal(t, test.expectedSizes, sizes)
			require.Equal(t, test.expectedRefusals, refusals)
			require.Empty(t, p.queues)
		})
	}
}
