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

// Read sends request to the agent at target, and decodes the response as ReadResponse does.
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
	return ReadResponse(body, request, visit, fail)
}
