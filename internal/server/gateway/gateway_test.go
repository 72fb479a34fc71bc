package gateway_test

import (
	"crypto/ed25519"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/base/statedir"
	"github.com/fedstore/fedstore/internal/dev/transporttest"
	"github.com/fedstore/fedstore/internal/network/enrollment"
	"github.com/fedstore/fedstore/internal/network/identity"
	"github.com/fedstore/fedstore/internal/network/transport"
	"github.com/fedstore/fedstore/internal/server/gateway"
)

// startGateway starts the gateway of site01, in a federation without cores.
func startGateway(t *testing.T) (*transporttest.Federation, transport.Target) {
	federation := transporttest.NewFederation(t, "site01", "site02")
	server := federation.NewServer(principal.Principal{Site: "site01", Role: principal.RoleGateway, Name: "gateway"})
	require.NoError(t, federation.GetAuthority("site01").Save(server.Runtime.State))
	_, err := gateway.New(server.Runtime)
	require.NoError(t, err)
	server.Start()
	return federation, server.Target
}

func newClient(t *testing.T, federation *transporttest.Federation, target transport.Target, credentials *identity.Credentials) pb.EnrollmentClient {
	dialer := transport.NewDialer(credentials, federation.Trust, transport.Proxy{})
	t.Cleanup(func() { require.NoError(t, dialer.Close()) })
	connection, err := dialer.GetConnection(target, "")
	require.NoError(t, err)
	return pb.NewEnrollmentClient(connection)
}

func TestEnrollmentRequiresKeyPossessionAndOwnSite(t *testing.T) {
	federation, target := startGateway(t)
	key, otherKey := identity.NewKey(), identity.NewKey().Public().(ed25519.PublicKey)
	publicKey, agent := key.Public().(ed25519.PublicKey), principal.Principal{Site: "site01", Role: principal.RoleAgent, Name: "lab"}
	signature := ed25519.Sign(key, identity.EncodeKeyProof(federation.Trust.GetRegistry().FederationId, agent, publicKey))

	alice := newClient(t, federation, target, federation.NewCredentials(principal.Principal{Site: "site01", Role: principal.RoleUser, Name: "alice"}))
	for _, request := range []*pb.EnrollNodeRequest{
		{Name: "lab", PublicKey: otherKey, KeySignature: signature},
		{Name: "other", PublicKey: publicKey, KeySignature: signature},
		{Name: "lab"},
	} {
		request.Role = "agent"
		_, err := alice.EnrollNode(t.Context(), request)
		require.ErrorContains(t, err, "does not prove possession")
	}
	_, err := alice.EnrollUser(t.Context(), &pb.EnrollUserRequest{Redemption: &pb.RedeemTokenRequest{Name: "lab", PublicKey: publicKey}, KeySignature: signature})
	require.ErrorContains(t, err, "does not prove possession")

	for role, expected := range map[string]errcode.Code{"store": errcode.Denied, "gateway": errcode.Denied, "core": errcode.Invalid, "admin": errcode.Invalid} {
		_, err := alice.EnrollNode(t.Context(), &pb.EnrollNodeRequest{Role: role, Name: "lab"})
		require.Equal(t, expected, errcode.Get(err), role)
		require.Contains(t, err.Error(), "role")
	}

	remote := newClient(t, federation, target, federation.NewCredentials(principal.Principal{Site: "site02", Role: principal.RoleUser, Name: "alice"}))
	_, err = remote.EnrollNode(t.Context(), &pb.EnrollNodeRequest{Role: "agent", Name: "lab", PublicKey: publicKey, KeySignature: signature})
	require.ErrorContains(t, err, "cannot enrol a node at site site01")
}

func TestRenewal(t *testing.T) {
	federation, target := startGateway(t)
	authority, core := federation.GetAuthority("site01"), principal.Principal{Site: "site01", Role: principal.RoleCore, Name: "core"}
	credentials, state := federation.NewCredentials(core), statedir.New(t.TempDir())
	expired, err := authority.IssueAt(core, credentials.GetPublicKey(), time.Now().AddDate(-1, 0, 0), identity.CertificateLifetime)
	require.NoError(t, err)
	require.NoError(t, credentials.SetCertificate(expired))
	require.NoError(t, enrollment.RenewCertificate(t.Context(), credentials, state, federation.Trust, transport.Proxy{}))
	saved, err := identity.LoadCredentials(state)
	require.NoError(t, err)
	require.NoError(t, federation.Trust.Verify(t.Context(), saved.GetCertificate()))

	shortLived, err := authority.IssueCredentials(core, time.Minute)
	require.NoError(t, err)
	remote := federation.NewCredentials(principal.Principal{Site: "site02", Role: principal.RoleCore, Name: "core"})
	for _, refused := range []*identity.Credentials{nil, shortLived, remote, transporttest.NewFederation(t, "site01").NewCredentials(core)} {
		_, err := newClient(t, federation, target, refused).RenewCertificate(t.Context(), &pb.Empty{})
		require.Equal(t, errcode.Denied, errcode.Get(err))
	}
}
