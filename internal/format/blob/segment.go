package blob

import (
	"crypto/sha256"
	"crypto/subtle"
	"encoding/binary"
	"fmt"
	"hash/crc32"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/format/compression"
	"github.com/fedstore/fedstore/internal/format/content"
	"github.com/fedstore/fedstore/internal/format/pack"
	"github.com/fedstore/fedstore/internal/format/threshold"
)

const (
	nonceSize  = 12
	headerSize = 1 + nonceSize
	// SegmentOverhead is the number of bytes by which a segment is longer than the bytes that it seals.
	SegmentOverhead = headerSize + pack.TagSize
	// MaxSegmentSize is the size in bytes of the segment of a full block that is not compressed.
	MaxSegmentSize = content.BlockSize + SegmentOverhead
)

// The codecs of a segment. The output of codecZstd is pinned by test vectors.
const (
	codecNone = 0
	codecZstd = 1
)

// minSavingDivisor keeps a block uncompressed unless compression saves a 32nd of it.
const minSavingDivisor = 32

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// ErrAuthentication means that a segment is damaged, or is not the one of its key.
var ErrAuthentication = errcode.New(errcode.Corrupt, "a segment failed authentication")

// CompressBlock appends the compressed form of block to destination. If that does not pay, it returns
// destination and false.
func CompressBlock(destination, block []byte) (_ []byte, isCompressed bool) {
	extended := compression.AppendSmallest(destination, block)
	if size := len(extended) - len(destination); size == 0 || size >= len(block)-len(block)/minSavingDivisor {
		return extended[:len(destination)], false
	}
	return extended, true
}

// GetChecksum tells whether another release has compressed a block to the same bytes.
func GetChecksum(compressed []byte) uint32 { return crc32.Checksum(compressed, castagnoli) }

// computeMAC is HMAC-SHA-256 for a key of at most one block. It needs none of the six allocations of hmac.New, and a
// small file takes ten calls.
func computeMAC(key, message []byte) [sha256.Size]byte {
	const innerPad, outerPad = 0x36, 0x5c
	input := make([]byte, sha256.BlockSize, 2*sha256.BlockSize)
	copy(input, key)
	for i := range input {
		input[i] ^= innerPad
	}
	inner := sha256.Sum256(append(input, message...))
	for i := range input {
		input[i] ^= innerPad ^ outerPad
	}
	return sha256.Sum256(append(input, inner[:]...))
}

// RecordKey derives the keys and the nonces of one record. It is fixed for the record's life.
type RecordKey [sha256.Size]byte

// DeriveRecordKey returns the key of a record that was first written under seed.
func DeriveRecordKey(seed pack.Seed, recordID Address) RecordKey {
	return computeMAC(seed[:], recordID.appendTo([]byte{'R'}))
}

// ApplyMask turns the key of a record that a compaction has moved into what the manifest of its new
// stripe stores, and back. seed is that stripe's.
func (r RecordKey) ApplyMask(seed pack.Seed, recordID Address) (masked RecordKey) {
	mask := computeMAC(seed[:], recordID.appendTo([]byte{'M'}))
	subtle.XORBytes(masked[:], r[:], mask[:])
	return masked
}

func (p Position) encodeInput(purpose byte) []byte {
	return binary.BigEndian.AppendUint64(append(make([]byte, 0, 11+content.HashSize), purpose, p.Tier), p.Index)
}

// DeriveKey returns the key of the record's segment at position.
func (r RecordKey) DeriveKey(position Position) pack.Key {
	return computeMAC(r[:], position.encodeInput('K'))
}

// AppendBlock appends the segment of a block that is not compressed. The caller must have verified data
// against chainingValue, which decides the nonce. To seal in place, pass the segment's buffer with length 0,
// and data at DataOffset in it.
func (r RecordKey) AppendBlock(destination []byte, blockIndex uint64, data []byte, chainingValue content.Hash) []byte {
	return r.appendSegment(destination, Position{Index: blockIndex}, codecNone, chainingValue, data)
}

// DataOffset is the offset in a segment of the bytes that it seals.
const DataOffset = headerSize

// AppendCompressedBlock appends the segment of the output of CompressBlock.
func (r RecordKey) AppendCompressedBlock(destination []byte, blockIndex uint64, compressed []byte) []byte {
	return r.appendSegment(destination, Position{Index: blockIndex}, codecZstd, content.Sum(compressed), compressed)
}

// AppendPage appends the segment of the page that has entries.
func (r RecordKey) AppendPage(destination []byte, position Position, entries []Entry) []byte {
	plaintext := AppendPage(make([]byte, 0, len(entries)*EntrySize), entries)
	return r.appendSegment(destination, position, codecNone, content.Sum(plaintext), plaintext)
}

// appendSegment derives the nonce from digest, which identifies sealed. So one key and nonce never seal
// two byte strings, whatever a compressor returns.
func (r RecordKey) appendSegment(
	destination []byte, position Position, codec byte, digest content.Hash, sealed []byte,
) []byte {
	nonce := computeMAC(r[:], append(append(position.encodeInput('N'), codec), digest[:]...))
	destination = append(append(destination, codec), nonce[:nonceSize]...)
	return pack.NewAEAD(r.DeriveKey(position)).Seal(destination, nonce[:nonceSize], sealed, []byte{codec})
}

// openSegment appends the bytes that segment seals.
func openSegment(destination []byte, node Node, segment []byte) ([]byte, error) {
	if len(segment) >= SegmentOverhead && len(segment) == int(node.Size) {
		opened, err := pack.NewAEAD(node.Key).Open(destination, segment[1:headerSize], segment[headerSize:], segment[:1])
		if err == nil {
			return opened, nil
		}
	}
	return nil, fmt.Errorf("segment %d of tier %d, written to stripe %d: %w", node.Index, node.Tier, node.StripeID,
		ErrAuthentication)
}

// OpenPage returns the verified children of page, in a blob of size bytes. GCM does not commit to its key,
// so an error other than ErrAuthentication means that the writer sealed the wrong content.
func OpenPage(size uint64, page Node, segment []byte) ([]Node, error) {
	children, err := OpenUnverifiedPage(size, page, segment)
	if err != nil {
		return nil, err
	}
	return verifyPage(size, page, children)
}

// OpenUnverifiedPage is OpenPage for the record's writer, which has the page's key without its chaining value.
func OpenUnverifiedPage(size uint64, page Node, segment []byte) ([]Node, error) {
	plaintext, err := openSegment(nil, page, segment)
	if err != nil {
		return nil, err
	}
	if segment[0] != codecNone {
		return nil, newMismatchError(page, "has the unknown codec %d", segment[0])
	}
	return parsePage(size, page, plaintext)
}

// BlockBufferSize is the size in bytes of the buffer that OpenBlock needs.
const BlockBufferSize = 2 * content.BlockSize

// OpenBlock returns the verified content of block, within buffer. Its errors are those of OpenPage.
func OpenBlock(buffer []byte, size uint64, block Node, segment []byte) ([]byte, error) {
	data, err := openSegment(buffer[:0:content.BlockSize], block, segment)
	if err != nil {
		return nil, err
	}
	switch codec := segment[0]; codec {
	case codecNone:
	case codecZstd:
		output := buffer[content.BlockSize:][:0:block.GetPlainSize(size)]
		if data, err = compression.AppendDecompressed(output, data); err != nil {
			return nil, newMismatchError(block, "cannot be decompressed into %d bytes: %v", cap(output), err)
		}
	default:
		return nil, newMismatchError(block, "has the unknown codec %d", codec)
	}
	if err := VerifyBlock(size, block, data); err != nil {
		return nil, err
	}
	return data, nil
}

// LabelSaltSize is the size in bytes of the salt of a blob's label.
const LabelSaltSize = 12

// DeriveLabelSalt returns the salt of the label of the record's capsule. Anyone can verify a capsule against a
// label, so without a secret in the label the capsule would confirm a guess of the content.
func (r RecordKey) DeriveLabelSalt() []byte {
	salt := computeMAC(r[:], []byte{'L'})
	return salt[:LabelSaltSize]
}

// AppendLabel appends the label of a blob's capsule, which precedes its root segment in the record with recordID.
func AppendLabel(destination []byte, collectionID uint64, hash content.Hash, recordID Address, salt []byte) []byte {
	destination = binary.BigEndian.AppendUint64(append(destination, "fedstore blob v2"...), collectionID)
	return append(recordID.appendTo(append(destination, hash[:]...)), salt...)
}

// AppendCapsule appends the capsule of the root of file, which is in the record with recordID and key r.
func (r RecordKey) AppendCapsule(
	destination []byte, wrapper threshold.Wrapper, file *pb.FileVersion, recordID Address,
) []byte {
	rootKey := threshold.Secret(r.DeriveKey(GetRoot(file.GetSize())))
	return wrapper.AppendCapsule(destination, &rootKey,
		AppendLabel(nil, file.GetCollectionId(), content.Hash(file.GetHash()), recordID, r.DeriveLabelSalt()))
}
