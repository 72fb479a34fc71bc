package sharing

import (
	"crypto/sha256"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
)

func TestExpiringManagerOfAManagingGroupAddsNoLongerMember(t *testing.T) {
	f := newGroupFixture(t)
	f.entry.Version = version.V5
	addMember := func(expected errcode.Code, expiresNanos int64) {
		t.Helper()
		f.requireCode(expected, reader, lab, f.withReadIndex(newGrant(manager, pb.GrantRole_GRANT_ROLE_READER, expiresNanos)))
	}
	f.requireCode(errcode.OK, outsider, lab, f.withReadIndex(newGrant(reader, pb.GrantRole_GRANT_ROLE_MANAGER, 5000)))
	addMember(errcode.Denied, 0)
	addMember(errcode.OK, 5000)
	addMember(errcode.Denied, 5001)
	f.requireCode(errcode.OK, owner, "study", newGrant(lab, pb.GrantRole_GRANT_ROLE_READER, 0))
	addMember(errcode.OK, 0)
}

// shareWithManager adds "data" to the project name of owner, tags it, and returns a function that creates a guest.
func (f *fixture) shareWithManager(name string) (createGuest func(expected errcode.Code, user string)) {
	f.requireCode(errcode.OK, owner, name, newCreation())
	f.requireCode(errcode.OK, owner, name, newStage(f.entry.Index, f.collection.Id))
	f.requireCode(errcode.OK, owner, name, newGrant(manager, pb.GrantRole_GRANT_ROLE_MANAGER, 0))
	held := &pb.HeldVersion{Tag: &pb.Tag{Name: "v1", ItemVersion: f.project.ItemVersion}}
	tag := f.requireCode(errcode.OK, owner, name, &pb.SharingCommand{Command: &pb.SharingCommand_AcceptHold{AcceptHold: held}}).Tag
	return func(expected errcode.Code, user string) {
		f.t.Helper()
		secretHash := sha256.Sum256(fmt.Append(nil, f.entry.Index))
		f.requireCode(expected, user, name, &pb.SharingCommand{
			Actor: &pb.Subject{Site: "site01", Role: "user", Name: strings.TrimSuffix(user, "@site01")},
			Command: &pb.SharingCommand_AddGuest{AddGuest: &pb.Grant{ExpiresNs: 9000, Guest: &pb.Guest{
				SecretHash: secretHash[:], Tag: "v1", TagId: tag.Id, CollectionIds: []uint64{f.collection.Id},
			}}},
		})
	}
}

func TestUpgradePermitsNoGuestOfAManager(t *testing.T) {
	f := newFixture(t)
	f.entry.Version = version.V3
	createGuest := f.shareWithManager("study")
	f.entry.Version = version.V5
	createGuest(errcode.Denied, manager)
	createGuest(errcode.OK, owner)
	f.requireCode(errcode.OK, owner, "data", &pb.SharingCommand{
		Command: &pb.SharingCommand_SetGuestPolicy{SetGuestPolicy: pb.GuestPolicy_GUEST_POLICY_ALLOWED},
	})
	createGuest(errcode.OK, manager)
}

func TestTransferPermitsNoGuestOfAManager(t *testing.T) {
	f := newFixture(t)
	f.entry.Version = version.V5
	createGuest := f.shareWithManager("later")
	createGuest(errcode.OK, manager)
	f.requireCode(errcode.OK, owner, "later", newTransfer(outsider))
	createGuest(errcode.Denied, manager)
	f.requireCode(errcode.OK, outsider, "later", newTransfer(owner))
	createGuest(errcode.Denied, manager)
}

func TestProjectTransferRevivesNoGuest(t *testing.T) {
	f := newFixture(t)
	f.entry.Version = version.V5
	createGuest := f.shareWithManager("later")
	secretHash := sha256.Sum256(fmt.Append(nil, f.entry.Index))
	createGuest(errcode.OK, manager)
	requireGuestCode := func(expected errcode.Code) {
		t.Helper()
		_, _, err := AuthenticateGuest(f.state, "site01", secretHash[:], 0)
		require.Equal(t, expected, errcode.Get(err), err)
	}
	requireGuestCode(errcode.OK)
	for _, name := range []string{"data", "later"} {
		f.requireCode(errcode.OK, owner, name, newTransfer(outsider))
		requireGuestCode(errcode.Denied)
	}
	f.requireCode(errcode.OK, outsider, "data", &pb.SharingCommand{
		Command: &pb.SharingCommand_SetGuestPolicy{SetGuestPolicy: pb.GuestPolicy_GUEST_POLICY_ALLOWED},
	})
	requireGuestCode(errcode.OK)
}

func TestGuestOfAnUpgradedProjectNeedsTheConsentOfItsNewOwner(t *testing.T) {
	for _, isRepeatedByRestore := range []bool{false, true} {
		f := newFixture(t)
		f.entry.Version = version.V4
		createGuest := f.shareWithManager("earlier")
		secretHash := sha256.Sum256(fmt.Append(nil, f.entry.Index))
		createGuest(errcode.OK, manager)
		f.entry.Version = version.V5
		f.requireCode(errcode.OK, owner, "earlier", newTransfer(owner))
		_, _, err := AuthenticateGuest(f.state, "site01", secretHash[:], 0)
		require.NoError(t, err)

		f.requireCode(errcode.OK, owner, "data", newTransfer(outsider))
		if isRepeatedByRestore {
			merger := &NameMerger{Tx: f.state, Entry: f.entry}
			require.NoError(t, merger.repeatProjectTransfer(&pb.NameChange{NameId: f.project.Id, LogIndex: f.entry.Index + 1, NewOwner: outsider}))
		} else {
			f.entry.Version = version.V4
			grant := newGrant(outsider, pb.GrantRole_GRANT_ROLE_MANAGER, 0)
			grant.ReadVersion = f.project.Version
			f.requireCode(errcode.OK, owner, "earlier", grant)
			f.entry.Version = version.V5
			f.requireCode(errcode.OK, owner, "earlier", newTransfer(outsider))
		}
		_, _, err = AuthenticateGuest(f.state, "site01", secretHash[:], 0)
		require.Equal(t, errcode.Denied, errcode.Get(err), "isRepeatedByRestore is %t", isRepeatedByRestore)
	}
}
