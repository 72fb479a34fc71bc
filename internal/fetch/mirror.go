package fetch

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fedstore/fedstore/internal/base/bufferpool"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/timing"
	"github.com/fedstore/fedstore/internal/base/watchdog"
	"github.com/fedstore/fedstore/internal/fetch/destination"
	"github.com/fedstore/fedstore/internal/format/content"
	"github.com/fedstore/fedstore/internal/network/origin"
)

const (
	// minComparedSize is the size in bytes from which a comparison of blocks is worth its request.
	minComparedSize = 4 * content.BlockSize
	// maxReuseWorkerCount bounds the files of one job that are copied or compared at once.
	maxReuseWorkerCount = 8
	// openDeletionDelay lets a short scan end before the next listing.
	openDeletionDelay = time.Second
)

var errMayMissRenames = errors.New("files of the collection were deleted or renamed while it was listed")

// reuseLocalContent takes what it can of files from the mirror's other files and earlier versions. It returns
// those that are not complete.
func (d *directoryFetch) reuseLocalContent(ctx context.Context, files []*file) (incomplete []*file) {
	if d.tree.Mirror == nil || d.source == SourceDurable {
		return files
	}
	var workers errgroup.Group
	workers.SetLimit(maxReuseWorkerCount)
	isCopied := make([]bool, len(files))
	for i, f := range files {
		hasSource := f.originErr == nil || f.durableErr == nil
		if sourcePath := d.tree.Mirror.FindContent(f.entry.GetFile()); hasSource && (sourcePath != "" || f.output.HasEarlierVersion()) {
			workers.Go(func() error {
				if isCopied[i] = sourcePath != "" && d.countCopy(f, f.output.CopyFromMirror(ctx, sourcePath)); !isCopied[i] {
					d.reuseBlocks(ctx, f)
				}
				return nil
			})
		}
	}
	_ = workers.Wait() // No worker fails.
	for i, f := range files {
		if !isCopied[i] {
			incomplete = append(incomplete, f)
		}
	}
	return incomplete
}

// reuseBlocks leaves the blocks that it cannot reuse to the transfer, which reports any failure that persists.
func (d *directoryFetch) reuseBlocks(ctx context.Context, f *file) {
	if !f.output.HasEarlierVersion() {
		return
	}
	defer f.output.Suspend()
	d.visitUnchangedBlocks(ctx, d.tree.Mirror, f, func(blockIndex uint64, data []byte) error {
		if _, missingCount := f.findMissingRun(blockIndex, blockIndex+1); missingCount == 0 {
			return nil
		}
		err := f.output.ReuseBlock(blockIndex, data)
		if err == nil {
			f.markReceived(blockIndex)
			d.counters.PresentBytes.Add(uint64(len(data)))
		}
		return err
	})
}

// visitUnchangedBlocks visits the blocks of the mirror's file at the path of f that the origin has at the same offsets.
// It omits the last block, so that a write completes every file, and stops at any error.
func (t *transfer) visitUnchangedBlocks(
	ctx context.Context, mirror *destination.Mirror, f *file, visit func(blockIndex uint64, data []byte) error,
) {
	if f.originErr != nil || f.getSize() < minComparedSize || t.isAvoided(f.getAgentID()) {
		return
	}
	earlier, err := mirror.OpenFile(string(f.entry.GetPath()))
	if err != nil {
		return
	}
	defer earlier.Close()
	var clock watchdog.Clock
	ctx, stop := clock.Watch(ctx, t.getIdleTimeout())
	defer stop()
	request := &pb.ReadOriginRequest{
		Name: t.query.GetName(), ListsChainingValues: true,
		Runs: []*pb.BlockRun{{File: f.entry.GetFile(), BlockCount: f.endBlock - 1}},
	}
	body, err := t.federation.OpenOrigin(ctx, f.collection, int(t.getAgent(f.getAgentID()).failureCount.Load()), request)
	if err != nil {
		return
	}
	defer body.Close()
	data := bufferpool.Get(content.BlockSize)
	defer bufferpool.Put(data)
	_ = origin.ReadChainingValues(body, request, func(blockIndex uint64, expected content.Hash) error {
		defer clock.ReportProgress()
		defer t.progress.ReportProgress()
		if _, err := io.ReadFull(earlier, data); err != nil || content.HashBlock(blockIndex, data) != expected {
			return err
		}
		return visit(blockIndex, data)
	})
}

// removeUnlisted ends a run of a mirror. After a failed transfer it deletes nothing, since an unlisted file may be
// the only local copy of a renamed one, or beneath a directory that the source could not list.
//
// A listing that deletions have overtaken may have neither path of a renamed file, so it is repeated. If the collection
// never stops changing, only the paths that every listing lacked are deleted. A path whose absence the source
// has not confirmed always stays.
func (d *directoryFetch) removeUnlisted(ctx context.Context) error {
	mirror := d.tree.Mirror
	if mirror == nil {
		return nil
	}
	if d.mayMissRenames && !d.isLastListing {
		if len(d.unconfirmedPaths) > 0 {
			_ = timing.Sleep(ctx, openDeletionDelay) // The caller checks ctx.
		}
		return errMayMissRenames
	} else if d.mayMissRenames {
		mirror.KeepEarlierListings()
	}
	defer func() { d.counters.DeletedCount.Store(mirror.GetDeletedCount()) }()
	if d.hasFailedTransfer.Load() {
		return nil
	}
	// The project, its tag or the reader's access may have ended during the transfers.
	if d.pin.IsProject() && !d.tree.IsExclusive() {
		if _, err := d.pin.lookUpName(ctx, d.getIdleTimeout()); err != nil {
			return err
		}
	}
	mirror.KeepSubtrees(d.unconfirmedPaths)
	mirror.KeepReplacedVersions(d.replacedFingerprints)
	return d.tree.RemoveUnlisted(func(path []byte) {
		if d.request.ReportLeftover != nil {
			d.request.ReportLeftover(path)
		}
	})
}

// getVersionID identifies what a mirror of a project's version writes.
func (d *directoryFetch) getVersionID(version *pb.ListingVersion) []byte {
	hash := content.Sum(fmt.Appendf(nil, "%q %q %d %d %d %t %t", d.query.GetName(), d.query.GetPath(),
		version.GetProjectId(), version.GetItemVersion(), d.withdrawalVersion, d.request.Overwrite, d.request.PreserveModes))
	return hash[:]
}

// isMirrorCurrent reports, without a listing, whether neither a project nor its mirror has changed since the last run.
// It leaves every failure to that listing.
func (d *directoryFetch) isMirrorCurrent(ctx context.Context) bool {
	if !d.request.Mirror || d.source == SourceDurable || d.output != nil || d.query.GetAtNs() != 0 || d.query.SnapshotId != nil ||
		!destination.IsMirror(d.request.OutputDirectory) {
		return false
	}
	d.pin = d.newVersionPin()
	if d.pin.checkCurrentVersion(ctx, d.getIdleTimeout()) != nil || !d.pin.IsProject() {
		return false
	}
	d.withdrawalVersion = d.pin.withdrawalVersion
	if d.openOutput(true) != nil || !d.output.Mirror.HasCompleted(d.getVersionID(d.pin.Version)) {
		return false
	}
	fileCount, totalBytes, isUnchanged := d.output.Mirror.CountUnchangedFiles(ctx, d.query.GetPath())
	if c := d.counters; isUnchanged {
		for _, counter := range []*atomic.Uint64{&c.PlannedFileCount, &c.FileCount, &c.SkippedCount} {
			counter.Store(fileCount)
		}
		for _, counter := range []*atomic.Uint64{&c.PlannedBytes, &c.TotalBytes, &c.PresentBytes} {
			counter.Store(totalBytes)
		}
	}
	return isUnchanged
}

// recordCompletion follows a listing that has ended at the project's current version.
func (d *directoryFetch) recordCompletion() {
	if d.request.Mirror && d.pin.IsProject() && d.counters.FailedCount.Load() == 0 {
		d.output.Mirror.RecordCompletion(d.getVersionID(d.pin.Version))
	}
}
