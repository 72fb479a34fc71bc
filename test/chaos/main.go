// Command chaos runs the fault campaign of docs/promises.md for a range of seeds. It needs Linux and
// a fedstore binary from the same commit, and neither root nor a network.
//
// The exit code is 0 if every seed passed, 1 if any failed, and 2 for a usage error.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fedstore/fedstore/internal/dev/chaos"
	"github.com/fedstore/fedstore/internal/dev/chaos/history"
	"github.com/fedstore/fedstore/internal/dev/sim"
)

// maxSeedCount is several days of runs.
const maxSeedCount = 100_000

// report is the content of report.json: the totals over all seeds.
type report struct {
	PassedSeeds []uint64                                 `json:"passed_seeds"`
	FailedSeeds []uint64                                 `json:"failed_seeds"`
	Events      map[history.Kind]map[history.Outcome]int `json:"events"`
	Faults      map[string]int                           `json:"faults"`
	MaxSeconds  map[string]float64                       `json:"max_seconds"`
}

func (r *report) addSummary(summary chaos.Summary) {
	if summary.Passed {
		r.PassedSeeds = append(r.PassedSeeds, summary.Seed)
	} else {
		r.FailedSeeds = append(r.FailedSeeds, summary.Seed)
	}
	for kind, counts := range summary.Events {
		if r.Events[kind] == nil {
			r.Events[kind] = map[history.Outcome]int{}
		}
		for outcome, count := range counts {
			r.Events[kind][outcome] += count
		}
	}
	for kind, count := range summary.Faults {
		r.Faults[kind] += count
	}
	for name, seconds := range summary.MaxSeconds {
		r.MaxSeconds[name] = max(r.MaxSeconds[name], seconds)
	}
}

func parseSeeds(text string) ([]uint64, error) {
	var seeds []uint64
	for item := range strings.SplitSeq(text, ",") {
		firstText, lastText, isRange := strings.Cut(item, "-")
		if !isRange {
			lastText = firstText
		}
		first, firstError := strconv.ParseUint(firstText, 10, 63)
		last, lastError := strconv.ParseUint(lastText, 10, 63)
		if firstError != nil || lastError != nil || last < first || last-first >= maxSeedCount {
			return nil, fmt.Errorf("-seeds item %q is neither a number nor a range FIRST-LAST of at most %d seeds", item, maxSeedCount)
		}
		for seed := first; seed <= last; seed++ {
			seeds = append(seeds, seed)
		}
	}
	return seeds, nil
}

func printSummary(summary chaos.Summary) {
	result, successCount, faultCount := "FAIL", 0, 0
	if summary.Passed {
		result = "pass"
	}
	for _, counts := range summary.Events {
		successCount += counts[history.OK]
	}
	for _, count := range summary.Faults {
		faultCount += count
	}
	fmt.Printf("seed %d: %s in %.0f s; %d successful operations and observations, %d faults; longest waits in seconds %v\n",
		summary.Seed, result, summary.Seconds, successCount, faultCount, summary.MaxSeconds)
	if summary.Error != "" {
		fmt.Printf("  error: %.1000q\n", summary.Error)
	}
	for _, violation := range summary.Violations {
		fmt.Printf("  %s: %s\n", violation.Checker, violation.Message)
	}
}

func runSeeds(options chaos.Options, seeds []uint64, parallelism int, stopsAtFailure bool) (isPassed bool, err error) {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	total := report{Events: map[history.Kind]map[history.Outcome]int{}, Faults: map[string]int{}, MaxSeconds: map[string]float64{}}
	var mutex sync.Mutex
	var group errgroup.Group
	group.SetLimit(parallelism)
	for _, seed := range seeds {
		group.Go(func() error {
			mutex.Lock()
			isStopped := ctx.Err() != nil || (stopsAtFailure && len(total.FailedSeeds) > 0)
			mutex.Unlock()
			if isStopped {
				return nil
			}
			summary, err := chaos.RunSeed(ctx, options, seed)
			if err != nil {
				return fmt.Errorf("seed %d: %w", seed, err)
			}
			mutex.Lock()
			defer mutex.Unlock()
			printSummary(summary)
			total.addSummary(summary)
			encoded, err := json.MarshalIndent(total, "", "  ")
			return errors.Join(err, os.WriteFile(filepath.Join(options.OutputDirectory, "report.json"), encoded, 0o644))
		})
	}
	err = group.Wait()
	fmt.Printf("%d of %d seeds passed; failed: %v; results are in %s\n", len(total.PassedSeeds), len(seeds), total.FailedSeeds, options.OutputDirectory)
	return len(total.PassedSeeds) == len(seeds), err
}

func checkHistory(path string) (isPassed bool, err error) {
	summary, err := chaos.CheckHistory(path)
	for _, violation := range summary.Violations {
		fmt.Printf("%s: %s\n", violation.Checker, violation.Message)
		for _, line := range violation.Excerpt {
			fmt.Println("   ", line)
		}
	}
	return summary.Passed, err
}

func buildClockExecutable(directory string) error {
	directory, err := filepath.Abs(directory)
	if err = errors.Join(err, os.MkdirAll(directory, 0o755)); err == nil {
		_, err = sim.BuildClockExecutable(context.Background(), ".", directory)
	}
	return err
}

// resolvePreviousExecutable makes options.PreviousExecutable absolute, if it is set.
func resolvePreviousExecutable(options *chaos.Options) error {
	if options.PreviousExecutable == "" {
		return nil
	}
	if options.ExtendsFaults || options.HasNoOperator || options.Scenario != "" {
		return errors.New("-previous-fedstore cannot be combined with -extended-faults, -no-operator or -scenario")
	}
	path, err := filepath.Abs(options.PreviousExecutable)
	if err == nil {
		options.PreviousExecutable, err = exec.LookPath(path)
	}
	return err
}

func exitOnError(err error, exitCode int) {
	if err != nil {
		fmt.Fprintln(os.Stderr, "chaos:", err)
		os.Exit(exitCode)
	}
}

func main() {
	var options chaos.Options
	executable := flag.String("fedstore", "bin/fedstore", "the binary under test")
	seedList := flag.String("seeds", "1-4", "seeds and ranges, such as 1-50 or 3,7")
	parallelism := flag.Int("parallel", 1, "federations at a time; each needs about 4 cores and 4 GB")
	stopsAtFailure := flag.Bool("stop-at-failure", false, "start no more seeds after one has failed")
	historyPath := flag.String("check", "", "only check this history file, and print each violation with its events")
	flag.StringVar(&options.OutputDirectory, "output", "bin/chaos-results", "directory for the summaries, and the histories and logs of failed seeds")
	flag.StringVar(&options.WorkDirectory, "work", os.TempDir(), "directory for the running federations")
	flag.DurationVar(&options.FaultDuration, "fault-duration", 50*time.Second, "time during which faults start; up to twice that until the coverage is reached")
	flag.BoolVar(&options.KeepsAll, "keep", false, "keep the histories and logs of passed seeds too")
	flag.BoolVar(&options.MountsTmpfs, "mount-tmpfs", false, "add the fault fill-site (ENOSPC); without root, run this program under 'unshare -Urm'")
	flag.BoolVar(&options.ExtendsFaults, "extended-faults", false,
		"add clock steps, hung, moved and foreign disks, bit flips, images, dead roles, clones and blocked ports")
	flag.BoolVar(&options.ExtendsLoad, "extended-load", false, "add the clients of groups, guests, searches, jobs and mirrors")
	flag.StringVar(&options.PreviousExecutable, "previous-fedstore", "",
		"start on the previous release's binary at `path`, and upgrade the sites during the faults")
	flag.BoolVar(&options.HasNoOperator, "no-operator", false,
		"run no fsck, and inject the worst promised failure once status has shown full margin for 60 s")
	buildPath := flag.String("build-fedstore", "",
		"only build, in this `directory`, the fedstore binary that -extended-faults needs; run it in the source tree")
	flag.Func("exclude-fault", "leave out a fault `kind` (repeatable), to narrow down a cause", func(kind string) error {
		options.ExcludedFaults = append(options.ExcludedFaults, kind)
		return nil
	})
	flag.Func("scenario", "replace the random load and faults with the scenario `name`: opposite-commands, departures or rebalancing", func(name string) error {
		options.Scenario = name
		return chaos.ValidateScenario(name)
	})
	flag.Parse()

	var isPassed bool
	var err error
	if *buildPath != "" {
		isPassed, err = true, buildClockExecutable(*buildPath)
	} else if *historyPath != "" {
		isPassed, err = checkHistory(*historyPath)
	} else {
		if flag.NArg() > 0 || *parallelism < 1 {
			exitOnError(fmt.Errorf("expected no arguments and -parallel of at least 1, got %q and %d", flag.Args(), *parallelism), 2)
		}
		var seeds []uint64
		seeds, err = parseSeeds(*seedList)
		exitOnError(err, 2)
		for _, path := range []*string{executable, &options.WorkDirectory} {
			*path, err = filepath.Abs(*path)
			exitOnError(err, 2)
		}
		options.Executable, err = exec.LookPath(*executable)
		exitOnError(err, 2)
		exitOnError(resolvePreviousExecutable(&options), 2)
		isPassed, err = runSeeds(options, seeds, *parallelism, *stopsAtFailure)
	}
	exitOnError(err, 1)
	if !isPassed {
		os.Exit(1)
	}
}
