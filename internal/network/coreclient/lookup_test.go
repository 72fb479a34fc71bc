package coreclient_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/dev/transporttest"
	"github.com/fedstore/fedstore/internal/network/transport"
)

func TestLookupsStayAtTheOwnCoreAfterAnotherCallFailedThere(t *testing.T) {
	t.Parallel()
	federation, lookupSites := transporttest.NewFederation(t, "site01", "site02"), make(chan string, 1)
	for site, failure := range map[string]errcode.Code{"site01": errcode.Unavailable, "site02": errcode.OK} {
		core := &fakeCore{site: site, server: federation.NewServer(principal.Principal{Site: site, Role: principal.RoleCore, Name: "core"})}
		core.failure.Store(uint32(failure))
		pb.RegisterMembershipServer(core.server, core)
		core.server.SetLookupHandler(func(context.Context, *transport.LookupConnection) { lookupSites <- site })
		core.server.Start()
	}
	connection := federation.NewProfile(principal.Principal{Site: "site01", Role: principal.RoleUser, Name: "alice"}).Core
	user, err := pb.NewMembershipClient(connection).GetUser(t.Context(), &pb.GetUserRequest{})
	require.NoError(t, err)
	require.Equal(t, "site02", user.Address)
	_, err = connection.DialLookups(t.Context())
	require.NoError(t, err)
	require.Equal(t, "site01", <-lookupSites)
}
