package client

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"io/fs"
	"iter"
	"strings"
	"time"

	"github.com/fedstore/fedstore/internal/base/copystate"
	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/fetch"
)

// EntryType is the kind of an entry.
type EntryType string

// The kinds of entries. The content of a symbolic link is its target.
const (
	TypeFile      EntryType = "file"
	TypeDirectory EntryType = "directory"
	TypeSymlink   EntryType = "symlink"
)

// Entry is one version of a file, or a directory.
type Entry struct {
	Path string
	Type EntryType
	Size uint64
	// Hash is the BLAKE3 hash of the content in hexadecimal, and empty for a directory.
	Hash string
	// HasEntries is set for a directory that is not empty.
	HasEntries bool
	// Mode and ModificationTime of a directory that has entries are zero if they were not indexed.
	Mode             fs.FileMode
	ModificationTime time.Time
	// VersionDelay, added to ModificationTime, gives a later second than that of any content which the file has replaced.
	// It is zero if the mtimes of the path have only advanced.
	VersionDelay time.Duration
	// Durable is set if this version has a saved durable copy: one that is not lost, released, unverified or unstable.
	Durable bool
	// Archived is set if an archive holds that copy, and ArchiveOnly if the collection has the version only for that reason.
	Archived, ArchiveOnly bool
	// Replaced is set, with ArchiveOnly, if the original was overwritten before its deletion, perhaps to redact it.
	Replaced bool
	// Totals is set, with ListOptions.Totals, for a directory that has entries. See SetTotals.
	Totals *Totals
	// CopyLost is set instead if its copy is damaged beyond repair. Protect saves the original again.
	CopyLost bool
	// CopyOffline is set while too many sites or stores are down to read its copy.
	CopyOffline bool
	// Missing is set in a snapshot that could not save the entry.
	Missing bool
	// Unstable is set if the file kept changing while this version was saved, so that it may mix several.
	Unstable bool
	// Unverified is set if its copy is kept, but the protect that saved it has not finished.
	Unverified bool
	// Superseded is set if the origin no longer has this version.
	Superseded bool
	// Withdrawn is set for an item that stays in the list of a frozen project or a tag, but cannot be read.
	Withdrawn bool
	// These describe the durable copy, and are zero where they do not apply.
	Region                                string
	ProtectTime, RetainUntil, DeleteAfter time.Time

	// isCopyKept is set if something refers to a copy that is not lost, whether or not that is Durable.
	isCopyKept bool
	// isCopyDeleted is set in a snapshot whose copy of the entry was released, and has been deleted.
	isCopyDeleted bool
	// isWithheld is set if Withdrawn lasts only until the owner of its collection confirms the entry.
	isWithheld bool
	// linkTarget is set with ListOptions.includesLinkTargets, if the index has it.
	linkTarget *pb.LinkTarget
}

func toEntry(entry *pb.Entry) Entry {
	file, state := entry.GetFile(), copystate.ClassifyEntry(entry)
	converted := Entry{
		Path: string(entry.GetPath()), Type: TypeFile, Size: file.GetSize(), Hash: hex.EncodeToString(file.GetHash()),
		Mode: fs.FileMode(file.GetMode()) & fs.ModePerm, Durable: state == copystate.Saved, Superseded: entry.GetSuperseded(),
		CopyLost: entry.GetIsCopyLost(), Missing: errcode.Code(entry.GetFailure().GetCode()) == errcode.Corrupt && !entry.GetIsUnstable(),
		Unstable: entry.GetIsUnstable() && state != copystate.Absent, Unverified: state == copystate.Unverified, isCopyKept: entry.GetDurable() && !entry.GetIsCopyLost(),
		Withdrawn: entry.GetIsWithdrawn(), isCopyDeleted: errcode.Code(entry.GetFailure().GetCode()) == errcode.NotFound,
		Archived: entry.GetIsArchived(), ArchiveOnly: entry.GetIsArchiveOnly(), Replaced: entry.GetIsReplaced(),
		CopyOffline: entry.GetIsCopyOffline(), Region: entry.GetRegion(), ProtectTime: fromNanos(entry.GetProtectedNs()),
		RetainUntil: fromNanos(entry.GetRetainUntilNs()), DeleteAfter: fromNanos(entry.GetDeleteAfterNs()), isWithheld: entry.GetIsWithheld(),
	}
	if len(file.GetHash()) > 0 || file.GetMtimeNs() != 0 {
		converted.ModificationTime = time.Unix(0, file.GetMtimeNs())
		converted.VersionDelay = time.Duration(entry.GetVersionDelaySeconds()) * time.Second
	}
	switch file.GetType() {
	case pb.EntryType_ENTRY_TYPE_DIRECTORY:
		converted.Type, converted.Hash, converted.HasEntries = TypeDirectory, "", len(file.GetHash()) == 0
	case pb.EntryType_ENTRY_TYPE_SYMLINK:
		converted.Type, converted.linkTarget = TypeSymlink, entry.GetLinkTarget()
	}
	return converted
}

// Stat looks up one entry at the nearest replica. The second result is an upper bound of how far
// that replica lags.
func (c *Client) Stat(ctx context.Context, target Target) (Entry, time.Duration, error) {
	if err := c.checkReadTarget(ctx, target); err != nil {
		return Entry{}, 0, err
	}
	reply, err := lookUp(ctx, c, func(ctx context.Context, consistency *pb.Consistency) (*pb.StatResponse, error) {
		return c.lookups.Stat(ctx, &pb.StatRequest{Name: target.getTaggedName(), Path: []byte(target.Path), Consistency: consistency})
	})
	if err != nil {
		return Entry{}, 0, err
	}
	return toEntry(reply.GetEntry()), time.Duration(reply.GetStalenessNs()), nil
}

// ProjectVersion identifies the items of a project. It is zero for a collection.
type ProjectVersion struct{ ProjectID, ItemVersion uint64 }

// ListOptions select the entries of a listing.
type ListOptions struct {
	// Version, if set, keeps several calls at one version of a project. A zero value receives the version
	// before the first entry, and any other fails with KindCorrupt unless the project still has it.
	Version *ProjectVersion
	// Recursive lists the whole subtree, in which only empty directories are entries.
	Recursive bool
	// Versions adds the durable copies of changed and deleted files.
	Versions bool
	// Totals counts the files beneath each directory of a listing that is not recursive.
	Totals    bool
	Prefilter Prefilter
	// StartAfter omits the entries up to and including this path.
	StartAfter string
	// SkipFileCount omits the entries up to and including this many regular files, without transferring them. It is for a
	// recursive listing of a project, and needs federation version 4.
	SkipFileCount uint64
	// KeyOrder orders the entries, and applies StartAfter, by Entry.GetKey, as S3 does.
	KeyOrder bool
	// Linearizable makes the listing reflect every change that was committed before the call.
	Linearizable bool
	// RequiresScannedIndex is for a caller that deletes what the listing lacks. The call then fails with KindUnavailable
	// until the collection's first scan, or the first after a restore, has ended.
	RequiresScannedIndex bool
	// OmitsFilelessDirectories omits the directories with HasEntries that have no regular file beneath them. It is ignored
	// with Versions or a snapshot, and by a core of 359f116d.
	OmitsFilelessDirectories bool
	// At and SnapshotID select a snapshot, as for Fetch.
	At         time.Time
	SnapshotID uint64

	// pin, if set, is shared by the calls that make one listing.
	pin *fetch.VersionPin
	// requiredRegion, if set, makes regionCheck receive the regions of each page before its entries, and the first failure.
	requiredRegion string
	regionCheck    *pb.RegionCheck

	includesLinkTargets bool
}

var errStopped = errors.New("the caller stopped the iteration")

// List yields the entries of target in byte order of their paths, in bounded memory. An error is
// the last value. It has KindCorrupt if a project changes, or the metadata is restored, before the last entry has been
// read. The current files of an unpublished collection give KindNotFound.
func (c *Client) List(ctx context.Context, target Target, options ListOptions) iter.Seq2[Entry, error] {
	if options.Recursive || options.KeyOrder {
		return c.listInKeyOrder(ctx, target, options)
	}
	return func(yield func(Entry, error) bool) {
		version, pin := cmp.Or(options.Version, &ProjectVersion{}), &fetch.VersionPin{}
		sorter := &pathSorter{resolvedPath: strings.TrimSuffix(options.StartAfter, "/")}
		sorter.listKeys = func(startAfter string) iter.Seq2[Entry, error] {
			keyOptions := options
			keyOptions.StartAfter, keyOptions.Version, keyOptions.pin = startAfter, version, pin
			return c.listInKeyOrder(ctx, target, keyOptions)
		}
		sorter.yieldEntries(yield)
	}
}

func (c *Client) listInKeyOrder(ctx context.Context, target Target, options ListOptions) iter.Seq2[Entry, error] {
	return func(yield func(Entry, error) bool) {
		startAfter, skipFileCount, consistency := []byte(options.StartAfter), options.SkipFileCount, c.positions.getConsistency()
		isSnapshot := !options.At.IsZero() || options.SnapshotID != 0
		consistency.Linearizable = options.Linearizable || isSnapshot
		pin := cmp.Or(options.pin, &fetch.VersionPin{})
		version := cmp.Or(options.Version, &ProjectVersion{})
		if version.ProjectID != 0 {
			pin.Version = &pb.ListingVersion{ProjectId: version.ProjectID, ItemVersion: version.ItemVersion}
		}
		open := func(ctx context.Context) (pb.Catalog_ListClient, error) {
			return c.catalog.List(ctx, &pb.ListRequest{
				Name: target.getTaggedName(), Path: []byte(target.Path), Consistency: consistency, Version: pin.Version,
				Recursive: options.Recursive, IncludeVersions: options.Versions, StartAfter: startAfter,
				AtNs: toNanos(options.At), SnapshotId: toSnapshotID(options.SnapshotID), RequiredRegion: options.requiredRegion,
				IncludeLinkTargets: options.includesLinkTargets, Prefilter: options.Prefilter.toMessage(), SkipFileCount: skipFileCount,
				RequiresScannedIndex: options.RequiresScannedIndex, OmitsFilelessDirectories: options.OmitsFilelessDirectories,
			})
		}
		visit := func(page *pb.ListPage) error {
			*version = ProjectVersion{pin.Version.GetProjectId(), pin.Version.GetItemVersion()}
			if check := options.regionCheck; check != nil {
				check.InnerRegions = page.GetRegionCheck().GetInnerRegions()
				check.Failure = cmp.Or(check.Failure, page.GetRegionCheck().GetFailure())
			}
			entries := make([]Entry, len(page.GetEntries()))
			for i, entry := range page.GetEntries() {
				entries[i] = toEntry(entry)
			}
			if options.Totals {
				err := c.addDirectoryTotals(ctx, &pb.TotalsRequest{
					Name: target.getTaggedName(), Consistency: consistency, Version: pin.Version,
					AtNs: toNanos(options.At), SnapshotId: toSnapshotID(options.SnapshotID),
				}, entries)
				if err != nil {
					return err
				}
			}
			for _, entry := range entries {
				if !yield(entry, nil) {
					return errStopped
				}
			}
			if len(page.GetResumeAfter()) > 0 {
				startAfter, skipFileCount = page.GetResumeAfter(), page.GetSkipFileCount()
			}
			return nil
		}
		err := c.checkReadTarget(ctx, target)
		if err == nil {
			err = fetch.ReadListing(ctx, c.options.Timeout, pin, open, visit)
		}
		if c.shouldConfirm(err) && !consistency.Linearizable {
			if _, _, statErr := c.Stat(ctx, target); statErr == nil {
				consistency.Linearizable = true
				err = fetch.ReadListing(ctx, c.options.Timeout, pin, open, visit)
			}
		}
		if err != nil && !errors.Is(err, errStopped) {
			yield(Entry{}, err)
		}
	}
}

// Collection is a published directory.
type Collection struct {
	Name string
	// Owner is NAME@SITE.
	Owner string
	// Root is the directory on the agent's machine. Only the owner sees it.
	Root        string
	Region      string
	Unpublished bool
}

func toCollection(collection *pb.Collection) Collection {
	return Collection{
		Name: collection.GetName(), Owner: collection.GetOwner(), Root: string(collection.GetRoot()),
		Region: collection.GetRegion(), Unpublished: collection.GetUnpublished(),
	}
}

// ListNames returns the collections that the user owns and the projects that the user may read.
func (c *Client) ListNames(ctx context.Context) ([]Collection, []Project, error) {
	reply, err := lookUp(ctx, c, func(ctx context.Context, consistency *pb.Consistency) (*pb.ListNamesResponse, error) {
		return c.catalog.ListNames(ctx, consistency)
	})
	var collections []Collection
	for _, collection := range reply.GetCollections() {
		collections = append(collections, toCollection(collection))
	}
	var projects []Project
	for _, project := range reply.GetProjects() {
		projects = append(projects, toProject(project))
	}
	return collections, projects, err
}

func (c *Client) getName(ctx context.Context, name string) (*pb.NameInfo, error) {
	if err := names.ValidateName(name); err != nil {
		return nil, err
	}
	return lookUp(ctx, c, func(ctx context.Context, consistency *pb.Consistency) (*pb.NameInfo, error) {
		return c.catalog.GetName(ctx, &pb.GetNameRequest{Name: name, Consistency: consistency})
	})
}
