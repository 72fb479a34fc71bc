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

// mergeSurvivors merges survivors into state, for a restore that begins at firstIndex.
func mergeSurvivors(t testing.TB, state kv.Writer, firstIndex uint64, survivors ...membership.Survivor) []string {
	source, err := membership.GetRegistry(state)
	require.NoError(t, err)
	changes, err := membership.MergeSurvivors(state, kv.LogEntry{Index: firstIndex}, source, survivors)
	require.NoError(t, err)
	return changes
}

func TestRestoreTakesRestrictionsFromCachedRegistries(t *testing.T) {
	state, builder := newStateWithUser(t)
	backup := state.Clone()
	builder.RevokeCredentials("a", "ada")
	older, err := membership.GetRegistry(state)
	require.NoError(t, err)
	for _, site := range older.Sites[:2] {
		site.Revocations = append(site.Revocations,
			&pb.CredentialRevocation{Role: "store", Name: "stolen", MinGeneration: math.MaxUint64})
	}
	newest := proto.CloneOf(older)
	newest.Version++
	replaced, expelled, departed := newest.Sites[1], newest.Sites[2], newest.Sites[3]
	replaced.CaCertificate, replaced.CoreAddress, replaced.Revocations = []byte("new"), "moved:7400", nil
	expelled.ExpulsionIndex, expelled.Expelled = newest.Version, true
	departed.Leaving, departed.Retired = true, true
	newest.Sites = append(newest.Sites, &pb.Site{Name: "later"})

	mergeSurvivors(t, backup, 1<<40, membership.Survivor{Registry: newest}, membership.Survivor{Registry: older})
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
	restored, err := membership.GetRegistry(backup)
	require.NoError(t, err)
	require.Equal(t, "new", string(restored.Sites[1].CaCertificate))
	require.Equal(t, "moved:7400", restored.Sites[1].CoreAddress)
	require.True(t, membership.HasLeft(restored.Sites[3]))
	for sinceNanos, expected := range [][]string{{"later"}, nil} {
		actual, err := membership.ListSitesLostInRestores(backup, int64(sinceNanos))
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
}

func TestRestoreTakesAUserThatWasDisabledUnderVersion1FromAReplica(t *testing.T) {
	state, builder := newStateWithUser(t)
	backup := state.Clone()
	builder.DisableUser("a", "ada")
	require.NoError(t, membership.PrepareRestore(state, kv.LogEntry{Index: 1 << 40}, "a"))
	registry, err := membership.GetRegistry(state)
	require.NoError(t, err)
	require.Empty(t, registry.Sites[0].DisabledUsers)
	changes := mergeSurvivors(t, backup, 2<<40, membership.Survivor{Registry: registry, State: state})
	require.Equal(t, []string{"user ada@a is disabled"}, changes)
	user, err := membership.GetUser(backup, "ada@a")
	require.NoError(t, err)
	require.True(t, user.Disabled)
}

func TestReadmittedSiteKeepsItsRevocations(t *testing.T) {
	m := newMachine(t, 2)
	candidate, later := membershiptest.CompleteSite(&pb.Site{Name: "later"}), m.getRegistry()
	joined := proto.CloneOf(candidate)
	joined.Revocations = []*pb.CredentialRevocation{{Role: "admin", Name: "admin", MinGeneration: 5}}
	joined.DisabledUsers = []string{"ada"}
	later.Version, later.Sites = later.Version+10, append(later.Sites, joined)
	mergeSurvivors(t, m.state, 1<<40, membership.Survivor{Registry: later})

	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	require.Zero(t, m.inviteSite("site01", "later", key))
	require.Zero(t, m.joinSite(candidate, key))
	admission := &pb.SiteAdmission{}
	_, err := kv.GetMessage(m.state, []byte("malater"), admission)
	require.NoError(t, err)
	m.entry.Version, admission.DeclaredVersion = version.V3, version.V3
	require.NoError(t, kv.SetMessage(m.state, []byte("malater"), admission))
	require.Zero(t, m.approveSite("site02", "later"))
	for role, name := range map[principal.Role]string{principal.RoleAdmin: "admin", principal.RoleUser: "ada"} {
		subject := principal.Principal{Site: "later", Role: role, Name: name, Generation: 4}
		require.Equal(t, errcode.Denied, errcode.Get(membership.VerifyNotRevoked(m.state, subject)))
	}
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
	for _, expected := range []bool{true, false} {
		user, err := membership.GetUser(state, "ada@a")
		require.NoError(t, err)
		require.Equal(t, expected, user.MayBindAccount)
		require.NoError(t, membership.PrepareRestore(state, kv.LogEntry{Index: 1 << 40}, "a"))
	}
}

func TestRestoreDoesNotDisableAUserWhomANewerSurvivorShowsEnabled(t *testing.T) {
	backup, _ := newStateWithUser(t)
	older, err := membership.GetRegistry(backup)
	require.NoError(t, err)
	older.Version, older.Sites[0].DisabledUsers = older.Version+1, []string{"ada"}
	newer := proto.CloneOf(older)
	newer.Sites[0].DisabledUsers = nil
	// A later history may have lost the command that disabled the user.
	for versionLead, expectedCount := range map[uint64]int{1: 0, 1 << 40: 1} {
		newer.Version = older.Version + versionLead
		require.Len(t, mergeSurvivors(t, backup.Clone(), 1<<41, membership.Survivor{Registry: newer}, membership.Survivor{Registry: older}), expectedCount)
	}
}
