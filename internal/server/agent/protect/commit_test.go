package protect

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/server/store/storetest"
)

func (f *fixture) activateVersion4() {
	registry := proto.CloneOf(f.runtime.Trust.GetRegistry())
	registry.Version, registry.FederationVersion = registry.Version+1, version.V4
	f.runtime.Trust.Update(registry)
}

func TestRootThatOvertakesItsPartIsCommittedAgainWithoutAnUpload(t *testing.T) {
	for name, earlyResponse := range map[string]*pb.CommitStripeResponse{
		"deferred": {IsDeferred: true}, "refused": {RefusedItemIndexes: []uint32{0}},
	} {
		t.Run(name, func(t *testing.T) {
			f := newBlobFixture(t)
			f.activateVersion4()
			f.limits.maxPayloadSize = 3 * blockSize
			f.setFile("file", generateSparse(1, 2))
			rootArrived := make(chan struct{})
			var rootCommitCount atomic.Int32
			f.interceptCommit = func(request *pb.CommitStripeRequest) (*pb.CommitStripeResponse, error) {
				if request.Items[0].Record.RootSize == 0 {
					<-rootArrived
				} else if rootCommitCount.Add(1) == 1 {
					defer close(rootArrived)
					require.Equal(t, []uint64{request.Items[0].Record.Parts[0].StripeId}, request.PrecedingStripeIds)
					return earlyResponse, nil
				} else {
					require.Empty(t, request.PrecedingStripeIds)
				}
				return nil, nil
			}
			require.EqualValues(t, 2, f.requireBlobsSaved().StripeCount)
			require.EqualValues(t, 2, rootCommitCount.Load())
			require.Zero(t, storetest.Query(f.core, func(state *storetest.State) int { return state.AbortCount }))
		})
	}
}
