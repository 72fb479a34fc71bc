package sharing

import (
	"cmp"
	"time"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/state/access/membership"
)

// snapshotsRoleSuffix follows the role of a grant with snapshots in pb.AuditRecord.
const snapshotsRoleSuffix = " with snapshots"

// getGrant returns nil if user has no grant.
func getGrant(reader kv.Reader, id uint64, user string) (*pb.Grant, error) {
	grant := &pb.Grant{}
	if found, err := kv.GetMessage(reader, makeGrantKey(id, user), grant); !found {
		return nil, err
	}
	return grant, nil
}

func getGrantedRole(grant *pb.Grant) Role {
	if grant.Role == pb.GrantRole_GRANT_ROLE_MANAGER {
		return RoleManager
	}
	return RoleReader
}

func isManagerGrant(grant *pb.Grant) bool { return getGrantedRole(grant) == RoleManager }

func makeExpiryKey(id uint64, grant *pb.Grant) []byte {
	return append(makeKey(tableExpiry, uint64(grant.ExpiresNs), id), grant.User...)
}

// getGrantor returns the role of the command's user, who must be able to revoke the grants of the command's name.
func (m *mutation) getGrantor() (*Access, error) {
	access, err := GetAccess(m.tx, m.command.User, m.command.Name)
	if err != nil {
		return nil, err
	}
	if m.entry.Version < version.V4 {
		return access, access.RequireProject(RoleManager)
	}
	if access.Group != nil && m.command.GetRevokeGrant() == m.command.User {
		return access, nil // A member may leave.
	}
	return access, access.RequireRole(RoleManager)
}

func (m *mutation) addGrant(grant *pb.Grant) (*pb.SharingResult, error) {
	access, err := m.getGrantor()
	if err != nil {
		return nil, err
	}
	if grant.GroupId, grant.Guest = 0, nil; m.entry.Version >= version.V4 && names.IsGroup(grant.User) {
		if grant.GroupId, err = m.getGranteeGroupID(access, grant.User); err != nil {
			return nil, err
		}
	}
	previous, err := getGrant(m.tx, access.GetID(), grant.User)
	if err != nil {
		return nil, err
	}
	if previous.GetGroupId() != grant.GroupId {
		previous = nil // That of a deleted group with the same name.
	}
	if previous != nil && m.command.KeepsRole {
		grant.Role = previous.Role
	}
	if previous != nil && m.command.KeepsExpiry {
		grant.ExpiresNs = previous.ExpiresNs
	}
	if err := m.checkGrant(access, grant, previous); err != nil {
		return nil, err
	}
	if grant.StartIndex = 0; access.Project == nil || m.entry.Version >= version.V5 {
		grant.StartIndex = m.entry.Index
		if previous != nil && (access.Group != nil || isManagerGrant(previous) == isManagerGrant(grant)) {
			grant.StartIndex = previous.StartIndex
		}
	}
	if err := cmp.Or(m.deleteGrant(access, grant.User), m.deleteVoidGrants(access), m.storeGrant(access, grant)); err != nil {
		return nil, err
	}
	record := &pb.AuditRecord{Action: "grant", TargetUser: grant.User, Role: getGrantedRole(grant).String()}
	if grant.WithSnapshots {
		record.Role += snapshotsRoleSuffix
	}
	save := m.saveName
	if previous != nil && isNarrower(grant, previous) {
		save = m.saveUserRevocation
	}
	if m.entry.Version < version.V2 {
		return save(access, record)
	}
	record.ExpiresNs = grant.ExpiresNs
	result, err := save(access, record)
	if err != nil {
		return nil, err
	}
	// This does not depend on previous, so that a repeated narrowing fails too.
	setsReader := !m.command.KeepsRole && getGrantedRole(grant) == RoleReader
	removesSnapshots := m.command.RemovesSnapshots && access.Collection != nil
	result.Grant = grant
	result.RemainingGroups, err = listGrantingGroups(m.tx, access.Name, grant.User, func(granted *pb.Grant) bool {
		return isManagerGrant(granted) && (setsReader || removesSnapshots) || granted.WithSnapshots && removesSnapshots
	})
	return result, err
}

// checkGrant returns an error unless the user of access may replace previous, which may be nil, with grant.
func (m *mutation) checkGrant(access *Access, grant, previous *pb.Grant) error {
	switch {
	case pb.GrantRole_name[int32(grant.Role)] == "":
		return errcode.New(errcode.Invalid, "grant role %d is unknown", grant.Role)
	case grant.ExpiresNs != 0 && grant.ExpiresNs <= m.entry.TimeNanos:
		return errcode.New(errcode.Invalid, "grant expires at %s, which is in the past", formatExpiry(grant.ExpiresNs))
	case grant.WithSnapshots && access.Collection == nil:
		return errcode.New(errcode.Invalid, "%q is a %s, and only a collection has snapshots", access.Name, access.GetKind())
	case access.Collection != nil && access.Role != RoleOwner:
		return errcode.New(errcode.Denied, "only the owner of collection %q, %s, grants it", access.Name, access.getOwner())
	case grant.User == access.getOwner():
		return errcode.New(errcode.Invalid, "%s owns %s %q and needs no grant", grant.User, access.GetKind(), access.Name)
	case grant.User == m.command.User:
		return errcode.New(errcode.Denied, "%s cannot change their own grant on %s %q", grant.User, access.GetKind(), access.Name)
	}
	if grant.GroupId == 0 && grant.Guest == nil {
		if err := RequireEnabledUser(m.tx, grant.User); err != nil {
			return err
		}
	}
	if err := cmp.Or(m.checkGrantFence(access, m.command.User), m.checkGrantFence(access, grant.User)); err != nil {
		return err
	}
	if previous == nil {
		if err := checkGrantCount(m.tx, access, grant); err != nil {
			return err
		}
	}
	// A manager cannot appoint one who manages for longer than before, and for longer than the manager does.
	isLonger := isSooner(access.managerExpiresNanos, grant.ExpiresNs) && (previous == nil || isNarrower(previous, grant))
	appointsManager := isManagerGrant(grant)
	if isLonger && !appointsManager && access.Group != nil && m.entry.Version >= version.V5 {
		var err error
		if appointsManager, err = isManagerAfter(m.tx, access.Group, access.managerExpiresNanos); err != nil {
			return err
		}
	}
	if m.entry.Version >= version.V2 && isLonger && appointsManager {
		return errcode.New(errcode.Denied, "the grant of %s on %s %q expires at %s, so it cannot appoint a manager "+
			"for longer: give the grant of %s that expiry or an earlier one",
			access.User, access.GetKind(), access.Name, formatExpiry(access.managerExpiresNanos), grant.User)
	}
	return nil
}

// checkGrantCount returns errcode.Invalid if the name has the maximum of the kind of the new grant.
func checkGrantCount(reader kv.Reader, access *Access, grant *pb.Grant) error {
	prefix, kind, maxCount := "", "members", maxMemberCount
	switch {
	case grant.GroupId != 0:
		prefix, kind, maxCount = names.GroupPrefix, "groups", maxGrantedGroupCount
	case grant.Guest != nil:
		prefix, kind, maxCount = names.GuestPrefix, "guests", maxGuestCount
	case access.Group == nil:
		return nil
	}
	validCount := 0
	err := scanGrants(reader, access.GetID(), prefix, func(stored *pb.Grant) error {
		isValid, err := isGrantValid(reader, access.GetID(), stored)
		if isValid {
			validCount++
		}
		return err
	})
	if err == nil && validCount >= maxCount {
		return errcode.New(errcode.Invalid, "%s %q has %d %s, which is the maximum", access.GetKind(), access.Name, validCount, kind)
	}
	return err
}

// makeHolderKey returns the key under which the holder of grant finds it. That of a guest is its creator's.
func makeHolderKey(name string, grant *pb.Grant) []byte {
	switch {
	case grant.GroupId != 0:
		return makeUserKey(getGroupHolder(grant.GroupId), name)
	case grant.Guest != nil:
		return makeUserKey(getGuestHolder(getCreator(grant.Guest)), grant.User)
	}
	return makeUserKey(grant.User, name)
}

func (m *mutation) storeGrant(access *Access, grant *pb.Grant) error {
	err := cmp.Or(kv.SetMessage(m.tx, makeGrantKey(access.GetID(), grant.User), grant), m.tx.Set(makeHolderKey(access.Name, grant), nil))
	if err != nil || grant.ExpiresNs == 0 {
		return err
	}
	return m.tx.Set(makeExpiryKey(access.GetID(), grant), nil)
}

func formatExpiry(expiresNanos int64) string {
	return time.Unix(0, expiresNanos).UTC().Format(time.RFC3339)
}

// isSooner compares two expiry times, of which 0 is never.
func isSooner(expiresNanos, otherNanos int64) bool {
	return expiresNanos != 0 && (otherNanos == 0 || expiresNanos < otherNanos)
}

// isNarrower reports whether replacing previous with grant takes some access away.
func isNarrower(grant, previous *pb.Grant) bool {
	return isSooner(grant.ExpiresNs, previous.ExpiresNs) || getGrantedRole(grant) < getGrantedRole(previous) ||
		previous.WithSnapshots && !grant.WithSnapshots
}

// revokeGrant succeeds for a user without a grant too: that fences a grant that is still in flight.
func (m *mutation) revokeGrant(user string) (*pb.SharingResult, error) {
	access, err := m.getGrantor()
	if err != nil {
		return nil, err
	}
	if user == access.getOwner() {
		return nil, errcode.New(errcode.Denied, "%s owns %s %q and cannot be revoked: transfer the %[2]s first", user, access.GetKind(), access.Name)
	}
	if m.entry.Version < version.V4 || !names.IsGroup(user) && !names.IsGuest(user) {
		if _, err := membership.GetUser(m.tx, user); err != nil {
			return nil, err
		}
	}
	if err := m.deleteGrant(access, user); err != nil {
		return nil, err
	}
	result, err := m.saveUserRevocation(access, &pb.AuditRecord{Action: "revoke", TargetUser: user})
	if err == nil {
		result.RemainingGroups, err = listGrantingGroups(m.tx, access.Name, user, func(*pb.Grant) bool { return true })
	}
	return result, err
}

func (m *mutation) deleteGrant(access *Access, user string) error {
	grant, err := getGrant(m.tx, access.GetID(), user)
	if grant == nil {
		return err
	}
	for _, key := range [][]byte{makeGrantKey(access.GetID(), user), makeHolderKey(access.Name, grant), makeExpiryKey(access.GetID(), grant)} {
		if err := m.tx.Delete(key); err != nil {
			return err
		}
	}
	return nil
}

// deleteGrants deletes the grants of the name with access whose Grant.User begins with prefix and for which
// isSelected is true, and returns them.
func (m *mutation) deleteGrants(access *Access, prefix string, isSelected func(*pb.Grant) (bool, error)) (deleted []*pb.Grant, _ error) {
	grants, err := listStoredGrants(m.tx, access.GetID(), prefix)
	for i := 0; i < len(grants) && err == nil; i++ {
		var isDeleted bool
		if isDeleted, err = isSelected(grants[i]); isDeleted && err == nil {
			deleted, err = append(deleted, grants[i]), m.deleteGrant(access, grants[i].User)
		}
	}
	return deleted, err
}

func selectEveryGrant(*pb.Grant) (bool, error) { return true, nil }

// deleteVoidGrants keeps the grants of deleted groups, which each authorization reads, from accumulating.
func (m *mutation) deleteVoidGrants(access *Access) error {
	_, err := m.deleteGrants(access, names.GroupPrefix, func(grant *pb.Grant) (bool, error) {
		isValid, err := isGrantValid(m.tx, access.GetID(), grant)
		return !isValid, err
	})
	return err
}
