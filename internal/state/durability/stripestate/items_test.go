package stripestate

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/state/durability/keyspace"
)

func TestItemsRoundTrip(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		collectionID := rapid.Uint64().Draw(t, "collectionID")
		expected := rapid.SliceOf(rapid.Custom(func(t *rapid.T) *pb.PackItem {
			drawNumber := func() uint64 { return rapid.Uint64().Draw(t, "number") }
			return &pb.PackItem{
				File: &pb.FileVersion{
					CollectionId: collectionID, Path: rapid.SliceOf(rapid.SampledFrom([]byte("a/\xff"))).Draw(t, "path"),
					Hash: rapid.SliceOfN(rapid.Byte(), keyspace.HashSize, keyspace.HashSize).Draw(t, "hash"), Size: drawNumber(),
					Type: pb.EntryType(drawNumber() % 3), Mode: uint32(drawNumber()), MtimeNs: rapid.Int64().Draw(t, "mtime"),
				},
				Extent:    &pb.Extent{StripeId: 5, Offset: drawNumber(), FirstBlock: drawNumber(), BlockCount: drawNumber()},
				Abandoned: rapid.Bool().Draw(t, "abandoned"),
			}
		})).Draw(t, "items")
		if rapid.Bool().Draw(t, "hasRecords") {
			for _, item := range expected {
				item.Record = &pb.BlobRecord{
					Size: rapid.Uint32().Draw(t, "size"), RootSize: rapid.Uint32().Draw(t, "rootSize"),
					Checksum: rapid.Uint32().Draw(t, "checksum"), BaseHash: rapid.SliceOf(rapid.Byte()).Draw(t, "baseHash"),
				}
			}
		}
		var actual []*pb.PackItem
		require.NoError(t, DecodeItems(EncodeItems(collectionID, expected), 5, func(item *pb.PackItem) error {
			actual = append(actual, item)
			return nil
		}))
		require.True(t, proto.Equal(&pb.CommitStripeRequest{Items: expected}, &pb.CommitStripeRequest{Items: actual}))
	})
}

func TestLabelSaltsAreEncodedOnlyBesideTheItems(t *testing.T) {
	var expected []*pb.PackItem
	for _, salt := range []string{"", "second salt!", "", "fourth salt!", ""} {
		expected = append(expected, &pb.PackItem{
			File: &pb.FileVersion{Hash: make([]byte, keyspace.HashSize)}, Extent: &pb.Extent{},
			Record: &pb.BlobRecord{Size: 300, RootSize: uint32(len(salt)), LabelSalt: []byte(salt)},
		})
	}
	var actual []*pb.PackItem
	require.NoError(t, DecodeItems(EncodeItems(0, expected), 0, func(item *pb.PackItem) error {
		require.Empty(t, item.Record.LabelSalt)
		actual = append(actual, item)
		return nil
	}))
	SetLabelSalts(actual, ListLabelSalts(expected))
	require.True(t, proto.Equal(&pb.CommitStripeRequest{Items: expected}, &pb.CommitStripeRequest{Items: actual}))
}

func FuzzDecodeItems(f *testing.F) {
	item := &pb.PackItem{File: &pb.FileVersion{Path: []byte("a/b"), Hash: make([]byte, keyspace.HashSize)}}
	f.Add(EncodeItems(1, []*pb.PackItem{item, item}))
	item.Record = &pb.BlobRecord{Size: 300, RootSize: 200, Parts: []*pb.Extent{{StripeId: 1}}}
	f.Add(EncodeItems(1, []*pb.PackItem{item, item}))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		err := DecodeItems(encoded, 1, func(item *pb.PackItem) error {
			require.Len(t, item.File.Hash, keyspace.HashSize)
			return nil
		})
		if err != nil {
			require.ErrorIs(t, err, ErrMalformedItems)
		}
	})
}
