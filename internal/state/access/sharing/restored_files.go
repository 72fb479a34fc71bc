package sharing

import (
	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
)

// RequireConfirmedFiles refuses to share project, which may be nil, if a restore by 6960906 has marked it with
// AuditRecord.needs_confirmation, and nobody has granted it since. Later releases suspend the project instead.
func RequireConfirmedFiles(reader kv.Reader, project *pb.Project) error {
	if !raftgroup.IsLaterHistory(project.GetVersion(), 0) {
		return nil
	}
	isMarked := false
	err := kv.ScanPrefix(reader, makeKey(tableHistory, project.Id), func(key, value []byte) error {
		record := &pb.AuditRecord{}
		err := decodeValue(key, value, record)
		isMarked = record.NeedsConfirmation || isMarked && record.Action != "grant" && record.Action != "confirm"
		return err
	})
	if err != nil || !isMarked {
		return err
	}
	return errcode.New(errcode.Denied, "project %q was restored from a backup, and may have files that were removed "+
		"later: check it with 'fedstore ls', repeat the removals, and then run 'fedstore grant' with "+
		"--confirm-restored-files", project.Name)
}
