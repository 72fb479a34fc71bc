package threshold

import (
	"math/big"
	"slices"

	"filippo.io/edwards25519"
)

// shortScalar is a public integer in non-adjacent form of width 4, least significant digit first.
// Multiplying by it costs one doubling per digit, which the library's routines spend 256 times
// however small the scalar is.
type shortScalar []int8

// oddMultipleCount is the number of digit magnitudes: 1, 3, 5 and 7.
const oddMultipleCount = 4

// newShortScalar converts a little-endian magnitude, and negates it if sign is -1.
func newShortScalar(magnitude []byte, sign int8) shortScalar {
	getBit := func(index int) int8 {
		if index/8 >= len(magnitude) {
			return 0
		}
		return int8(magnitude[index/8] >> (index % 8) & 1)
	}
	digits := make(shortScalar, 8*len(magnitude)+1)
	digitCount, carry := 0, int8(0)
	for i := 0; i < len(digits); {
		if getBit(i) == carry {
			i++
			continue
		}
		window := carry + getBit(i) + getBit(i+1)<<1 + getBit(i+2)<<2 + getBit(i+3)<<3
		carry = window >> 3
		digits[i] = sign * (window - carry<<4)
		digitCount = i + 1
		i += 4
	}
	return digits[:digitCount]
}

func convertInteger(value *big.Int) shortScalar {
	magnitude := value.Bytes()
	slices.Reverse(magnitude)
	return newShortScalar(magnitude, int8(value.Sign()))
}

// sumShortMultiples returns the sum of scalars[i] * points[i]. Its time depends on the scalars only.
func sumShortMultiples(scalars []shortScalar, points []edwards25519.Point) edwards25519.Point {
	multiples := make([][oddMultipleCount]edwards25519.Point, len(points))
	digitCount := 0
	for i := range points {
		var doubled edwards25519.Point
		doubled.Double(&points[i])
		multiples[i][0] = points[i]
		for j := 1; j < oddMultipleCount; j++ {
			multiples[i][j].Add(&multiples[i][j-1], &doubled)
		}
		digitCount = max(digitCount, len(scalars[i]))
	}
	sum := *edwards25519.NewIdentityPoint()
	for position := digitCount - 1; position >= 0; position-- {
		sum.Double(&sum)
		for i, digits := range scalars {
			switch {
			case position >= len(digits):
			case digits[position] > 0:
				sum.Add(&sum, &multiples[i][digits[position]/2])
			case digits[position] < 0:
				sum.Subtract(&sum, &multiples[i][-digits[position]/2])
			}
		}
	}
	return sum
}
