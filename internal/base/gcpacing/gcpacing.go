// Package gcpacing sets the headroom of the heap: how far it may grow between garbage collections.
//
// Go's default is the size of the live heap. A process with a small heap that applies or encodes many files then
// collects many times a second, and one whose heap is mostly caches and buffers takes twice their memory.
package gcpacing

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

const (
	// The headroom covers the allocations of targetInterval, up to maxHeadroomBytes. Only minPercent of the live heap exceeds that.
	targetInterval   = 2 * time.Second
	maxHeadroomBytes = 192 << 20
	minPercent       = 40
	defaultPercent   = 100
	// minLiveBytes bounds the percentage, since the runtime also scales its minimum heap of 4 MiB by it.
	minLiveBytes = 8 << 20
	// A change of the percentage stops the world, so one below a part in toleranceDivisor is skipped.
	toleranceDivisor = 8
)

// pacer has the values at the end of the last collection.
type pacer struct {
	percent        int
	time           time.Time
	allocatedBytes uint64
}

// Start adjusts the headroom after each collection of the process, unless GOGC is set. Call it once.
func Start() {
	if os.Getenv("GOGC") == "" {
		(&pacer{percent: defaultPercent, time: time.Now()}).scheduleAdjustment()
	}
}

func (p *pacer) scheduleAdjustment() {
	// A pointer keeps the object out of the tiny allocator, whose objects are not freed singly.
	runtime.AddCleanup(new(*byte), (*pacer).adjustPercent, p)
}

func (p *pacer) adjustPercent() {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/allocs:bytes"}}
	metrics.Read(samples)
	liveBytes, allocatedBytes := samples[0].Value.Uint64(), samples[1].Value.Uint64()
	percent := getPercent(liveBytes, float64(allocatedBytes-p.allocatedBytes)/max(time.Since(p.time), time.Millisecond).Seconds())
	if max(percent-p.percent, p.percent-percent) > p.percent/toleranceDivisor {
		p.percent = percent
		debug.SetGCPercent(percent)
	}
	p.time, p.allocatedBytes = time.Now(), allocatedBytes
	p.scheduleAdjustment()
}

func getPercent(liveBytes uint64, allocatedBytesPerSecond float64) int {
	baseBytes := float64(max(liveBytes, minLiveBytes))
	headroomBytes := min(maxHeadroomBytes, max(baseBytes, allocatedBytesPerSecond*targetInterval.Seconds()))
	return max(minPercent, int(100*headroomBytes/baseBytes))
}
