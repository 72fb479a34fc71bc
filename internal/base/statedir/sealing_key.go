package statedir

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"math/big"
	"slices"
)

const (
	// elementSize is the size in bytes of an element of the field of the shares.
	elementSize = 32
	// keyIDSize is the size in bytes of a sealing key's hexadecimal ID.
	keyIDSize = 32
)

// fieldOrder is the prime 2^255 - 19.
var fieldOrder = new(big.Int).Sub(new(big.Int).Lsh(big.NewInt(1), 255), big.NewInt(19))

// sealingKey encrypts files. It is the value at 0 of a random line, and a share is one point of that line
// (Shamir's scheme with a threshold of 2).
type sealingKey struct {
	// id is a hash of the secret, so it also verifies a combination of shares.
	id   string
	aead cipher.AEAD
}

func encodeElement(element *big.Int) []byte { return element.FillBytes(make([]byte, elementSize)) }

func generateElement() *big.Int {
	element, _ := rand.Int(rand.Reader, fieldOrder) // The default source never fails.
	return element
}

func deriveSealingKey(secret *big.Int) *sealingKey {
	id := sha256.Sum256(append([]byte("fedstore sealing key id v1"), encodeElement(secret)...))
	key := sha256.Sum256(append([]byte("fedstore sealing key v1"), encodeElement(secret)...))
	// The sizes are constant and valid, so these calls cannot fail.
	block, _ := aes.NewCipher(key[:])
	aead, _ := cipher.NewGCMWithRandomNonce(block)
	return &sealingKey{id: hex.EncodeToString(id[:keyIDSize/2]), aead: aead}
}

// generateSealingKey also returns a function that returns a further share at each call.
func generateSealingKey() (_ *sealingKey, newShare func() []byte) {
	secret, slope := generateElement(), generateElement()
	return deriveSealingKey(secret), func() []byte {
		x := generateElement()
		y := new(big.Int).Mul(slope, x)
		return slices.Concat(encodeElement(x), encodeElement(y.Add(y, secret).Mod(y, fieldOrder)))
	}
}

// combineShares returns the key with id, or nil unless two different shares of it are among shares.
func combineShares(id string, shares [][]byte) *sealingKey {
	shares = slices.DeleteFunc(slices.Clone(shares), func(share []byte) bool { return len(share) != 2*elementSize })
	decodeShare := func(share []byte) (x, y *big.Int) {
		return new(big.Int).SetBytes(share[:elementSize]), new(big.Int).SetBytes(share[elementSize:])
	}
	for i, first := range shares {
		for _, second := range shares[:i] {
			x1, y1 := decodeShare(first)
			x2, y2 := decodeShare(second)
			inverse := new(big.Int).Sub(x2, x1)
			if inverse.ModInverse(inverse.Mod(inverse, fieldOrder), fieldOrder) == nil {
				continue
			}
			secret := y1.Mul(y1, x2).Sub(y1, y2.Mul(y2, x1))
			if key := deriveSealingKey(secret.Mul(secret, inverse).Mod(secret, fieldOrder)); key.id == id {
				return key
			}
		}
	}
	return nil
}

// sealRecord returns data as the content of the file name. A nil key leaves it in the clear.
func (k *sealingKey) sealRecord(name string, data []byte) record {
	if k == nil {
		return record{data: data}
	}
	return record{isSealed: true, data: k.aead.Seal([]byte(k.id), nil, data, []byte(name))}
}

func (k *sealingKey) getID() string {
	if k == nil {
		return ""
	}
	return k.id
}

// getKeyID returns "" for a record that is not sealed.
func (r record) getKeyID() string {
	if !r.isSealed {
		return ""
	}
	return string(r.data[:min(len(r.data), keyIDSize)])
}
