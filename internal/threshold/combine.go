package threshold

import (
	"math/big"
	"slices"

	"github.com/fedstore/fedstore/internal/errcode"
)

// Combiner opens capsules with the partials of one quorum of holders.
type Combiner struct {
	publicKey []byte
	// coefficients are the quorum's Lagrange coefficients times (holderCount-1)!.
	coefficients []digits
}

// NewCombiner returns the combiner of shareIndexes, which must name a threshold of distinct holders.
func (s *Sharing) NewCombiner(shareIndexes []uint32) (*Combiner, error) {
	distinct := slices.Compact(slices.Sorted(slices.Values(shareIndexes)))
	if len(shareIndexes) != len(s.commitments) || len(distinct) != len(shareIndexes) || int(slices.Max(distinct)) >= s.holderCount {
		return nil, errcode.New(errcode.Invalid, "share indexes %v are not %d distinct holders of %d", shareIndexes, len(s.commitments), s.holderCount)
	}
	return &Combiner{publicKey: s.publicKey, coefficients: getCoefficients(s.holderCount, shareIndexes)}, nil
}

func getCoefficients(holderCount int, shareIndexes []uint32) []digits {
	coefficients := make([]digits, len(shareIndexes))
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

func convertInteger(value *big.Int) digits {
	magnitude := value.Bytes()
	slices.Reverse(magnitude)
	if value.Sign() < 0 {
		return newDigits(magnitude).negateDigits()
	}
	return newDigits(magnitude)
}

// Opening is a capsule with one partial from each holder of a quorum, in the quorum's order.
type Opening struct {
	LabelledCapsule
	Partials [][]byte
}

// Combine returns the secret of each opening. It is nil if the capsule, the label or any partial is
// wrong: a wrong secret is never returned.
func (c *Combiner) Combine(openings []Opening) []*Secret {
	termCount := len(c.coefficients)
	encodings := make([][]byte, len(openings)*termCount)
	for i, opening := range openings {
		if len(opening.Capsule) == CapsuleSize && len(opening.Partials) == termCount {
			copy(encodings[i*termCount:], opening.Partials)
		}
	}
	partials, valid := curve.decodePoints(encodings)
	sharedPoints := curve.sumMultiples(termCount, slices.Repeat(c.coefficients, len(openings)), partials)
	for i := range sharedPoints {
		sharedPoints[i].MultByCofactor(&sharedPoints[i])
	}
	secrets := make([]*Secret, len(openings))
	for i, sharedPoint := range encodePoints(sharedPoints) {
		if !slices.Contains(valid[i*termCount:][:termCount], false) {
			context := newLabelContext(c.publicKey, openings[i].Label)
			secrets[i] = openCapsule(&context, openings[i].Capsule, sharedPoint[:])
		}
	}
	return secrets
}
