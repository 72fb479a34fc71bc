package sharing

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/kv/kvtest"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/state/access/membership"
	"github.com/fedstore/fedstore/internal/state/access/membership/membershiptest"
)

const owner, manager, reader, outsider = "owner@site01", "manager@site01", "reader@site01", "outsider@site01"

// fixture has the project "study" with a grant of each role, and items of the owner's "data".
type fixture struct {
	t          *testing.T
	state      *kv.Memory
	members    *membershiptest.Builder
	entry      kv.LogEntry
	collection *pb.Collection
	project    *pb.Project
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{t: t, state: kv.NewMemory(), entry: kv.LogEntry{Index: 1000, TimeNanos: 1000}}
	f.members = membershiptest.NewBuilder(t, f.state)
	f.members.CreateFederation(2, &pb.Site{Name: "site01", Regions: []string{"valley", "north"}}, &pb.Site{Name: "site02"})
	for _, name := range []string{"owner", "manager", "reader", "outsider"} {
		f.members.AddUser("site01", name)
		f.members.AddPublisher("site01", name+"-agent", name)
	}
	f.collection = f.requireCode(errcode.OK, owner, "data", newRegistration("owner-agent", "/data", "")).Collection
	f.requireCode(errcode.OK, owner, "study", newCreation())
	f.requireCode(errcode.OK, owner, "study", newStage(1, f.collection.Id))
	f.requireCode(errcode.OK, owner, "study", newGrant(manager, pb.GrantRole_GRANT_ROLE_MANAGER, 0))
	f.requireCode(errcode.OK, owner, "study", newGrant(reader, pb.GrantRole_GRANT_ROLE_READER, 0))
	return f
}

func dumpState(t *testing.T, state kv.Reader) map[string]string {
	pairs := map[string]string{}
	require.NoError(t, kv.ScanRange(state, nil, nil, func(key, value []byte) error {
		pairs[string(key)] = string(value)
		return nil
	}))
	return pairs
}

// applyCommand sends the current read version unless command has one, and checks that a rejected
// command has not written.
func (f *fixture) applyCommand(user, name string, command *pb.SharingCommand) (*pb.SharingResult, error) {
	f.entry.Index++
	command = proto.CloneOf(command)
	command.User, command.Name = user, name
	if command.ReadVersion == 0 {
		command.ReadVersion = f.project.GetVersion()
	}
	previous := f.state.Clone()
	value, err := kvtest.LimitWork(func(tx kv.Writer, entry kv.LogEntry) ([]byte, error) { return Apply(tx, entry, command) })(f.state, f.entry)
	if err != nil {
		require.Equal(f.t, dumpState(f.t, previous), dumpState(f.t, f.state))
		return nil, err
	}
	result := &pb.SharingResult{}
	require.NoError(f.t, proto.Unmarshal(value, result))
	if result.Project != nil {
		f.project = result.Project
	}
	return result, nil
}

func (f *fixture) requireCode(expected errcode.Code, user, name string, command *pb.SharingCommand) *pb.SharingResult {
	f.t.Helper()
	result, err := f.applyCommand(user, name, command)
	require.Equal(f.t, expected, errcode.Get(err), "%s on %s: %v: %v", user, name, command, err)
	return result
}

func (f *fixture) getRole(user string) Role {
	access, err := findAccess(f.state, user, "study")
	require.NoError(f.t, err)
	list, err := ListAccess(f.state, user)
	require.NoError(f.t, err)
	require.Equal(f.t, access.Role != RoleNone, len(list) > 0 && list[len(list)-1].Name == "study")
	return access.Role
}

func newRegistration(agent, root, region string) *pb.SharingCommand {
	options := &pb.CollectionOptions{AgentSite: "site01", AgentName: agent, Root: []byte(root), Region: region}
	return &pb.SharingCommand{Command: &pb.SharingCommand_RegisterCollection{RegisterCollection: options}}
}

func newCreation() *pb.SharingCommand {
	return &pb.SharingCommand{Command: &pb.SharingCommand_CreateProject{CreateProject: &pb.Empty{}}}
}

func newStage(id uint64, collectionIDs ...uint64) *pb.SharingCommand {
	return &pb.SharingCommand{Command: &pb.SharingCommand_PublishStage{PublishStage: &pb.ProjectStage{Id: id, CollectionIds: collectionIDs}}}
}

func newRemoval(collection, path string) *pb.SharingCommand {
	removal := &pb.ProjectRemoval{Paths: []*pb.ProjectPath{{Collection: collection, Path: []byte(path)}}}
	return &pb.SharingCommand{Command: &pb.SharingCommand_RemoveItems{RemoveItems: removal}}
}

func newGrant(user string, role pb.GrantRole, expiresNanos int64) *pb.SharingCommand {
	return &pb.SharingCommand{Command: &pb.SharingCommand_AddGrant{AddGrant: &pb.Grant{User: user, Role: role, ExpiresNs: expiresNanos}}}
}

func newRevocation(user string) *pb.SharingCommand {
	return &pb.SharingCommand{Command: &pb.SharingCommand_RevokeGrant{RevokeGrant: user}}
}

func newTransfer(user string) *pb.SharingCommand {
	return &pb.SharingCommand{Command: &pb.SharingCommand_TransferName{TransferName: user}}
}

var (
	freezeCommand    = &pb.SharingCommand{Command: &pb.SharingCommand_FreezeProject{FreezeProject: &pb.Empty{}}}
	unpublishCommand = &pb.SharingCommand{Command: &pb.SharingCommand_UnpublishCollection{UnpublishCollection: &pb.Empty{}}}
	expiryCommand    = &pb.SharingCommand{Command: &pb.SharingCommand_ExpireGrants{ExpireGrants: &pb.Empty{}}}
)

func TestEveryCommandRequiresItsRole(t *testing.T) {
	commands := map[*pb.SharingCommand]Role{
		newGrant(outsider, pb.GrantRole_GRANT_ROLE_READER, 0): RoleManager,
		newRevocation(reader):   RoleManager,
		newRemoval("data", "a"): RoleManager,
		newStage(2):             RoleManager,
		freezeCommand:           RoleOwner,
		newTransfer(reader):     RoleOwner,
	}
	for command, requiredRole := range commands {
		for user, role := range map[string]Role{owner: RoleOwner, manager: RoleManager, reader: RoleReader} {
			expected := errcode.OK
			if role < requiredRole {
				expected = errcode.Denied
			}
			newFixture(t).requireCode(expected, user, "study", command)
		}
	}
	// An outsider gets the same error for a project, a collection and an absent name.
	commands[unpublishCommand] = RoleOwner
	f := newFixture(t)
	for command := range commands {
		for _, name := range []string{"study", "data", "absent"} {
			_, err := f.applyCommand(outsider, name, command)
			require.Equal(t, NewHiddenNameError(outsider, name), err)
		}
	}
}

func TestOnlyItsOwnerAddsACollectionAndCanAlwaysWithdrawIt(t *testing.T) {
	f := newFixture(t)
	f.requireCode(errcode.Denied, manager, "study", newStage(2, f.collection.Id))
	own := f.requireCode(errcode.OK, manager, "own", newRegistration("manager-agent", "/own", "")).Collection
	f.requireCode(errcode.OK, manager, "study", newStage(2, own.Id))
	f.requireCode(errcode.OK, owner, "study", newRevocation(manager))
	f.requireCode(errcode.NotFound, manager, "study", newRemoval("data", ""))
	f.requireCode(errcode.OK, manager, "study", newRemoval("own", ""))
}

func TestDelayedRequestCannotRestoreAccess(t *testing.T) {
	for _, revocation := range []*pb.SharingCommand{
		newRevocation(outsider), newRemoval("data", "a"),
		newGrant(manager, pb.GrantRole_GRANT_ROLE_READER, 0), newGrant(reader, pb.GrantRole_GRANT_ROLE_READER, 5000),
	} {
		f := newFixture(t)
		grant, stage := newGrant(outsider, pb.GrantRole_GRANT_ROLE_READER, 0), newStage(2, f.collection.Id)
		grant.ReadVersion, stage.ReadVersion = f.project.Version, f.project.Version
		f.requireCode(errcode.OK, owner, "study", revocation)
		f.requireCode(errcode.Conflict, owner, "study", grant)
		f.requireCode(errcode.Conflict, owner, "study", stage)
		require.Equal(t, RoleNone, f.getRole(outsider))
	}
}

func TestGrantsExpireThroughTheLog(t *testing.T) {
	f := newFixture(t)
	f.requireCode(errcode.Invalid, owner, "study", newGrant(reader, pb.GrantRole_GRANT_ROLE_READER, f.entry.TimeNanos))
	f.requireCode(errcode.OK, owner, "study", newGrant(reader, pb.GrantRole_GRANT_ROLE_READER, 2000))
	f.requireCode(errcode.OK, owner, "study", newGrant(manager, pb.GrantRole_GRANT_ROLE_MANAGER, 2000))
	f.requireCode(errcode.Denied, manager, "study", newGrant(manager, pb.GrantRole_GRANT_ROLE_MANAGER, 0))
	f.requireCode(errcode.OK, owner, "study", newGrant(manager, pb.GrantRole_GRANT_ROLE_MANAGER, 0))
	for _, step := range []struct {
		timeNanos int64
		role      Role
	}{{1999, RoleReader}, {2000, RoleNone}} {
		f.entry.TimeNanos = step.timeNanos
		isExpired, err := HasExpiredGrant(f.state, step.timeNanos)
		require.NoError(t, err)
		require.Equal(t, step.role == RoleNone, isExpired)
		f.requireCode(errcode.OK, "", "", expiryCommand)
		require.Equal(t, step.role, f.getRole(reader))
		require.Equal(t, RoleManager, f.getRole(manager))
	}
}

func TestRegistration(t *testing.T) {
	f := newFixture(t)
	require.Equal(t, "valley", f.collection.Region)
	f.members.AddPublisher("site01", "second-agent", "owner")
	f.requireCode(errcode.Placement, owner, "other", newRegistration("owner-agent", "/other", "atlantis"))
	f.requireCode(errcode.Denied, owner, "other", newRegistration("reader-agent", "/other", ""))
	f.requireCode(errcode.Conflict, reader, "data", newRegistration("reader-agent", "/data", ""))
	f.requireCode(errcode.Conflict, owner, "study", newRegistration("owner-agent", "/data", ""))
	f.requireCode(errcode.Conflict, owner, "data", newCreation())
	f.requireCode(errcode.Conflict, owner, "data", newRegistration("second-agent", "/data", ""))
	f.requireCode(errcode.Conflict, owner, "data", newRegistration("owner-agent", "/moved", ""))
	require.False(t, f.requireCode(errcode.OK, owner, "data", newRegistration("owner-agent", "/data", "north")).Created)

	f.requireCode(errcode.OK, owner, "data", unpublishCommand)
	result := f.requireCode(errcode.OK, owner, "data", newRegistration("owner-agent", "/moved", ""))
	require.True(t, result.Created)
	require.Equal(t, []any{f.collection.Id, uint64(1), "north"}, []any{result.Collection.Id, result.Collection.Incarnation, result.Collection.Region})
}

func TestFreezeTransferAndDisable(t *testing.T) {
	f := newFixture(t)
	f.requireCode(errcode.Denied, manager, "study", newRevocation(owner))
	f.requireCode(errcode.NotFound, owner, "study", newRevocation("mistyped@site01"))
	f.requireCode(errcode.OK, owner, "study", freezeCommand)
	frozen, err := ListFrozenProjects(f.state, f.collection.Id)
	require.NoError(t, err)
	require.Len(t, frozen, 1)
	require.True(t, proto.Equal(f.project, frozen[0]))
	f.requireCode(errcode.Denied, owner, "study", newStage(2, f.collection.Id))
	f.requireCode(errcode.Denied, owner, "study", newRemoval("data", ""))
	f.requireCode(errcode.OK, owner, "study", newTransfer(reader))
	require.Equal(t, []Role{RoleNone, RoleOwner}, []Role{f.getRole(owner), f.getRole(reader)})
	f.members.DisableUser("site01", "manager")
	f.requireCode(errcode.Denied, manager, "study", newGrant(outsider, pb.GrantRole_GRANT_ROLE_READER, 0))

	var actions []string
	require.NoError(t, ScanHistory(f.state, f.project.Id, func(record *pb.AuditRecord) error {
		actions = append(actions, record.Action)
		return nil
	}))
	require.Equal(t, []string{"create", "add", "grant", "grant", "freeze", "transfer"}, actions)
}

func TestAbandonedStageCannotBePublished(t *testing.T) {
	f := newFixture(t)
	stages := &pb.AbandonedStages{ProjectId: f.project.Id, StageIds: []uint64{1, 2}}
	f.requireCode(errcode.OK, "", "", &pb.SharingCommand{Command: &pb.SharingCommand_AbandonStages{AbandonStages: stages}})
	f.requireCode(errcode.Conflict, owner, "study", newStage(2, f.collection.Id))
	visibility, err := LoadVisibility(f.state, f.project.Id, LatestVersion)
	require.NoError(t, err)
	require.True(t, visibility.IsPublished(1))
	require.False(t, visibility.IsPublished(2))
}

func TestRestoreRejectsAGrantOfTheLostHistory(t *testing.T) {
	f := newFixture(t)
	delayed := newGrant(reader, pb.GrantRole_GRANT_ROLE_READER, 0)
	delayed.ReadVersion = f.project.Version + 100
	f.entry.Index = 1 << 47
	require.NoError(t, PrepareRestore(f.state, f.entry))
	f.requireCode(errcode.Conflict, owner, "study", delayed)
}

func TestAdministratorsTransferOnlyWhatAnAbsentOwnerLeft(t *testing.T) {
	f := newFixture(t)
	approve := func(expected errcode.Code, site, newOwner string) uint32 {
		approval := &pb.SharingCommand_ApproveTransfer{ApproveTransfer: &pb.TransferApproval{Site: site, NewOwner: newOwner}}
		return f.requireCode(expected, "admin@"+site, "study", &pb.SharingCommand{Command: approval}).GetMissingApprovalCount()
	}
	approve(errcode.Denied, "site01", reader)
	f.members.DisableUser("site01", "owner")
	require.EqualValues(t, 1, approve(errcode.OK, "site01", reader))
	require.EqualValues(t, 1, approve(errcode.OK, "site01", reader))
	require.EqualValues(t, 1, approve(errcode.OK, "site02", outsider))
	f.entry.TimeNanos += int64(membership.ApprovalLifetime)
	require.EqualValues(t, 1, approve(errcode.OK, "site02", reader))
	require.Equal(t, RoleReader, f.getRole(reader))
	require.Zero(t, approve(errcode.OK, "site01", reader))
	require.Equal(t, []Role{RoleNone, RoleOwner}, []Role{f.getRole(owner), f.getRole(reader)})
}

// holdProject tags the project, or freezes it if tagName is empty.
func (f *fixture) holdProject(tagName string) *pb.Tag {
	held := &pb.HeldVersion{AttemptId: f.entry.Index, Tag: &pb.Tag{Name: tagName, ItemVersion: f.project.ItemVersion}}
	command := &pb.SharingCommand{Command: &pb.SharingCommand_AcceptHold{AcceptHold: held}}
	return f.requireCode(errcode.OK, owner, "study", command).Tag
}
