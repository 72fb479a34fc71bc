package chaos

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/fedstore/fedstore/internal/dev/chaos/check"
	"github.com/fedstore/fedstore/internal/dev/chaos/history"
	"github.com/fedstore/fedstore/internal/dev/sim"
)

const (
	historyName = "history.jsonl.gz"
	// logTailSize is the number of bytes kept of each node's log.
	logTailSize = 64 << 10
)

// Options configure the run of a seed.
type Options struct {
	// Executable is the absolute path of the fedstore binary under test.
	Executable string
	// PreviousExecutable, if set, is that of the previous release, on which the federation starts. It is upgraded during the faults.
	PreviousExecutable string
	// OutputDirectory receives seed-N.json, and for a failed seed seed-N/ with its history and logs.
	OutputDirectory string
	// WorkDirectory holds the federation while it runs.
	WorkDirectory string
	FaultDuration time.Duration
	// ExcludedFaults names fault kinds to leave out, to narrow down the cause of a violation.
	ExcludedFaults []string
	// MountsTmpfs enables the fault fill-site. The process must be permitted to mount file systems.
	MountsTmpfs bool
	// ExtendsFaults adds extendedSequences. Executable must come from sim.BuildClockExecutable.
	ExtendsFaults bool
	// ExtendsLoad adds the clients of groups, guests, searches, jobs and mirrors.
	ExtendsLoad bool
	// HasNoOperator lets the promised failure follow a minute of full margin in 'status', without 'fsck'
	// or a declaration of a destroyed site's loss, and aims it at the sites and disks that cost most.
	HasNoOperator bool
	// Scenario, if set, names the sequence that replaces the random load and faults.
	Scenario string
	// KeepsAll keeps the history and logs of passed seeds too.
	KeepsAll bool
}

// Summary is the result of one seed.
type Summary struct {
	Seed    uint64  `json:"seed"`
	Passed  bool    `json:"passed"`
	Seconds float64 `json:"seconds"`
	// StartTime is the origin of the history's times, for comparison with the logs.
	StartTime time.Time `json:"start_time"`
	// Error is set if the campaign could not complete.
	Error      string                                   `json:"error,omitempty"`
	Violations []check.Violation                        `json:"violations"`
	Events     map[history.Kind]map[history.Outcome]int `json:"events"`
	Faults     map[string]int                           `json:"faults"`
	// MaxSeconds has the longest wait for a grant, for the coverage and for each recovery condition.
	MaxSeconds map[string]float64 `json:"max_seconds"`
}

// RunSeed runs one campaign, stores its summary, and removes its federation. The error is for a
// failure to store the result.
func RunSeed(ctx context.Context, options Options, seed uint64) (Summary, error) {
	resultPath := filepath.Join(options.OutputDirectory, fmt.Sprint("seed-", seed))
	if err := errors.Join(os.RemoveAll(resultPath), os.MkdirAll(resultPath, 0o755)); err != nil {
		return Summary{}, err
	}
	directory, err := os.MkdirTemp(options.WorkDirectory, "fedstore-chaos-")
	if err != nil {
		return Summary{}, err
	}
	defer os.RemoveAll(directory)
	recorder, err := history.NewRecorder(filepath.Join(resultPath, historyName))
	if err != nil {
		return Summary{}, err
	}
	run := &campaign{
		options: options, seed: seed, directory: directory, recorder: recorder,
		federation: &sim.Federation{Directory: filepath.Join(directory, "sim"), Executable: options.Executable, Attached: true},
	}
	run.federation.SelectExecutable = run.selectExecutable
	runContext, cancel := context.WithCancel(ctx)
	runError := run.runPhases(runContext)
	cancel()
	runError = errors.Join(runError, run.stopFederation())
	run.recordPanics()
	if err := recorder.Close(); err != nil {
		return Summary{}, err
	}

	summary, err := CheckHistory(filepath.Join(resultPath, historyName))
	if err != nil {
		return summary, err
	}
	summary.Seed, summary.StartTime, summary.Seconds = seed, recorder.StartTime, recorder.GetTime().Seconds()
	summary.MaxSeconds["coverage"] = float64(run.extensionSeconds.Load())
	if runError != nil {
		summary.Passed, summary.Error = false, runError.Error()
	}
	if summary.Passed && !options.KeepsAll {
		err = os.RemoveAll(resultPath)
	} else {
		for _, path := range run.getLogPaths() {
			log, readError := os.ReadFile(path)
			err = errors.Join(err, readError, os.WriteFile(filepath.Join(resultPath, filepath.Base(path)), log[max(0, len(log)-logTailSize):], 0o644))
		}
	}
	encoded, encodeError := json.MarshalIndent(summary, "", "  ")
	return summary, errors.Join(err, encodeError, os.WriteFile(resultPath+".json", encoded, 0o644))
}

// CheckHistory runs the checkers on the history file at path.
func CheckHistory(path string) (Summary, error) {
	events, err := history.Load(path)
	if err != nil {
		return Summary{}, err
	}
	summary := Summary{Violations: check.RunCheckers(events), Events: check.CountOutcomes(events), Faults: map[string]int{}, MaxSeconds: map[string]float64{}}
	summary.Passed = len(summary.Violations) == 0
	for _, event := range events {
		switch event.Kind {
		case history.Fault:
			summary.Faults[event.Detail]++
		case history.AwaitGrant, history.Reclaim, history.AwaitRecovery:
			names := map[history.Kind]string{history.AwaitGrant: "grant visibility", history.Reclaim: "reclamation"}
			event.Detail = cmp.Or(names[event.Kind], event.Detail)
			summary.MaxSeconds[event.Detail] = max(summary.MaxSeconds[event.Detail], float64((event.End-event.Start).Milliseconds())/1000)
		}
	}
	return summary, nil
}
