package protect

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"filippo.io/edwards25519"
	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/fetch/stripereader"
	"github.com/fedstore/fedstore/internal/format/blob"
	"github.com/fedstore/fedstore/internal/format/content"
	"github.com/fedstore/fedstore/internal/format/content/contenttest"
	"github.com/fedstore/fedstore/internal/format/erasure"
	"github.com/fedstore/fedstore/internal/format/pack"
	"github.com/fedstore/fedstore/internal/format/threshold"
)

// blobStripe is a stripe of format 2 with the layout 3+2 x 2+1. Its last group is parity.
type blobStripe struct {
	memoryStripe
	t         *testing.T
	originals *contenttest.Source
	// blocks has those of each record.
	blocks [][]blob.Node
	// compressBlock is the compressor of the release that writes the stripe.
	compressBlock func([]byte) ([]byte, bool)
}

func newBlobStripe(t *testing.T, stripeID uint64) *blobStripe {
	s := &blobStripe{t: t, originals: &contenttest.Source{}}
	s.compressBlock = func(data []byte) ([]byte, bool) { return blob.CompressBlock(nil, data) }
	s.template = groupRegeneration{
		stripe: &pb.Stripe{Id: stripeID, FormatVersion: blob.FormatVersion}, seed: pack.NewSeed(),
		publicKey: edwards25519.NewGeneratorPoint().Bytes(), source: s.originals,
	}
	return s
}

func generateTable(seed byte, size int) (data []byte) {
	random := rand.NewChaCha8([32]byte{seed})
	for len(data) < size {
		data = fmt.Appendf(data, "station-%d,%d,ok\n", random.Uint64()%20, random.Uint64()%400)
	}
	return data[:size]
}

func generateNoise(seed byte, size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(data)
	return data
}

// addRecord appends the only record of a file of at most 256 blocks.
func (s *blobStripe) addRecord(path string, data []byte) {
	file, start := s.originals.AddFile(1, path, data), len(s.payload)
	id := blob.Address{StripeID: s.template.stripe.Id, Offset: uint32(start)}
	key, record := blob.DeriveRecordKey(s.template.seed, id), &pb.BlobRecord{}
	entries, nodes := make([]blob.Entry, content.GetBlockCount(file.Size)), []blob.Node{}
	for index := range uint64(len(entries)) {
		entry, block := &entries[index], data[index*content.BlockSize:][:content.GetBlockSize(file.Size, index)]
		entry.ChainingValue = blob.HashBlock(file.Size, index, block)
		if blob.IsZero(block) && len(entries) > 1 {
			continue
		}
		entry.Key, entry.Address = key.DeriveKey(blob.Position{Index: index}), id
		entry.Offset = uint32(len(s.payload))
		if compressed, isCompressed := s.compressBlock(block); isCompressed {
			s.payload, entry.Checksum = key.AppendCompressedBlock(s.payload, index, compressed), blob.GetChecksum(compressed)
		} else {
			s.payload = key.AppendBlock(s.payload, index, block, entry.ChainingValue)
		}
		entry.Size = uint32(len(s.payload)) - entry.Offset
		nodes = append(nodes, blob.Node{Position: blob.Position{Index: index}, Entry: *entry})
	}
	rootOffset := len(s.payload)
	if len(entries) == 1 {
		rootOffset, record.Checksum = start, entries[0].Checksum
	} else {
		s.payload = key.AppendPage(s.payload, blob.GetRoot(file.Size), entries)
	}
	publicKey, err := threshold.ParsePublicKey(s.template.publicKey)
	require.NoError(s.t, err)
	s.payload = slices.Insert(s.payload, rootOffset, key.AppendCapsule(nil, publicKey, file, id)...)
	record.Size, record.RootSize = uint32(len(s.payload)-start), uint32(len(s.payload)-rootOffset)
	extent := &pb.Extent{StripeId: id.StripeID, Offset: uint64(start), BlockCount: uint64(len(entries))}
	s.template.items = append(s.template.items, &pb.PackItem{File: file, Extent: extent, Record: record})
	s.blocks = append(s.blocks, nodes)
}

// moveRecord appends runs of a record of source, as a compaction does.
func (s *blobStripe) moveRecord(source *blobStripe, recordIndex int, runs ...*pb.ByteRange) {
	item := proto.CloneOf(source.template.items[recordIndex])
	id := blob.Address{StripeID: item.Extent.StripeId, Offset: uint32(item.Extent.Offset)}
	masked := blob.DeriveRecordKey(source.template.seed, id).ApplyMask(s.template.seed, id)
	item.Record.Moved = &pb.MovedRecord{OriginStripeId: id.StripeID, OriginOffset: id.Offset, MaskedKey: masked[:],
		Runs: runs}
	item.Extent.StripeId, item.Extent.Offset = s.template.stripe.Id, uint64(len(s.payload))
	for _, run := range runs {
		s.payload = append(s.payload, source.payload[uint64(id.Offset)+run.Offset:][:run.Length]...)
	}
	s.template.items, s.template.source = append(s.template.items, item), source.originals
}

// commitStripe encodes the payload, and records its hashes.
func (s *blobStripe) commitStripe() {
	geometry, err := erasure.NewGeometry(&pb.Layout{DataGroupCount: 3, DataFragmentCount: 2}, uint64(len(s.payload)))
	require.NoError(s.t, err)
	s.template.geometry, s.streams = geometry, make([][]byte, geometry.GetGroupCount())
	for i := range s.streams {
		s.streams[i] = make([]byte, geometry.GetGroupSize())
	}
	for span := range geometry.GetSpans(0, uint64(len(s.payload))) {
		copy(s.streams[span.GroupIndex][span.GroupOffset:], s.payload[span.PayloadOffset:][:span.Size])
	}
	require.NoError(s.t, geometry.Encode(s.streams))
	for _, stream := range s.streams {
		local, group := erasure.NewLocalEncoder(geometry), &pb.Group{}
		for row := range slices.Chunk(stream, 2*erasure.MaxCellSize) {
			local.AddRow(row)
		}
		for _, hash := range local.GetHashes() {
			group.Fragments = append(group.Fragments, &pb.Fragment{Hash: hash[:]})
		}
		s.template.stripe.Groups = append(s.template.stripe.Groups, group)
	}
}

// requireRemainder regenerates every group, and compares the bytes that a parity group has read.
func (s *blobStripe) requireRemainder(expectedBytes int) {
	s.t.Helper()
	require.Equal(s.t, expectedBytes, s.regenerateGroups(s.t)[4])
	require.Zero(s.t, s.originals.GetOpenCount(), "open readers")
}

func getPageSize(entryCount int) int { return entryCount*blob.EntrySize + blob.SegmentOverhead }

func TestRegenerationReadsOnlyTheBlocksThatHaveChanged(t *testing.T) {
	s := newBlobStripe(t, 1)
	mixed := slices.Concat(generateNoise(1, 2*content.BlockSize), make([]byte, content.BlockSize),
		generateTable(1, 300_000))
	small := generateTable(2, 5000)
	s.addRecord("empty", nil)
	s.addRecord("mixed", mixed)
	s.addRecord("small", small)
	s.addRecord("table", generateTable(3, 3*content.BlockSize))
	s.commitStripe()
	s.requireRemainder(0)

	// Only the recorded length of an original counts.
	s.originals.AddFile(1, "small", append(slices.Clone(small), "appended"...))
	s.requireRemainder(0)

	// The file's own tree now has another hash, so its page is read.
	edited := append(slices.Clone(mixed), "appended"...)
	edited[3*content.BlockSize]++
	s.originals.AddFile(1, "mixed", edited)
	s.requireRemainder(getPageSize(5) + int(s.blocks[1][2].Size))

	s.originals.AddFile(1, "mixed", nil)
	_, err := s.regenerateGroup(t, 4)
	require.ErrorIs(t, err, errDecodingIsCheaper)
}

func TestRegenerationOfALargeStripeReadsItsPagesIfItCan(t *testing.T) {
	s := newBlobStripe(t, 1)
	s.addRecord("noise", generateNoise(1, 12*content.BlockSize))
	s.commitStripe()
	s.requireRemainder(getPageSize(12))
	s.readError = errors.New("too few groups are readable")
	s.requireRemainder(0)
}

func TestRegenerationReadsBlocksThatAnotherCompressorWrote(t *testing.T) {
	encoder, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedBetterCompression), zstd.WithEncoderConcurrency(1))
	require.NoError(t, err)
	for name, change := range map[string]func(data, compressed []byte) []byte{
		"other size": func(data, _ []byte) []byte { return encoder.EncodeAll(data, nil) },
		"same size":  func(_, compressed []byte) []byte { return append(compressed[1:], 0) },
	} {
		t.Run(name, func(t *testing.T) {
			s := newBlobStripe(t, 1)
			s.compressBlock = func(data []byte) ([]byte, bool) {
				compressed, isCompressed := blob.CompressBlock(nil, data)
				if isCompressed {
					compressed = change(data, compressed)
				}
				return compressed, isCompressed
			}
			s.addRecord("mixed", slices.Concat(generateNoise(1, 2*content.BlockSize), generateTable(1, 100_000)))
			s.addRecord("small", generateTable(2, 5000))
			s.commitStripe()
			require.NotEmpty(t, s.regenerateGroups(t))
			// A parity group came last, and an attempt that rebuilt the page may have read the small file too.
			var readBytes int
			for _, read := range slices.CompactFunc(sortRanges(s.readRanges),
				func(a, b stripereader.Range) bool { return a == b }) {
				readBytes += read.Size
			}
			require.Equal(t, getPageSize(3)+int(s.blocks[0][2].Size+s.blocks[1][0].Size), readBytes)
		})
	}
}

func sortRanges(ranges []stripereader.Range) []stripereader.Range {
	return slices.SortedFunc(slices.Values(ranges),
		func(a, b stripereader.Range) int { return cmp.Compare(a.Offset, b.Offset) })
}

func TestRegenerationOfACompactedStripeUsesTheOriginAddresses(t *testing.T) {
	source, log := newBlobStripe(t, 1), generateTable(1, 5*content.BlockSize+100)
	source.addRecord("released", generateNoise(1, 1000))
	source.addRecord("log", log)
	source.addRecord("noise", generateNoise(2, 3*content.BlockSize))
	source.addRecord("small", generateTable(2, 5000))
	// A later version has replaced the second and the last block of the log, and so its page.
	log = append(bytes.Clone(log), "appended"...)
	log[content.BlockSize]++
	source.originals.AddFile(1, "log", log)
	blocks := source.blocks[1]
	s := newBlobStripe(t, 2)
	s.moveRecord(source, 1, &pb.ByteRange{Length: uint64(blocks[0].Size)},
		&pb.ByteRange{Offset: uint64(blocks[2].Offset - blocks[0].Offset),
			Length: uint64(blocks[5].Offset - blocks[2].Offset)})
	logBytes := len(s.payload)
	for _, recordIndex := range []int{2, 3} {
		s.moveRecord(source, recordIndex, &pb.ByteRange{Length: uint64(source.template.items[recordIndex].Record.Size)})
	}
	s.commitStripe()
	s.requireRemainder(logBytes)

	replaced := blocks[1]
	replaced.StripeID = 3
	s.successorBlocks = []blob.Node{blocks[0], replaced, blocks[2], blocks[3], blocks[4]}
	s.requireRemainder(0)
}
