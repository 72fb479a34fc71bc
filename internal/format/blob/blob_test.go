package blob

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/format/content"
	"github.com/fedstore/fedstore/internal/format/pack"
)

var (
	testSeed     = pack.Seed(bytes.Repeat([]byte{0x5e}, len(pack.Seed{})))
	testRecordID = Address{StripeID: 7, Offset: 11}
	testKey      = DeriveRecordKey(testSeed, testRecordID)
)

func generateRandom(seed byte, size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(data)
	return data
}

func generateCSV(seed byte, size int) (data []byte) {
	random := rand.NewChaCha8([32]byte{seed})
	for rowIndex := 0; len(data) < size; rowIndex++ {
		data = fmt.Appendf(data, "%d,station-%d,%d.%d,ok\n", rowIndex, random.Uint64()%20, random.Uint64()%40,
			random.Uint64()%10)
	}
	return data[:size]
}

// sealedRecord is the only record of a blob of at most 256 blocks, with zeros instead of its capsule.
type sealedRecord struct {
	item  *pb.PackItem
	bytes []byte
}

func (r *sealedRecord) getSegment(node Node) []byte {
	return r.bytes[node.Offset-testRecordID.Offset:][:node.Size]
}

func sealRecord(data []byte) *sealedRecord {
	size, hash := uint64(len(data)), content.Sum(data)
	r := &sealedRecord{item: &pb.PackItem{File: &pb.FileVersion{Size: size, Hash: hash[:]}, Record: &pb.BlobRecord{}}}
	entries := make([]Entry, content.GetBlockCount(size))
	for i := range entries {
		entry, index, start := &entries[i], uint64(i), len(r.bytes)
		block := data[i*content.BlockSize:][:content.GetBlockSize(size, index)]
		entry.ChainingValue = HashBlock(size, index, block)
		if IsZero(block) && len(entries) > 1 {
			continue
		}
		if compressed, isCompressed := CompressBlock(nil, block); isCompressed {
			r.bytes, entry.Checksum = testKey.AppendCompressedBlock(r.bytes, index, compressed), GetChecksum(compressed)
		} else {
			r.bytes = testKey.AppendBlock(r.bytes, index, block, entry.ChainingValue)
		}
		entry.Key, entry.Size = testKey.DeriveKey(Position{Index: index}), uint32(len(r.bytes)-start)
		entry.Address = Address{testRecordID.StripeID, testRecordID.Offset + uint32(start)}
	}
	var root []byte
	if len(entries) == 1 {
		root, r.bytes, r.item.Record.Checksum = r.bytes, nil, entries[0].Checksum
	} else {
		root = testKey.AppendPage(nil, GetRoot(size), entries)
	}
	r.bytes = slices.Concat(r.bytes, make([]byte, pack.CapsuleSize), root)
	r.item.Record.Size, r.item.Record.RootSize = uint32(len(r.bytes)), uint32(pack.CapsuleSize+len(root))
	return r
}

func (r *sealedRecord) getRoot(t require.TestingT) Node {
	nodes, err := testKey.ListDescribedNodes(r.item, testRecordID)
	require.NoError(t, err)
	require.Len(t, nodes, 1)
	return nodes[0]
}

// readContent returns the content beneath node.
func (r *sealedRecord) readContent(node Node) (data []byte, err error) {
	size := r.item.File.Size
	if node.IsHole() {
		return make([]byte, node.GetPlainSize(size)), VerifyHole(size, node)
	}
	if node.Tier == 0 {
		return OpenBlock(make([]byte, BlockBufferSize), size, node, r.getSegment(node))
	}
	children, err := OpenPage(size, node, r.getSegment(node))
	for _, child := range children {
		block, err := r.readContent(child)
		if err != nil {
			return nil, err
		}
		data = append(data, block...)
	}
	return data, err
}

func TestEveryByteOfARecordIsReadBackOrDetected(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var data []byte
		for _, kind := range rapid.SliceOfN(rapid.IntRange(0, 2), 1, 3).Draw(t, "kinds of blocks") {
			generate := []func(byte, int) []byte{generateRandom, generateCSV,
				func(_ byte, n int) []byte { return make([]byte, n) }}
			data = append(data, generate[kind](byte(kind), content.BlockSize)...)
		}
		data = data[:len(data)-rapid.SampledFrom([]int{0, 1, 5000, content.BlockSize - 1, content.BlockSize}).Draw(t, "cut")]
		record := sealRecord(data)
		root := record.getRoot(t)
		actual, err := record.readContent(root)
		require.NoError(t, err)
		require.True(t, bytes.Equal(data, actual))

		offset := rapid.IntRange(0, len(record.bytes)-pack.CapsuleSize-1).Draw(t, "damaged offset")
		if offset >= len(record.bytes)-int(record.item.Record.RootSize) {
			offset += pack.CapsuleSize
		}
		record.bytes[offset] ^= 1
		actual, err = record.readContent(root)
		require.ErrorIs(t, err, ErrAuthentication)
		require.Nil(t, actual)
	})
}

// A writer knows the keys, so authentication does not show that it sealed the indexed content.
func TestAuthenticSegmentsOfOtherContentAreRefused(t *testing.T) {
	const size = 2*content.BlockSize + 100
	record := sealRecord(slices.Concat(generateRandom(1, content.BlockSize), generateCSV(2, content.BlockSize+100)))
	root := record.getRoot(t)
	children, err := OpenPage(size, root, record.getSegment(root))
	require.NoError(t, err)
	requireMismatch := func(name string, err error) {
		require.Equal(t, errcode.Corrupt, errcode.Get(err), name)
		require.NotErrorIs(t, err, ErrAuthentication, name)
	}
	for name, change := range map[string]func([]Entry) []Entry{
		"swapped blocks":  func(e []Entry) []Entry { return []Entry{e[1], e[0], e[2]} },
		"missing entry":   func(e []Entry) []Entry { return e[:2] },
		"extra entry":     func(e []Entry) []Entry { return append(e, e[2]) },
		"oversized block": func(e []Entry) []Entry { e[2].Size = 101 + SegmentOverhead; return e },
		"empty block":     func(e []Entry) []Entry { e[0].Size = SegmentOverhead; return e },
	} {
		segment := testKey.AppendPage(nil, root.Position,
			change([]Entry{children[0].Entry, children[1].Entry, children[2].Entry}))
		root.Size = uint32(len(segment))
		opened, err := OpenPage(size, root, segment)
		requireMismatch(name, err)
		require.Nil(t, opened, name)
	}
	block := children[1]
	otherBlock, _ := CompressBlock(nil, generateCSV(3, content.BlockSize))
	shortBlock, _ := CompressBlock(nil, generateCSV(2, content.BlockSize-1))
	for name, segment := range map[string][]byte{
		"other block":            testKey.AppendBlock(nil, 1, generateRandom(3, content.BlockSize), block.ChainingValue),
		"other compressed block": testKey.AppendCompressedBlock(nil, 1, otherBlock),
		"short block":            testKey.AppendCompressedBlock(nil, 1, shortBlock),
		"no zstd frame":          testKey.AppendCompressedBlock(nil, 1, []byte("text")),
		"unknown codec": testKey.appendSegment(nil, block.Position, 2, content.Hash{},
			generateCSV(2, content.BlockSize)),
	} {
		block.Size = uint32(len(segment))
		data, err := OpenBlock(make([]byte, BlockBufferSize), size, block, segment)
		requireMismatch(name, err)
		require.Nil(t, data, name)
	}
	requireMismatch("block that is no hole", VerifyHole(size, block))
}

func TestHolesAreVerifiedUpToTheHash(t *testing.T) {
	const size = (PageBlockCount+1)*content.BlockSize + 5
	var pages [2]Entry
	_, err := content.HashFile(t.Context(), bytes.NewReader(make([]byte, size)), size, content.HashOptions{
		StorePage: func(id content.PageID, page []byte) error {
			if id.Tier == 1 {
				pages[0].ChainingValue, pages[1].ChainingValue = content.Hash(page), content.Hash(page[content.HashSize:])
			}
			return nil
		},
	})
	require.NoError(t, err)
	hash, segment := content.Sum(make([]byte, size)), testKey.AppendPage(nil, GetRoot(size), pages[:])
	root := NewRootNode(&pb.FileVersion{Size: size, Hash: hash[:]}, testKey.DeriveKey(GetRoot(size)), Address{},
		uint32(len(segment)))
	children, err := OpenPage(size, root, segment)
	require.NoError(t, err)
	for i, expectedCount := range []int{PageBlockCount, 2} {
		blocks, err := ExpandHole(size, children[i])
		require.NoError(t, err)
		require.Len(t, blocks, expectedCount)
		children[i].ChainingValue[0]++
		_, err = ExpandHole(size, children[i])
		require.Equal(t, errcode.Corrupt, errcode.Get(err))
	}
}

func TestDecompressionIsBoundedByTheBlockSize(t *testing.T) {
	const bombSize = 64 << 20
	var streamed bytes.Buffer // has no content size in its header
	encoder, err := zstd.NewWriter(&streamed, zstd.WithWindowSize(1<<20), zstd.WithEncoderConcurrency(1))
	require.NoError(t, err)
	_, err = encoder.Write(make([]byte, bombSize))
	require.NoError(t, err)
	require.NoError(t, encoder.Close())
	declared, _ := CompressBlock(nil, make([]byte, bombSize))
	frame, _ := CompressBlock(nil, make([]byte, 1000))
	for name, bomb := range map[string][]byte{
		"declared": declared, "streamed": streamed.Bytes(), "many frames": bytes.Repeat(frame, 10_000),
	} {
		for _, size := range []uint64{0, 1000, content.BlockSize} {
			segment, buffer := testKey.AppendCompressedBlock(nil, 0, bomb), make([]byte, BlockBufferSize)
			block := Node{Entry: Entry{Key: testKey.DeriveKey(Position{}), Size: uint32(len(segment))}}
			var before, after runtime.MemStats
			runtime.ReadMemStats(&before)
			_, err := OpenBlock(buffer, size, block, segment)
			runtime.ReadMemStats(&after)
			require.ErrorContains(t, err, "cannot be decompressed", "%s into %d bytes", name, size)
			require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(4<<20), "%s into %d bytes", name, size)
		}
	}
}

func TestNoKeyAndNonceSealTwoByteStrings(t *testing.T) {
	data := generateCSV(1, content.BlockSize)
	compressed, _ := CompressBlock(nil, data)
	segments := [][]byte{testKey.AppendBlock(nil, 3, data, content.HashBlock(3, data)),
		testKey.AppendCompressedBlock(nil, 3, compressed)}
	for _, level := range []zstd.EncoderLevel{zstd.SpeedDefault, zstd.SpeedBetterCompression, zstd.SpeedBestCompression} {
		encoder, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(level), zstd.WithEncoderConcurrency(1))
		require.NoError(t, err)
		segments = append(segments, testKey.AppendCompressedBlock(nil, 3, encoder.EncodeAll(data, nil)))
	}
	// The next two have the size of compressed, and the last also its bytes.
	changed := slices.Clone(compressed)
	changed[len(changed)-1]++
	segments = append(segments, testKey.AppendCompressedBlock(nil, 3, changed),
		testKey.AppendBlock(nil, 3, compressed, content.Sum(compressed)))
	nonces := map[string]bool{}
	for i, segment := range segments {
		nonce := string(segment[1:headerSize])
		require.False(t, nonces[nonce], "segment %d reuses a key and nonce", i)
		nonces[nonce] = true
	}
}

func TestItemsThatDoNotFitTheirRecordAreRefused(t *testing.T) {
	const pageSize = uint32(PageBlockCount*EntrySize + SegmentOverhead)
	const rootSize = uint32(pack.CapsuleSize + 3*EntrySize + SegmentOverhead)
	listNodes := func(record *pb.BlobRecord) ([]Node, error) {
		file := &pb.FileVersion{Size: 3 * PageBlockCount * content.BlockSize}
		return testKey.ListDescribedNodes(&pb.PackItem{File: file, Record: record}, testRecordID)
	}
	pages := []*pb.PageRun{{Tier: 1, FirstIndex: 1, PageCount: 2}}
	nodes, err := listNodes(&pb.BlobRecord{Size: 1000 + 2*pageSize + rootSize, RootSize: rootSize, Pages: pages})
	require.NoError(t, err)
	require.Equal(t, []uint32{1011, 1011 + pageSize, 1011 + 2*pageSize + pack.CapsuleSize},
		[]uint32{nodes[0].Offset, nodes[1].Offset, nodes[2].Offset})
	for name, record := range map[string]*pb.BlobRecord{
		"short record":       {Size: 2*pageSize - 1, Pages: pages},
		"short root":         {Size: 1000, RootSize: 100},
		"long root":          {Size: 1000, RootSize: rootSize + 1},
		"page beyond a tier": {Size: 1 << 20, Pages: []*pb.PageRun{{Tier: 1, FirstIndex: 2, PageCount: 2}}},
		"block as a page":    {Size: 1 << 20, Pages: []*pb.PageRun{{PageCount: 1}}},
		"root as a page":     {Size: 1 << 20, Pages: []*pb.PageRun{{Tier: 2, PageCount: 1}}},
	} {
		_, err := listNodes(record)
		require.Equal(t, errcode.Corrupt, errcode.Get(err), name)
	}
}

// The fuzzers seal their input, since nothing else passes authentication.

func FuzzOpenPage(f *testing.F) {
	f.Add(uint64(2*content.BlockSize), uint8(0), AppendPage(nil, []Entry{{Size: 100}, {}}))
	f.Add(uint64(1<<26+1), uint8(1), AppendPage(nil, []Entry{{}, {Size: uint32(EntrySize + SegmentOverhead)}}))
	f.Add(uint64(1<<64-1), uint8(5), AppendPage(nil, make([]Entry, 64)))
	f.Fuzz(func(t *testing.T, size uint64, tierIndex uint8, plaintext []byte) {
		size = max(size, content.BlockSize+1)
		position := Position{Tier: 1 + tierIndex%GetRoot(size).Tier}
		segment := testKey.appendSegment(nil, position, codecNone, content.Hash{}, plaintext)
		page := Node{Position: position, Entry: Entry{Key: testKey.DeriveKey(position), Size: uint32(len(segment))}}
		children, err := OpenUnverifiedPage(size, page, segment)
		if err != nil {
			require.Equal(t, errcode.Corrupt, errcode.Get(err))
			return
		}
		var encoded []byte
		for _, child := range children {
			require.LessOrEqual(t, child.Size, uint32(MaxSegmentSize))
			encoded = AppendPage(encoded, []Entry{child.Entry})
		}
		require.Equal(t, plaintext, encoded)
		_, err = OpenPage(size, page, segment)
		require.Error(t, err, "no page has a chaining value of zeros")
	})
}

func FuzzOpenBlock(f *testing.F) {
	expected := generateCSV(1, 3000)
	compressed, _ := CompressBlock(nil, expected)
	f.Add(byte(codecZstd), compressed)
	f.Add(byte(codecZstd), slices.Concat(compressed, compressed))
	f.Add(byte(codecNone), expected)
	buffer := make([]byte, BlockBufferSize)
	f.Fuzz(func(t *testing.T, codec byte, sealed []byte) {
		segment := testKey.appendSegment(nil, Position{}, codec, content.Hash{}, sealed)
		block := Node{Entry: Entry{ChainingValue: content.Sum(expected), Key: testKey.DeriveKey(Position{}),
			Size: uint32(len(segment))}}
		data, err := OpenBlock(buffer, uint64(len(expected)), block, segment)
		if err == nil {
			require.Equal(t, expected, data)
		} else {
			require.Equal(t, errcode.Corrupt, errcode.Get(err))
		}
		require.True(t, IsZero(buffer[content.BlockSize+len(expected):]), "decompression wrote past the block's size")
		block.Size = uint32(len(sealed))
		_, err = OpenBlock(buffer, uint64(len(expected)), block, sealed)
		require.ErrorIs(t, err, ErrAuthentication)
	})
}

func FuzzListDescribedNodes(f *testing.F) {
	f.Add(uint64(1<<27), uint32(1<<20), uint32(357), uint32(1), uint64(0), uint64(2))
	f.Add(uint64(0), uint32(189), uint32(189), uint32(0), uint64(0), uint64(0))
	f.Fuzz(func(t *testing.T, fileSize uint64, size, rootSize, tier uint32, firstIndex, pageCount uint64) {
		record := &pb.BlobRecord{
			Size: size % (1 << 30), RootSize: rootSize,
			Pages: []*pb.PageRun{{Tier: tier, FirstIndex: firstIndex, PageCount: pageCount}},
		}
		nodes, _ := testKey.ListDescribedNodes(&pb.PackItem{File: &pb.FileVersion{Size: fileSize}, Record: record},
			testRecordID)
		end := testRecordID.Offset
		for _, node := range nodes {
			require.GreaterOrEqual(t, node.Offset, end)
			require.LessOrEqual(t, node.Size, uint32(MaxSegmentSize))
			end = node.Offset + node.Size
		}
		require.True(t, len(nodes) == 0 || end == testRecordID.Offset+record.Size)
	})
}
