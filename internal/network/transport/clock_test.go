package transport_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/dev/transporttest"
)

// A core that restarts with a wrong clock must send a user to the next core, and not deny access.
func TestOnlyAConfirmedClockDeniesACertificate(t *testing.T) {
	federation := transporttest.NewFederation(t, "site01", "site02")
	registry := proto.CloneOf(federation.Trust.GetRegistry())
	registry.Version, registry.FederationVersion = registry.Version+1, version.V2
	federation.Trust.Update(registry)
	credentials, err := federation.GetAuthority(alice.Site).IssueCredentials(alice, -100*time.Hour)
	require.NoError(t, err)

	require.Equal(t, errcode.Unavailable, errcode.Get(federation.Trust.Verify(t.Context(), credentials.GetCertificate())))
	federation.Trust.Clock.SetVoterTime(time.Now().UnixNano())
	require.Equal(t, errcode.Denied, errcode.Get(federation.Trust.Verify(t.Context(), credentials.GetCertificate())))
}
