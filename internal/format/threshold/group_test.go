package threshold

import (
	"crypto/sha256"
	"slices"
	"testing"

	"github.com/drand/kyber"
	"github.com/drand/kyber/encrypt/ecies"
	reference "github.com/drand/kyber/group/edwards25519"
	"github.com/drand/kyber/share/dkg"
	"github.com/drand/kyber/sign/schnorr"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

// Gateways of 6960906 use kyber's own suite in the same attempts.
var referenceSuite dkg.Suite = reference.NewBlakeSHA256Ed25519()

func TestSuiteComputesWhatKybersDoes(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		drawBytes := func(minSize, maxSize int) []byte {
			return rapid.SliceOfN(rapid.Byte(), minSize, maxSize).Draw(t, "bytes")
		}
		first, second := drawBytes(0, 64), append(drawBytes(0, 30), 1)
		integer := rapid.OneOf(rapid.Int64Range(-2, 300), rapid.Int64()).Draw(t, "integer")
		encoding := drawBytes(pointSize, pointSize) // Most points have a component of small order.
		evaluate := func(s dkg.Suite) (results [][]byte) {
			a, b, point := s.Scalar().SetBytes(first), s.Scalar().SetBytes(second), s.Point()
			if point.UnmarshalBinary(encoding) != nil {
				point.Base()
			}
			newIndex := func() kyber.Scalar { return s.Scalar().SetInt64(integer) }
			for _, scalar := range []kyber.Scalar{
				a, newIndex(), newIndex().Clone(), newIndex().Add(a, b), newIndex().Sub(a, b), newIndex().Mul(a, b), newIndex().Div(a, b),
				newIndex().Inv(b), newIndex().Neg(a), newIndex().Set(a), newIndex().Zero(), newIndex().One(), newIndex().SetBytes(first),
			} {
				aliased := point.Clone()
				results = append(results, encodeValue(scalar), encodeValue(aliased.Mul(scalar, aliased)), encodeValue(s.Point().Mul(scalar, nil)))
			}
			other := s.Point().Mul(b, nil)
			require.True(t, point.Equal(s.Point().Sub(s.Point().Add(point, other), other)))
			require.False(t, point.Equal(s.Point().Add(point, other)))
			return append(results, encodeValue(s.Point().Neg(point)), encodeValue(s.Point().Null()))
		}
		require.Equal(t, evaluate(referenceSuite), evaluate(suite))
	})
}

func TestDealsAndSignaturesCrossSuites(t *testing.T) {
	t.Parallel()
	message := []byte("message")
	for _, suites := range [][2]dkg.Suite{{suite, referenceSuite}, {referenceSuite, suite}} {
		owner, peer := suites[0], suites[1]
		privateKey, publicKey := owner.Scalar().Pick(owner.RandomStream()), peer.Point()
		require.False(t, privateKey.Equal(owner.Scalar().Pick(owner.RandomStream())))
		require.NoError(t, publicKey.UnmarshalBinary(encodeValue(owner.Point().Mul(privateKey, nil))))

		ciphertext, err := ecies.Encrypt(peer, publicKey, message, sha256.New)
		require.NoError(t, err)
		plaintext, err := ecies.Decrypt(owner, privateKey, ciphertext, sha256.New)
		require.NoError(t, err)
		require.Equal(t, message, plaintext)

		signature, err := schnorr.NewScheme(owner).Sign(privateKey, message)
		require.NoError(t, err)
		require.NoError(t, schnorr.NewScheme(peer).Verify(publicKey, message, signature))
		require.Error(t, schnorr.NewScheme(peer).Verify(publicKey, slices.Concat(message, message), signature))
	}
}

func TestNoSecretScalarIsMultipliedInVariableTime(t *testing.T) {
	t.Parallel()
	newIndex := func() kyber.Scalar { return suite.Scalar().SetInt64(7) }
	decoded := newIndex()
	require.NoError(t, decoded.UnmarshalBinary(encodeValue(newIndex())))
	for _, scalar := range []kyber.Scalar{decoded, newIndex().Pick(suite.RandomStream()), newIndex().Mul(newIndex(), decoded), decoded.Clone()} {
		require.Nil(t, scalar.(*groupScalar).publicDigits)
	}
}
