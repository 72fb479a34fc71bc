package origin

import (
	"context"
	"encoding/binary"
	"io"
	"net/http"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/once"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/watchdog"
	"github.com/fedstore/fedstore/internal/format/compression"
	"github.com/fedstore/fedstore/internal/format/content"
)

// maxWorkerCount bounds the segments of one response that are prepared concurrently.
const maxWorkerCount = 8

// helperSlots bounds the workers, each with two segment buffers, that all responses add to their
// first one.
var helperSlots = make(chan struct{}, max(16, 2*runtime.GOMAXPROCS(0)))

// WriteResponse answers a request from DecodeRequest. refusals holds, by run index, the runs that
// the reader may not have; source is never asked for them. An error means that the response is
// incomplete.
func WriteResponse(ctx context.Context, output io.Writer, request *pb.ReadOriginRequest, source content.Source, refusals map[uint32]*pb.Failure) error {
	if request.ListsChainingValues {
		return writeChainingValues(ctx, output, request.Runs[0], source, refusals[0])
	}
	if _, err := output.Write([]byte{formatVersion}); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	response := &responseWriter{output: output, source: source, cancel: cancel,
		runs: make([]runState, len(request.Runs)), lastWritten: make(chan struct{})}
	close(response.lastWritten)
	for runIndex, run := range request.Runs {
		response.runs[runIndex].BlockRun = run
		response.runs[runIndex].openErr = errcode.FromFailure(refusals[uint32(runIndex)])
	}
	if request.StallTimeoutMs > 0 {
		defer response.watchForStall(time.Duration(request.StallTimeoutMs) * time.Millisecond)()
	}
	response.helpers.SetLimit(maxWorkerCount - 1)
	err := response.writeSegments(ctx, false)
	if helperErr := response.helpers.Wait(); err == nil {
		err = helperErr
	}
	for i := range response.runs {
		response.runs[i].closeReader()
	}
	return err
}

// responseWriter prepares segments in parallel. Each worker writes its own segment, in order.
type responseWriter struct {
	output  io.Writer
	source  content.Source
	cancel  context.CancelFunc
	runs    []runState
	helpers errgroup.Group
	calls   watchdog.FileCalls
	// outputMutex orders a stall segment among the others.
	outputMutex sync.Mutex

	// mutex guards the fields below and runState.plannedCount.
	mutex        sync.Mutex
	nextRunIndex int
	// lastWritten is closed when the last planned segment has been written.
	lastWritten chan struct{}
}

type runState struct {
	*pb.BlockRun
	plannedCount uint64
	// pendingCount is the number of planned pieces that have not been read, plus one while the run
	// is partly planned. The reader is closed when it returns to zero.
	pendingCount atomic.Int64
	failed       atomic.Bool

	openOnce once.Once
	reader   content.BlockReader
	openErr  error
}

// piece is the part of a run that is in one segment.
type piece struct {
	runIndex             int
	firstBlock, endBlock uint64
}

type segmentPlan struct {
	pieces                   []piece
	previousWritten, written chan struct{}
	isLast                   bool
	preparedTime             time.Time
}

// writeSegments adds helpers only while preparing a segment takes longer than writing it, as with
// small files, a slow disk or compression. A segment that waits for its turn leaves the CPU's cache.
func (w *responseWriter) writeSegments(ctx context.Context, isHelper bool) error {
	var plan segmentPlan
	for needsHelp := false; w.planSegment(&plan); {
		if !plan.isLast && (needsHelp || len(plan.pieces) > 2) {
			w.startHelper(ctx)
		}
		start := time.Now()
		if err := w.writeSegment(ctx, &plan); err != nil {
			w.cancel()
			return err
		}
		preparation, total := plan.preparedTime.Sub(start), time.Since(start)
		needsHelp = preparation > total/2
		if isHelper && preparation < total/4 {
			break
		}
	}
	return nil
}

func (w *responseWriter) startHelper(ctx context.Context) {
	select {
	case helperSlots <- struct{}{}:
	default:
		return
	}
	started := w.helpers.TryGo(func() error {
		defer func() { <-helperSlots }()
		return w.writeSegments(ctx, true)
	})
	if !started {
		<-helperSlots
	}
}

// planSegment assigns the next blocks to plan, and reports whether there were any.
func (w *responseWriter) planSegment(plan *segmentPlan) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	plan.pieces = plan.pieces[:0]
	for size := 0; size < targetSegmentSize && len(plan.pieces) < maxSegmentRunCount && w.nextRunIndex < len(w.runs); {
		run := &w.runs[w.nextRunIndex]
		if run.plannedCount == 0 {
			run.pendingCount.Add(1)
		}
		failed := run.failed.Load()
		if !failed {
			firstBlock := run.FirstBlock + run.plannedCount
			for ; size < targetSegmentSize && run.plannedCount < run.BlockCount; run.plannedCount++ {
				size += recordHeaderSize + content.GetFrameSize(run.File.Size, run.FirstBlock+run.plannedCount)
			}
			run.pendingCount.Add(1)
			plan.pieces = append(plan.pieces, piece{w.nextRunIndex, firstBlock, run.FirstBlock + run.plannedCount})
		}
		if failed || run.plannedCount == run.BlockCount {
			run.releaseReference()
			w.nextRunIndex++
		}
	}
	if len(plan.pieces) == 0 {
		return false
	}
	plan.previousWritten, plan.written, plan.isLast = w.lastWritten, make(chan struct{}), w.nextRunIndex == len(w.runs)
	w.lastWritten = plan.written
	return true
}

func (w *responseWriter) writeSegment(ctx context.Context, plan *segmentPlan) error {
	raw := segmentPool.Get().(*segmentBuffer)
	defer segmentPool.Put(raw)
	segment := raw[:segmentHeaderSize]
	segment[0] = encodingRaw
	call := w.calls.BeginCall("")
	for _, piece := range plan.pieces {
		call.BeginNext(string(w.runs[piece.runIndex].File.Path))
		segment = w.appendPiece(ctx, segment, piece)
	}
	call.End()
	if records := segment[segmentHeaderSize:]; compression.IsCompressible(records) {
		buffer := segmentPool.Get().(*segmentBuffer)
		defer segmentPool.Put(buffer)
		if compressed := appendCompressed(buffer[:segmentHeaderSize], records); len(compressed) < len(segment) {
			segment, compressed[0] = compressed, encodingZstd
		}
	}
	binary.LittleEndian.PutUint32(segment[1:], uint32(len(segment)-segmentHeaderSize))
	plan.preparedTime = time.Now()

	select {
	case <-plan.previousWritten:
	case <-ctx.Done():
	}
	w.outputMutex.Lock()
	defer w.outputMutex.Unlock()
	if err := ctx.Err(); err != nil {
		return err
	}
	if _, err := w.output.Write(segment); err != nil {
		return err
	}
	if flusher, ok := w.output.(http.Flusher); ok && !plan.isLast {
		flusher.Flush()
	}
	close(plan.written)
	return nil
}

// appendPiece appends the frames of piece up to the first failure, and then that failure.
func (w *responseWriter) appendPiece(ctx context.Context, segment []byte, piece piece) []byte {
	run := &w.runs[piece.runIndex]
	defer run.releaseReference()
	run.openOnce.Do(func() {
		if run.openErr == nil {
			run.reader, run.openErr = w.source.OpenFile(ctx, run.File)
		}
	})
	err := run.openErr
	for blockIndex := piece.firstBlock; blockIndex < piece.endBlock && err == nil; blockIndex++ {
		frameSize := content.GetFrameSize(run.File.Size, blockIndex)
		header := appendRecordHeader(segment, kindFrame, piece.runIndex, frameSize)
		extended := header[:len(header)+frameSize]
		if err = run.reader.ReadFrame(blockIndex, extended[len(header):]); err == nil {
			segment = extended
		}
	}
	if err == nil {
		return segment
	}
	run.failed.Store(true)
	encoded := encodeFailure(err)
	return append(appendRecordHeader(segment, kindFailure, piece.runIndex, len(encoded)), encoded...)
}

func encodeFailure(err error) []byte {
	const maxMessageSize = maxFailureSize - 16 // The rest is for the code and the field headers.
	failure := errcode.ToFailure(err)
	failure.Message = strings.ToValidUTF8(failure.Message[:min(len(failure.Message), maxMessageSize)], "")
	encoded, _ := proto.Marshal(failure) // Only invalid UTF-8 can fail.
	return encoded
}

func (r *runState) releaseReference() {
	if r.pendingCount.Add(-1) == 0 {
		r.closeReader()
	}
}

func (r *runState) closeReader() {
	if r.reader != nil && r.openErr == nil {
		_ = r.reader.Close() // Nothing was written through it.
		r.reader = nil
	}
}
