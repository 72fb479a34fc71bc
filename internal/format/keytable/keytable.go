// Package keytable is the table at the end of a stripe of many small files. With it, one threshold decryption yields
// the root keys of a range of 8, 64 or 512 records. It only repeats keys that the records' own capsules have, so a
// reader that cannot use it loses time and nothing else. docs/design/format.md defines its bytes.
package keytable

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/format/content"
	"github.com/fedstore/fedstore/internal/format/pack"
	"github.com/fedstore/fedstore/internal/format/threshold"
)

// The entries form a tree. A node has up to fanOut children, and spans groupSpan entries at the lowest level.
const (
	fanOut    = 8
	groupSpan = fanOut
	// SectionSpan is the number of entries of a root. Each section can be written and read by itself.
	SectionSpan = groupSpan * fanOut * fanOut
	// MinEntryCount is the least size of a table. Fewer keys take less time than the round trip for one.
	MinEntryCount = 64

	offsetSize = 4
	keySize    = len(pack.Key{})
)

var errCapsule = errors.New("a capsule of the key table does not yield its key")

// HasEntry reports whether a stripe's table, if it has one, lists record, which belongs to a file of fileSize bytes.
func HasEntry(record *pb.BlobRecord, fileSize uint64) bool {
	return record.GetRootSize() > 0 && fileSize <= content.BlockSize
}

// Entry has the key of the root of the record at a payload offset.
type Entry struct {
	Offset uint32
	Key    pack.Key
}

func countNodes(entryCount, span int) int { return (entryCount + span - 1) / span }

// GetSize returns the size in bytes of a table, or of a section, of entryCount entries.
func GetSize(entryCount int) int {
	size := entryCount*(offsetSize+keySize) + countNodes(entryCount, groupSpan)*pack.TagSize
	for span := groupSpan; span <= SectionSpan; span *= fanOut {
		size += countNodes(entryCount, span) * threshold.CapsuleSize
	}
	return size
}

// GetOffset returns the size of the records of stripe, at which its table starts if it has one.
func GetOffset(stripe *pb.Stripe) uint64 {
	return stripe.GetPayloadSize() - uint64(GetSize(int(stripe.GetKeyTableEntryCount())))
}

// AppendLabel appends the label of the capsule of keyRange.
func AppendLabel(destination []byte, keyRange *pb.KeyRange) []byte {
	destination = binary.BigEndian.AppendUint64(append(destination, "fedstore range v1"...), keyRange.GetStripeId())
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(destination, keyRange.GetFirstOffset()), keyRange.GetLastOffset())
}

// Section is up to SectionSpan consecutive entries of a table.
type Section struct {
	stripeID   uint64
	entryCount int
	data       []byte
}

// ParseSection keeps data, which must have GetSize(entryCount) bytes.
func ParseSection(stripeID uint64, entryCount int, data []byte) *Section {
	return &Section{stripeID, entryCount, data[:GetSize(entryCount)]}
}

// Node is a range of a section's entries that has a capsule.
type Node struct {
	section *Section
	// The node has the entries from firstIndex up to endIndex. It has fewer than span at the section's end.
	firstIndex, endIndex, span int
}

func (s *Section) getRoot() Node { return Node{s, 0, s.entryCount, SectionSpan} }

func (s *Section) getOffset(index int) uint32 {
	return binary.BigEndian.Uint32(s.data[index*offsetSize:])
}

func (n Node) listChildren() (children []Node) {
	span := n.span / fanOut
	for index := n.firstIndex; index < n.endIndex && span >= groupSpan; index += span {
		children = append(children, Node{n.section, index, min(index+span, n.endIndex), span})
	}
	return children
}

// GetRange returns the records that the key of n opens.
func (n Node) GetRange() *pb.KeyRange {
	s := n.section
	return &pb.KeyRange{StripeId: s.stripeID, FirstOffset: s.getOffset(n.firstIndex), LastOffset: s.getOffset(n.endIndex - 1)}
}

// GetCapsule returns a slice of the section.
func (n Node) GetCapsule() []byte {
	index := n.firstIndex / n.span
	for span := SectionSpan; span > n.span; span /= fanOut {
		index += countNodes(n.section.entryCount, span)
	}
	return n.section.data[n.section.entryCount*offsetSize+index*threshold.CapsuleSize:][:threshold.CapsuleSize]
}

// getSealedKeys returns a slice of the section, and its additional data. n must have no children.
func (n Node) getSealedKeys() (sealed, offsets []byte) {
	s := n.section
	getSealedSize := func(entryCount int) int { return entryCount*keySize + countNodes(entryCount, groupSpan)*pack.TagSize }
	groups := s.data[len(s.data)-getSealedSize(s.entryCount):]
	return groups[getSealedSize(n.firstIndex):getSealedSize(n.endIndex)], s.data[n.firstIndex*offsetSize : n.endIndex*offsetSize]
}

// deriveKey takes the key of the parent of n, or the stripe's seed for a root.
func (n Node) deriveKey(parentKey pack.Key) pack.Key {
	mac := hmac.New(sha256.New, parentKey[:])
	mac.Write(binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint16([]byte{'T'}, uint16(n.span)), n.section.getOffset(n.firstIndex)))
	return pack.Key(mac.Sum(nil))
}

// visitNodes calls visit for n, which has key, and for its descendants.
func (n Node) visitNodes(key pack.Key, visit func(Node, pack.Key) error) error {
	err := visit(n, key)
	for _, child := range n.listChildren() {
		if err == nil {
			err = child.visitNodes(child.deriveKey(key), visit)
		}
	}
	return err
}

// zeroNonce suffices, because a group's key seals one string, which the seed and the stripe's items determine.
var zeroNonce = make([]byte, 12)

// WriteSection fills target, which has GetSize(len(entries)) bytes, and checks the capsules. entries ascend by offset.
func WriteSection(target []byte, publicKey *threshold.PublicKey, stripeID uint64, seed pack.Seed, entries []Entry) error {
	for i, entry := range entries {
		binary.BigEndian.PutUint32(target[i*offsetSize:], entry.Offset)
	}
	root, capsules := ParseSection(stripeID, len(entries), target).getRoot(), publicKey.NewBatch(len(entries)/(fanOut-1))
	err := root.visitNodes(root.deriveKey(pack.Key(seed)), func(n Node, key pack.Key) error {
		secret, label := (*threshold.Secret)(&key), AppendLabel(nil, n.GetRange())
		if !capsules.AddCheck(capsules.AppendCapsule(n.GetCapsule()[:0], secret, label), secret, label) {
			return errCapsule
		}
		if n.span == groupSpan {
			keys := make([]byte, 0, groupSpan*keySize)
			for _, entry := range entries[n.firstIndex:n.endIndex] {
				keys = append(keys, entry.Key[:]...)
			}
			sealed, offsets := n.getSealedKeys()
			pack.NewAEAD(key).Seal(sealed[:0], zeroNonce, keys, offsets)
		}
		return nil
	})
	if err == nil && !capsules.Verify() {
		return errCapsule
	}
	return err
}

// OpenWithSeed returns all entries, for the section's writer.
func (s *Section) OpenWithSeed(seed pack.Seed) ([]Entry, error) {
	return s.getRoot().Open(s.getRoot().deriveKey(pack.Key(seed)))
}

// Open returns the entries of n, given the secret of its capsule. It fails if any of their bytes has changed.
func (n Node) Open(key pack.Key) (entries []Entry, _ error) {
	err := n.visitNodes(key, func(group Node, key pack.Key) error {
		if group.span != groupSpan {
			return nil
		}
		sealed, offsets := group.getSealedKeys()
		keys, err := pack.NewAEAD(key).Open(nil, zeroNonce, sealed, offsets)
		if err != nil {
			return fmt.Errorf("open the keys from offset %d of stripe %d: %w", n.section.getOffset(group.firstIndex), n.section.stripeID, err)
		}
		for i := range group.endIndex - group.firstIndex {
			entries = append(entries, Entry{n.section.getOffset(group.firstIndex + i), pack.Key(keys[i*keySize:])})
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return entries, nil
}

// SelectNodes returns the largest nodes all of whose offsets are selected.
func (s *Section) SelectNodes(isSelected func(offset uint32) bool) []Node {
	selections := make([]bool, s.entryCount)
	for i := range selections {
		selections[i] = isSelected(s.getOffset(i))
	}
	return s.getRoot().appendSelected(nil, selections)
}

func (n Node) appendSelected(nodes []Node, selections []bool) []Node {
	if !slices.Contains(selections[n.firstIndex:n.endIndex], false) {
		return append(nodes, n)
	}
	for _, child := range n.listChildren() {
		nodes = child.appendSelected(nodes, selections)
	}
	return nodes
}
