package sharing

import (
	"cmp"
	"encoding/binary"
	"maps"
	"slices"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
)

// Revocation is a change that has ended access after a restore. It has a name and no ID, because its owner may have
// repeated the creation of a name that the backup lacked.
type Revocation struct {
	LogIndex  uint64 `json:"log_index"`
	TimeNanos int64  `json:"time_ns"`
	// Action, User, Name and TargetUser are those of pb.AuditRecord.
	Action     string `json:"action"`
	User       string `json:"user"`
	Name       string `json:"name"`
	TargetUser string `json:"target_user,omitempty"`
}

// revocationSubject is what a later record must concern to supersede a Revocation.
type revocationSubject struct{ name, action, targetUser string }

// getRevocationSubject returns false for a record that neither is a Revocation nor supersedes one.
func getRevocationSubject(record *pb.AuditRecord) (_ revocationSubject, found bool) {
	action, found := map[string]string{
		"revoke": "revoke", "grant": "revoke", "forbid-guests": "forbid-guests", "allow-guests": "forbid-guests",
		"delete": "delete",
	}[record.Action]
	return revocationSubject{record.Name, action, record.TargetUser}, found
}

// ListRevocations returns, oldest first, the revocations that users have made since the first restore. A later grant
// cancels none, since it may be narrower than the grant of another history. A deleted group has the action of a deleted project.
func ListRevocations(reader kv.Reader) ([]Revocation, error) {
	latest := map[revocationSubject]Revocation{}
	addRecord := func(logIndex uint64, record *pb.AuditRecord) {
		subject, found := getRevocationSubject(record)
		isRevocation := found && record.Action == subject.action && record.User != ""
		if isRevocation && raftgroup.IsLaterHistory(logIndex, 0) && logIndex > latest[subject].LogIndex {
			latest[subject] = Revocation{logIndex, record.TimeNs, record.Action, record.User, record.Name, record.TargetUser}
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
	return revocations, cmp.Or(historyErr, deletionErr)
}

// ListCommands returns the commands that repeat r in the state of another history, except where that has a later change.
// A deletion only revokes the grants, so that no repetition releases a copy.
func (r Revocation) ListCommands(reader kv.Reader) (commands []*pb.SharingCommand, _ error) {
	access, err := findAccess(reader, "", r.Name)
	if access == nil || err != nil {
		return nil, err
	}
	isSuperseded := map[revocationSubject]bool{}
	historyErr := ScanHistory(reader, access.GetID(), func(record *pb.AuditRecord) error {
		if subject, found := getRevocationSubject(record); found && record.TimeNs > r.TimeNanos {
			isSuperseded[subject] = true
		}
		return nil
	})
	if r.Action == "forbid-guests" && !isSuperseded[revocationSubject{r.Name, r.Action, ""}] {
		policy := &pb.SharingCommand_SetGuestPolicy{SetGuestPolicy: pb.GuestPolicy_GUEST_POLICY_FORBIDDEN}
		commands = append(commands, &pb.SharingCommand{User: r.User, Name: r.Name, Command: policy})
	}
	grants, err := ListGrants(reader, access.GetID())
	for _, grant := range grants {
		isRevoked := r.Action == "revoke" && grant.User == r.TargetUser || r.Action == "delete" && r.User == access.getOwner()
		if isRevoked && !isSuperseded[revocationSubject{r.Name, "revoke", grant.User}] {
			revocation := &pb.SharingCommand_RevokeGrant{RevokeGrant: grant.User}
			commands = append(commands, &pb.SharingCommand{User: r.User, Name: r.Name, Command: revocation})
		}
	}
	return commands, cmp.Or(historyErr, err)
}
