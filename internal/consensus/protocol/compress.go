package protocol

import (
	"runtime"
	"sync"

	"github.com/klauspost/compress/zstd"
)

const (
	// MaxCommandSize bounds a command, in bytes.
	MaxCommandSize = 16 << 20
	// maxFrameContentSize bounds a decompressed command or snapshot chunk.
	maxFrameContentSize = 4 * MaxCommandSize
	// minCompressedCommandSize is the size below which compression saves less than a packet.
	minCompressedCommandSize = 2 << 10
)

var (
	getEncoder = sync.OnceValue(func() *zstd.Encoder {
		encoder, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithWindowSize(1<<20),
			zstd.WithEncoderConcurrency(min(runtime.NumCPU(), 8)))
		if err != nil {
			panic(err) // the options are constant
		}
		return encoder
	})
	getDecoder = sync.OnceValue(func() *zstd.Decoder {
		decoder, err := zstd.NewReader(nil, zstd.WithDecoderMaxMemory(maxFrameContentSize), zstd.WithDecoderConcurrency(min(runtime.NumCPU(), 8)))
		if err != nil {
			panic(err) // the options are constant
		}
		return decoder
	})
)

// Compress appends a zstd frame of content to destination. It is safe for concurrent use.
func Compress(destination, content []byte) []byte {
	return getEncoder().EncodeAll(content, destination)
}

// Decompress appends the content of frame to destination. It is safe for concurrent use.
func Decompress(destination, frame []byte) ([]byte, error) {
	return getDecoder().DecodeAll(frame, destination)
}

// CompressCommand returns the body for command, compressed if that saves an eighth.
func CompressCommand(command []byte) (body []byte, isCompressed bool) {
	if len(command) >= minCompressedCommandSize {
		if frame := Compress(make([]byte, 0, len(command)/2), command); len(frame) <= len(command)-len(command)/8 {
			return frame, true
		}
	}
	return command, false
}
