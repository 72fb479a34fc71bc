package recovery

import (
	"errors"
	"fmt"
	"math"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/state/durability/contentstate"
	"github.com/fedstore/fedstore/internal/state/durability/keyspace"
	"github.com/fedstore/fedstore/internal/state/durability/stripestate"
	"github.com/fedstore/fedstore/internal/state/durability/usagestate"
)

// PrepareRestore adapts the state of a backup taken at backupIndex to a new history that starts at
// entry, whose index must exceed every log index and stripe ID of the lost one. It ends all sessions
// and repairs and drops the replaced stripes, without deleting their fragments. It cancels each release,
// as the lost entries may have, and makes every disk unconfirmed.
func PrepareRestore(tx kv.Writer, entry kv.LogEntry, backupIndex uint64) error {
	t, err := contentstate.BeginTransaction(tx, entry)
	if err != nil {
		return err
	}
	if entry.Index <= max(backupIndex, t.Header.LastStripeId) {
		return fmt.Errorf("the first log index after a restore is %d; it must exceed the backup's index %d and stripe ID %d", entry.Index, backupIndex, t.Header.LastStripeId)
	}
	t.KeepsFragments = true
	restore := &pb.MetadataRestore{BackupLogIndex: backupIndex, LogIndex: entry.Index, BackupLastStripeId: t.Header.LastStripeId}
	if entry.Version >= version.V5 {
		for _, site := range t.Table.Sites {
			restore.BackupSites = append(restore.BackupSites, site.Name)
		}
	}
	t.Header.Restores = append(t.Header.Restores, restore)
	t.Header.LastStripeId, t.Header.FormatVersion = entry.Index, keyspace.GetFormatVersion(entry.Version)
	t.Header.AreHoldsIncomplete = entry.Version >= version.V2
	err = contentstate.ScanSessions(tx, func(sessionID uint64, session *pb.ProtectSession) error {
		return t.EndSession(contentstate.SessionCaller{SessionID: sessionID, PublisherID: session.PublisherId}, &pb.EndSessionCommand{})
	})
	if err != nil {
		return err
	}
	// The lost entries have probably deleted their fragments, and this backup does not need them.
	if err := t.DeleteReplacedUpTo(math.MaxUint64, math.MaxUint32); err != nil {
		return err
	}
	err = kv.ScanPrefix(tx, keyspace.EncodeKey(keyspace.PrefixRepair), func(key, _ []byte) error {
		stripe, fragmentBytes, err := stripestate.LoadCommittedStripe(t.Tx, keyspace.DecodeNumber(key, 2))
		if err != nil {
			return err
		}
		if err := t.AbortRepairs(stripe, fragmentBytes); err != nil {
			return err
		}
		return t.SaveStripe(stripe)
	})
	if err != nil {
		return err
	}
	err = contentstate.ScanExpiredCopies(tx, math.MaxInt64, func(file *pb.FileVersion) error {
		durableCopy, err := contentstate.GetCopy(tx, file.CollectionId, file.Path, file.Hash)
		if err != nil {
			return err
		}
		if err := t.CancelReleaseForRestore(durableCopy); err != nil {
			return err
		}
		return t.SaveCopy(durableCopy)
	})
	if err != nil {
		return err
	}
	if err := usagestate.DropApprovals(t.GetKeyspace()); err != nil {
		return err
	}
	// The lost entries may have deleted or moved any fragment.
	for _, site := range t.Table.Sites {
		for _, store := range t.EditSite(site.Name).Stores {
			for _, disk := range store.Disks {
				t.RequireConfirmation(disk, t.Header.LastStripeId)
			}
		}
	}
	if err := errors.Join(t.RestoreSnapshots(), t.KeepExpiringCopies(), t.FlushTable()); err != nil {
		return err
	}
	return t.SetMessage(keyspace.EncodeKey(keyspace.PrefixHeader), t.Header)
}
