package transport

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/network/identity"
)

func TestDeclaredVersionsEndWithTheUndeclaredProtocols(t *testing.T) {
	declared := declareVersions("h2", "http/1.1")
	require.Equal(t, []string{
		"h2;fedstore=5", "http/1.1;fedstore=5", "h2;fedstore=4", "http/1.1;fedstore=4", "h2;fedstore=3", "http/1.1;fedstore=3",
		"h2;fedstore=2", "http/1.1;fedstore=2", "h2", "http/1.1",
	}, declared)
	for i, expectedVersion := range []uint32{5, 5, 4, 4, 3, 3, 2, 2, 1, 1} {
		protocol, actualVersion := splitVersion(declared[i])
		require.Equal(t, declared[8+i%2], protocol)
		require.Equal(t, expectedVersion, actualVersion)
	}
}

func TestOlderCallersAfterActivation(t *testing.T) {
	sites := []*pb.Site{{Name: "up"}, {Name: "lost", State: pb.SiteState_SITE_STATE_LOST}}
	obsolete := identity.NewTrust(&pb.SiteRegistry{Sites: sites, FederationVersion: version.V2})
	before := identity.NewTrust(&pb.SiteRegistry{Sites: sites, FederationVersion: version.V3})
	after := identity.NewTrust(&pb.SiteRegistry{Sites: sites, FederationVersion: version.V4})
	for subject, expectedCode := range map[principal.Principal]errcode.Code{
		{Site: "up", Role: principal.RoleCore}:    errcode.Unavailable,
		{Site: "up", Role: principal.RoleGateway}: errcode.Unavailable,
		{Site: "up", Role: principal.RoleStore}:   errcode.Unavailable,
		{Site: "up", Role: principal.RoleAgent}:   errcode.OK,
		{Site: "up", Role: principal.RoleAdmin}:   errcode.OK,
		{Site: "lost", Role: principal.RoleUser}:  errcode.OK,
		{Site: "lost", Role: principal.RoleAdmin}: errcode.Conflict,
	} {
		err := (&caller{trust: after, sharedVersion: version.V3}).verifyVersion(subject)
		require.Equal(t, expectedCode, errcode.Get(err), "%s", subject)
		require.NoError(t, (&caller{trust: after, sharedVersion: version.V4}).verifyVersion(subject))
		require.NoError(t, (&caller{trust: before, sharedVersion: version.V3}).verifyVersion(subject))
		for _, trust := range []*identity.Trust{obsolete, before, after} {
			require.ErrorContains(t, (&caller{trust: trust, sharedVersion: version.V2}).verifyVersion(subject), "upgrade")
		}
	}
}

func TestAgentServesNodesAfterALaterActivation(t *testing.T) {
	registry := &pb.SiteRegistry{Version: 1, FederationVersion: version.Supported + 1}
	core := principal.Principal{Site: "up", Role: principal.RoleCore}
	current := &caller{trust: identity.NewTrust(registry), sharedVersion: version.Supported}
	require.NoError(t, current.verifyVersion(core))

	// An agent of 6960906 caches each registry with version 2.
	trust := identity.NewTrust(&pb.SiteRegistry{Version: 1, FederationVersion: version.V2})
	trust.Update(registry)
	require.Equal(t, version.Supported+1, trust.GetRegistry().GetFederationVersion(), "after the agent's upgrade")
}
