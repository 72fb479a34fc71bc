package gateway_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
)

type disabledAliceCore struct {
	pb.UnimplementedMembershipServer
}

func (disabledAliceCore) GetUser(_ context.Context, request *pb.GetUserRequest) (*pb.User, error) {
	return &pb.User{Disabled: request.Name == "alice"}, nil
}

func TestDisabledUserGetsNeitherKeysNorALink(t *testing.T) {
	federation, target := startGateway(t)
	core := federation.NewServer(principal.Principal{Site: "site01", Role: principal.RoleCore, Name: "core"})
	pb.RegisterMembershipServer(core, disabledAliceCore{})
	core.Start()
	for name, expected := range map[string]errcode.Code{"alice": errcode.Denied, "bob": errcode.OK} {
		dialer := federation.NewDialer(principal.Principal{Site: "site01", Role: principal.RoleUser, Name: name})
		connection, err := dialer.GetConnection(target, "")
		require.NoError(t, err)
		access := pb.NewWebAccessClient(connection)
		_, err = access.IssueS3Credentials(t.Context(), &pb.S3CredentialsRequest{LifetimeNs: int64(time.Hour)})
		require.Equal(t, expected, errcode.Get(err), name)
		_, err = access.IssueConsoleLink(t.Context(), &pb.Empty{})
		require.Equal(t, expected, errcode.Get(err), name)
	}
}
