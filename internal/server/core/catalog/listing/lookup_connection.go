package listing

import (
	"context"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/network/transport"
	"github.com/fedstore/fedstore/internal/server/core/catalog/view"
)

// ServeLookups answers the StatRequests of a lookup connection.
func (s *Service) ServeLookups(ctx context.Context, connection *transport.LookupConnection) {
	r, err := s.core.BeginRequest(ctx, view.ReaderRoles...)
	if err != nil {
		return // The client's gRPC call reports the cause.
	}
	r.MustNotWait = true
	endedContext, cancel := context.WithCancel(ctx)
	cancel() // The check must not wait either.
	checkRequest := s.core.Runtime.Server.BindRequestCheck(endedContext, pb.Catalog_Stat_FullMethodName)
	runLookupPipeline(ctx, connection, func(lookup *pendingLookup) {
		lookup.request = *r
		err := view.ErrWouldWait
		var limiter *readLimiter // The connection's reader has only one lookup running.
		if lookup.isOverlapping {
			limiter = &s.reads
		}
		if checkRequest(&lookup.message) == nil {
			lookup.reply.Response, err = limiter.statPath(ctx, &lookup.request, &lookup.message)
		}
		lookup.reply.ReadPositions = lookup.request.GetReadPositions(err)
		if err != nil {
			lookup.reply.Failure = errcode.ToFailure(err)
		}
	})
}
