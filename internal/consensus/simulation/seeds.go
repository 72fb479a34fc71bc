package simulation

import (
	"cmp"
	"flag"
	"fmt"
	"maps"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
)

var (
	firstSeed = flag.Uint64("first-seed", 0, "first seed of simulations")
	seedCount = flag.Uint64("seed-count", 0, "number of seeds of simulations; 0 selects each test's default")
)

// RunSeeds calls run for defaultCount seeds in parallel, or for those that the test flags
// -first-seed and -seed-count select. It logs and returns the sums of the worlds' Counts.
func RunSeeds(t *testing.T, defaultCount uint64, run func(t *testing.T, seed uint64) *World) map[string]int {
	t.Helper()
	count, totals := ChooseSeedCount(*seedCount, defaultCount), map[string]int{}
	var mutex sync.Mutex
	var startedCount atomic.Uint64
	var workers sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for i := startedCount.Add(1) - 1; i < count; i = startedCount.Add(1) - 1 {
				t.Run(fmt.Sprint("seed=", *firstSeed+i), func(t *testing.T) {
					defer func() {
						if cause := recover(); cause != nil {
							stack := make([]byte, 8<<10)
							t.Errorf("panic: %v\n%s", cause, stack[:runtime.Stack(stack, false)])
						}
					}()
					world := run(t, *firstSeed+i)
					mutex.Lock()
					defer mutex.Unlock()
					totals["schedules passed"]++
					for kind, value := range world.Counts {
						totals[kind] += value
					}
				})
			}
		})
	}
	workers.Wait()
	for _, kind := range slices.Sorted(maps.Keys(totals)) {
		t.Logf("%12d %s", totals[kind], kind)
	}
	return totals
}

// ChooseSeedCount returns flagCount unless it is 0, and otherwise defaultCount, or a fifth of it under -short.
func ChooseSeedCount(flagCount, defaultCount uint64) uint64 {
	if testing.Short() {
		defaultCount = max(1, defaultCount/5)
	}
	return cmp.Or(flagCount, defaultCount)
}
