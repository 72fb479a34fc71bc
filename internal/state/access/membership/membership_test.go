package membership_test

import (
	"crypto/ed25519"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/network/identity"
	"github.com/fedstore/fedstore/internal/state/access/membership"
	"github.com/fedstore/fedstore/internal/state/access/membership/membershiptest"
)

const (
	up          = pb.SiteState_SITE_STATE_UP
	away        = pb.SiteState_SITE_STATE_AWAY
	unreachable = pb.SiteState_SITE_STATE_UNREACHABLE
	draining    = pb.SiteState_SITE_STATE_DRAINING
	lost        = pb.SiteState_SITE_STATE_LOST
	hourNanos   = int64(time.Hour)
)

// machine applies commands, and checks that a rejected one writes nothing.
type machine struct {
	*membershiptest.Builder
	t     testing.TB
	state *kv.Memory
	entry kv.LogEntry
}

func getSiteName(number int) string { return fmt.Sprintf("site%02d", number) }

func newMachine(t testing.TB, siteCount int) *machine {
	m := &machine{t: t, state: kv.NewMemory()}
	m.Builder = &membershiptest.Builder{T: t, Execute: m.applyCommand}
	var sites []*pb.Site
	for i := range siteCount {
		sites = append(sites, &pb.Site{Name: getSiteName(i + 1)})
	}
	m.CreateFederation(3, sites...)
	return m
}

func (m *machine) dumpState() (dump []string) {
	require.NoError(m.t, kv.ScanPrefix(m.state, nil, func(key, value []byte) error {
		dump = append(dump, string(key), string(value))
		return nil
	}))
	return dump
}

func (m *machine) applyCommand(command *pb.MembershipCommand) ([]byte, error) {
	m.entry.Index++
	m.entry.TimeNanos++
	before := m.dumpState()
	result, err := membership.Apply(m.state, m.entry, proto.CloneOf(command))
	if err != nil {
		require.NotEqual(m.t, errcode.Other, errcode.Get(err))
		require.Equal(m.t, before, m.dumpState())
	}
	return result, err
}

// runCommand applies command for actor and returns the code of its result.
func (m *machine) runCommand(actor string, command *pb.MembershipCommand) errcode.Code {
	command.ActorSite = actor
	_, err := m.applyCommand(command)
	return errcode.Get(err)
}

func (m *machine) getRegistry() *pb.SiteRegistry {
	registry, err := membership.GetRegistry(m.state)
	require.NoError(m.t, err)
	return registry
}

func (m *machine) getSite(name string) *pb.Site { return membership.FindSite(m.getRegistry(), name) }

func getPublicKey(key ed25519.PrivateKey) []byte { return key.Public().(ed25519.PublicKey) }

func (m *machine) inviteSite(actor, site string, key ed25519.PrivateKey) errcode.Code {
	return m.runCommand(actor, &pb.MembershipCommand{Command: &pb.MembershipCommand_InviteSite{InviteSite: &pb.InviteSiteRequest{Site: site, TokenPublicKey: getPublicKey(key), LifetimeNs: hourNanos}}})
}

func (m *machine) joinSite(candidate *pb.Site, key ed25519.PrivateKey) errcode.Code {
	candidate = membershiptest.CompleteSite(candidate)
	signature := ed25519.Sign(key, principal.EncodeJoinProof(membershiptest.FederationID, candidate))
	return m.runCommand("", &pb.MembershipCommand{Command: &pb.MembershipCommand_JoinSite{JoinSite: &pb.JoinSiteRequest{Candidate: candidate, TokenSignature: signature}}})
}

func (m *machine) approveSite(actor, site string) errcode.Code {
	admission, err := membership.GetAdmission(m.state, site)
	require.NoError(m.t, err)
	return m.runCommand(actor, &pb.MembershipCommand{Command: &pb.MembershipCommand_ApproveSite{ApproveSite: &pb.ApproveSiteRequest{RequestId: admission.GetRequestId()}}})
}

func (m *machine) setState(name string, state pb.SiteState) errcode.Code {
	site := m.getSite(name)
	return m.runCommand("site01", &pb.MembershipCommand{Command: &pb.MembershipCommand_SetSiteState{SetSiteState: &pb.SetSiteStateCommand{
		Site: name, ExpectedState: site.GetState(), ExpectedSinceNs: site.GetStateSinceNs(), State: state,
	}}})
}

func (m *machine) bookAbsence(site string, startNanos int64) errcode.Code {
	return m.runCommand(site, &pb.MembershipCommand{Command: &pb.MembershipCommand_BookAbsence{BookAbsence: &pb.BookAbsenceRequest{Site: site, StartNs: startNanos, DurationNs: hourNanos}}})
}

func (m *machine) resumeSite(actor, site string) errcode.Code {
	return m.runCommand(actor, &pb.MembershipCommand{Command: &pb.MembershipCommand_ResumeSite{ResumeSite: &pb.SiteRequest{Site: site}}})
}

func (m *machine) leaveSite(actor, site string) errcode.Code {
	return m.runCommand(actor, &pb.MembershipCommand{Command: &pb.MembershipCommand_LeaveSite{LeaveSite: &pb.SiteRequest{Site: site}}})
}

func (m *machine) completeLeave(site string) errcode.Code {
	return m.runCommand("site01", &pb.MembershipCommand{Command: &pb.MembershipCommand_CompleteLeave{CompleteLeave: &pb.SiteRequest{Site: site}}})
}

func (m *machine) declareLost(actor, site string) errcode.Code {
	return m.runCommand(actor, &pb.MembershipCommand{Command: &pb.MembershipCommand_DeclareSiteLost{DeclareSiteLost: &pb.SiteRequest{Site: site}}})
}

func TestAdmissionNeedsKeyThresholdOfSites(t *testing.T) {
	for siteCount, requiredCount := range map[int]int{1: 1, 2: 2, 6: 2, 7: 3, 14: 5} {
		m, key := newMachine(t, siteCount), identity.NewKey()
		require.Equal(t, errcode.OK, m.inviteSite("site01", "new-site", key))
		require.Equal(t, errcode.OK, m.joinSite(&pb.Site{Name: "new-site", Id: 1, State: lost, Retired: true}, key))
		for number := 2; number <= requiredCount; number++ {
			require.Equal(t, errcode.OK, m.approveSite(getSiteName(number-1), "new-site"), "a second approval by one site")
			require.Equal(t, errcode.Denied, m.approveSite("new-site", "new-site"))
			require.Nil(t, m.getSite("new-site"))
			require.Equal(t, errcode.OK, m.approveSite(getSiteName(number), "new-site"))
		}
		require.Equal(t, errcode.OK, m.approveSite("site01", "new-site"), "an approval after admission")
		require.Len(t, m.getRegistry().Sites, siteCount+1)
		require.Len(t, m.getRegistry().Voters, min(siteCount+1, 7))
		require.EqualValues(t, siteCount+1, m.getSite("new-site").Id)
		require.Equal(t, up, m.getSite("new-site").State)
		require.Equal(t, errcode.Conflict, m.inviteSite("site01", "new-site", identity.NewKey()))
	}
}

func TestLostSiteNeitherApprovesNorLowersThreshold(t *testing.T) {
	m, key := newMachine(t, 7), identity.NewKey()
	require.Equal(t, errcode.OK, m.inviteSite("site07", "new", key))
	require.Equal(t, errcode.OK, m.joinSite(&pb.Site{Name: "new"}, key))
	require.Equal(t, errcode.OK, m.setState("site07", unreachable))
	require.Equal(t, errcode.OK, m.setState("site07", lost))
	require.Equal(t, errcode.Denied, m.approveSite("site07", "new"))
	for _, approver := range []string{"site01", "site02", "site03"} {
		require.Nil(t, m.getSite("new"))
		require.Equal(t, errcode.OK, m.approveSite(approver, "new"))
	}
	require.NotNil(t, m.getSite("new"))
}

func TestInvitationIsSingleUseAndExpires(t *testing.T) {
	m, key, replacement := newMachine(t, 2), identity.NewKey(), identity.NewKey()
	require.Equal(t, errcode.Denied, m.joinSite(&pb.Site{Name: "new"}, key))
	require.Equal(t, errcode.OK, m.inviteSite("site01", "new", key))
	require.Equal(t, errcode.NotFound, m.approveSite("site02", "new"))
	require.Equal(t, errcode.Denied, m.joinSite(&pb.Site{Name: "other"}, key))
	require.Equal(t, errcode.Denied, m.joinSite(&pb.Site{Name: "new"}, replacement))
	require.Equal(t, errcode.OK, m.joinSite(&pb.Site{Name: "new"}, key))
	require.Equal(t, errcode.OK, m.inviteSite("site01", "new", key), "a retry")
	require.Equal(t, errcode.OK, m.joinSite(&pb.Site{Name: "new"}, key), "a retry")
	require.Equal(t, errcode.Denied, m.joinSite(&pb.Site{Name: "new", CaCertificate: []byte("another")}, key))

	require.Equal(t, errcode.OK, m.inviteSite("site01", "new", replacement))
	require.Equal(t, errcode.Denied, m.joinSite(&pb.Site{Name: "new"}, key))
	m.entry.TimeNanos += hourNanos
	require.Equal(t, errcode.Denied, m.joinSite(&pb.Site{Name: "new"}, replacement))
}

func TestUserLifecycle(t *testing.T) {
	m, token := newMachine(t, 2), identity.NewKey()
	addUser := func(name string, token ed25519.PrivateKey) errcode.Code {
		return m.runCommand("site01", &pb.MembershipCommand{Command: &pb.MembershipCommand_AddUser{AddUser: &pb.AddUserRequest{Name: name, TokenPublicKey: getPublicKey(token), LifetimeNs: hourNanos}}})
	}
	redeemToken := func(site, key string) errcode.Code {
		signature := ed25519.Sign(token, principal.EncodeLoginProof(membershiptest.FederationID, "alice@"+site, []byte(key)))
		return m.runCommand(site, &pb.MembershipCommand{Command: &pb.MembershipCommand_RedeemToken{RedeemToken: &pb.RedeemTokenRequest{Name: "alice", PublicKey: []byte(key), TokenSignature: signature}}})
	}
	enableUser := func(version uint64) errcode.Code {
		return m.runCommand("site01", &pb.MembershipCommand{Command: &pb.MembershipCommand_SetUserDisabled{SetUserDisabled: &pb.SetUserDisabledRequest{Name: "alice", ExpectedVersion: version}}})
	}
	require.Equal(t, errcode.Invalid, addUser("admin", token))
	require.Equal(t, errcode.Invalid, addUser("alice@site02", token))
	require.Equal(t, errcode.OK, addUser("alice", token))
	require.Equal(t, errcode.Denied, redeemToken("site02", "key"))
	require.Equal(t, errcode.OK, redeemToken("site01", "key"))
	require.Equal(t, errcode.OK, redeemToken("site01", "key"), "a retry")
	require.Equal(t, errcode.OK, addUser("alice", token), "a delayed retry")
	require.Equal(t, errcode.Denied, redeemToken("site01", "another key"))

	m.DisableUser("site01", "alice")
	firstVersion := m.entry.Index
	require.Equal(t, errcode.Denied, redeemToken("site01", "key"))
	require.Equal(t, errcode.Denied, addUser("alice", identity.NewKey()))
	require.Equal(t, errcode.OK, enableUser(firstVersion))
	m.DisableUser("site01", "alice")
	require.Equal(t, errcode.Conflict, enableUser(firstVersion), "a delayed retry")
	user, err := membership.GetUser(m.state, "alice@site01")
	require.NoError(t, err)
	require.True(t, user.Disabled)
	_, err = membership.GetUser(m.state, "alice@site02")
	require.Equal(t, errcode.NotFound, errcode.Get(err))
}

func TestPublishersRotateOverShards(t *testing.T) {
	m := newMachine(t, 1)
	m.AddUser("site01", "alice")
	m.AddUser("site01", "bob")
	for range 2 {
		for i := range 7 {
			publisher := m.AddPublisher("site01", fmt.Sprint("agent", i), "alice")
			require.EqualValues(t, i+1, publisher.Id)
			require.EqualValues(t, i%3, publisher.Shard)
			require.Equal(t, "alice@site01", publisher.Owner)
		}
	}
	for owner, expected := range map[string]errcode.Code{"bob": errcode.Conflict, "nobody": errcode.NotFound} {
		request := &pb.RegisterPublisherRequest{Name: "agent0", OwnerName: owner}
		require.Equal(t, expected, m.runCommand("site01", &pb.MembershipCommand{Command: &pb.MembershipCommand_RegisterPublisher{RegisterPublisher: request}}))
	}
}

func TestAbsenceKeepsMargin(t *testing.T) {
	m := newMachine(t, 8)
	require.Equal(t, errcode.OK, m.bookAbsence("site02", 0))
	require.Equal(t, away, m.getSite("site02").State)
	require.Equal(t, errcode.Conflict, m.setState("site02", unreachable))
	require.Equal(t, away, m.getSite("site02").State, "silence is expected during a window")
	require.Equal(t, errcode.OK, m.setState("site03", unreachable))
	require.Equal(t, errcode.Conflict, m.bookAbsence("site04", 0))
	require.Equal(t, errcode.OK, m.bookAbsence("site04", 2*hourNanos))
	require.Equal(t, up, m.getSite("site04").State)
	require.Equal(t, errcode.Denied, m.resumeSite("site01", "site02"))
	require.Equal(t, errcode.OK, m.resumeSite("site02", "site02"))
	require.Equal(t, up, m.getSite("site02").State)

	require.Equal(t, errcode.Conflict, newMachine(t, 2).bookAbsence("site02", 0), "no majority would remain")
}

func TestLossAndReturn(t *testing.T) {
	m := newMachine(t, 6)
	require.Equal(t, errcode.Conflict, m.declareLost("site01", "site02"))
	require.Equal(t, errcode.Conflict, m.setState("site02", lost))
	for _, state := range []pb.SiteState{unreachable, lost, up, unreachable} {
		require.Equal(t, errcode.OK, m.setState("site02", state))
		require.Equal(t, state, m.getSite("site02").State)
	}
	require.Equal(t, errcode.OK, m.declareLost("site01", "site02"))
	require.NotContains(t, m.getRegistry().Voters, "site02")
	require.Equal(t, errcode.Denied, m.setState("site02", up))
	require.Equal(t, errcode.OK, m.resumeSite("site02", "site02"))
	require.Equal(t, errcode.OK, m.setState("site02", up))

	require.Equal(t, errcode.Conflict, m.completeLeave("site03"))
	require.Equal(t, errcode.Denied, m.leaveSite("site01", "site03"))
	require.Equal(t, errcode.OK, m.leaveSite("site03", "site03"))
	require.Equal(t, errcode.OK, m.setState("site03", unreachable))
	require.Equal(t, errcode.OK, m.setState("site03", up))
	require.Equal(t, draining, m.getSite("site03").State)
	require.Equal(t, errcode.OK, m.completeLeave("site03"))
	require.Equal(t, lost, m.getSite("site03").State)
}

func TestRestoreReusesNoIdentifier(t *testing.T) {
	m, key := newMachine(t, 9), identity.NewKey()
	m.AddUser("site01", "alice")
	require.Equal(t, errcode.OK, m.inviteSite("site01", "invited", key))
	require.Equal(t, errcode.OK, m.setState("site09", unreachable))
	require.Equal(t, errcode.OK, m.declareLost("site01", "site09"))
	backup := m.state.Clone()

	var lastPublisherID uint64
	for _, index := range []uint64{1000, 1 << 47, 1<<47 + 1<<30} { // The first is the lost history.
		*m.state, m.entry.Index = *backup.Clone(), index
		if index > 1000 {
			require.NoError(t, membership.PrepareRestore(m.state, m.entry, "site09"))
			require.Equal(t, index, m.getRegistry().Version)
			require.Equal(t, up, m.getSite("site09").State)
			require.Contains(t, m.getRegistry().Voters, "site09")
			require.Len(t, m.getRegistry().Voters, 7)
			require.Equal(t, errcode.Denied, m.joinSite(&pb.Site{Name: "invited"}, key))
			token, err := membership.GetUserToken(m.state, "site01", "alice")
			require.NoError(t, err)
			require.Nil(t, token)
		}
		m.AddSite(&pb.Site{Name: "new"}, "site01", "site02", "site03")
		publisher := m.AddPublisher("site01", "lab", "alice")
		require.Greater(t, publisher.Id, lastPublisherID)
		require.Greater(t, m.getSite("new").Id, uint32(9))
		require.Equal(t, index > 1000, m.getSite("new").Id > 10)
		lastPublisherID = publisher.Id
	}
}

func TestRegistryInvariants(t *testing.T) {
	initial := newMachine(t, 4)
	keys := []ed25519.PrivateKey{identity.NewKey(), identity.NewKey()}
	rapid.Check(t, func(r *rapid.T) {
		m := &machine{t: t, state: initial.state.Clone(), entry: initial.entry}
		drawSite := func() string { return getSiteName(rapid.IntRange(1, 6).Draw(r, "site")) }
		drawKey := func() ed25519.PrivateKey { return rapid.SampledFrom(keys).Draw(r, "key") }
		r.Repeat(map[string]func(*rapid.T){
			"invite":        func(*rapid.T) { m.inviteSite(drawSite(), drawSite(), drawKey()) },
			"join":          func(*rapid.T) { m.joinSite(&pb.Site{Name: drawSite()}, drawKey()) },
			"approve":       func(*rapid.T) { m.approveSite(drawSite(), drawSite()) },
			"setState":      func(*rapid.T) { m.setState(drawSite(), pb.SiteState(rapid.IntRange(0, 5).Draw(r, "state"))) },
			"bookAbsence":   func(*rapid.T) { m.bookAbsence(drawSite(), rapid.Int64().Draw(r, "start")) },
			"resume":        func(*rapid.T) { site := drawSite(); m.resumeSite(site, site) },
			"leave":         func(*rapid.T) { site := drawSite(); m.leaveSite(site, site) },
			"completeLeave": func(*rapid.T) { m.completeLeave(drawSite()) },
			"declareLost":   func(*rapid.T) { m.declareLost(drawSite(), drawSite()) },
			"advanceTime":   func(*rapid.T) { m.entry.TimeNanos += hourNanos / 2 },
			"": func(*rapid.T) {
				registry := m.getRegistry()
				require.NotEmpty(r, registry.Voters)
				require.Len(r, slices.Compact(slices.Sorted(slices.Values(registry.Voters))), len(registry.Voters))
				for i, site := range registry.Sites {
					require.EqualValues(r, i+1, site.Id)
					require.Same(r, site, membership.FindSite(registry, site.Name))
					require.LessOrEqual(r, site.State, lost)
					require.False(r, site.State == lost && slices.Contains(registry.Voters, site.Name))
					require.False(r, site.Retired && site.State != lost)
				}
			},
		})
	})
}

func TestRevocationCoversAgentsAndCommandsInFlight(t *testing.T) {
	m := newMachine(t, 2)
	for _, user := range [][2]string{{"site01", "alice"}, {"site01", "bob"}, {"site02", "alice"}} {
		m.AddUser(user[0], user[1])
		m.AddPublisher(user[0], user[1]+"-agent", user[1])
	}
	revoke := func(name string, actor *pb.Subject) errcode.Code {
		return m.runCommand("site01", &pb.MembershipCommand{Actor: actor, Command: &pb.MembershipCommand_RevokeCredentials{RevokeCredentials: &pb.RevokeCredentialsRequest{Name: name}}})
	}
	oldGeneration := m.entry.Index
	require.Equal(t, errcode.NotFound, revoke("carol", nil))
	require.Equal(t, errcode.OK, revoke("alice", nil))
	alice, err := membership.GetUser(m.state, "alice@site01")
	require.NoError(t, err)
	for subject, expected := range map[principal.Principal]errcode.Code{
		{Site: "site01", Role: principal.RoleUser, Name: "alice", Generation: oldGeneration}:        errcode.Denied,
		{Site: "site01", Role: principal.RoleAgent, Name: "alice-agent", Generation: oldGeneration}: errcode.Denied,
		{Site: "site01", Role: principal.RoleUser, Name: "alice", Generation: alice.Version}:        errcode.OK,
		{Site: "site01", Role: principal.RoleAgent, Name: "alice-agent", Generation: alice.Version}: errcode.OK,
		{Site: "site01", Role: principal.RoleAgent, Name: "bob-agent"}:                              errcode.OK,
		{Site: "site02", Role: principal.RoleUser, Name: "alice"}:                                   errcode.OK,
	} {
		require.Equal(t, expected, errcode.Get(membership.VerifyNotRevoked(m.state, subject)), "%+v", subject)
	}
	enrolment := &pb.RegisterPublisherRequest{Name: "late", OwnerName: "alice", OwnerGeneration: oldGeneration}
	require.Equal(t, errcode.Denied, m.runCommand("site01", &pb.MembershipCommand{Command: &pb.MembershipCommand_RegisterPublisher{RegisterPublisher: enrolment}}))

	admin := &pb.Subject{Site: "site01", Role: string(principal.RoleAdmin), Name: membership.AdminName, Generation: m.entry.Index}
	require.Equal(t, errcode.OK, revoke(membership.AdminName, admin))
	require.Equal(t, errcode.Denied, revoke("bob", admin))
}

func TestLeavesKeepFiveSites(t *testing.T) {
	m := newMachine(t, 6)
	require.Equal(t, errcode.OK, m.leaveSite("site06", "site06"))
	require.Equal(t, errcode.OK, m.leaveSite("site06", "site06"))
	require.Equal(t, errcode.Conflict, m.leaveSite("site05", "site05"))
	require.Equal(t, errcode.OK, m.completeLeave("site06"))
	require.Equal(t, errcode.Conflict, m.leaveSite("site05", "site05"))
	require.Equal(t, errcode.OK, m.setState("site04", unreachable))
	require.Equal(t, errcode.OK, m.declareLost("site01", "site04"))
	require.Equal(t, errcode.Conflict, m.leaveSite("site05", "site05"))

	require.Equal(t, errcode.OK, newMachine(t, 4).leaveSite("site04", "site04"), "four sites have no durable copies")
}

func TestLeavesDoNotCountUnreachableSites(t *testing.T) {
	m := newMachine(t, 6)
	m.entry.Version = version.V2
	require.Equal(t, errcode.OK, m.setState("site04", unreachable))
	require.Equal(t, errcode.Conflict, m.leaveSite("site06", "site06"))
	require.Equal(t, errcode.OK, m.setState("site04", up))
	require.Equal(t, errcode.OK, m.leaveSite("site06", "site06"))
	require.Equal(t, errcode.OK, m.setState("site04", unreachable))
	require.Equal(t, errcode.Conflict, m.completeLeave("site06"))
	require.Equal(t, errcode.OK, m.setState("site04", up))
	require.Equal(t, errcode.OK, m.completeLeave("site06"))
}

func TestOutagesAreRecordedFromVersion2(t *testing.T) {
	for federationVersion, expectedCount := range map[uint32]int{version.V1: 0, version.V2: 1} {
		m := newMachine(t, 5)
		m.entry.Version = federationVersion
		require.Equal(t, errcode.OK, m.setState("site04", unreachable))
		require.Equal(t, errcode.OK, m.setState("site04", up))
		registry, err := membership.GetRegistry(m.state)
		require.NoError(t, err)
		require.Len(t, membership.FindSite(registry, "site04").Outages, expectedCount)
	}
}

func TestOnlyOneRequestCreatesAUser(t *testing.T) {
	m := newMachine(t, 1)
	addUser := func(keyByte byte) errcode.Code {
		request := &pb.AddUserRequest{
			Name: "alice", TokenPublicKey: slices.Repeat([]byte{keyByte}, 32), LifetimeNs: int64(time.Hour),
			RequiresNewUser: true,
		}
		return m.runCommand("site01", &pb.MembershipCommand{Command: &pb.MembershipCommand_AddUser{AddUser: request}})
	}
	require.Equal(t, []errcode.Code{errcode.OK, errcode.OK, errcode.Conflict},
		[]errcode.Code{addUser(1), addUser(1), addUser(2)})
}
