package protect

import (
	"context"
	"net/http"
	"sort"

	"github.com/fedstore/fedstore/internal/base/bufferpool"
	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/format/content"
	"github.com/fedstore/fedstore/internal/format/erasure"
	"github.com/fedstore/fedstore/internal/network/storeclient"
	"github.com/fedstore/fedstore/internal/network/transport"
)

// maxPreparationCount bounds the item lists that preparations hold, and their use of the CPU.
const maxPreparationCount = 2

// probeCount is the number of evenly spaced samples of a group's originals. If all fail, decoding is
// probably cheaper than reading the remainder.
const probeCount = 16

// handlePreparation tells a store which of its regenerations have none of their originals, and
// responds once the seeds of the others are cached.
func (r *regenerator) handlePreparation(writer http.ResponseWriter, httpRequest *http.Request) error {
	ctx := httpRequest.Context()
	peer, err := transport.RequirePeer(ctx, principal.RoleStore)
	if err != nil {
		return err
	}
	request, response := &pb.PrepareRegenerationsRequest{}, &pb.PrepareRegenerationsResponse{}
	if err := storeclient.ReadRequest(writer, httpRequest, request); err != nil {
		return err
	}
	if count := len(request.Regenerations); count > storeclient.MaxPreparedCount {
		return errcode.New(errcode.Invalid, "the request has %d regenerations; the maximum is %d", count,
			storeclient.MaxPreparedCount)
	}
	if err := r.preparations.Acquire(ctx, 1); err != nil {
		return err
	}
	stripeIDsByScope := map[seedScope][]uint64{}
	for index, regeneration := range request.Regenerations {
		scope, isRefused := r.checkOriginal(ctx, peer, regeneration)
		if isRefused {
			response.RefusedIndexes = append(response.RefusedIndexes, uint32(index))
		} else if scope.collectionName != "" {
			stripeIDsByScope[scope] = append(stripeIDsByScope[scope], regeneration.GetStripeId())
		}
	}
	r.preparations.Release(1)
	var batches []*seedBatch
	for scope, stripeIDs := range stripeIDsByScope {
		batches = append(batches, r.seeds.requestSeeds(scope, stripeIDs...)...)
	}
	for _, batch := range batches {
		_, _ = batch.waitForSeeds(ctx) // the request for the group tries again, and reports the error
	}
	return storeclient.WriteResponse(writer, response)
}

// checkOriginal returns the zero scope after an error, which the request for the group will report.
func (r *regenerator) checkOriginal(
	ctx context.Context, peer principal.Principal, regeneration *pb.Regeneration,
) (_ seedScope, isRefused bool) {
	opened, err := r.openStripe(ctx, peer, regeneration)
	if err != nil {
		return seedScope{}, false
	}
	defer opened.closeSource()
	err = probeOriginals(ctx, opened.source, opened.items, opened.geometry, int(regeneration.GetGroupIndex()))
	if err != nil {
		r.logRefusal(regeneration.GetStripeId(), err)
		return seedScope{}, true
	}
	return opened.scope, false
}

// probeOriginals returns nil as soon as one sample of the originals of a group is intact. It needs no seed.
func probeOriginals(
	ctx context.Context, source content.Source, items []*pb.PackItem, geometry erasure.Geometry, groupIndex int,
) (err error) {
	for probeIndex := range uint64(probeCount) {
		offset := geometry.GetPayloadSize() * probeIndex / probeCount
		if groupIndex < geometry.GetDataGroupCount() {
			groupOffset := geometry.GetGroupSize() * probeIndex / probeCount
			row := geometry.GetRow(geometry.GetGroupRowIndex(groupOffset))
			sliceSize := row.CellSize * geometry.GetDataFragmentCount()
			offset = row.PayloadOffset + uint64(groupIndex*sliceSize) + groupOffset - row.GroupOffset
		}
		itemCount := sort.Search(len(items), func(i int) bool { return items[i].GetExtent().GetOffset() > offset })
		if itemCount == 0 {
			return nil
		}
		if err = probeOriginal(ctx, source, items[itemCount-1], offset); err == nil {
			return nil
		}
	}
	return err
}

// probeOriginal reads the block of item at the payload's offset. Of a blob with pages, which the probe lacks,
// it only opens the file.
func probeOriginal(ctx context.Context, source content.Source, item *pb.PackItem, offset uint64) error {
	reader, err := source.OpenFile(ctx, item.GetFile())
	if err != nil {
		return err
	}
	defer reader.Close()
	extent, fileSize := item.GetExtent(), item.GetFile().GetSize()
	var blockIndex uint64
	if item.GetRecord() == nil {
		blockIndex = min(getBlockIndex(fileSize, extent, offset), extent.GetFirstBlock()+extent.GetBlockCount()-1)
	} else if fileSize > content.BlockSize {
		return nil
	}
	frame := bufferpool.Get(content.GetFrameSize(fileSize, blockIndex))
	defer bufferpool.Put(frame)
	return reader.ReadFrame(blockIndex, frame)
}
