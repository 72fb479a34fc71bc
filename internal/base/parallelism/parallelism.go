// Package parallelism keeps GOMAXPROCS near what a process uses. While a processor is idle, the Go
// scheduler wakes a thread for every goroutine that becomes runnable. In a process that handles many
// small messages on a large machine, those wake-ups cost more than the messages do.
package parallelism

import (
	"context"
	"math"
	"os"
	"runtime"
	"runtime/metrics"
	"sync"
	"time"
)

const (
	sampleInterval = 100 * time.Millisecond
	// With one processor no thread is woken to look for work, and the runtime's monitor thread does not
	// poll for the length of each fsync. A long computation raises the number after one sample.
	minProcessorCount = 1
	// Above raiseUtilization of the current processors their number grows by raiseFactor at once, so a
	// burst has 16 processors after two samples.
	raiseUtilization = 0.6
	raiseFactor      = 4
	// After each lowerSampleCount samples the number falls to what the busiest of them would have
	// used at targetUtilization.
	lowerSampleCount  = 20
	targetUtilization = 0.4
	// ignoredUsage CPUs are not counted. They allow for threads that are in the kernel without a
	// processor, and keep the short peaks of a lightly loaded process from adding one.
	ignoredUsage = 0.25
	// More runnable goroutines per processor also raise the number. On an overloaded machine a process
	// is not given the CPU time that would show its need.
	maxRunnableCount = 16
	// ReserveProcessors holds reservedProcessorCount for reservedSampleCount samples.
	reservedProcessorCount = 4
	reservedSampleCount    = 50
)

// shared is the controller of this process. Its maxProcessorCount is 0 unless Adapt is running.
var shared struct {
	sync.Mutex
	controller
}

// controller is the decision, without clock or runtime.
type controller struct {
	processorCount, maxProcessorCount int
	// peakUsage is the greatest of the last sampleCount samples.
	peakUsage   float64
	sampleCount int
	// reservedCount is the number of samples that remain of the last reservation.
	reservedCount int
}

func (c *controller) reserveProcessors() {
	c.processorCount, c.reservedCount = min(max(c.processorCount, reservedProcessorCount), c.maxProcessorCount), reservedSampleCount
}

// addSample takes the CPUs used since the last sample and the goroutines that wait for a processor.
func (c *controller) addSample(usage float64, runnableCount int) {
	usage -= ignoredUsage
	c.peakUsage, c.sampleCount = max(c.peakUsage, usage), c.sampleCount+1
	minCount := minProcessorCount
	if c.reservedCount > 0 {
		minCount, c.reservedCount = reservedProcessorCount, c.reservedCount-1
	}
	switch {
	case usage > raiseUtilization*float64(c.processorCount), runnableCount > maxRunnableCount*c.processorCount:
		c.processorCount = min(c.processorCount*raiseFactor, c.maxProcessorCount)
	case c.sampleCount == lowerSampleCount:
		c.processorCount = min(c.processorCount, max(minCount, int(math.Ceil(c.peakUsage/targetUtilization))))
	default:
		return
	}
	c.peakUsage, c.sampleCount = 0, 0
}

// updateController calls update on shared, and applies the resulting number of processors.
func updateController(update func(*controller)) {
	shared.Lock()
	defer shared.Unlock()
	previousCount := shared.processorCount
	if update(&shared.controller); shared.processorCount != previousCount {
		runtime.GOMAXPROCS(shared.processorCount)
	}
}

// ReserveProcessors gives the process several processors for the next five seconds. It precedes
// computations that are too short to raise the usage, but long enough to delay other requests.
func ReserveProcessors() { updateController((*controller).reserveProcessors) }

// Adapt sets GOMAXPROCS, up to its initial value, until ctx ends. It returns at once if the
// environment variable GOMAXPROCS is set, or if the system does not report CPU time.
func Adapt(ctx context.Context) {
	lastCPUTime, isKnown := getCPUTime()
	if !isKnown || os.Getenv("GOMAXPROCS") != "" {
		return
	}
	defer runtime.SetDefaultGOMAXPROCS()
	updateController(func(c *controller) {
		c.processorCount, c.maxProcessorCount = runtime.GOMAXPROCS(0), runtime.GOMAXPROCS(0)
	})
	defer updateController(func(c *controller) { *c = controller{} })
	runnable := []metrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}}
	ticker := time.NewTicker(sampleInterval)
	defer ticker.Stop()
	for lastTime := time.Now(); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		now := time.Now()
		cpuTime, _ := getCPUTime()
		metrics.Read(runnable)
		usage := (cpuTime - lastCPUTime).Seconds() / max(now.Sub(lastTime), sampleInterval).Seconds()
		updateController(func(c *controller) { c.addSample(usage, int(runnable[0].Value.Uint64())) })
		lastTime, lastCPUTime = now, cpuTime
	}
}
