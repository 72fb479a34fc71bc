package threshold

import (
	"math/big"
	"slices"

	"filippo.io/edwards25519"

	"github.com/fedstore/fedstore/internal/base/errcode"
)

// Combiner opens capsules with the partials of one quorum of holders.
type Combiner struct {
	publicKey []byte
	// coefficients are the quorum's Lagrange coefficients times (holderCount-1)!.
	coefficients []shortScalar
}

// NewCombiner returns the combiner of shareIndexes, which must name a threshold of distinct holders.
func (s *Sharing) NewCombiner(shareIndexes []uint32) (*Combiner, error) {
	distinct := slices.Compact(slices.Sorted(slices.Values(shareIndexes)))
	if len(shareIndexes) != len(s.commitments) || len(distinct) != len(shareIndexes) || int(slices.Max(distinct)) >= s.holderCount {
		return nil, errcode.New(errcode.Invalid, "share indexes %v are not %d distinct holders of %d", shareIndexes, len(s.commitments), s.holderCount)
	}
	return &Combiner{publicKey: s.publicKey, coefficients: getCoefficients(s.holderCount, shareIndexes)}, nil
}

func getCoefficients(holderCount int, shareIndexes []uint32) []shortScalar {
	coefficients := make([]shortScalar, len(shareIndexes))
	for i, own := range shareIndexes {
		// The denominator divides own! * (holderCount-1-own)!, which divides (holderCount-1)!.
		numerator, denominator := new(big.Int).MulRange(1, int64(holderCount-1)), big.NewInt(1)
		for _, other := range shareIndexes {
			if other != own {
				numerator.Mul(numerator, big.NewInt(int64(other)+1))
				denominator.Mul(denominator, big.NewInt(int64(other)-int64(own)))
			}
		}
		coefficients[i] = convertInteger(numerator.Quo(numerator, denominator))
	}
	return coefficients
}

// Opening is a capsule with one partial from each holder of a quorum, in the quorum's order.
type Opening struct {
	LabelledCapsule
	Partials [][]byte
}

// Combine returns the secret of each opening. It is nil if the capsule, the label or any partial is
// wrong: a wrong secret is never returned.
func (c *Combiner) Combine(openings []Opening) []*Secret {
	var indexes []int
	var sharedPoints []projectivePoint
	partials := make([]edwards25519.Point, len(c.coefficients))
	for i, opening := range openings {
		if len(opening.Capsule) == CapsuleSize && parsePoints(partials, opening.Partials) {
			sum := sumShortMultiples(c.coefficients, partials)
			indexes = append(indexes, i)
			sharedPoints = append(sharedPoints, toProjective(sum.MultByCofactor(&sum)))
		}
	}
	encodings := make([][pointSize]byte, len(sharedPoints))
	encodePoints(encodings, sharedPoints)
	secrets := make([]*Secret, len(openings))
	for position, i := range indexes {
		context := newLabelContext(c.publicKey, openings[i].Label)
		if secret, valid := openCapsule(&context, openings[i].Capsule, encodings[position][:]); valid {
			secrets[i] = &secret
		}
	}
	return secrets
}

func parsePoints(points []edwards25519.Point, encodings [][]byte) bool {
	if len(encodings) != len(points) {
		return false
	}
	for i, encoding := range encodings {
		if _, err := points[i].SetBytes(encoding); err != nil {
			return false
		}
	}
	return true
}
