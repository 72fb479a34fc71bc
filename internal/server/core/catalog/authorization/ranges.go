package authorization

import (
	"context"
	"errors"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/server/core/catalog/linktargets"
	"github.com/fedstore/fedstore/internal/server/core/catalog/listing"
	"github.com/fedstore/fedstore/internal/server/core/catalog/view"
)

func (s *Service) LocateRanges(ctx context.Context, message *pb.LocateRangesRequest) (*pb.LocateRangesResponse, error) {
	return view.ServeUnary(ctx, s.core, message, locateRanges, pb.CatalogClient.LocateRanges, view.ReaderRoles...)
}

func locateRanges(ctx context.Context, r *view.Request, message *pb.LocateRangesRequest) (*pb.LocateRangesResponse, error) {
	file := message.File
	if count := len(message.OriginStripeIds); file == nil || count > listing.MaxLocatedStripeCount {
		return nil, errcode.New(errcode.Invalid, "the request has no file or %d origin stripes, expected at most %d",
			count, listing.MaxLocatedStripeCount)
	}
	if err := r.ConfirmGroups(ctx, raftgroup.Access, raftgroup.Durability); err != nil {
		return nil, err
	}
	resolved, err := r.Resolutions.ResolveName(r.Caller, message.Name)
	if err == nil {
		resolved, err = linktargets.WithholdItems(ctx, r, resolved)
	}
	if err != nil {
		return nil, err
	}
	e := newEvaluation(r, resolved, r.Caller, pb.ReadPurpose_READ_PURPOSE_FRAGMENTS)
	refusal, err := e.checkFile(ctx, e.findCollection(file.CollectionId), file)
	if err = errors.Join(err, e.closeCursors()); err != nil {
		return nil, err
	} else if refusal != nil {
		return nil, errcode.FromFailure(refusal)
	}
	return listing.LocateCopy(r.Core, message)
}
