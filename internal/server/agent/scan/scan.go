// Package scan finds the differences between a directory tree and its records in the stat cache.
//
// A scan has two parallel passes over one snapshot of the records. The first examines every
// recorded path, and the second lists and examines the directories and finds the paths without a record.
// So each path is handled once, and memory depends on neither the number of files nor the size of a directory.
// A third pass hashes the files that they have deferred.
//
// A deletion needs proof of absence. An error, or a file system that may be unmounted, leaves the
// records as they are and is reported.
package scan

import (
	"context"
	"errors"
	"io/fs"
	"maps"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/watchdog"
	"github.com/fedstore/fedstore/internal/server/agent/dataset"
	"github.com/fedstore/fedstore/internal/server/agent/statcache"
)

const (
	// A unit of parallel work examines chunkPathCount paths, or looks up chunkEntryCount names.
	chunkPathCount  = 128
	chunkEntryCount = 1024
	// maxSortedEntryCount bounds the names of one directory in memory: about 4 MiB.
	maxSortedEntryCount = 1 << 16
	// namesPerToken is the number of listed names that cost as much as examining one path.
	namesPerToken = 16
	// minWorkerCount hides the latency of cold disks and network file systems on small machines.
	minWorkerCount = 16
	// verifyReaderCount keeps the queue for ByteLimiter, in which new files wait too, short.
	verifyReaderCount = 4
)

// Counts are the running totals of a scan. Directories are not counted as files or changes.
type Counts struct {
	FileCount, TotalBytes, ChangedCount, SkippedCount, HashedBytes atomic.Uint64
	// LinkCount is at least the part of FileCount that is symbolic links.
	LinkCount atomic.Uint64
	// OmissionCounts is indexed like dataset.OmissionKinds.
	OmissionCounts [dataset.OmissionCount]atomic.Uint64
}

// Mode is what a scan does about a difference.
type Mode int

const (
	// ModeIndex hashes files and submits their records. Cache must equal the index, and have no other
	// writer of records during the scan.
	ModeIndex Mode = iota
	// ModeCount stores and submits nothing, and reads only the files that isReadForCount selects.
	ModeCount
	// ModeDetect reads no file, and submits the paths that may differ. Their records are meaningless.
	ModeDetect
	// ModeVerify hashes deferred files into the inode index, and submits their paths like ModeDetect. It
	// skips an indexed file that may be on tape.
	ModeVerify
)

// Job describes a scan. Its functions are called concurrently.
type Job struct {
	Root   *dataset.Directory
	Filter *dataset.Filter
	Cache  statcache.Collection
	Mode   Mode
	// IndexesParents also indexes the root and the directories that have entries.
	IndexesParents bool
	// ConfirmDeletions treats absent files as deleted even where a file system may be unmounted.
	ConfirmDeletions bool
	// Rehashes applies ScopeContent to every file.
	Rehashes bool
	// IsBackground marks a scan that no command waits for. It accepts the cached attributes of a network
	// file system, and reports a growing file as unstable instead of indexing its scanned length.
	IsBackground bool
	// A large file that changes within QuietPeriod of its examination is reported as unstable without being read.
	QuietPeriod time.Duration
	// FileLimiter and ByteLimiter, if set, pace the examined paths and the hashed bytes.
	FileLimiter, ByteLimiter *rate.Limiter
	// Watcher, if set, gets every directory before it is listed.
	Watcher *dataset.Watcher

	Counts *Counts
	// WorkCount grows with all work.
	WorkCount *atomic.Uint64
	// FileCalls tracks the calls that may block.
	FileCalls *watchdog.FileCalls
	// Tasks is set if the scan runs as one of them.
	Tasks *Tasks
	// Submit sends changes to the index, and stores them in Cache once they are committed.
	Submit func(context.Context, []statcache.Change) error
	// Commit, if set, returns once Cache has every submitted change. The scan then follows the renames during it.
	Commit func(context.Context) error
	// ReportFailure names a path that could not be examined.
	ReportFailure func(path string, err error)
	// ReportUnstable names a file that was skipped because it is being written.
	ReportUnstable func(path string)
	// ReportWriter, if set, names each file that is open for writing, changed or not. That costs an open of every file.
	ReportWriter func(path string)
	// ReportOmission, if set, names a path that the index does not describe completely.
	ReportOmission func(path string, kind dataset.OmissionKind)
	// NamesEveryOmission passes every path to ReportOmission, and not only examples.
	NamesEveryOmission bool
	// ReportSkipped, if set, names each listed entry that the filter leaves out, and each device, FIFO and socket.
	ReportSkipped func(path string, entryType pb.EntryType)
	// IsArchived, if set, reports whether the index has entries within path, all of which are archived. Their absence
	// then says nothing about a mount.
	IsArchived func(path string) bool
	// HasUnpublishedFiles, if set, reports whether the last snapshot has files that are not archived, although no scan has
	// accepted the root since an unpublication.
	HasUnpublishedFiles func() (bool, error)
	// ReportDeferral, if set, leaves deferred files to the caller. It follows each addition to the background's set.
	ReportDeferral func()
	// ReportDeferredRenames, if set, precedes ReportDeferral with the added paths whose files were indexed under other paths.
	ReportDeferredRenames func(paths []string)
	// PostponeFile, if set, takes the large files that need hashing. The index keeps what it has for them.
	PostponeFile func(path string)
	// Captures is set for a protect, whose scan waits for writers. It names the files whose content is kept in any case.
	Captures *Captures
}

// Scope extends the examination of a path. Its values combine as bits.
type Scope uint8

const (
	// ScopeSubtree also covers everything beneath the path.
	ScopeSubtree Scope = 1 << iota
	// ScopeContent hashes the file even if its metadata is unchanged.
	ScopeContent
	// ScopeVerified marks a file that ModeVerify has submitted, which is not deferred again.
	ScopeVerified
)

type scanner struct {
	Job
	// mountPoints are the directories that were mount points in earlier scans.
	mountPoints []string
	// mountChecks has checkMountIdentity for each of mountPoints. It runs only if the scan enters that mount.
	mountChecks map[string]func() error
	// mountProbes is set only by IsOnMissingMount. A scan probes again, and so notices files that have returned.
	mountProbes *MountProbes
	// archiveChecks has a func() bool by path, for isArchived.
	archiveChecks sync.Map
	// ctimeSupports has a dataset.CtimeSupport by device.
	ctimeSupports sync.Map
	// targets holds the paths to examine. The path of the root is empty.
	targets map[string]Scope

	snapshot   *statcache.Snapshot
	hasRecords bool
	copies     incompleteCopies
	rootDevice uint64
	workers    *errgroup.Group
	// readers hash the files of both passes. pendingSlots bounds their paths, and readerSlots those that run.
	readers                   *errgroup.Group
	readerContext             context.Context
	pendingSlots, readerSlots *semaphore.Weighted

	isDeferring      bool
	deferredPaths    statcache.DeferredPaths
	hasDeferredPaths atomic.Bool
	// clearDeferredPaths removes, once, what an interrupted scan has left.
	clearDeferredPaths func() error

	reportedDirectories pathSet
	// incompleteDirectories may differ from their records although they are unchanged since their listing.
	incompleteDirectories pathSet
	// skippedPaths could not be indexed, in this or an earlier round.
	skippedPaths *pathSet
	// isRound is set if Counts already include the records. startTime is then that of the first scan.
	isRound   bool
	startTime time.Time
	// writeback is set for the first scan of the whole tree, unless it only counts or verifies.
	writeback *writebackWindow
	// movedPaths is set from round maxRoundCount on. It has the targets that existed under another name when the first scan
	// began, and vanishedMovedPaths those of them of which something was absent.
	movedPaths         *pathSet
	vanishedMovedPaths pathSet
}

// WholeTree is the targets of a full scan. It must not be modified.
var WholeTree = map[string]Scope{"": ScopeSubtree}

// ScanPaths submits the differences at targets, and those of their ancestors.
func ScanPaths(ctx context.Context, job Job, targets map[string]Scope) error {
	job = guardReports(job)
	var hasFailed atomic.Bool
	reportFailure := job.ReportFailure
	job.ReportFailure = func(path string, err error) {
		hasFailed.Store(true)
		reportFailure(path, err)
	}
	first := newScanner(job, targets)
	runScan := first.runScan
	if job.Commit != nil {
		runScan = first.scanWithRounds
	}
	if targets[""]&ScopeSubtree == 0 || job.Mode != ModeIndex && job.Mode != ModeDetect {
		return runScan(ctx)
	}
	var err error
	if first.writeback, err = newWritebackWindow(job); err != nil {
		return err
	}
	if err := runScan(ctx); err != nil {
		return err
	}
	if err := first.writeback.advanceSessions(job); err != nil {
		return err
	}
	return job.Tasks.runEffect(func() error {
		if hasFailed.Load() && !job.ConfirmDeletions {
			return nil
		}
		return confirmCopies(ctx, job, first.copies.ctimeLimits)
	})
}

func newScanner(job Job, targets map[string]Scope) *scanner {
	return &scanner{Job: job, targets: maps.Clone(targets), skippedPaths: &pathSet{}}
}

func (s *scanner) runScan(ctx context.Context) (err error) {
	if s.copies.ctimeLimits, err = s.Cache.GetCtimeLimits(); err != nil {
		return err
	}
	s.snapshot = s.Cache.OpenSnapshot()
	defer s.snapshot.Close()
	if err := s.checkMounts(); err != nil {
		return err
	}
	call := s.FileCalls.BeginCall(".")
	rootStat, err := s.Root.GetStat("")
	call.End()
	if err != nil {
		return wrapReadError("read the metadata of the published directory", err)
	}
	s.rootDevice = rootStat.Device
	s.isDeferring = s.Mode == ModeIndex || s.Mode == ModeDetect && s.ReportDeferral != nil
	s.deferredPaths = s.Cache.GetDeferredPaths(s.ReportDeferral != nil)
	s.clearDeferredPaths = sync.OnceValue(s.deferredPaths.RemoveAll)
	s.widenDeniedTargets()
	s.addAncestors(maps.Clone(s.targets))
	s.pendingSlots = semaphore.NewWeighted(maxPendingPathCount)
	s.readerSlots = semaphore.NewWeighted(int64(getWorkerCount()))
	if s.Mode == ModeVerify {
		s.readerSlots = semaphore.NewWeighted(verifyReaderCount)
	}
	s.readers, s.readerContext = errgroup.WithContext(ctx)
	s.readers.Go(func() error { return s.runPasses(s.readerContext) })
	return s.readers.Wait()
}

// widenDeniedTargets extends a round to the subtree of each target that an earlier scan could not read. The notification of its
// new mode or owner is the only one for its entries.
func (s *scanner) widenDeniedTargets() {
	if s.Watcher == nil || !s.IsBackground || s.Mode != ModeIndex {
		return
	}
	for path := range s.targets {
		if path != "" && s.Watcher.IsDenied(path) {
			s.targets[path] |= ScopeSubtree
		}
	}
}

// addAncestors adds the ancestors of targets. One that is no longer a directory takes its subtree with it, since
// the index would otherwise have entries beneath a file or beneath no entry.
func (s *scanner) addAncestors(targets map[string]Scope) {
	isAdded := map[string]bool{}
	for path := range targets {
		for path, _ = dataset.SplitPath(path); !isAdded[path]; path, _ = dataset.SplitPath(path) {
			isAdded[path] = true
			s.targets[path] |= 0
			if path != "" && !s.Filter.IsSubtreeExcluded(path) && s.isDirectoryAbsent(path) {
				s.targets[path] |= ScopeSubtree
			}
		}
	}
}

func (s *scanner) isDirectoryAbsent(path string) bool {
	defer s.FileCalls.BeginCall(path).End()
	directory, err := s.Root.OpenDirectory(path)
	if err == nil {
		directory.Close()
	}
	return dataset.IsAbsent(err)
}

func getWorkerCount() int { return max(minWorkerCount, runtime.GOMAXPROCS(0)) }

func (s *scanner) runPasses(ctx context.Context) error {
	paths := slices.DeleteFunc(slices.Sorted(maps.Keys(s.targets)), s.isBeneathTarget)
	if err := s.runPass(ctx, func(ctx context.Context) error { return s.examineRecords(ctx, paths) }); err != nil {
		return err
	}
	err := s.runPass(ctx, func(ctx context.Context) error {
		for _, path := range paths {
			if s.targets[path]&ScopeSubtree == 0 || s.Filter.IsSubtreeExcluded(path) {
				continue
			}
			if err := s.runTask(func() error { return s.walkDirectory(ctx, path) }); err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil || s.ReportDeferral != nil {
		return err
	}
	return s.runPass(ctx, s.examineDeferredPaths)
}

// mustHash reports whether the file at path is hashed even if its metadata is unchanged.
func (s *scanner) mustHash(path string) bool { return s.Rehashes || s.targets[path]&ScopeContent != 0 }

// isBeneathTarget reports whether the subtree of another target covers path.
func (s *scanner) isBeneathTarget(path string) bool {
	for path != "" {
		if path, _ = dataset.SplitPath(path); s.targets[path]&ScopeSubtree != 0 {
			return true
		}
	}
	return false
}

// runPass calls produce, and waits for it and for the workers that it starts.
func (s *scanner) runPass(ctx context.Context, produce func(context.Context) error) error {
	s.workers, ctx = errgroup.WithContext(ctx)
	s.workers.SetLimit(1 + getWorkerCount())
	s.workers.Go(func() error { return produce(ctx) })
	return s.workers.Wait()
}

// runTask gives task to an idle worker, or else runs it itself, so that no queue can grow.
func (s *scanner) runTask(task func() error) error {
	if s.workers.TryGo(task) {
		return nil
	}
	return task()
}

// knownPath is a path with its record, which is nil if it has none.
type knownPath struct {
	path   string
	record *statcache.Record
}

// examineRecords is the first pass. It covers paths themselves, and the records in their subtrees.
func (s *scanner) examineRecords(ctx context.Context, paths []string) error {
	var chunk []knownPath
	addPath := func(path string, record *statcache.Record) error {
		if chunk = append(chunk, knownPath{path, record}); len(chunk) < chunkPathCount {
			return nil
		}
		fullChunk := chunk
		chunk = make([]knownPath, 0, chunkPathCount)
		s.workers.Go(func() error { return s.examineKnownChunk(ctx, fullChunk) })
		return ctx.Err()
	}
	for _, path := range paths {
		if path != "" || s.targets[path]&ScopeSubtree == 0 {
			record, err := s.snapshot.GetRecord(path)
			if err == nil {
				err = addPath(path, record)
			}
			if err != nil {
				return err
			}
		}
		if s.targets[path]&ScopeSubtree == 0 {
			continue
		}
		for cached, err := range s.snapshot.ListRecords(dataset.JoinPath(path, "")) {
			if err != nil {
				return err
			}
			if err := addPath(cached.Path, &cached.Record); err != nil {
				return err
			}
		}
	}
	return s.examineKnownChunk(ctx, chunk)
}

func (s *scanner) examineKnownChunk(ctx context.Context, chunk []knownPath) error {
	if !s.IsBackground {
		previousPath := ""
		for _, known := range chunk {
			s.refreshAncestors(known.path, previousPath)
			previousPath = known.path
		}
	}
	return s.examineChunk(ctx, chunk)
}

func (s *scanner) examineChunk(ctx context.Context, chunk []knownPath) error {
	waitForTokens(ctx, s.FileLimiter, len(chunk))
	examiner := examiner{scanner: s}
	defer examiner.closeDirectory()
	call := s.FileCalls.BeginCall(".")
	for _, known := range chunk {
		call.BeginNext(known.path)
		if err := examiner.examinePath(known.path, known.record); err != nil {
			call.End()
			return err
		}
	}
	call.End()
	if err := s.startReading(ctx, examiner.pending); err != nil {
		return err
	}
	return examiner.flushResults(ctx)
}

// waitForTokens returns early when ctx ends.
func waitForTokens(ctx context.Context, limiter *rate.Limiter, tokenCount int) {
	for ; limiter != nil && tokenCount > 0; tokenCount -= limiter.Burst() {
		_ = limiter.WaitN(ctx, min(tokenCount, limiter.Burst()))
	}
}

// walkDirectory is the second pass.
func (s *scanner) walkDirectory(ctx context.Context, path string) error {
	s.WorkCount.Add(1)
	if err := ctx.Err(); err != nil || s.reportedDirectories.hasPath(path) || s.reportMissingMount(path) {
		return err
	}
	old, err := s.snapshot.GetRecord(path)
	if err != nil {
		return err
	}
	directory, stat, readErr := s.openDirectory(path)
	isEmpty := true
	if readErr == nil {
		defer directory.Close()
		if err := s.recordMountPoint(path, directory); err != nil {
			return err
		}
		if s.Watcher != nil {
			s.Watcher.AddDirectory(directory, path)
		}
		listing := s.newListing(directory, stat, old)
		s.noteEarlierChange(path, stat, listing, old)
		var pending []dataset.Entry
		readErr = directory.ListEntries(func(entries []dataset.Entry) bool {
			waitForTokens(ctx, s.FileLimiter, 1+len(entries)/namesPerToken)
			isEmpty = isEmpty && !s.hasIndexedEntry(path, entries)
			listing.Digest += sumEntries(entries)
			if pending = append(pending, entries...); len(pending) >= maxSortedEntryCount {
				pending, err = nil, s.distributeEntries(ctx, path, pending)
			}
			return err == nil
		})
		if err == nil {
			err = s.distributeEntries(ctx, path, pending)
		}
		if err == nil && readErr == nil && s.Commit != nil {
			err = s.storeListing(path, listing)
		}
		if err != nil {
			return err
		}
	}
	switch {
	case readErr != nil && path == "":
		return errcode.New(errcode.Other, "list the published directory: %w", readErr)
	case old == nil && errors.Is(readErr, fs.ErrPermission) && strings.HasSuffix("/"+path, "/lost+found"):
		s.Counts.SkippedCount.Add(1)
		s.countOmissions(path, dataset.OmitsLostAndFound)
	case readErr != nil && !dataset.IsAbsent(readErr):
		s.reportDirectory(path, wrapReadError("list directory", readErr))
	case readErr == nil:
		e := examiner{scanner: s}
		e.addDirectory(path, directory, stat, isEmpty, old)
		return e.flushResults(ctx)
	default:
		s.noteAbsence(path, readErr)
	}
	return nil
}

// openDirectory returns an open directory unless it fails.
func (s *scanner) openDirectory(path string) (*dataset.Directory, dataset.Stat, error) {
	defer s.FileCalls.BeginCall(path).End()
	directory, err := s.Root.OpenDirectory(path)
	if err != nil {
		return nil, dataset.Stat{}, err
	}
	stat, err := s.getStat(directory, "")
	if err != nil {
		directory.Close()
	}
	return directory, stat, err
}

// distributeEntries sorts entries, so that each worker looks up neighbouring records.
func (s *scanner) distributeEntries(ctx context.Context, directory string, entries []dataset.Entry) error {
	slices.SortFunc(entries, func(a, b dataset.Entry) int { return strings.Compare(a.Name, b.Name) })
	for len(entries) > chunkEntryCount {
		chunk := entries[:chunkEntryCount]
		if err := s.runTask(func() error { return s.visitEntries(ctx, directory, chunk) }); err != nil {
			return err
		}
		entries = entries[chunkEntryCount:]
	}
	return s.visitEntries(ctx, directory, entries)
}

func (s *scanner) visitEntries(ctx context.Context, directory string, entries []dataset.Entry) error {
	s.WorkCount.Add(1)
	paths := make([]string, 0, len(entries))
	for _, entry := range entries {
		path, isDirectory := dataset.JoinPath(directory, entry.Name), entry.Type == pb.EntryType_ENTRY_TYPE_DIRECTORY
		switch {
		case entry.Type == dataset.TypeSpecial || s.Filter.IsExcluded(path, isDirectory):
			s.Counts.SkippedCount.Add(1)
			if s.ReportSkipped != nil {
				s.ReportSkipped(path, entry.Type)
			}
			if isDirectory && dataset.IsSnapshotDirectory(entry.Name) {
				s.countOmissions(path, dataset.OmitsSnapshotDirectory)
			}
		case len(path) > names.MaxPathSize:
			s.ReportFailure(path, errcode.New(errcode.Other, "the path has %d bytes; the maximum is %d", len(path), names.MaxPathSize))
		case isDirectory:
			if err := s.runTask(func() error { return s.walkDirectory(ctx, path) }); err != nil {
				return err
			}
		default:
			paths = append(paths, path)
		}
	}
	if len(paths) == 0 {
		return ctx.Err()
	}
	return s.examineUnknownPaths(ctx, paths)
}

// examineUnknownPaths examines those of the sorted paths that the first pass did not.
func (s *scanner) examineUnknownPaths(ctx context.Context, paths []string) error {
	if s.hasRecords {
		var err error
		if paths, err = s.snapshot.RemoveKnownPaths(paths); err != nil {
			return err
		}
	}
	for chunk := range slices.Chunk(paths, chunkPathCount) {
		newPaths := make([]knownPath, len(chunk))
		for i, path := range chunk {
			newPaths[i].path = path
		}
		if err := s.runTask(func() error { return s.examineChunk(ctx, newPaths) }); err != nil {
			return err
		}
	}
	return ctx.Err()
}

// hasIndexedEntry reports whether entries keep their directory from being indexed as empty.
func (s *scanner) hasIndexedEntry(directory string, entries []dataset.Entry) bool {
	return slices.ContainsFunc(entries, func(entry dataset.Entry) bool {
		return entry.Type != dataset.TypeSpecial &&
			!s.Filter.IsExcluded(dataset.JoinPath(directory, entry.Name), entry.Type == pb.EntryType_ENTRY_TYPE_DIRECTORY)
	})
}

// reportDirectory reports a failure once per directory, which the second pass then skips.
func (s *scanner) reportDirectory(path string, err error) {
	if s.reportedDirectories.addPath(path) {
		if s.Watcher != nil && errors.Is(err, fs.ErrPermission) {
			s.Watcher.MarkDenied(path)
		}
		s.ReportFailure(path, err)
	}
}

func wrapReadError(operation string, err error) error {
	return errcode.New(errcode.Other, "%s: %w; the index keeps its previous state", operation, err)
}
