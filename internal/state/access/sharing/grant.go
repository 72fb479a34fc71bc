package sharing

import (
	"encoding/binary"
	"time"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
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
	switch {
	case pb.GrantRole_name[int32(grant.Role)] == "":
		return nil, errcode.New(errcode.Invalid, "grant role %d is unknown", grant.Role)
	case grant.ExpiresNs != 0 && grant.ExpiresNs <= m.entry.TimeNanos:
		return nil, errcode.New(errcode.Invalid, "grant expires at %s, which is in the past", time.Unix(0, grant.ExpiresNs).UTC().Format(time.RFC3339))
	case grant.User == project.Owner:
		return nil, errcode.New(errcode.Invalid, "%s owns project %q and needs no grant", grant.User, project.Name)
	case grant.User == m.command.User:
		return nil, errcode.New(errcode.Denied, "%s cannot change their own grant on project %q", grant.User, project.Name)
	}
	if err := RequireEnabledUser(m.tx, grant.User); err != nil {
		return nil, err
	}
	if err := CheckReadVersion(project, m.command.ReadVersion); err != nil {
		return nil, err
	}
	previous, err := getGrant(m.tx, project.Id, grant.User)
	if err != nil {
		return nil, err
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
	if previous != nil && isNarrower(grant, previous) {
		return m.saveRevocation(project, record)
	}
	return m.saveProject(project, record)
}

// isNarrower reports whether replacing previous with grant takes some access away.
func isNarrower(grant, previous *pb.Grant) bool {
	expiresSooner := grant.ExpiresNs != 0 && (previous.ExpiresNs == 0 || grant.ExpiresNs < previous.ExpiresNs)
	return expiresSooner || getGrantedRole(grant) < getGrantedRole(previous)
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
	return m.saveRevocation(project, &pb.AuditRecord{Action: "revoke", TargetUser: user})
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
		_, err := m.saveRevocation(project, &pb.AuditRecord{Action: "expire", TargetUser: user})
		return err
	})
}
