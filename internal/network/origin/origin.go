// Package origin is both ends of POST /v1/origin, which reads blocks from the agent that publishes
// them. The server verifies every block before sending it, and the client before releasing it.
//
// The request is a pb.ReadOriginRequest. The response is a version byte and a sequence of segments;
// integers are little-endian:
//
//	segment = encoding (1 byte), size (4), body    body: records, raw or as one zstd frame
//	record  = kind (1 byte), run index (4), size (4), frame or pb.Failure
//
// Records follow the order of the request. A failure ends its run, and the reader discards any
// later record of that run. A segment spans many small files, so that they compress together.
//
// If the request has a stall timeout, a last segment of encodingStall may describe a blocked read in text.
package origin

import (
	"encoding/binary"
	"io"
	"sync"

	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/format/content"
)

const (
	// Path is the HTTP path of the call.
	Path = "/v1/origin"
	// MaxRunCount is the largest number of runs in a request.
	MaxRunCount = 16384
	// MaxRequestSize is the largest encoded request in bytes. Its files fit in one Authorize call.
	MaxRequestSize = 4<<20 - 1024

	formatVersion = 1

	encodingRaw   = 0
	encodingZstd  = 1
	encodingStall = 2
	kindFrame     = 0
	kindFailure   = 1

	segmentHeaderSize = 5
	recordHeaderSize  = 9

	// A segment ends at targetSegmentSize bytes or maxSegmentRunCount runs. It stays in the L2
	// cache from the read to the encryption, and small files spread over several workers.
	targetSegmentSize  = 512 << 10
	maxSegmentRunCount = 128
	// maxFailureSize bounds an encoded pb.Failure in bytes.
	maxFailureSize = 1024
	// maxSegmentSize bounds a segment's body in bytes, before and after compression.
	maxSegmentSize = targetSegmentSize + recordHeaderSize + content.MaxFrameSize + maxSegmentRunCount*(recordHeaderSize+maxFailureSize)
)

type segmentBuffer [segmentHeaderSize + maxSegmentSize]byte

var segmentPool = sync.Pool{New: func() any { return new(segmentBuffer) }}

// DecodeRequest reads and validates a request body.
func DecodeRequest(body io.Reader) (*pb.ReadOriginRequest, error) {
	encoded, err := io.ReadAll(io.LimitReader(body, MaxRequestSize+1))
	if err != nil {
		return nil, errcode.New(errcode.Unavailable, "read origin request: %w", err)
	}
	if len(encoded) > MaxRequestSize {
		return nil, errcode.New(errcode.Invalid, "origin request exceeds %d bytes", MaxRequestSize)
	}
	request := &pb.ReadOriginRequest{}
	if err := proto.Unmarshal(encoded, request); err != nil {
		return nil, errcode.New(errcode.Invalid, "decode origin request: %w", err)
	}
	return request, validateRequest(request)
}

func validateRequest(request *pb.ReadOriginRequest) error {
	if len(request.GetRuns()) > MaxRunCount {
		return errcode.New(errcode.Invalid, "origin request has %d runs; the maximum is %d", len(request.GetRuns()), MaxRunCount)
	}
	if request.ListsChainingValues && len(request.Runs) != 1 {
		return errcode.New(errcode.Invalid, "a request for chaining values has %d runs, expected 1", len(request.Runs))
	}
	for runIndex, run := range request.GetRuns() {
		file := run.GetFile()
		if len(file.GetHash()) != content.HashSize {
			return errcode.New(errcode.Invalid, "run %d: hash has %d bytes, expected %d", runIndex, len(file.GetHash()), content.HashSize)
		}
		blockCount := content.GetBlockCount(file.GetSize())
		if run.BlockCount == 0 || run.FirstBlock >= blockCount || run.BlockCount > blockCount-run.FirstBlock {
			return errcode.New(errcode.Invalid, "run %d: %d blocks from block %d are not a non-empty range of the %d blocks of %q",
				runIndex, run.BlockCount, run.FirstBlock, blockCount, file.GetPath())
		}
	}
	return nil
}

// GetContentSize returns the number of file bytes that a valid request asks for.
func GetContentSize(request *pb.ReadOriginRequest) (size uint64) {
	for _, run := range request.GetRuns() {
		size += min(run.GetBlockCount()*content.BlockSize, run.GetFile().GetSize()-run.GetFirstBlock()*content.BlockSize)
	}
	return size
}

func appendRecordHeader(buffer []byte, kind byte, runIndex, size int) []byte {
	buffer = binary.LittleEndian.AppendUint32(append(buffer, kind), uint32(runIndex))
	return binary.LittleEndian.AppendUint32(buffer, uint32(size))
}
