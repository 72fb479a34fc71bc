package pack_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/format/pack"
	"github.com/fedstore/fedstore/internal/format/threshold"
)

func TestCapsuleConfirmsNoGuessWithoutItsSalt(t *testing.T) {
	epoch, file, salt := generateKey(t).Epoch, newFile("diagnosis", 8), pack.NewLabelSalt()
	newExtent := func(salt []byte) *pb.Extent { return &pb.Extent{StripeId: stripeID, BlockCount: 1, LabelSalt: salt} }
	capsule := sealRecord(t, epoch.GetPublicKey(), pack.Seed{1}, file, newExtent(salt))[:pack.CapsuleSize]

	// The reader has the capsule and the public epoch, and neither the seed nor a key share.
	sharing, err := threshold.ParseSharing(epoch)
	require.NoError(t, err)
	listConfirmedHashes := func(guessedSalt []byte) (hashes [][]byte) {
		for firstByte := range 256 {
			guess := newFile("diagnosis", 8)
			guess.Hash[0] = byte(firstByte)
			labelled := threshold.LabelledCapsule{Capsule: capsule, Label: pack.AppendFileLabel(nil, guess, newExtent(guessedSalt))}
			if sharing.VerifyCapsules([]threshold.LabelledCapsule{labelled})[0] != nil {
				hashes = append(hashes, guess.Hash)
			}
		}
		return hashes
	}
	require.Empty(t, listConfirmedHashes(nil))
	require.Empty(t, listConfirmedHashes(pack.NewLabelSalt()), "the salt of a neighbour")
	require.Equal(t, [][]byte{file.Hash}, listConfirmedHashes(salt))
	require.Equal(t, pack.DeriveKey(pack.Seed{1}, file, newExtent(nil)), pack.DeriveKey(pack.Seed{1}, file, newExtent(salt)))
}

func TestSaltedLabelHasItsStoredFormat(t *testing.T) {
	file, extent := newFile("diagnosis", 8), &pb.Extent{StripeId: stripeID}
	expected := pack.AppendFileLabel([]byte("fedstore salt v1\x0c0123456789ab"), file, extent)
	extent.LabelSalt = []byte("0123456789ab")
	require.Equal(t, expected, pack.AppendFileLabel(nil, file, extent))
}
