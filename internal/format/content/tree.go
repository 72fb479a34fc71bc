package content

import (
	"bytes"
	"iter"
	"sync"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
)

// A block tree is stored as pages. A page of tier 0 holds the chaining values of pageWidth
// consecutive blocks; a page of tier N+1 holds those of pageWidth pages of tier N. The levels in
// between are recomputed when a page is loaded. A file of one block has no pages.
const (
	pageLevelCount = 8
	pageWidth      = 1 << pageLevelCount
)

// ErrTreeMissing means that a page is absent or does not belong to the file version. Hashing the
// file again restores it, unless the content changed.
var ErrTreeMissing = errcode.New(errcode.Corrupt, "content changed: the block tree is missing or belongs to another version")

// PageID identifies a page in the block tree of one file.
type PageID struct {
	Tier  uint8
	Index uint64
}

// ListPageIDs returns an iterator over the pages of a file of size bytes.
func ListPageIDs(size uint64) iter.Seq[PageID] {
	return func(yield func(PageID) bool) {
		for tier := range GetTierCount(size) {
			for index := range getPageCount(size, tier) {
				if !yield(PageID{Tier: uint8(tier), Index: index}) {
					return
				}
			}
		}
	}
}

// HasPage reports whether the block tree of a file of size bytes has page id.
func HasPage(size uint64, id PageID) bool {
	return int(id.Tier) < GetTierCount(size) && id.Index < getPageCount(size, int(id.Tier))
}

func getPageCount(size uint64, tier int) uint64 {
	return (GetBlockCount(size)-1)>>(pageLevelCount*(tier+1)) + 1
}

// subtree is a page with its upper levels. Level 0 is the page, and the last level has one node.
type subtree struct {
	index  uint64
	levels [][]Hash
}

// expandPage computes the levels above page, which holds at least one node. A node without a
// sibling moves up unchanged, which gives the left-balanced tree of BLAKE3.
func expandPage(index uint64, page []byte) *subtree {
	nodeCount := len(page) / HashSize
	nodes := make([]Hash, nodeCount, 2*nodeCount+pageLevelCount)
	for i := range nodes {
		nodes[i] = Hash(page[i*HashSize:])
	}
	levels := append(make([][]Hash, 0, pageLevelCount+1), nodes)
	for len(nodes) > 1 {
		parents := nodes[len(nodes):]
		for i := 0; i+1 < len(nodes); i += 2 {
			parents = append(parents, getChainingValue(joinNodes(nodes[i], nodes[i+1])))
		}
		if len(nodes)%2 == 1 {
			parents = append(parents, nodes[len(nodes)-1])
		}
		levels, nodes = append(levels, parents), parents
	}
	return &subtree{index: index, levels: levels}
}

func (s *subtree) getChainingValue() Hash { return s.levels[len(s.levels)-1][0] }

// getRootHash requires a page of at least two nodes.
func (s *subtree) getRootHash() Hash {
	children := s.levels[len(s.levels)-2]
	return getRootHash(joinNodes(children[0], children[1]))
}

// treeBuilder turns the chaining values of a file's blocks, in order, into pages and the root hash.
type treeBuilder struct {
	size      uint64
	storePage func(PageID, []byte) error
	// pages and nodeCounts hold, by tier, the incomplete page and the number of nodes added.
	pages      [][]byte
	nodeCounts []uint64
	// root is set when the last block has been added.
	root Hash
}

func newTreeBuilder(size uint64, storePage func(PageID, []byte) error) *treeBuilder {
	tierCount := GetTierCount(size)
	return &treeBuilder{size: size, storePage: storePage, pages: make([][]byte, tierCount), nodeCounts: make([]uint64, tierCount)}
}

func (b *treeBuilder) addNode(tier int, node Hash) error {
	b.pages[tier] = append(b.pages[tier], node[:]...)
	nodeIndex := b.nodeCounts[tier]
	b.nodeCounts[tier]++
	lastNodeIndex := (GetBlockCount(b.size) - 1) >> (pageLevelCount * tier)
	if nodeIndex%pageWidth != pageWidth-1 && nodeIndex != lastNodeIndex {
		return nil
	}
	id, page := PageID{Tier: uint8(tier), Index: nodeIndex / pageWidth}, b.pages[tier]
	b.pages[tier] = page[:0]
	if b.storePage != nil {
		if err := b.storePage(id, page); err != nil {
			return err
		}
	}
	expanded := expandPage(id.Index, page)
	if tier == len(b.pages)-1 {
		b.root = expanded.getRootHash()
		return nil
	}
	return b.addNode(tier+1, expanded.getChainingValue())
}

// Prover writes the proofs of one file version from stored pages, which it verifies against the
// file's hash. Its memory does not depend on the file's size. It is safe for concurrent use.
type Prover struct {
	file     *pb.FileVersion
	loadPage func(PageID) ([]byte, error)

	mutex sync.Mutex
	// cache holds the last even and the last odd page of each tier, so that concurrent readers on
	// both sides of a page boundary do not evict each other's page.
	cache [][2]*subtree
}

// NewProver returns a Prover for file. loadPage returns nil for an absent page.
func NewProver(file *pb.FileVersion, loadPage func(PageID) ([]byte, error)) *Prover {
	return &Prover{file: file, loadPage: loadPage, cache: make([][2]*subtree, GetTierCount(file.GetSize()))}
}

// WriteProof fills proof, whose length is GetProofSize, for a block of the file. It returns
// ErrTreeMissing or an error of loadPage.
func (p *Prover) WriteProof(blockIndex uint64, proof []byte) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	clear(proof)
	var parent *subtree
	for tier := len(p.cache) - 1; tier >= 0; tier-- {
		nodeIndex := blockIndex >> (pageLevelCount * tier)
		page, err := p.getSubtree(tier, nodeIndex/pageWidth, parent)
		if err != nil {
			return err
		}
		for level, nodes := range page.levels {
			if siblingIndex := (nodeIndex%pageWidth)>>level ^ 1; siblingIndex < uint64(len(nodes)) {
				copy(proof[(tier*pageLevelCount+level)*HashSize:], nodes[siblingIndex][:])
			}
		}
		parent = page
	}
	return nil
}

// GetChainingValues returns the nodes of page id, which the caller must not modify. Its errors are those
// of WriteProof.
func (p *Prover) GetChainingValues(id PageID) ([]Hash, error) {
	if !HasPage(p.file.GetSize(), id) {
		return nil, errcode.New(errcode.Invalid, "a file of %d bytes has no page %d in tier %d",
			p.file.GetSize(), id.Index, id.Tier)
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	var page *subtree
	for tier := len(p.cache) - 1; tier >= int(id.Tier); tier-- {
		var err error
		if page, err = p.getSubtree(tier, id.Index>>(pageLevelCount*(tier-int(id.Tier))), page); err != nil {
			return nil, err
		}
	}
	return page.levels[0], nil
}

// getSubtree returns a page that is verified against parent, or against the file's hash if parent
// is nil. It requires p.mutex.
func (p *Prover) getSubtree(tier int, index uint64, parent *subtree) (*subtree, error) {
	slot := &p.cache[tier][index%2]
	if *slot != nil && (*slot).index == index {
		return *slot, nil
	}
	page, err := p.loadPage(PageID{Tier: uint8(tier), Index: index})
	if err != nil {
		return nil, err
	}
	tierNodeCount := (GetBlockCount(p.file.GetSize())-1)>>(pageLevelCount*tier) + 1
	if uint64(len(page)) != min(tierNodeCount-index*pageWidth, pageWidth)*HashSize {
		return nil, ErrTreeMissing
	}
	expanded := expandPage(index, page)
	if parent == nil {
		if root := expanded.getRootHash(); !bytes.Equal(root[:], p.file.GetHash()) {
			return nil, ErrTreeMissing
		}
	} else if expanded.getChainingValue() != parent.levels[0][index%pageWidth] {
		return nil, ErrTreeMissing
	}
	*slot = expanded
	return expanded, nil
}
