package pack_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/format/pack"
	"github.com/fedstore/fedstore/internal/format/threshold"
)

// An expected failure: see journal/unsalted_capsule_confirms_guesses.md.
func TestCapsuleConfirmsNoGuess(t *testing.T) {
	epoch, file, extent := generateKey(t).Epoch, newFile("diagnosis", 8), &pb.Extent{StripeId: stripeID, BlockCount: 1}
	capsule := sealRecord(t, epoch.GetPublicKey(), pack.Seed{1}, file, extent)[:pack.CapsuleSize]

	// The reader has the capsule and the public epoch, and neither the seed nor a key share.
	sharing, err := threshold.ParseSharing(epoch)
	require.NoError(t, err)
	var confirmedHashes [][]byte
	for firstByte := range 256 {
		guess := newFile("diagnosis", 8)
		guess.Hash[0] = byte(firstByte)
		labelled := threshold.LabelledCapsule{Capsule: capsule, Label: pack.AppendFileLabel(nil, guess, extent)}
		if sharing.VerifyCapsules([]threshold.LabelledCapsule{labelled})[0] != nil {
			confirmedHashes = append(confirmedHashes, guess.Hash)
		}
	}
	require.Equal(t, [][]byte{file.Hash}, confirmedHashes, "the expected failure is absent; update the known issues")
	t.Skip("expected failure: a capsule of record format 1 confirms a guess of the file's hash")
}
