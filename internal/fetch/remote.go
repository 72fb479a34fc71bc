package fetch

import (
	"bytes"
	"context"
	"io"
	"net/http"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/network/identity"
	"github.com/fedstore/fedstore/internal/network/keyclient"
	"github.com/fedstore/fedstore/internal/network/origin"
	"github.com/fedstore/fedstore/internal/network/peerhealth"
	"github.com/fedstore/fedstore/internal/network/storeclient"
	"github.com/fedstore/fedstore/internal/network/transport"
)

// remote implements Federation over the network.
type remote struct {
	*keyclient.Client
	catalog pb.CatalogClient
	dialer  *transport.Dialer
	trust   *identity.Trust
}

// NewRemote returns the Federation that a user or an agent reaches through core and dialer.
func NewRemote(core grpc.ClientConnInterface, dialer *transport.Dialer, trust *identity.Trust) Federation {
	return &remote{
		Client: keyclient.New(dialer, trust), catalog: pb.NewCatalogClient(core), dialer: dialer, trust: trust,
	}
}

func (r *remote) LocateRanges(ctx context.Context, request *pb.LocateRangesRequest) (*pb.LocateRangesResponse, error) {
	response, err := r.catalog.LocateRanges(ctx, request)
	return response, errcode.FromRPC(err)
}

func (r *remote) ResolveFetch(ctx context.Context, request *pb.ResolveFetchRequest) (PageStream, error) {
	request.ChecksUnstable, request.ChecksReplaced = true, true
	request.Consistency = &pb.Consistency{Linearizable: true} // The connection may add read positions.
	return r.catalog.ResolveFetch(ctx, request)
}

func (r *remote) GetName(ctx context.Context, name string) (*pb.NameInfo, error) {
	return r.catalog.GetName(ctx, &pb.GetNameRequest{Name: name, Consistency: &pb.Consistency{Linearizable: true}})
}

func (r *remote) GetFederationID() string { return r.trust.GetRegistry().GetFederationId() }

func (r *remote) IsSiteDown(site string) bool {
	state := r.trust.GetSite(site).GetState()
	return state == pb.SiteState_SITE_STATE_UNREACHABLE || state == pb.SiteState_SITE_STATE_LOST
}

func (r *remote) GetLinkRates(site string) (readerRate, siteRate uint64) {
	readerSite := r.dialer.GetSite()
	if site != readerSite {
		siteRate = r.trust.GetSite(site).GetLinkBytesPerSecond()
	}
	return r.trust.GetSite(readerSite).GetLinkBytesPerSecond(), siteRate
}

func (r *remote) OpenOrigin(
	ctx context.Context, collection *pb.Collection, failureCount int, request *pb.ReadOriginRequest,
) (io.ReadCloser, error) {
	target, err := GetAgentTarget(ctx, r.trust, collection.GetAgentSite(), collection.GetAgentName(), failureCount)
	if err != nil {
		return nil, err
	}
	body, err := proto.Marshal(request)
	if err != nil {
		return nil, err
	}
	return r.dialer.DoBulk(transport.WithTransferSize(ctx, origin.GetContentSize(request)), target, http.MethodPost, origin.Path, bytes.NewReader(body), int64(len(body)))
}

func (r *remote) GetAgentArrivals(site, name string) peerhealth.Arrivals {
	return r.dialer.GetArrivals(principal.Principal{Site: site, Role: principal.RoleAgent, Name: name})
}

func (r *remote) GetStoreArrivals(group *pb.Group) peerhealth.Arrivals {
	return r.dialer.GetArrivals(transport.GetStoreTarget(group).Peer)
}

func (r *remote) OpenGroup(ctx context.Context, group *pb.Group, request *pb.ReadGroupRequest) (io.ReadCloser, error) {
	return storeclient.ReadGroup(ctx, r.dialer, group, request)
}

// GetAgentTarget returns a route to an agent. Each failure moves to the site's next gateway.
func GetAgentTarget(
	ctx context.Context, trust *identity.Trust, siteName, agentName string, failureCount int,
) (transport.Target, error) {
	site, err := trust.WaitForSite(ctx, siteName)
	if err != nil {
		return transport.Target{}, err
	}
	targets := transport.GetAgentTargets(site, agentName)
	if len(targets) == 0 {
		return transport.Target{}, errcode.New(errcode.Unavailable, "site %q has no gateway", siteName)
	}
	return targets[failureCount%len(targets)], nil
}
