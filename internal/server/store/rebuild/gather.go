package rebuild

import (
	"cmp"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/fedstore/fedstore/internal/base/bufferpool"
	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/watchdog"
	"github.com/fedstore/fedstore/internal/network/bandwidth"
	"github.com/fedstore/fedstore/internal/network/peerhealth"
	"github.com/fedstore/fedstore/internal/network/storeclient"
	"github.com/fedstore/fedstore/internal/network/transport"
)

const (
	// maxChunkCount bounds the chunks that one repair has in flight: 100 MB/s of copying at 150 ms.
	maxChunkCount = 16
	// minChunksPerSecond of the budget make several requests fit the receive window, unless a row is larger.
	minChunksPerSecond = 20
)

// chunk is whole rows at the same offset of several group streams, at most about one budget piece of each.
type chunk struct {
	firstRow, endRow int
	ranges           []*pb.ByteRange
	size             int
	// slices is by group index, and has pooled buffers.
	slices [][]byte
	err    error
	done   chan struct{}

	// mutex guards excluded, which marks by group index the targets of a decode and the sources already tried.
	mutex    sync.Mutex
	excluded []bool
	// readErrors is by group index.
	readErrors []error
}

func (t *transfer) newChunk(firstRow, endRow int) *chunk {
	groupCount := t.geometry.GetGroupCount()
	c := &chunk{
		firstRow: firstRow, endRow: endRow, done: make(chan struct{}),
		slices: make([][]byte, groupCount), readErrors: make([]error, groupCount),
	}
	c.ranges, c.size = t.listRanges(firstRow, endRow)
	return c
}

func (c *chunk) releaseSlices() {
	for _, slice := range c.slices {
		bufferpool.Put(slice)
	}
	clear(c.slices)
}

// fetchChunks writes the remaining rows in order. It runs fill ahead, for several chunks at a time,
// each of which reads sourceCount groups.
func (t *transfer) fetchChunks(ctx context.Context, sourceCount int, fill func(context.Context, *chunk) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	getWeight := func(c *chunk) int64 { return int64(c.size * sourceCount) }
	chunks := make(chan *chunk, maxChunkCount)
	firstRow, rowCount := t.nextRow, t.geometry.GetRowCount()
	chunkRowCount := max(1, int(min(bandwidth.PieceSize, t.GetBudget()/minChunksPerSecond))/t.getSliceSize(0))
	go func() {
		defer close(chunks)
		for rowIndex := firstRow; rowIndex < rowCount; rowIndex += chunkRowCount {
			next := t.newChunk(rowIndex, min(rowIndex+chunkRowCount, rowCount))
			if t.memory.Acquire(ctx, getWeight(next)) != nil {
				return
			}
			go func() {
				next.err = fill(ctx, next)
				close(next.done)
			}()
			chunks <- next
		}
	}()
	var err error
	for next := range chunks {
		<-next.done
		if err == nil {
			if err = t.writeChunk(next); err != nil {
				cancel()
			}
		}
		next.releaseSlices()
		t.memory.Release(getWeight(next))
	}
	if err == nil && t.nextRow < t.geometry.GetRowCount() {
		return context.Cause(ctx)
	}
	return err
}

func (t *transfer) writeChunk(c *chunk) error {
	if c.err != nil {
		return c.err
	}
	for rest := c.slices[t.groupIndex]; len(rest) > 0; {
		sliceSize := t.getSliceSize(t.nextRow)
		if err := t.writeRow(rest[:sliceSize]); err != nil {
			return err
		}
		rest = rest[sliceSize:]
	}
	if t.supply != nil {
		t.supply.writeBytes(c.slices[t.Supplied.GetGroupIndex()])
	}
	return nil
}

func (t *transfer) copyChunk(ctx context.Context, c *chunk) error {
	return t.readSlice(ctx, c, t.groupIndex)
}

// decodeChunk computes the slices of the repair's targets from the other groups.
func (t *transfer) decodeChunk(ctx context.Context, c *chunk) error {
	required := make([]bool, len(c.slices))
	required[t.groupIndex] = true
	if t.Supplied != nil {
		required[t.Supplied.GetGroupIndex()] = true
	}
	c.excluded = slices.Clone(required)
	err := t.decodeSlices(ctx, c, required)
	if err != nil && ctx.Err() == nil && slices.ContainsFunc(c.readErrors, transport.IsRangeError) {
		return t.decodeRows(ctx, c, required)
	}
	return err
}

// decodeRows decodes each row of c alone, so that it may lose any two groups. The targets are sources too, since they may
// be damaged in other rows only.
func (t *transfer) decodeRows(ctx context.Context, c *chunk, required []bool) error {
	c.releaseSlices()
	for rowIndex := c.firstRow; rowIndex < c.endRow; rowIndex++ {
		row := t.newChunk(rowIndex, rowIndex+1)
		for _, err := range c.readErrors {
			row.excluded = append(row.excluded, err != nil && !transport.IsRangeError(err))
		}
		err := t.decodeSlices(ctx, row, required)
		for groupIndex, isRequired := range required {
			c.readErrors[groupIndex] = cmp.Or(row.readErrors[groupIndex], c.readErrors[groupIndex])
			if isRequired && rowIndex == c.firstRow {
				c.slices[groupIndex] = bufferpool.Get(c.size)[:0]
			}
			if isRequired {
				c.slices[groupIndex] = append(c.slices[groupIndex], row.slices[groupIndex]...)
			}
		}
		row.releaseSlices()
		if err != nil {
			return err
		}
	}
	return nil
}

// decodeSlices reads k groups concurrently, replacing each that fails with another, and decodes the required ones.
func (t *transfer) decodeSlices(ctx context.Context, c *chunk, required []bool) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	var reading sync.WaitGroup
	for range t.geometry.GetDataGroupCount() {
		reading.Go(func() {
			for ctx.Err() == nil {
				groupIndex, release := t.claimSource(c)
				if groupIndex < 0 {
					cancel(t.newShortageError())
					return
				}
				err := t.readSlice(ctx, c, groupIndex)
				release()
				if err == nil {
					return
				} else if ctx.Err() == nil {
					c.readErrors[groupIndex] = err
					t.failures.Store(groupIndex, err)
				}
			}
		})
	}
	reading.Wait()
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	for groupIndex, isRequired := range required {
		if isRequired && c.slices[groupIndex] == nil {
			c.slices[groupIndex] = bufferpool.Get(c.size)[:0]
		}
	}
	return t.geometry.ReconstructSome(c.slices, required)
}

// claimSource picks the group that is not excluded and is likely to answer first, and excludes it. It
// returns -1 if there is none.
func (t *transfer) claimSource(c *chunk) (bestIndex int, release func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	candidates := slices.DeleteFunc(rand.Perm(len(c.excluded)), func(index int) bool { return c.excluded[index] })
	if len(candidates) == 0 {
		return -1, nil
	}
	bestIndex, release = peerhealth.ClaimBest(&t.sites, candidates, c.size, t.rankSource)
	c.excluded[bestIndex] = true
	return bestIndex, release
}

// rankSource counts a group as failed if it is believed to be unreadable, or has failed for another chunk.
// That is no penalty of its site, whose other groups may be intact.
func (t *transfer) rankSource(groupIndex int) (*peerhealth.Peer, peerhealth.Rank) {
	group := t.Stripe.GetGroups()[groupIndex]
	site := t.sites.GetPeer(group.GetSite())
	rank := site.GetRank()
	if _, hasFailed := t.failures.Load(groupIndex); hasFailed || group.GetUnavailable() || group.GetDamaged() {
		rank.Severity = peerhealth.Failed
	}
	return site, rank
}

func (t *transfer) newShortageError() error {
	var failures []error
	for _, failure := range t.failures.Range {
		failures = append(failures, failure.(error))
	}
	return errcode.New(errcode.Unavailable, "fewer than %d groups of stripe %d are readable: %w", t.geometry.GetDataGroupCount(), t.Stripe.GetId(), errors.Join(failures...))
}

// readSlice sets c.slices[groupIndex] if it succeeds.
func (t *transfer) readSlice(ctx context.Context, c *chunk, groupIndex int) error {
	group := t.Stripe.GetGroups()[groupIndex]
	release, err := t.window.AcquireBytes(ctx, group.GetSite(), c.size)
	if err != nil {
		return err
	}
	ctx, stop := t.watchSite(ctx, group.GetSite(), &watchdog.Clock{})
	defer stop()
	response, err := storeclient.ReadGroup(ctx, t.dialer, group, &pb.ReadGroupRequest{
		StripeId: t.Stripe.GetId(), GroupIndex: uint32(groupIndex), RepairLogIndex: t.Pending.GetLogIndex(),
		Ranges: c.ranges,
	})
	if err != nil {
		release(c.size)
		return err
	}
	defer release(0)
	defer response.Close()
	buffer := bufferpool.Get(c.size)
	if _, err := io.ReadFull(response, buffer); err != nil {
		bufferpool.Put(buffer)
		if ctx.Err() == nil {
			return transport.RangeError{Cause: err} // A store can report a damaged row only by ending the response.
		}
		return err
	}
	c.slices[groupIndex] = buffer
	return nil
}
