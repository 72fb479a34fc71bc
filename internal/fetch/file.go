package fetch

import (
	"context"
	"errors"
	"fmt"
	"math/bits"
	"sync"
	"sync/atomic"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/fetch/destination"
	"github.com/fedstore/fedstore/internal/format/content"
)

// sink receives the verified blocks of one file. *destination.File documents the methods.
type sink interface {
	WriteBlock(blockIndex uint64, data []byte) error
	Commit(ctx context.Context) error
	Suspend()
	Discard()
}

// file is the transfer state of a run of one entry's blocks.
type file struct {
	// entry is replaced between passes if its durable copy has changed.
	entry      *pb.Entry
	collection *pb.Collection
	sink       sink
	outputState
	// The blocks [firstBlock, endBlock) are requested.
	firstBlock, endBlock uint64

	// mutex guards the fields below during a phase.
	mutex sync.Mutex
	// received has one bit for each requested block.
	received     []uint64
	missingCount uint64
	// originErr and durableErr are the latest failure of each source. A source is tried again only
	// if the code is errcode.Unavailable.
	originErr, durableErr error
	sinkErr               error
	isComplete            bool
	// hasRestarted is set once a resumed file has failed verification and been started afresh.
	hasRestarted bool
	// isUnlisted is set if the entry or its copy was absent when the job's listing was refreshed.
	isUnlisted bool
	// isMispredicted is set once the pages of the blob have not confirmed the predicted offset of a block.
	isMispredicted bool
}

var (
	errSourceExcluded = errors.New("source excluded")
	errNoDurableCopy  = errcode.New(errcode.NotFound, "no durable copy exists")
	// errCopyLost is retried, because a lost site may return, and a protect may replace the copy.
	errCopyLost = errcode.New(errcode.Unavailable,
		"the durable copy is lost, unless a lost site returns or its owner protects the original again")
	errSuperseded = errcode.New(errcode.Corrupt, "content changed: the origin no longer has this version")
)

func newFile(entry *pb.Entry, collection *pb.Collection, source Source, firstBlock, endBlock uint64) *file {
	f := &file{entry: entry, collection: collection, firstBlock: firstBlock, endBlock: endBlock}
	f.resetTransfer(source)
	return f
}

// resetTransfer makes every block missing, and every permitted source untried.
func (f *file) resetTransfer(source Source) {
	entry := f.entry
	f.clearBlocks()
	f.originErr, f.sinkErr, f.isComplete, f.hasRestarted = nil, nil, false, false
	switch {
	case source == SourceDurable:
		f.originErr = errSourceExcluded
	case entry.GetSuperseded():
		f.originErr = errSuperseded
	case f.collection == nil:
		f.originErr = fmt.Errorf("the listing omits collection %d", entry.GetFile().GetCollectionId())
	}
	if source == SourceOrigin {
		f.durableErr = errSourceExcluded
	} else {
		f.durableErr = validateExtents(entry)
	}
}

// validateExtents returns an error unless the entry's extents cover its blocks in order.
func validateExtents(entry *pb.Entry) error {
	if len(entry.GetExtents()) == 0 {
		return errNoDurableCopy
	}
	blockCount, nextBlock := content.GetBlockCount(entry.GetFile().GetSize()), uint64(0)
	for _, extent := range entry.GetExtents() {
		if extent.GetFirstBlock() != nextBlock || extent.GetBlockCount() > blockCount-nextBlock {
			break
		}
		nextBlock += extent.GetBlockCount()
	}
	if nextBlock != blockCount {
		return errcode.New(errcode.Corrupt, "the extents of the durable copy cover %d of %d blocks", nextBlock, blockCount)
	}
	return validateBlob(entry.GetBlob())
}

func (f *file) clearBlocks() {
	f.missingCount = f.endBlock - f.firstBlock
	f.received = make([]uint64, (f.missingCount+63)/64)
}

// markReceived returns whether blockIndex was the last missing block. It requires f.mutex.
func (f *file) markReceived(blockIndex uint64) bool {
	word, mask := &f.received[(blockIndex-f.firstBlock)/64], uint64(1)<<((blockIndex-f.firstBlock)%64)
	if *word&mask != 0 {
		return false
	}
	*word |= mask
	f.missingCount--
	return f.missingCount == 0
}

// findMissingRun returns the first run of missing blocks in [start, end), which is empty if there
// is none.
func (f *file) findMissingRun(start, end uint64) (firstBlock, blockCount uint64) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	end = min(end, f.endBlock)
	firstBlock = f.findBit(max(start, f.firstBlock), end, ^uint64(0))
	return firstBlock, f.findBit(firstBlock, end, 0) - firstBlock
}

// findBit returns the first block in [start, end) whose bit differs from those of skipped, or end.
func (f *file) findBit(start, end, skipped uint64) uint64 {
	for start < end {
		position := start - f.firstBlock
		if word := (f.received[position/64] ^ skipped) >> (position % 64); word != 0 {
			return min(start+uint64(bits.TrailingZeros64(word)), end)
		}
		start += 64 - position%64
	}
	return end
}

func isRetryable(err error) bool { return err == nil || errcode.Get(err) == errcode.Unavailable }

// canUse reports whether f lacks blocks that the source whose error is *sourceErr may deliver.
func (f *file) canUse(sourceErr *error) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return !f.isComplete && f.sinkErr == nil && isRetryable(*sourceErr)
}

// recordError sets *sourceErr, unless that source has already failed for good.
func (f *file) recordError(sourceErr *error, err error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if isRetryable(*sourceErr) {
		*sourceErr = err
	}
}

// getError explains why f is incomplete. It returns nil if no source has failed yet, and the copy is not lost.
func (f *file) getError() error {
	primary, secondary := f.originErr, f.durableErr
	// The timeout may precede the first failure of a fragment read.
	if f.entry.GetIsCopyLost() && isRetryable(secondary) {
		secondary = errCopyLost
	}
	if getErrorRank(secondary) > getErrorRank(primary) {
		primary, secondary = secondary, primary
	}
	switch {
	case f.sinkErr != nil:
		return f.sinkErr
	case getErrorRank(primary) == 0:
		return nil
	case getErrorRank(secondary) == 0 || errcode.Get(primary) == errcode.Denied:
		return primary
	default:
		return fmt.Errorf("%w; %s", primary, secondary.Error())
	}
}

// getErrorRank orders the errors of the two sources; the higher one determines the code.
func getErrorRank(err error) int {
	switch {
	case err == nil || errors.Is(err, errSourceExcluded):
		return 0
	case errors.Is(err, errNoDurableCopy):
		return 1
	}
	return map[errcode.Code]int{errcode.NotFound: 1, errcode.Corrupt: 2, errcode.Unavailable: 3, errcode.Denied: 4}[errcode.Get(err)] + 2
}

// deliverBlock passes a verified block to the sink, and commits the file after its last block.
func (j *job) deliverBlock(f *file, blockIndex uint64, data []byte, sourceBytes *atomic.Uint64) {
	if j.copyRead != nil {
		j.copyRead.reportDelivery(len(data))
		j = j.copyRead.queue.job // The cancellation of a read must not interrupt a commit.
	}
	err := f.sink.WriteBlock(blockIndex, data)
	j.progress.ReportProgress()
	if err != nil {
		f.recordError(&f.sinkErr, err)
		if destination.IsFatal(err) {
			j.abort(err)
		}
		return
	}
	sourceBytes.Add(uint64(len(data)))
	j.hasAdvanced.Store(true)
	j.hasStalled.CompareAndSwap(true, false)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if !f.markReceived(blockIndex) {
		return
	}
	switch err := f.sink.Commit(j.ctx); {
	case errors.Is(err, destination.ErrResumeMismatch) && !f.hasRestarted:
		f.hasRestarted = true
		f.clearBlocks()
	case err != nil:
		f.sinkErr = err
	default:
		f.isComplete = true
	}
}
