package sharing

import (
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
)

// RevokedGrant is a grant that PrepareRestore has revoked.
type RevokedGrant struct {
	Project string `json:"project"`
	User    string `json:"user"`
	Role    string `json:"role"`
}

// PrepareRestore makes a state from a backup safe to serve. It revokes every grant, because the
// revocations after the backup are lost. entry.Index must exceed every index of the lost history;
// each project continues from that version, so no request of that history can restore access.
func PrepareRestore(tx kv.Writer, entry kv.LogEntry) ([]RevokedGrant, error) {
	// A site may have replaced its approval of a transfer, or a transfer may have used it.
	approvals := makeKey(tableApproval)
	if err := tx.DeleteRange(approvals, kv.GetPrefixEnd(approvals)); err != nil {
		return nil, err
	}
	var revoked []RevokedGrant
	m := &mutation{tx: tx, entry: entry, command: &pb.SharingCommand{}}
	err := kv.ScanPrefix(tx, makeKey(tableProject), func(key, value []byte) error {
		project := &pb.Project{}
		if err := decodeValue(key, value, project); err != nil {
			return err
		}
		grants, err := ListGrants(tx, project.Id)
		if err != nil {
			return err
		}
		for _, grant := range grants {
			revoked = append(revoked, RevokedGrant{Project: project.Name, User: grant.User, Role: getGrantedRole(grant).String()})
			if err := m.deleteGrant(project, grant.User); err != nil {
				return err
			}
			if _, err := m.saveProject(project, &pb.AuditRecord{Action: "revoke", TargetUser: grant.User}); err != nil {
				return err
			}
		}
		project.Version = entry.Index
		_, err = m.saveRevocation(project, &pb.AuditRecord{Action: "restore"})
		return err
	})
	return revoked, err
}
