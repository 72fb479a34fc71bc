//go:build !purego

package threshold

import (
	"math/big"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

var modulus = new(big.Int).Sub(new(big.Int).Lsh(big.NewInt(1), 255), big.NewInt(19))

// drawVector favours the limbs at which carries and overflows happen, up to maxLimb.
func drawVector(t *rapid.T, maxLimb uint64) (v vector) {
	limb := rapid.OneOf(rapid.Uint64Range(0, maxLimb), rapid.SampledFrom([]uint64{0, limbMask - 19, limbMask - 18, limbMask, limbMask + 1, maxLimb}))
	for i := range v {
		v[i] = [laneCount]uint64(rapid.SliceOfN(limb, laneCount, laneCount).Draw(t, "limbs"))
	}
	return v
}

func convertLane(v *vector, lane int) *big.Int {
	value := new(big.Int)
	for _, limbs := range slices.Backward(v[:]) {
		value.Add(value.Lsh(value, limbBits), new(big.Int).SetUint64(limbs[lane]))
	}
	return value.Mod(value, modulus)
}

func TestVectorFieldMatchesIntegersAtLimbBounds(t *testing.T) {
	if curve != (vectorArithmetic{}) {
		t.Skip("the processor lacks AVX-512 IFMA")
	}
	const maxResultLimb = 1<<limbBits + 1<<15 - 1
	for _, operation := range []struct {
		maxLimb  uint64
		actual   func(result, a, b *vector)
		expected func(result, a, b *big.Int) *big.Int
	}{
		{1<<52 - 1, multiplyVectors, (*big.Int).Mul},
		{maxResultLimb, addVectors, (*big.Int).Add},
		{maxResultLimb, subtractVectors, (*big.Int).Sub},
	} {
		rapid.Check(t, func(t *rapid.T) {
			a, b := drawVector(t, operation.maxLimb), drawVector(t, operation.maxLimb)
			var result vector
			operation.actual(&result, &a, &b)
			for lane := range laneCount {
				expected := operation.expected(new(big.Int), convertLane(&a, lane), convertLane(&b, lane))
				require.Equal(t, expected.Mod(expected, modulus).String(), convertLane(&result, lane).String())
				element := a.getLane(lane)
				encoding := element.Bytes()
				slices.Reverse(encoding)
				require.Equal(t, convertLane(&a, lane).FillBytes(make([]byte, 32)), encoding)
			}
			for _, limbs := range result {
				require.LessOrEqual(t, slices.Max(limbs[:]), uint64(maxResultLimb))
			}
		})
	}
}
