package content

import "math/bits"

// PageWidth is the number of children of a full page.
const PageWidth = pageWidth

// GetTierCount returns the number of tiers of pages in the block tree of a file of size bytes.
func GetTierCount(size uint64) int {
	return (bits.Len64(GetBlockCount(size)-1) + pageLevelCount - 1) / pageLevelCount
}

// HashBlock returns the chaining value of a block of a file that has several.
func HashBlock(blockIndex uint64, data []byte) Hash {
	return getChainingValue(compressBlock(blockIndex, data))
}

// HashPage returns the chaining value of the subtree over page, which holds the chaining values of its
// children. For the top page of a file, which has at least two, it returns the file's hash.
func HashPage(page []byte, isRoot bool) Hash {
	if isRoot {
		return expandPage(0, page).getRootHash()
	}
	return expandPage(0, page).getChainingValue()
}
