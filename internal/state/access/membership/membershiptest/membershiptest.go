// Package membershiptest writes sites, users and publishers through the real state machine.
package membershiptest

import (
	"crypto/ed25519"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/state/access/membership"
)

// FederationID equals that of package transporttest.
const FederationID = "test"

// Builder executes membership commands and fails the test if one is rejected.
type Builder struct {
	T testing.TB
	// Execute applies one command, for example by proposing membership.EncodeCommand(command).
	Execute func(command *pb.MembershipCommand) ([]byte, error)
}

// NewBuilder returns a builder that applies commands to tx, with log indexes from 1.
func NewBuilder(t testing.TB, tx kv.Writer) *Builder {
	var index uint64
	return &Builder{T: t, Execute: func(command *pb.MembershipCommand) ([]byte, error) {
		index++
		return membership.Apply(tx, kv.LogEntry{Index: index, TimeNanos: int64(index)}, command)
	}}
}

func (b *Builder) executeCommand(command *pb.MembershipCommand, result proto.Message) {
	b.T.Helper()
	encoded, err := b.Execute(command)
	require.NoError(b.T, err)
	require.NoError(b.T, proto.Unmarshal(encoded, result))
}

// CompleteSite returns a copy of site with valid values in place of missing ones.
func CompleteSite(site *pb.Site) *pb.Site {
	site = proto.CloneOf(site)
	if site.CaCertificate == nil {
		site.CaCertificate = []byte("certificate")
	}
	if site.CoreAddress == "" {
		site.CoreAddress = "127.0.0.1:0"
	}
	if site.GatewayAddresses == nil {
		site.GatewayAddresses = []string{"127.0.0.1:0"}
	}
	if site.Regions == nil {
		site.Regions = []string{"valley"}
	}
	return site
}

// CreateFederation founds the federation at the first site and admits the others. A site needs
// only its name.
func (b *Builder) CreateFederation(shardCount uint32, sites ...*pb.Site) {
	b.T.Helper()
	b.executeCommand(&pb.MembershipCommand{Command: &pb.MembershipCommand_CreateFederation{CreateFederation: &pb.SiteRegistry{
		FederationId: FederationID, IndexShardCount: shardCount, RepairGracePeriodNs: int64(24 * time.Hour), Sites: []*pb.Site{CompleteSite(sites[0])},
	}}}, &pb.SiteRegistry{})
	approvers := []string{sites[0].Name}
	for _, site := range sites[1:] {
		b.AddSite(site, approvers...)
		approvers = append(approvers, site.Name)
	}
}

// AddSite admits site with the invitation of the first approver and as many others as it takes.
func (b *Builder) AddSite(site *pb.Site, approvers ...string) {
	b.T.Helper()
	key, candidate, admission := newKey(), CompleteSite(site), &pb.SiteAdmission{}
	b.executeCommand(&pb.MembershipCommand{ActorSite: approvers[0], Command: &pb.MembershipCommand_InviteSite{InviteSite: &pb.InviteSiteRequest{
		Site: site.Name, TokenPublicKey: key.Public().(ed25519.PublicKey), LifetimeNs: int64(time.Hour),
	}}}, admission)
	b.executeCommand(&pb.MembershipCommand{DeclaredVersion: version.Supported, Command: &pb.MembershipCommand_JoinSite{JoinSite: &pb.JoinSiteRequest{
		Candidate: candidate, TokenSignature: ed25519.Sign(key, principal.EncodeJoinProof(FederationID, candidate)),
	}}}, admission)
	for _, approver := range approvers[1:] {
		if !admission.Admitted {
			b.executeCommand(&pb.MembershipCommand{ActorSite: approver, Command: &pb.MembershipCommand_ApproveSite{ApproveSite: &pb.ApproveSiteRequest{RequestId: admission.RequestId}}}, admission)
		}
	}
	require.True(b.T, admission.Admitted)
}

// AddUser creates name@site.
func (b *Builder) AddUser(site, name string) *pb.User {
	b.T.Helper()
	user := &pb.User{}
	b.executeCommand(&pb.MembershipCommand{ActorSite: site, Command: &pb.MembershipCommand_AddUser{AddUser: &pb.AddUserRequest{
		Name: name, TokenPublicKey: newKey().Public().(ed25519.PublicKey), LifetimeNs: int64(time.Hour),
	}}}, user)
	return user
}

// DisableUser disables name@site.
func (b *Builder) DisableUser(site, name string) {
	b.T.Helper()
	b.executeCommand(&pb.MembershipCommand{ActorSite: site, Command: &pb.MembershipCommand_SetUserDisabled{SetUserDisabled: &pb.SetUserDisabledRequest{Name: name, Disabled: true}}}, &pb.User{})
}

// AddPublisher enrols the agent name for the user ownerName@site.
func (b *Builder) AddPublisher(site, name, ownerName string) *pb.Publisher {
	b.T.Helper()
	publisher := &pb.Publisher{}
	b.executeCommand(&pb.MembershipCommand{ActorSite: site, Command: &pb.MembershipCommand_RegisterPublisher{RegisterPublisher: &pb.RegisterPublisherRequest{Name: name, OwnerName: ownerName}}}, publisher)
	return publisher
}

// RevokeCredentials revokes the credentials of a user of site and of the user's agents.
func (b *Builder) RevokeCredentials(site, name string) {
	b.T.Helper()
	b.executeCommand(&pb.MembershipCommand{ActorSite: site, Command: &pb.MembershipCommand_RevokeCredentials{RevokeCredentials: &pb.RevokeCredentialsRequest{Name: name}}}, &pb.SiteRegistry{})
}

func newKey() ed25519.PrivateKey {
	_, key, _ := ed25519.GenerateKey(nil) // The default source never fails.
	return key
}
