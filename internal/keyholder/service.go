package keyholder

import (
	"context"
	"slices"
	"time"

	"github.com/fedstore/fedstore/internal/errcode"
	"github.com/fedstore/fedstore/internal/identity"
	"github.com/fedstore/fedstore/internal/pack"
	"github.com/fedstore/fedstore/internal/pb"
	"github.com/fedstore/fedstore/internal/threshold"
	"github.com/fedstore/fedstore/internal/transport"
)

// Limits of one request, four times what keyclient sends.
const (
	maxFileCount   = 1024
	maxStripeCount = 64
)

// authorizeTimeout bounds the search for a core with a majority.
const authorizeTimeout = 15 * time.Second

type service struct {
	pb.UnimplementedKeyHolderServer
	shares  *shareStore
	catalog pb.CatalogClient
}

// decision is a capsule that the reader may open, or the reason why not.
type decision struct {
	capsule     *threshold.VerifiedCapsule
	packCapsule []byte
	failure     *pb.Failure
}

func (s *service) GetPartials(ctx context.Context, request *pb.PartialsRequest) (*pb.PartialsResponse, error) {
	peer, err := transport.RequirePeer(ctx, identity.RoleUser, identity.RoleAgent)
	if err != nil {
		return nil, err
	}
	fileCount, stripeCount := len(request.GetFiles()), len(request.GetStripeIds())
	if fileCount > maxFileCount || stripeCount > maxStripeCount || (fileCount == 0) == (stripeCount == 0) {
		return nil, errcode.New(errcode.Invalid, "request has %d files and %d stripes, expected either 1 to %d files or 1 to %d stripes",
			fileCount, stripeCount, maxFileCount, maxStripeCount)
	}
	held := s.shares.getShare(request.GetEpoch())
	if held == nil {
		if current := s.shares.current.Load(); current.GetEpoch() > request.GetEpoch() {
			return &pb.PartialsResponse{NewerEpoch: current}, nil
		}
		return nil, errcode.New(errcode.Unavailable, "the gateway has no share of key epoch %d", request.GetEpoch())
	}
	ctx, cancel := context.WithTimeout(ctx, authorizeTimeout)
	defer cancel()
	check := &pb.AuthorizeRequest{Subject: transport.ToSubject(peer), Name: request.GetName(), Purpose: pb.ReadPurpose_READ_PURPOSE_KEYS}
	var decisions []decision
	if fileCount > 0 {
		decisions, err = s.decideFiles(ctx, held.share.Sharing, check, request.GetFiles())
	} else {
		decisions, err = s.decideStripes(ctx, held.share.Sharing, check, request.GetStripeIds())
	}
	if err != nil {
		return nil, err
	}
	return &pb.PartialsResponse{Results: computeResults(held.share, decisions, request.GetProve())}, nil
}

// decideFiles verifies each capsule against the label of the named file, then authorizes that file.
func (s *service) decideFiles(ctx context.Context, sharing *threshold.Sharing, check *pb.AuthorizeRequest, requests []*pb.FileCapsuleRequest) ([]decision, error) {
	files, capsules := make([]*pb.FileVersion, len(requests)), make([]threshold.LabelledCapsule, len(requests))
	for i, request := range requests {
		files[i] = &pb.FileVersion{CollectionId: request.GetCollectionId(), Path: request.GetPath(), Hash: request.GetHash()}
		extent := &pb.Extent{StripeId: request.GetStripeId(), FirstBlock: request.GetFirstBlock()}
		capsules[i] = threshold.LabelledCapsule{Capsule: request.GetCapsule(), Label: pack.AppendFileLabel(nil, files[i], extent)}
	}
	decisions := make([]decision, len(requests))
	var checked []*decision // by index in check.Files
	for i, capsule := range sharing.VerifyCapsules(capsules) {
		if capsule == nil {
			decisions[i].failure = errcode.ToFailure(errcode.New(errcode.Corrupt, "key capsule is damaged or was not made for block %d of %q in stripe %d",
				requests[i].GetFirstBlock(), requests[i].GetPath(), requests[i].GetStripeId()))
			continue
		}
		decisions[i].capsule = capsule
		check.Files, checked = append(check.Files, files[i]), append(checked, &decisions[i])
	}
	if len(checked) == 0 {
		return decisions, nil
	}
	response, err := s.catalog.Authorize(ctx, check)
	if err != nil {
		return nil, err
	}
	for i, checkedDecision := range checked {
		if failure, refused := response.GetRefusedFiles()[uint32(i)]; refused {
			*checkedDecision = decision{failure: failure}
		}
	}
	return decisions, nil
}

// decideStripes takes each capsule from the manifest in the core's reply, never from the reader. It
// still verifies the label, since a writer chooses the capsule in its manifest.
func (s *service) decideStripes(ctx context.Context, sharing *threshold.Sharing, check *pb.AuthorizeRequest, stripeIDs []uint64) ([]decision, error) {
	check.StripeIds = stripeIDs
	response, err := s.catalog.Authorize(ctx, check)
	if err != nil {
		return nil, err
	}
	decisions := make([]decision, len(stripeIDs))
	for i, stripeID := range stripeIDs {
		index := slices.IndexFunc(response.GetStripes(), func(stripe *pb.Stripe) bool { return stripe.GetId() == stripeID })
		if index < 0 {
			decisions[i].failure = errcode.ToFailure(errcode.New(errcode.Denied, "%q does not give access to every record of stripe %d", check.GetName(), stripeID))
			continue
		}
		capsule := threshold.LabelledCapsule{Capsule: response.GetStripes()[index].GetPackCapsule(), Label: pack.AppendPackLabel(nil, stripeID)}
		decisions[i] = decision{capsule: sharing.VerifyCapsules([]threshold.LabelledCapsule{capsule})[0], packCapsule: capsule.Capsule}
		if decisions[i].capsule == nil {
			decisions[i] = decision{failure: errcode.ToFailure(errcode.New(errcode.Corrupt, "pack capsule was not made for stripe %d", stripeID))}
		}
	}
	return decisions, nil
}

func computeResults(share *threshold.Share, decisions []decision, prove bool) []*pb.PartialResult {
	results := make([]*pb.PartialResult, len(decisions))
	var capsules []*threshold.VerifiedCapsule
	var permitted []*pb.PartialResult
	for i, decision := range decisions {
		results[i] = &pb.PartialResult{Failure: decision.failure, PackCapsule: decision.packCapsule}
		if decision.capsule != nil {
			capsules, permitted = append(capsules, decision.capsule), append(permitted, results[i])
		}
	}
	partials := share.ComputePartials(capsules)
	for i, result := range permitted {
		result.Partial = partials[i][:]
		if prove {
			result.Proof = share.ProvePartial(capsules[i], &partials[i])
		}
	}
	return results
}
