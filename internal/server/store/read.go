package store

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/network/bandwidth"
	"github.com/fedstore/fedstore/internal/network/storeclient"
	"github.com/fedstore/fedstore/internal/network/transport"
	"github.com/fedstore/fedstore/internal/server/store/fragment"
)

// gatherSize is below a cell, so whole cells bypass the buffer.
const gatherSize = 32 << 10

// handleRead serves ranges of a group stream.
func (h *groupHandler) handleRead(writer http.ResponseWriter, httpRequest *http.Request) error {
	ctx := httpRequest.Context()
	peer, err := transport.RequirePeer(ctx, principal.RoleUser, principal.RoleAgent, principal.RoleGateway, principal.RoleStore)
	if err != nil {
		return err
	}
	request := &pb.ReadGroupRequest{}
	if err := storeclient.ReadRequest(writer, httpRequest, request); err != nil {
		return err
	}
	stripe, err := h.authorizeRead(ctx, peer, request)
	if err != nil {
		return err
	}
	groupIndex := int(request.GetGroupIndex())
	if groupIndex >= len(stripe.GetGroups()) || !fragment.IsStoreOf(h.views.Principal, stripe.GetGroups()[groupIndex]) {
		return errcode.New(errcode.Unavailable, "group %d of stripe %d is not placed at store %s", groupIndex, stripe.GetId(), h.views.Principal.GetAddress())
	}
	location, err := fragment.NewLocation(stripe, groupIndex, stripe.GetGroups()[groupIndex])
	if err != nil {
		return err
	}
	totalSize, err := validateRanges(request.GetRanges(), location.Geometry.GetGroupSize())
	if err != nil {
		return err
	}
	var pacer *bandwidth.Pacer
	if peer.Role == principal.RoleStore || peer.Role == principal.RoleAgent && request.GetIsRepairTraffic() {
		pacer = bandwidth.NewPacer(h.limiter.WaitToSend, totalSize)
	} else {
		writer = h.foreground.WrapResponse(writer, peer.Site)
	}
	writer.Header().Set("Content-Length", strconv.FormatUint(totalSize, 10))
	return h.sendRanges(ctx, writer, location, request.GetRanges(), pacer, peer.Role == principal.RoleStore)
}

// authorizeRepairRead returns the manifest if peer is the target of one of its pending groups.
func (h *groupHandler) authorizeRepairRead(ctx context.Context, peer principal.Principal, stripeID, logIndex uint64) (*pb.Stripe, error) {
	view, err := h.views.GetView(ctx, stripeID, logIndex)
	if err != nil {
		return nil, err
	}
	if !slices.ContainsFunc(view.Stripe.GetPendingGroups(), func(pending *pb.GroupPlacement) bool { return fragment.IsStoreOf(peer, pending.GetGroup()) }) {
		return nil, errcode.New(errcode.Denied, "store %s is not repairing stripe %d", peer.GetAddress(), stripeID)
	}
	return view.Stripe, nil
}

// authorizeRead returns the manifest if a core confirms, linearizably, that peer may read a file in it.
func (h *groupHandler) authorizeRead(ctx context.Context, peer principal.Principal, request *pb.ReadGroupRequest) (*pb.Stripe, error) {
	if peer.Role == principal.RoleStore {
		return h.authorizeRepairRead(ctx, peer, request.GetStripeId(), request.GetRepairLogIndex())
	}
	if request.GetFile() == nil {
		return nil, errcode.New(errcode.Invalid, "read of stripe %d names no file", request.GetStripeId())
	}
	ctx, cancel := context.WithTimeout(ctx, fragment.CoreTimeout)
	defer cancel()
	response, err := h.catalog.Authorize(ctx, &pb.AuthorizeRequest{
		Subject: transport.ToSubject(peer), Name: request.GetName(), Purpose: pb.ReadPurpose_READ_PURPOSE_FRAGMENTS,
		Files: []*pb.FileVersion{request.GetFile()}, StripeIds: []uint64{request.GetStripeId()},
	})
	if err != nil {
		return nil, err
	}
	if failure := response.GetRefusedFiles()[0]; failure != nil {
		return nil, errcode.FromFailure(failure)
	}
	for _, stripe := range response.GetStripes() {
		if stripe.GetId() == request.GetStripeId() {
			return stripe, nil
		}
	}
	return nil, errcode.New(errcode.Denied, "stripe %d holds no part of %q in %q", request.GetStripeId(), request.GetFile().GetPath(), request.GetName())
}

// sendRanges reads ahead within the ranges. A repair asks for the whole group in short requests, so it reads beyond them.
func (h *groupHandler) sendRanges(ctx context.Context, writer io.Writer, location fragment.Location, ranges []*pb.ByteRange, pacer *bandwidth.Pacer, isRepair bool) error {
	reader := fragment.NewGroupReader(h.disks, location)
	defer reader.CloseFiles()
	defer h.corrector.QueueCorrectionIfDamaged(reader)
	// Each write is a system call, so short ranges are gathered.
	output := bufio.NewWriterSize(writer, gatherSize)
	if isRepair {
		reader.ExpectReadsUpTo(location.Geometry.GetGroupSize())
	}
	var runEnd uint64
	for index, byteRange := range ranges {
		if !isRepair && byteRange.GetOffset() >= runEnd {
			runEnd = getRunEnd(ranges[index:])
			reader.ExpectReadsUpTo(runEnd)
		}
		for offset, end := byteRange.GetOffset(), byteRange.GetOffset()+byteRange.GetLength(); offset < end; {
			data, err := reader.ReadRange(offset, end)
			if err != nil {
				return transport.RangeError{Cause: err}
			}
			if err := pacer.WaitForBytes(ctx, len(data)); err != nil {
				return err
			}
			if _, err := output.Write(data); err != nil {
				return fmt.Errorf("send offset %d of group %d of stripe %d: %w", offset, location.GroupIndex, location.StripeID, err)
			}
			offset += uint64(len(data))
		}
	}
	return output.Flush()
}

// validateRanges returns the total size of ranges, which must be ascending, disjoint and within groupSize.
func validateRanges(ranges []*pb.ByteRange, groupSize uint64) (totalSize uint64, err error) {
	if len(ranges) > storeclient.MaxRangeCount {
		return 0, errcode.New(errcode.Invalid, "read has %d ranges, and the limit is %d", len(ranges), storeclient.MaxRangeCount)
	}
	var previousEnd uint64
	for index, byteRange := range ranges {
		offset, length := byteRange.GetOffset(), byteRange.GetLength()
		if offset < previousEnd || offset > groupSize || length > groupSize-offset {
			return 0, errcode.New(errcode.Invalid, "range %d has offset %d and length %d, expected within offsets %d to %d",
				index, offset, length, previousEnd, groupSize)
		}
		previousEnd = offset + length
		totalSize += length
	}
	return totalSize, nil
}

// maxRunGap bytes of a group stream take its disks less time to read than to skip.
const maxRunGap = 4 << 20

// getRunEnd returns the end of the leading ranges that are at most maxRunGap apart.
func getRunEnd(ranges []*pb.ByteRange) uint64 {
	end := ranges[0].GetOffset()
	for _, byteRange := range ranges {
		if byteRange.GetOffset() > end+maxRunGap {
			break
		}
		end = byteRange.GetOffset() + byteRange.GetLength()
	}
	return end
}
