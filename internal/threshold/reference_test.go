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

// drawAnyPoint also returns points with a component of small order, as a faulty peer may send.
func drawAnyPoint(t *rapid.T) *edwards25519.Point {
	if point, err := new(edwards25519.Point).SetBytes(drawEncoding(t)); err == nil {
		return point
	}
	return drawPoint(t)
}

// drawEncoding favours points of small order, non-canonical encodings and wrong sizes.
func drawEncoding(t *rapid.T) []byte {
	if rapid.Bool().Draw(t, "is random") {
		return new(sha256.Sum256([]byte(rapid.String().Draw(t, "seed"))))[:]
	}
	encoding := slices.Repeat([]byte{rapid.SampledFrom([]byte{0, 0xff}).Draw(t, "fill")}, pointSize+1)
	encoding[0] = rapid.SampledFrom([]byte{0, 1, 2, 3, 0xec, 0xed, 0xee, 0xf0}).Draw(t, "first byte")
	encoding[pointSize-1] ^= rapid.SampledFrom([]byte{0, 0x80}).Draw(t, "sign")
	return encoding[:rapid.SampledFrom([]int{pointSize, pointSize, pointSize, 0, pointSize + 1}).Draw(t, "size")]
}

// checkArithmetic compares the portable and the selected implementation with the expected points.
func checkArithmetic(t *rapid.T, expected []*edwards25519.Point, compute func(arithmetic) []edwards25519.Point) {
	for _, implementation := range []arithmetic{portableArithmetic{}, curve} {
		actual := encodePoints(compute(implementation))
		require.Len(t, actual, len(expected))
		for i, point := range expected {
			require.Equal(t, point.Bytes(), actual[i][:], "%T, point %d", implementation, i)
		}
	}
}

func TestDecodePointsMatchesLibrary(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		encodings := rapid.SliceOfN(rapid.Custom(drawEncoding), 0, 19).Draw(t, "encodings")
		var expected []*edwards25519.Point
		expectedValid := []bool{}
		for _, encoding := range encodings {
			point := edwards25519.NewIdentityPoint()
			_, err := point.SetBytes(encoding)
			expected, expectedValid = append(expected, point), append(expectedValid, err == nil)
		}
		checkArithmetic(t, expected, func(implementation arithmetic) []edwards25519.Point {
			points, valid := implementation.decodePoints(encodings)
			require.Equal(t, expectedValid, valid)
			return points
		})
	})
}

func TestMultiplyBasesMatchesLibrary(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		bases := []*edwards25519.Point{edwards25519.NewGeneratorPoint(), secondGenerator, drawPoint(t)}
		baseTables := []*baseTable{getGeneratorTable(), getSecondGeneratorTable(), newBaseTable(bases[2])}
		var tables []*baseTable
		var scalars []*edwards25519.Scalar
		var expected []*edwards25519.Point
		for i, base := range rapid.SliceOfN(rapid.IntRange(0, 2), 0, 19).Draw(t, "bases") {
			tables, scalars = append(tables, baseTables[base]), append(scalars, drawScalar(t))
			expected = append(expected, new(edwards25519.Point).ScalarMult(scalars[i], bases[base]))
		}
		checkArithmetic(t, expected, func(implementation arithmetic) []edwards25519.Point {
			return implementation.multiplyBases(tables, scalars)
		})
	})
}

func TestMultiplyPointsMatchesLibrary(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		scalar := drawScalar(t)
		var points []edwards25519.Point
		var expected []*edwards25519.Point
		for _, point := range rapid.SliceOfN(rapid.Custom(drawAnyPoint), 0, 19).Draw(t, "points") {
			points, expected = append(points, *point), append(expected, new(edwards25519.Point).ScalarMult(scalar, point))
		}
		checkArithmetic(t, expected, func(implementation arithmetic) []edwards25519.Point {
			return implementation.multiplyPoints(scalar, points)
		})
	})
}

func TestSumMultiplesMatchesLibrary(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		termCount := rapid.IntRange(1, 3).Draw(t, "term count")
		var factors []digits
		var points []edwards25519.Point
		var expected []*edwards25519.Point
		for range rapid.IntRange(0, 11).Draw(t, "sum count") {
			sum := edwards25519.NewIdentityPoint()
			for range termCount {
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
				factors, points = append(factors, convertInteger(value)), append(points, *point)
				sum.Add(sum, new(edwards25519.Point).ScalarMult(scalar, point))
			}
			expected = append(expected, sum)
		}
		checkArithmetic(t, expected, func(implementation arithmetic) []edwards25519.Point {
			return implementation.sumMultiples(termCount, factors, points)
		})
	})
}

// BenchmarkReferenceWrap is the cost of a capsule without tables for H and the public key.
func BenchmarkReferenceWrap(b *testing.B) {
	for b.Loop() {
		wrapReference(secondGenerator, new(Secret), nil)
	}
}
