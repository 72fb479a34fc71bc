package sharing

import (
	"cmp"
	"encoding/binary"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/state/access/membership"
)

// Revocation is a change that has ended or bounded access after a restore. Name identifies its subject, because the owner
// may have repeated the creation of a name that the backup lacked.
type Revocation struct {
	LogIndex  uint64 `json:"log_index"`
	TimeNanos int64  `json:"time_ns"`
	// Action, User, Name, TargetUser, Role and ExpiresNanos are those of pb.AuditRecord.
	Action       string `json:"action"`
	User         string `json:"user"`
	Name         string `json:"name"`
	TargetUser   string `json:"target_user,omitempty"`
	Role         string `json:"role,omitempty"`
	ExpiresNanos int64  `json:"expires_ns,omitempty"`
	// NameID and Owner are those of Name in the same history, or zero if it was deleted.
	NameID uint64 `json:"name_id,omitempty"`
	Owner  string `json:"owner,omitempty"`
	// RestoredIndexes has, for each restore that preceded LogIndex, the last index of the state that it began with.
	RestoredIndexes []uint64 `json:"restored_indexes,omitempty"`
}

func listRestoredIndexes(registry *pb.SiteRegistry, logIndex uint64) (indexes []uint64) {
	for _, ancestor := range registry.History.GetAncestors() {
		if ancestor.RestoredIndex < logIndex {
			indexes = append(indexes, ancestor.RestoredIndex)
		}
	}
	return indexes
}

// getForkIndex returns the last log index that the history of r shares with that of reader. Several restores may be undone.
func (r Revocation) getForkIndex(reader kv.Reader) (forkIndex uint64, _ error) {
	registry, err := membership.GetRegistry(reader)
	for _, index := range r.RestoredIndexes {
		if !raftgroup.IsLaterHistory(index, registry.GetHistory().GetFirstIndex()) {
			forkIndex = max(forkIndex, index)
		}
	}
	return forkIndex, err
}

// ListRevocations returns, oldest first, the revocations that users have made since the first restore. A later grant
// cancels none, since it may be narrower than the grant of another history. A deleted group has the action of a deleted project.
func ListRevocations(reader kv.Reader) ([]Revocation, error) {
	registry, err := membership.GetRegistry(reader)
	if err != nil {
		return nil, err
	}
	type subject struct{ name, action, targetUser string }
	latest := map[subject]Revocation{}
	addRecord := func(logIndex uint64, record *pb.AuditRecord) {
		key := subject{record.Name, record.Action, record.TargetUser}
		isRevocation := slices.Contains([]string{"revoke", "forbid-guests", "delete"}, record.Action) ||
			record.Action == "grant" && !names.IsGuest(record.TargetUser)
		if isRevocation && record.User != "" && raftgroup.IsLaterHistory(logIndex, 0) && logIndex > latest[key].LogIndex {
			latest[key] = Revocation{
				LogIndex: logIndex, TimeNanos: record.TimeNs, Action: record.Action, User: record.User, Name: record.Name,
				TargetUser: record.TargetUser, Role: record.Role, ExpiresNanos: record.ExpiresNs,
				RestoredIndexes: listRestoredIndexes(registry, logIndex),
			}
		}
	}
	prefix := makeKey(tableHistory)
	historyErr := kv.ScanPrefix(reader, prefix, func(key, value []byte) error {
		record := &pb.AuditRecord{}
		err := decodeValue(key, value, record)
		addRecord(binary.BigEndian.Uint64(key[len(prefix)+8:]), record)
		return err
	})
	deletionErr := kv.ScanPrefix(reader, makeKey(tableGroupDeletion), func(key, value []byte) error {
		record := &pb.AuditRecord{}
		err := decodeValue(key, value, record)
		record.Action, record.Name, record.TargetUser = "delete", record.TargetUser, ""
		addRecord(binary.BigEndian.Uint64(key[len(key)-8:]), record)
		return err
	})
	revocations := slices.SortedFunc(maps.Values(latest), func(a, b Revocation) int { return cmp.Compare(a.LogIndex, b.LogIndex) })
	for i, revocation := range revocations {
		access, err := findAccess(reader, "", revocation.Name)
		if err != nil {
			return nil, err
		}
		if access != nil && access.GetID() < revocation.LogIndex {
			revocations[i].NameID, revocations[i].Owner = access.GetID(), access.getOwner()
		}
	}
	return revocations, cmp.Or(historyErr, deletionErr)
}

// ListCommands returns the commands that repeat r in the state of another history, except where that has a later change.
// reader includes the entry at readIndex. The commands are expected to commit before deadline. A deletion only revokes the
// grants, so that it releases no copy.
func (r Revocation) ListCommands(reader kv.Reader, readIndex uint64, deadline time.Time) (commands []*pb.SharingCommand, _ error) {
	access, err := findAccess(reader, r.User, r.Name)
	if access == nil || err != nil {
		return nil, err
	}
	if r.Action == "delete" && r.User != access.getOwner() || r.Action == "grant" && !r.isSameName(access) {
		return nil, nil
	}
	user, err := r.selectUser(reader, access)
	isSuperseded, historyErr := r.findLaterChanges(reader, access.GetID())
	grants, grantErr := ListGrants(reader, access.GetID())
	if err := cmp.Or(err, historyErr, grantErr); err != nil {
		return nil, err
	}
	if r.Action == "forbid-guests" && !isSuperseded[""] {
		policy := &pb.SharingCommand_SetGuestPolicy{SetGuestPolicy: pb.GuestPolicy_GUEST_POLICY_FORBIDDEN}
		commands = append(commands, &pb.SharingCommand{User: user, Name: r.Name, Command: policy})
	}
	for _, grant := range grants {
		if isSuperseded[grant.User] || r.Action != "delete" && grant.User != r.TargetUser {
			continue
		}
		command := &pb.SharingCommand{User: user, Name: r.Name, Command: &pb.SharingCommand_RevokeGrant{RevokeGrant: grant.User}}
		if r.Action == "grant" {
			bounded := intersectGrants(grant, parseGrant(r.Role, r.ExpiresNanos))
			if !isNarrower(bounded, grant) {
				continue
			}
			// No command stores a grant that has expired, or one of a disabled user.
			isDisabled := grant.GroupId == 0 && errcode.Get(RequireEnabledUser(reader, grant.User)) == errcode.Denied
			if !isDisabled && !isSooner(bounded.ExpiresNs, deadline.UnixNano()) {
				command.Command, command.ReadVersion = &pb.SharingCommand_AddGrant{AddGrant: bounded}, cmp.Or(access.Project.GetVersion(), readIndex)
			}
		}
		commands = append(commands, command)
	}
	return commands, nil
}

// isSameName reports whether access, of another history, is the name of r or its owner's repetition of that.
func (r Revocation) isSameName(access *Access) bool {
	return r.NameID == access.GetID() || r.Owner == access.getOwner()
}

// selectUser returns the owner if r.User, whose access is given, has no right to repeat r: only the other history may have
// appointed or added that user. Another owner's name that is merely equal is left to reject r.User, and so
// is a history that has disabled that user, or revoked them since the fork.
func (r Revocation) selectUser(reader kv.Reader, access *Access) (string, error) {
	err := RequireEnabledUser(reader, r.User)
	isRefused := errcode.IsRefusal(err)
	if err != nil && !isRefused {
		return "", err
	}
	// A manager of a collection only revokes.
	hasRight := access.Role == RoleOwner || access.Role == RoleManager && (access.Collection == nil || r.Action == "revoke") ||
		access.Group != nil && r.Action == "revoke" && r.User == r.TargetUser
	hasLostRight := errcode.Get(err) == errcode.Denied
	forkIndex, err := r.getForkIndex(reader)
	if err != nil {
		return "", err
	}
	err = scanIndexedHistory(reader, access.GetID(), func(logIndex uint64, record *pb.AuditRecord) error {
		hasLostRight = hasLostRight || logIndex > forkIndex && record.TargetUser == r.User && record.Action == "revoke" && record.TimeNs < r.TimeNanos
		return nil
	})
	if r.isSameName(access) && !hasLostRight && (isRefused || !hasRight) {
		return access.getOwner(), err
	}
	return r.User, err
}

// findLaterChanges returns the grantees whose grant on the name with id was set after r, and "" if its guest policy was. A
// narrowing does not count, because it may be the repetition of an earlier change.
func (r Revocation) findLaterChanges(reader kv.Reader, id uint64) (map[string]bool, error) {
	isChanged, previousGrants := map[string]bool{}, map[string]*pb.Grant{}
	return isChanged, ScanHistory(reader, id, func(record *pb.AuditRecord) error {
		isChange := slices.Contains([]string{"revoke", "forbid-guests", "allow-guests"}, record.Action)
		switch record.Action {
		case "grant":
			grant, previous := parseGrant(record.Role, record.ExpiresNs), previousGrants[record.TargetUser]
			isChange = previous == nil || !isNarrower(grant, previous) || isNarrower(previous, grant)
			previousGrants[record.TargetUser] = grant
		case "revoke", "expire":
			delete(previousGrants, record.TargetUser)
		}
		if isChange && record.TimeNs > r.TimeNanos {
			isChanged[record.TargetUser] = true
		}
		return nil
	})
}

// parseGrant returns the rights that the role and the expiry of a pb.AuditRecord describe.
func parseGrant(role string, expiresNanos int64) *pb.Grant {
	role, withSnapshots := strings.CutSuffix(role, snapshotsRoleSuffix)
	grant := &pb.Grant{WithSnapshots: withSnapshots, ExpiresNs: expiresNanos}
	if role == RoleManager.String() {
		// A collection's manager reads its snapshots.
		grant.Role, grant.WithSnapshots = pb.GrantRole_GRANT_ROLE_MANAGER, true
	}
	return grant
}

// intersectGrants returns grant without the rights that bound lacks.
func intersectGrants(grant, bound *pb.Grant) *pb.Grant {
	result := &pb.Grant{User: grant.User, Role: grant.Role, ExpiresNs: grant.ExpiresNs, WithSnapshots: grant.WithSnapshots && bound.WithSnapshots}
	if isManagerGrant(grant) && !isManagerGrant(bound) {
		result.Role, result.WithSnapshots = bound.Role, bound.WithSnapshots
	}
	if isSooner(bound.ExpiresNs, grant.ExpiresNs) {
		result.ExpiresNs = bound.ExpiresNs
	}
	return result
}
