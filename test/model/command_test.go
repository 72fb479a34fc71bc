package model

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/fedstore/fedstore/internal/dev/filetree"
	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

const (
	exitUsage       = 2
	exitNotFound    = 3
	exitUnavailable = 4
	// maxAttemptCount ends the retries of a command that fails for good. An attempt itself waits for
	// unreachable nodes until its --timeout, so most commands need one or two.
	maxAttemptCount = 20
	retryDelay      = 300 * time.Millisecond
)

// attempt is one execution of a command. One with an error may or may not have taken effect.
type attempt struct {
	sim.CommandResult
	arguments  []string
	start, end int64
	err        error
	// tree is the output directory of a fetch.
	tree filetree.Tree
}

func (a attempt) String() string {
	return fmt.Sprintf("[%.3f, %.3f] %.80q: exit code %d %.500s",
		time.Duration(a.start).Seconds(), time.Duration(a.end).Seconds(),
		a.arguments, a.ExitCode, strings.TrimSpace(string(a.Stderr)))
}

// runAttempt runs a command as site's user, and kills it after killDelay unless that is 0.
func (r *run) runAttempt(site string, killDelay time.Duration, arguments ...string) attempt {
	ctx, cancel := context.WithTimeout(r.t.Context(), cmp.Or(killDelay, simtest.Timeout))
	defer cancel()
	result := attempt{arguments: arguments, start: r.getTime()}
	result.CommandResult, result.err = r.RunCommand(ctx, r.GetUserProfile(site), arguments...)
	result.end = r.getTime()
	return result
}

// retryCommand runs a command as the owner, with --json, until isFinal accepts an attempt.
func (r *run) retryCommand(killDelay time.Duration, arguments []string, isFinal func(attempt) bool) error {
	for attemptCount := 1; ; attemptCount++ {
		result := r.runAttempt(ownerSite, killDelay, append([]string{"--json"}, arguments...)...)
		r.logEvent("%s %.120s", result, strings.SplitN(string(result.Stdout), "\n", 2)[0])
		if isFinal(result) {
			return nil
		}
		if attemptCount == maxAttemptCount || result.ExitCode == exitUsage {
			return fmt.Errorf("attempt %d: %s", attemptCount, result)
		}
		killDelay = 0
		time.Sleep(retryDelay)
	}
}

func isSuccess(result attempt) bool { return result.err == nil }

// fetchTree fetches into a new directory, and returns its entries beneath subdirectory.
func (r *run) fetchTree(site, target, subdirectory string, flags ...string) attempt {
	directory := r.t.TempDir()
	result := r.runAttempt(site, 0, append([]string{"fetch", target, directory}, flags...)...)
	if result.err != nil {
		// A durable fetch that can be resumed keeps its receipts.
		receiptPaths, _ := filepath.Glob(filepath.Join(directory, ".fedstore-0000000000000000-*.partial"))
		for _, receiptPath := range receiptPaths {
			_ = os.Remove(receiptPath) // readOutput reports a file that remains.
		}
	}
	var err error
	result.tree, err = readOutput(directory, subdirectory)
	if err = errors.Join(err, os.RemoveAll(directory)); err != nil {
		r.t.Errorf("%s: %v", result, err)
	}
	return result
}

// readOutput requires that directory has nothing but subdirectory, which may be absent or "".
func readOutput(directory, subdirectory string) (filetree.Tree, error) {
	entries, err := os.ReadDir(directory)
	if err != nil || len(entries) == 0 {
		return filetree.Tree{}, err
	}
	if subdirectory != "" && (len(entries) > 1 || entries[0].Name() != subdirectory) {
		return nil, fmt.Errorf("the output directory has %v, expected only %q", entries, subdirectory)
	}
	return filetree.Read(filepath.Join(directory, subdirectory))
}

// retryFetch repeats a fetch that fails with differences, and reports those of the last attempt.
func (r *run) retryFetch(fetch func() attempt, listDifferences func(attempt) []string) attempt {
	for attemptCount := 1; ; attemptCount++ {
		result := fetch()
		differences := listDifferences(result)
		if len(differences) == 0 || result.err == nil || attemptCount == maxAttemptCount {
			r.reportDifferences(result, differences)
			return result
		}
		r.logEvent("%s", result)
		time.Sleep(retryDelay)
	}
}

func (r *run) reportDifferences(result attempt, differences []string) {
	if len(differences) > 0 {
		r.t.Errorf("%s\n%s", result, strings.Join(differences, "\n"))
	}
}

// requireSuccess is the listDifferences of a fetch whose tree is checked later.
func requireSuccess(result attempt) []string {
	if result.err != nil {
		return []string{"expected exit code 0"}
	}
	return nil
}

func (r *run) stopAfterFailure() {
	if r.t.Failed() {
		r.t.FailNow()
	}
}
