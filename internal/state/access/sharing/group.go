package sharing

import (
	"cmp"
	"maps"
	"slices"
	"strconv"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
)

// A group is a name of its own kind, and its members are its owner and its grants. So memberships expire, are fenced,
// are transferred and are confirmed after a restore by the code for grants.

const (
	// maxMemberCount bounds the entry that deletes a group.
	maxMemberCount = 4096
	// maxGrantedGroupCount bounds the groups of one name, each of which costs an authorization a lookup or two.
	maxGrantedGroupCount = 256
)

// findGroup returns nil if no group has id.
func findGroup(reader kv.Reader, id uint64) (*pb.UserGroup, error) {
	group := &pb.UserGroup{}
	if found, err := kv.GetMessage(reader, makeKey(tableGroup, id), group); !found || err != nil {
		return nil, err
	}
	return group, nil
}

// getGroupHolder returns the user under which tableUser has the names that are granted to the group with id.
func getGroupHolder(id uint64) string { return names.GroupPrefix + strconv.FormatUint(id, 10) }

func (m *mutation) saveGroup(group *pb.UserGroup, record *pb.AuditRecord) error {
	record.Name = group.Name
	return cmp.Or(m.appendHistory(group.Id, record), kv.SetMessage(m.tx, makeKey(tableGroup, group.Id), group))
}

func (m *mutation) createGroup() (*pb.SharingResult, error) {
	access, err := findAccess(m.tx, m.command.User, m.command.Name)
	switch {
	case err != nil || access != nil && access.Role == RoleOwner:
		return &pb.SharingResult{}, err
	case access != nil:
		return nil, errcode.New(errcode.Conflict, "name %q is in use: the groups of all users share one namespace", m.command.Name)
	}
	group := &pb.UserGroup{Id: m.entry.Index, Name: m.command.Name, Owner: m.command.User}
	return &pb.SharingResult{}, cmp.Or(m.claimName(), m.saveGroup(group, &pb.AuditRecord{Action: "create"}))
}

// deleteGroup leaves the grants to the group, of which other users can add any number. They are void without its ID.
func (m *mutation) deleteGroup() (*pb.SharingResult, error) {
	access, err := GetAccess(m.tx, m.command.User, m.command.Name)
	if err != nil {
		return nil, err
	}
	if err := access.RequireRole(RoleOwner); err != nil {
		return nil, err
	}
	members, err := m.deleteGrants(access, "", selectEveryGrant)
	grantedNames := makeUserKey(getGroupHolder(access.GetID()), "")
	err = cmp.Or(err, m.releaseName(access), m.tx.Delete(makeKey(tableGroup, access.GetID())),
		m.tx.DeleteRange(grantedNames, kv.GetPrefixEnd(grantedNames)), m.endInvalidGuests(access, m.command.User))
	if err == nil && m.entry.Version >= version.V5 {
		record := &pb.AuditRecord{TimeNs: m.entry.TimeNanos, User: m.command.User, Action: "delete-group", TargetUser: access.Name}
		err = kv.SetMessage(m.tx, makeGroupDeletionKey(access.Name, m.entry.Index), record)
	}
	for i := 0; i < len(members) && err == nil; i++ {
		err = m.endInvalidGuests(access, members[i].User)
	}
	return &pb.SharingResult{}, err
}

// releaseName is the inverse of claimName.
func (m *mutation) releaseName(access *Access) error {
	return cmp.Or(m.tx.Delete(append(makeKey(tableName), access.Name...)), m.tx.Delete(makeUserKey(access.getOwner(), access.Name)))
}

// getGranteeGroupID returns the ID of group if the user of access may grant to it. A manager may not, because the
// group's members would then keep a way to admit each other after the manager's revocation.
func (m *mutation) getGranteeGroupID(access *Access, group string) (uint64, error) {
	if access.Group != nil {
		return 0, errcode.New(errcode.Invalid, "the members of %q are users, and %.80q is a group", access.Name, group)
	}
	if access.Role != RoleOwner {
		return 0, errcode.New(errcode.Denied, "only the owner of %s %q, %s, grants it to a group", access.GetKind(), access.Name, access.getOwner())
	}
	grantee, err := findAccess(m.tx, "", group)
	if grantee == nil {
		return 0, cmp.Or(err, errcode.New(errcode.NotFound, "%.80q does not exist", group))
	}
	return grantee.GetID(), err
}

// addGroupRoles adds the grants of the name to the groups of a.User. Its cost depends only on that name's grants.
func (a *Access) addGroupRoles(reader kv.Reader) error {
	return scanGrants(reader, a.GetID(), names.GroupPrefix, func(grant *pb.Grant) error {
		group, err := findGroup(reader, grant.GroupId)
		if group == nil {
			return err
		}
		startIndex, expiresNanos := grant.StartIndex, grant.ExpiresNs
		if group.Owner == a.User {
			startIndex = max(startIndex, group.OwnerStartIndex)
		} else {
			member, err := getGrant(reader, group.Id, a.User)
			if member == nil {
				return err
			}
			startIndex = max(startIndex, member.StartIndex)
			if isSooner(member.ExpiresNs, expiresNanos) {
				expiresNanos = member.ExpiresNs
			}
		}
		if a.groupGrants == nil {
			a.groupGrants = map[string]*pb.Grant{}
		}
		if a.groupGrants[group.Name] = grant; group.IsSuspended {
			a.suspendedGroup = group
		} else {
			a.addRole(grant, startIndex, expiresNanos)
		}
		return nil
	})
}

// listGroups returns, in order, the groups of a.User whose grants on the name are selected, suspended ones included.
func (a *Access) listGroups(isSelected func(*pb.Grant) bool) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(a.groupGrants)), func(group string) bool { return !isSelected(a.groupGrants[group]) })
}

// listGrantingGroups is listGroups for user on name.
func listGrantingGroups(reader kv.Reader, name, user string, isSelected func(*pb.Grant) bool) ([]string, error) {
	access, err := findAccess(reader, user, name)
	if access == nil {
		return nil, err
	}
	return access.listGroups(isSelected), err
}

// suspendGroups spares each authorization through a group the lookup of its confirmation.
func suspendGroups(tx kv.Writer) error {
	return kv.ScanPrefix(tx, makeKey(tableGroup), func(key, value []byte) error {
		group := &pb.UserGroup{}
		if err := decodeValue(key, value, group); err != nil {
			return err
		}
		group.IsSuspended = true
		return kv.SetMessage(tx, makeKey(tableGroup, group.Id), group)
	})
}
