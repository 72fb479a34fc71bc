package web

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/dev/transporttest"
	"github.com/fedstore/fedstore/internal/network/identity"
	"github.com/fedstore/fedstore/internal/network/profile"
	"github.com/fedstore/fedstore/internal/network/transport"
)

// isolatedCore has a stale registry, and hangs in a call that needs a newer one. With isHung it hangs in every call.
type isolatedCore struct {
	pb.UnimplementedMembershipServer
	registry *pb.SiteRegistry
	isHung   bool
}

func (c *isolatedCore) GetDirectory(ctx context.Context, request *pb.GetDirectoryRequest) (*pb.SiteRegistry, error) {
	if c.isHung || request.AfterVersion != 0 || request.MaxStalenessNs != 0 {
		<-ctx.Done()
	}
	return c.registry, ctx.Err()
}

func TestGatewayServesNoUserWithoutARecentRegistry(t *testing.T) {
	for name, isHung := range map[string]bool{"hung": true, "isolated": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			federation := transporttest.NewFederation(t, "site01")
			server := federation.NewServer(principal.Principal{Site: "site01", Role: principal.RoleCore, Name: "core"})
			pb.RegisterMembershipServer(server, &isolatedCore{registry: federation.Trust.GetRegistry(), isHung: isHung})
			server.Start()
			gateway := principal.Principal{Site: "site01", Role: principal.RoleGateway, Name: "gateway"}
			clients := NewClients(gateway, federation.GetAuthority("site01"), func(credentials *identity.Credentials) *profile.Profile {
				return profile.New(credentials, federation.Trust, transport.Proxy{})
			})
			defer clients.Close()
			verifyGateway := func(acceptsStaleCore bool) error {
				caller, err := clients.Acquire(principal.Principal{Site: "site01", Role: principal.RoleUser, Name: "alice"})
				require.NoError(t, err)
				defer caller.Release()
				ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
				defer cancel()
				return caller.VerifyGateway(ctx, acceptsStaleCore)
			}
			if !isHung {
				require.NoError(t, verifyGateway(true))
			}
			err := verifyGateway(false)
			require.Error(t, err)
			require.Equal(t, errcode.Unavailable, errcode.Get(err))
		})
	}
}
