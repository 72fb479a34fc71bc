// Package regressions repeats the triggers of recorded bugs with real commands, and checks their symptoms. The comment
// of a case names its files in journal/bugs. Cases share a federation if they can, and use virtual time if they can.
package regressions

import (
	"fmt"
	"iter"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
	"github.com/fedstore/fedstore/test/virtual"
)

const (
	ownerSite   = "site01"
	partnerSite = "site02"

	exitFailure     = 1
	exitDenied      = 3
	exitUnavailable = 4
	exitCorrupt     = 5
	exitPlacement   = 6
)

func TestMain(m *testing.M) { simtest.RunTests(m) }

// newTopology returns siteCount sites in the region "valley". Each of regions, such as "north=1234", adds the sites
// with those numbers to another region.
func newTopology(siteCount int, regions ...string) sim.Topology {
	topology := sim.NewTopology(siteCount)
	topology.RoundTripMS, topology.IndexShardCount = new(4.0), 1
	for index := range topology.Sites {
		site := &topology.Sites[index]
		site.DiskCount, site.Regions = new(4), []string{"valley"}
		for _, region := range regions {
			if name, numbers, _ := strings.Cut(region, "="); strings.Contains(numbers, fmt.Sprint(index+1)) {
				site.Regions = append(site.Regions, name)
			}
		}
	}
	return topology
}

// runInVirtualTime runs cases in order on one federation. They are no subtests, since a synctest bubble permits none.
func runInVirtualTime(t *testing.T, topology sim.Topology, cases ...func(fixture)) {
	t.Parallel()
	virtual.Run(t, topology, func(t *testing.T, federation *simtest.Federation) {
		runtime.GOMAXPROCS(1) // This is the federation's own process, in which a second thread would mostly spin.
		runCases(newFixture(t, federation), cases)
	})
}

// runOnProcesses is runInVirtualTime for cases that need link rates, signals, client.Open, large scans, or nodes that exit.
func runOnProcesses(t *testing.T, topology sim.Topology, cases ...func(fixture)) {
	t.Parallel()
	runCases(newFixture(t, simtest.Start(t, topology)), cases)
}

func runCases(f fixture, cases []func(fixture)) {
	for index, runCase := range cases {
		runCase(f.withSuffix(index))
	}
}

// stagedCase calls awaitEvent once for each event of its federation, such as a backup or an upgrade.
type stagedCase func(f fixture, awaitEvent func())

// runStagedCases runs each of events when all cases await it.
func runStagedCases(f fixture, events []func(), cases ...stagedCase) {
	var continuations []func() (struct{}, bool)
	for index, runCase := range cases {
		continueCase, _ := iter.Pull(func(yield func(struct{}) bool) {
			runCase(f.withSuffix(index), func() { yield(struct{}{}) })
		})
		continuations = append(continuations, continueCase)
	}
	for _, runEvent := range append(slices.Clone(events), nil) {
		for index, continueCase := range continuations {
			if _, isWaiting := continueCase(); isWaiting != (runEvent != nil) {
				f.t.Fatalf("case %d does not await exactly %d events", index, len(events))
			}
		}
		if runEvent != nil {
			runEvent()
		}
	}
}
