package threshold

import (
	"crypto/sha256"
	"encoding/binary"
	"sync"

	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"
)

// A scalar is cut into signed digits of 4 bits, from -8 to 8.
const (
	digitCount    = 64
	multipleCount = 8
)

// arithmetic is the batched curve arithmetic that dominates the cost of a capsule. All
// implementations return the same points.
type arithmetic interface {
	// decodePoints returns the identity, and false in valid, for each encoding that is not a point.
	decodePoints(encodings [][]byte) (points []edwards25519.Point, valid []bool)
	// multiplyBases returns scalars[i] times the base of tables[i], in constant time. tables has at
	// most maxBaseCount distinct elements.
	multiplyBases(tables []*baseTable, scalars []*edwards25519.Scalar) []edwards25519.Point
	// multiplyPoints returns scalar times each point, in constant time.
	multiplyPoints(scalar *edwards25519.Scalar, points []edwards25519.Point) []edwards25519.Point
	// sumMultiples returns, for each run of termCount elements, the sum of factors[i] * points[i].
	// Its time grows with the length of the factors, which must be public. The library's routines
	// double 256 times however short the factors are.
	sumMultiples(termCount int, factors []digits, points []edwards25519.Point) []edwards25519.Point
}

// maxBaseCount covers the two generators and the public key.
const maxBaseCount = 3

var curve = selectArithmetic()

// projectivePoint is the point (x/z, y/z).
type projectivePoint struct{ x, y, z field.Element }

// tableEntry is an affine point in the form (y+x, y-x, 2dxy), which adds in 7 multiplications.
type tableEntry struct{ sum, difference, product field.Element }

// baseTable holds (j+1) * 16^i * base at [i][j].
type baseTable struct {
	entries [digitCount][multipleCount]tableEntry
	// vectorRows is a transposed copy of entries, made on first use by the vector arithmetic.
	vectorRows     *[digitCount]vectorEntry
	vectorRowsOnce sync.Once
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

// curveConstant is d = -121665/121666.
var curveConstant = func() *field.Element {
	constant := new(field.Element).Mult32(new(field.Element).One(), 121666)
	return constant.Negate(constant.Mult32(constant.Invert(constant), 121665))
}()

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

// encodePoints returns the RFC 8032 encoding of each point.
func encodePoints(points []edwards25519.Point) [][pointSize]byte {
	affine := make([]projectivePoint, len(points))
	for i := range points {
		affine[i] = toProjective(&points[i])
	}
	normalizePoints(affine)
	encodings := make([][pointSize]byte, len(points))
	for i := range affine {
		copy(encodings[i][:], affine[i].y.Bytes())
		encodings[i][pointSize-1] |= byte(affine[i].x.IsNegative() << 7)
	}
	return encodings
}

// setCoordinates sets point to the result of a computation, which is on the curve unless the code
// or the processor is faulty.
func setCoordinates(point *edwards25519.Point, x, y, z, t *field.Element) {
	if _, err := point.SetExtendedCoordinates(x, y, z, t); err != nil {
		panic(err)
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
	doubledConstant := new(field.Element).Add(curveConstant, curveConstant)
	for i := range points {
		point, entry := &points[i], &table.entries[i/multipleCount][i%multipleCount]
		entry.sum.Add(&point.y, &point.x)
		entry.difference.Subtract(&point.y, &point.x)
		entry.product.Multiply(entry.product.Multiply(&point.x, &point.y), doubledConstant)
	}
	return table
}

// digits is an integer in base 16 with digits from -8 to 8, least significant first.
type digits []int8

// newDigits converts a little-endian magnitude in constant time. The result has two digits per
// byte and one for the carry, which is 0 for a scalar.
func newDigits(magnitude []byte) digits {
	result := make(digits, 2*len(magnitude)+1)
	for i, value := range magnitude {
		result[2*i], result[2*i+1] = int8(value&15), int8(value>>4)
	}
	for i := range len(result) - 1 {
		carry := (result[i] + 8) >> 4
		result[i] -= carry << 4
		result[i+1] += carry
	}
	return result
}

// negateDigits changes the sign of d and returns it.
func (d digits) negateDigits() digits {
	for i := range d {
		d[i] = -d[i]
	}
	return d
}

func newScalar(value uint32) *edwards25519.Scalar {
	return new(parseShortScalar(binary.LittleEndian.AppendUint32(nil, value)))
}

// parseShortScalar returns the scalar of at most challengeSize little-endian bytes.
func parseShortScalar(encoding []byte) (scalar edwards25519.Scalar) {
	var padded [scalarSize]byte
	copy(padded[:challengeSize], encoding)
	if _, err := scalar.SetCanonicalBytes(padded[:]); err != nil {
		panic(err) // 128 bits are below the group order
	}
	return scalar
}
