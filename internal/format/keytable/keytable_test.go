package keytable

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"

	"filippo.io/edwards25519"
	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/format/pack"
	"github.com/fedstore/fedstore/internal/format/threshold"
)

const testStripeID = 7

var testSeed = pack.Seed{1}

func newTestSection(t *testing.T, entryCount int) (*Section, []Entry, *threshold.PublicKey) {
	publicKey, err := threshold.ParsePublicKey(edwards25519.NewGeneratorPoint().Bytes())
	require.NoError(t, err)
	entries := make([]Entry, entryCount)
	for i := range entries {
		entries[i] = Entry{Offset: uint32(300 * i), Key: pack.Key{byte(i), byte(i >> 8)}}
	}
	data := make([]byte, GetSize(entryCount))
	require.NoError(t, WriteSection(data, publicKey, testStripeID, testSeed, entries))
	return ParseSection(testStripeID, entryCount, data), entries, publicKey
}

func listNodeKeys(section *Section) map[Node]pack.Key {
	keys, root := map[Node]pack.Key{}, section.getRoot()
	_ = root.visitNodes(root.deriveKey(pack.Key(testSeed)), func(n Node, key pack.Key) error {
		keys[n] = key
		return nil
	})
	return keys
}

func TestEachCapsuleOpensExactlyItsRange(t *testing.T) {
	for _, entryCount := range []int{1, 8, 9, 65, SectionSpan} {
		section, entries, publicKey := newTestSection(t, entryCount)
		keys := listNodeKeys(section)
		for node, key := range keys {
			keyRange := node.GetRange()
			require.True(t, publicKey.IsCapsuleOf(node.GetCapsule(), (*threshold.Secret)(&key), AppendLabel(nil, keyRange)))
			actual, err := node.Open(key)
			require.NoError(t, err)
			require.Equal(t, entries[keyRange.FirstOffset/300:keyRange.LastOffset/300+1], actual)
			for other := range keys {
				if _, err := other.Open(key); other != node {
					require.Error(t, err)
				}
			}
		}
	}
}

func TestChangedByteFailsOrLeavesTheEntries(t *testing.T) {
	section, entries, _ := newTestSection(t, 9)
	capsulesStart := 9 * offsetSize
	for i := range section.data {
		section.data[i] ^= 1
		actual, err := section.OpenWithSeed(testSeed)
		if isCapsule := i >= capsulesStart && i < capsulesStart+4*threshold.CapsuleSize; isCapsule {
			require.Equal(t, entries, actual)
		} else {
			require.Error(t, err, "byte %d", i)
		}
		section.data[i] ^= 1
	}
}

func TestSelectedNodesAreTheLargestWithoutAnOmittedEntry(t *testing.T) {
	section, _, _ := newTestSection(t, SectionSpan)
	require.Equal(t, []Node{section.getRoot()}, section.SelectNodes(func(uint32) bool { return true }))
	nodes := section.SelectNodes(func(offset uint32) bool { return offset != 300*100 })
	require.Len(t, nodes, 2*(fanOut-1))
	require.False(t, slices.ContainsFunc(nodes, func(n Node) bool { return n.firstIndex <= 100 && 100 < n.endIndex }))
}

// Regeneration must reproduce the bytes that any release has stored.
func TestSectionMatchesItsVector(t *testing.T) {
	section, _, _ := newTestSection(t, 70)
	require.Equal(t, "5d38132198fe25cbcefc68962292d49d2cc6f29222604498b32e040fdb2362d9", fmt.Sprintf("%x", sha256.Sum256(section.data)))
}
