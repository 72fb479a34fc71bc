package listing

import (
	"context"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/network/transport"
	"github.com/fedstore/fedstore/internal/server/core/catalog/view"
)

const (
	// maxLookupBatchCount and maxLookupBatchBytes bound the lookups whose replies share a write.
	maxLookupBatchCount = 32
	maxLookupBatchBytes = 16 << 10
	// maxOverlappingCount bounds the unanswered lookups of a connection. Each bytesPerLookup of requests count as one.
	maxOverlappingCount = 256
	bytesPerLookup      = maxLookupBatchBytes / maxLookupBatchCount
	// slowLookupDuration exceeds a lookup in memory, and is less than a read of a disk.
	slowLookupDuration = 25 * time.Microsecond
	// loadInterval is the period in which a pipeline decides whether its lookups overlap.
	loadInterval = 20 * time.Millisecond
)

// lookupStream is the part of a transport.LookupConnection that a pipeline uses.
type lookupStream interface {
	io.WriteCloser
	ReadMessage(proto.Message) error
	HasBufferedInput() bool
}

// pendingLookup is one message of a lookup connection.
type pendingLookup struct {
	request view.Request
	message pb.StatRequest
	reply   pb.StatReply
	// sizeBytes is that of message.
	sizeBytes     int
	isOverlapping bool
}

// lookupPipeline answers the lookups of one connection. Usually its reader answers them in turn, because a
// goroutine costs more than a lookup in memory. While they keep it waiting for a disk, they overlap, and the reply to a
// numbered request waits for no other lookup.
type lookupPipeline struct {
	stream lookupStream
	answer func(*pendingLookup)
	// capacity has the weights of the overlapping lookups.
	capacity *semaphore.Weighted
	// idleWorkers is read by the goroutines that have finished a lookup, and whose stacks need not grow again.
	idleWorkers chan *pendingLookup
	workers     sync.WaitGroup

	// queueMutex guards queued, the replies that no write has taken. writeMutex guards stream's writes and their buffer.
	queueMutex, writeMutex sync.Mutex
	queued, written        []byte

	// answeredCount lookups have taken answerNanos in all since intervalStart.
	answeredCount, answerNanos atomic.Int64
	intervalStart              time.Time
	isOverlapping              bool
}

// runLookupPipeline calls answer for each message of stream, until stream fails or ctx ends. No call outlasts it.
func runLookupPipeline(ctx context.Context, stream lookupStream, answer func(*pendingLookup)) {
	p := &lookupPipeline{
		stream: stream, answer: answer, intervalStart: time.Now(),
		capacity: semaphore.NewWeighted(maxOverlappingCount), idleWorkers: make(chan *pendingLookup),
	}
	defer p.workers.Wait()
	defer close(p.idleWorkers)
	// lastWritten is closed once the replies of all ordered batches so far have been written.
	lastWritten := make(chan struct{})
	close(lastWritten)
	defer func() { <-lastWritten }()
	for {
		batch, weight, err := p.readBatch()
		if err != nil {
			return
		}
		if p.updateMode(); !p.isOverlapping {
			for _, lookup := range batch {
				p.timeLookup(lookup)
			}
			<-lastWritten
			p.writeReplies(batch...)
			continue
		}
		isOrdered := false
		for _, lookup := range batch {
			lookup.isOverlapping, isOrdered = true, isOrdered || lookup.message.LookupNumber == 0
		}
		if !isOrdered {
			if p.startUnordered(ctx, batch) != nil {
				return
			}
			continue
		}
		if p.capacity.Acquire(ctx, weight) != nil {
			return
		}
		previousWritten, written := lastWritten, make(chan struct{})
		lastWritten = written
		go func() {
			defer close(written)
			defer p.capacity.Release(weight)
			p.answerConcurrently(batch)
			<-previousWritten
			p.writeReplies(batch...)
		}()
	}
}

func (l *pendingLookup) getWeight() int64 {
	return int64(min(max(1, l.sizeBytes/bytesPerLookup), maxOverlappingCount))
}

// startUnordered gives each lookup of batch to a worker.
func (p *lookupPipeline) startUnordered(ctx context.Context, batch []*pendingLookup) error {
	for _, lookup := range batch {
		if err := p.capacity.Acquire(ctx, lookup.getWeight()); err != nil {
			return err
		}
		select {
		case p.idleWorkers <- lookup:
		default:
			p.workers.Go(func() { p.runWorker(lookup) })
		}
	}
	return nil
}

func (p *lookupPipeline) runWorker(lookup *pendingLookup) {
	for ; lookup != nil; lookup = <-p.idleWorkers {
		p.timeLookup(lookup)
		p.writeReplies(lookup)
		p.capacity.Release(lookup.getWeight())
	}
}

// readBatch waits for one message, and adds those that have arrived with it. weight is their part of maxOverlappingCount.
func (p *lookupPipeline) readBatch() (batch []*pendingLookup, weight int64, _ error) {
	sizeBytes := 0
	for len(batch) == 0 || len(batch) < maxLookupBatchCount && sizeBytes < maxLookupBatchBytes && p.stream.HasBufferedInput() {
		lookup := &pendingLookup{}
		if err := p.stream.ReadMessage(&lookup.message); err != nil {
			return nil, 0, err
		}
		lookup.sizeBytes, lookup.reply.LookupNumber = proto.Size(&lookup.message), lookup.message.LookupNumber
		batch, sizeBytes = append(batch, lookup), sizeBytes+lookup.sizeBytes
	}
	return batch, int64(min(max(len(batch), sizeBytes/bytesPerLookup), maxOverlappingCount)), nil
}

// updateMode makes the lookups overlap if those of the last interval were slow, and took a quarter of it.
func (p *lookupPipeline) updateMode() {
	elapsed := time.Since(p.intervalStart)
	if elapsed < loadInterval {
		return
	}
	p.intervalStart = p.intervalStart.Add(elapsed)
	// No answer in a whole interval means that the running lookups are stalled.
	if count, total := p.answeredCount.Swap(0), time.Duration(p.answerNanos.Swap(0)); count > 0 {
		p.isOverlapping = total >= elapsed/4 && total >= time.Duration(count)*slowLookupDuration
	}
}

func (p *lookupPipeline) timeLookup(lookup *pendingLookup) {
	start := time.Now()
	p.answer(lookup)
	p.answerNanos.Add(int64(time.Since(start)))
	p.answeredCount.Add(1)
}

func (p *lookupPipeline) answerConcurrently(batch []*pendingLookup) {
	var running sync.WaitGroup
	for _, lookup := range batch[1:] {
		running.Go(func() { p.timeLookup(lookup) })
	}
	p.timeLookup(batch[0])
	running.Wait()
}

// writeReplies shares a write with concurrent calls. It closes the stream if it fails, so that no later reply is taken for one of batch.
func (p *lookupPipeline) writeReplies(batch ...*pendingLookup) {
	p.queueMutex.Lock()
	for _, lookup := range batch {
		var err error
		if p.queued, err = transport.AppendMessage(p.queued, &lookup.reply); err != nil {
			_ = p.stream.Close()
		}
	}
	p.queueMutex.Unlock()

	p.writeMutex.Lock()
	defer p.writeMutex.Unlock()
	p.queueMutex.Lock()
	p.queued, p.written = p.written[:0], p.queued
	p.queueMutex.Unlock()
	if len(p.written) > 0 {
		if _, err := p.stream.Write(p.written); err != nil {
			_ = p.stream.Close()
		}
	}
}
