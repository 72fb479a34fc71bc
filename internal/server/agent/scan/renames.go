package scan

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fedstore/fedstore/internal/server/agent/dataset"
	"github.com/fedstore/fedstore/internal/server/agent/statcache"
)

// A rename during a scan can move a path from a directory that is listed later to one that has been listed. A
// command's scan therefore ends with rounds, each of which finds the paths that have appeared or vanished since
// their directory was listed, and scans only those.

const (
	// maxRoundCount bounds the rounds while a program keeps creating files.
	maxRoundCount = 3
	// maxTrackedPathCount bounds each set of paths in memory.
	maxTrackedPathCount = 1 << 16
)

// pathSet holds at most maxTrackedPathCount paths. The zero value is ready, and safe for concurrent use.
type pathSet struct {
	mutex         sync.Mutex
	paths         map[string]bool
	hasOverflowed bool
}

// addPath reports whether path was absent.
func (p *pathSet) addPath(path string) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	switch {
	case p.paths[path]:
		return false
	case p.paths == nil:
		p.paths = map[string]bool{path: true}
	case len(p.paths) < maxTrackedPathCount:
		p.paths[path] = true
	default:
		p.hasOverflowed = true
	}
	return true
}

func (p *pathSet) hasPath(path string) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.paths[path]
}

// scanWithRounds is ScanPaths for a job with Commit.
func scanWithRounds(ctx context.Context, job Job, targets map[string]Scope) (err error) {
	if err := job.Cache.DeleteListings(); err != nil { // An interrupted scan may have left some.
		return err
	}
	var hasFailed atomic.Bool
	defer func() {
		if err == nil && targets[""]&ScopeSubtree != 0 && !hasFailed.Load() {
			err = job.Tasks.runEffect(func() error { return finishMove(ctx, job) })
		}
		err = cmp.Or(err, job.Tasks.runEffect(job.Cache.DeleteListings))
	}()
	startTime, skippedPaths, roundTargets := time.Now(), &pathSet{}, targets
	for roundIndex := 0; len(roundTargets) > 0; roundIndex++ {
		s := newScanner(job, roundTargets)
		s.isRound, s.startTime, s.skippedPaths = roundIndex > 0, startTime, skippedPaths
		s.ReportFailure = func(path string, err error) {
			hasFailed.Store(true)
			if skippedPaths.addPath(path) {
				job.ReportFailure(path, err)
			}
		}
		if err := s.runScan(ctx); err != nil || roundIndex == maxRoundCount {
			return err
		}
		if err := job.Tasks.runEffect(func() error { return job.Commit(ctx) }); err != nil {
			return err
		}
		// The last round keeps vanished paths, since no later one would find where they have moved.
		differences, err := s.findDifferences(ctx, roundIndex+1 < maxRoundCount)
		if err != nil {
			return err
		}
		if roundTargets = targets; !differences.hasOverflowed {
			roundTargets = map[string]Scope{}
			for path := range differences.paths {
				roundTargets[path] = ScopeSubtree
			}
		}
	}
	return nil
}

// noteAbsence has the next round compare the directory of path even if its ctime is unchanged, because an ancestor
// may have been renamed and renamed back.
func (s *scanner) noteAbsence(path string) {
	if s.Commit != nil {
		directoryPath, _ := dataset.SplitPath(path)
		s.incompleteDirectories.addPath(directoryPath)
	}
}

// noteEarlierChange has the next round compare a directory that may have changed between the examination of its
// records and its listing. old is its record or nil.
func (s *scanner) noteEarlierChange(path string, stat dataset.Stat, listing statcache.Listing, old *statcache.Record) {
	precedesScan := s.startTime.Sub(time.Unix(0, stat.CtimeNanos)) > getTick(stat)
	isUnchanged := listing.IsTrusted && precedesScan && old != nil && old.CtimeNanos == stat.CtimeNanos && old.Inode == stat.Inode
	// The root's record does not outlast a restart.
	if hasRecords := old != nil || path == "" && s.hasRecords; s.Commit != nil && hasRecords && !isUnchanged {
		s.incompleteDirectories.addPath(path)
	}
}

// explainChange returns the error of a lookup of path if err, that of reading it, is errUnstable and path is now
// absent. A rename changes the ctime, as a write does.
func (e *examiner) explainChange(path string, err error) error {
	if errors.Is(err, errUnstable) {
		_, name := dataset.SplitPath(path)
		if _, statErr := e.getStat(e.directory, name); dataset.IsAbsent(statErr) {
			return statErr
		}
	}
	return err
}

// isCreatedDuringScan reports whether a round has found the file at path, in the entered directory, and no birth time
// shows that it precedes the command. old is its record or nil.
func (e *examiner) isCreatedDuringScan(path string, old *statcache.Record) bool {
	if !e.isRound || old != nil {
		return false
	}
	_, name := dataset.SplitPath(path)
	birthTime := e.directory.GetBirthTime(name)
	return birthTime.IsZero() || birthTime.After(e.startTime.Add(-fineTick))
}
