package coreclient_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/dev/transporttest"
)

type statusServer struct {
	pb.UnimplementedDurabilityServer
	// status is nil for a core that never answers.
	status *pb.FederationStatus
}

func (s statusServer) GetFederationStatus(ctx context.Context, _ *pb.Empty) (*pb.FederationStatus, error) {
	if s.status == nil {
		<-ctx.Done()
	}
	return s.status, ctx.Err()
}

func TestStatusIsStaleOnlyIfNoVoterIsCurrent(t *testing.T) {
	t.Parallel()
	sites := []string{"site01", "site02", "site03"}
	warnings := []*pb.Warning{{Kind: "disk_failed", Node: "store@site01"}, {Kind: "node_down", Node: "core@site02"}}
	for _, isCurrent := range []bool{true, false} {
		federation := transporttest.NewFederation(t, sites...)
		statusBySite := map[string]*pb.FederationStatus{
			"site01": {Site: "site01", Voters: sites, Warnings: warnings},
			"site03": {Site: "site03", Voters: sites, Current: isCurrent},
		}
		for _, site := range sites {
			server := federation.NewServer(principal.Principal{Site: site, Role: principal.RoleCore, Name: "core"})
			pb.RegisterDurabilityServer(server, statusServer{status: statusBySite[site]})
			server.Start()
		}
		profile := federation.NewProfile(principal.Principal{Site: "site01", Role: principal.RoleAdmin, Name: "admin"})
		status, err := profile.Core.GetFederationStatus(t.Context())
		require.NoError(t, err)
		require.Equal(t, isCurrent, status.Current)
		if !isCurrent {
			require.Equal(t, "site01", status.Site)
			continue
		}
		require.Len(t, status.Warnings, 1)
		require.Equal(t, "store@site01", status.Warnings[0].Node)
	}
}
