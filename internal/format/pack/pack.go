// Package pack defines the encrypted records that make up a stripe's payload.
//
// A record holds one extent: a capsule of the extent's key, then one AES-256-GCM segment per
// block. The key is derived from the stripe's seed and the extent's label, so the seed opens every
// record of its stripe, and a key opens one record only. All output is a function of the seed and
// the content, which lets an owner regenerate a stripe. For the same reason a caller must verify
// each frame against the file's hash before sealing it, and use a new seed for each stripe.
//
// The format's version is the stripe's format version.
package pack

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/format/content"
	"github.com/fedstore/fedstore/internal/format/threshold"
)

const (
	// MaxItemCount bounds the records of one stripe, and so the cost of checking that a reader is
	// entitled to its seed.
	MaxItemCount = 8192
	// CapsuleSize is the size in bytes of the capsule at the start of each record.
	CapsuleSize = threshold.CapsuleSize
	// TagSize is the number of bytes by which a segment is longer than its frame.
	TagSize = 16
	// LabelSaltSize is the size in bytes of pb.Extent.label_salt, if that is set.
	LabelSaltSize = 12

	nonceSize = 12
)

// Seed is the secret from which the keys of one stripe are derived.
type Seed [threshold.SecretSize]byte

// Key is the AES-256 key of one record.
type Key [threshold.SecretSize]byte

// NewSeed returns a random seed.
func NewSeed() (seed Seed) {
	rand.Read(seed[:])
	return seed
}

// GetRecordSize returns the size in bytes of the record of blockCount blocks from firstBlock.
func GetRecordSize(fileSize, firstBlock, blockCount uint64) uint64 {
	dataStart := min(firstBlock*content.BlockSize, fileSize)
	dataEnd := min((firstBlock+blockCount)*content.BlockSize, fileSize)
	return CapsuleSize + blockCount*uint64(content.GetProofSize(fileSize)+TagSize) + dataEnd - dataStart
}

// GetSegmentRange locates the segment of blockIndex, which counts from the start of the file and
// must be in extent.
func GetSegmentRange(fileSize uint64, extent *pb.Extent, blockIndex uint64) (payloadOffset uint64, size int) {
	payloadOffset = extent.GetOffset() + GetRecordSize(fileSize, extent.GetFirstBlock(), blockIndex-extent.GetFirstBlock())
	return payloadOffset, content.GetProofSize(fileSize) + content.GetBlockSize(fileSize, blockIndex) + TagSize
}

// AppendPackLabel appends the label of the capsule that holds a stripe's seed.
func AppendPackLabel(dst []byte, stripeID uint64) []byte {
	return binary.BigEndian.AppendUint64(append(dst, "fedstore pack v1"...), stripeID)
}

// AppendFileLabel appends the label of a record. It binds the file's collection, hash and path,
// and the extent's stripe, first block and salt, if any.
func AppendFileLabel(dst []byte, file *pb.FileVersion, extent *pb.Extent) []byte {
	if salt := extent.GetLabelSalt(); len(salt) > 0 {
		dst = append(binary.AppendUvarint(append(dst, "fedstore salt v1"...), uint64(len(salt))), salt...)
	}
	return appendUnsaltedLabel(dst, file, extent)
}

// NewLabelSalt returns a random salt. Anyone can verify a capsule against a label, so without a salt the reader of
// another record of the stripe can confirm a guess of the file's hash.
func NewLabelSalt() []byte {
	salt := make([]byte, LabelSaltSize)
	rand.Read(salt)
	return salt
}

func appendUnsaltedLabel(dst []byte, file *pb.FileVersion, extent *pb.Extent) []byte {
	dst = append(dst, "fedstore file v1"...)
	dst = binary.BigEndian.AppendUint64(dst, extent.GetStripeId())
	dst = binary.BigEndian.AppendUint64(dst, extent.GetFirstBlock())
	dst = binary.BigEndian.AppendUint64(dst, file.GetCollectionId())
	dst = binary.AppendUvarint(dst, uint64(len(file.GetHash())))
	return append(append(dst, file.GetHash()...), file.GetPath()...)
}

// DeriveKey returns the key of the record of extent.
func DeriveKey(seed Seed, file *pb.FileVersion, extent *pb.Extent) Key {
	mac := hmac.New(sha256.New, seed[:])
	mac.Write(appendUnsaltedLabel(make([]byte, 0, 192), file, extent))
	return Key(mac.Sum(nil))
}

// Sealer makes the capsules of one stripe. It is safe for concurrent use.
type Sealer struct {
	publicKey *threshold.PublicKey
	stripeID  uint64
	seed      Seed
}

// NewSealer returns a Sealer for the federation key publicKey.
func NewSealer(publicKey []byte, stripeID uint64, seed Seed) (*Sealer, error) {
	key, err := threshold.ParsePublicKey(publicKey)
	if err != nil {
		return nil, err
	}
	return &Sealer{publicKey: key, stripeID: stripeID, seed: seed}, nil
}

// GetPublicKey returns the federation key of the capsules.
func (s *Sealer) GetPublicKey() *threshold.PublicKey { return s.publicKey }

// GetPackCapsule returns the capsule of the seed, for the manifest.
func (s *Sealer) GetPackCapsule() []byte {
	return s.publicKey.AppendCapsule(nil, (*threshold.Secret)(&s.seed), AppendPackLabel(nil, s.stripeID))
}

// AppendCapsule appends the capsule that starts the record of extent. It panics unless extent
// names the sealer's stripe, since no reader could open the record otherwise.
func (s *Sealer) AppendCapsule(dst []byte, file *pb.FileVersion, extent *pb.Extent) []byte {
	if extent.GetStripeId() != s.stripeID {
		panic(errcode.New(errcode.Other, "extent names stripe %d, expected %d", extent.GetStripeId(), s.stripeID))
	}
	label := AppendFileLabel(make([]byte, 0, 192), file, extent)
	key := DeriveKey(s.seed, file, extent)
	return s.publicKey.AppendCapsule(dst, (*threshold.Secret)(&key), label)
}

// Cipher seals and opens the segments of one record. It is safe for concurrent use.
type Cipher struct {
	aead      cipher.AEAD
	stripeID  uint64
	lastBlock uint64
}

// NewAEAD returns AES-256-GCM under key.
func NewAEAD(key Key) cipher.AEAD {
	block, err := aes.NewCipher(key[:])
	if err != nil {
		panic(err) // the key has a valid size
	}
	aead, err := cipher.NewGCM(block)
	if err != nil {
		panic(err) // AES has the block size of GCM
	}
	return aead
}

// NewCipher returns the cipher of the record of extent.
func NewCipher(key Key, extent *pb.Extent) *Cipher {
	return &Cipher{aead: NewAEAD(key), stripeID: extent.GetStripeId(), lastBlock: extent.GetFirstBlock() + extent.GetBlockCount() - 1}
}

// getNonce returns blockIndex, three zero bytes, and a byte that is 1 for the record's last segment.
func (c *Cipher) getNonce(blockIndex uint64) []byte {
	nonce := make([]byte, nonceSize)
	binary.BigEndian.PutUint64(nonce, blockIndex)
	if blockIndex == c.lastBlock {
		nonce[nonceSize-1] = 1
	}
	return nonce
}

// SealFrame appends the segment of a verified frame to dst. To seal in place, pass frame[:0] with
// TagSize bytes of spare capacity.
func (c *Cipher) SealFrame(dst, frame []byte, blockIndex uint64) []byte {
	return c.aead.Seal(dst, c.getNonce(blockIndex), frame, nil)
}

// OpenFrame appends the frame in segment to dst. To open in place, pass segment[:0]; the segment is
// then overwritten even if it fails authentication, which is an errcode.Corrupt error.
func (c *Cipher) OpenFrame(dst, segment []byte, blockIndex uint64) ([]byte, error) {
	frame, err := c.aead.Open(dst, c.getNonce(blockIndex), segment, nil)
	if err != nil {
		return nil, errcode.New(errcode.Corrupt, "segment of block %d in stripe %d failed authentication", blockIndex, c.stripeID)
	}
	return frame, nil
}
