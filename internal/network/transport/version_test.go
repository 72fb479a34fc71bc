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
		"h2;fedstore=3", "http/1.1;fedstore=3", "h2;fedstore=2", "http/1.1;fedstore=2", "h2", "http/1.1",
	}, declared)
	for i, expectedVersion := range []uint32{3, 3, 2, 2, 1, 1} {
		protocol, actualVersion := splitVersion(declared[i])
		require.Equal(t, declared[4+i%2], protocol)
		require.Equal(t, expectedVersion, actualVersion)
	}
}

func TestOlderCallersAfterActivation(t *testing.T) {
	sites := []*pb.Site{{Name: "up"}, {Name: "lost", State: pb.SiteState_SITE_STATE_LOST}}
	before := identity.NewTrust(&pb.Directory{Sites: sites})
	after := identity.NewTrust(&pb.Directory{Sites: sites, FederationVersion: 2})
	for subject, expectedCode := range map[principal.Principal]errcode.Code{
		{Site: "up", Role: principal.RoleCore}:    errcode.Unavailable,
		{Site: "up", Role: principal.RoleGateway}: errcode.Unavailable,
		{Site: "up", Role: principal.RoleStore}:   errcode.Unavailable,
		{Site: "up", Role: principal.RoleAgent}:   errcode.OK,
		{Site: "up", Role: principal.RoleAdmin}:   errcode.OK,
		{Site: "lost", Role: principal.RoleUser}:  errcode.OK,
		{Site: "lost", Role: principal.RoleAdmin}: errcode.Conflict,
	} {
		err := (&caller{trust: after, sharedVersion: 1}).verifyVersion(subject)
		require.Equal(t, expectedCode, errcode.Get(err), "%s", subject)
		require.NoError(t, (&caller{trust: after, sharedVersion: 2}).verifyVersion(subject))
		require.NoError(t, (&caller{trust: before, sharedVersion: 1}).verifyVersion(subject))
	}
}

func TestAgentServesNodesAfterALaterActivation(t *testing.T) {
	directory := &pb.Directory{Version: 1, FederationVersion: version.Supported + 1}
	core := principal.Principal{Site: "up", Role: principal.RoleCore}
	current := &caller{trust: identity.NewTrust(directory), sharedVersion: version.Supported}
	require.NoError(t, current.verifyVersion(core))

	trust := identity.NewTrust(AdaptDirectory(directory, version.V2))
	require.Equal(t, version.V2, trust.GetDirectory().GetFederationVersion())
	trust.Update(AdaptDirectory(directory, version.Supported))
	require.Equal(t, version.Supported+1, trust.GetDirectory().GetFederationVersion(), "after the agent's upgrade")
}
