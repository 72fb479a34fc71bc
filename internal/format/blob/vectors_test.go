package blob

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"slices"
	"testing"

	"filippo.io/edwards25519"
	"github.com/stretchr/testify/require"
	"lukechampine.com/blake3"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/format/content"
	"github.com/fedstore/fedstore/internal/format/pack"
	"github.com/fedstore/fedstore/internal/format/threshold"
	"github.com/fedstore/fedstore/internal/format/threshold/thresholdtest"
)

var rewrite = flag.Bool("rewrite", false, "regenerate the files in testdata")

func requireVectors(t *testing.T, path string, actual map[string]string, advice string) {
	if *rewrite {
		data, err := json.MarshalIndent(actual, "", "  ")
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(path, append(data, '\n'), 0o644))
	}
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	var expected map[string]string
	require.NoError(t, json.Unmarshal(data, &expected))
	require.Equal(t, expected, actual, advice)
}

// TestStoredFormatVectors uses the seed of 32 bytes 0x5e, the record ID (7, 11), and the base point as public key.
func TestStoredFormatVectors(t *testing.T) {
	publicKey, err := threshold.ParsePublicKey(edwards25519.NewGeneratorPoint().Bytes())
	require.NoError(t, err)
	hello := []byte("hello")
	hash := content.Sum(hello)
	file := &pb.FileVersion{CollectionId: 3, Path: []byte("path"), Size: 5, Hash: hash[:]}
	blockKey, pageKey := testKey.DeriveKey(Position{Index: 258}), testKey.DeriveKey(Position{Tier: 1, Index: 258})
	masked := testKey.ApplyMask(pack.Seed{1}, testRecordID)
	entries := []Entry{{hash, blockKey, testRecordID, 1000, 0xc0ffee},
		{ChainingValue: content.HashBlock(1, make([]byte, 5))}}
	actual := map[string]string{}
	for name, value := range map[string][]byte{
		"record key": testKey[:], "record key masked by the seed 01 00 ... 00": masked[:],
		"key of block 258": blockKey[:], "key of page 258 of tier 1": pageKey[:],
		"label of hello in collection 3":       AppendLabel(nil, 3, hash, testRecordID, testKey.DeriveLabelSalt()),
		"capsule of hello in collection 3":     testKey.AppendCapsule(nil, publicKey, file, testRecordID),
		"segment of the empty blob":            testKey.AppendBlock(nil, 0, nil, content.Sum(nil)),
		"segment of hello":                     testKey.AppendBlock(nil, 0, hello, hash),
		"segment of hello as block 258":        testKey.AppendBlock(nil, 258, hello, content.HashBlock(258, hello)),
		"segment of hello as compressed bytes": testKey.AppendCompressedBlock(nil, 258, hello),
		"page of a block and a hole":           AppendPage(nil, entries),
		"segment of that page":                 testKey.AppendPage(nil, Position{Tier: 1}, entries),
	} {
		actual[name] = hex.EncodeToString(value)
	}
	requireVectors(t, "testdata/vectors.json", actual, "stored blobs would be unreadable, or could not be regenerated")
}

func TestCompressorOutputIsPinned(t *testing.T) {
	inputs := map[string][]byte{
		"CSV of 300 bytes": generateCSV(1, 300), "CSV of 70000 bytes": generateCSV(2, 70_000),
		"CSV block": generateCSV(3, content.BlockSize), "random block": generateRandom(4, content.BlockSize),
		"half random":     slices.Concat(generateRandom(5, 100_000), generateCSV(5, 100_000)),
		"hexadecimal":     hex.AppendEncode(nil, generateRandom(6, content.BlockSize/2)),
		"repeated 50 KiB": bytes.Repeat(generateRandom(7, 50<<10), 5), "zeros": make([]byte, 5000), "empty": nil,
	}
	for row := range 5000 {
		inputs["numbered rows"] = fmt.Appendf(inputs["numbered rows"], "%d,control,baseline,%d\n", row, row%7)
	}
	// The map's order varies, so the output must not depend on what an encoder has compressed before.
	for range 3 {
		actual := map[string]string{}
		for name, input := range inputs {
			compressed, _ := CompressBlock(nil, input)
			actual[name] = fmt.Sprintf("%d bytes, CRC32C %08x, BLAKE3 %x", len(compressed), GetChecksum(compressed),
				content.Sum(compressed))
		}
		requireVectors(t, "testdata/compression.json", actual,
			"the compressor's output has changed, so repair would read existing compressed blocks from other sites")
	}
}

// TestSegmentFollowsTheSpecification computes docs/design/format.md without this package.
func TestSegmentFollowsTheSpecification(t *testing.T) {
	computeF := func(key []byte, fields ...string) []byte {
		mac := hmac.New(sha256.New, key)
		for _, field := range fields {
			mac.Write([]byte(field))
		}
		return mac.Sum(nil)
	}
	const recordID, position = "\x00\x00\x00\x00\x00\x00\x00\x07\x00\x00\x00\x0b", "\x00\x00\x00\x00\x00\x00\x00\x01\x02"
	recordKey, sealed := computeF(testSeed[:], "R", recordID), []byte("compressed bytes")
	digest := blake3.Sum256(sealed)
	nonce := computeF(recordKey, "N", position, "\x01", string(digest[:]))[:12]
	block, err := aes.NewCipher(computeF(recordKey, "K", position))
	require.NoError(t, err)
	aead, err := cipher.NewGCM(block)
	require.NoError(t, err)
	require.Equal(t, slices.Concat([]byte{1}, nonce, aead.Seal(nil, nonce, sealed, []byte{1})),
		testKey.AppendCompressedBlock(nil, 258, sealed))
	require.Equal(t, RecordKey(computeF(testSeed[:], "M", recordID)), RecordKey{}.ApplyMask(testSeed, testRecordID))
	require.Equal(t, computeF(recordKey, "L")[:12], testKey.DeriveLabelSalt())
}

func TestCapsuleOpensOnlyUnderItsLabel(t *testing.T) {
	keys := thresholdtest.Generate(t, 2, "a", "b", "c")
	publicKey, err := threshold.ParsePublicKey(keys.Epoch.GetPublicKey())
	require.NoError(t, err)
	hash := content.Hash{1}
	file := &pb.FileVersion{CollectionId: 3, Size: 2 * content.BlockSize, Hash: hash[:]}
	capsule, salt := testKey.AppendCapsule(nil, publicKey, file, testRecordID), testKey.DeriveLabelSalt()
	require.EqualValues(t, testKey.DeriveKey(Position{Tier: 1}),
		*keys.Open(t, capsule, AppendLabel(nil, 3, hash, testRecordID, salt)))
	neighborSalt := DeriveRecordKey(testSeed, Address{7, 12}).DeriveLabelSalt()
	for name, label := range map[string][]byte{
		"other collection": AppendLabel(nil, 4, hash, testRecordID, salt),
		"other hash":       AppendLabel(nil, 3, content.Hash{2}, testRecordID, salt),
		"other stripe":     AppendLabel(nil, 3, hash, Address{8, 11}, salt),
		"other offset":     AppendLabel(nil, 3, hash, Address{7, 12}, salt),
		"no salt":          AppendLabel(nil, 3, hash, testRecordID, nil),
		"zero salt":        AppendLabel(nil, 3, hash, testRecordID, make([]byte, LabelSaltSize)),
		"neighbor's salt":  AppendLabel(nil, 3, hash, testRecordID, neighborSalt),
	} {
		require.Nil(t, keys.Open(t, capsule, label), name)
	}
}
