package keyholder

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/format/pack"
	"github.com/fedstore/fedstore/internal/format/threshold"
	"github.com/fedstore/fedstore/internal/network/identity"
	"github.com/fedstore/fedstore/internal/network/keyclient"
	"github.com/fedstore/fedstore/internal/network/transport"
	"github.com/fedstore/fedstore/internal/state/access/keyepoch"
)

// Limits of one request, at least twice what keyclient sends.
const (
	maxFileCount   = 1024
	maxStripeCount = 64
)

const (
	// authorizeTimeout bounds the search for a core with a majority.
	authorizeTimeout = 15 * time.Second
	// announcementLifetime is how long the authorization of an announcement is used, so that a call
	// that is held open does not outlast a revocation.
	announcementLifetime = time.Second
)

type service struct {
	pb.UnimplementedKeyHolderServer
	shares    *shareStore
	addresses *addressTracker
	trust     *identity.Trust
	catalog   pb.CatalogClient
	// disconnectedSince is nil while a core sends the key state.
	disconnectedSince atomic.Pointer[time.Time]
}

// decision is a capsule that the reader may open, or the reason why not.
type decision struct {
	capsule     *threshold.VerifiedCapsule
	packCapsule []byte
	failure     *pb.Failure
}

// authorizeFunc asks a core, by a linearizable read that starts within the reader's call.
type authorizeFunc func(context.Context, *pb.AuthorizeRequest) (*pb.AuthorizeResponse, error)

func (s *service) authorizeRead(ctx context.Context, check *pb.AuthorizeRequest) (*pb.AuthorizeResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, authorizeTimeout)
	defer cancel()
	return s.catalog.Authorize(ctx, check)
}

func (s *service) ProveShares(ctx context.Context, request *pb.ProveSharesRequest) (*pb.ProveSharesResponse, error) {
	if _, err := transport.RequirePeer(ctx, principal.RoleCore, principal.RoleGateway); err != nil {
		return nil, err
	}
	if size := len(request.GetChallenge()); size != threshold.SecretSize {
		return nil, errcode.New(errcode.Invalid, "challenge has %d bytes, expected %d", size, threshold.SecretSize)
	}
	// Proofs would make every resharing wait for a holder that can neither join it nor authorize a read.
	if since := s.disconnectedSince.Load(); since != nil && time.Since(*since) > authorizeTimeout {
		return nil, errcode.New(errcode.Unavailable, "the gateway has reached no core for over %s", authorizeTimeout)
	}
	s.addresses.recordDialledAddress(request.GetDialledAddress())
	readAfter, provedEpochs := time.Now(), request.GetProvedEpochs()
	if held := s.shares.held.Load(); held.changeCount == request.GetKnownChangeCount() {
		// The delayed calls of all cores end together, so that one read of the disks serves them.
		delay := keyclient.ProofInterval - readAfter.Sub(s.shares.loadTime)%keyclient.ProofInterval
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-held.replaced:
			readAfter = time.Now()
		case <-time.After(delay):
			readAfter, provedEpochs = readAfter.Add(delay), nil
		}
	}
	held, err := s.shares.verifyFile(readAfter)
	if err != nil {
		return nil, err
	}
	response := &pb.ProveSharesResponse{ChangeCount: held.changeCount}
	for _, share := range held.shares {
		if onlyEpoch := request.GetOnlyEpoch(); onlyEpoch != 0 && onlyEpoch != share.getEpoch() {
			continue
		}
		if slices.Contains(provedEpochs, share.getEpoch()) {
			response.Proofs = append(response.Proofs, &pb.ShareProof{Epoch: share.stored.GetEpoch()})
			continue
		}
		proof, err := share.share.ProveShare(share.stored.GetEpoch(), (*threshold.Secret)(request.GetChallenge()))
		if err != nil {
			return nil, err
		}
		response.Proofs = append(response.Proofs, proof)
	}
	return response, nil
}

func (s *service) GetPartials(ctx context.Context, request *pb.PartialsRequest) (*pb.PartialsResponse, error) {
	return s.answerRequest(ctx, request, s.authorizeRead)
}

func (s *service) GetAnnouncedPartials(stream pb.KeyHolder_GetAnnouncedPartialsServer) error {
	ctx := stream.Context()
	announcement, err := stream.Recv()
	if err != nil {
		return err
	}
	announced, err := newCheck(ctx, announcement)
	if err != nil {
		return err
	}
	for _, file := range announcement.GetFiles() {
		announced.Files = append(announced.Files, toFileVersion(file))
	}
	start := time.Now()
	authorization, err := s.authorizeRead(ctx, announced)
	if err != nil {
		return err
	}
	request, err := stream.Recv()
	if err != nil {
		return err
	}
	response, err := s.answerRequest(ctx, request, func(ctx context.Context, check *pb.AuthorizeRequest) (*pb.AuthorizeResponse, error) {
		if time.Since(start) < announcementLifetime && proto.Equal(check, announced) {
			return authorization, nil
		}
		return s.authorizeRead(ctx, check)
	})
	if err != nil {
		return err
	}
	return stream.SendAndClose(response)
}

func toFileVersion(request *pb.FileCapsuleRequest) *pb.FileVersion {
	return &pb.FileVersion{CollectionId: request.GetCollectionId(), Path: request.GetPath(), Hash: request.GetHash()}
}

// newCheck validates the caller and the size of request. The result names no file or stripe yet.
func newCheck(ctx context.Context, request *pb.PartialsRequest) (*pb.AuthorizeRequest, error) {
	peer, err := transport.RequirePeer(ctx, principal.RoleUser, principal.RoleAgent)
	if err != nil {
		return nil, err
	}
	fileCount, rangeCount, stripeCount := len(request.GetFiles()), len(request.GetRanges()), len(request.GetStripeIds())
	largestCount := max(fileCount, rangeCount, stripeCount)
	if largestCount == 0 || largestCount != fileCount+rangeCount+stripeCount || largestCount > maxFileCount || stripeCount > maxStripeCount {
		return nil, errcode.New(errcode.Invalid, "request has %d files, %d ranges and %d stripes, expected either 1 to %d files "+
			"or ranges, or 1 to %d stripes", fileCount, rangeCount, stripeCount, maxFileCount, maxStripeCount)
	}
	return &pb.AuthorizeRequest{Subject: transport.ToSubject(peer), Name: request.GetName(), Purpose: pb.ReadPurpose_READ_PURPOSE_KEYS}, nil
}

func (s *service) answerRequest(ctx context.Context, request *pb.PartialsRequest, authorize authorizeFunc) (*pb.PartialsResponse, error) {
	check, err := newCheck(ctx, request)
	if err != nil {
		return nil, err
	}
	held := s.shares.getShare(request.GetEpoch())
	if held == nil {
		current := keyepoch.ListKeys(s.shares.keyState.Load()).Find(request.GetKeyId())
		if current.GetEpoch() > request.GetEpoch() && s.shares.getStoredShare(current) != nil {
			return &pb.PartialsResponse{NewerEpoch: current}, nil
		}
		return nil, errcode.New(errcode.Unavailable, "the gateway has no share of key epoch %d", request.GetEpoch())
	}
	var decisions []decision
	if len(request.GetFiles()) > 0 {
		decisions, err = s.decideFiles(ctx, authorize, held, check, request.GetFiles())
	} else if len(request.GetRanges()) > 0 {
		decisions, err = decideRanges(ctx, authorize, held.share.Sharing, check, request.GetRanges())
	} else {
		decisions, err = decideStripes(ctx, authorize, held.share.Sharing, check, request.GetStripeIds())
	}
	if err != nil {
		return nil, err
	}
	return &pb.PartialsResponse{Results: computeResults(held.share, decisions, request.GetProve())}, nil
}

// decideFiles verifies each capsule against the label of the named file, then authorizes that file.
func (s *service) decideFiles(
	ctx context.Context, authorize authorizeFunc, held *heldShare, check *pb.AuthorizeRequest,
	requests []*pb.FileCapsuleRequest,
) ([]decision, error) {
	files, capsules := make([]*pb.FileVersion, len(requests)), make([]threshold.LabelledCapsule, len(requests))
	for i, request := range requests {
		files[i] = toFileVersion(request)
		capsules[i] = threshold.LabelledCapsule{Capsule: request.GetCapsule(), Label: keyclient.GetLabel(request)}
		if capsules[i].Label == nil {
			return nil, errcode.New(errcode.Invalid, "the hash of %.200q has %d bytes", request.Path, len(request.Hash))
		}
	}
	decisions := make([]decision, len(requests))
	var checked []*decision // by index in check.Files
	for i, capsule := range held.share.VerifyCapsules(capsules) {
		if capsule == nil {
			decisions[i].failure = errcode.ToFailure(s.explainInvalidCapsule(ctx, held, requests[i], capsules[i]))
			continue
		}
		decisions[i].capsule = capsule
		check.Files, checked = append(check.Files, files[i]), append(checked, &decisions[i])
	}
	if len(checked) == 0 {
		return decisions, nil
	}
	response, err := authorize(ctx, check)
	if err != nil {
		return nil, err
	}
	for i, checkedDecision := range checked {
		if failure, refused := response.GetRefusedFiles()[uint32(i)]; refused {
			*checkedDecision = decision{failure: failure}
		} else if _, isPermitted := slices.BinarySearch(response.GetPermittedFiles(), uint32(i)); !isPermitted {
			return nil, errcode.New(errcode.Unavailable, "the core neither permitted nor refused %q",
				check.Files[i].GetPath())
		}
	}
	return decisions, nil
}

// explainInvalidCapsule tells damage from a request in an epoch of the wrong key, which is what a
// client of version 1 sends when a fetch needs several keys.
func (s *service) explainInvalidCapsule(
	ctx context.Context, requested *heldShare, request *pb.FileCapsuleRequest, capsule threshold.LabelledCapsule,
) error {
	for _, other := range s.shares.listShares() {
		epoch := other.stored.GetEpoch()
		if !keyepoch.IsSameKey(epoch, requested.stored.GetEpoch()) &&
			other.share.VerifyCapsules([]threshold.LabelledCapsule{capsule})[0] != nil {
			return errcode.New(errcode.Invalid,
				"%q is encrypted under federation key %d, but the request is for key %d; "+
					"upgrade fedstore to read files under several keys", request.GetPath(), epoch.GetKeyId(),
				requested.stored.GetEpoch().GetKeyId())
		}
	}
	// A client of version 3 sends no salt of format 1, and would blame the stores for errcode.Corrupt.
	if request.RecordOffset == nil && transport.GetCallerVersion(ctx) < version.V4 {
		return errcode.New(errcode.Invalid, "the key capsule of %q in stripe %d has a salted label, or is damaged; "+
			"upgrade fedstore to read it", request.GetPath(), request.GetStripeId())
	}
	return errcode.New(errcode.Corrupt, "key capsule is damaged or was not made for block %d of %q in stripe %d",
		request.GetFirstBlock(), request.GetPath(), request.GetStripeId())
}

// decideStripes takes each capsule from the manifest in the core's reply, never from the reader. It
// still verifies the label, since a writer chooses the capsule in its manifest.
func decideStripes(ctx context.Context, authorize authorizeFunc, sharing *threshold.Sharing, check *pb.AuthorizeRequest, stripeIDs []uint64) ([]decision, error) {
	check.StripeIds = stripeIDs
	response, err := authorize(ctx, check)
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
