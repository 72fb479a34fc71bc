package profile_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/base/statedir"
	"github.com/fedstore/fedstore/internal/dev/transporttest"
	"github.com/fedstore/fedstore/internal/network/identity"
	"github.com/fedstore/fedstore/internal/network/profile"
)

// lateCore sends the registry only after it has answered GetUser.
type lateCore struct {
	pb.UnimplementedMembershipServer
	trust    *identity.Trust
	answered chan struct{}
}

func (c *lateCore) GetUser(context.Context, *pb.GetUserRequest) (*pb.User, error) {
	close(c.answered)
	return &pb.User{}, nil
}

func (c *lateCore) GetDirectory(context.Context, *pb.GetDirectoryRequest) (*pb.SiteRegistry, error) {
	<-c.answered
	time.Sleep(100 * time.Millisecond)
	return c.trust.GetRegistry(), nil
}

func createProfile(t *testing.T, federation *transporttest.Federation) (directory string) {
	directory = t.TempDir()
	credentials := federation.NewCredentials(principal.Principal{Site: "site01", Role: principal.RoleUser, Name: "alice"})
	require.NoError(t, profile.Create(directory, profile.Settings{}, credentials, federation.Trust.GetRegistry()))
	return directory
}

func TestShortCommandCachesTheRegistry(t *testing.T) {
	t.Parallel()
	federation := transporttest.NewFederation(t, "site01")
	server := federation.NewServer(principal.Principal{Site: "site01", Role: principal.RoleCore, Name: "core"})
	pb.RegisterMembershipServer(server, &lateCore{trust: federation.Trust, answered: make(chan struct{})})
	server.Start()
	directory := createProfile(t, federation)
	expected := []string{"gateway.test:443"}
	federation.UpdateSite("site01", func(site *pb.Site) { site.GatewayAddresses = expected })

	opened, err := profile.Open(directory)
	require.NoError(t, err)
	_, err = pb.NewMembershipClient(opened.Core).GetUser(t.Context(), &pb.GetUserRequest{})
	require.NoError(t, err)
	require.NoError(t, opened.Close())

	cached, err := identity.LoadTrust(statedir.New(directory))
	require.NoError(t, err)
	require.Equal(t, expected, cached.GetSite("site01").GetGatewayAddresses())
}

func TestCloseDoesNotWaitIfNoNodeHasAnswered(t *testing.T) {
	t.Parallel()
	opened, err := profile.Open(createProfile(t, transporttest.NewFederation(t, "site01")))
	require.NoError(t, err)
	closed := make(chan error)
	go func() { closed <- opened.Close() }()
	select {
	case err := <-closed:
		require.NoError(t, err)
	case <-time.After(time.Minute):
		require.Fail(t, "Close waits for the registry")
	}
}
