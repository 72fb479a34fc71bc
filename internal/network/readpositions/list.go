package readpositions

import (
	"encoding/binary"
	"hash/fnv"
	"iter"
	"slices"
)

// Position is a committed log index that includes the state which a lookup has read in one Raft group.
type Position struct {
	Group uint32
	Index uint64
	// SiteHash is HashSite of the site whose core has that state, or 0 if none is known to.
	SiteHash uint64
}

// HashSite returns the 64-bit FNV-1a hash of a site's name.
func HashSite(name string) uint64 {
	hash := fnv.New64a()
	_, _ = hash.Write([]byte(name)) // It never fails.
	return hash.Sum64()
}

// List has the big-endian fields of each Position. Every lookup carries one, and protobuf messages would cost more than the lookup.
type List []byte

const positionSize = 4 + 8 + 8

// AppendPosition extends l as append does.
func (l List) AppendPosition(position Position) List {
	l = binary.BigEndian.AppendUint32(slices.Grow(l, positionSize), position.Group)
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(l, position.Index), position.SiteHash)
}

// IteratePositions ignores an incomplete last position.
func (l List) IteratePositions() iter.Seq[Position] {
	return func(yield func(Position) bool) {
		for rest := l; len(rest) >= positionSize; rest = rest[positionSize:] {
			if !yield(Position{binary.BigEndian.Uint32(rest), binary.BigEndian.Uint64(rest[4:]), binary.BigEndian.Uint64(rest[12:])}) {
				return
			}
		}
	}
}

// HasPosition reports whether l has an equal position.
func (l List) HasPosition(position Position) bool {
	for listed := range l.IteratePositions() {
		if listed == position {
			return true
		}
	}
	return false
}
