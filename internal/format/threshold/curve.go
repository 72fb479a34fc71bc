package threshold

import (
	"crypto/sha256"
	"crypto/subtle"
	"sync"

	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"
)

// A scalar is cut into signed digits of 4 bits, from -8 to 8.
const (
	digitCount    = 64
	multipleCount = 8
)

// projectivePoint is the point (x/z, y/z).
type projectivePoint struct{ x, y, z field.Element }

// tableEntry is an affine point in the form (y+x, y-x, 2dxy), which adds in 7 multiplications.
type tableEntry struct{ sum, difference, product field.Element }

// baseTable holds (j+1) * 16^i * base at [i][j].
type baseTable struct {
	entries [digitCount][multipleCount]tableEntry
}

var (
	getGeneratorTable = sync.OnceValue(func() *baseTable { return newBaseTable(edwards25519.NewGeneratorPoint()) })
	// The second generator H comes from a hash, so nobody knows its discrete logarithm.
	getSecondGeneratorTable = sync.OnceValue(func() *baseTable { return newBaseTable(deriveSecondGenerator()) })
)

func deriveSecondGenerator() *edwards25519.Point {
	for counter := byte(0); ; counter++ {
		digest := sha256.Sum256(append([]byte("fedstore tdh2 v1 second generator"), counter))
		if point, err := new(edwards25519.Point).SetBytes(digest[:]); err == nil {
			return point.MultByCofactor(point)
		}
	}
}

// getDoubledCurveConstant returns 2d, where d = -121665/121666.
func getDoubledCurveConstant() *field.Element {
	one := new(field.Element).One()
	constant := new(field.Element).Mult32(one, 121666)
	return constant.Negate(constant.Mult32(constant.Invert(constant), 2*121665))
}

func hasPrimeOrder(point *edwards25519.Point) bool {
	// The scalar -1 is the group order minus 1, so sum is the point times the order.
	minusOne := newScalar(1)
	sum := new(edwards25519.Point).ScalarMult(minusOne.Negate(minusOne), point)
	identity := edwards25519.NewIdentityPoint()
	return sum.Add(sum, point).Equal(identity) == 1 && point.Equal(identity) == 0
}

func toProjective(point *edwards25519.Point) projectivePoint {
	x, y, z, _ := point.ExtendedCoordinates()
	return projectivePoint{*x, *y, *z}
}

// normalizePoints scales x and y of every point to z = 1 with one inversion for all of them, and
// leaves z undefined.
func normalizePoints(points []projectivePoint) {
	var product, inverse field.Element
	product.One()
	for i := range points {
		// x and y take the factor z[0] * ... * z[i-1], which the second pass divides out.
		point := &points[i]
		point.x.Multiply(&point.x, &product)
		point.y.Multiply(&point.y, &product)
		product.Multiply(&product, &point.z)
	}
	inverse.Invert(&product)
	for i := len(points) - 1; i >= 0; i-- {
		point := &points[i]
		point.x.Multiply(&point.x, &inverse)
		point.y.Multiply(&point.y, &inverse)
		inverse.Multiply(&inverse, &point.z)
	}
}

// encodePoints writes the RFC 8032 encoding of each point and overwrites points.
func encodePoints(encodings [][pointSize]byte, points []projectivePoint) {
	normalizePoints(points)
	for i := range points {
		copy(encodings[i][:], points[i].y.Bytes())
		encodings[i][pointSize-1] |= byte(points[i].x.IsNegative() << 7)
	}
}

func newBaseTable(base *edwards25519.Point) *baseTable {
	points := make([]projectivePoint, 0, digitCount*multipleCount)
	power := new(edwards25519.Point).Set(base)
	for range digitCount {
		multiple := edwards25519.NewIdentityPoint()
		for range multipleCount {
			points = append(points, toProjective(multiple.Add(multiple, power)))
		}
		power.Double(multiple)
	}
	normalizePoints(points)
	table := new(baseTable)
	doubledConstant := getDoubledCurveConstant()
	for i := range points {
		point, entry := &points[i], &table.entries[i/multipleCount][i%multipleCount]
		entry.sum.Add(&point.y, &point.x)
		entry.difference.Subtract(&point.y, &point.x)
		entry.product.Multiply(entry.product.Multiply(&point.x, &point.y), doubledConstant)
	}
	return table
}

// getDigits returns the digits of scalar, least significant first.
func getDigits(scalar *edwards25519.Scalar) (digits [digitCount]int8) {
	for i, value := range scalar.Bytes() {
		digits[2*i], digits[2*i+1] = int8(value&15), int8(value>>4)
	}
	for i := range digitCount - 1 {
		carry := (digits[i] + 8) >> 4
		digits[i] -= carry << 4
		digits[i+1] += carry
	}
	return digits
}

// selectEntry sets e to digit times the base of row, and reads every entry whatever the digit.
func (e *tableEntry) selectEntry(row *[multipleCount]tableEntry, digit int8) {
	signMask := digit >> 7
	magnitude := uint8((digit + signMask) ^ signMask)
	e.sum.One()
	e.difference.One()
	e.product.Zero()
	for i := range row {
		matches := subtle.ConstantTimeByteEq(magnitude, uint8(i+1))
		e.sum.Select(&row[i].sum, &e.sum, matches)
		e.difference.Select(&row[i].difference, &e.difference, matches)
		e.product.Select(&row[i].product, &e.product, matches)
	}
	var negated field.Element
	e.sum.Swap(&e.difference, int(signMask&1))
	e.product.Select(negated.Negate(&e.product), &e.product, int(signMask&1))
}

// multiplyScalar returns the extended coordinates of the table's base times the scalar with digits.
func (t *baseTable) multiplyScalar(digits *[digitCount]int8) (point projectivePoint, product field.Element) {
	point.y.One()
	point.z.One()
	var entry tableEntry
	var a, b, c, d, e, f, g, h field.Element
	for i, digit := range digits {
		// The complete addition law of Hisil, Wong, Carter and Dawson, with their variable names.
		entry.selectEntry(&t.entries[i], digit)
		a.Multiply(a.Subtract(&point.y, &point.x), &entry.difference)
		b.Multiply(b.Add(&point.y, &point.x), &entry.sum)
		c.Multiply(&product, &entry.product)
		d.Add(&point.z, &point.z)
		e.Subtract(&b, &a)
		f.Subtract(&d, &c)
		g.Add(&d, &c)
		h.Add(&b, &a)
		point.x.Multiply(&e, &f)
		point.y.Multiply(&g, &h)
		point.z.Multiply(&f, &g)
		product.Multiply(&e, &h)
	}
	return point, product
}

// Indexes of the points that a capsule is made from.
const (
	pointIndex            = iota // rG
	commitmentIndex              // sG
	secondPointIndex             // rH
	secondCommitmentIndex        // sH
	sharedPointIndex             // rY
	capsulePointCount
)

func multiplyCapsuleBases(points *[capsulePointCount]projectivePoint, keyTable *baseTable, randomness, nonce *edwards25519.Scalar) {
	randomnessDigits, nonceDigits := getDigits(randomness), getDigits(nonce)
	points[pointIndex], _ = getGeneratorTable().multiplyScalar(&randomnessDigits)
	points[commitmentIndex], _ = getGeneratorTable().multiplyScalar(&nonceDigits)
	points[secondPointIndex], _ = getSecondGeneratorTable().multiplyScalar(&randomnessDigits)
	points[secondCommitmentIndex], _ = getSecondGeneratorTable().multiplyScalar(&nonceDigits)
	points[sharedPointIndex], _ = keyTable.multiplyScalar(&randomnessDigits)
}

func newScalar(value uint32) *edwards25519.Scalar {
	scalar := parseChallenge([]byte{byte(value), byte(value >> 8), byte(value >> 16), byte(value >> 24)})
	return &scalar
}
