package client

import (
	"bytes"
	"context"
	"io"
	"net/http"

	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/fetch"
	"github.com/fedstore/fedstore/internal/network/keyclient"
	"github.com/fedstore/fedstore/internal/network/origin"
	"github.com/fedstore/fedstore/internal/network/profile"
	"github.com/fedstore/fedstore/internal/network/storeclient"
	"github.com/fedstore/fedstore/internal/network/transport"
)

// federation implements fetch.Federation over the network.
type federation struct {
	*keyclient.Client
	profile *profile.Profile
	catalog pb.CatalogClient
}

func (f *federation) ResolveFetch(ctx context.Context, request *pb.ResolveFetchRequest) (fetch.PageStream, error) {
	return f.catalog.ResolveFetch(ctx, request)
}

func (f *federation) GetName(ctx context.Context, name string) (*pb.NameInfo, error) {
	return f.catalog.GetName(ctx, &pb.GetNameRequest{Name: name, Consistency: &pb.Consistency{Linearizable: true}})
}

func (f *federation) IsSiteDown(site string) bool {
	state := f.profile.Trust.GetSite(site).GetState()
	return state == pb.SiteState_SITE_STATE_UNREACHABLE || state == pb.SiteState_SITE_STATE_LOST
}

func (f *federation) OpenOrigin(ctx context.Context, collection *pb.Collection, failureCount int, request *pb.ReadOriginRequest) (io.ReadCloser, error) {
	target, err := getAgentTarget(ctx, f.profile, collection.GetAgentSite(), collection.GetAgentName(), failureCount)
	if err != nil {
		return nil, err
	}
	body, err := proto.Marshal(request)
	if err != nil {
		return nil, err
	}
	return f.profile.Dialer.DoBulk(ctx, target, http.MethodPost, origin.Path, bytes.NewReader(body), int64(len(body)))
}

func (f *federation) OpenGroup(ctx context.Context, group *pb.Group, request *pb.ReadGroupRequest) (io.ReadCloser, error) {
	return storeclient.ReadGroup(ctx, f.profile.Dialer, group, request)
}

// getAgentTarget returns a route to an agent. Each failure moves to the site's next gateway.
func getAgentTarget(ctx context.Context, user *profile.Profile, siteName, agentName string, failureCount int) (transport.Target, error) {
	site, err := user.Trust.WaitForSite(ctx, siteName)
	if err != nil {
		return transport.Target{}, err
	}
	targets := transport.GetAgentTargets(site, agentName)
	if len(targets) == 0 {
		return transport.Target{}, errcode.New(errcode.Unavailable, "site %q has no gateway", siteName)
	}
	return targets[failureCount%len(targets)], nil
}
