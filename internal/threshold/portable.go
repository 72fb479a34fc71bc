package threshold

import (
	"crypto/subtle"

	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"
)

// portableArithmetic processes one point at a time, on any processor.
type portableArithmetic struct{}

func (portableArithmetic) decodePoints(encodings [][]byte) ([]edwards25519.Point, []bool) {
	points, valid := make([]edwards25519.Point, len(encodings)), make([]bool, len(encodings))
	for i, encoding := range encodings {
		_, err := points[i].Set(edwards25519.NewIdentityPoint()).SetBytes(encoding)
		valid[i] = err == nil
	}
	return points, valid
}

func (portableArithmetic) multiplyBases(tables []*baseTable, scalars []*edwards25519.Scalar) []edwards25519.Point {
	products := make([]edwards25519.Point, len(tables))
	for i, table := range tables {
		table.multiplyBase(&products[i], newDigits(scalars[i].Bytes()))
	}
	return products
}

func (portableArithmetic) multiplyPoints(scalar *edwards25519.Scalar, points []edwards25519.Point) []edwards25519.Point {
	products := make([]edwards25519.Point, len(points))
	for i := range points {
		products[i].ScalarMult(scalar, &points[i])
	}
	return products
}

func (portableArithmetic) sumMultiples(termCount int, factors []digits, points []edwards25519.Point) []edwards25519.Point {
	sums := make([]edwards25519.Point, len(points)/termCount)
	multiples := make([][multipleCount]edwards25519.Point, termCount)
	for run := range sums {
		runFactors := factors[run*termCount:][:termCount]
		for term := range multiples {
			multiples[term][0] = points[run*termCount+term]
			for i := 1; i < multipleCount; i++ {
				multiples[term][i].Add(&multiples[term][i-1], &multiples[term][0])
			}
		}
		sum := sums[run].Set(edwards25519.NewIdentityPoint())
		for position := getMaxDigitCount(runFactors) - 1; position >= 0; position-- {
			sum.Double(sum).Double(sum).Double(sum).Double(sum)
			for term, factor := range runFactors {
				switch {
				case position >= len(factor):
				case factor[position] > 0:
					sum.Add(sum, &multiples[term][factor[position]-1])
				case factor[position] < 0:
					sum.Subtract(sum, &multiples[term][-factor[position]-1])
				}
			}
		}
	}
	return sums
}

func getMaxDigitCount(factors []digits) (count int) {
	for _, factor := range factors {
		count = max(count, len(factor))
	}
	return count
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

// multiplyBase sets product to the table's base times scalar.
func (t *baseTable) multiplyBase(product *edwards25519.Point, scalar digits) {
	var entry tableEntry
	var x, y, z, xy, a, b, c, d, e, f, g, h field.Element
	y.One()
	z.One()
	for i := range t.entries {
		// The complete addition law of Hisil, Wong, Carter and Dawson, with their variable names.
		entry.selectEntry(&t.entries[i], scalar[i])
		a.Multiply(a.Subtract(&y, &x), &entry.difference)
		b.Multiply(b.Add(&y, &x), &entry.sum)
		c.Multiply(&xy, &entry.product)
		d.Add(&z, &z)
		e.Subtract(&b, &a)
		f.Subtract(&d, &c)
		g.Add(&d, &c)
		h.Add(&b, &a)
		x.Multiply(&e, &f)
		y.Multiply(&g, &h)
		z.Multiply(&f, &g)
		xy.Multiply(&e, &h)
	}
	setCoordinates(product, &x, &y, &z, &xy)
}
