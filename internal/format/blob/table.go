// Package blob defines record format 2, in which a blob holds the content of one hash of a collection.
//
// A blob is a tree of segments. Its leaves are the blocks of the content, and the pages above them hold
// each child's chaining value, key and address. Every segment has its own key, so a later version can share
// the unchanged segments, and a reader of one version can open nothing that only the other has. A capsule
// wraps the key of the root. The package performs no I/O; docs/design/format.md specifies the bytes.
package blob

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/format/content"
	"github.com/fedstore/fedstore/internal/format/pack"
)

// FormatVersion is the format version of a stripe that holds these records.
const FormatVersion = 2

const (
	// EntrySize is the size in bytes of one entry of a page.
	EntrySize = content.HashSize + len(pack.Key{}) + 8 + 4 + 4 + 4
	// PageBlockCount is the number of blocks beneath a full page of tier 1.
	PageBlockCount = content.PageWidth
)

// Position locates a segment in the tree of a blob. Tier 0 holds the blocks, and tier N+1 the pages over tier N.
type Position struct {
	Tier  uint8
	Index uint64
}

// GetRoot returns the position of the root of a blob of size bytes. With one block, that is the root.
func GetRoot(size uint64) Position { return Position{Tier: uint8(content.GetTierCount(size))} }

// GetChild returns the position of entry childIndex of the page at p.
func (p Position) GetChild(childIndex int) Position {
	return Position{Tier: p.Tier - 1, Index: p.Index*content.PageWidth + uint64(childIndex)}
}

// GetBlockRange returns the blocks [first, end) beneath p, which is in the tree of a blob of size bytes.
func (p Position) GetBlockRange(size uint64) (first, end uint64) {
	span := getBlockSpan(p.Tier)
	return p.Index * span, min((p.Index+1)*span, content.GetBlockCount(size))
}

func getBlockSpan(tier uint8) uint64 {
	span := uint64(1)
	for range tier {
		span *= content.PageWidth
	}
	return span
}

// GetChildCount returns the number of entries of the page at p.
func (p Position) GetChildCount(size uint64) int {
	first, end := p.GetBlockRange(size)
	return int((end-first-1)/getBlockSpan(p.Tier-1) + 1)
}

// GetPlainSize returns the size in bytes of the block or the page at p.
func (p Position) GetPlainSize(size uint64) int {
	if p.Tier == 0 {
		return content.GetBlockSize(size, p.Index)
	}
	return p.GetChildCount(size) * EntrySize
}

// Address is where bytes were first written. It stays their name when a compaction moves them. The ID of a
// record is the address of its first byte.
type Address struct {
	StripeID uint64
	Offset   uint32
}

func (a Address) appendTo(destination []byte) []byte {
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(destination, a.StripeID), a.Offset)
}

// Entry describes one segment.
type Entry struct {
	// ChainingValue is that of the content beneath the segment. For a root it is the blob's hash.
	ChainingValue content.Hash
	Key           pack.Key
	Address
	// Size is that of the segment. It is 0 for a hole, which has only a chaining value: a block of
	// zeros, or a page of tier 1 whose blocks all are. A root is never a hole.
	Size uint32
	// Checksum is that of GetChecksum for a compressed block, and otherwise 0.
	Checksum uint32
}

// IsHole reports whether the content beneath the entry is all zeros, and has no segment.
func (e Entry) IsHole() bool { return e.Size == 0 }

// Node is an entry with its position.
type Node struct {
	Position
	Entry
	// LocationChecksum is set for an entry that a writer reuses. It is an independently computed GetLocationChecksum.
	LocationChecksum uint32
}

// NewRootNode returns the root of the blob of file, whose segment has size bytes at address.
func NewRootNode(file *pb.FileVersion, key pack.Key, address Address, size uint32) Node {
	node := Node{Position: GetRoot(file.GetSize()), Entry: Entry{Key: key, Address: address, Size: size}}
	copy(node.ChainingValue[:], file.GetHash())
	return node
}

// IsCompressed requires the node of a block, which is no hole, of a blob of size bytes.
func (n Node) IsCompressed(size uint64) bool {
	return int(n.Size) < n.GetPlainSize(size)+SegmentOverhead
}

// AppendPage appends the plaintext of the page that has entries.
func AppendPage(destination []byte, entries []Entry) []byte {
	for _, entry := range entries {
		destination = entry.appendTo(append(append(destination, entry.ChainingValue[:]...), entry.Key[:]...))
		destination = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(destination, entry.Size), entry.Checksum)
	}
	return destination
}

// parsePage returns the children of page. It verifies their sizes, and not their chaining values.
func parsePage(size uint64, page Node, plaintext []byte) ([]Node, error) {
	if len(plaintext) != page.GetPlainSize(size) {
		return nil, newMismatchError(page, "has %d bytes, expected %d", len(plaintext), page.GetPlainSize(size))
	}
	children := make([]Node, page.GetChildCount(size))
	for i := range children {
		child, encoded := &children[i], plaintext[i*EntrySize:]
		child.Position = page.GetChild(i)
		child.ChainingValue, child.Key = content.Hash(encoded), pack.Key(encoded[content.HashSize:])
		encoded = encoded[content.HashSize+len(child.Key):]
		child.StripeID, child.Offset = binary.BigEndian.Uint64(encoded), binary.BigEndian.Uint32(encoded[8:])
		child.Size, child.Checksum = binary.BigEndian.Uint32(encoded[12:]), binary.BigEndian.Uint32(encoded[16:])
		maxSize := uint32(child.GetPlainSize(size) + SegmentOverhead)
		isValidSize := child.Size == maxSize || child.Tier == 0 && child.Size > SegmentOverhead && child.Size < maxSize
		if !isValidSize && (!child.IsHole() || child.Tier > 1) {
			return nil, newMismatchError(page, "gives entry %d a segment of %d bytes, expected at most %d", i, child.Size,
				maxSize)
		}
	}
	return children, nil
}

// verifyPage returns children if they have the chaining value of page.
func verifyPage(size uint64, page Node, children []Node) ([]Node, error) {
	values := make([]byte, 0, len(children)*content.HashSize)
	for _, child := range children {
		values = append(values, child.ChainingValue[:]...)
	}
	if content.HashPage(values, page.Position == GetRoot(size)) != page.ChainingValue {
		return nil, newMismatchError(page, "does not match its chaining value")
	}
	return children, nil
}

var zeroBlock [content.BlockSize]byte

// IsZero reports whether a block holds only zeros.
func IsZero(block []byte) bool { return bytes.Equal(block, zeroBlock[:len(block)]) }

// ExpandHole returns the children of a page that is a hole. Their chaining values have been verified.
func ExpandHole(size uint64, page Node) ([]Node, error) {
	if page.Tier != 1 {
		return nil, newMismatchError(page, "is a hole, which only tiers 0 and 1 may have")
	}
	children := make([]Node, page.GetChildCount(size))
	for i := range children {
		child := &children[i]
		child.Position = page.GetChild(i)
		child.ChainingValue = content.HashBlock(child.Index, zeroBlock[:child.GetPlainSize(size)])
	}
	return verifyPage(size, page, children)
}

// VerifyHole returns errcode.Corrupt unless a block of zeros has the chaining value of block.
func VerifyHole(size uint64, block Node) error {
	return VerifyBlock(size, block, zeroBlock[:block.GetPlainSize(size)])
}

// VerifyBlock returns errcode.Corrupt unless data is the content of block.
func VerifyBlock(size uint64, block Node, data []byte) error {
	if len(data) != block.GetPlainSize(size) {
		return newMismatchError(block, "has %d bytes, expected %d", len(data), block.GetPlainSize(size))
	}
	if HashBlock(size, block.Index, data) != block.ChainingValue {
		return newMismatchError(block, "does not match its chaining value")
	}
	return nil
}

// HashBlock returns the chaining value that the entry of a block has in a blob of size bytes.
func HashBlock(size, blockIndex uint64, data []byte) content.Hash {
	if size <= content.BlockSize {
		return content.Sum(data)
	}
	return content.HashBlock(blockIndex, data)
}

func newMismatchError(node Node, format string, arguments ...any) error {
	return errcode.New(errcode.Corrupt, "segment %d of tier %d, written to stripe %d, %s",
		node.Index, node.Tier, node.StripeID, fmt.Sprintf(format, arguments...))
}
