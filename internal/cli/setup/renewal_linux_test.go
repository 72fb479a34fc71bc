package setup_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/statedir"
	"github.com/fedstore/fedstore/internal/network/enrollment"
	"github.com/fedstore/fedstore/internal/network/identity"
	"github.com/fedstore/fedstore/internal/network/profile"
	"github.com/fedstore/fedstore/internal/network/transport"
)

// renewCertificate asks for a renewal of the credentials under a state directory, and does not save the result.
func (h *harness) renewCertificate(name string) error {
	credentials, err := identity.LoadCredentials(statedir.New(h.getPath(name)))
	require.NoError(h.t, err)
	trust, err := identity.LoadTrust(statedir.New(h.getPath(name)))
	require.NoError(h.t, err)
	return enrollment.RenewCertificate(h.t.Context(), credentials, statedir.New(h.t.TempDir()), trust, transport.Proxy{})
}

func TestProfilesAndAgentsShareTheSessionOfTheirAccount(t *testing.T) {
	h := newHarness(t)
	issuer, provider := startProvider(t, accountStore{"1": {ID: "1", Username: "alice"}})
	h.signIn(0, "alice", h.startSiteWithProvider(issuer, "create_users = true"), provider, "1")
	h.runCommand(0, "alice", "agent", "enroll", "--name", "lab", "--publish-root", t.TempDir(),
		"--state-dir", h.getPath("agent"), "--config", h.getPath("agent.toml"))
	var renewals errgroup.Group
	for _, name := range []string{"alice", "alice", "agent", "alice"} { // The provider accepts each token once.
		renewals.Go(func() error { return h.renewCertificate(name) })
	}
	require.NoError(t, renewals.Wait())
	provider.hasEndedSessions.Store(true)
	require.ErrorContains(t, h.renewCertificate("agent"), "does not confirm the account")
	h.runCommand(3, "alice", "agent", "enroll", "--name", "later", "--publish-root", t.TempDir(),
		"--state-dir", h.getPath("later"), "--config", h.getPath("later.toml"))
}

func TestOpenProfileWorksPastItsExpiryOnlyIfItIsRenewed(t *testing.T) {
	h := newHarness(t)
	issuer, provider := startProvider(t, accountStore{"1": {ID: "1", Username: "closed"}})
	h.signIn(0, "closed", h.startSiteWithProvider(issuer, "create_users = true"), provider, "1")
	provider.hasEndedSessions.Store(true)
	h.runCommand(0, "bob", "login", "--token-file", h.createToken("user", "add", "bob"))
	for name, expected := range map[string]errcode.Code{"bob": errcode.OK, "closed": errcode.Denied} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			opened, err := profile.Open(h.getPath(name))
			require.NoError(t, err)
			defer opened.Close()
			expiry := time.Now().Add(15 * time.Second)
			h.setCertificateExpiry(name, expiry)
			expiring, err := identity.LoadCredentials(statedir.New(h.getPath(name)))
			require.NoError(t, err)
			require.NoError(t, opened.Credentials.SetCertificate(expiring.GetCertificate().Raw))
			connected := profile.New(opened.Credentials, opened.Trust, transport.Proxy{})
			defer connected.Close()
			callCore := func() errcode.Code {
				_, err := pb.NewKeysClient(connected.Core).GetKeyEpoch(t.Context(), &pb.KeyEpochRequest{})
				return errcode.Get(err)
			}
			require.Equal(t, errcode.OK, callCore())
			time.Sleep(time.Until(expiry))
			require.Equal(t, expected, callCore())
		})
	}
}

func TestExpiredProfileFindsAMovedGateway(t *testing.T) {
	h := newHarness(t)
	h.initializeFederation()
	h.serveSite(1, "core", "gateway")
	h.runCommand(0, "bob", "login", "--token-file", h.createToken("user", "add", "bob"))
	state := statedir.New(h.getPath("bob"))
	trust, err := identity.LoadTrust(state)
	require.NoError(t, err)
	outdated := trust.GetRegistry()
	outdated.Version, outdated.Sites[0].GatewayAddresses = 0, []string{h.subnet + "1:7499"}
	require.NoError(t, identity.SaveRegistry(state, outdated))
	h.expireCertificate("bob")
	h.runCommand(0, "bob", "ls")

	require.NoError(t, identity.SaveRegistry(state, outdated))
	h.runCommand(0, "bob", "s3", "credentials")
}
