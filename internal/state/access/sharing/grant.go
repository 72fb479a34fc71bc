package sharing

import (
	"encoding/binary"
	"time"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/state/access/membership"
)

// maxExpiryBatchCount bounds the grants that one command expires.
const maxExpiryBatchCount = 1024

// getGrant returns nil if user has no grant.
func getGrant(reader kv.Reader, projectID uint64, user string) (*pb.Grant, error) {
	grant := &pb.Grant{}
	if found, err := kv.GetMessage(reader, makeGrantKey(projectID, user), grant); !found {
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

func makeExpiryKey(projectID uint64, grant *pb.Grant) []byte {
	return append(makeKey(tableExpiry, uint64(grant.ExpiresNs), projectID), grant.User...)
}

func (m *mutation) addGrant(grant *pb.Grant) (*pb.SharingResult, error) {
	project, err := m.getProject(RoleManager)
	if err != nil {
		return nil, err
	}
	previous, err := getGrant(m.tx, project.Id, grant.User)
	if err != nil {
		return nil, err
	}
	if previous != nil && m.command.KeepsRole {
		grant.Role = previous.Role
	}
	if previous != nil && m.command.KeepsExpiry {
		grant.ExpiresNs = previous.ExpiresNs
	}
	switch {
	case pb.GrantRole_name[int32(grant.Role)] == "":
		return nil, errcode.New(errcode.Invalid, "grant role %d is unknown", grant.Role)
	case grant.ExpiresNs != 0 && grant.ExpiresNs <= m.entry.TimeNanos:
		return nil, errcode.New(errcode.Invalid, "grant expires at %s, which is in the past", formatExpiry(grant))
	case grant.User == project.Owner:
		return nil, errcode.New(errcode.Invalid, "%s owns project %q and needs no grant", grant.User, project.Name)
	case grant.User == m.command.User:
		return nil, errcode.New(errcode.Denied, "%s cannot change their own grant on project %q", grant.User, project.Name)
	}
	if err := RequireEnabledUser(m.tx, grant.User); err != nil {
		return nil, err
	}
	for _, user := range []string{m.command.User, grant.User} {
		if err := checkUserFence(m.tx, project, user, m.command.ReadVersion); err != nil {
			return nil, err
		}
	}
	if m.entry.Version >= version.V2 {
		if err := CheckDelegation(m.tx, project, m.command.User, grant); err != nil {
			return nil, err
		}
	}
	if err := m.deleteGrant(project, grant.User); err != nil {
		return nil, err
	}
	if err := kv.SetMessage(m.tx, makeGrantKey(project.Id, grant.User), grant); err != nil {
		return nil, err
	}
	if err := m.tx.Set(makeUserKey(grant.User, project.Name), nil); err != nil {
		return nil, err
	}
	if grant.ExpiresNs != 0 {
		if err := m.tx.Set(makeExpiryKey(project.Id, grant), nil); err != nil {
			return nil, err
		}
	}
	record := &pb.AuditRecord{Action: "grant", TargetUser: grant.User, Role: getGrantedRole(grant).String()}
	save := m.saveProject
	if previous != nil && isNarrower(grant, previous) {
		save = m.saveUserRevocation
	}
	if m.entry.Version < version.V2 {
		return save(project, record)
	}
	record.ExpiresNs = grant.ExpiresNs
	if _, err := save(project, record); err != nil {
		return nil, err
	}
	return &pb.SharingResult{Project: project, Grant: grant}, nil
}

// CheckDelegation returns errcode.Denied if grant would let its user manage project for longer than before,
// and for longer than grantor does.
func CheckDelegation(reader kv.Reader, project *pb.Project, grantor string, grant *pb.Grant) error {
	if getGrantedRole(grant) != RoleManager {
		return nil
	}
	own, err := getGrant(reader, project.Id, grantor)
	if own == nil || !isExpiringSooner(own, grant) {
		return err
	}
	previous, err := getGrant(reader, project.Id, grant.User)
	if err != nil || previous != nil && !isNarrower(previous, grant) {
		return err
	}
	return errcode.New(errcode.Denied, "the grant of %s on project %q expires at %s, so it cannot appoint a manager "+
		"for longer: give the grant of %s that expiry or an earlier one", grantor, project.Name, formatExpiry(own), grant.User)
}

func formatExpiry(grant *pb.Grant) string {
	return time.Unix(0, grant.ExpiresNs).UTC().Format(time.RFC3339)
}

func isExpiringSooner(grant, other *pb.Grant) bool {
	return grant.ExpiresNs != 0 && (other.ExpiresNs == 0 || grant.ExpiresNs < other.ExpiresNs)
}

// isNarrower reports whether replacing previous with grant takes some access away.
func isNarrower(grant, previous *pb.Grant) bool {
	return isExpiringSooner(grant, previous) || getGrantedRole(grant) < getGrantedRole(previous)
}

// revokeGrant succeeds for a user without a grant too: that fences a grant that is still in flight.
func (m *mutation) revokeGrant(user string) (*pb.SharingResult, error) {
	project, err := m.getProject(RoleManager)
	if err != nil {
		return nil, err
	}
	if user == project.Owner {
		return nil, errcode.New(errcode.Denied, "%s owns project %q and cannot be revoked: transfer the project first", user, project.Name)
	}
	if _, err := membership.GetUser(m.tx, user); err != nil {
		return nil, err
	}
	if err := m.deleteGrant(project, user); err != nil {
		return nil, err
	}
	return m.saveUserRevocation(project, &pb.AuditRecord{Action: "revoke", TargetUser: user})
}

func (m *mutation) deleteGrant(project *pb.Project, user string) error {
	grant, err := getGrant(m.tx, project.Id, user)
	if grant == nil {
		return err
	}
	for _, key := range [][]byte{makeGrantKey(project.Id, user), makeUserKey(user, project.Name), makeExpiryKey(project.Id, grant)} {
		if err := m.tx.Delete(key); err != nil {
			return err
		}
	}
	return nil
}

// scanExpiredGrants visits the grants that expire at or before timeNanos, earliest first.
func scanExpiredGrants(reader kv.Reader, timeNanos int64, visit func(projectID uint64, user string) error) error {
	prefix := makeKey(tableExpiry)
	return kv.ScanRange(reader, prefix, makeKey(tableExpiry, uint64(timeNanos)+1), func(key, _ []byte) error {
		afterTime := key[len(prefix)+8:]
		return visit(binary.BigEndian.Uint64(afterTime), string(afterTime[8:]))
	})
}

// HasExpiredGrant reports whether an expire_grants command at timeNanos would revoke a grant.
func HasExpiredGrant(reader kv.Reader, timeNanos int64) (bool, error) {
	found := false
	err := scanExpiredGrants(reader, timeNanos, func(uint64, string) error {
		found = true
		return kv.ErrStopScan
	})
	return found, err
}

func (m *mutation) expireGrants() error {
	expiredCount := 0
	return scanExpiredGrants(m.tx, m.entry.TimeNanos, func(projectID uint64, user string) error {
		if expiredCount++; expiredCount > maxExpiryBatchCount {
			return kv.ErrStopScan
		}
		project := &pb.Project{}
		if _, err := kv.GetMessage(m.tx, makeKey(tableProject, projectID), project); err != nil {
			return err
		}
		if err := m.deleteGrant(project, user); err != nil {
			return err
		}
		_, err := m.saveUserRevocation(project, &pb.AuditRecord{Action: "expire", TargetUser: user})
		return err
	})
}
