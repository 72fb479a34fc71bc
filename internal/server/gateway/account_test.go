package gateway_test

import (
	"bytes"
	"context"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/cli"
	"github.com/fedstore/fedstore/internal/dev/transporttest"
	"github.com/fedstore/fedstore/internal/network/profile"
)

// stubCore answers for every user with user, and with registry unless the caller is waiting for a change.
type stubCore struct {
	pb.UnimplementedMembershipServer
	user     *pb.User
	registry *pb.SiteRegistry
}

func (c *stubCore) GetUser(context.Context, *pb.GetUserRequest) (*pb.User, error) { return c.user, nil }

func (c *stubCore) GetDirectory(ctx context.Context, request *pb.GetDirectoryRequest) (*pb.SiteRegistry, error) {
	if request.AfterVersion != 0 {
		<-ctx.Done()
	}
	return c.registry, ctx.Err()
}

func startCore(federation *transporttest.Federation, core *stubCore) {
	server := federation.NewServer(principal.Principal{Site: "site01", Role: principal.RoleCore, Name: "core"})
	pb.RegisterMembershipServer(server, core)
	server.Start()
}

var alice = principal.Principal{Site: "site01", Role: principal.RoleUser, Name: "alice"}

func TestGatewayWithoutProviderRenewsNoBoundUser(t *testing.T) {
	federation, target := startGateway(t)
	startCore(federation, &stubCore{user: &pb.User{AccountDigest: []byte("account")}})
	_, err := newClient(t, federation, target, federation.NewCredentials(alice)).RenewCertificate(t.Context(), &pb.Empty{})
	require.Equal(t, errcode.Unavailable, errcode.Get(err))
	require.ErrorContains(t, err, "no [oidc] table")
}

func TestIdleProfileRefusesARevokedGateway(t *testing.T) {
	federation, _ := startGateway(t)
	current := proto.CloneOf(federation.Trust.GetRegistry())
	current.Version += 100
	current.Sites[0].Revocations = []*pb.CredentialRevocation{{Role: "gateway", Name: "gateway", MinGeneration: 1}}
	startCore(federation, &stubCore{user: &pb.User{}, registry: current})
	directory, credentials := t.TempDir(), federation.NewCredentials(alice)
	require.NoError(t, profile.Create(directory, profile.Settings{}, credentials, federation.Trust.GetRegistry()))
	var output bytes.Buffer
	arguments := []string{"--profile", directory, "console", "--timeout", "3s"}
	require.Equal(t, 4, cli.Run(t.Context(), arguments, &output, &output), "%s", &output)
}
