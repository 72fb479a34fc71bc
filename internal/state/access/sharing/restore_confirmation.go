package sharing

import (
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
)

// RequireConfirmations marks each project that has had items, because the restore at entry may have undone their
// removal. It follows PrepareRestore.
func RequireConfirmations(tx kv.Writer, entry kv.LogEntry) error {
	projects, err := ListProjects(tx, func(project *pb.Project) bool { return len(project.CollectionIds) > 0 })
	if err != nil {
		return err
	}
	for _, project := range projects {
		key, record := makeKey(tableHistory, project.Id, entry.Index), &pb.AuditRecord{}
		if _, err := kv.GetMessage(tx, key, record); err != nil {
			return err
		}
		record.NeedsConfirmation = true
		if err := kv.SetMessage(tx, key, record); err != nil {
			return err
		}
	}
	return nil
}

// NeedsConfirmation reports whether no grant has followed the last mark of RequireConfirmations. project may be nil.
func NeedsConfirmation(reader kv.Reader, project *pb.Project) (isNeeded bool, _ error) {
	if !raftgroup.IsLaterHistory(project.GetVersion(), 0) {
		return false, nil
	}
	err := kv.ScanPrefix(reader, makeKey(tableHistory, project.Id), func(key, value []byte) error {
		record := &pb.AuditRecord{}
		err := decodeValue(key, value, record)
		isNeeded = record.NeedsConfirmation || isNeeded && record.Action != "grant"
		return err
	})
	return isNeeded, err
}
