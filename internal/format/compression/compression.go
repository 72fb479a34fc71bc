// Package compression compresses pieces of up to 1 MiB with zstd, for transfers and for durable copies.
package compression

import (
	"math"
	"sync"

	"github.com/klauspost/compress/zstd"
)

const (
	// The entropy of a segment is estimated from sampleCount samples of sampleSize bytes.
	sampleCount = 32
	sampleSize  = 64
	// maxEntropyBits is the entropy per byte above which compression is not attempted. Samples of
	// random or compressed data have about 7.9 bits.
	maxEntropyBits = 7.2
	// minCompressedSegmentSize is the size in bytes below which a segment fits one packet anyway.
	minCompressedSegmentSize = sampleCount * sampleSize
	// minRegularRatio is the compression ratio from which AppendSmallest tries a second level.
	minRegularRatio = 8
)

// Pools keep the number of codecs at the number in use, and release them when the node is idle.
var (
	fastEncoderPool   = newEncoderPool(zstd.SpeedFastest)
	secondEncoderPool = newEncoderPool(zstd.SpeedDefault)
	decoderPool       = sync.Pool{New: func() any {
		decoder, err := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecodeAllCapLimit(true), zstd.WithDecoderMaxWindow(1<<20))
		if err != nil {
			panic(err) // The options are constant.
		}
		return decoder
	}}
)

func newEncoderPool(level zstd.EncoderLevel) *sync.Pool {
	return &sync.Pool{New: func() any {
		encoder, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(level), zstd.WithEncoderConcurrency(1),
			zstd.WithEncoderCRC(false), zstd.WithAllLitEntropyCompression(true), zstd.WithWindowSize(1<<20),
			zstd.WithLowerEncoderMem(true))
		if err != nil {
			panic(err) // The options are constant.
		}
		return encoder
	}}
}

// entropyTerms has, by the count of a byte value in the samples, what it adds to their entropy.
var entropyTerms = func() (terms [sampleCount*sampleSize + 1]float64) {
	for count := 1; count < len(terms); count++ {
		probability := float64(count) / (sampleCount * sampleSize)
		terms[count] = -probability * math.Log2(probability)
	}
	return terms
}()

// IsCompressible estimates whether compressing data saves at least a tenth of it.
func IsCompressible(data []byte) bool {
	if len(data) < minCompressedSegmentSize {
		return false
	}
	var counts [256]int
	for i := range sampleCount {
		for _, value := range data[i*(len(data)/sampleCount):][:sampleSize] {
			counts[value]++
		}
	}
	entropyBits := 0.0
	for _, count := range counts {
		entropyBits += entropyTerms[count]
	}
	return entropyBits < maxEntropyBits
}

// AppendCompressed appends one zstd frame. Its bytes depend only on data and on the library's release.
func AppendCompressed(output, data []byte) []byte { return appendFrame(fastEncoderPool, output, data) }

// AppendSmallest is AppendCompressed for stored data. The size of very regular data varies threefold with the
// matches that a level happens to find, so it also tries a second level for those, and keeps the shorter frame.
func AppendSmallest(output, data []byte) []byte {
	start := len(output)
	output = AppendCompressed(output, data)
	firstEnd := len(output)
	if firstEnd-start > len(data)/minRegularRatio {
		return output
	}
	output = appendFrame(secondEncoderPool, output, data)
	if second := output[firstEnd:]; len(second) < firstEnd-start {
		return append(output[:start], second...)
	}
	return output[:firstEnd]
}

func appendFrame(encoders *sync.Pool, output, data []byte) []byte {
	encoder := encoders.Get().(*zstd.Encoder)
	defer encoders.Put(encoder)
	return encoder.EncodeAll(data, output)
}

// AppendDecompressed fails if the result exceeds the capacity of output.
func AppendDecompressed(output, data []byte) ([]byte, error) {
	decoder := decoderPool.Get().(*zstd.Decoder)
	defer decoderPool.Put(decoder)
	return decoder.DecodeAll(data, output)
}
