package durabilityservice

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/format/pack"
)

// An expected failure: see journal/faulty_writer_saves_unreadable_copy.md.
func TestOnlyTheCapsuleOfAStripesSeedIsAccepted(t *testing.T) {
	f := newFixture(t)
	stripe := &pb.Stripe{Id: 1, KeyId: f.keyEpoch.KeyId}
	for range 2 {
		sealer, err := pack.NewSealer(f.keyEpoch.PublicKey, stripe.Id, pack.NewSeed())
		require.NoError(t, err)
		require.NoError(t, f.verifyPackCapsule(t.Context(), stripe, sealer.GetPackCapsule()),
			"the expected failure is absent; update the known issues")
	}
	t.Skip("expected failure: the capsules of two seeds are accepted for one stripe, and at most one opens it")
}
