package membership_test

import (
	"crypto/ed25519"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/state/access/membership"
	"github.com/fedstore/fedstore/internal/state/access/membership/membershiptest"
)

func TestActivationRefusesOlderSites(t *testing.T) {
	state, entry := kv.NewMemory(), kv.LogEntry{Index: 100, TimeNanos: 100, Version: 1}
	membershiptest.NewBuilder(t, state).CreateFederation(1, &pb.Site{Name: "a"}, &pb.Site{Name: "b"}, &pb.Site{Name: "lost"})
	admission := &pb.SiteAdmission{}
	applyCommand := func(actorSite string, declaredVersion uint32, command *pb.MembershipCommand) errcode.Code {
		entry.Index++
		command.ActorSite, command.DeclaredVersion = actorSite, declaredVersion
		result, err := membership.Apply(state, entry, command)
		if command.GetJoinSite() != nil && err == nil {
			require.NoError(t, proto.Unmarshal(result, admission))
		}
		return errcode.Get(err)
	}
	getRegistry := func() *pb.SiteRegistry {
		registry, err := membership.GetRegistry(state)
		require.NoError(t, err)
		return registry
	}
	makeStateChange := func(state pb.SiteState) *pb.MembershipCommand {
		site := membership.FindSite(getRegistry(), "lost")
		return &pb.MembershipCommand{Command: &pb.MembershipCommand_SetSiteState{SetSiteState: &pb.SetSiteStateCommand{
			Site: site.Name, ExpectedState: site.State, ExpectedSinceNs: site.StateSinceNs, State: state,
		}}}
	}
	key, candidate := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), membershiptest.CompleteSite(&pb.Site{Name: "new"})
	join := &pb.MembershipCommand{Command: &pb.MembershipCommand_JoinSite{JoinSite: &pb.JoinSiteRequest{
		Candidate: candidate, TokenSignature: ed25519.Sign(key, principal.EncodeJoinProof(membershiptest.FederationID, candidate)),
	}}}
	staleVersion := getRegistry().Version
	require.Zero(t, applyCommand("a", 0, makeStateChange(pb.SiteState_SITE_STATE_UNREACHABLE)))
	require.Zero(t, applyCommand("a", 0, makeStateChange(pb.SiteState_SITE_STATE_LOST)))
	require.Zero(t, applyCommand("a", 0, &pb.MembershipCommand{Command: &pb.MembershipCommand_InviteSite{InviteSite: &pb.InviteSiteRequest{
		Site: "new", TokenPublicKey: key.Public().(ed25519.PublicKey), LifetimeNs: int64(time.Hour),
	}}}))
	require.Zero(t, applyCommand("", 0, join))
	require.Zero(t, getRegistry().FederationVersion)

	entry.Index, entry.Version = entry.Index+1, 2
	err := membership.Activate(state, entry, &pb.ActivateVersionCommand{ExpectedRegistryVersion: staleVersion})
	require.Equal(t, errcode.Conflict, errcode.Get(err))
	require.NoError(t, membership.Activate(state, entry, &pb.ActivateVersionCommand{ExpectedRegistryVersion: getRegistry().Version}))
	require.EqualValues(t, 2, getRegistry().FederationVersion)

	approve := &pb.MembershipCommand{Command: &pb.MembershipCommand_ApproveSite{ApproveSite: &pb.ApproveSiteRequest{RequestId: admission.RequestId}}}
	resume := &pb.MembershipCommand{Command: &pb.MembershipCommand_ResumeSite{ResumeSite: &pb.SiteRequest{Site: "lost"}}}
	require.Equal(t, errcode.Conflict, applyCommand("b", 2, approve))
	for declaredVersion, expected := range []errcode.Code{errcode.Unavailable, errcode.Conflict} {
		for _, command := range []*pb.MembershipCommand{join, resume, makeStateChange(pb.SiteState_SITE_STATE_UP)} {
			require.Equal(t, expected, applyCommand("lost", uint32(declaredVersion), command), "%v", command)
		}
	}
	require.Zero(t, applyCommand("", 2, join))
	require.Zero(t, applyCommand("b", 2, approve))
	require.Zero(t, applyCommand("a", 2, makeStateChange(pb.SiteState_SITE_STATE_UP)))
	require.Len(t, getRegistry().Sites, 4)
}
