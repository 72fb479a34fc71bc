package keyclient

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/format/threshold"
	"github.com/fedstore/fedstore/internal/format/threshold/thresholdtest"
)

func TestEpochWithoutAProofCountsOnlyAsItsEarlierProof(t *testing.T) {
	t.Parallel()
	first := thresholdtest.Generate(t, 2, "a", "b", "c")
	second, challenge := first.Reshare(t, 2, "a", "b", "c"), &threshold.Secret{1}
	previous := ProvedShares{Epochs: []*pb.KeyEpoch{first.Epoch}, ProofTime: time.Now().Add(-time.Second)}
	share, err := threshold.ParseShare(second.Shares[0])
	require.NoError(t, err)
	proof, err := share.ProveShare(second.Epoch, challenge)
	require.NoError(t, err)
	verifyWith := func(unproved *pb.KeyEpoch, previous ProvedShares) (ProvedShares, error) {
		return verifyResponse(&pb.ProveSharesResponse{Proofs: []*pb.ShareProof{{Epoch: unproved}, proof}}, "a", challenge, previous)
	}

	proved, err := verifyWith(first.Epoch, previous)
	require.NoError(t, err)
	require.Len(t, proved.Epochs, 2)
	require.Equal(t, previous.ProofTime, proved.ProofTime)

	_, err = verifyWith(first.Epoch, ProvedShares{})
	require.Error(t, err)
	for _, change := range []func(*pb.KeyEpoch){
		func(epoch *pb.KeyEpoch) { epoch.Epoch++ },
		func(epoch *pb.KeyEpoch) { epoch.Commitments = second.Epoch.Commitments },
		func(epoch *pb.KeyEpoch) { epoch.Holders[0], epoch.Holders[1] = epoch.Holders[1], epoch.Holders[0] },
	} {
		changed := proto.CloneOf(first.Epoch)
		change(changed)
		_, err = verifyWith(changed, previous)
		require.Error(t, err)
	}

	proved, err = verifyResponse(&pb.ProveSharesResponse{Proofs: []*pb.ShareProof{proof}}, "a", challenge, previous)
	require.NoError(t, err)
	require.Equal(t, []*pb.KeyEpoch{second.Epoch}, proved.Epochs, "an erased share must stop counting")
	require.True(t, proved.ProofTime.After(previous.ProofTime))
}
