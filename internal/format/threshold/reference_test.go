package threshold

import (
	"crypto/sha256"
	"crypto/sha512"
	"crypto/subtle"
	"math/big"
	"slices"
	"testing"

	"filippo.io/edwards25519"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

// wrapReference follows the documented format with the library's general routines only.
func wrapReference(publicKey *edwards25519.Point, secret *Secret, label []byte) []byte {
	context := sha256.Sum256(slices.Concat([]byte("fedstore tdh2 v1"), publicKey.Bytes(), label))
	hash := func(domain byte, parts ...[]byte) []byte {
		return new(sha256.Sum256(slices.Concat(context[:], []byte{domain}, slices.Concat(parts...))))[:]
	}
	deriveScalar := func(domain byte) *edwards25519.Scalar {
		scalar, _ := new(edwards25519.Scalar).SetUniformBytes(new(sha512.Sum512(slices.Concat(context[:], []byte{domain}, secret[:])))[:])
		return scalar
	}
	r, s := deriveScalar(1), deriveScalar(2)
	shared := new(edwards25519.Point).ScalarMult(r, publicKey).Bytes()
	masked := hash(3, shared)
	subtle.XORBytes(masked, masked, secret[:])
	statement := slices.Concat(masked, hash(4, shared, masked)[:16],
		new(edwards25519.Point).ScalarBaseMult(r).Bytes(), new(edwards25519.Point).ScalarMult(r, secondGenerator).Bytes())
	challenge := hash(5, statement, new(edwards25519.Point).ScalarBaseMult(s).Bytes(), new(edwards25519.Point).ScalarMult(s, secondGenerator).Bytes())[:16]
	e, _ := new(edwards25519.Scalar).SetCanonicalBytes(slices.Concat(challenge, make([]byte, 16)))
	return slices.Concat(statement, challenge, e.MultiplyAdd(e, r, s).Bytes())
}

var secondGenerator = deriveSecondGenerator()

// drawScalar favours scalars with long runs of equal digits, and the largest scalars.
func drawScalar(t *rapid.T) *edwards25519.Scalar {
	digitPair := rapid.OneOf(rapid.Byte(), rapid.SampledFrom([]byte{0, 0x77, 0x78, 0x88, 0xff}))
	scalar, err := new(edwards25519.Scalar).SetUniformBytes(append(rapid.SliceOfN(digitPair, 32, 32).Draw(t, "scalar"), make([]byte, 32)...))
	require.NoError(t, err)
	if rapid.Bool().Draw(t, "negate") {
		scalar.Negate(scalar)
	}
	return scalar
}

func drawPoint(t *rapid.T) *edwards25519.Point {
	return new(edwards25519.Point).ScalarMult(drawScalar(t), secondGenerator)
}

func TestCapsuleMatchesReference(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		point := drawPoint(t)
		if !hasPrimeOrder(point) {
			t.Skip("the identity is not a key")
		}
		key, err := ParsePublicKey(point.Bytes())
		require.NoError(t, err)
		for _, label := range rapid.SliceOfN(rapid.SliceOfN(rapid.Byte(), 0, 400), 1, 10).Draw(t, "labels") {
			secret := sha256.Sum256(label)
			require.Equal(t, wrapReference(point, &secret, label), key.AppendCapsule(nil, &secret, label))
		}
	})
}

func TestTableMultiplicationMatchesLibrary(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		base, randomness, nonce := drawPoint(t), drawScalar(t), drawScalar(t)
		var points capsulePoints
		multiplyCapsuleBases(&points, newBaseTable(base), randomness, nonce)
		var actual [capsulePointCount][pointSize]byte
		encodePoints(actual[:], points[:])
		for index, expected := range map[int]*edwards25519.Point{
			pointIndex:            new(edwards25519.Point).ScalarBaseMult(randomness),
			commitmentIndex:       new(edwards25519.Point).ScalarBaseMult(nonce),
			secondPointIndex:      new(edwards25519.Point).ScalarMult(randomness, secondGenerator),
			secondCommitmentIndex: new(edwards25519.Point).ScalarMult(nonce, secondGenerator),
			sharedPointIndex:      new(edwards25519.Point).ScalarMult(randomness, base),
		} {
			require.Equal(t, expected.Bytes(), actual[index][:], "point %d", index)
		}
	})
}

func TestShortMultiplicationMatchesLibrary(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var scalars []shortScalar
		var points []edwards25519.Point
		expected := edwards25519.NewIdentityPoint()
		for range rapid.IntRange(1, 4).Draw(t, "term count") {
			magnitude := rapid.SliceOfN(rapid.OneOf(rapid.Byte(), rapid.Just[byte](0xff)), 0, 40).Draw(t, "magnitude")
			value, point := new(big.Int).SetBytes(magnitude), drawPoint(t)
			wide := value.FillBytes(make([]byte, 64))
			slices.Reverse(wide)
			scalar, err := new(edwards25519.Scalar).SetUniformBytes(wide)
			require.NoError(t, err)
			if rapid.Bool().Draw(t, "negative") {
				value.Neg(value)
				scalar.Negate(scalar)
			}
			scalars, points = append(scalars, convertInteger(value)), append(points, *point)
			expected.Add(expected, new(edwards25519.Point).ScalarMult(scalar, point))
		}
		actual := sumShortMultiples(scalars, points)
		require.Equal(t, expected.Bytes(), actual.Bytes())
	})
}

// BenchmarkReferenceWrap is the cost of a capsule without tables for H and the public key.
func BenchmarkReferenceWrap(b *testing.B) {
	for b.Loop() {
		wrapReference(secondGenerator, new(Secret), nil)
	}
}
