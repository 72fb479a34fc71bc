// Package content hashes files and verifies their blocks.
//
// A content hash is plain BLAKE3. Content is cut into blocks of BlockSize bytes, each of which is a
// subtree of the BLAKE3 Merkle tree. A block's proof lists its sibling at each level, from the
// leaves up, with zeros where the tree has none, so every block verifies alone and all proofs of a
// file have one size. A frame is a proof followed by the block's data.
package content

import (
	"bytes"
	"context"
	"math/bits"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
)

const (
	// BlockSize is the size in bytes of every block but a file's last.
	BlockSize = 256 << 10
	// HashSize is the size in bytes of a hash and of a tree node.
	HashSize = 32
	// MaxProofSize is the proof size in bytes of a file of 2^64 bytes.
	MaxProofSize = (64 - 18) * HashSize
	// MaxFrameSize is the size in bytes of the largest frame.
	MaxFrameSize = MaxProofSize + BlockSize
)

// Hash is a BLAKE3 hash.
type Hash = [HashSize]byte

// BlockReader reads one file version. It is safe for concurrent use.
type BlockReader interface {
	// ReadFrame fills frame, whose length is GetFrameSize, and verifies it. It returns
	// errcode.Corrupt if the content changed. After an error, frame holds unverified bytes.
	ReadFrame(blockIndex uint64, frame []byte) error
	// ReadChainingValues returns the verified content of a page of the file's block tree.
	ReadChainingValues(id PageID) ([]Hash, error)
	// ReadSample fills sample with the bytes at offset, without verification.
	ReadSample(offset uint64, sample []byte) error
	// IsHole reports whether the file system says that a block is not allocated. Nothing has verified that.
	IsHole(blockIndex uint64) bool
	Close() error
}

// Source opens file versions. It is safe for concurrent use.
type Source interface {
	OpenFile(ctx context.Context, file *pb.FileVersion) (BlockReader, error)
}

// GetBlockCount returns the number of blocks in size bytes. Empty content has one empty block.
func GetBlockCount(size uint64) uint64 {
	if size == 0 {
		return 1
	}
	return (size-1)/BlockSize + 1
}

// GetBlockSize returns the size in bytes of a block, or 0 if blockIndex is out of range.
func GetBlockSize(size, blockIndex uint64) int {
	if blockIndex >= GetBlockCount(size) {
		return 0
	}
	return int(min(size-blockIndex*BlockSize, BlockSize))
}

// GetProofSize returns the size in bytes of each proof of a file of size bytes.
func GetProofSize(size uint64) int {
	return bits.Len64(GetBlockCount(size)-1) * HashSize
}

// GetFrameSize returns the size in bytes of a block with its proof.
func GetFrameSize(size, blockIndex uint64) int {
	return GetProofSize(size) + GetBlockSize(size, blockIndex)
}

// VerifyBlock returns errcode.Corrupt unless proof and data are exactly the frame of file at
// blockIndex. file.Size must come from the index, because a proof does not authenticate it.
func VerifyBlock(file *pb.FileVersion, blockIndex uint64, proof, data []byte) error {
	size := file.GetSize()
	if blockIndex >= GetBlockCount(size) || len(proof) != GetProofSize(size) || len(data) != GetBlockSize(size, blockIndex) {
		return errcode.New(errcode.Corrupt, "block %d of %q: %d proof bytes and %d data bytes do not fit a file of %d bytes",
			blockIndex, file.GetPath(), len(proof), len(data), size)
	}
	root, wellFormed := computeRoot(GetBlockCount(size), blockIndex, proof, data)
	if !wellFormed || !bytes.Equal(root[:], file.GetHash()) {
		return errcode.New(errcode.Corrupt, "content changed: block %d of %q does not match hash %x",
			blockIndex, file.GetPath(), file.GetHash())
	}
	return nil
}

// VerifyFrame splits frame, verifies it as VerifyBlock does, and returns its data.
func VerifyFrame(file *pb.FileVersion, blockIndex uint64, frame []byte) ([]byte, error) {
	proofSize := min(GetProofSize(file.GetSize()), len(frame))
	if err := VerifyBlock(file, blockIndex, frame[:proofSize], frame[proofSize:]); err != nil {
		return nil, err
	}
	return frame[proofSize:], nil
}

// computeRoot hashes data up to the root. wellFormed is false if padding in proof is not zero.
func computeRoot(blockCount, blockIndex uint64, proof, data []byte) (root Hash, wellFormed bool) {
	node := compressBlock(blockIndex, data)
	for index, lastIndex := blockIndex, blockCount-1; lastIndex > 0; index, lastIndex = index/2, lastIndex/2 {
		sibling := Hash(proof)
		proof = proof[HashSize:]
		switch {
		case index%2 == 1:
			node = joinNodes(sibling, getChainingValue(node))
		case index < lastIndex:
			node = joinNodes(getChainingValue(node), sibling)
		case sibling != Hash{}:
			return Hash{}, false
		}
	}
	return getRootHash(node), true
}
