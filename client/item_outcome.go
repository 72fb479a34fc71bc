package client

import (
	"context"
	"strings"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
)

// unchangedText is how every release's core reports that its own attempt at a request had no effect.
const unchangedText = "nothing was changed"

// detectInterruptions returns an option that records each try, at any core, that ends without an outcome before ctx.
func (i *itemChange) detectInterruptions(ctx context.Context) grpc.CallOption {
	return grpc.OnFinish(func(err error) {
		isInterrupted := errcode.Get(err) == errcode.Unavailable || status.Code(err) == codes.Canceled
		if isInterrupted && ctx.Err() == nil && !strings.Contains(err.Error(), unchangedText) {
			i.mayHaveCommitted.Store(true)
		}
	})
}

// detectCommit checks a timed-out request, whose core may have gone on after its last message.
func (i *itemChange) detectCommit(ctx context.Context, request *pb.ProjectRequest) {
	ctx, cancel := context.WithTimeout(ctx, blockedReadTimeout)
	defer cancel()
	current, err := i.client.readCurrentProject(ctx, request.Project)
	if err != nil || current.GetVersion() != request.ReadVersion {
		i.mayHaveCommitted.Store(true)
	}
}

// correctOutcome takes unchangedText out of err if that need not hold for the request's other attempts.
func (i *itemChange) correctOutcome(err error) error {
	if err == nil || !i.mayHaveCommitted.Load() || !strings.Contains(err.Error(), unchangedText) {
		return err
	}
	return errcode.New(errcode.Get(err), "%s; an interrupted attempt may have taken effect, so list the project",
		strings.Replace(err.Error(), unchangedText, "the last attempt failed", 1))
}
