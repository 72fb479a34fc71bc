package origin

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/format/compression"
	"github.com/fedstore/fedstore/internal/format/content"
	"github.com/fedstore/fedstore/internal/format/content/contenttest"
)

func generateRandom(size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{1}).Read(data)
	return data
}

// generateCSV returns rows of mostly random numbers, which is the least compressible kind of CSV.
func generateCSV(size int) []byte {
	random := rand.New(rand.NewPCG(1, 2))
	var data []byte
	for row := 0; len(data) < size; row++ {
		data = fmt.Appendf(data, "%d,sensor%02d,%.6f,%.6f,%d\n", 1700000000+row, random.IntN(40), random.NormFloat64(), random.Float64()*100, random.IntN(1e6))
	}
	return data[:size]
}

func selectAllBlocks(file *pb.FileVersion) *pb.BlockRun {
	return &pb.BlockRun{File: file, BlockCount: content.GetBlockCount(file.Size)}
}

func splitIntoFiles(source *contenttest.Source, data []byte, fileSize int) *pb.ReadOriginRequest {
	request := &pb.ReadOriginRequest{}
	for offset := 0; offset < len(data); offset += fileSize {
		request.Runs = append(request.Runs, selectAllBlocks(source.AddFile(1, fmt.Sprint(offset), data[offset:offset+fileSize])))
	}
	return request
}

type runResult struct {
	data []byte
	err  error
}

func encodeResponse(t testing.TB, request *pb.ReadOriginRequest, source *contenttest.Source, refusals map[uint32]*pb.Failure) []byte {
	var response bytes.Buffer
	require.NoError(t, WriteResponse(t.Context(), &response, request, source, refusals))
	require.Zero(t, source.GetOpenCount())
	return response.Bytes()
}

func decodeResponse(request *pb.ReadOriginRequest, response []byte) ([]runResult, error) {
	results := make([]runResult, len(request.Runs))
	reader := responseReader{
		runs: request.Runs,
		visit: func(runIndex int, _ uint64, data []byte) error {
			results[runIndex].data = append(results[runIndex].data, data...)
			return nil
		},
		fail: func(runIndex int, err error) { results[runIndex].err = err },
	}
	return results, reader.readResponse(bytes.NewReader(response))
}

func TestRunsCompleteOrFailIndependently(t *testing.T) {
	samples := [][]byte{generateRandom(9 * content.BlockSize), generateCSV(9 * content.BlockSize)}
	rapid.Check(t, func(r *rapid.T) {
		source, request, refusals := &contenttest.Source{}, &pb.ReadOriginRequest{}, map[uint32]*pb.Failure{}
		var expectedData [][]byte
		var expectedCodes []errcode.Code
		for runIndex := range rapid.IntRange(0, 6).Draw(r, "runCount") {
			size := rapid.IntRange(0, 8).Draw(r, "fullBlockCount")*content.BlockSize + rapid.IntRange(0, content.BlockSize).Draw(r, "tailSize")
			data := bytes.Clone(rapid.SampledFrom(samples).Draw(r, "sample")[:size])
			run := selectAllBlocks(source.AddFile(1, fmt.Sprint(runIndex), data))
			run.FirstBlock = rapid.Uint64Range(0, run.BlockCount-1).Draw(r, "firstBlock")
			run.BlockCount = rapid.Uint64Range(1, run.BlockCount-run.FirstBlock).Draw(r, "blockCount")
			data = data[run.FirstBlock*content.BlockSize : min(uint64(size), (run.FirstBlock+run.BlockCount)*content.BlockSize)]
			code := errcode.OK
			if fault := rapid.IntRange(0, 3).Draw(r, "fault"); fault == 1 {
				data, code = nil, errcode.Denied
				refusals[uint32(runIndex)] = errcode.ToFailure(errcode.New(code, "%s", strings.Repeat("é", maxFailureSize)))
			} else if fault == 2 && len(data) > 0 {
				offset := rapid.IntRange(0, len(data)-1).Draw(r, "changedOffset")
				data[offset]++
				data, code = data[:offset/content.BlockSize*content.BlockSize], errcode.Corrupt
			}
			request.Runs, expectedData, expectedCodes = append(request.Runs, run), append(expectedData, data), append(expectedCodes, code)
		}
		results, err := decodeResponse(request, encodeResponse(t, request, source, refusals))
		require.NoError(r, err)
		for runIndex, result := range results {
			require.Equal(r, expectedCodes[runIndex], errcode.Get(result.err))
			require.True(r, bytes.Equal(expectedData[runIndex], result.data), "run %d", runIndex)
		}
	})
}

func setMatchBudget(t testing.TB, tokenCount int) {
	original := matchBudget
	matchBudget = rate.NewLimiter(0, tokenCount)
	t.Cleanup(func() { matchBudget = original })
}

func TestHuffmanFrameIsValidZstd(t *testing.T) {
	kinds := [][]byte{generateCSV(300_000), generateRandom(300_000), make([]byte, 300_000)}
	rapid.Check(t, func(t *rapid.T) {
		var expected []byte
		for range rapid.IntRange(1, 3).Draw(t, "partCount") {
			expected = append(expected, kinds[rapid.IntRange(0, 2).Draw(t, "kind")][:rapid.IntRange(1, 300_000).Draw(t, "size")]...)
		}
		actual, err := compression.AppendDecompressed(make([]byte, 0, maxSegmentSize), appendHuffmanFrame(nil, expected))
		require.NoError(t, err)
		require.True(t, bytes.Equal(expected, actual))
	})
}

func TestSpentMatchBudgetSelectsHuffmanCoding(t *testing.T) {
	setMatchBudget(t, 0)
	data := generateCSV(targetSegmentSize)
	require.Equal(t, appendHuffmanFrame(nil, data), appendCompressed(nil, data))
	require.Less(t, len(appendCompressed(nil, data)), len(data)*6/10)
}

func TestCompressionRatio(t *testing.T) {
	const size = 4 << 20
	setMatchBudget(t, math.MaxInt32)
	for _, fileSize := range []int{size, 4096} {
		source := &contenttest.Source{}
		require.Less(t, len(encodeResponse(t, splitIntoFiles(source, generateCSV(size), fileSize), source, nil)), size/2)
		require.Less(t, len(encodeResponse(t, splitIntoFiles(source, generateRandom(size), fileSize), source, nil)), size+size/400)
	}
	require.False(t, compression.IsCompressible(generateRandom(targetSegmentSize)))
}

func TestTruncatedResponseIsUnavailableAndFailsNoRun(t *testing.T) {
	source := &contenttest.Source{}
	request := splitIntoFiles(source, generateRandom(2<<20), 1<<20)
	response := encodeResponse(t, request, source, nil)
	for _, size := range []int{0, 1, 3, len(response) / 2, len(response) - 1} {
		results, err := decodeResponse(request, response[:size])
		require.Equal(t, errcode.Unavailable, errcode.Get(err))
		require.NoError(t, errors.Join(results[0].err, results[1].err))
	}
}

type limitedWriter struct{ remainingSize int }

func (w *limitedWriter) Write(data []byte) (int, error) {
	if w.remainingSize -= len(data); w.remainingSize < 0 {
		return 0, io.ErrClosedPipe
	}
	return len(data), nil
}

func TestWriteErrorClosesAllFiles(t *testing.T) {
	source := &contenttest.Source{}
	request := splitIntoFiles(source, generateRandom(16<<20), 8<<20)
	require.Error(t, WriteResponse(t.Context(), &limitedWriter{remainingSize: 1 << 20}, request, source, nil))
	require.Zero(t, source.GetOpenCount())
	require.Empty(t, helperSlots)
}

func TestInvalidRequestIsRefused(t *testing.T) {
	file := (&contenttest.Source{}).AddFile(1, "file", make([]byte, 2*content.BlockSize))
	for _, run := range []*pb.BlockRun{{}, {File: file}, {File: file, BlockCount: 3}, {File: file, FirstBlock: 2, BlockCount: 1}, {File: file, FirstBlock: 1, BlockCount: math.MaxUint64}} {
		encoded, err := proto.Marshal(&pb.ReadOriginRequest{Runs: []*pb.BlockRun{run}})
		require.NoError(t, err)
		_, err = DecodeRequest(bytes.NewReader(encoded))
		require.Equal(t, errcode.Invalid, errcode.Get(err))
	}
	_, err := DecodeRequest(bytes.NewReader(make([]byte, MaxRequestSize+1)))
	require.ErrorContains(t, err, "exceeds")
}

func FuzzResponseReleasesOnlyVerifiedData(f *testing.F) {
	source, data := &contenttest.Source{}, generateCSV(4096)
	request := splitIntoFiles(source, data, 2048)
	f.Add(encodeResponse(f, request, source, nil))
	refused := encodeResponse(f, request, source, map[uint32]*pb.Failure{0: {Code: uint32(errcode.Denied)}})
	f.Add(refused)
	f.Add([]byte{formatVersion, encodingRaw, 10, 0, 0, 0, kindFrame, 0, 0, 0, 0, 1, 0, 0, 0, 'x'})
	f.Fuzz(func(t *testing.T, response []byte) {
		results, err := decodeResponse(request, response)
		for runIndex, result := range results {
			if result.data != nil || (err == nil && result.err == nil) {
				require.Equal(t, data[runIndex*2048:][:2048], result.data)
			}
		}
	})
}

func BenchmarkWriteResponse(b *testing.B) {
	const size = 16 << 20
	for name, data := range map[string][]byte{"random": generateRandom(size), "csv": generateCSV(size)} {
		source := &contenttest.Source{}
		request := splitIntoFiles(source, data, size)
		b.Run(name, func(b *testing.B) {
			b.SetBytes(size)
			for b.Loop() {
				require.NoError(b, WriteResponse(b.Context(), io.Discard, request, source, nil))
			}
			b.ReportMetric(size/float64(len(encodeResponse(b, request, source, nil))), "ratio")
		})
	}
}

func BenchmarkCodecs(b *testing.B) {
	data, output := generateCSV(targetSegmentSize), make([]byte, 0, maxSegmentSize)
	for name, appendFrame := range map[string]func(output, data []byte) []byte{"matches": compression.AppendCompressed, "huffman": appendHuffmanFrame} {
		frame := appendFrame(nil, data)
		b.Run(name+"/encode", func(b *testing.B) {
			b.SetBytes(targetSegmentSize)
			for b.Loop() {
				appendFrame(output, data)
			}
			b.ReportMetric(targetSegmentSize/float64(len(frame)), "ratio")
		})
		b.Run(name+"/decode", func(b *testing.B) {
			b.SetBytes(targetSegmentSize)
			for b.Loop() {
				_, err := compression.AppendDecompressed(output, frame)
				require.NoError(b, err)
			}
		})
	}
}
