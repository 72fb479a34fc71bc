// Package traffic generates and times requests. The index benchmark and its peer share it, so both
// are driven and measured by the same code.
package traffic

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

const (
	// BatchSize is the number of changes in an agent's report of a small edit.
	BatchSize = 25
	// The closed loops of the peak case. The batch is the largest transaction of etcd's defaults.
	PeakLookupCallerCount = 256
	PeakChangeCallerCount = 32
	PeakBatchSize         = 128

	// zipfExponent skews the popularity of publishers and of files.
	zipfExponent = 1.1
	// maxOutstandingCount bounds memory in an outage; further arrivals count as errors.
	maxOutstandingCount = 200_000
	maxIdleWorkerCount  = 64
)

// GetFilePath returns the path of a synthetic publisher's file. Paths ascend with fileIndex.
func GetFilePath(fileIndex int) []byte {
	return fmt.Appendf(nil, "instrument-%03d/campaign-%04d/acquisition/frame-%09d.h5", fileIndex/1_000_000, fileIndex/1000%1000, fileIndex)
}

// NewSkewedSource returns a function that draws from [0, count) with Zipf popularity. It is not safe
// for concurrent use.
func NewSkewedSource(count int) func() int {
	zipf := rand.NewZipf(rand.New(rand.NewPCG(rand.Uint64(), 0)), zipfExponent, 1, uint64(count-1))
	return func() int { return int(zipf.Uint64()) }
}

// ScheduleArrivals calls arrive with the intended time of each of rate arrivals per second, until
// ctx ends. It never skips an arrival for being late.
func ScheduleArrivals(ctx context.Context, rate float64, arrive func(intended time.Time)) {
	start := time.Now()
	for count := 0.0; rate > 0; count++ {
		intended := start.Add(time.Duration(count / rate * float64(time.Second)))
		time.Sleep(time.Until(intended))
		if ctx.Err() != nil {
			return
		}
		arrive(intended)
	}
}

// RunOpenLoop starts rate requests per second until ctx ends, and waits for them. Each comes from
// drawRequest, and counts as operationCount operations that began at its intended time.
func RunOpenLoop(ctx context.Context, rate float64, operationCount int, recorder *Recorder, drawRequest func() func() error) {
	var requests sync.WaitGroup
	outstanding, idleWorkers := make(chan struct{}, maxOutstandingCount), make(chan arrival)
	// Some workers wait for another request, which spares it the growth of a new stack.
	var idleCount atomic.Int32
	runWorker := func(next arrival) {
		for next.request != nil {
			recorder.Record(next.intended, operationCount, next.request())
			<-outstanding
			next = (arrival{})
			if idleCount.Add(1) <= maxIdleWorkerCount {
				next = <-idleWorkers
			}
			idleCount.Add(-1)
		}
	}
	ScheduleArrivals(ctx, rate, func(intended time.Time) {
		select {
		case outstanding <- struct{}{}:
		default:
			recorder.Record(intended, operationCount, errors.New("too many requests are outstanding"))
			return
		}
		next := arrival{intended, drawRequest()}
		select {
		case idleWorkers <- next:
		default:
			requests.Go(func() { runWorker(next) })
		}
	})
	close(idleWorkers)
	requests.Wait()
}

type arrival struct {
	intended time.Time
	request  func() error
}

// RunClosedLoop lets callerCount callers repeat a request for duration. Each caller gets its request
// from newCaller, and each request counts as operationCount operations.
func RunClosedLoop(ctx context.Context, duration time.Duration, callerCount, operationCount int, newCaller func(callerIndex int) func() error) Summary {
	recorder, start := NewRecorder(), time.Now()
	var callers sync.WaitGroup
	for callerIndex := range callerCount {
		request := newCaller(callerIndex)
		callers.Go(func() {
			for now := time.Now(); now.Sub(start) < duration && ctx.Err() == nil; now = time.Now() {
				recorder.Record(now, operationCount, request())
			}
		})
	}
	callers.Wait()
	return recorder.Summarize(time.Since(start))
}

// Recorder accumulates the outcomes of one kind of operation. Failures count in the latency too. It
// is safe for concurrent use.
type Recorder struct {
	// Several shards keep the lock from limiting a closed loop.
	shards [8]recorderShard
}

type recorderShard struct {
	mutex                    sync.Mutex
	microseconds             *hdrhistogram.Histogram
	successCount, errorCount int
	firstError               string
}

func newHistogram() *hdrhistogram.Histogram { return hdrhistogram.New(1, time.Hour.Microseconds(), 3) }

// NewRecorder returns an empty recorder.
func NewRecorder() *Recorder {
	recorder := &Recorder{}
	for i := range recorder.shards {
		recorder.shards[i].microseconds = newHistogram()
	}
	return recorder
}

// Record adds operationCount operations that were intended to start at intended and end now.
func (r *Recorder) Record(intended time.Time, operationCount int, err error) {
	latency, shard := min(max(time.Since(intended), 0), time.Hour), &r.shards[rand.IntN(len(r.shards))]
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	_ = shard.microseconds.RecordValues(latency.Microseconds(), int64(operationCount)) // latency is in range.
	if err == nil {
		shard.successCount += operationCount
		return
	}
	shard.errorCount += operationCount
	shard.firstError = cmp.Or(shard.firstError, err.Error())
}

// Summary describes one kind of operation. Count and PerSecond are of the successful ones.
type Summary struct {
	Count      int
	PerSecond  float64
	P50MS      float64
	P99MS      float64
	MaxMS      float64
	ErrorCount int
	FirstError string
}

// Summarize describes the operations that were recorded during elapsed.
func (r *Recorder) Summarize(elapsed time.Duration) Summary {
	var summary Summary
	microseconds := newHistogram()
	for i := range r.shards {
		shard := &r.shards[i]
		shard.mutex.Lock()
		microseconds.Merge(shard.microseconds)
		summary.Count += shard.successCount
		summary.ErrorCount += shard.errorCount
		summary.FirstError = cmp.Or(summary.FirstError, shard.firstError)
		shard.mutex.Unlock()
	}
	getMilliseconds := func(percentile float64) float64 { return float64(microseconds.ValueAtPercentile(percentile)) / 1000 }
	summary.PerSecond = float64(summary.Count) / elapsed.Seconds()
	summary.P50MS, summary.P99MS, summary.MaxMS = getMilliseconds(50), getMilliseconds(99), getMilliseconds(100)
	return summary
}
