package jobstatus

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/state/access/membership"
	"github.com/fedstore/fedstore/internal/state/access/membership/membershiptest"
	"github.com/fedstore/fedstore/internal/state/access/sharing"
)

func TestScheduleOfAnEarlierReleaseStopsUpdatingAfterAGroupRemoval(t *testing.T) {
	const group, member = "group:team", "member@site01"
	state, entry := kv.NewMemory(), kv.LogEntry{Index: 1000, Version: version.V4}
	members := membershiptest.NewBuilder(t, state)
	members.CreateFederation(2, &pb.Site{Name: "site01"})
	members.AddUser("site01", "owner")
	members.AddUser("site01", "member")
	applyCommand := func(name string, command *pb.SharingCommand) {
		command.User, command.Name, command.ReadVersion = "owner@site01", name, entry.Index
		if access, err := sharing.GetAccess(state, command.User, name); err == nil && access.Project != nil {
			command.ReadVersion = access.Project.Version
		}
		entry.Index++
		_, err := sharing.Apply(state, entry, command)
		require.NoError(t, err)
	}
	addGrant := func(name, grantee string, role pb.GrantRole) {
		applyCommand(name, &pb.SharingCommand{Command: &pb.SharingCommand_AddGrant{AddGrant: &pb.Grant{User: grantee, Role: role}}})
	}
	applyCommand("study", &pb.SharingCommand{Command: &pb.SharingCommand_CreateProject{CreateProject: &pb.Empty{}}})
	applyCommand(group, &pb.SharingCommand{Command: &pb.SharingCommand_CreateGroup{CreateGroup: &pb.Empty{}}})
	addGrant(group, member, pb.GrantRole_GRANT_ROLE_READER)
	addGrant("study", group, pb.GrantRole_GRANT_ROLE_MANAGER)
	job := &pb.Job{Creator: &pb.Subject{Site: "site01", Name: "member"}, Options: &pb.JobOptions{UpdatedProject: "study"}}
	require.NoError(t, requireProjectRole(state, job))

	registry, err := membership.GetRegistry(state)
	require.NoError(t, err)
	entry.Index, entry.Version = entry.Index+1, version.V5
	require.NoError(t, membership.Activate(state, entry, &pb.ActivateVersionCommand{ExpectedRegistryVersion: registry.Version}))
	require.NoError(t, requireProjectRole(state, job))

	applyCommand(group, &pb.SharingCommand{Command: &pb.SharingCommand_RevokeGrant{RevokeGrant: member}})
	addGrant(group, member, pb.GrantRole_GRANT_ROLE_READER)
	require.Equal(t, errcode.Denied, errcode.Get(requireProjectRole(state, job)))
}
