package scan

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"maps"
	"sync"
	"time"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/server/agent/dataset"
	"github.com/fedstore/fedstore/internal/server/agent/statcache"
)

// A rename during a scan can move a path from a directory that is listed later to one that has been listed. A
// command's scan therefore ends with rounds, each of which finds the paths that have appeared or vanished since
// their directory was listed, and scans only those.

const (
	// maxRoundCount bounds the rounds while a program keeps creating files.
	maxRoundCount = 3
	// maxExtraRoundCount bounds the rounds after those, which follow only the entries that precede the scan. One runs if such
	// an entry has vanished from the previous round, and tells a deletion from another rename.
	maxExtraRoundCount = 3
	// maxTrackedPathCount bounds each set of paths in memory.
	maxTrackedPathCount = 1 << 16
)

var errKeepsMoving = errcode.New(errcode.Corrupt, "content changed: it was renamed again in the last round of the scan, so "+
	"the index may lack it under every name")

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

// scanWithRounds is runScan for a job with Commit.
func (s *scanner) scanWithRounds(ctx context.Context) (err error) {
	job, targets, skippedPaths := s.Job, maps.Clone(s.targets), s.skippedPaths
	if err := job.Cache.DeleteListings(); err != nil { // An interrupted scan may have left some.
		return err
	}
	defer func() { err = cmp.Or(err, job.Tasks.runEffect(job.Cache.DeleteListings)) }()
	reportFailure := job.ReportFailure
	job.ReportFailure = func(path string, err error) {
		if skippedPaths.addPath(path) {
			reportFailure(path, err)
		}
	}
	s.Job, s.startTime = job, time.Now()
	ages := &inodeAges{}
	for roundIndex := 1; ; roundIndex++ {
		if err := s.runScan(ctx); err != nil {
			return err
		}
		isExtraRound, vanishedPaths := roundIndex > maxRoundCount, s.vanishedMovedPaths.paths
		if isExtraRound && (len(vanishedPaths) == 0 || roundIndex > maxRoundCount+maxExtraRoundCount) {
			for path := range vanishedPaths {
				job.ReportFailure(path, errKeepsMoving)
			}
			return nil
		}
		if err := job.Tasks.runEffect(func() error { return job.Commit(ctx) }); err != nil {
			return err
		}
		// From the last regular round on, vanished paths stay, since no later round may find where they have moved.
		c := &comparison{scanner: s, includesVanished: roundIndex < maxRoundCount, includesNew: !isExtraRound, ages: ages}
		if err := c.findDifferences(ctx); err != nil {
			return err
		}
		for path := range vanishedPaths {
			c.differences.addPath(path)
		}
		if len(c.differences.paths) == 0 {
			return nil
		}
		roundTargets := targets
		if !c.differences.hasOverflowed {
			roundTargets = map[string]Scope{}
			for path := range c.differences.paths {
				roundTargets[path] = ScopeSubtree
			}
		}
		next := newScanner(job, roundTargets)
		next.isRound, next.startTime, next.skippedPaths = true, s.startTime, skippedPaths
		if s = next; roundIndex >= maxRoundCount {
			s.movedPaths = &c.movedPaths
		}
	}
}

// noteAbsence has the next round compare the directory of path even if its ctime is unchanged, because an ancestor
// may have been renamed and renamed back. It also fills vanishedMovedPaths.
func (s *scanner) noteAbsence(path string, err error) {
	if s.Commit == nil {
		return
	}
	directoryPath, _ := dataset.SplitPath(path)
	s.incompleteDirectories.addPath(directoryPath)
	// A target that is a file is also absent as a directory.
	for ; s.movedPaths != nil && errors.Is(err, fs.ErrNotExist) && path != ""; path, _ = dataset.SplitPath(path) {
		if s.movedPaths.hasPath(path) {
			s.vanishedMovedPaths.addPath(path)
		}
	}
}

// inodeAges tells an entry that has moved from one that a program has created during the command, whose disappearance is no
// failure. The zero value is ready, and safe for concurrent use.
type inodeAges struct {
	mutex sync.Mutex
	// precedesScan has the result for each inode number, should its next lookup fail.
	precedesScan map[uint64]bool
}

// isOlder reports whether entry, which directory has just listed, existed at startTime. Without a birth time the mtime
// decides, which a rename keeps. Of the entries that vanish before every lookup, only a directory counts that is listed again.
func (a *inodeAges) isOlder(directory *dataset.Directory, entry dataset.Entry, startTime time.Time) bool {
	birthTime := directory.GetBirthTime(entry.Name)
	if birthTime.IsZero() {
		if stat, err := directory.GetStat(entry.Name); err == nil {
			birthTime = time.Unix(0, stat.MtimeNanos)
		}
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.precedesScan == nil || len(a.precedesScan) >= maxTrackedPathCount {
		a.precedesScan = map[uint64]bool{}
	}
	if birthTime.IsZero() {
		isOlder, isKnown := a.precedesScan[entry.Inode]
		if !isKnown && entry.Type.IsDirectory() {
			a.precedesScan[entry.Inode] = true
		}
		return isOlder
	}
	a.precedesScan[entry.Inode] = birthTime.Before(startTime)
	return birthTime.Before(startTime)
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
