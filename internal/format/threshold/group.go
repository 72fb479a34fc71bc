package threshold

import (
	"crypto/cipher"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"io"
	"math/big"

	"filippo.io/edwards25519"
	"github.com/drand/kyber"
	reference "github.com/drand/kyber/group/edwards25519"
	"github.com/drand/kyber/share/dkg"
)

// curveSuite is kyber's Ed25519 suite, with equal encodings, on the arithmetic that the rest of this package uses.
// kyber evaluates polynomials at share indexes, and its own points multiply by those as slowly as by a secret.
// See journal/decisions/many-sites.md.
type curveSuite struct{ dkg.Suite }

var suite dkg.Suite = curveSuite{reference.NewBlakeSHA256Ed25519()}

func (curveSuite) Scalar() kyber.Scalar { return new(groupScalar) }
func (curveSuite) Point() kyber.Point   { return new(groupPoint).Null() }

// groupScalar implements kyber.Scalar in constant time.
type groupScalar struct {
	value edwards25519.Scalar
	// publicDigits is set only by SetInt64, which kyber calls only with share indexes. Every other change clears it.
	publicDigits shortScalar
}

func getScalarValue(scalar kyber.Scalar) *edwards25519.Scalar { return &scalar.(*groupScalar).value }

// getTarget returns the value for an operation that overwrites it.
func (s *groupScalar) getTarget() *edwards25519.Scalar {
	s.publicDigits = nil
	return &s.value
}

func (s *groupScalar) MarshalBinary() ([]byte, error)         { return s.value.Bytes(), nil }
func (s *groupScalar) MarshalSize() int                       { return scalarSize }
func (s *groupScalar) MarshalTo(w io.Writer) (int, error)     { return w.Write(s.value.Bytes()) }
func (s *groupScalar) UnmarshalFrom(r io.Reader) (int, error) { return readValue(r, s) }
func (s *groupScalar) String() string                         { return "scalar" }
func (s *groupScalar) Equal(other kyber.Scalar) bool {
	return s.value.Equal(getScalarValue(other)) == 1
}
func (s *groupScalar) Clone() kyber.Scalar { return new(groupScalar).Set(s) }
func (s *groupScalar) Zero() kyber.Scalar  { return s.Set(new(groupScalar)) }
func (s *groupScalar) One() kyber.Scalar   { return s.Set(&groupScalar{value: *newScalar(1)}) }

func (s *groupScalar) Div(a, b kyber.Scalar) kyber.Scalar { return s.Mul(a, new(groupScalar).Inv(b)) }

func (s *groupScalar) UnmarshalBinary(data []byte) error {
	_, err := s.getTarget().SetCanonicalBytes(data)
	return err
}

func (s *groupScalar) Set(a kyber.Scalar) kyber.Scalar {
	s.getTarget().Set(getScalarValue(a))
	return s
}

func (s *groupScalar) SetInt64(value int64) kyber.Scalar {
	integer := big.NewInt(value)
	s.SetBytes(binary.LittleEndian.AppendUint64(nil, new(big.Int).Abs(integer).Uint64()))
	if value < 0 {
		return s.Neg(s)
	}
	s.publicDigits = convertInteger(integer)
	return s
}

// SetBytes reduces a little-endian integer of up to 64 bytes, which is a hash in kyber's calls.
func (s *groupScalar) SetBytes(data []byte) kyber.Scalar {
	if _, err := s.getTarget().SetUniformBytes(append(data[:len(data):len(data)], make([]byte, max(0, 2*scalarSize-len(data)))...)); err != nil {
		panic(err)
	}
	return s
}

func (s *groupScalar) Pick(random cipher.Stream) kyber.Scalar {
	data := make([]byte, 2*scalarSize)
	random.XORKeyStream(data, data)
	return s.SetBytes(data)
}

func (s *groupScalar) Add(a, b kyber.Scalar) kyber.Scalar {
	s.getTarget().Add(getScalarValue(a), getScalarValue(b))
	return s
}

func (s *groupScalar) Sub(a, b kyber.Scalar) kyber.Scalar {
	s.getTarget().Subtract(getScalarValue(a), getScalarValue(b))
	return s
}

func (s *groupScalar) Mul(a, b kyber.Scalar) kyber.Scalar {
	s.getTarget().Multiply(getScalarValue(a), getScalarValue(b))
	return s
}

func (s *groupScalar) Neg(a kyber.Scalar) kyber.Scalar {
	s.getTarget().Negate(getScalarValue(a))
	return s
}

func (s *groupScalar) Inv(a kyber.Scalar) kyber.Scalar {
	s.getTarget().Invert(getScalarValue(a))
	return s
}

// groupPoint implements kyber.Point. It embeds no data.
type groupPoint struct{ value edwards25519.Point }

func getPointValue(point kyber.Point) *edwards25519.Point { return &point.(*groupPoint).value }

func (p *groupPoint) setValue(value *edwards25519.Point) kyber.Point {
	p.value.Set(value)
	return p
}

func (p *groupPoint) MarshalBinary() ([]byte, error)         { return p.value.Bytes(), nil }
func (p *groupPoint) MarshalSize() int                       { return pointSize }
func (p *groupPoint) MarshalTo(w io.Writer) (int, error)     { return w.Write(p.value.Bytes()) }
func (p *groupPoint) UnmarshalFrom(r io.Reader) (int, error) { return readValue(r, p) }
func (p *groupPoint) String() string                         { return hex.EncodeToString(p.value.Bytes()) }
func (p *groupPoint) Equal(other kyber.Point) bool           { return p.value.Equal(getPointValue(other)) == 1 }
func (p *groupPoint) Null() kyber.Point                      { return p.setValue(edwards25519.NewIdentityPoint()) }
func (p *groupPoint) Base() kyber.Point                      { return p.setValue(edwards25519.NewGeneratorPoint()) }
func (p *groupPoint) Set(other kyber.Point) kyber.Point      { return p.setValue(getPointValue(other)) }
func (p *groupPoint) Clone() kyber.Point                     { return new(groupPoint).Set(p) }
func (p *groupPoint) Neg(a kyber.Point) kyber.Point {
	return p.setValue(p.value.Negate(getPointValue(a)))
}
func (p *groupPoint) EmbedLen() int         { return 0 }
func (p *groupPoint) Data() ([]byte, error) { return nil, errors.ErrUnsupported }

func (p *groupPoint) Embed(_ []byte, random cipher.Stream) kyber.Point { return p.Pick(random) }

func (p *groupPoint) Pick(random cipher.Stream) kyber.Point {
	return p.Mul(new(groupScalar).Pick(random), nil)
}

func (p *groupPoint) UnmarshalBinary(data []byte) error {
	_, err := p.value.SetBytes(data)
	return err
}

func (p *groupPoint) Add(a, b kyber.Point) kyber.Point {
	return p.setValue(p.value.Add(getPointValue(a), getPointValue(b)))
}

func (p *groupPoint) Sub(a, b kyber.Point) kyber.Point {
	return p.setValue(p.value.Subtract(getPointValue(a), getPointValue(b)))
}

// Mul takes nil for the generator. Its time depends on scalar only if that is a share index.
func (p *groupPoint) Mul(scalar kyber.Scalar, point kyber.Point) kyber.Point {
	switch digits := scalar.(*groupScalar).publicDigits; {
	case point == nil:
		p.value.ScalarBaseMult(getScalarValue(scalar))
	case digits != nil:
		p.value = sumShortMultiples([]shortScalar{digits}, []edwards25519.Point{*getPointValue(point)})
	default:
		p.value.ScalarMult(getScalarValue(scalar), getPointValue(point))
	}
	return p
}

func readValue(reader io.Reader, value kyber.Marshaling) (int, error) {
	data := make([]byte, value.MarshalSize())
	if count, err := io.ReadFull(reader, data); err != nil {
		return count, err
	}
	return len(data), value.UnmarshalBinary(data)
}
