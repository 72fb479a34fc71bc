package scan

import (
	"context"
	"errors"
	"io/fs"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/format/content"
	"github.com/fedstore/fedstore/internal/server/agent/dataset"
	"github.com/fedstore/fedstore/internal/server/agent/statcache"
)

// maxExampleCount is the number of paths that are named for a frequent kind of omission.
const maxExampleCount = 3

var (
	errExcluded = errors.New("the directory is excluded")
	errWithheld = errors.New("the directory has been reported")
)

// examiner compares paths with their records on one goroutine. Consecutive paths usually share a
// directory, which it keeps open.
type examiner struct {
	*scanner

	// Exactly one of directory and directoryErr is set after enterDirectory.
	directoryPath string
	directory     *dataset.Directory
	directoryErr  error

	// pending holds the paths that must be read.
	pending []pendingPath
	// unwrittenChunk is set by readChunk, until writeBackOpenFiles has been called for it.
	unwrittenChunk []pendingPath
	// deferred holds the paths that are read after all others, and deferredRenames those of them that are new paths of a file.
	deferred, deferredRenames []string
	// changes go to the index; refreshes only to the cache.
	changes, refreshes                  []statcache.Change
	fileCount, totalBytes, changedCount uint64
}

// isOnSMB1 is a variable for the tests, which cannot mount that protocol.
var isOnSMB1 = (*dataset.Directory).IsSMB1

var errUnlinkedOnSMB1 = errcode.New(errcode.Conflict, "SMB1 gives such a name to a file that is deleted or replaced while it "+
	"is open, which may be an excluded one: close that file, or rename or exclude this one")

// examinePath handles path, whose record is old or nil, or adds it to e.pending or e.deferred. It
// returns only errors of the cache.
func (e *examiner) examinePath(path string, old *statcache.Record) error {
	// A path that is excluded whatever its type needs no stat, which could fail or hang.
	if e.Filter.IsExcluded(path, false) && e.Filter.IsExcluded(path, true) {
		e.addResult(path, old, nil)
		return nil
	}
	directoryPath, name := dataset.SplitPath(path)
	var stat dataset.Stat
	err := e.enterDirectory(directoryPath)
	if err == nil {
		if e.ReportWriter != nil && !e.Filter.IsExcluded(path, false) {
			e.reportWriter(path, name)
		}
		if stat, err = e.getStat(e.directory, name); err == nil {
			e.writeBackIfDue(name, stat)
		}
	}
	isDirectory := stat.Type == pb.EntryType_ENTRY_TYPE_DIRECTORY
	switch {
	case err != nil && (old == nil || old.Type.IsDirectory()) && e.Filter.IsExcluded(path, true),
		err != nil && (old == nil || !old.Type.IsDirectory()) && e.Filter.IsExcluded(path, false):
		e.addResult(path, old, nil)
	case err != nil:
		e.handleStatError(path, old, err)
	case stat.Type == dataset.TypeSpecial || e.Filter.IsExcluded(path, isDirectory):
		e.addResult(path, old, nil)
	case isDirectory:
		return e.examineDirectory(path, stat, old)
	case stat.Type == pb.EntryType_ENTRY_TYPE_FILE && names.MayBeUnlinkedOnSMB1(name) && isOnSMB1(e.directory):
		e.reportDirectory(path, errUnlinkedOnSMB1)
		e.addResult(path, old, old)
	case old != nil && old.Type.IsDirectory() && e.withholdDeletion(path, old):
	case e.shouldCapture(path, stat), e.mayHideWrites(stat) && (e.Mode != ModeCount || isReadForCount(stat, old)):
		e.pending = append(e.pending, pendingPath{knownPath: knownPath{path, old}, stat: stat})
	case e.isUnchanged(path, old, stat) && old.IsInspected:
		e.addResult(path, old, old)
		e.countOmissions(path, old.CompleteStat(stat).Omissions)
	default:
		return e.examineChangedPath(path, old, stat)
	}
	return nil
}

// mayHideWrites selects the files of the entered directory that every command hashes, because their file system
// can show the same stat after a write.
func (e *examiner) mayHideWrites(stat dataset.Stat) bool {
	if e.IsBackground || e.Mode == ModeDetect || stat.Size == 0 {
		return false
	}
	support := e.getCtimeSupport(e.directory, stat)
	// A server that has no ctime reports the mtime or a constant, so one later ctime shows that it has.
	if support == dataset.CtimeUnknown && stat.CtimeNanos > stat.MtimeNanos {
		support = dataset.CtimeReliable
		e.ctimeSupports.Store(stat.Device, support)
	}
	return support != dataset.CtimeReliable
}

// getCtimeSupport classifies the device of stat, which describes directory or one of its files.
func (s *scanner) getCtimeSupport(directory *dataset.Directory, stat dataset.Stat) dataset.CtimeSupport {
	support, isKnown := s.ctimeSupports.Load(stat.Device)
	if !isKnown {
		support, _ = s.ctimeSupports.LoadOrStore(stat.Device, directory.GetCtimeSupport())
	}
	return support.(dataset.CtimeSupport)
}

// examineChangedPath handles a file or link that old does not prove unchanged.
func (e *examiner) examineChangedPath(path string, old *statcache.Record, stat dataset.Stat) error {
	entry, err := e.findInode(path, stat)
	if err != nil {
		return err
	}
	isHashKnown := e.canReuseHash(path, stat, entry)
	switch {
	case isHashKnown && e.Mode != ModeDetect:
		return e.reuseHash(path, old, stat, entry)
	case !isHashKnown && e.postponeLargeFile(path, stat):
	case !isHashKnown && e.canDefer(path, old, stat, entry):
		e.deferred = append(e.deferred, path)
		if e.ReportDeferredRenames != nil && e.isRenamed(path, stat, entry) {
			e.deferredRenames = append(e.deferredRenames, path)
		}
	case e.Mode == ModeDetect || e.Mode == ModeCount && !isReadForCount(stat, old):
		e.addResult(path, old, &statcache.Record{Stat: stat})
		e.countOmissions(path, stat.Omissions)
	default:
		e.pending = append(e.pending, pendingPath{knownPath: knownPath{path, old}, stat: stat})
	}
	return nil
}

// needsOnlyInspection selects the records of earlier releases that keep their hash. 35c7da3 compared a ctime of
// whole seconds with the agent's clock, so such a hash may be stale.
func (s *scanner) needsOnlyInspection(path string, old *statcache.Record, stat dataset.Stat) bool {
	return s.isUnchanged(path, old, stat) && (old.IsPartlyInspected || getTick(stat) == fineTick)
}

func (s *scanner) isUnchanged(path string, old *statcache.Record, stat dataset.Stat) bool {
	return old != nil && old.IsCurrent(stat) && !s.mustHash(path)
}

// isReadForCount selects the files that only their content shows to be changed, and the links and small
// private files, which may leave the collection or be credentials.
func isReadForCount(stat dataset.Stat, old *statcache.Record) bool {
	return old != nil && old.HasSameMetadata(old.CompleteStat(stat)) || stat.Type == pb.EntryType_ENTRY_TYPE_SYMLINK ||
		stat.Mode&0o077 == 0 && stat.Size <= content.BlockSize
}

// getStat bypasses attribute caches unless the scan is in the background.
func (s *scanner) getStat(directory *dataset.Directory, name string) (dataset.Stat, error) {
	if s.IsBackground {
		return directory.GetStat(name)
	}
	return directory.GetFreshStat(name)
}

// countOmissions counts and reports what the index lacks of path.
func (s *scanner) countOmissions(path string, omissions dataset.Omissions) {
	for i := range omissions.ListIndexes() {
		kind, count := dataset.OmissionKinds[i], s.Counts.OmissionCounts[i].Add(1)
		if s.ReportOmission != nil && (kind.NamesEveryPath || s.NamesEveryOmission || count <= maxExampleCount) {
			s.ReportOmission(path, kind)
		}
	}
}

func (e *examiner) enterDirectory(path string) error {
	if path == e.directoryPath && (e.directory != nil || e.directoryErr != nil) {
		return e.directoryErr
	}
	e.closeDirectory()
	e.directoryPath = path
	if e.Filter.IsSubtreeExcluded(path) {
		e.directoryErr = errExcluded
	} else if e.reportMissingMount(path) {
		e.directoryErr = errWithheld
	} else {
		e.directory, e.directoryErr = e.Root.OpenDirectory(path)
	}
	return e.directoryErr
}

func (e *examiner) closeDirectory() {
	if e.directory != nil {
		e.directory.Close()
	}
	e.directory, e.directoryErr = nil, nil
}

func (e *examiner) handleStatError(path string, old *statcache.Record, err error) {
	record := old
	switch {
	case errors.Is(err, errExcluded):
		record = nil
	case errors.Is(err, errWithheld):
	case dataset.IsAbsent(err) && old == nil:
		e.noteAbsence(path, err)
	case dataset.IsAbsent(err):
		e.noteAbsence(path, err)
		// The mount is checked again, because it may have gone since the directory was entered.
		if !e.reportMissingMount(path) && !e.withholdDeletion(path, old) && (old.IsExamined() || !e.reportEmptyAncestor(path)) {
			record = nil
		}
	case e.directoryErr != nil || errors.Is(err, fs.ErrPermission) && !isSearchable(e.directory):
		e.reportDirectory(e.directoryPath, wrapReadError("search directory", err))
	default:
		// The second pass would report a directory again.
		e.reportDirectory(path, wrapReadError("read metadata", err))
	}
	e.addResult(path, old, record)
}

func isSearchable(directory *dataset.Directory) bool {
	_, err := directory.GetStat(".")
	return err == nil
}

// addResult notes that the record of path goes from old to record, either of which may be nil.
func (e *examiner) addResult(path string, old, record *statcache.Record) {
	if isCounted(record) {
		e.fileCount++
		e.totalBytes += record.Size
		if record.Type == pb.EntryType_ENTRY_TYPE_SYMLINK {
			e.Counts.LinkCount.Add(1)
		}
	}
	if e.isRound && isCounted(old) { // The totals wrap around, and their sums with Counts do not.
		e.fileCount--
		e.totalBytes -= old.Size
	}
	if old == record {
		return
	}
	change := statcache.Change{Path: path, Record: record, Old: old}
	if record != nil {
		change.Device = e.getDeviceID(record.Stat)
	}
	// ModeDetect and ModeVerify run beside the writer of the records.
	if old != nil && record != nil && old.IsSameVersion(record) && e.Mode != ModeDetect && e.Mode != ModeVerify {
		e.refreshes = append(e.refreshes, change)
		return
	}
	e.changes = append(e.changes, change)
	if isCounted(old) || isCounted(record) {
		e.changedCount++
	}
}

func isCounted(record *statcache.Record) bool {
	return record != nil && !record.Type.IsDirectory()
}

func (e *examiner) flushResults(ctx context.Context) error {
	return e.Tasks.runEffect(func() error { return e.storeResults(ctx) })
}

func (e *examiner) storeResults(ctx context.Context) error {
	e.WorkCount.Add(1)
	e.Counts.FileCount.Add(e.fileCount)
	e.Counts.TotalBytes.Add(e.totalBytes)
	e.Counts.ChangedCount.Add(e.changedCount)
	changes, refreshes := e.changes, e.refreshes
	e.fileCount, e.totalBytes, e.changedCount, e.changes, e.refreshes = 0, 0, 0, nil, nil
	if e.Mode == ModeCount {
		return nil
	}
	if err := e.addDeferredPaths(e.deferred, e.deferredRenames); err != nil {
		return err
	}
	e.deferred, e.deferredRenames = nil, nil
	if len(refreshes) > 0 {
		if err := e.Cache.ApplyChanges(refreshes, nil); err != nil {
			return err
		}
	}
	if len(changes) == 0 {
		return nil
	}
	if e.Mode == ModeVerify {
		if err := e.Cache.StoreInodes(changes); err != nil {
			return err
		}
	}
	return e.Submit(ctx, changes)
}
