// Package storeclient makes the bulk requests that carry group streams. It never retries: the
// caller decides whether to use the same peer again.
package storeclient

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"sync/atomic"

	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/format/erasure"
	"github.com/fedstore/fedstore/internal/network/transport"
)

const (
	// MaxRangeCount bounds the ranges of one read: one for each record of a full stripe, twice over.
	MaxRangeCount = 16384
	// MaxPreparedCount bounds the regenerations of one PrepareRegenerations.
	MaxPreparedCount = 32
	// maxResponseSize bounds a protobuf response. An acknowledgement of the widest layout is 1 KiB.
	maxResponseSize = 64 << 10
)

// PutGroup uploads the group stream in body to the store of stripe.Groups[groupIndex], and returns
// once its fragments are synced. logIndex is a durability log index that holds the reservation. The
// caller must compare the acknowledged hashes with its own. A Read of body may outlast the call.
func PutGroup(ctx context.Context, dialer *transport.Dialer, stripe *pb.Stripe, groupIndex int, logIndex uint64, body io.Reader) (*pb.GroupAcknowledgement, error) {
	geometry, err := erasure.GetStripeGeometry(stripe)
	if err != nil {
		return nil, err
	}
	if groupIndex < 0 || groupIndex >= geometry.GetGroupCount() {
		return nil, errcode.New(errcode.Invalid, "stripe %d has no group %d", stripe.GetId(), groupIndex)
	}
	group := stripe.GetGroups()[groupIndex]
	path := fmt.Sprintf("/v1/groups/%d/%d/%d/%d", stripe.GetId(), groupIndex, group.GetGeneration(), logIndex)
	acknowledgement := &pb.GroupAcknowledgement{}
	response, err := dialer.DoBulk(ctx, transport.GetStoreTarget(group), http.MethodPut, path, body, int64(geometry.GetGroupSize()))
	if err == nil {
		err = readMessage(response, acknowledgement)
	}
	if err != nil {
		return nil, fmt.Errorf("upload group %d of stripe %d to site %q: %w", groupIndex, stripe.GetId(), group.GetSite(), err)
	}
	return acknowledgement, nil
}

// GetUploadStatus returns the progress of the caller's upload of stripeID to the store of group. The
// error is NotFound if the store has no such upload in progress.
func GetUploadStatus(ctx context.Context, dialer *transport.Dialer, group *pb.Group, stripeID uint64) (*pb.UploadStatus, error) {
	status := &pb.UploadStatus{}
	response, err := dialer.DoBulk(ctx, transport.GetStoreTarget(group), http.MethodGet, fmt.Sprintf("/v1/uploads/%d", stripeID), nil, 0)
	if err == nil {
		err = readMessage(response, status)
	}
	if err != nil {
		return nil, fmt.Errorf("get upload status of stripe %d at site %q: %w", stripeID, group.GetSite(), err)
	}
	return status, nil
}

// ReadGroup returns the bytes of request.Ranges, concatenated. The store has checked them against
// their checksums. If it meets damage beyond its local parity, the response ends with an error.
func ReadGroup(ctx context.Context, dialer *transport.Dialer, group *pb.Group, request *pb.ReadGroupRequest) (io.ReadCloser, error) {
	receivedBytes, isRepairTraffic := ctx.Value(repairTrafficKey{}).(*atomic.Int64)
	if isRepairTraffic {
		request = proto.CloneOf(request)
		request.IsRepairTraffic = true
	}
	encoded, err := proto.Marshal(request)
	if err != nil {
		return nil, errcode.New(errcode.Invalid, "encode read of stripe %d: %w", request.GetStripeId(), err)
	}
	var size uint64
	for _, part := range request.GetRanges() {
		size += part.GetLength()
	}
	response, err := dialer.DoBulk(transport.WithTransferSize(ctx, size), transport.GetStoreTarget(group), http.MethodPost, "/v1/read", bytes.NewReader(encoded), int64(len(encoded)))
	if err != nil {
		return nil, fmt.Errorf("read group %d of stripe %d at site %q: %w", request.GetGroupIndex(), request.GetStripeId(), group.GetSite(), err)
	}
	if isRepairTraffic {
		return countedResponse{response, receivedBytes}, nil
	}
	return response, nil
}

// RegenerateGroup asks the owner's agent at target to encode a group of a committed stripe again, and
// returns the group stream. The caller is the target of that group's repair, reserved at logIndex.
func RegenerateGroup(ctx context.Context, dialer *transport.Dialer, target transport.Target, stripeID uint64, groupIndex int, logIndex uint64) (io.ReadCloser, error) {
	response, err := dialer.DoBulk(ctx, target, http.MethodGet, fmt.Sprintf("/v1/regenerated-groups/%d/%d/%d", stripeID, groupIndex, logIndex), nil, 0)
	if err != nil {
		return nil, fmt.Errorf("regenerate group %d of stripe %d at %s: %w", groupIndex, stripeID, target, err)
	}
	return response, nil
}

// PrepareRegenerations announces calls of RegenerateGroup to the agent at target. It returns, once the
// agent is ready for them, the indexes of those that it would refuse.
func PrepareRegenerations(ctx context.Context, dialer *transport.Dialer, target transport.Target, regenerations []*pb.Regeneration) (refusedIndexes []uint32, err error) {
	encoded, err := proto.Marshal(&pb.PrepareRegenerationsRequest{Regenerations: regenerations})
	if err != nil {
		return nil, errcode.New(errcode.Invalid, "encode %d regenerations: %w", len(regenerations), err)
	}
	result := &pb.PrepareRegenerationsResponse{}
	response, err := dialer.DoBulk(ctx, target, http.MethodPost, "/v1/regenerations", bytes.NewReader(encoded), int64(len(encoded)))
	if err == nil {
		err = readMessage(response, result)
	}
	if err != nil {
		return nil, fmt.Errorf("prepare %d regenerations at %s: %w", len(regenerations), target, err)
	}
	return result.RefusedIndexes, nil
}

func readMessage(response io.ReadCloser, message proto.Message) error {
	defer response.Close()
	encoded, err := io.ReadAll(io.LimitReader(response, maxResponseSize))
	if err != nil {
		return errcode.New(errcode.Unavailable, "read response: %w", err)
	}
	if err := proto.Unmarshal(encoded, message); err != nil {
		return fmt.Errorf("decode response of %d bytes: %w", len(encoded), err)
	}
	return nil
}
