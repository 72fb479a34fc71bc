package node

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/network/identity"
)

const testEpoch = 3

// claimRecorder grants every claim.
type claimRecorder struct {
	pb.InstancesClient
	claims     chan *pb.ClaimEpochRequest
	followsGap bool
}

func (r *claimRecorder) ClaimEpoch(_ context.Context, claim *pb.ClaimEpochRequest, _ ...grpc.CallOption) (*pb.ClaimEpochResponse, error) {
	r.claims <- proto.CloneOf(claim)
	return &pb.ClaimEpochResponse{Epoch: testEpoch, FollowsGap: r.followsGap}, nil
}

// newHolder returns a claimant that has an epoch, and is about to send claim.
func newHolder(claim *pb.ClaimEpochRequest) (*claimant, *claimRecorder) {
	recorder := &claimRecorder{claims: make(chan *pb.ClaimEpochRequest, 8)}
	holder := &claimant{client: recorder, claim: claim, runtime: &Runtime{
		Trust:         identity.NewTrust(&pb.SiteRegistry{FederationVersion: version.Supported}),
		ClaimRequests: make(chan struct{}, 1), ClaimGaps: make(chan struct{}, 1),
	}}
	holder.epoch.Store(testEpoch)
	return holder, recorder
}

func TestProcessThatIsRevertedWithinOneClaimContradictsTheRequestedClaim(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		holder, recorder := newHolder(&pb.ClaimEpochRequest{SequenceNumber: 5, Nonce: 50})
		go holder.runClaims(t.Context())
		synctest.Wait()
		require.EqualValues(t, 5, (<-recorder.claims).SequenceNumber)
		reverted, revertedRecorder := newHolder(proto.CloneOf(holder.claim))
		reverted.isAnswered = holder.isAnswered

		holder.runtime.ClaimRequests <- struct{}{}
		synctest.Wait()
		require.Len(t, recorder.claims, 1, "the claim must not wait for claimInterval")
		require.NoError(t, reverted.claimEpoch(t.Context()))
		original, repeated := <-recorder.claims, <-revertedRecorder.claims
		require.Equal(t, original.SequenceNumber, repeated.SequenceNumber)
		require.NotEqual(t, original.Nonce, repeated.Nonce)
	})
}

func TestClaimGapIsPassedToTheRole(t *testing.T) {
	holder, recorder := newHolder(&pb.ClaimEpochRequest{SequenceNumber: 2})
	for index, step := range []struct {
		followsGap    bool
		expectedCount int
	}{{true, 0}, {false, 0}, {true, 1}} { // No core records the claim that takes an epoch.
		recorder.followsGap = step.followsGap
		require.NoError(t, holder.claimEpoch(t.Context()))
		require.Len(t, holder.runtime.ClaimGaps, step.expectedCount, "claim %d", index)
	}
}
