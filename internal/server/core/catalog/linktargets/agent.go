package linktargets

import (
	"context"
	"errors"
	"io"

	"google.golang.org/grpc"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/network/transport"
	"github.com/fedstore/fedstore/internal/server/core/catalog/view"
)

var errOldAgent = errcode.New(errcode.Unavailable, "the agent lacks the method, and needs an upgrade")

type ScanningCall func(
	pb.ScanningClient, context.Context, *pb.ScanRequest, ...grpc.CallOption,
) (grpc.ServerStreamingClient[pb.ScanProgress], error)

// CallScanning tries each gateway of the collection's agent, and returns the messages that have a result. reason
// explains a failure.
func CallScanning(
	ctx context.Context, r *view.Request, collection *pb.Collection, call ScanningCall, message *pb.ScanRequest, reason string,
) (results []*pb.ScanProgress, err error) {
	r.Progress.SetStallReason(reason)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	err = errcode.New(errcode.Unavailable, "site %q has no gateway", collection.AgentSite)
	site := r.Runtime.Trust.GetSite(collection.AgentSite)
	for _, target := range transport.GetAgentTargets(site, collection.AgentName) {
		connection, dialErr := r.Runtime.Dialer.GetConnection(target, "")
		if dialErr != nil {
			return nil, dialErr
		}
		var stream grpc.ServerStreamingClient[pb.ScanProgress]
		stream, err = call(pb.NewScanningClient(connection), ctx, message)
		for results = nil; err == nil && len(results) <= len(message.Paths)+len(message.Links); {
			var progress *pb.ScanProgress
			if progress, err = stream.Recv(); err == nil {
				r.Progress.AddWork()
			}
			if progress.GetPosition() != nil || progress.GetLink() != nil || progress.GetLinkTarget() != nil {
				results = append(results, progress)
			}
		}
		switch {
		case err == nil:
			return nil, errcode.New(errcode.Other, "the agent sent more than %d results", len(results)-1)
		case errors.Is(err, io.EOF):
			r.Progress.SetStallReason("")
			return results, nil
		case errcode.IsUnimplemented(err):
			return nil, errOldAgent
		}
		err = errcode.New(errcode.Get(err), "%s", transport.GetRPCMessage(err))
		if errcode.Get(err) != errcode.Unavailable {
			break
		}
	}
	return nil, errcode.New(errcode.Get(err), "%s: %w", reason, err)
}
