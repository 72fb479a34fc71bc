package fetch

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"
	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/once"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/watchdog"
	"github.com/fedstore/fedstore/internal/fetch/descriptors"
	"github.com/fedstore/fedstore/internal/fetch/destination"
	"github.com/fedstore/fedstore/internal/format/blob"
	"github.com/fedstore/fedstore/internal/format/content"
	"github.com/fedstore/fedstore/internal/format/pack"
)

// The weight of an entry approximates its memory in units of one small entry, about 1 KiB.
const (
	// A job ends between two stripes once it has minJobWeight, so that no row is read by two jobs,
	// and at maxJobWeight in any case.
	minJobWeight = 1024
	maxJobWeight = 2 * pack.MaxItemCount
	// maxActiveWeight bounds the entries of all running jobs.
	maxActiveWeight = 3 * maxJobWeight
	// maxActiveJobCount bounds the running jobs, and so the open files and connections.
	maxActiveJobCount = maxActiveWeight / minJobWeight
	// maxRecheckCount bounds the further project versions against which one fetch checks its files.
	maxRecheckCount = 3
)

// DirectoryRequest describes a fetch into a directory.
type DirectoryRequest struct {
	Query           *pb.ResolveFetchRequest
	Source          Source
	OutputDirectory string
	Overwrite       bool
	// Mirror also replaces and deletes the unmodified entries that earlier requests with it wrote. It needs the zero Subset.
	Mirror bool
	Subset Subset
	// PreserveModes ignores the umask, which otherwise applies to the entries of a project.
	PreserveModes bool
	Counters      *Counters
	// ReportRecheck, if set, is called when the project has changed, or space has been reclaimed.
	// Earlier reports are then void.
	ReportRecheck func(error)
	// ReportLeftover, if set, is called, concurrently, for each entry of a project's directories that the
	// fetched version lacks and that the fetch did not write.
	ReportLeftover func(path []byte)
	// ReportFailure is called, concurrently, for each entry that fails.
	ReportFailure func(path []byte, err error)
	// ReportFallback, if set, is called once, when an origin fails and durable copies replace it.
	ReportFallback func(error)
	// ReportWarning, if set, is called for what a restore should know about an entry that it writes.
	ReportWarning func(path []byte, err error)
}

// directoryFetch divides the listing of one version into jobs.
type directoryFetch struct {
	*transfer
	request   DirectoryRequest
	output    *destination.Root
	tree      *destination.Tree
	filter    *SubsetFilter
	isAborted func() bool
	active    *semaphore.Weighted
	running   sync.WaitGroup
	// next is the job that is being filled, and nextWeight the weight of its files.
	next       *job
	nextWeight int64
	// nextDirectories holds the result of AddEntry for each entry of next.
	nextDirectories []*destination.Directory
	// originals is used only by the goroutine that reads the listing.
	originals    originalTable
	hasBaseEntry bool
	roots        publishedRoots
	// hasFailedTransfer is set once an entry has failed for another cause than the reader's edit of a mirrored file.
	hasFailedTransfer atomic.Bool
	// mayMissRenames is set once a page has had that field. isLastListing is set if no recheck can follow.
	mayMissRenames, isLastListing bool
	// unconfirmedPaths is that of the first page.
	unconfirmedPaths [][]byte
	// replacedFingerprints has those of all pages.
	replacedFingerprints []uint64
	// withdrawalVersion is that of a mirror's project before the listing, or 0.
	withdrawalVersion uint64
}

// FetchDirectory writes each entry of the query beneath the output directory, which it creates
// once the query has been authorized. Its error concerns the fetch as a whole: it is nil if only
// single entries failed. All other entries are then on the disk, and of one project version.
func (e *Engine) FetchDirectory(ctx context.Context, request DirectoryRequest) (err error) {
	var output *destination.Root
	var fallbackOnce sync.Once
	progress, query := &watchdog.Clock{}, proto.CloneOf(request.Query)
	query.SelectedPaths = request.Subset.getRequestPaths()
	for recheckCount := 0; ; recheckCount++ {
		d := &directoryFetch{
			transfer: &transfer{
				Engine: e, query: query, source: request.Source, counters: request.Counters, progress: progress,
				tables: &tableCache{},
			},
			request: request, output: output, filter: request.Subset.NewFilter(),
			active: semaphore.NewWeighted(maxActiveWeight), isLastListing: recheckCount == maxRecheckCount,
		}
		if request.ReportFallback != nil {
			d.reportFallback = func(err error) { fallbackOnce.Do(func() { request.ReportFallback(err) }) }
		}
		if !d.isMirrorCurrent(ctx) {
			if err = d.fetchVersion(ctx); err == nil {
				d.recordCompletion()
			}
		}
		output = d.output
		canRetry := isSuperseded(err) || errors.Is(err, errMayMissRenames)
		if destination.IsFull(err) && d.tree != nil {
			canRetry, err = d.reclaimSpace(ctx, err)
		}
		if !canRetry || recheckCount == maxRecheckCount {
			break
		}
		request.Counters.resetListing()
		if request.ReportRecheck != nil {
			request.ReportRecheck(err)
		}
	}
	if output != nil {
		err = cmp.Or(err, output.Close())
	}
	if isSuperseded(err) {
		return fmt.Errorf("%w, after %d earlier changes; the output directory may mix versions", err, maxRecheckCount)
	} else if destination.IsFatal(err) {
		return fmt.Errorf("output directory %q: %w", request.OutputDirectory, err)
	}
	return err
}

func (t *transfer) newVersionPin() *VersionPin {
	name := t.query.GetName()
	return &VersionPin{Name: name, GetName: func(ctx context.Context) (*pb.NameInfo, error) {
		return t.federation.GetName(ctx, name)
	}}
}

// fetchVersion lists the query once, and writes its entries.
func (d *directoryFetch) fetchVersion(ctx context.Context) error {
	ctx, d.abort = context.WithCancelCause(ctx)
	defer d.abort(nil)
	d.isAborted = func() bool { return ctx.Err() != nil }
	d.pin = d.newVersionPin()
	d.next = d.newJob(nil)
	d.endPreconnect = d.preconnectSessions(ctx)
	defer d.endPreconnect()
	err := d.listPages(ctx, d.timeout, &pb.ResolveFetchRequest{IncludeParentDirectories: true, RequiresScannedIndex: d.request.Mirror},
		func(page *pb.FetchPage) error { return d.addPage(ctx, page) })
	if err == nil {
		err = d.filter.EndListing(d.reportPathFailure)
	}
	if err == nil {
		d.next.isLast = true
		err = d.openTree(ctx)
	}
	if err == nil {
		err = d.startJob(ctx)
	}
	if err == nil {
		d.tree.EndListing()
	} else if isSuperseded(err) {
		d.abort(err)
	}
	d.running.Wait()
	if d.tree != nil {
		d.tree.Close()
	}
	if err == nil && ctx.Err() == nil {
		err = d.removeUnlisted(ctx)
	}
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	if err != nil || !d.pin.IsProject() {
		return err
	}
	// An update explains failed files, and another job may have written the new version to the same directory.
	err = d.markSuperseded(d.pin.checkCurrentVersion(ctx, d.getIdleTimeout()))
	if !isSuperseded(err) && (d.tree.IsExclusive() || d.counters.FailedCount.Load() > 0) {
		return nil
	}
	return err
}

func (d *directoryFetch) openOutput(isProject bool) (err error) {
	if d.output != nil && d.tree == nil && d.request.Mirror {
		return d.output.Mirror.CheckSource(d.getMirrorSource()) // A recheck may find another project with the name.
	}
	if d.output == nil {
		options := destination.Options{
			Overwrite: d.request.Overwrite, AppliesUmask: isProject && !d.request.PreserveModes, RecordsWrites: isProject,
			LockTimeout: d.timeout, Progress: d.progress,
		}
		if d.request.Mirror {
			options.MirroredSource = new(d.getMirrorSource())
		}
		d.output, err = destination.Open(d.request.OutputDirectory, options)
		if err == nil && d.source == SourceDurable {
			d.output.LoadReceipts(getQueryID(d.query))
		}
	}
	return err
}

// openTree opens the output directory at the first entry.
func (d *directoryFetch) openTree(ctx context.Context) error {
	isProject := d.pin.IsProject()
	err := d.openOutput(isProject)
	if err == nil && d.tree == nil {
		options := destination.TreeOptions{
			Path: d.query.GetPath(), IsFiltered: d.filter.isFiltered(), ReportFailure: d.reportPathFailure,
			ReportWarning: d.request.ReportWarning, IsCopy: d.roots.newCopyCheck(d.request.OutputDirectory),
		}
		if isProject {
			options.ReportLeftover = d.request.ReportLeftover
			getName := once.NewValues(func() (*pb.NameInfo, error) { return d.pin.lookUpName(ctx, d.getIdleTimeout()) })
			options.IsSourceDirectory = func(name string) (bool, error) {
				info, err := getName()
				return slices.Contains(ListCollectionDirectories(info), name), err
			}
		}
		d.tree = d.output.NewTree(ctx, options)
	}
	return err
}

// ListCollectionDirectories returns the top-level directories of a project, including those without items.
func ListCollectionDirectories(info *pb.NameInfo) (directories []string) {
	if info.GetProject() != nil {
		for _, collection := range info.Collections {
			directories = append(directories, collection.Name)
		}
	}
	return directories
}

func (d *directoryFetch) newJob(startAfter []byte) *job {
	return &job{transfer: d.transfer, startAfter: startAfter, manifests: map[uint64]*pb.Stripe{}, reportFailure: d.reportFailure}
}

// indexPage returns the collections and stripes of page by ID.
func indexPage(page *pb.FetchPage) (map[uint64]*pb.Collection, map[uint64]*pb.Stripe) {
	collections, stripes := map[uint64]*pb.Collection{}, map[uint64]*pb.Stripe{}
	for _, collection := range page.GetCollections() {
		collections[collection.GetId()] = collection
	}
	for _, stripe := range page.GetStripes() {
		stripes[stripe.GetId()] = stripe
	}
	return collections, stripes
}

func (d *directoryFetch) addPage(ctx context.Context, page *pb.FetchPage) error {
	d.mayMissRenames = d.mayMissRenames || page.GetMayMissRenames()
	d.unconfirmedPaths = append(d.unconfirmedPaths, page.GetUnconfirmedPaths()...)
	d.replacedFingerprints = append(d.replacedFingerprints, page.GetReplacedFingerprints()...)
	entries := d.filter.selectEntries(page.GetEntries())
	if len(entries) == 0 {
		return nil
	}
	if err := d.openTree(ctx); err != nil {
		return err
	}
	d.roots.addCollections(page.GetCollections())
	collections, stripes := indexPage(page)
	d.next.keyEpochs = d.next.keyEpochs.addPage(page)
	for _, entry := range entries {
		if !d.checkSnapshotEntry(entry) || !d.checkReplacedEntry(entry, collections[entry.GetFile().GetCollectionId()]) {
			continue
		}
		if d.nextWeight >= maxJobWeight || d.nextWeight >= minJobWeight && !d.next.sharesStripe(entry) {
			if err := d.startJob(ctx); err != nil {
				return err
			}
			d.next.keyEpochs = d.next.keyEpochs.addPage(page)
		}
		version := entry.GetFile()
		parent, err := d.tree.AddEntry(entry.GetPath(), version)
		if err != nil {
			d.reportPathFailure(entry.GetPath(), err)
			continue
		}
		d.nextDirectories = append(d.nextDirectories, parent)
		d.nextWeight += int64(1 + len(entry.GetPath())/512)
		if destination.IsDirectory(version) {
			if entry.GetIsArchiveOnly() {
				parent.MarkArchived()
			}
			parent.SetArchivedMtime(entry.ArchivedMtimeNs)
			continue
		}
		f := newFile(entry, collections[version.GetCollectionId()], d.source, 0, content.GetBlockCount(version.GetSize()))
		f.parent = parent
		d.nextWeight += d.next.addFile(f, stripes)
	}
	return nil
}

// addFile adds f, and those of stripes that it needs, and returns their weight.
func (j *job) addFile(f *file, stripes map[uint64]*pb.Stripe) (weight int64) {
	j.files = append(j.files, f)
	weight = int64((len(f.entry.GetExtents())+len(f.entry.GetBlob().GetRanges()))/8 + len(f.received)/128)
	for id := range blob.GetStripeIDs(f.entry) {
		if j.manifests[id] == nil {
			j.manifests[id] = stripes[id]
			weight += 8
		}
	}
	j.counters.PlannedFileCount.Add(1)
	j.counters.PlannedBytes.Add(f.getSize())
	return weight
}

// limitJobWeight returns the part of maxActiveWeight that a job with weight takes.
func limitJobWeight(weight int64) int64 {
	jobCount := int64(min(maxActiveJobCount, descriptors.MaxJobCount))
	return min(max(weight, maxActiveWeight/jobCount), maxActiveWeight)
}

// sharesStripe reports whether next may start in a stripe that the job reads. After a change, files of several
// stripes alternate.
func (j *job) sharesStripe(next *pb.Entry) bool {
	if len(j.files) == 0 || !j.files[len(j.files)-1].hasFallback() {
		return false
	}
	following := next.GetExtents()
	return destination.IsDirectory(next.GetFile()) || len(following) > 0 && j.manifests[following[0].GetStripeId()] != nil
}

// startJob runs d.next as soon as there is room for it.
func (d *directoryFetch) startJob(ctx context.Context) error {
	started, weight := d.next, limitJobWeight(d.nextWeight)
	if err := d.active.Acquire(ctx, weight); err != nil {
		return err
	}
	startAfter, directories := started.startAfter, d.nextDirectories
	if len(started.files) > 0 {
		startAfter = started.files[len(started.files)-1].entry.GetPath()
	}
	d.next, d.nextWeight, d.nextDirectories = d.newJob(startAfter), 0, nil
	finished := make(chan struct{})
	originals, duplicates := d.originals.splitDuplicates(started.files, finished)
	d.running.Go(func() {
		defer d.active.Release(weight)
		d.writeFiles(ctx, started, originals)
		close(finished)
		d.writeFiles(ctx, started, duplicates)
		for _, directory := range directories {
			directory.Release()
		}
	})
	return nil
}
