package origin

import (
	"encoding/binary"
	"io"

	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/watchdog"
	"github.com/fedstore/fedstore/internal/format/compression"
	"github.com/fedstore/fedstore/internal/format/content"
)

// ReadResponse decodes the response to request. It calls visit for each block, in the order of the
// request; data is verified, and valid during the call. It calls fail at most once per run, possibly
// after some of its blocks, and continues with the next run.
//
// If it returns nil, every run was completed or failed. An error of visit is returned unchanged, and
// an interrupted response is errcode.Unavailable.
func ReadResponse(body io.Reader, request *pb.ReadOriginRequest,
	visit func(runIndex int, blockIndex uint64, data []byte) error, fail func(runIndex int, err error)) error {
	return (&responseReader{runs: request.Runs, visit: visit, fail: fail}).readResponse(body)
}

// responseReader decodes and verifies a response.
type responseReader struct {
	runs  []*pb.BlockRun
	visit func(runIndex int, blockIndex uint64, data []byte) error
	fail  func(runIndex int, err error)

	// runIndex is the first run that has not ended, and receivedCount its number of visited blocks.
	runIndex      int
	receivedCount uint64
}

func (r *responseReader) readResponse(body io.Reader) error {
	var header [segmentHeaderSize]byte
	if _, err := io.ReadFull(body, header[:1]); err != nil {
		return r.wrapReadError(err)
	}
	if header[0] != formatVersion {
		return errcode.New(errcode.Other, "origin response has format version %d, expected %d", header[0], formatVersion)
	}
	for {
		if _, err := io.ReadFull(body, header[:]); err != nil {
			if r.runIndex == len(r.runs) {
				return nil
			}
			return r.wrapReadError(err)
		}
		if err := r.readSegment(body, header[0], binary.LittleEndian.Uint32(header[1:])); err != nil {
			return err
		}
	}
}

func (r *responseReader) readSegment(body io.Reader, encoding byte, size uint32) error {
	if size > maxSegmentSize || encoding > encodingStall {
		return errcode.New(errcode.Corrupt, "origin response has an invalid segment: encoding %d, %d bytes", encoding, size)
	}
	received := segmentPool.Get().(*segmentBuffer)
	defer segmentPool.Put(received)
	records := received[:size]
	_, err := io.ReadFull(body, records)
	if err != nil {
		return r.wrapReadError(err)
	}
	if encoding == encodingStall {
		description := names.EscapeText(string(records[:min(size, maxFailureSize)]))
		return errcode.New(errcode.Unavailable, "%w: %s", watchdog.ErrBlocked, description)
	}
	if encoding == encodingZstd {
		decompressed := segmentPool.Get().(*segmentBuffer)
		defer segmentPool.Put(decompressed)
		if records, err = compression.AppendDecompressed(decompressed[:0], records); err != nil {
			return errcode.New(errcode.Corrupt, "decompress origin segment of %d bytes: %w", size, err)
		}
	}
	for len(records) > 0 {
		if len(records) < recordHeaderSize || uint64(binary.LittleEndian.Uint32(records[5:])) > uint64(len(records)-recordHeaderSize) {
			return errcode.New(errcode.Corrupt, "origin response has a truncated record in the last %d bytes of a segment", len(records))
		}
		end := recordHeaderSize + int(binary.LittleEndian.Uint32(records[5:]))
		if err := r.readRecord(records[0], int64(binary.LittleEndian.Uint32(records[1:])), records[recordHeaderSize:end]); err != nil {
			return err
		}
		records = records[end:]
	}
	return nil
}

func (r *responseReader) readRecord(kind byte, runIndex int64, payload []byte) error {
	if runIndex < int64(r.runIndex) {
		return nil // The run has failed.
	}
	if runIndex > int64(r.runIndex) || r.runIndex == len(r.runs) || kind > kindFailure {
		return errcode.New(errcode.Corrupt, "origin response has a record of kind %d for run %d, expected run %d of %d", kind, runIndex, r.runIndex, len(r.runs))
	}
	if kind == kindFailure {
		failure := &pb.Failure{}
		if err := proto.Unmarshal(payload, failure); err != nil || failure.Code == uint32(errcode.OK) {
			return errcode.New(errcode.Corrupt, "origin response has an invalid failure record for run %d", runIndex)
		}
		r.failRun(errcode.FromFailure(failure))
		return nil
	}
	run := r.runs[r.runIndex]
	blockIndex := run.FirstBlock + r.receivedCount
	data, err := content.VerifyFrame(run.File, blockIndex, payload)
	if err != nil {
		r.failRun(err)
		return nil
	}
	if err := r.visit(r.runIndex, blockIndex, data); err != nil {
		return err
	}
	if r.receivedCount++; r.receivedCount == run.BlockCount {
		r.runIndex, r.receivedCount = r.runIndex+1, 0
	}
	return nil
}

func (r *responseReader) failRun(err error) {
	r.fail(r.runIndex, err)
	r.runIndex, r.receivedCount = r.runIndex+1, 0
}

func (r *responseReader) wrapReadError(err error) error {
	return errcode.New(errcode.Unavailable, "origin response ended after %d of %d runs: %w", r.runIndex, len(r.runs), err)
}
