package recovery_test

import (
	"bytes"
	"context"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/cli"
	"github.com/fedstore/fedstore/internal/dev/transporttest"
	"github.com/fedstore/fedstore/internal/network/profile"
)

type stubCore struct {
	pb.UnimplementedMembershipServer
	pb.UnimplementedReplicaAdministrationServer
	federation *transporttest.Federation
}

func (c stubCore) GetDirectory(context.Context, *pb.GetDirectoryRequest) (*pb.SiteRegistry, error) {
	return c.federation.Trust.GetRegistry(), nil
}

func (stubCore) GetReplicaStatus(context.Context, *pb.ReplicaStatusRequest) (*pb.ReplicaStatus, error) {
	return &pb.ReplicaStatus{}, nil
}

func TestIdleProfileFindsItsMovedCore(t *testing.T) {
	federation := transporttest.NewFederation(t, "north", "south")
	for _, site := range []string{"north", "south"} {
		server := federation.NewServer(principal.Principal{Site: site, Role: principal.RoleCore, Name: "core"})
		pb.RegisterMembershipServer(server, stubCore{federation: federation})
		pb.RegisterReplicaAdministrationServer(server, stubCore{})
		server.Start()
	}
	outdated, directory := proto.CloneOf(federation.Trust.GetRegistry()), t.TempDir()
	outdated.Version, outdated.Sites[0].CoreAddress = 0, outdated.Sites[1].CoreAddress
	admin := federation.NewCredentials(principal.Principal{Site: "north", Role: principal.RoleAdmin, Name: "admin"})
	require.NoError(t, profile.Create(directory, profile.Settings{}, admin, outdated))
	var output bytes.Buffer
	arguments := []string{"--profile", directory, "core", "status", "--timeout", "20s"}
	require.Zero(t, cli.Run(t.Context(), arguments, &output, &output), "%s", &output)
}
