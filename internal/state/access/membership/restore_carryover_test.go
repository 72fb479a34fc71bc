package membership_test

import (
	"crypto/ed25519"
	"math"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/state/access/membership"
	"github.com/fedstore/fedstore/internal/state/access/membership/membershiptest"
)

func newStateWithUser(t *testing.T) (*kv.Memory, *membershiptest.Builder) {
	state := kv.NewMemory()
	builder := membershiptest.NewBuilder(t, state)
	builder.CreateFederation(1, &pb.Site{Name: "a"}, &pb.Site{Name: "b"}, &pb.Site{Name: "c"}, &pb.Site{Name: "d"})
	builder.AddUser("a", "ada")
	return state, builder
}

func TestRestoreTakesRestrictionsFromCachedDirectories(t *testing.T) {
	state, builder := newStateWithUser(t)
	backup := state.Clone()
	builder.RevokeCredentials("a", "ada")
	older, err := membership.GetDirectory(state)
	require.NoError(t, err)
	for _, site := range older.Sites[:2] {
		site.Revocations = append(site.Revocations,
			&pb.CredentialRevocation{Role: "store", Name: "stolen", MinGeneration: math.MaxUint64})
	}
	newest := proto.CloneOf(older)
	newest.Version, newest.FederationVersion = older.Version+1, version.V3
	replaced, expelled, departed := newest.Sites[1], newest.Sites[2], newest.Sites[3]
	replaced.CaCertificate, replaced.CoreAddress, replaced.Revocations = []byte("new"), "moved:7400", nil
	expelled.ExpulsionIndex, expelled.Expelled = newest.Version, true
	departed.Leaving, departed.Retired = true, true
	newest.Sites = append(newest.Sites, &pb.Site{Name: "later"})

	_, err = membership.CarryOver(backup, []*pb.Directory{older, nil, newest, older}, nil)
	require.NoError(t, err)
	require.NoError(t, membership.PrepareRestore(backup, kv.LogEntry{Index: 1 << 40}, "a"))
	user, err := membership.GetUser(backup, "ada@a")
	require.NoError(t, err)
	for subject, expected := range map[principal.Principal]errcode.Code{
		{Site: "a", Role: principal.RoleUser, Name: "ada", Generation: older.Version - 1}: errcode.Denied,
		{Site: "a", Role: principal.RoleUser, Name: "ada", Generation: user.Version}:      errcode.OK,
		{Site: "a", Role: principal.RoleStore, Name: "stolen"}:                            errcode.Denied,
		{Site: "b", Role: principal.RoleStore, Name: "stolen"}:                            errcode.OK,
		{Site: "c", Role: principal.RoleAdmin, Name: "admin"}:                             errcode.Denied,
	} {
		require.Equal(t, expected, errcode.Get(membership.VerifyNotRevoked(backup, subject)), subject)
	}
	restored, err := membership.GetDirectory(backup)
	require.NoError(t, err)
	require.Equal(t, version.V3, restored.LostFederationVersion)
	require.Equal(t, "new", string(restored.Sites[1].CaCertificate))
	require.Equal(t, "moved:7400", restored.Sites[1].CoreAddress)
	require.True(t, membership.HasLeft(restored.Sites[3]))
	for sinceNanos, expected := range [][]string{{"later"}, nil} {
		actual, err := membership.ListSitesLostInRestores(backup, int64(sinceNanos))
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
}

func TestRestoreTakesUsersAndAgentsFromALaterReplica(t *testing.T) {
	state, builder := newStateWithUser(t)
	backup := state.Clone()
	builder.DisableUser("a", "ada")
	builder.AddUser("b", "bob")
	publisher := builder.AddPublisher("b", "laptop", "bob")

	changes, err := membership.CarryOver(backup, nil, []kv.Reader{state})
	require.NoError(t, err)
	require.Equal(t, []string{"user ada@a is disabled"}, changes)
	for address, isDisabled := range map[string]bool{"ada@a": true, "bob@b": false} {
		user, err := membership.GetUser(backup, address)
		require.NoError(t, err)
		require.Equal(t, isDisabled, user.Disabled)
	}
	restored, err := membership.GetPublisher(backup, "b", "laptop")
	require.NoError(t, err)
	require.Equal(t, publisher.Id, restored.Id)
}

func TestReadmittedSiteKeepsItsRevocations(t *testing.T) {
	m := newMachine(t, 2)
	candidate, later := membershiptest.CompleteSite(&pb.Site{Name: "later"}), m.getDirectory()
	joined := proto.CloneOf(candidate)
	joined.Revocations = []*pb.CredentialRevocation{{Role: "admin", Name: "admin", MinGeneration: 5}}
	joined.DisabledUsers = []string{"ada"}
	later.Version, later.Sites = later.Version+10, append(later.Sites, joined)
	_, err := membership.CarryOver(m.state, []*pb.Directory{later}, nil)
	require.NoError(t, err)

	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	require.Zero(t, m.inviteSite("site01", "later", key))
	require.Zero(t, m.joinSite(candidate, key))
	admission := &pb.SiteAdmission{}
	_, err = kv.GetMessage(m.state, []byte("malater"), admission)
	require.NoError(t, err)
	m.entry.Version, admission.DeclaredVersion = version.V3, version.V3
	require.NoError(t, kv.SetMessage(m.state, []byte("malater"), admission))
	require.Zero(t, m.approveSite("site02", "later"))
	for role, name := range map[principal.Role]string{principal.RoleAdmin: "admin", principal.RoleUser: "ada"} {
		subject := principal.Principal{Site: "later", Role: role, Name: name, Generation: 4}
		require.Equal(t, errcode.Denied, errcode.Get(membership.VerifyNotRevoked(m.state, subject)))
	}
}

func TestRestoreDoesNotRepeatACancelledLeave(t *testing.T) {
	m := newMachine(t, 6)
	require.Zero(t, m.leaveSite("site06", "site06"))
	backup := m.state.Clone()
	require.Zero(t, m.resumeSite("site06", "site06"))
	_, err := membership.CarryOver(backup, []*pb.Directory{m.getDirectory()}, nil)
	require.NoError(t, err)
	m.state = backup
	require.False(t, m.getSite("site06").Leaving)
	require.Equal(t, pb.SiteState_SITE_STATE_UP, m.getSite("site06").State)
}

func TestRestoreRevivesNoPermissionToSignIn(t *testing.T) {
	state := kv.NewMemory()
	entry := kv.LogEntry{Version: version.V3}
	builder := &membershiptest.Builder{T: t, Execute: func(command *pb.MembershipCommand) ([]byte, error) {
		entry.Index++
		return membership.Apply(state, entry, command)
	}}
	builder.CreateFederation(1, &pb.Site{Name: "a"})
	builder.AddUser("a", "ada")
	withReplica, withoutReplica := state.Clone(), state.Clone()
	mayBindAccount := func(reader kv.Reader) bool {
		user, err := membership.GetUser(reader, "ada@a")
		require.NoError(t, err)
		return user.MayBindAccount
	}
	for _, expected := range []bool{true, false} {
		_, err := membership.CarryOver(withReplica, nil, []kv.Reader{state})
		require.NoError(t, err)
		require.Equal(t, expected, mayBindAccount(withReplica))
		builder.RevokeCredentials("a", membership.AdminName)
	}
	require.NoError(t, membership.DropSignInPermissions(withoutReplica))
	require.False(t, mayBindAccount(withoutReplica))
}
