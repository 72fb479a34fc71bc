package fetch

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/retry"
	"github.com/fedstore/fedstore/internal/base/watchdog"
)

// maxDenialRetryCount bounds the passes without progress that repeat a denied fragment read. A store
// checks one file of a stripe, so the removal of that file from a project also denies the others. A core that
// lacks federation version 3 also denies a stripe from which the file has moved.
const maxDenialRetryCount = 3

// agentLookupPassCount is the number of passes with an unavailable agent after which a job checks whether its collection has moved.
const agentLookupPassCount = 8

// job transfers a run of files.
type job struct {
	*transfer
	ctx context.Context
	// files are the unfinished files in path order.
	files []*file
	// startAfter is the path that precedes the first file in the listing.
	startAfter []byte
	// isLast is set if no later job will share the origin's streams.
	isLast    bool
	manifests map[uint64]*pb.Stripe
	keyEpochs keyEpochs
	// reportFailure is called once for each file that fails.
	reportFailure func(f *file, err error)
	// reportAdmission, if set, is called whenever a window has admitted all requests to an agent or a stripe.
	reportAdmission func()
	// reportBlockBytes, if set, is called whenever bytes of a block arrive from a store.
	reportBlockBytes func()
	// releaseLink is set while the job has, or waits for, a share of the link of the reader's site.
	releaseLink func()
	// hasAdvanced is set when a block is delivered, and cleared before each pass.
	hasAdvanced      atomic.Bool
	denialRetryCount int
	// copyRead is set if the job reads some runs of another job from fragments. It then has no files.
	copyRead *copyRead
}

// fetchFiles returns when every file is complete or has been reported as failed.
func (j *job) fetchFiles(ctx context.Context) {
	var stop context.CancelFunc
	j.ctx, stop = j.progress.Watch(ctx, j.timeout)
	defer stop()
	// A source can send bytes in every pass and still never complete a block.
	var advanceTime time.Time
	for passIndex := 0; ; passIndex++ {
		j.admitOriginPhase()
		j.readOrigins(passIndex)
		j.admitFragmentPhase()
		j.readStripes()
		j.releaseAdmission()
		if j.hasAdvanced.Swap(false) || passIndex == 0 {
			advanceTime, j.denialRetryCount = time.Now(), 0
		}
		if j.ctx.Err() != nil {
			j.reviseDenials(context.Cause(j.ctx))
		} else if slices.ContainsFunc(j.files, (*file).needsRefresh) {
			if err := j.refreshListing(); isSuperseded(err) {
				j.abort(err)
			}
		} else if (passIndex+1)%agentLookupPassCount == 0 && slices.ContainsFunc(j.files, (*file).hasUnavailableOrigin) {
			j.lookUpAgents()
		}
		j.findLaterCopies()
		j.removeFinishedFiles()
		if len(j.files) == 0 {
			return
		}
		cause := retry.Default.WaitBeforeRetry(j.ctx, passIndex)
		if cause == nil && (time.Since(advanceTime) > j.timeout || !slices.ContainsFunc(j.files, j.shouldRetry)) {
			cause = errcode.New(errcode.Unavailable, "no progress for %s", j.timeout)
		}
		if cause != nil {
			j.hasStalled.Store(true)
			for _, f := range j.files {
				if errcode.Get(f.originErr) == errcode.Unavailable {
					j.abandonedAgents.Store(f.getAgentID(), true)
				}
				if errors.Is(f.originErr, watchdog.ErrBlocked) {
					j.abandonedCollections.Store(f.collection.GetId(), f.originErr)
				}
				j.failFile(f, watchdog.AddDetail(cause, f.getError()))
			}
			return
		}
	}
}

// shouldRetry reports whether f has a source that is untried, or has not caused a timeout before.
func (j *job) shouldRetry(f *file) bool {
	_, isAbandoned := j.abandonedAgents.Load(f.getAgentID())
	return f.originErr == nil || f.durableErr == nil ||
		!j.hasStalled.Load() && (isRetryable(f.durableErr) || !isAbandoned)
}

// removeFinishedFiles drops the files that are complete, and fails those that have no source left.
func (j *job) removeFinishedFiles() {
	j.files = slices.DeleteFunc(j.files, func(f *file) bool {
		if f.canUse(&f.originErr) || f.canUse(&f.durableErr) {
			return false
		}
		if !f.isComplete {
			j.failFile(f, f.getError())
		}
		return true
	})
}

// failFile keeps the partial file if a later fetch can resume it, or an earlier one wrote it, perhaps from another source.
func (j *job) failFile(f *file, err error) {
	code := errcode.Get(err)
	if code == errcode.Unavailable || code == errcode.Other || errcode.IsRefusal(err) || isSuperseded(err) || f.hasEarlierBlocks {
		f.sink.Suspend()
	} else {
		f.sink.Discard()
	}
	j.reportFailure(f, err)
}

// suspendFiles closes the incomplete files after a phase, so that descriptors do not accumulate
// while the job waits.
func (j *job) suspendFiles() {
	for _, f := range j.files {
		f.sink.Suspend()
	}
}

// needsRefresh reports whether f's failure may come from a revocation or an outdated manifest.
func (f *file) needsRefresh() bool {
	if f.isComplete || f.sinkErr != nil {
		return false
	}
	return errcode.IsRefusal(f.originErr) || errcode.Get(f.durableErr) == errcode.Unavailable || errcode.IsRefusal(f.durableErr) && !errors.Is(f.durableErr, errNoDurableCopy)
}

func (f *file) hasUnavailableOrigin() bool {
	return !f.isComplete && errcode.Get(f.originErr) == errcode.Unavailable
}

// followCollection makes the origin untried if current, which may be nil, has another agent.
func (f *file) followCollection(current *pb.Collection) {
	if current == nil || f.collection == nil || f.getAgentID() == (agentID{current.GetAgentSite(), current.GetAgentName()}) {
		return
	}
	if f.collection = current; errcode.IsRefusal(f.originErr) || isRetryable(f.originErr) {
		f.originErr = nil
	}
}

// lookUpAgents follows moved collections. No source has refused a file, so another version of the project does not
// end the transfer. The core then refuses the pinned listing, but the name's record has the agents of its collections.
func (j *job) lookUpAgents() {
	if !isSuperseded(j.refreshListing()) {
		return
	}
	info, err := j.pin.lookUpName(j.ctx, j.getIdleTimeout())
	if err != nil {
		return // A later pass repeats the lookup.
	}
	collections, _ := indexPage(&pb.FetchPage{Collections: info.GetCollections()})
	for _, f := range j.files {
		f.followCollection(collections[f.entry.GetFile().GetCollectionId()])
	}
}

func (f *file) needsRelocation() bool { return len(f.entry.GetExtents()) > 0 && f.needsRefresh() }

// reviseDenial replaces a store's denial, which a move may have caused, with refreshErr if no core could tell
// where the copy is, or the project no longer has that version.
func (f *file) reviseDenial(refreshErr error) {
	if !f.needsRelocation() || errcode.Get(f.durableErr) != errcode.Denied {
		return
	}
	if code := errcode.Get(refreshErr); code == errcode.Unavailable || code == errcode.Corrupt {
		f.durableErr = errcode.New(code, "look up the copy after a store's denial: %w", refreshErr)
	}
}

func (j *job) reviseDenials(refreshErr error) {
	for _, f := range j.files {
		f.reviseDenial(refreshErr)
	}
}

// classifyAbsence returns listingErr, which is errcode.NotFound, if the reader may have lost access. It returns
// nil if only the path has been deleted, since the owner still reads its durable copies.
func (j *job) classifyAbsence(listingErr error) error {
	if i := slices.IndexFunc(j.files, (*file).needsRelocation); i >= 0 {
		if _, err := j.locateRanges(j.files[i], nil); isRetryable(err) {
			return err
		}
	}
	return listingErr
}

var errEndOfRange = errors.New("end of the requested part of the listing")

// refreshListing resolves the job's paths again. It takes the current agents, copies, manifests and key epochs, which
// moves, compaction, repair and resharing change, and ends the transfer if the reader has lost access altogether. It returns
// the listing's error. The versions that the job transfers never change.
func (j *job) refreshListing() error {
	j.tables.clearLocations()
	listed, manifests, remaining := map[*file]bool{}, maps.Clone(j.manifests), j.files
	request := &pb.ResolveFetchRequest{StartAfter: j.startAfter}
	err := j.listPages(j.ctx, j.getIdleTimeout(), request, func(page *pb.FetchPage) error {
		collections, stripes := indexPage(page)
		maps.Copy(manifests, stripes)
		for _, f := range j.files {
			f.followCollection(collections[f.entry.GetFile().GetCollectionId()])
		}
		j.manifests = manifests
		j.keyEpochs = j.keyEpochs.addPage(page)
		for _, entry := range page.GetEntries() {
			for ; len(remaining) > 0 && bytes.Compare(remaining[0].entry.GetPath(), entry.GetPath()) <= 0; remaining = remaining[1:] {
				known := remaining[0].entry
				listed[remaining[0]] = bytes.Equal(known.GetPath(), entry.GetPath()) && bytes.Equal(known.GetFile().GetHash(), entry.GetFile().GetHash()) &&
					validateExtents(entry) == nil
				if listed[remaining[0]] {
					remaining[0].entry = entry
				}
			}
		}
		if len(remaining) == 0 {
			return errEndOfRange
		}
		return nil
	})
	if errcode.Get(err) == errcode.NotFound {
		err = j.classifyAbsence(err)
	}
	if errcode.IsRefusal(err) {
		j.abort(err)
	}
	if err != nil && !errors.Is(err, errEndOfRange) {
		j.reviseDenials(err)
		return err
	}
	// The owner still reads a version whose path has changed.
	unlisted := slices.DeleteFunc(slices.Clone(j.files), func(f *file) bool {
		return listed[f] || !f.needsRelocation()
	})
	for i, err := range j.relocateCopies(unlisted) {
		listed[unlisted[i]] = err == nil
		unlisted[i].reviseDenial(err)
	}
	// A file that has become unreadable explains the denial of the others, whose read it may have authorized.
	if slices.ContainsFunc(unlisted, func(f *file) bool { return !listed[f] && !f.isUnlisted }) {
		j.denialRetryCount = 0
	}
	hasRetried := false
	for _, f := range j.files {
		f.isUnlisted = !listed[f]
		if listed[f] && errcode.Get(f.durableErr) == errcode.Denied && j.denialRetryCount < maxDenialRetryCount {
			f.durableErr, hasRetried = nil, true
		}
	}
	if hasRetried {
		j.denialRetryCount++
	}
	return nil
}

// listPages passes the pages of the transfer's query, merged with request, to visit. It resumes a
// broken stream.
func (t *transfer) listPages(
	ctx context.Context, timeout time.Duration, request *pb.ResolveFetchRequest, visit func(*pb.FetchPage) error,
) error {
	proto.Merge(request, t.query)
	open := func(ctx context.Context) (PageStream, error) {
		if t.pin != nil {
			request.Version = t.pin.Version
		}
		return t.federation.ResolveFetch(ctx, proto.CloneOf(request))
	}
	visitPage := func(page *pb.FetchPage) error {
		for _, entry := range page.GetEntries() {
			// No start_after stands for the position after a collection's root.
			if len(entry.GetFile().GetPath()) > 0 {
				request.StartAfter = entry.GetPath()
			}
		}
		return visit(page)
	}
	if t.pin == nil {
		return watchdog.ReadStream(ctx, timeout, open, visitPage)
	}
	return t.markSuperseded(ReadListing(ctx, timeout, t.pin, open, visitPage))
}

// supersededError reports that the project of a fetch has another version.
type supersededError struct{ error }

func (e supersededError) Unwrap() error { return e.error }

// markSuperseded classifies err, an error of a listing or of the pin.
func (t *transfer) markSuperseded(err error) error {
	if t.pin.IsProject() && errcode.Get(err) == errcode.Corrupt {
		return supersededError{err}
	}
	return err
}

func isSuperseded(err error) bool { return errors.As(err, &supersededError{}) }
