package sharing

import (
	"cmp"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
)

// PrepareRestore adapts a restored state to the history that begins at entry, whose index must exceed every index of
// the lost history. Each project continues from that version, so no request of the lost history can restore access.
func PrepareRestore(tx kv.Writer, entry kv.LogEntry) error {
	// A site may have replaced its approval of a transfer, or a transfer may have used it.
	approvals := makeKey(tableApproval)
	if err := tx.DeleteRange(approvals, kv.GetPrefixEnd(approvals)); err != nil {
		return err
	}
	m := &mutation{tx: tx, entry: entry, command: &pb.SharingCommand{}}
	err := kv.ScanPrefix(tx, makeKey(tableProject), func(key, value []byte) error {
		project := &pb.Project{}
		if err := decodeValue(key, value, project); err != nil {
			return err
		}
		project.Version = entry.Index
		_, err := m.saveRevocation(project, &pb.AuditRecord{Action: "restore"})
		// The survivors may have known of a transfer, or of a disabled creator.
		return cmp.Or(err, m.endInvalidProjectGuests(&Access{Name: project.Name, Project: project}))
	})
	return cmp.Or(err, suspendGroups(tx))
}
