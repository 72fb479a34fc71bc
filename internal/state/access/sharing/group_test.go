package sharing

import (
	"crypto/sha256"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
)

const lab = "group:lab"

// newGroupFixture has version.V4, and the group lab of outsider, which manages "study" and has no other member.
func newGroupFixture(t *testing.T) *fixture {
	f := newFixture(t)
	f.entry.Version = version.V4
	f.requireCode(errcode.OK, outsider, lab, &pb.SharingCommand{Command: &pb.SharingCommand_CreateGroup{CreateGroup: &pb.Empty{}}})
	f.requireCode(errcode.OK, owner, "study", newGrant(lab, pb.GrantRole_GRANT_ROLE_MANAGER, 0))
	return f
}

// withReadIndex makes command one for a group or collection that has read the current state.
func (f *fixture) withReadIndex(command *pb.SharingCommand) *pb.SharingCommand {
	command.ReadVersion = f.entry.Index
	return command
}

func newRevocationOf(grantee string) *pb.SharingCommand {
	return &pb.SharingCommand{Command: &pb.SharingCommand_RevokeGrant{RevokeGrant: grantee}}
}

func TestLateAdditionDoesNotUndoARemovalOrEnterALaterGroup(t *testing.T) {
	f := newGroupFixture(t)
	for name, grantor := range map[string]string{lab: outsider, "data": owner} {
		late := f.withReadIndex(newGrant(reader, pb.GrantRole_GRANT_ROLE_READER, 0))
		f.requireCode(errcode.OK, grantor, name, newRevocationOf(reader))
		f.requireCode(errcode.Conflict, grantor, name, late)
		f.requireCode(errcode.OK, grantor, name, f.withReadIndex(late))
	}
	require.Equal(t, RoleManager, f.getRole(reader))
	late := f.withReadIndex(newGrant(manager, pb.GrantRole_GRANT_ROLE_READER, 0))
	f.requireCode(errcode.OK, outsider, lab, &pb.SharingCommand{Command: &pb.SharingCommand_DeleteGroup{DeleteGroup: &pb.Empty{}}})
	f.requireCode(errcode.OK, outsider, lab, &pb.SharingCommand{Command: &pb.SharingCommand_CreateGroup{CreateGroup: &pb.Empty{}}})
	f.requireCode(errcode.Conflict, outsider, lab, late)
	require.Equal(t, []Role{RoleNone, RoleReader}, []Role{f.getRole(outsider), f.getRole(reader)})
}

func TestManagerThroughAGroupDelegatesNoLongerThanTheMembership(t *testing.T) {
	f := newGroupFixture(t)
	f.members.AddUser("site01", "friend")
	f.requireCode(errcode.OK, outsider, lab, f.withReadIndex(newGrant(reader, pb.GrantRole_GRANT_ROLE_READER, 5000)))
	f.requireCode(errcode.Denied, reader, "study", newGrant("friend@site01", pb.GrantRole_GRANT_ROLE_MANAGER, 5001))
	f.requireCode(errcode.Denied, reader, "study", newGrant(reader, pb.GrantRole_GRANT_ROLE_MANAGER, 5000))
	f.requireCode(errcode.Denied, reader, "study", newGrant(lab, pb.GrantRole_GRANT_ROLE_READER, 0))
	f.requireCode(errcode.OK, reader, "study", newGrant("friend@site01", pb.GrantRole_GRANT_ROLE_MANAGER, 5000))
	f.requireCode(errcode.Invalid, outsider, lab, f.withReadIndex(newGrant(lab, pb.GrantRole_GRANT_ROLE_READER, 0)))
}

func TestGuestNeverReturnsAfterItsCreatorLosesTheRightToGrant(t *testing.T) {
	const creator = manager
	regrant := func(f *fixture) {
		f.requireCode(errcode.OK, owner, "study", newGrant(creator, pb.GrantRole_GRANT_ROLE_MANAGER, 0))
	}
	joinGroup := func(f *fixture, expiresNanos int64) {
		f.requireCode(errcode.OK, outsider, lab, f.withReadIndex(newGrant(creator, pb.GrantRole_GRANT_ROLE_READER, expiresNanos)))
		require.Equal(f.t, []string{lab}, f.requireCode(errcode.OK, owner, "study", newRevocationOf(creator)).RemainingGroups)
		_, _, err := AuthenticateGuest(f.state, "site01", make([]byte, sha256.Size), 0)
		require.NoError(f.t, err)
	}
	createTag := func(f *fixture) *pb.Tag {
		held := &pb.HeldVersion{Tag: &pb.Tag{Name: "v1", ItemVersion: f.project.ItemVersion}}
		return f.requireCode(errcode.OK, owner, "study", &pb.SharingCommand{Command: &pb.SharingCommand_AcceptHold{AcceptHold: held}}).Tag
	}
	for name, interruptRight := range map[string]func(f *fixture){
		"demotion": func(f *fixture) {
			f.requireCode(errcode.OK, owner, "study", newGrant(creator, pb.GrantRole_GRANT_ROLE_READER, 0))
		},
		"removal": func(f *fixture) {
			joinGroup(f, 0)
			f.requireCode(errcode.OK, outsider, lab, newRevocationOf(creator))
		},
		"expired membership": func(f *fixture) {
			joinGroup(f, 2000)
			f.entry.TimeNanos = 2000
			f.requireCode(errcode.OK, "", "", &pb.SharingCommand{Command: &pb.SharingCommand_ExpireGrants{ExpireGrants: &pb.Empty{}}})
		},
		"deleted group": func(f *fixture) {
			joinGroup(f, 0)
			f.requireCode(errcode.OK, outsider, lab, &pb.SharingCommand{Command: &pb.SharingCommand_DeleteGroup{DeleteGroup: &pb.Empty{}}})
		},
		"transfer": func(f *fixture) {
			f.requireCode(errcode.OK, owner, "study", &pb.SharingCommand{Command: &pb.SharingCommand_TransferName{TransferName: creator}})
			f.requireCode(errcode.OK, creator, "study", &pb.SharingCommand{Command: &pb.SharingCommand_TransferName{TransferName: owner}})
		},
		"deleted tag": func(f *fixture) {
			f.requireCode(errcode.OK, owner, "study", &pb.SharingCommand{Command: &pb.SharingCommand_DeleteTag{DeleteTag: "v1"}})
			createTag(f)
		},
	} {
		t.Run(name, func(t *testing.T) {
			f, secretHash := newGroupFixture(t), make([]byte, sha256.Size)
			guest := &pb.Guest{SecretHash: secretHash, Tag: "v1", TagId: createTag(f).Id, CollectionIds: []uint64{f.collection.Id}}
			creation := &pb.SharingCommand{
				Actor:   &pb.Subject{Site: "site01", Role: "user", Name: "manager"},
				Command: &pb.SharingCommand_AddGuest{AddGuest: &pb.Grant{ExpiresNs: 9000, Guest: guest}},
			}
			f.requireCode(errcode.OK, creator, "study", creation)
			_, _, err := AuthenticateGuest(f.state, "site01", secretHash, 8999)
			require.NoError(t, err)
			sameID := append(make([]byte, sha256.Size-1), 1)
			for _, attempt := range []struct {
				site     string
				hash     []byte
				nowNanos int64
			}{{"site02", secretHash, 0}, {"site01", sameID, 0}, {"site01", secretHash, 9000}} {
				_, _, err = AuthenticateGuest(f.state, attempt.site, attempt.hash, attempt.nowNanos)
				require.ErrorIs(t, err, ErrUnknownGuest)
			}
			require.Equal(t, RoleNone, f.getRole(names.GetGuestName(secretHash)))

			interruptRight(f)
			f.project, _ = FindProject(f.state, f.project.Id)
			regrant(f)
			f.requireCode(errcode.Conflict, creator, "study", creation)
			_, _, err = AuthenticateGuest(f.state, "site01", secretHash, 0)
			require.ErrorIs(t, err, ErrUnknownGuest)
		})
	}
}
