package threshold

import (
	"crypto/sha256"
	"encoding/binary"
	"sync"

	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"
)

// A scalar, which is below 2^253, is cut into signed digits from -multipleCount to multipleCount.
const (
	digitBits     = 5
	digitCount    = 253/digitBits + 1
	multipleCount = 1 << (digitBits - 1)
)

// projectivePoint is the point (x/z, y/z).
type projectivePoint struct{ x, y, z field.Element }

// tableEntry is an affine point in the form (y+x, y-x, 2dxy), which adds in 7 multiplications.
type tableEntry struct{ sum, difference, product field.Element }

// packedColumn has one coordinate of each multiple, in little-endian words. Selecting among words is
// several times as fast as field.Element.Select.
type packedColumn [multipleCount][4]uint64

// tableRow has the tableEntry of (j+1) times its base at index j.
type tableRow struct{ sums, differences, products packedColumn }

// baseTable has the row of 2^(digitBits*i) times its base at index i.
type baseTable struct{ rows [digitCount]tableRow }

var (
	getGeneratorTable = sync.OnceValue(func() *baseTable { return newBaseTable(edwards25519.NewGeneratorPoint()) })
	// The second generator H comes from a hash, so nobody knows its discrete logarithm.
	getSecondGenerator      = sync.OnceValue(deriveSecondGenerator)
	getSecondGeneratorTable = sync.OnceValue(func() *baseTable { return newBaseTable(getSecondGenerator()) })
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
		encodings[i] = points[i].encodeNormalized()
	}
}

func (p *projectivePoint) encodeNormalized() [pointSize]byte {
	encoding := [pointSize]byte(p.y.Bytes())
	encoding[pointSize-1] |= byte(p.x.IsNegative() << 7)
	return encoding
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
		point, row, value := &points[i], &table.rows[i/multipleCount], new(field.Element)
		row.sums.setElement(i%multipleCount, value.Add(&point.y, &point.x))
		row.differences.setElement(i%multipleCount, value.Subtract(&point.y, &point.x))
		row.products.setElement(i%multipleCount, value.Multiply(value.Multiply(&point.x, &point.y), doubledConstant))
	}
	return table
}

func (c *packedColumn) setElement(index int, value *field.Element) {
	encoding := value.Bytes()
	for i := range c[index] {
		c[index][i] = binary.LittleEndian.Uint64(encoding[8*i:])
	}
}

// selectElement sets dst to the element whose mask is all ones, or to lowWord if all masks are zero. It reads every element.
func (c *packedColumn) selectElement(dst *field.Element, masks *[multipleCount]uint64, lowWord uint64) {
	w0, w1, w2, w3 := lowWord, uint64(0), uint64(0), uint64(0)
	for i := 0; i < multipleCount; i += 2 {
		m, n, first, second := masks[i], masks[i+1], &c[i], &c[i+1]
		w0 |= first[0]&m | second[0]&n
		w1 |= first[1]&m | second[1]&n
		w2 |= first[2]&m | second[2]&n
		w3 |= first[3]&m | second[3]&n
	}
	var encoding [32]byte
	binary.LittleEndian.PutUint64(encoding[0:], w0)
	binary.LittleEndian.PutUint64(encoding[8:], w1)
	binary.LittleEndian.PutUint64(encoding[16:], w2)
	binary.LittleEndian.PutUint64(encoding[24:], w3)
	_, _ = dst.SetBytes(encoding[:]) // It fails only for another length.
}

// digit is a signed digit in the form that selects a tableEntry without a branch.
type digit struct {
	// masks is all ones at the index of the magnitude minus 1, and otherwise zero.
	masks [multipleCount]uint64
	// isZero and isNegative are 0 or 1.
	isZero     uint64
	isNegative int
}

// scalarDigits has the least significant digit first.
type scalarDigits [digitCount]digit

func (d *scalarDigits) setScalar(scalar *edwards25519.Scalar) {
	var padded [scalarSize + 1]byte
	copy(padded[:], scalar.Bytes())
	carry := int64(0)
	for i := range d {
		offset := i * digitBits
		value := int64(binary.LittleEndian.Uint16(padded[offset/8:])>>(offset%8)&(1<<digitBits-1)) + carry
		carry = (value + multipleCount) >> digitBits
		value -= carry << digitBits
		signMask := value >> 63
		oneHot := uint64(1) << (uint64((value+signMask)^signMask) & 63)
		d[i].isZero, d[i].isNegative = oneHot&1, int(signMask&1)
		for j := range d[i].masks {
			oneHot >>= 1
			d[i].masks[j] = -(oneHot & 1)
		}
	}
}

// selectEntry sets e to d times the base of row, except that e.product lacks the sign of d.
func (e *tableEntry) selectEntry(row *tableRow, d *digit) {
	row.sums.selectElement(&e.sum, &d.masks, d.isZero)
	row.differences.selectElement(&e.difference, &d.masks, d.isZero)
	row.products.selectElement(&e.product, &d.masks, 0)
	e.sum.Swap(&e.difference, d.isNegative)
}

// multiplyScalar returns the extended coordinates of the table's base times the scalar with digits.
func (t *baseTable) multiplyScalar(digits *scalarDigits) (point projectivePoint, product field.Element) {
	point.y.One()
	point.z.One()
	var entry tableEntry
	var a, b, c, d, e, f, g, h field.Element
	for i := range digits {
		// The complete addition law of Hisil, Wong, Carter and Dawson, with their variable names.
		entry.selectEntry(&t.rows[i], &digits[i])
		a.Multiply(a.Subtract(&point.y, &point.x), &entry.difference)
		b.Multiply(b.Add(&point.y, &point.x), &entry.sum)
		c.Multiply(&product, &entry.product)
		d.Add(&point.z, &point.z)
		e.Subtract(&b, &a)
		f.Subtract(&d, &c)
		g.Add(&d, &c)
		f.Swap(&g, digits[i].isNegative) // negates c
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

type capsulePoints [capsulePointCount]projectivePoint

func multiplyCapsuleBases(points *capsulePoints, keyTable *baseTable, randomness, nonce *edwards25519.Scalar) {
	var digits scalarDigits
	digits.setScalar(randomness)
	points[pointIndex], _ = getGeneratorTable().multiplyScalar(&digits)
	points[secondPointIndex], _ = getSecondGeneratorTable().multiplyScalar(&digits)
	points[sharedPointIndex], _ = keyTable.multiplyScalar(&digits)
	digits.setScalar(nonce)
	points[commitmentIndex], _ = getGeneratorTable().multiplyScalar(&digits)
	points[secondCommitmentIndex], _ = getSecondGeneratorTable().multiplyScalar(&digits)
}

func newScalar(value uint32) *edwards25519.Scalar {
	scalar := parseChallenge([]byte{byte(value), byte(value >> 8), byte(value >> 16), byte(value >> 24)})
	return &scalar
}
