package origin

import (
	"bytes"
	"context"
	"net/http"

	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/errcode"
	"github.com/fedstore/fedstore/internal/pb"
	"github.com/fedstore/fedstore/internal/transport"
)

// Read requests runs of blocks from the agent at target. It calls visit for each block, in the
// order of the request and on the calling goroutine; data is verified, and valid during the call.
// It calls fail at most once per run, possibly after some of its blocks, and continues with the
// next run.
//
// If Read returns nil, every run was completed or failed. An error of visit is returned unchanged,
// and an interrupted response is errcode.Unavailable.
func Read(ctx context.Context, dialer *transport.Dialer, target transport.Target, request *pb.ReadOriginRequest,
	visit func(runIndex int, blockIndex uint64, data []byte) error, fail func(runIndex int, err error)) error {
	if err := validateRequest(request); err != nil {
		return err
	}
	encoded, err := proto.Marshal(request)
	if err != nil {
		return errcode.New(errcode.Invalid, "encode origin request: %w", err)
	}
	if len(encoded) > MaxRequestSize {
		return errcode.New(errcode.Invalid, "origin request has %d bytes; the maximum is %d", len(encoded), MaxRequestSize)
	}
	body, err := dialer.DoBulk(ctx, target, http.MethodPost, Path, bytes.NewReader(encoded), int64(len(encoded)))
	if err != nil {
		return err
	}
	defer body.Close()
	return (&responseReader{runs: request.Runs, visit: visit, fail: fail}).readResponse(body)
}
