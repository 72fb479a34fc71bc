// Package threshold implements TDH2 threshold encryption (Shoup and Gennaro) on edwards25519, and
// the generation and resharing of its key.
//
// Anyone can wrap a secret in a capsule under the public key and a label. A holder decrypts a
// capsule partially only after verifying that it was made for that label, and the reader combines
// the partials of a threshold of holders of one epoch. No function here computes the private key.
//
// Operations on shares, secrets and capsule randomness take constant time.
package threshold

import (
	"crypto/sha256"
	"crypto/sha512"
	"crypto/subtle"
	"sync"

	"filippo.io/edwards25519"

	"github.com/fedstore/fedstore/internal/base/cache"
	"github.com/fedstore/fedstore/internal/base/errcode"
)

// Sizes in bytes.
const (
	SecretSize  = 32
	CapsuleSize = responseOffset + scalarSize

	pointSize     = 32
	scalarSize    = 32
	tagSize       = 16
	challengeSize = 16
)

// Offsets in a capsule. G and H are the two generators, Y is the public key, and r and s are
// random scalars.
const (
	maskedOffset      = 0                             // secret XOR hash(rY)
	tagOffset         = maskedOffset + SecretSize     // lets the reader detect a wrong rY
	pointOffset       = tagOffset + tagSize           // rG
	secondPointOffset = pointOffset + pointSize       // rH
	challengeOffset   = secondPointOffset + pointSize // e = hash(the above, sG, sH)
	responseOffset    = challengeOffset + challengeSize
)

// domain is the first byte of each hash input after the context.
type domain byte

const (
	domainRandomness domain = iota + 1
	domainProofNonce
	domainMask
	domainTag
	domainChallenge
	domainPartialNonce
	domainPartialChallenge
)

// Secret is the plaintext of a capsule. It must be uniformly random.
type Secret = [SecretSize]byte

// labelContext is the hash of the format version, public key and label. Every other hash of a
// capsule starts with it.
type labelContext [sha256.Size]byte

func newLabelContext(publicKey, label []byte) labelContext {
	input := append(make([]byte, 0, 256), "fedstore tdh2 v1"...)
	return sha256.Sum256(append(append(input, publicKey...), label...))
}

// appendInput appends the hash input for parts, whose sizes are fixed by purpose.
func (c *labelContext) appendInput(dst []byte, purpose domain, parts [][]byte) []byte {
	dst = append(append(dst, c[:]...), byte(purpose))
	for _, part := range parts {
		dst = append(dst, part...)
	}
	return dst
}

func (c *labelContext) hashToBytes(purpose domain, parts ...[]byte) [sha256.Size]byte {
	return sha256.Sum256(c.appendInput(make([]byte, 0, 256), purpose, parts))
}

func (c *labelContext) hashToScalar(dst *edwards25519.Scalar, purpose domain, parts ...[]byte) {
	digest := sha512.Sum512(c.appendInput(make([]byte, 0, 256), purpose, parts))
	if _, err := dst.SetUniformBytes(digest[:]); err != nil {
		panic(err) // the digest has the required 64 bytes
	}
}

// PublicKey wraps secrets. It is safe for concurrent use.
type PublicKey struct {
	encoding [pointSize]byte
	table    *baseTable
}

// maxCachedKeyCount exceeds the 16 keys that rising thresholds give a federation of 50 sites.
const maxCachedKeyCount = 64

var (
	publicKeyMutex sync.Mutex
	publicKeys     = cache.New[string, *PublicKey](maxCachedKeyCount)
)

// ParsePublicKey decodes a federation key and precomputes its multiples.
func ParsePublicKey(encoding []byte) (*PublicKey, error) {
	publicKeyMutex.Lock()
	defer publicKeyMutex.Unlock()
	if key, isCached := publicKeys.Get(string(encoding)); isCached {
		return key, nil
	}
	point, err := new(edwards25519.Point).SetBytes(encoding)
	if err != nil || !hasPrimeOrder(point) {
		return nil, errcode.New(errcode.Invalid, "public key %x is not a point of prime order", encoding)
	}
	key := &PublicKey{encoding: [pointSize]byte(encoding), table: newBaseTable(point)}
	publicKeys.Set(string(encoding), key)
	return key, nil
}

// AppendCapsule appends the capsule of secret under label to dst. Its randomness is derived from
// the secret, label and key, so equal arguments give equal bytes.
func (k *PublicKey) AppendCapsule(dst []byte, secret *Secret, label []byte) []byte {
	return k.appendCapsule(dst, secret, label, new(capsulePoints))
}

// appendCapsule also sets points, which it normalizes.
func (k *PublicKey) appendCapsule(dst []byte, secret *Secret, label []byte, points *capsulePoints) []byte {
	context := newLabelContext(k.encoding[:], label)
	randomness, nonce := context.deriveScalars(secret)
	multiplyCapsuleBases(points, k.table, &randomness, &nonce)
	normalizePoints(points[:])
	capsule := context.encodeCapsule(secret, &randomness, &nonce, points)
	return append(dst, capsule[:]...)
}

// deriveScalars returns r and s.
func (c *labelContext) deriveScalars(secret *Secret) (randomness, nonce edwards25519.Scalar) {
	c.hashToScalar(&randomness, domainRandomness, secret[:])
	c.hashToScalar(&nonce, domainProofNonce, secret[:])
	return randomness, nonce
}

// encodeCapsule requires normalized points.
func (c *labelContext) encodeCapsule(
	secret *Secret, randomness, nonce *edwards25519.Scalar, points *capsulePoints,
) (capsule [CapsuleSize]byte) {
	var encodings [capsulePointCount][pointSize]byte
	for i := range points {
		encodings[i] = points[i].encodeNormalized()
	}
	mask := c.hashToBytes(domainMask, encodings[sharedPointIndex][:])
	subtle.XORBytes(capsule[maskedOffset:tagOffset], secret[:], mask[:])
	tag := c.hashToBytes(domainTag, encodings[sharedPointIndex][:], capsule[maskedOffset:tagOffset])
	copy(capsule[tagOffset:pointOffset], tag[:])
	copy(capsule[pointOffset:], encodings[pointIndex][:])
	copy(capsule[secondPointOffset:], encodings[secondPointIndex][:])
	challenge := c.hashToBytes(domainChallenge, capsule[:challengeOffset],
		encodings[commitmentIndex][:], encodings[secondCommitmentIndex][:])
	copy(capsule[challengeOffset:responseOffset], challenge[:])
	response := parseChallenge(challenge[:challengeSize])
	copy(capsule[responseOffset:], response.MultiplyAdd(&response, randomness, nonce).Bytes())
	return capsule
}

// IsCapsuleOf reports whether the holders would accept capsule under label, and a reader would obtain secret.
// It does not use the table with which AppendCapsule multiplies the key: no holder can detect a wrong rY.
func (k *PublicKey) IsCapsuleOf(capsule []byte, secret *Secret, label []byte) bool {
	sharing := Sharing{publicKey: k.encoding[:]}
	verified := sharing.VerifyCapsules([]LabelledCapsule{{Capsule: capsule, Label: label}})[0]
	key, err := new(edwards25519.Point).SetBytes(k.encoding[:])
	if verified == nil || err != nil {
		return false
	}
	var randomness edwards25519.Scalar
	verified.context.hashToScalar(&randomness, domainRandomness, secret[:])
	point := new(edwards25519.Point).ScalarBaseMult(&randomness)
	opened, valid := openCapsule(&verified.context, capsule, key.ScalarMult(&randomness, key).Bytes())
	return valid && subtle.ConstantTimeCompare(opened[:], secret[:]) == 1 &&
		point.MultByCofactor(point).Equal(&verified.point) == 1
}

// parseChallenge returns the scalar of challengeSize little-endian bytes.
func parseChallenge(challenge []byte) (scalar edwards25519.Scalar) {
	var padded [scalarSize]byte
	copy(padded[:challengeSize], challenge)
	if _, err := scalar.SetCanonicalBytes(padded[:]); err != nil {
		panic(err) // 128 bits are below the group order
	}
	return scalar
}

// openCapsule returns the secret in capsule, given the encoding of rY, and whether the tag matches.
func openCapsule(context *labelContext, capsule, sharedPoint []byte) (secret Secret, valid bool) {
	tag := context.hashToBytes(domainTag, sharedPoint, capsule[maskedOffset:tagOffset])
	if subtle.ConstantTimeCompare(tag[:tagSize], capsule[tagOffset:pointOffset]) != 1 {
		return secret, false
	}
	mask := context.hashToBytes(domainMask, sharedPoint)
	subtle.XORBytes(secret[:], capsule[maskedOffset:tagOffset], mask[:])
	return secret, true
}
