package protect

import (
	"bytes"
	"cmp"
	"context"
	"crypto/subtle"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/fedstore/fedstore/internal/base/bufferpool"
	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/fetch/stripereader"
	"github.com/fedstore/fedstore/internal/format/blob"
	"github.com/fedstore/fedstore/internal/format/content"
	"github.com/fedstore/fedstore/internal/format/erasure"
	"github.com/fedstore/fedstore/internal/format/pack"
)

// maxRemainderBytes bounds the remainders in memory. A larger one, of at most a group, excludes all others.
const maxRemainderBytes = 256 << 20

var errDecodingIsCheaper = errcode.New(errcode.Corrupt,
	"so many originals have changed that decoding moves fewer bytes")

// storedReader reads what the originals cannot supply.
type storedReader interface {
	// readCiphertext reads ascending, disjoint ranges of the stripe's payload. Calls of visit are concurrent,
	// and a range for which it returns false is read again from other stores.
	readCiphertext(ctx context.Context, ranges []stripereader.Range, visit func(rangeIndex int, data []byte) bool) error
	// listSuccessorBlocks returns the blocks [first, end) of the last other version at the path of file.
	listSuccessorBlocks(ctx context.Context, file *pb.FileVersion, first, end uint64) ([]blob.Node, error)
}

// groupRegeneration produces one group of a stripe. It reseals what the originals still have, and reads the
// remainder from the stores.
type groupRegeneration struct {
	selection  cellSelection
	stripe     *pb.Stripe
	items      []*pb.PackItem
	geometry   erasure.Geometry
	groupIndex int
	seed       pack.Seed
	publicKey  []byte

	source          content.Source
	stored          storedReader
	workers         *semaphore.Weighted
	remainderMemory *semaphore.Weighted

	payload *regeneratedPayload
	encoder *stripeEncoder
	// remainderWeight is what the regeneration holds of remainderMemory.
	remainderWeight int64
}

// verifyGroup returns nil once writeGroup yields the bytes that have the manifest's hashes.
func (g *groupRegeneration) verifyGroup(ctx context.Context) error {
	pageBytes := getPageBytes(g.items)
	// A page in the lost group is decoded, which about doubles the traffic.
	rebuildsPages := readOverheadBytes+2*pageBytes > g.geometry.GetGroupSize()/pageTrafficDivisor
	err := g.attemptGroup(ctx, rebuildsPages)
	if err == nil || pageBytes == 0 || ctx.Err() != nil || errors.Is(err, errDecodingIsCheaper) {
		return err
	}
	// Another compressor can yield pages of the same sizes, and a stripe without k groups has no page to read.
	return g.attemptGroup(ctx, !rebuildsPages)
}

func (g *groupRegeneration) attemptGroup(ctx context.Context, rebuildsPages bool) error {
	g.releaseMemory()
	g.payload = &regeneratedPayload{source: g.source, size: g.geometry.GetPayloadSize()}
	g.encoder = newStripeEncoder(g.payload, g.geometry, g.workers)
	g.encoder.skipsChecks = true
	if err := g.addRecords(ctx, rebuildsPages); err != nil {
		return err
	}
	if err := g.payload.sortUnits(); err != nil {
		return err
	}
	hashes, err := g.writeGroup(ctx, io.Discard)
	if err != nil {
		return err
	}
	g.payload.isFrozen = true
	if spans := g.listRemainderSpans(); len(spans) > 0 {
		if err := g.readRemainder(ctx, spans); err != nil {
			return err
		}
		if hashes, err = g.writeGroup(ctx, io.Discard); err != nil {
			return err
		}
	}
	if !hasFragmentHashes(g.stripe.GetGroups()[g.groupIndex].GetFragments(), hashes) {
		return errcode.New(errcode.Corrupt, "the regenerated group does not match its manifest")
	}
	return nil
}

func hasFragmentHashes(fragments []*pb.Fragment, hashes []content.Hash) bool {
	hasHash := func(fragment *pb.Fragment, hash content.Hash) bool { return bytes.Equal(fragment.GetHash(), hash[:]) }
	return len(hashes) > 0 && slices.EqualFunc(fragments, hashes, hasHash)
}

// addRecords leaves abandoned records to the remainder, since no item tells from which block they are zeros.
func (g *groupRegeneration) addRecords(ctx context.Context, rebuildsPages bool) error {
	items := slices.DeleteFunc(slices.Clone(g.items), (*pb.PackItem).GetAbandoned)
	if g.stripe.GetFormatVersion() == blob.FormatVersion {
		return g.addBlobRecords(ctx, items, rebuildsPages)
	}
	sealer, err := pack.NewSealer(g.publicKey, g.stripe.GetId(), g.seed)
	if err != nil {
		return err
	}
	for _, item := range items {
		g.payload.addProofRecord(item, sealer, g.seed)
	}
	return nil
}

// writeGroup encodes the group, and returns the hashes of its fragments. After verifyGroup it yields the
// same bytes or fails, because it verifies every block again.
func (g *groupRegeneration) writeGroup(ctx context.Context, writer io.Writer) ([]content.Hash, error) {
	defer g.encoder.running.Wait()
	stream := g.encoder.openStream(ctx, g.groupIndex, nil)
	_, err := stream.WriteTo(writer)
	hashes, _ := stream.closeStream()
	return hashes, cmp.Or(context.Cause(ctx), err)
}

func (g *groupRegeneration) isParityGroup() bool {
	return g.groupIndex >= g.geometry.GetDataGroupCount()
}

// listRemainderSpans returns the part of the remainder on which the group depends.
func (g *groupRegeneration) listRemainderSpans() (spans []erasure.Span) {
	for _, missing := range g.payload.listRemainder() {
		for span := range g.geometry.GetSpans(missing.Offset, uint64(missing.Size)) {
			if g.isParityGroup() || span.GroupIndex == g.groupIndex {
				spans = append(spans, span)
			}
		}
	}
	return spans
}

// readRemainder sets the encoder's addends. The code is linear, so the group is the sum of the encoded
// units and the encoded remainder, and the second term needs no more memory than the group.
func (g *groupRegeneration) readRemainder(ctx context.Context, spans []erasure.Span) error {
	ranges, rowSizes := make([]stripereader.Range, len(spans)), map[int]int{}
	for i, span := range spans {
		ranges[i] = stripereader.Range{Offset: span.PayloadOffset, Size: span.Size}
		rowIndex := g.geometry.GetGroupRowIndex(span.GroupOffset)
		rowSizes[rowIndex] = g.geometry.GetRow(rowIndex).CellSize * g.geometry.GetDataFragmentCount()
	}
	groupSize, readBytes := g.geometry.GetGroupSize(), getReadBytes(g.geometry, g.groupIndex, ranges)
	if groupSize+readBytes >= groupSize*uint64(g.geometry.GetDataGroupCount()) {
		return errDecodingIsCheaper
	}
	var weight int64
	for _, size := range rowSizes {
		weight = min(weight+int64(size), maxRemainderBytes)
	}
	if err := g.remainderMemory.Acquire(ctx, weight); err != nil {
		return err
	}
	g.remainderWeight, g.encoder.rowAddends = weight, map[int][]byte{}
	for rowIndex, size := range rowSizes {
		g.encoder.rowAddends[rowIndex] = make([]byte, size)
	}
	var mutex sync.Mutex
	zeros := make([]byte, erasure.MaxCellSize*g.geometry.GetDataFragmentCount())
	err := g.stored.readCiphertext(ctx, ranges, func(rangeIndex int, data []byte) bool {
		span, parity := spans[rangeIndex], bufferpool.Get(len(data)*erasure.GlobalParityCount)
		defer bufferpool.Put(parity)
		groups := slices.Repeat([][]byte{zeros[:len(data)]}, g.geometry.GetDataGroupCount())
		groups = append(groups, parity[:len(data)], parity[len(data):])
		groups[span.GroupIndex] = data
		if len(data) != span.Size || g.isParityGroup() && g.geometry.Encode(groups) != nil {
			return false
		}
		rowIndex := g.geometry.GetGroupRowIndex(span.GroupOffset)
		addend := g.encoder.rowAddends[rowIndex][span.GroupOffset-g.geometry.GetRow(rowIndex).GroupOffset:]
		mutex.Lock()
		defer mutex.Unlock()
		subtle.XORBytes(addend, addend, groups[g.groupIndex])
		return true
	})
	if err != nil {
		return fmt.Errorf("read the remainder of %d bytes: %w", readBytes, err)
	}
	return nil
}

// getReadBytes returns the traffic of reading ranges while the group with lostGroupIndex must be decoded.
func getReadBytes(geometry erasure.Geometry, lostGroupIndex int, ranges []stripereader.Range) (totalBytes uint64) {
	for _, requested := range ranges {
		for span := range geometry.GetSpans(requested.Offset, uint64(requested.Size)) {
			totalBytes += uint64(span.Size)
			if span.GroupIndex == lostGroupIndex {
				totalBytes += uint64(span.Size * (geometry.GetDataGroupCount() - 1))
			}
		}
	}
	return totalBytes
}

func (g *groupRegeneration) releaseMemory() {
	g.remainderMemory.Release(g.remainderWeight)
	g.remainderWeight = 0
}
