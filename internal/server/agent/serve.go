package agent

import (
	"context"
	"net/http"
	"time"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/format/content"
	"github.com/fedstore/fedstore/internal/network/origin"
	"github.com/fedstore/fedstore/internal/network/transport"
	"github.com/fedstore/fedstore/internal/server/agent/originals"
)

// authorizationTimeout bounds the search for a core with a majority.
const authorizationTimeout = 15 * time.Second

// serveOrigin handles POST /v1/origin.
func (a *agent) serveOrigin(response http.ResponseWriter, httpRequest *http.Request) error {
	ctx := httpRequest.Context()
	peer, err := transport.RequirePeer(ctx, principal.RoleUser, principal.RoleAgent)
	if err != nil {
		return err
	}
	request, err := origin.DecodeRequest(httpRequest.Body)
	if err != nil {
		return err
	}
	isRemote := peer.Site != a.runtime.Principal.Site
	if isRemote {
		defer a.originLoad.AddRequest(peer.Site, request)()
	}
	refusals, err := a.authorizeRead(ctx, peer, request)
	if err == nil && isRemote {
		err = a.originLoad.WriteSiteCount(response, request)
	}
	if err != nil {
		return err
	}
	source := a.originals.NewSource(originals.PurposeFetch)
	defer source.CloseRoots()
	return origin.WriteResponse(ctx, a.foreground.WrapResponse(response, peer.Site), request, source, refusals)
}

// authorizeRead returns the refused runs by index, or an error if peer may read nothing.
func (a *agent) authorizeRead(ctx context.Context, peer principal.Principal, request *pb.ReadOriginRequest) (map[uint32]*pb.Failure, error) {
	ctx, cancel := context.WithTimeout(ctx, authorizationTimeout)
	defer cancel()
	files := make([]*pb.FileVersion, len(request.Runs))
	for i, run := range request.Runs {
		files[i] = &pb.FileVersion{CollectionId: run.File.CollectionId, Path: run.File.Path, Hash: run.File.Hash}
	}
	response, err := a.registry.Catalog.Authorize(ctx, &pb.AuthorizeRequest{
		Subject: transport.ToSubject(peer), Name: request.Name, Purpose: pb.ReadPurpose_READ_PURPOSE_ORIGIN, Files: files,
		ListsCollections: !a.registry.HasOwner(),
	})
	// The agent of a disabled owner gets no epoch, but still serves.
	for _, collection := range response.GetCollections() {
		if a.registry.GetCollection(collection.Id) == nil {
			a.registry.SetCollection(collection, 0)
		}
	}
	if err == nil && len(response.Collections) == 0 {
		_, err = a.registry.GetOwner(ctx) // A core before federation version 3 lists the collections only with an epoch.
	}
	return response.GetRefusedFiles(), err
}

// maxRegenerationDelay is how long a read of a collection may be blocked before repair stops using its originals.
const maxRegenerationDelay = 10 * time.Second

// openCollectionSource implements protect.SourceOpener.
func (a *agent) openCollectionSource(
	ctx context.Context, stripe *pb.Stripe, repairLogIndex uint64,
) (*pb.Collection, content.Source, func(), error) {
	collectionID := stripe.GetCollectionId()
	if _, err := a.registry.GetOwner(ctx); err != nil {
		return nil, nil, nil, err
	}
	collection := a.registry.GetCollection(collectionID)
	if collection == nil {
		return nil, nil, nil, errcode.New(errcode.NotFound, "agent %q does not publish collection %d", a.runtime.Principal.GetAddress(), collectionID)
	}
	if err := a.registry.CheckRestoredStripeRegion(collection, stripe, repairLogIndex); err != nil {
		return nil, nil, nil, err
	}
	// Decoding is faster than waiting, and a blocked request would hold memory that other collections need.
	if a.registry.GetState(collection.Name).FileCalls.DescribeOverdueCall(maxRegenerationDelay) != "" {
		return nil, nil, nil, errcode.New(errcode.Corrupt, "the originals of collection %d do not respond", collectionID)
	}
	opened := a.originals.NewSource(originals.PurposeRegeneration)
	return collection, opened, opened.CloseRoots, nil
}
