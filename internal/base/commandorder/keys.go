package commandorder

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"
)

const (
	// maxPathDepth bounds the keys of one path. A deeper path stands for its ancestor at that depth.
	maxPathDepth = 16
	// maxMarkedPathCount bounds the marks of one call, which are never deleted. More paths stand for their
	// ancestors at the greatest depth that has no more.
	maxMarkedPathCount = 128
	// absenceKeyCount bounds the marks of all refused calls together.
	absenceKeyCount = 1 << 16
)

// Keys are those of pb.CommandOrder. A collision of hashes only orders two unrelated commands.
type Keys struct {
	Marked, Checked, Opposed, Fences []uint64
	// MarkedByAttempt are marked too, but depend on the state, so they do not identify the call.
	MarkedByAttempt []uint64
	// A removal that is refused because its object does not exist marks MarkedAbsences, and the call that creates
	// the object checks them as CheckedAbsences. Any user can cause such a refusal, so the check ends once the call
	// has been stale MaxStaleCount times.
	MarkedAbsences, CheckedAbsences []uint64
	// MarkedInDurability are marked there after a call of access has ended a right. Only a proposer checks rights for
	// durability, so its late proposal would still apply. A completed release marks them against its earlier attempts.
	MarkedInDurability []uint64
	// MarkedInAccess and CheckedInAccess are committed there before the first proposal of a call of durability, so
	// that a late transfer cannot apply between its authorization and that proposal.
	MarkedInAccess, CheckedInAccess []uint64
	// MarkedFinallyInAccess are marked there after a call of durability has ended a job, whose update may be in transit.
	MarkedFinallyInAccess []uint64
}

// IsEmpty reports whether the call conflicts with no other.
func (k Keys) IsEmpty() bool { return len(k.Marked)+len(k.Checked)+len(k.Opposed) == 0 }

func hashObject(kind string, identifiers ...any) []uint64 {
	return []uint64{xxhash.Sum64(fmt.Appendln([]byte(kind+":"), identifiers...))}
}

func hashAbsence(kind string, identifiers ...any) []uint64 {
	return hashObject("absent", hashObject(kind, identifiers...)[0]%absenceKeyCount)
}

// makeExclusiveKeys returns the keys of a call that conflicts with every other call on the same object.
func makeExclusiveKeys(kind string, identifiers ...any) Keys {
	keys := hashObject(kind, identifiers...)
	return Keys{Marked: keys, Checked: keys}
}

// subtrees are paths of one collection or project. The keys that one set marks meet those that another checks if
// a path of either is within a path of the other. For that, each node of the tree has a key for itself, and one,
// its complement, for its descendants.
type subtrees struct {
	name  any
	paths [][]byte
}

// listNodeKeys returns the keys of the nodes from the root to path.
func (s subtrees) listNodeKeys(kind string, path []byte) []uint64 {
	keys := hashObject(kind, s.name)
	for component := range bytes.SplitSeq(path, []byte("/")) {
		if len(component) > 0 && len(keys) <= maxPathDepth {
			parent := binary.BigEndian.AppendUint64(nil, keys[len(keys)-1])
			keys = append(keys, xxhash.Sum64(append(parent, component...)))
		}
	}
	return keys
}

// countTruncatedBranches counts the branches that differ within their first nodeCount nodes.
func countTruncatedBranches(branches [][]uint64, nodeCount int) int {
	isLastNode := map[uint64]bool{}
	for _, nodes := range branches {
		isLastNode[nodes[min(len(nodes), nodeCount)-1]] = true
	}
	return len(isLastNode)
}

func (s subtrees) listMarkedKeys(kind string) (keys []uint64) {
	var branches [][]uint64
	for _, path := range s.paths {
		branches = append(branches, s.listNodeKeys(kind, path))
	}
	nodeCount := maxPathDepth + 1
	for countTruncatedBranches(branches, nodeCount) > maxMarkedPathCount {
		nodeCount--
	}
	for _, nodes := range branches {
		nodes = nodes[:min(len(nodes), nodeCount)]
		keys = append(keys, nodes[len(nodes)-1])
		for _, ancestor := range nodes[:len(nodes)-1] {
			keys = append(keys, ^ancestor)
		}
	}
	slices.Sort(keys)
	return slices.Compact(keys)
}

// listCoveringKeys is listCheckedKeys for paths that stand only for their own entries, so it meets no mark beneath them.
func (s subtrees) listCoveringKeys(kind string) (keys []uint64) {
	for _, path := range s.paths {
		keys = append(keys, s.listNodeKeys(kind, path)...)
	}
	slices.Sort(keys)
	return slices.Compact(keys)
}

func (s subtrees) listCheckedKeys(kind string) (keys []uint64) {
	for _, path := range s.paths {
		nodes := s.listNodeKeys(kind, path)
		keys = append(append(keys, nodes...), ^nodes[len(nodes)-1])
	}
	slices.Sort(keys)
	return slices.Compact(keys)
}
