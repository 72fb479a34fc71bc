package client

import (
	"context"
	"io"
	"math"
	"time"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/timing"
	"github.com/fedstore/fedstore/internal/fetch"
)

// progressInterval is the period of FetchOptions.ReportProgress.
const progressInterval = 100 * time.Millisecond

// Source restricts where content is read.
type Source string

// SourceAuto, the default, prefers the origin and reads the rest from the durable copy.
const (
	SourceAuto    Source = "auto"
	SourceOrigin  Source = "origin"
	SourceDurable Source = "durable"
)

func (s Source) parseSource() (fetch.Source, error) {
	switch s {
	case "", SourceAuto:
		return fetch.SourceAuto, nil
	case SourceOrigin:
		return fetch.SourceOrigin, nil
	case SourceDurable:
		return fetch.SourceDurable, nil
	default:
		return 0, errcode.New(errcode.Invalid, "source %q is not %q, %q or %q", s, SourceAuto, SourceOrigin, SourceDurable)
	}
}

// FetchOptions configure Fetch.
type FetchOptions struct {
	Source Source
	// At, if set, selects the last snapshot of a collection that was committed by that time. SnapshotID,
	// if set, selects one by its ID.
	At         time.Time
	SnapshotID uint64
	// Paths, unless it is empty, selects files and subtrees of the target by their full paths in its name.
	// Each one that is absent fails.
	Paths []string
	// MatchesPath, if set, selects files and symbolic links by their full paths. It must select at least one.
	MatchesPath func(path string) bool
	// Overwrite replaces existing entries that differ, and corrects modes and modification times. It never
	// replaces a directory that holds files.
	Overwrite bool
	// Mirror keeps the output directory equal to the target: it also replaces and deletes the unmodified entries that
	// earlier calls with it wrote, and transfers only what changed. It excludes Paths and MatchesPath.
	Mirror bool
	// PreserveModes ignores the umask, which otherwise applies to the entries of a project.
	PreserveModes bool
	// ReportRecheck, if set, is called when an update overtakes the fetch of a project, or stale partial
	// files have been removed from a full disk. Every entry is then checked again, and the earlier failures and leftovers are void.
	ReportRecheck func(error)
	// ReportLeftover, if set, is called, concurrently, for each entry in a fetched directory of a project
	// that the version lacks and that this call did not write. A mirror calls it only for its own entries that the
	// source has dropped, but that the reader has changed.
	ReportLeftover func(path string)
	// ReportProgress, if set, is called periodically with the totals so far.
	ReportProgress func(FetchResult)
	// ReportFailure, if set, is called for each entry that fails.
	ReportFailure func(FileFailure)
	// ReportFallback, if set, is called once, when an origin fails and durable copies replace it. The
	// call may be concurrent with the other callbacks.
	ReportFallback func(error)
	// ReportWarning, if set, is called for each entry of a snapshot whose copy has been released, and for the
	// first that was saved without a snapshot, and the first whose mode or mtime cannot be set.
	ReportWarning func(FileFailure)
}

// FetchResult counts files and symbolic links; directories are counted only when they fail.
type FetchResult struct {
	// FileCount and TotalBytes cover the files that are now correct, including the SkippedCount
	// that already were.
	FileCount, TotalBytes     uint64
	SkippedCount, FailedCount uint64
	// DeletedCount is 0 without FetchOptions.Mirror.
	DeletedCount uint64
	// The verified bytes by where they came from. PresentBytes were already in the output directory,
	// and DuplicateBytes were copied from another file of the fetch.
	OriginBytes, DurableBytes, PresentBytes, DuplicateBytes uint64
	// The planned totals grow while the listing arrives.
	PlannedFileCount, PlannedBytes uint64
}

func toFetchResult(counters *fetch.Counters) FetchResult {
	return FetchResult{
		FileCount: counters.FileCount.Load(), TotalBytes: counters.TotalBytes.Load(),
		SkippedCount: counters.SkippedCount.Load(), FailedCount: counters.FailedCount.Load(),
		DeletedCount: counters.DeletedCount.Load(),
		OriginBytes:  counters.OriginBytes.Load(), DurableBytes: counters.DurableBytes.Load(),
		PresentBytes: counters.PresentBytes.Load(), DuplicateBytes: counters.DuplicateBytes.Load(),
		PlannedFileCount: counters.PlannedFileCount.Load(), PlannedBytes: counters.PlannedBytes.Load(),
	}
}

// Fetch writes each entry of target to outputDirectory, under its full path in target.Name, with its
// mode and modification time. A file appears under that name only when complete and verified, and
// nothing is written through a symbolic link. Fetch skips correct files and resumes partial ones.
// Without an error, all entries are on the disk and of one project version. A project that changes
// four times during the call gives KindCorrupt.
//
// If some entries fail, the others are completed. The error then has the kind that the failures
// share, or KindOther. The result is valid even with an error.
func (c *Client) Fetch(ctx context.Context, target Target, outputDirectory string, options FetchOptions) (FetchResult, error) {
	return c.runFetch(ctx, target, outputDirectory, options, c.engine.FetchDirectory)
}

// MirrorChange is a file or symbolic link that a mirror would write or delete.
type MirrorChange struct {
	Path    string
	Deleted bool
	// TransferBytes omits the blocks and files that the output directory has already.
	TransferBytes uint64
}

// PlanMirror passes what Fetch with FetchOptions.Mirror would change to visit, and returns the counts that it would. It
// writes nothing and transfers no content.
func (c *Client) PlanMirror(
	ctx context.Context, target Target, outputDirectory string, options FetchOptions, visit func(MirrorChange) error,
) (FetchResult, error) {
	options.Mirror = true
	return c.runFetch(ctx, target, outputDirectory, options, func(ctx context.Context, request fetch.DirectoryRequest) error {
		return c.engine.PlanMirror(ctx, request, func(change fetch.MirrorChange) error {
			return visit(MirrorChange{string(change.Path), change.IsDeleted, change.TransferBytes})
		})
	})
}

func (c *Client) runFetch(
	ctx context.Context, target Target, outputDirectory string, options FetchOptions,
	run func(context.Context, fetch.DirectoryRequest) error,
) (FetchResult, error) {
	if options.Mirror && (len(options.Paths) > 0 || options.MatchesPath != nil) {
		return FetchResult{}, errcode.New(errcode.Invalid, "a mirror has a whole subtree, and takes no list or pattern of files")
	}
	source, err := options.Source.parseSource()
	if err == nil {
		err = c.checkReadTarget(ctx, target)
	}
	if err == nil && outputDirectory == "" {
		err = errcode.New(errcode.Invalid, "the output directory is empty")
	}
	if err != nil {
		return FetchResult{}, err
	}
	subset, err := options.getSubset(target)
	if err != nil {
		return FetchResult{}, err
	}
	counters, failures := &fetch.Counters{}, &failureSummary{report: options.ReportFailure}
	if options.ReportProgress != nil {
		defer timing.RepeatInBackground(progressInterval, func() { options.ReportProgress(toFetchResult(counters)) })()
	}
	err = run(ctx, fetch.DirectoryRequest{
		Query:  newFetchQuery(target, options.At, options.SnapshotID),
		Source: source, OutputDirectory: outputDirectory, Overwrite: options.Overwrite, Counters: counters,
		ReportFailure: failures.addFailure, ReportFallback: options.ReportFallback,
		ReportWarning: func(path []byte, err error) {
			if options.ReportWarning != nil {
				options.ReportWarning(FileFailure{Path: string(path), Err: err})
			}
		},
		Mirror: options.Mirror, Subset: subset, PreserveModes: options.PreserveModes,
		ReportRecheck: func(cause error) {
			failures.count = 0
			if options.ReportRecheck != nil {
				options.ReportRecheck(cause)
			}
		},
		ReportLeftover: func(path []byte) {
			if options.ReportLeftover != nil {
				options.ReportLeftover(string(path))
			}
		},
	})
	return toFetchResult(counters), failures.getError(err)
}

func (o *FetchOptions) getSubset(target Target) (subset fetch.Subset, err error) {
	subset.MatchesPath = o.MatchesPath
	paths := make([][]byte, len(o.Paths))
	for i, path := range o.Paths {
		if paths[i], err = names.CleanPath(path); err != nil {
			return subset, err
		}
	}
	if len(paths) > 0 {
		subset.Selection, err = names.NewSelection([]byte(target.Path), paths)
	}
	return subset, err
}

// PlanFetch passes the files and symbolic links that Fetch would select to visit, and counts them in
// FileCount and TotalBytes. It reads no content and no output directory.
func (c *Client) PlanFetch(
	ctx context.Context, target Target, options FetchOptions, visit func(Entry) error,
) (result FetchResult, _ error) {
	subset, err := options.getSubset(target)
	if err != nil {
		return result, err
	}
	filter, failures := subset.NewFilter(), &failureSummary{report: options.ReportFailure}
	listOptions := ListOptions{Recursive: true, Linearizable: true, At: options.At, SnapshotID: options.SnapshotID}
	for entry, err := range c.List(ctx, target, listOptions) {
		isDirectory := entry.Type == TypeDirectory
		listed := fetch.ListedPath{
			Path: []byte(entry.Path), IsDirectory: isDirectory, IsMissing: entry.Missing,
			HasAttributes: entry.Mode != 0 || toNanos(entry.ModificationTime) != 0,
		}
		if err == nil && filter.SelectPath(listed) && (!isDirectory || entry.Missing || entry.isCopyDeleted) {
			if entry.Missing || entry.Withdrawn || entry.isCopyDeleted {
				failures.addFailure([]byte(entry.Path),
					errcode.New(errcode.NotFound, "its content is missing, deleted or withdrawn"))
				continue
			}
			result.FileCount, result.TotalBytes = result.FileCount+1, result.TotalBytes+entry.Size
			err = visit(entry)
		}
		if err != nil {
			return result, err
		}
	}
	err = filter.EndListing(failures.addFailure)
	result.FailedCount = failures.count
	return result, failures.getError(err)
}

// File is one version of a file. Every read of it returns that version or an error, whatever has
// changed since, and is authorized anew. It holds no resources, and is safe for concurrent use.
type File struct {
	Entry
	engine  *fetch.Engine
	version *fetch.Version
	source  fetch.Source
}

// OpenOptions configure OpenFile.
type OpenOptions struct {
	Source Source
	// At and SnapshotID select a snapshot, as for Fetch.
	At         time.Time
	SnapshotID uint64
	// ReportReplaced, if set, permits a version with Entry.Replaced, and receives a warning for it. Otherwise that gives KindDenied.
	ReportReplaced func(FileFailure)
}

// OpenFile resolves target to its current version, or in a project to the pinned one. It returns
// KindInvalid for a directory or a symbolic link.
func (c *Client) OpenFile(ctx context.Context, target Target, options OpenOptions) (*File, error) {
	source, err := options.Source.parseSource()
	if err == nil {
		err = c.checkReadTarget(ctx, target)
	}
	if err != nil {
		return nil, err
	}
	query := newFetchQuery(target, options.At, options.SnapshotID)
	if source != fetch.SourceDurable {
		c.engine.Preconnect(ctx, query)
	}
	version, err := c.engine.Resolve(ctx, query)
	if err != nil {
		return nil, err
	}
	if err := fetch.CheckStable(version.Entry, source); err != nil {
		return nil, err
	}
	if version.Entry.IsReplaced {
		if options.ReportReplaced == nil {
			return nil, NewReplacedError(target.Path)
		}
		options.ReportReplaced(FileFailure{Path: target.Path, Err: fetch.ErrReplacedEntry})
	}
	return &File{Entry: toEntry(version.Entry), engine: c.engine, version: version, source: source}, nil
}

// NewReplacedError refuses the entry at path, which has Entry.Replaced, to a reader that would take it for the current version.
func NewReplacedError(path string) error {
	return errcode.New(errcode.Denied, "%q is archived, but its original was overwritten before its deletion, and a restore "+
		"would share the earlier content again; read it with 'fedstore cat' or 'fedstore fetch'", path)
}

// ToEnd is the length of a range that extends to the end of the file.
const ToEnd = math.MaxUint64

// WriteRange writes at most length bytes from offset to output, and returns their number. Only
// verified bytes are written: after an error, they are a prefix of the range. An offset greater than
// the file's size is an error.
func (f *File) WriteRange(ctx context.Context, output io.Writer, offset, length uint64) (uint64, error) {
	return f.engine.ReadRange(ctx, f.version, f.source, offset, length, output)
}

// WriteOpenRange is WriteRange for an output that may need only the start of the range, and then fails or ends ctx. It
// reads ahead in proportion to what output has taken, so a long range takes a few more round trips.
func (f *File) WriteOpenRange(ctx context.Context, output io.Writer, offset, length uint64) (uint64, error) {
	return f.engine.ReadOpenRange(ctx, f.version, f.source, offset, length, output)
}

func newFetchQuery(target Target, at time.Time, snapshotID uint64) *pb.ResolveFetchRequest {
	return &pb.ResolveFetchRequest{
		Name: target.getTaggedName(), Path: []byte(target.Path), AtNs: toNanos(at), SnapshotId: toSnapshotID(snapshotID),
	}
}
