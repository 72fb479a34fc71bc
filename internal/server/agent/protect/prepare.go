package protect

import (
	"context"
	"net/http"
	"slices"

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

// handlePreparation tells a store which of its regenerations would fail at their first block, and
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
		return errcode.New(errcode.Invalid, "the request has %d regenerations; the maximum is %d", count, storeclient.MaxPreparedCount)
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
	if err := verifyFirstBlock(ctx, opened.source, opened.items, opened.geometry, int(regeneration.GetGroupIndex())); err != nil {
		r.logRefusal(regeneration.GetStripeId(), err)
		return seedScope{}, true
	}
	return opened.scope, false
}

// verifyFirstBlock reads the first block of an original on which a group depends, which needs no seed.
func verifyFirstBlock(ctx context.Context, source content.Source, items []*pb.PackItem, geometry erasure.Geometry, groupIndex int) error {
	var offset uint64
	if groupIndex < geometry.GetDataGroupCount() {
		offset = uint64(groupIndex * geometry.GetRow(0).CellSize * geometry.GetDataFragmentCount())
	}
	for _, item := range slices.Backward(items) {
		extent, fileSize := item.GetExtent(), item.GetFile().GetSize()
		if extent.GetOffset() > offset {
			continue
		}
		blockIndex := getBlockIndex(fileSize, extent, offset)
		if item.GetAbandoned() || blockIndex >= extent.GetFirstBlock()+extent.GetBlockCount() {
			return nil // the payload has zeros at offset
		}
		reader, err := source.OpenFile(ctx, item.GetFile())
		if err != nil {
			return err
		}
		defer reader.Close()
		frame := bufferpool.Get(content.GetFrameSize(fileSize, blockIndex))
		defer bufferpool.Put(frame)
		return reader.ReadFrame(blockIndex, frame)
	}
	return nil
}
