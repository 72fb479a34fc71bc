//go:build !purego

package threshold

import (
	"slices"
	"sync"

	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"
	"golang.org/x/sys/cpu"
)

// vectorArithmetic processes laneCount points at a time with AVX-512 IFMA. The five fixed-base
// multiplications of one capsule share a vector, so wrapping needs no batch.
type vectorArithmetic struct{}

func selectArithmetic() arithmetic {
	if cpu.X86.HasAVX512F && cpu.X86.HasAVX512DQ && cpu.X86.HasAVX512IFMA {
		return vectorArithmetic{}
	}
	return portableArithmetic{}
}

// laneDigits is one digit for each lane.
type laneDigits [laneCount]int8

// vectorAddend is a vectorEntry of projective points.
type vectorAddend struct {
	vectorEntry
	doubledZ vector
}

// selectBaseMultiple sets each lane of laneMasks[i] to its digit times the base of rows[i], in
// which lane j holds multiple j+1. Other lanes get the identity.
//
//go:noescape
func selectBaseMultiple(result *vectorEntry, rows *[maxBaseCount]*vectorEntry, laneMasks *[maxBaseCount]uint8, digit *laneDigits)

// selectPointMultiple sets each lane to its digit times its point; multiples[j] holds multiple j+1.
//
//go:noescape
func selectPointMultiple(result *vectorAddend, multiples *[multipleCount]vectorAddend, digit *laneDigits)

var (
	oneVector             = newVector(new(field.Element).One())
	doubledConstantVector = newVector(new(field.Element).Add(curveConstant, curveConstant))
	// squareRootOfMinusOne is a field element whose square is -1.
	squareRootOfMinusOne, _ = new(field.Element).SqrtRatio(new(field.Element).Negate(new(field.Element).One()), new(field.Element).One())
)

// accumulator is laneCount points in extended coordinates, with scratch space. The heap aligns it
// to a cache line, which the stack does not.
type accumulator struct {
	x, y, z, t             vector
	a, b, c, d, e, f, g, h vector
	addend                 vectorAddend
}

var accumulatorPool = sync.Pool{New: func() any { return new(accumulator) }}

func (p *accumulator) setIdentity() {
	p.x, p.y, p.z, p.t = vector{}, *oneVector, *oneVector, vector{}
}

// storePoints copies the first len(points) lanes.
func (p *accumulator) storePoints(points []edwards25519.Point) {
	for lane := range points {
		x, y, z, t := p.x.getLane(lane), p.y.getLane(lane), p.z.getLane(lane), p.t.getLane(lane)
		setCoordinates(&points[lane], &x, &y, &z, &t)
	}
}

func (p *accumulator) storeAddend(addend *vectorAddend) {
	addVectors(&addend.sum, &p.y, &p.x)
	subtractVectors(&addend.difference, &p.y, &p.x)
	multiplyVectors(&addend.product, &p.t, doubledConstantVector)
	addVectors(&addend.doubledZ, &p.z, &p.z)
}

// addEntry adds entry, given twice the product of both z coordinates in p.d. The formulas here and
// in doublePoints are those of Hisil, Wong, Carter and Dawson.
func (p *accumulator) addEntry(entry *vectorEntry) {
	subtractVectors(&p.a, &p.y, &p.x)
	addVectors(&p.b, &p.y, &p.x)
	multiplyVectors(&p.c, &p.t, &entry.product)
	multiplyVectors(&p.a, &p.a, &entry.difference)
	multiplyVectors(&p.b, &p.b, &entry.sum)
	subtractVectors(&p.f, &p.d, &p.c)
	addVectors(&p.g, &p.d, &p.c)
	subtractVectors(&p.e, &p.b, &p.a)
	addVectors(&p.h, &p.b, &p.a)
	multiplyVectors(&p.z, &p.f, &p.g)
	multiplyVectors(&p.x, &p.e, &p.f)
	multiplyVectors(&p.y, &p.g, &p.h)
	multiplyVectors(&p.t, &p.e, &p.h)
}

func (p *accumulator) addPoints(addend *vectorAddend) {
	multiplyVectors(&p.d, &p.z, &addend.doubledZ)
	p.addEntry(&addend.vectorEntry)
}

// doublePoints doubles count times.
func (p *accumulator) doublePoints(count int) {
	for range count {
		addVectors(&p.e, &p.x, &p.y)
		multiplyVectors(&p.a, &p.x, &p.x)
		multiplyVectors(&p.b, &p.y, &p.y)
		multiplyVectors(&p.c, &p.z, &p.z)
		multiplyVectors(&p.e, &p.e, &p.e)
		addVectors(&p.h, &p.a, &p.b)
		subtractVectors(&p.g, &p.a, &p.b)
		addVectors(&p.c, &p.c, &p.c)
		subtractVectors(&p.e, &p.h, &p.e)
		addVectors(&p.f, &p.c, &p.g)
		multiplyVectors(&p.y, &p.g, &p.h)
		multiplyVectors(&p.x, &p.e, &p.f)
		multiplyVectors(&p.z, &p.f, &p.g)
	}
	multiplyVectors(&p.t, &p.e, &p.h)
}

func (t *baseTable) getVectorRows() *[digitCount]vectorEntry {
	t.vectorRowsOnce.Do(func() {
		t.vectorRows = new([digitCount]vectorEntry)
		for i := range t.entries {
			for lane, entry := range t.entries[i] {
				t.vectorRows[i].sum.setLane(lane, &entry.sum)
				t.vectorRows[i].difference.setLane(lane, &entry.difference)
				t.vectorRows[i].product.setLane(lane, &entry.product)
			}
		}
	})
	return t.vectorRows
}

func (vectorArithmetic) multiplyBases(tables []*baseTable, scalars []*edwards25519.Scalar) []edwards25519.Point {
	products := make([]edwards25519.Point, len(tables))
	sum := accumulatorPool.Get().(*accumulator)
	defer accumulatorPool.Put(sum)
	for start := 0; start < len(tables); start += laneCount {
		end := min(start+laneCount, len(tables))
		bases := append(make([]*[digitCount]vectorEntry, 0, maxBaseCount), tables[start].getVectorRows())
		var laneMasks [maxBaseCount]uint8
		var scalarDigits [digitCount]laneDigits
		for lane, table := range tables[start:end] {
			if !slices.Contains(bases, table.getVectorRows()) {
				bases = append(bases, table.getVectorRows())
			}
			laneMasks[slices.Index(bases, table.getVectorRows())] |= 1 << lane
			for i, digit := range newDigits(scalars[start+lane].Bytes())[:digitCount] {
				scalarDigits[i][lane] = digit
			}
		}
		for len(bases) < maxBaseCount {
			bases = append(bases, bases[0])
		}
		sum.setIdentity()
		for i := range scalarDigits {
			selectBaseMultiple(&sum.addend.vectorEntry, &[maxBaseCount]*vectorEntry{&bases[0][i], &bases[1][i], &bases[2][i]}, &laneMasks, &scalarDigits[i])
			addVectors(&sum.d, &sum.z, &sum.z)
			sum.addEntry(&sum.addend.vectorEntry)
		}
		sum.storePoints(products[start:end])
	}
	return products
}

// multiplyPoints relies on sumMultiples, which here takes the same time for all factors of one length.
func (v vectorArithmetic) multiplyPoints(scalar *edwards25519.Scalar, points []edwards25519.Point) []edwards25519.Point {
	return v.sumMultiples(1, slices.Repeat([]digits{newDigits(scalar.Bytes())[:digitCount]}, len(points)), points)
}

func (vectorArithmetic) sumMultiples(termCount int, factors []digits, points []edwards25519.Point) []edwards25519.Point {
	sums := make([]edwards25519.Point, len(points)/termCount)
	multiples := make([][multipleCount]vectorAddend, termCount)
	sum := accumulatorPool.Get().(*accumulator)
	defer accumulatorPool.Put(sum)
	for start := 0; start < len(sums); start += laneCount {
		end := min(start+laneCount, len(sums))
		for term := range multiples {
			sum.setIdentity()
			for lane := range end - start {
				x, y, z, t := points[(start+lane)*termCount+term].ExtendedCoordinates()
				sum.x.setLane(lane, x)
				sum.y.setLane(lane, y)
				sum.z.setLane(lane, z)
				sum.t.setLane(lane, t)
			}
			sum.storeAddend(&multiples[term][0])
			for i := 1; i < multipleCount; i++ {
				sum.addPoints(&multiples[term][0])
				sum.storeAddend(&multiples[term][i])
			}
		}
		sum.setIdentity()
		for position := getMaxDigitCount(factors[start*termCount:end*termCount]) - 1; position >= 0; position-- {
			for term := range multiples {
				var digit laneDigits
				for lane := range end - start {
					if factor := factors[(start+lane)*termCount+term]; position < len(factor) {
						digit[lane] = factor[position]
					}
				}
				selectPointMultiple(&sum.addend, &multiples[term], &digit)
				sum.addPoints(&sum.addend)
			}
			if position > 0 {
				sum.doublePoints(4)
			}
		}
		sum.storePoints(sums[start:end])
	}
	return sums
}

// decodePoints solves x^2 = (y^2 - 1) / (d y^2 + 1) as in RFC 8032, with the exponentiation in a vector.
func (vectorArithmetic) decodePoints(encodings [][]byte) ([]edwards25519.Point, []bool) {
	points, valid := make([]edwards25519.Point, len(encodings)), make([]bool, len(encodings))
	one, powers := new(field.Element).One(), new(vector)
	for start := 0; start < len(encodings); start += laneCount {
		batch := encodings[start:min(start+laneCount, len(encodings))]
		var ys, numerators, denominators [laneCount]field.Element
		var x, t field.Element
		for lane, encoding := range batch {
			_, err := ys[lane].SetBytes(encoding)
			valid[start+lane] = err == nil
			t.Square(&ys[lane])
			numerators[lane].Subtract(&t, one)
			denominators[lane].Add(t.Multiply(&t, curveConstant), one)
			powers.setLane(lane, t.Multiply(&numerators[lane], &denominators[lane]))
		}
		raiseVector(powers)
		for lane, encoding := range batch {
			// With u and v for the two, u (uv)^((p-5)/8) is a root of u/v or of -u/v, if either has one.
			x = powers.getLane(lane)
			x.Multiply(&x, &numerators[lane])
			if t.Multiply(t.Square(&x), &denominators[lane]).Equal(&numerators[lane]) == 0 {
				x.Multiply(&x, squareRootOfMinusOne)
			}
			point := points[start+lane].Set(edwards25519.NewIdentityPoint())
			if valid[start+lane] {
				x.Select(t.Negate(&x), &x, x.IsNegative()^int(encoding[pointSize-1]>>7))
				_, err := point.SetExtendedCoordinates(&x, &ys[lane], one, t.Multiply(&x, &ys[lane]))
				valid[start+lane] = err == nil
			}
		}
	}
	return points, valid
}
