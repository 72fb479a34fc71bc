//go:build !purego

package threshold

import (
	"encoding/binary"

	"filippo.io/edwards25519/field"
)

const (
	limbBits = 51
	limbMask = 1<<limbBits - 1
)

// The result of these three functions may alias their operands.

//go:noescape
func multiplyVectors(result, a, b *vector)

//go:noescape
func addVectors(result, a, b *vector)

//go:noescape
func subtractVectors(result, a, b *vector)

// newVector returns element in every lane.
func newVector(element *field.Element) *vector {
	result := new(vector)
	for lane := range laneCount {
		result.setLane(lane, element)
	}
	return result
}

func (v *vector) setLane(lane int, element *field.Element) {
	encoding := element.Bytes()
	v[0][lane] = binary.LittleEndian.Uint64(encoding) & limbMask
	v[1][lane] = binary.LittleEndian.Uint64(encoding[6:]) >> 3 & limbMask
	v[2][lane] = binary.LittleEndian.Uint64(encoding[12:]) >> 6 & limbMask
	v[3][lane] = binary.LittleEndian.Uint64(encoding[19:]) >> 1 & limbMask
	v[4][lane] = binary.LittleEndian.Uint64(encoding[24:]) >> 12
}

func (v *vector) getLane(lane int) (element field.Element) {
	// Two rounds of carries leave every limb below 2^51: if the second wraps around too, the first
	// limb has just carried, and has room for 19.
	limbs := [5]uint64{v[0][lane], v[1][lane], v[2][lane], v[3][lane], v[4][lane]}
	for range 2 {
		var carry uint64
		for i := range limbs {
			limbs[i] += carry
			limbs[i], carry = limbs[i]&limbMask, limbs[i]>>limbBits
		}
		limbs[0] += 19 * carry
	}
	var encoding [32]byte
	binary.LittleEndian.PutUint64(encoding[0:], limbs[0]|limbs[1]<<51)
	binary.LittleEndian.PutUint64(encoding[8:], limbs[1]>>13|limbs[2]<<38)
	binary.LittleEndian.PutUint64(encoding[16:], limbs[2]>>26|limbs[3]<<25)
	binary.LittleEndian.PutUint64(encoding[24:], limbs[3]>>39|limbs[4]<<12)
	if _, err := element.SetBytes(encoding[:]); err != nil {
		panic(err) // the encoding has the required size
	}
	return element
}

// raiseVector sets v to v^((p-5)/8), which is v^(2^252 - 3).
func raiseVector(v *vector) {
	// powers[i] is v^(2^n - 1), with n as in the comments.
	powers := new([11]vector)
	powers[0] = *v
	for i, step := range [...]struct{ squaringCount, factorIndex int }{
		{1, 0}, {2, 1}, {1, 0}, {5, 3}, {10, 4}, // n = 2, 4, 5, 10, 20
		{20, 5}, {10, 4}, {50, 7}, {100, 8}, {50, 7}, // n = 40, 50, 100, 200, 250
	} {
		power := &powers[i+1]
		*power = powers[i]
		for range step.squaringCount {
			multiplyVectors(power, power, power)
		}
		multiplyVectors(power, power, &powers[step.factorIndex])
	}
	last := &powers[len(powers)-1]
	multiplyVectors(last, last, last)
	multiplyVectors(last, last, last)
	multiplyVectors(v, v, last)
}
