package federation

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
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
		if failure := s.findAddressFailure(ctx, s.runtime.Trust.GetRegistry().Sites, check); failure != "" {
			return errcode.New(errcode.Conflict, "address %q was not recorded, because %s; start the node at that address first",
				check.Address, failure)
		}
	}
	return nil
}

// checkReturn requires what the failure detector does to keep site up: that no majority of the voters fails to reach it.
func (s *service) checkReturn(ctx context.Context, registry *pb.SiteRegistry, site *pb.Site) error {
	voters := slices.DeleteFunc(slices.Clone(registry.Sites), func(other *pb.Site) bool { return !slices.Contains(registry.Voters, other.Name) })
	check := &pb.CheckAddressRequest{Site: site.Name, Role: string(principal.RoleCore), Address: s.getCurrentTarget(site).Address}
	if failure := s.findAddressFailure(ctx, voters, check); failure != "" {
		return errcode.New(errcode.Unavailable, "site %s stays lost, because %s", site.Name, failure)
	}
	return getExpiryError(ctx) // Voters that are still trying have not abstained.
}

// getExpiryError is context.Cause, but does not wait for the timer of ctx: a peer can report the same deadline before that fires.
func getExpiryError(ctx context.Context) error {
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline && !time.Now().Before(deadline) {
		return context.DeadlineExceeded
	}
	return context.Cause(ctx)
}

// findAddressFailure returns "" if at least half of the other sites that take part reach the address. If none takes part,
// this core's own test decides.
func (s *service) findAddressFailure(ctx context.Context, sites []*pb.Site, check *pb.CheckAddressRequest) string {
	ctx, cancel := context.WithTimeout(ctx, addressCheckTimeout+siteProbeTimeout)
	defer cancel()
	sites = slices.DeleteFunc(slices.Clone(sites), func(site *pb.Site) bool {
		return site.Name == check.Site || site.Name != s.runtime.Principal.Site && !placement.IsOnline(site.State)
	})
	responses := make([]*pb.CheckAddressResponse, len(sites))
	var ownResponse *pb.CheckAddressResponse
	var successCount atomic.Int64
	var calls sync.WaitGroup
	recordResponse := func(i int, response *pb.CheckAddressResponse) {
		if responses[i] = response; response != nil && response.Failure == "" && 2*successCount.Add(1) >= int64(len(sites)) {
			cancel() // The others cannot change the result.
		}
	}
	calls.Go(func() {
		ownResponse = s.runAddressCheck(ctx, check)
		if i := slices.IndexFunc(sites, func(site *pb.Site) bool { return site.Name == s.runtime.Principal.Site }); i >= 0 {
			recordResponse(i, ownResponse)
		}
	})
	for i, site := range sites {
		calls.Go(func() {
			if client, err := s.getReachabilityClient(site); err == nil && site.Name != s.runtime.Principal.Site {
				response, _ := client.CheckAddress(ctx, check) // A core that does not answer abstains.
				recordResponse(i, response)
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
		return ""
	}
	return fmt.Sprintf("%d of %d sites do not reach the %s there (%s)", failureCount, len(responses), check.Role, firstFailure)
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
