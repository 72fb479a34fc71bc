package pack_test

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/format/content"
	"github.com/fedstore/fedstore/internal/format/pack"
	"github.com/fedstore/fedstore/internal/format/threshold"
	"github.com/fedstore/fedstore/internal/format/threshold/thresholdtest"
)

var rewrite = flag.Bool("rewrite", false, "regenerate testdata/vectors.json, keeping its key")

const stripeID = 7

func generateKey(t testing.TB) *thresholdtest.Federation {
	return thresholdtest.Generate(t, 2, "a", "b", "c", "d", "e")
}

func newFile(path string, size uint64) *pb.FileVersion {
	return &pb.FileVersion{CollectionId: 3, Path: []byte(path), Hash: bytes.Repeat([]byte{0xab}, 32), Size: size}
}

func getFrame(file *pb.FileVersion, blockIndex uint64) []byte {
	return bytes.Repeat([]byte{byte(blockIndex + 1)}, content.GetFrameSize(file.GetSize(), blockIndex))
}

func sealRecord(t require.TestingT, publicKey []byte, seed pack.Seed, file *pb.FileVersion, extent *pb.Extent) []byte {
	sealer, err := pack.NewSealer(publicKey, extent.GetStripeId(), seed)
	require.NoError(t, err)
	record := sealer.AppendCapsule(nil, file, extent)
	cipher := pack.NewCipher(pack.DeriveKey(seed, file, extent), extent)
	for i := range extent.GetBlockCount() {
		record = cipher.SealFrame(record, getFrame(file, extent.GetFirstBlock()+i), extent.GetFirstBlock()+i)
	}
	return record
}

func TestSegmentsTileTheRecordAndOpenInPlace(t *testing.T) {
	publicKey := generateKey(t).Epoch.GetPublicKey()
	rapid.Check(t, func(t *rapid.T) {
		boundary := rapid.SampledFrom([]int{0, 1, 2, 3, 5, 1 << 14, 1 << 22}).Draw(t, "blocks") * content.BlockSize
		file := newFile("f", uint64(max(0, boundary+rapid.IntRange(-1, 1).Draw(t, "delta"))))
		remainingCount := rapid.Uint64Range(1, content.GetBlockCount(file.GetSize())).Draw(t, "remaining blocks")
		extent := &pb.Extent{
			StripeId: stripeID, Offset: 11, FirstBlock: content.GetBlockCount(file.GetSize()) - remainingCount,
			BlockCount: rapid.Uint64Range(1, min(3, remainingCount)).Draw(t, "block count"),
		}
		seed := pack.NewSeed()
		payload := append(make([]byte, extent.GetOffset()), sealRecord(t, publicKey, seed, file, extent)...)
		require.EqualValues(t, extent.GetOffset()+pack.GetRecordSize(file.GetSize(), extent.GetFirstBlock(), extent.GetBlockCount()), len(payload))
		cipher, expectedOffset := pack.NewCipher(pack.DeriveKey(seed, file, extent), extent), extent.GetOffset()+pack.CapsuleSize
		for blockIndex := extent.GetFirstBlock(); blockIndex < extent.GetFirstBlock()+extent.GetBlockCount(); blockIndex++ {
			offset, size := pack.GetSegmentRange(file.GetSize(), extent, blockIndex)
			require.Equal(t, expectedOffset, offset)
			segment := payload[offset:][:size]
			frame, err := cipher.OpenFrame(segment[:0], segment, blockIndex)
			require.NoError(t, err)
			require.True(t, bytes.Equal(getFrame(file, blockIndex), frame))
			expectedOffset += uint64(size)
		}
		require.EqualValues(t, len(payload), expectedOffset)
	})
}

func TestKeyAndCapsuleBelongToOneRecord(t *testing.T) {
	federation, seed := generateKey(t), pack.NewSeed()
	file, extent := newFile("a/b", 2*content.BlockSize), &pb.Extent{StripeId: stripeID, BlockCount: 1}
	capsule := sealRecord(t, federation.Epoch.GetPublicKey(), seed, file, extent)[:pack.CapsuleSize]
	key := pack.Key(*federation.Open(t, capsule, pack.AppendFileLabel(nil, file, extent)))
	require.Equal(t, pack.DeriveKey(seed, file, extent), key)
	require.Nil(t, federation.Open(t, capsule, pack.AppendPackLabel(nil, stripeID)))

	for name, change := range map[string]func(*pb.FileVersion, *pb.Extent){
		"collection":  func(file *pb.FileVersion, _ *pb.Extent) { file.CollectionId++ },
		"path":        func(file *pb.FileVersion, _ *pb.Extent) { file.Path = []byte("a/c") },
		"hash":        func(file *pb.FileVersion, _ *pb.Extent) { file.Hash[31] ^= 1 },
		"stripe":      func(_ *pb.FileVersion, extent *pb.Extent) { extent.StripeId++ },
		"first block": func(_ *pb.FileVersion, extent *pb.Extent) { extent.FirstBlock++ },
		"boundary of hash and path": func(file *pb.FileVersion, _ *pb.Extent) {
			file.Hash, file.Path = append(file.Hash, file.Path[0]), file.Path[1:]
		},
	} {
		otherFile, otherExtent := proto.CloneOf(file), proto.CloneOf(extent)
		change(otherFile, otherExtent)
		require.Nil(t, federation.Open(t, capsule, pack.AppendFileLabel(nil, otherFile, otherExtent)), name)
		segment := sealRecord(t, federation.Epoch.GetPublicKey(), seed, otherFile, otherExtent)[pack.CapsuleSize:]
		for _, wrongKey := range []pack.Key{key, pack.DeriveKey(pack.Seed(key), otherFile, otherExtent)} {
			_, err := pack.NewCipher(wrongKey, otherExtent).OpenFrame(nil, segment, otherExtent.GetFirstBlock())
			require.Equal(t, errcode.Corrupt, errcode.Get(err), name)
		}
	}

	sealer, err := pack.NewSealer(federation.Epoch.GetPublicKey(), stripeID, seed)
	require.NoError(t, err)
	require.Equal(t, seed, pack.Seed(*federation.Open(t, sealer.GetPackCapsule(), pack.AppendPackLabel(nil, stripeID))))
	require.Nil(t, federation.Open(t, sealer.GetPackCapsule(), pack.AppendPackLabel(nil, stripeID+1)))
	require.Nil(t, federation.Open(t, sealer.GetPackCapsule(), pack.AppendFileLabel(nil, file, extent)))
}

func TestMovedTruncatedOrChangedSegmentIsRejected(t *testing.T) {
	key, extent := pack.Key(pack.NewSeed()), &pb.Extent{FirstBlock: 4, BlockCount: 3}
	cipher := pack.NewCipher(key, extent)
	segment := cipher.SealFrame(nil, []byte("frame"), 5)
	changed := slices.Clone(segment)
	changed[0] ^= 1
	for name, open := range map[string]func() ([]byte, error){
		"other block":       func() ([]byte, error) { return cipher.OpenFrame(nil, segment, 4) },
		"changed byte":      func() ([]byte, error) { return cipher.OpenFrame(nil, changed, 5) },
		"truncated segment": func() ([]byte, error) { return cipher.OpenFrame(nil, segment[:3], 5) },
		"truncated record": func() ([]byte, error) {
			return pack.NewCipher(key, &pb.Extent{FirstBlock: 4, BlockCount: 2}).OpenFrame(nil, segment, 5)
		},
	} {
		frame, err := open()
		require.Equal(t, errcode.Corrupt, errcode.Get(err), name)
		require.Nil(t, frame, name)
	}
}

// TestStoredFormatVectors fails when a change would make stored stripes or shares unreadable, or
// would stop an owner from regenerating a stripe. All values are hexadecimal.
func TestStoredFormatVectors(t *testing.T) {
	const path = "testdata/vectors.json"
	expected := map[string]string{}
	if data, err := os.ReadFile(path); !*rewrite || err == nil {
		require.NoError(t, err)
		require.NoError(t, json.Unmarshal(data, &expected))
	}
	decodeVector := func(name string) []byte {
		value, err := hex.DecodeString(expected[name])
		require.NoError(t, err)
		return value
	}
	stored := new(pb.StoredKeyShares)
	require.NoError(t, proto.Unmarshal(decodeVector("shares"), stored))
	if len(stored.GetShares()) == 0 {
		stored = &pb.StoredKeyShares{FormatVersion: 1, Shares: generateKey(t).Shares[:2]}
		encoded, err := proto.Marshal(stored)
		require.NoError(t, err)
		expected["shares"] = hex.EncodeToString(encoded)
	}
	federation := &thresholdtest.Federation{Epoch: stored.GetShares()[0].GetEpoch(), Shares: stored.GetShares()}

	seed := pack.Seed(bytes.Repeat([]byte{0x5e}, threshold.SecretSize))
	sealer, err := pack.NewSealer(federation.Epoch.GetPublicKey(), stripeID, seed)
	require.NoError(t, err)
	actual := map[string]string{"shares": expected["shares"], "pack capsule": hex.EncodeToString(sealer.GetPackCapsule())}
	require.Equal(t, seed, pack.Seed(*federation.Open(t, sealer.GetPackCapsule(), pack.AppendPackLabel(nil, stripeID))))
	for name, record := range map[string]struct{ fileSize, firstBlock, blockCount uint64 }{
		"empty": {0, 0, 1}, "small": {5, 0, 1}, "last block": {2*content.BlockSize + 3, 2, 1}, "two blocks": {2*content.BlockSize + 3, 1, 2},
	} {
		file := newFile("directory/\xff\n"+name, record.fileSize)
		extent := &pb.Extent{StripeId: stripeID, FirstBlock: record.firstBlock, BlockCount: record.blockCount}
		sealed, key := sealRecord(t, federation.Epoch.GetPublicKey(), seed, file, extent), pack.DeriveKey(seed, file, extent)
		require.Equal(t, key, pack.Key(*federation.Open(t, sealed[:pack.CapsuleSize], pack.AppendFileLabel(nil, file, extent))))
		actual[name+" key"] = hex.EncodeToString(key[:])
		if record.blockCount == 1 {
			actual[name+" record"] = hex.EncodeToString(sealed)
		} else {
			actual[name+" record BLAKE3"] = fmt.Sprintf("%x", content.Sum(sealed))
		}
	}
	if *rewrite {
		data, err := json.MarshalIndent(actual, "", "  ")
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(path, append(data, '\n'), 0o644))
		return
	}
	require.Equal(t, expected, actual)
}

// BenchmarkSealSmallFile is the whole cryptographic cost of protecting one file of 8 KiB.
func BenchmarkSealSmallFile(b *testing.B) {
	seed := pack.NewSeed()
	sealer, err := pack.NewSealer(generateKey(b).Epoch.GetPublicKey(), stripeID, seed)
	require.NoError(b, err)
	file, extent := newFile("some/directory/file-000001.dat", 8<<10), &pb.Extent{StripeId: stripeID, BlockCount: 1}
	frame, record := getFrame(file, 0), make([]byte, 0, 16<<10)
	b.ReportAllocs()
	for b.Loop() {
		file.CollectionId++
		pack.NewCipher(pack.DeriveKey(seed, file, extent), extent).SealFrame(sealer.AppendCapsule(record, file, extent), frame, 0)
	}
}
