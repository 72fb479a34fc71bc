package virtual

import (
	"context"
	"fmt"
	"os"
	"runtime"
	"strings"
	"sync/atomic"
	"time"

	"github.com/fedstore/fedstore/internal/base/timing"
)

const (
	// The watchdog samples virtual time once in each real sampleInterval. It gives up after blockedSampleCount
	// equal samples in which no goroutine could run, or after busySampleCount equal samples.
	sampleInterval     = time.Second
	blockedSampleCount = 3
	busySampleCount    = 120
	// drainTime is the virtual time in which the goroutines of stopped nodes must end.
	drainTime = 15 * time.Minute
)

// watchdog ends the process with a report once virtual time has stopped.
type watchdog struct {
	tickCount atomic.Int64
	stop      context.CancelFunc
}

// startWatchdog is called outside the bubble.
func startWatchdog() *watchdog {
	ctx, stop := context.WithCancel(context.Background())
	w := &watchdog{stop: stop}
	go w.watchTicks(ctx)
	return w
}

// reportVirtualTime is called inside the bubble. Its result waits for drainTime, and ends the reports.
func (w *watchdog) reportVirtualTime() (finish func()) {
	ctx, cancel := context.WithCancel(context.Background())
	go func() {
		for timing.Sleep(ctx, 100*time.Millisecond) == nil {
			w.tickCount.Add(1)
		}
	}()
	return func() {
		time.Sleep(drainTime)
		cancel()
	}
}

func (w *watchdog) watchTicks(ctx context.Context) {
	var lastTickCount int64
	var equalCount, blockedCount int
	for timing.Sleep(ctx, sampleInterval) == nil {
		if tickCount := w.tickCount.Load(); tickCount != lastTickCount {
			lastTickCount, equalCount, blockedCount = tickCount, 0, 0
			continue
		}
		if equalCount++; equalCount == 1 {
			continue
		}
		buffer := make([]byte, 64<<20)
		stacks := string(buffer[:runtime.Stack(buffer, true)])
		blockers, isBusy := findBlockers(stacks)
		if blockedCount++; isBusy {
			blockedCount = 0
		}
		if blockedCount == blockedSampleCount || equalCount == busySampleCount {
			exitWithReport(blockers, stacks)
		}
	}
}

// findBlockers returns the stacks of the bubble's goroutines that are not durably blocked, and whether one of
// them does anything but wait for a mutex.
func findBlockers(stacks string) (blockers []string, isBusy bool) {
	for stack := range strings.SplitSeq(stacks, "\n\n") {
		header, _, _ := strings.Cut(stack, "\n")
		if strings.Contains(header, "synctest bubble") && !strings.Contains(header, "(durable)") {
			blockers = append(blockers, stack)
			isBusy = isBusy || !strings.Contains(header, "Mutex.")
		}
	}
	return blockers, isBusy || len(blockers) == 0
}

func exitWithReport(blockers []string, stacks string) {
	fmt.Fprintf(os.Stderr, "virtual time has stopped: these goroutines run, do I/O, or wait for a mutex whose holder "+
		"waits for the network or a timer:\n\n%s\n\n", strings.Join(blockers[:min(len(blockers), 10)], "\n\n"))
	if os.Getenv("FEDSTORE_TEST_KEEP") != "" {
		fmt.Fprintf(os.Stderr, "all goroutines:\n\n%s\n", stacks)
	}
	os.Exit(1)
}
