package threshold_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/format/threshold"
	"github.com/fedstore/fedstore/internal/format/threshold/thresholdtest"
)

func TestShareProofIsBoundToSiteEpochAndChallenge(t *testing.T) {
	first := thresholdtest.Generate(t, 2, "a", "b", "c")
	share, err := threshold.ParseShare(first.Shares[1])
	require.NoError(t, err)
	challenge := &threshold.Secret{1}
	proof, err := share.ProveShare(first.Epoch, challenge)
	require.NoError(t, err)
	require.NoError(t, threshold.VerifyShareProof(proof, "b", challenge))

	require.Error(t, threshold.VerifyShareProof(proof, "a", challenge))
	require.Error(t, threshold.VerifyShareProof(proof, "other", challenge))
	require.Error(t, threshold.VerifyShareProof(proof, "b", &threshold.Secret{2}))
	proof.Epoch = first.Reshare(t, 2, "a", "b", "c").Epoch
	require.Error(t, threshold.VerifyShareProof(proof, "b", challenge))
	require.Error(t, threshold.VerifyShareProof(nil, "b", challenge))
}
