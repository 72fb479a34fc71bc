package sharing

import (
	"crypto/sha256"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
)

func newVersion5Fixture(t *testing.T) *fixture {
	f := newGroupFixture(t)
	f.entry.Version = version.V5
	return f
}

func (f *fixture) newTagCommand(name string) *pb.SharingCommand {
	held := &pb.HeldVersion{Tag: &pb.Tag{Name: name, ItemVersion: f.project.ItemVersion}}
	return &pb.SharingCommand{Command: &pb.SharingCommand_AcceptHold{AcceptHold: held}}
}

func TestLateGrantCoversNoOtherDirectory(t *testing.T) {
	for _, test := range []struct {
		root     string
		moves    bool
		expected errcode.Code
	}{{"/data", false, errcode.OK}, {"/private", false, errcode.Conflict}, {"/private", true, errcode.Conflict}} {
		f := newVersion5Fixture(t)
		late, registration := f.withReadIndex(newGrant(reader, pb.GrantRole_GRANT_ROLE_READER, 0)), newRegistration("owner-agent", test.root, "")
		registration.GetRegisterCollection().Moves = test.moves
		f.requireCode(errcode.OK, owner, "data", unpublishCommand)
		f.requireCode(errcode.OK, owner, "data", registration)
		f.requireCode(test.expected, owner, "data", late)
		f.requireCode(errcode.OK, owner, "data", f.withReadIndex(late))
	}
}

func TestRecreatedTagUndoesNoWithdrawal(t *testing.T) {
	for withdrawnTag, expected := range map[string]errcode.Code{"v1": errcode.Conflict, "": errcode.Conflict, "v2": errcode.OK} {
		f := newVersion5Fixture(t)
		f.requireCode(errcode.OK, owner, "study", f.newTagCommand("v1"))
		f.requireCode(errcode.OK, owner, "study", f.newTagCommand("v2"))
		removal := newRemoval("data", "a")
		removal.GetRemoveItems().Tag = withdrawnTag
		f.requireCode(errcode.OK, owner, "study", removal)
		if withdrawnTag == "" { // Without the file, the manifest hash differs.
			f.addItem("data/a")
		}
		f.requireCode(errcode.OK, owner, "study", &pb.SharingCommand{Command: &pb.SharingCommand_DeleteTag{DeleteTag: "v1"}})
		f.requireCode(expected, owner, "study", f.newTagCommand("v1"))
		f.requireCode(errcode.OK, owner, "study", f.newTagCommand("v3"))
	}
}

func (f *fixture) addItem(path string) {
	command := newStage(f.entry.Index, f.collection.Id)
	stage := command.GetPublishStage()
	stage.Paths, stage.Mirroring = [][]byte{[]byte(path)}, &pb.StageMirroring{BaseItemVersion: f.project.ItemVersion}
	command.ReadVersion = f.project.Version
	require.False(f.t, f.requireCode(errcode.OK, owner, "study", command).IsStageOutdated)
}

func TestDeletedTagReturnsAfterTheRemovalOfALaterFile(t *testing.T) {
	f := newVersion5Fixture(t)
	f.requireCode(errcode.OK, owner, "study", f.newTagCommand("v1"))
	for _, path := range []string{"draft", "notes", "draft"} {
		f.addItem("data/" + path)
		f.requireCode(errcode.OK, owner, "study", newRemoval("data", path))
	}
	f.requireCode(errcode.OK, owner, "study", &pb.SharingCommand{Command: &pb.SharingCommand_DeleteTag{DeleteTag: "v1"}})
	f.requireCode(errcode.OK, owner, "study", f.newTagCommand("v1"))
}

// An expected failure: see journal/bugs/command-order/tag_is_refused_for_withdrawal_that_never_happened.md.
func TestDeletedTagReturnsAfterAnUpdateAboveARemovedFile(t *testing.T) {
	f := newVersion5Fixture(t)
	f.requireCode(errcode.OK, owner, "study", f.newTagCommand("v1"))
	f.addItem("data/directory/draft")
	f.requireCode(errcode.OK, owner, "study", newRemoval("data", "directory/draft"))
	f.addItem("data/directory")
	f.requireCode(errcode.OK, owner, "study", &pb.SharingCommand{Command: &pb.SharingCommand_DeleteTag{DeleteTag: "v1"}})
	f.requireCode(errcode.Conflict, owner, "study", f.newTagCommand("v1"))
	t.Skip("expected failure: the manifest hash is unchanged, but access cannot tell that the first tag lacked the removed file")
}

// scanCounter counts the range reads of a transaction.
type scanCounter struct {
	kv.Writer
	scanCount int
}

func (c *scanCounter) NewIterator(lower, upper []byte) (kv.Iterator, error) {
	c.scanCount++
	return c.Writer.NewIterator(lower, upper)
}

func TestExpiriesCheckEachGuestOnce(t *testing.T) {
	const count = 40
	f := newVersion5Fixture(t)
	tag := f.requireCode(errcode.OK, owner, "study", f.newTagCommand("v1")).Tag
	for i := range count {
		user, group := fmt.Sprint("student", i), fmt.Sprint("group:class", i)
		f.members.AddUser("site01", user)
		f.requireCode(errcode.OK, outsider, group, &pb.SharingCommand{Command: &pb.SharingCommand_CreateGroup{CreateGroup: &pb.Empty{}}})
		f.requireCode(errcode.OK, owner, "study", newGrant(user+"@site01", pb.GrantRole_GRANT_ROLE_READER, 2000))
		f.requireCode(errcode.OK, owner, "study", newGrant(group, pb.GrantRole_GRANT_ROLE_READER, 2000))
		secretHash := sha256.Sum256([]byte(user))
		f.requireCode(errcode.OK, manager, "study", &pb.SharingCommand{
			Actor: &pb.Subject{Site: "site01", Role: "user", Name: "manager"},
			Command: &pb.SharingCommand_AddGuest{AddGuest: &pb.Grant{
				ExpiresNs: 9000, Guest: &pb.Guest{SecretHash: secretHash[:], Tag: "v1", TagId: tag.Id},
			}},
		})
	}
	expireAt := func(timeNanos int64) (scanCount int, grants []*pb.Grant) {
		counter := &scanCounter{Writer: f.state}
		f.entry.Index, f.entry.TimeNanos = f.entry.Index+1, timeNanos
		_, err := Apply(counter, f.entry, expiryCommand)
		require.NoError(t, err)
		grants, err = listStoredGrants(f.state, f.project.Id, "guest:")
		require.NoError(t, err)
		return counter.scanCount, grants
	}
	f.requireCode(errcode.OK, owner, "study", newGrant(manager, pb.GrantRole_GRANT_ROLE_MANAGER, 3000))
	scanCount, guests := expireAt(2000)
	require.Less(t, scanCount, 4*count)
	require.Len(t, guests, count)
	_, guests = expireAt(3000)
	require.Empty(t, guests)
}

func TestInterruptedRoleOfAProjectIsNotContinuous(t *testing.T) {
	isContinuous := func(f *fixture, user string, logIndex uint64) bool {
		access, err := GetAccess(f.state, user, "study")
		require.NoError(t, err)
		return access.HasManagedProjectSince(logIndex)
	}
	// The fixture's roles precede version 5, as a job without an index does.
	for _, hasIndex := range []bool{false, true} {
		f, logIndex := newGroupFixture(t), uint64(0)
		f.requireCode(errcode.OK, outsider, lab, f.withReadIndex(newGrant(reader, pb.GrantRole_GRANT_ROLE_READER, 0)))
		if f.entry.Version = version.V5; hasIndex {
			logIndex = f.entry.Index
		}
		f.requireCode(errcode.OK, owner, "study", newGrant(manager, pb.GrantRole_GRANT_ROLE_MANAGER, 9000))
		f.requireCode(errcode.OK, owner, "study", newTransfer(manager))
		require.True(t, isContinuous(f, manager, logIndex))
		require.True(t, isContinuous(f, reader, logIndex))

		f.requireCode(errcode.OK, manager, "study", newRevocation(lab))
		f.requireCode(errcode.OK, manager, "study", newGrant(lab, pb.GrantRole_GRANT_ROLE_MANAGER, 0))
		f.requireCode(errcode.OK, manager, "study", newTransfer(owner))
		f.requireCode(errcode.OK, owner, "study", newGrant(manager, pb.GrantRole_GRANT_ROLE_MANAGER, 0))
		for _, user := range []string{owner, manager, reader} {
			require.False(t, isContinuous(f, user, logIndex), user)
			require.True(t, isContinuous(f, user, f.entry.Index), user)
		}
	}
}
