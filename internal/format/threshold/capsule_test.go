package threshold

import (
	"bytes"
	"testing"

	"filippo.io/edwards25519"
	"github.com/stretchr/testify/require"
)

func TestWriterDetectsACapsuleThatNoReaderCanOpen(t *testing.T) {
	key, err := ParsePublicKey(new(edwards25519.Point).ScalarBaseMult(newScalar(7)).Bytes())
	require.NoError(t, err)
	secret, label := &Secret{1}, []byte("label")
	capsule := key.AppendCapsule(nil, secret, label)
	require.True(t, key.IsCapsuleOf(capsule, secret, label))
	require.False(t, key.IsCapsuleOf(capsule, &Secret{2}, label))
	require.False(t, key.IsCapsuleOf(capsule, secret, []byte("other")))
	for offset := range capsule {
		damaged := bytes.Clone(capsule)
		damaged[offset] ^= 1
		require.False(t, key.IsCapsuleOf(damaged, secret, label), "offset %d", offset)
	}

	faulty := &PublicKey{encoding: key.encoding, table: getGeneratorTable()}
	capsule = faulty.AppendCapsule(nil, secret, label)
	sharing := Sharing{publicKey: key.encoding[:]}
	require.NotNil(t, sharing.VerifyCapsules([]LabelledCapsule{{capsule, label}})[0], "holders and cores accept it")
	require.False(t, faulty.IsCapsuleOf(capsule, secret, label))
}
