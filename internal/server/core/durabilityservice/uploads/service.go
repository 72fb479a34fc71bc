// Package uploads bounds the stripes that the agents of a site send at a time. Each agent paces itself as if it had the
// whole link, so many of them together overflow its queue, and their timeouts and Raft's expire.
//
// The state is in memory, and affects only speed: an agent without an answer sends anyway.
package uploads

import (
	"cmp"
	"context"
	"sync"
	"time"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/consensus"
	"github.com/fedstore/fedstore/internal/network/bandwidth"
	"github.com/fedstore/fedstore/internal/network/identity"
	"github.com/fedstore/fedstore/internal/network/transport"
	"github.com/fedstore/fedstore/internal/server/core/durabilityservice/callers"
	"github.com/fedstore/fedstore/internal/server/node"
)

// pollTimeout is below the time after which a caller checks that its core is alive.
const pollTimeout = 800 * time.Millisecond

type service struct {
	pb.UnimplementedUploadsServer
	callers *callers.Authorizer
	trust   *identity.Trust
	site    string
	replica *consensus.Node
	// queues maps a site's name to its *queue. The agents of a site whose core is down call another core.
	queues sync.Map
}

// Register serves pb.UploadsServer on runtime.Server.
func Register(runtime *node.Runtime, replica *consensus.Node, authorizer *callers.Authorizer) {
	pb.RegisterUploadsServer(runtime.Server, &service{callers: authorizer, trust: runtime.Trust, site: runtime.Principal.Site, replica: replica})
}

// AdmitUpload implements pb.UploadsServer.
func (s *service) AdmitUpload(ctx context.Context, request *pb.AdmitUploadRequest) (*pb.AdmitUploadResponse, error) {
	publisher, err := s.callers.RequireUnconfirmedPublisher(ctx)
	if err != nil {
		return nil, err
	}
	stored, _ := s.queues.LoadOrStore(publisher.Site, &queue{})
	siteQueue, response := stored.(*queue), &pb.AdmitUploadResponse{}
	var consensusSize uint64
	if publisher.Site == s.site {
		consensusSize, _ = s.replica.GetTraffic()
	}
	declaredRate := s.trust.GetSite(publisher.Site).GetLinkBytesPerSecond()
	siteQueue.observeLink(consensusSize, declaredRate == 0)
	linkRate := cmp.Or(declaredRate, bandwidth.DefaultLinkBytesPerSecond)
	if admitted := siteQueue.updateUpload(publisher, transport.GetCallerHost(ctx), request, linkRate); request.State != pb.AdmitUploadRequest_STATE_ENDED {
		select {
		case <-admitted:
			response.IsAdmitted, response.PacedBytesPerSecond = true, siteQueue.getPacedRate(publisher.Id, request.StripeId)
		case <-time.After(pollTimeout):
		}
	}
	response.SenderCount = siteQueue.countSenders()
	return response, nil
}
