package sharing

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/state/access/membership"
)

// suspendedFixture is a fixture after a restore. Approvals need both of its sites.
type suspendedFixture struct {
	*fixture
	historyID []byte
}

func newSuspendedFixture(t *testing.T) *suspendedFixture {
	f := &suspendedFixture{fixture: newFixture(t)}
	f.entry.Version = version.V4
	f.members.Execute = func(command *pb.MembershipCommand) ([]byte, error) {
		f.entry.Index++
		return membership.Apply(f.state, f.entry, command)
	}
	f.beginHistory()
	return f
}

func (f *suspendedFixture) beginHistory() {
	id, restoredIndex := principal.NewHistoryID(), f.entry.Index
	f.entry.Index, f.historyID = restoredIndex+1<<40, id.Encode()
	require.NoError(f.t, membership.BeginHistory(f.state, f.entry, id, restoredIndex))
}

func (f *suspendedFixture) applySuspension(expected errcode.Code, command *pb.SuspensionCommand) *pb.ConfirmationResult {
	f.t.Helper()
	f.entry.Index++
	previous, result := dumpState(f.t, f.state), &pb.ConfirmationResult{}
	value, err := ApplySuspension(f.state, f.entry, command)
	require.Equal(f.t, expected, errcode.Get(err), "%v: %v", command, err)
	if err != nil {
		require.Equal(f.t, previous, dumpState(f.t, f.state))
	}
	require.NoError(f.t, proto.Unmarshal(value, result))
	return result
}

func (f *suspendedFixture) newSiteConfirmation(site string, generation uint64) *pb.SuspensionCommand {
	return &pb.SuspensionCommand{
		Actor:   &pb.Subject{Site: site, Role: "admin", Name: "admin", Generation: generation},
		Command: &pb.SuspensionCommand_ConfirmSite{ConfirmSite: &pb.ConfirmSiteRequest{HistoryId: f.historyID}},
	}
}

func (f *suspendedFixture) confirmSites() {
	for _, site := range []string{"site01", "site02"} {
		f.applySuspension(errcode.OK, f.newSiteConfirmation(site, principal.AuthorityGeneration))
	}
}

func (f *suspendedFixture) newConfirmation(userName string, names ...string) *pb.SuspensionCommand {
	return &pb.SuspensionCommand{
		Actor:   &pb.Subject{Site: "site01", Role: "user", Name: userName},
		Command: &pb.SuspensionCommand_ConfirmNames{ConfirmNames: &pb.ConfirmNamesRequest{HistoryId: f.historyID, Names: names}},
	}
}

func (f *suspendedFixture) newNameApproval(site, owners, newOwner string) *pb.SuspensionCommand {
	request := &pb.ApproveNamesRequest{HistoryId: f.historyID, Owners: owners, NewOwner: newOwner}
	return &pb.SuspensionCommand{
		Actor:   &pb.Subject{Site: site, Role: "admin", Name: "admin"},
		Command: &pb.SuspensionCommand_ApproveNames{ApproveNames: request},
	}
}

func (f *suspendedFixture) listSuspendedNames() (names []string) {
	registry, err := membership.GetRegistry(f.state)
	require.NoError(f.t, err)
	require.NoError(f.t, ScanSuspendedNames(f.state, registry.History, func(access *Access) error {
		names = append(names, access.Name)
		return nil
	}))
	return names
}

func TestConfirmationNeedsTheSiteAndTheOwner(t *testing.T) {
	f := newSuspendedFixture(t)
	f.applySuspension(errcode.Denied, f.newConfirmation("owner", "data"))
	f.applySuspension(errcode.Denied, f.newSiteConfirmation("site01", 0))
	f.confirmSites()
	f.requireCode(errcode.OK, owner, "later", newCreation())
	f.applySuspension(errcode.Denied, f.newConfirmation("manager", "study"))
	f.applySuspension(errcode.NotFound, f.newConfirmation("outsider", "data"))
	f.applySuspension(errcode.NotFound, f.newConfirmation("owner", "data", "absent"))
	require.Equal(t, []string{"data", "study"}, f.listSuspendedNames())

	lateConfirmation := f.newConfirmation("owner", "study")
	f.requireCode(errcode.OK, owner, "study", newTransfer(outsider))
	f.applySuspension(errcode.NotFound, lateConfirmation)
	require.Equal(t, []string{"data"}, f.applySuspension(errcode.OK, f.newConfirmation("owner", "data", "later")).Names)
	require.Empty(t, f.applySuspension(errcode.OK, f.newConfirmation("owner", "data")).Names)
	f.members.RevokeCredentials("site01", "outsider")
	f.applySuspension(errcode.Denied, f.newConfirmation("outsider", "study"))
	require.Equal(t, []string{"study"}, f.listSuspendedNames())
}

func TestLaterRestoreVoidsConfirmationsAndApprovals(t *testing.T) {
	f := newSuspendedFixture(t)
	f.confirmSites()
	lateCommands := []*pb.SuspensionCommand{
		f.newSiteConfirmation("site01", principal.AuthorityGeneration), f.newConfirmation("owner", "data"),
		f.newNameApproval("site01", "", ""),
	}
	for _, command := range lateCommands {
		f.entry.TimeNanos += int64(ConfirmationPeriod)
		f.applySuspension(errcode.OK, command)
	}
	f.beginHistory()
	for _, command := range lateCommands {
		f.applySuspension(errcode.Conflict, command)
	}
	f.confirmSites()
	f.members.DisableUser("site01", "owner")
	require.EqualValues(t, 1, f.applySuspension(errcode.OK, f.newNameApproval("site02", "", "")).ApprovalCount)
	require.Equal(t, []string{"data", "study"}, f.listSuspendedNames())
}

func TestSitesActOnlyForAnOwnerWhoIsSilentFor30Days(t *testing.T) {
	f := newSuspendedFixture(t)
	f.entry.TimeNanos += int64(ConfirmationPeriod)
	f.applySuspension(errcode.Denied, f.newNameApproval("site01", owner, "")) // The approver's site is suspended.
	f.confirmSites()
	f.entry.TimeNanos += int64(ConfirmationPeriod - time.Second)
	f.applySuspension(errcode.Denied, f.newNameApproval("site01", owner, ""))
	f.applySuspension(errcode.OK, f.newConfirmation("owner", "study"))
	f.entry.TimeNanos += int64(ConfirmationPeriod - time.Second)
	for _, owners := range []string{"", "site01", owner} {
		f.applySuspension(errcode.Denied, f.newNameApproval("site01", owners, ""))
	}
	f.entry.TimeNanos += int64(time.Second)
	f.applySuspension(errcode.NotFound, f.newNameApproval("site01", "site09", ""))
	f.applySuspension(errcode.NotFound, f.newNameApproval("site01", owner, "absent@site01"))

	f.applySuspension(errcode.OK, f.newNameApproval("site01", owner, outsider))
	f.entry.TimeNanos += int64(membership.ApprovalLifetime)
	require.Empty(t, f.applySuspension(errcode.OK, f.newNameApproval("site02", owner, outsider)).Names)
	require.Empty(t, f.applySuspension(errcode.OK, f.newNameApproval("site01", owner, "")).Names)
	require.Equal(t, []string{"data"}, f.applySuspension(errcode.OK, f.newNameApproval("site01", owner, outsider)).Names)
	require.Equal(t, []string{"data"}, f.listSuspendedNames())
	f.applySuspension(errcode.Denied, f.newNameApproval("site01", "", ""))
	f.applySuspension(errcode.OK, f.newConfirmation("outsider", "data"))
	require.Empty(t, f.listSuspendedNames())
}

func TestApprovedRequestConfirmsInBatches(t *testing.T) {
	f := newSuspendedFixture(t)
	for i := range MaxConfirmationBatchSize {
		creation := newCreation()
		creation.User, creation.Name = owner, fmt.Sprint("project", i)
		f.entry.Index++
		_, err := Apply(f.state, f.entry, creation)
		require.NoError(t, err)
	}
	f.beginHistory()
	f.confirmSites()
	f.members.DisableUser("site01", "owner")
	f.applySuspension(errcode.OK, f.newNameApproval("site01", "site01", ""))
	for _, expectedCount := range []int{2, 0} {
		require.EqualValues(t, expectedCount, f.applySuspension(errcode.OK, f.newNameApproval("site02", "site01", "")).RemainingCount)
		require.Len(t, f.listSuspendedNames(), expectedCount)
	}
}

func TestNewUserRevokesEarlierCredentialsOfItsName(t *testing.T) {
	f := newSuspendedFixture(t)
	credentials := principal.Principal{Site: "site01", Role: principal.RoleUser, Name: "alice", Generation: f.entry.Index}
	user := f.members.AddUser("site01", "alice")
	require.ErrorContains(t, membership.VerifyAccess(f.state, credentials, user.Address), "revoked")
	credentials.Generation = user.Version
	require.NoError(t, membership.VerifyAccess(f.state, credentials, user.Address))
}

func TestGuestOfASuspendedGroupsMemberIsListedAndAwaitsTheConfirmation(t *testing.T) {
	f, secretHash := &suspendedFixture{fixture: newGroupFixture(t)}, make([]byte, sha256.Size)
	f.members.Execute = func(command *pb.MembershipCommand) ([]byte, error) {
		return membership.Apply(f.state, f.entry, command)
	}
	held := &pb.HeldVersion{Tag: &pb.Tag{Name: "v1", ItemVersion: f.project.ItemVersion}}
	tag := f.requireCode(errcode.OK, owner, "study", &pb.SharingCommand{Command: &pb.SharingCommand_AcceptHold{AcceptHold: held}}).Tag
	f.requireCode(errcode.OK, outsider, "study", &pb.SharingCommand{
		Actor: &pb.Subject{Site: "site01", Role: "user", Name: "outsider"},
		Command: &pb.SharingCommand_AddGuest{AddGuest: &pb.Grant{
			ExpiresNs: 9000, Guest: &pb.Guest{SecretHash: secretHash, Tag: "v1", TagId: tag.Id},
		}},
	})
	for range 2 {
		f.beginHistory()
		require.NoError(t, PrepareRestore(f.state, f.entry))
		grants, err := ListGrants(f.state, f.project.Id)
		require.NoError(t, err)
		require.True(t, slices.ContainsFunc(grants, func(grant *pb.Grant) bool { return grant.Guest != nil }), "%v", grants)
	}
	f.requireCode(errcode.OK, owner, "study", newRevocationOf(reader))
	f.confirmSites()
	f.applySuspension(errcode.OK, f.newConfirmation("owner", "data", "study"))
	_, _, err := AuthenticateGuest(f.state, "site01", secretHash, 0)
	require.Equal(t, errcode.Denied, errcode.Get(err), "%v", err)
	require.NotContains(t, err.Error(), lab)

	f.applySuspension(errcode.OK, f.newConfirmation("outsider", lab))
	_, _, err = AuthenticateGuest(f.state, "site01", secretHash, 0)
	require.NoError(t, err)
}
