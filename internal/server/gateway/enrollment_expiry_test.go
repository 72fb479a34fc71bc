package gateway_test

import (
	"context"
	"crypto/ed25519"
	"crypto/x509"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/network/identity"
)

type stubInstances struct {
	pb.UnimplementedInstancesServer
}

func (stubInstances) RegisterNode(context.Context, *pb.RegisterNodeRequest) (*pb.NodeRecord, error) {
	return &pb.NodeRecord{}, nil
}

func TestAgentOfAnUnconfirmedAccountEndsWithItsProfile(t *testing.T) {
	federation, target := startGateway(t)
	registry := proto.CloneOf(federation.Trust.GetRegistry())
	registry.Version, registry.FederationVersion = registry.Version+100, version.V4
	federation.Trust.Update(registry)
	core := federation.NewServer(principal.Principal{Site: "site01", Role: principal.RoleCore, Name: "core"})
	pb.RegisterMembershipServer(core, &stubCore{user: &pb.User{AccountDigest: []byte("account")}, registry: registry})
	pb.RegisterInstancesServer(core, stubInstances{})
	core.Start()

	key := identity.NewKey()
	publicKey, agent := key.Public().(ed25519.PublicKey), principal.Principal{Site: "site01", Role: principal.RoleAgent, Name: "lab"}
	startTime := time.Now().AddDate(0, 0, -89).Truncate(time.Second)
	encoded, err := federation.GetAuthority("site01").IssueAt(alice, publicKey, startTime, identity.CertificateLifetime)
	require.NoError(t, err)
	credentials, err := identity.NewCredentials(key, encoded)
	require.NoError(t, err)
	response, err := newClient(t, federation, target, credentials).EnrollNode(t.Context(), &pb.EnrollNodeRequest{
		Role: "agent", Name: "lab", PublicKey: publicKey,
		KeySignature: ed25519.Sign(key, identity.EncodeKeyProof(registry.FederationId, agent, publicKey)),
	})
	require.NoError(t, err)
	certificate, err := x509.ParseCertificate(response.Certificate)
	require.NoError(t, err)
	require.WithinDuration(t, startTime.Add(identity.CertificateLifetime+identity.MaxClockSkew), certificate.NotAfter, 0)
	require.GreaterOrEqual(t, certificate.NotAfter.Sub(certificate.NotBefore), identity.CertificateLifetime, "it must be renewable")
}
