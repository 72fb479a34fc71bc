package threshold

import (
	"crypto/rand"
	"crypto/subtle"
	"encoding/binary"
	"slices"

	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"
)

// A point's coefficient in a batch is odd, and has windowCount windows of windowBits random bits.
const (
	windowBits  = 7
	windowCount = 5
	// minCombinedCount is the number of capsules from which one equation is cheaper than IsCapsuleOf for each.
	minCombinedCount = 4
)

// Wrapper makes capsules. *PublicKey and *CapsuleBatch implement it, with equal results.
type Wrapper interface {
	AppendCapsule(dst []byte, secret *Secret, label []byte) []byte
}

// CapsuleBatch makes capsules, and checks them together at about a fifteenth of the cost of IsCapsuleOf.
//
// A capsule is a function of its secret, its label and five points. AddCheck derives the scalars again, and
// rebuilds the capsule from the points. Verify then tests, with the library's arithmetic and none of the tables, that
// a random linear combination of all points is the same combination of scalars times the bases. A wrong point passes
// with a probability of at most 2^-34, unless its error has small order and another such error cancels it. Only a
// systematic fault has that effect, so Verify also calls IsCapsuleOf for one random capsule.
//
// It is not safe for concurrent use.
type CapsuleBatch struct {
	key *PublicKey
	// lastPoints are those of the last call of AppendCapsule.
	lastPoints capsulePoints
	checks     []capsuleCheck
}

// capsuleCheck claims that points are the multiples of the bases by randomness and nonce.
type capsuleCheck struct {
	capsule           [CapsuleSize]byte
	secret            Secret
	label             []byte
	randomness, nonce edwards25519.Scalar
	points            [capsulePointCount]edwards25519.Point
}

// NewBatch returns an empty batch with room for capsuleCount checks, of about 1 KiB each.
func (k *PublicKey) NewBatch(capsuleCount int) *CapsuleBatch {
	return &CapsuleBatch{key: k, checks: make([]capsuleCheck, 0, capsuleCount)}
}

// AppendCapsule is PublicKey.AppendCapsule.
func (b *CapsuleBatch) AppendCapsule(dst []byte, secret *Secret, label []byte) []byte {
	return b.key.appendCapsule(dst, secret, label, &b.lastPoints)
}

// AddCheck requires that capsule is the last result of AppendCapsule, and keeps label. It returns false if capsule does not
// yield secret under label. True counts only once Verify has succeeded.
func (b *CapsuleBatch) AddCheck(capsule []byte, secret *Secret, label []byte) bool {
	context, check := newLabelContext(b.key.encoding[:], label), capsuleCheck{secret: *secret, label: label}
	check.randomness, check.nonce = context.deriveScalars(secret)
	check.capsule = context.encodeCapsule(secret, &check.randomness, &check.nonce, &b.lastPoints)
	var one, product field.Element
	one.One()
	for i := range b.lastPoints {
		x, y := &b.lastPoints[i].x, &b.lastPoints[i].y
		if _, err := check.points[i].SetExtendedCoordinates(x, y, &one, product.Multiply(x, y)); err != nil {
			return false
		}
	}
	b.checks = append(b.checks, check)
	return subtle.ConstantTimeCompare(check.capsule[:], capsule) == 1
}

// Verify reports whether every capsule of AddCheck yields its secret, and empties the batch.
func (b *CapsuleBatch) Verify() bool {
	checks := b.checks
	b.checks = b.checks[:0]
	isWrong := func(check capsuleCheck) bool { return !b.key.IsCapsuleOf(check.capsule[:], &check.secret, check.label) }
	if len(checks) < minCombinedCount {
		return !slices.ContainsFunc(checks, isWrong)
	}
	random := make([]byte, 8*(capsulePointCount*len(checks)+1))
	_, _ = rand.Read(random) // never fails
	sampleIndex := binary.LittleEndian.Uint64(random) % uint64(len(checks))
	return !isWrong(checks[sampleIndex]) && b.hasValidCombination(checks, random[8:])
}

// hasValidCombination takes 8 bytes of random for each point.
func (b *CapsuleBatch) hasValidCombination(checks []capsuleCheck, random []byte) bool {
	key, err := new(edwards25519.Point).SetBytes(b.key.encoding[:])
	if err != nil {
		return false
	}
	points := make([]*edwards25519.Point, 0, capsulePointCount*len(checks))
	coefficients := make([]uint64, 0, cap(points))
	var generatorSum, secondGeneratorSum, keySum edwards25519.Scalar
	addTerm := func(point *edwards25519.Point, scalar, sum *edwards25519.Scalar) {
		coefficient := binary.LittleEndian.Uint64(random[8*len(points):])&(1<<(windowBits*windowCount)-1) | 1
		points, coefficients = append(points, point), append(coefficients, coefficient)
		var encoding [challengeSize]byte
		binary.LittleEndian.PutUint64(encoding[:], coefficient)
		factor := parseChallenge(encoding[:])
		sum.MultiplyAdd(&factor, scalar, sum)
	}
	for i := range checks {
		check := &checks[i]
		addTerm(&check.points[pointIndex], &check.randomness, &generatorSum)
		addTerm(&check.points[commitmentIndex], &check.nonce, &generatorSum)
		addTerm(&check.points[secondPointIndex], &check.randomness, &secondGeneratorSum)
		addTerm(&check.points[secondCommitmentIndex], &check.nonce, &secondGeneratorSum)
		addTerm(&check.points[sharedPointIndex], &check.randomness, &keySum)
	}
	expected := edwards25519.NewIdentityPoint().MultiScalarMult(
		[]*edwards25519.Scalar{&generatorSum, &secondGeneratorSum, &keySum},
		[]*edwards25519.Point{edwards25519.NewGeneratorPoint(), getSecondGenerator(), key})
	return sumByBuckets(coefficients, points).Equal(expected) == 1
}

// sumByBuckets returns the sum of coefficients[i] * points[i] by Pippenger's method. Its time and its memory accesses
// depend on the coefficients only.
func sumByBuckets(coefficients []uint64, points []*edwards25519.Point) *edwards25519.Point {
	sum := edwards25519.NewIdentityPoint()
	for window := windowCount - 1; window >= 0; window-- {
		for range windowBits {
			sum.Double(sum)
		}
		var buckets [1 << windowBits]edwards25519.Point
		var isUsed [1 << windowBits]bool
		for i, coefficient := range coefficients {
			if index := coefficient >> (window * windowBits) & (1<<windowBits - 1); isUsed[index] {
				buckets[index].Add(&buckets[index], points[i])
			} else {
				buckets[index], isUsed[index] = *points[i], true
			}
		}
		suffixSum := edwards25519.NewIdentityPoint()
		for index := len(buckets) - 1; index > 0; index-- {
			if isUsed[index] {
				suffixSum.Add(suffixSum, &buckets[index])
			}
			sum.Add(sum, suffixSum)
		}
	}
	return sum
}
