package agent

import (
	"context"
	"net/http"
	"time"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/network/origin"
	"github.com/fedstore/fedstore/internal/network/transport"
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
	refusals, err := a.authorizeRead(ctx, peer, request)
	if err != nil {
		return err
	}
	source := a.newSource()
	source.purpose = purposeFetch
	defer source.closeRoots()
	return origin.WriteResponse(ctx, response, request, source, refusals)
}

// authorizeRead returns the refused runs by index, or an error if peer may read nothing.
func (a *agent) authorizeRead(ctx context.Context, peer principal.Principal, request *pb.ReadOriginRequest) (map[uint32]*pb.Failure, error) {
	ctx, cancel := context.WithTimeout(ctx, authorizationTimeout)
	defer cancel()
	files := make([]*pb.FileVersion, len(request.Runs))
	for i, run := range request.Runs {
		files[i] = &pb.FileVersion{CollectionId: run.File.CollectionId, Path: run.File.Path, Hash: run.File.Hash}
	}
	a.mutex.Lock()
	hasEpoch := a.owner != ""
	a.mutex.Unlock()
	response, err := a.catalog.Authorize(ctx, &pb.AuthorizeRequest{
		Subject: transport.ToSubject(peer), Name: request.Name, Purpose: pb.ReadPurpose_READ_PURPOSE_ORIGIN, Files: files,
		ListsCollections: !hasEpoch,
	})
	// The agent of a disabled owner gets no epoch, but still serves.
	for _, collection := range response.GetCollections() {
		if a.getCollection(collection.Id) == nil {
			a.setCollection(collection, 0)
		}
	}
	if err == nil && len(response.Collections) == 0 {
		_, err = a.getOwner(ctx) // A core before federation version 3 lists the collections only with an epoch.
	}
	return response.GetRefusedFiles(), err
}
