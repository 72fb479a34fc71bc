package federation

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/network/transport"
	"github.com/fedstore/fedstore/internal/state/placement"
)

// addressCheckTimeout bounds the connection with which a core tests an address.
const addressCheckTimeout = 5 * time.Second

// checkNewAddresses tests each address of request that site does not have yet.
func (s *service) checkNewAddresses(ctx context.Context, site *pb.Site, request *pb.UpdateSiteRequest) error {
	var checks []*pb.CheckAddressRequest
	if request.CoreAddress != nil && *request.CoreAddress != site.CoreAddress {
		checks = append(checks, &pb.CheckAddressRequest{Role: string(principal.RoleCore), Address: *request.CoreAddress})
	}
	// `site add-node` appends a gateway before that can start. Peers
	// skip a further gateway that does not answer.
	gateways := request.GatewayAddresses
	if request.IsAddingGateway && len(gateways) > 0 && slices.Equal(gateways[:len(gateways)-1], site.GatewayAddresses) {
		gateways = nil
	}
	for _, address := range gateways {
		if !slices.Contains(site.GatewayAddresses, address) {
			checks = append(checks, &pb.CheckAddressRequest{Role: string(principal.RoleGateway), Address: address})
		}
	}
	for _, check := range checks {
		check.Site = site.Name
		if err := s.checkAddressFromSites(ctx, check); err != nil {
			return err
		}
	}
	return nil
}

// checkAddressFromSites requires that at least half of the other sites that take part reach the
// address. If none takes part, this core's own test decides.
func (s *service) checkAddressFromSites(ctx context.Context, check *pb.CheckAddressRequest) error {
	ctx, cancel := context.WithTimeout(ctx, addressCheckTimeout+siteProbeTimeout)
	defer cancel()
	sites := s.runtime.Trust.GetRegistry().Sites
	responses := make([]*pb.CheckAddressResponse, len(sites))
	var ownResponse *pb.CheckAddressResponse
	var calls sync.WaitGroup
	for i, site := range sites {
		calls.Go(func() {
			if site.Name == s.runtime.Principal.Site {
				ownResponse = s.runAddressCheck(ctx, check)
				if site.Name != check.Site {
					responses[i] = ownResponse
				}
			} else if site.Name != check.Site && placement.IsOnline(site.State) {
				if client, err := s.getReachabilityClient(site); err == nil {
					responses[i], _ = client.CheckAddress(ctx, check) // A core that does not answer abstains.
				}
			}
		})
	}
	calls.Wait()
	responses = slices.DeleteFunc(responses, func(response *pb.CheckAddressResponse) bool { return response == nil })
	if len(responses) == 0 {
		responses = append(responses, ownResponse)
	}
	failureCount, firstFailure := 0, ""
	for _, response := range responses {
		if response.GetFailure() != "" {
			failureCount, firstFailure = failureCount+1, cmp.Or(firstFailure, response.Failure)
		}
	}
	if 2*failureCount <= len(responses) {
		return nil
	}
	return errcode.New(errcode.Conflict,
		"address %q was not recorded, because %d of %d sites do not reach the %s there (%s); "+
			"start the node at that address first", check.Address, failureCount, len(responses), check.Role, firstFailure)
}

// CheckAddress implements pb.ReachabilityServer.
func (s *service) CheckAddress(ctx context.Context, request *pb.CheckAddressRequest) (*pb.CheckAddressResponse, error) {
	if _, err := transport.RequirePeer(ctx, principal.RoleCore); err != nil {
		return nil, err
	}
	if err := validateAddresses([]string{request.Address}); err != nil {
		return nil, err
	}
	return s.runAddressCheck(ctx, request), nil
}

func (s *service) runAddressCheck(ctx context.Context, check *pb.CheckAddressRequest) *pb.CheckAddressResponse {
	peer := principal.Principal{Site: check.Site, Role: principal.Role(check.Role)}
	if err := s.checkTarget(ctx, transport.Target{Address: check.Address, Peer: peer}); err != nil {
		return &pb.CheckAddressResponse{Failure: string([]rune(err.Error()))}
	}
	return &pb.CheckAddressResponse{}
}

func (s *service) checkTarget(ctx context.Context, target transport.Target) error {
	ctx, cancel := context.WithTimeout(ctx, addressCheckTimeout)
	defer cancel()
	return s.runtime.Dialer.CheckAddress(ctx, target)
}

func (s *service) getReachabilityClient(site *pb.Site) (pb.ReachabilityClient, error) {
	connection, err := s.runtime.Dialer.GetConnection(transport.GetCoreTarget(site), "")
	return pb.NewReachabilityClient(connection), err
}
