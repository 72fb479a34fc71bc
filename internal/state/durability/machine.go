// Package durability is the state machine of the durability group: sites, stores and disks with
// their usage, protect sessions, reservations, manifests and durable copies. It dispatches each command to the
// packages keyspace, stripestate, contentstate and recovery, each of which imports only the earlier ones.
//
// It guarantees that every stored stripe passes placement.Validate; that a stripe commits only from
// an open reservation with a current acknowledgement of every fragment; that an aborted stripe or
// an ended session never comes back; that a durable copy names only committed stripes, which exist
// as long as it does; and that every fragment that stops being reserved or referenced is queued for
// deletion. No command scans all stripes or all copies.
package durability

import (
	"errors"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/logcommand"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/state/durability/contentstate"
	"github.com/fedstore/fedstore/internal/state/durability/keyspace"
	"github.com/fedstore/fedstore/internal/state/durability/stripestate"
	"github.com/fedstore/fedstore/internal/state/durability/usagestate"
)

// Apply is the kv.ApplyFunc of the durability group. Its result is an encoded pb.DurabilityResult.
func Apply(tx kv.Writer, entry kv.LogEntry) ([]byte, error) {
	if entry.IsActivation {
		return nil, stampHeader(tx, entry)
	}
	command := &pb.DurabilityCommand{}
	if err := logcommand.Decode(entry, command); err != nil {
		return nil, err
	}
	if active := keyspace.GetFormatVersion(entry.Version); command.FormatVersion > active {
		// Not a rejection: newer replicas apply the command, so this one must stop rather than diverge.
		return nil, fmt.Errorf("durability entry %d has format version %d; the active one is %d", entry.Index, command.FormatVersion, active)
	}
	result, err := ApplyCommands(tx, entry, command)
	if err != nil {
		return nil, err
	}
	return proto.MarshalOptions{Deterministic: true}.Marshal(result)
}

func stampHeader(tx kv.Writer, entry kv.LogEntry) error {
	header, err := keyspace.GetHeader(tx)
	if err != nil {
		return err
	}
	// An activation can skip versions, so the previous format selects the migrations.
	needsHashedMigration := header.FormatVersion < keyspace.GetFormatVersion(version.V2)
	needsFencedMigration := header.FormatVersion < keyspace.GetFormatVersion(version.V3) && entry.Version >= version.V3
	if needsFencedMigration {
		header.LastUncountedStripeId = header.LastStripeId
		if err := stripestate.CountEarlierStripes(tx, header); err != nil {
			return err
		}
	}
	if err := usagestate.BeginMigration(tx, header, entry); err != nil {
		return err
	}
	if err := contentstate.RecordVersion2End(tx, header, entry); err != nil {
		return err
	}
	header.FormatVersion, header.AreHoldsIncomplete = keyspace.GetFormatVersion(entry.Version), true
	if needsHashedMigration && header.LastStripeId > 0 {
		if err := tx.Set(keyspace.EncodeKey(keyspace.PrefixSummary), keyspace.AppendNumbers(nil, 0)); err != nil {
			return err
		}
	}
	if err := kv.SetMessage(tx, keyspace.EncodeKey(keyspace.PrefixHeader), header); err != nil || !needsFencedMigration {
		return err
	}
	return contentstate.ExcludeEarlierSites(tx, entry)
}

// ApplyCommands applies decoded commands at the index and time of entry, and returns the last one's result.
func ApplyCommands(tx kv.Writer, entry kv.LogEntry, commands ...*pb.DurabilityCommand) (*pb.DurabilityResult, error) {
	begin := contentstate.BeginTransaction
	if len(commands) == 1 && commands[0].GetRenewSession() != nil {
		// Every running protect renews its session, and the table takes milliseconds to decode with thousands of disks.
		begin = contentstate.BeginTransactionWithoutTable
	}
	t, err := begin(tx, entry)
	if err != nil {
		return nil, err
	}
	for _, command := range commands {
		t.Result.Reset()
		if err := executeCommand(t, command); err != nil {
			var rejection *errcode.Error
			if t.HasWritten && errors.As(err, &rejection) {
				return nil, &kv.LateRejectionError{Rejection: err}
			}
			return nil, err
		}
	}
	return t.Result, t.FlushTable()
}

func executeCommand(t *contentstate.Transaction, command *pb.DurabilityCommand) error {
	caller := contentstate.SessionCaller{SessionID: command.SessionId, PublisherID: command.PublisherId}
	t.ProposerIndex = command.ProposerIndex
	switch command := command.Command.(type) {
	case *pb.DurabilityCommand_SyncSites:
		return t.SyncSites(command.SyncSites)
	case *pb.DurabilityCommand_UpdateStore:
		return t.UpdateStore(command.UpdateStore)
	case *pb.DurabilityCommand_ConfirmDeletions:
		return t.ConfirmDeletions(command.ConfirmDeletions)
	case *pb.DurabilityCommand_ReserveStripes:
		return t.ReserveStripes(caller, command.ReserveStripes)
	case *pb.DurabilityCommand_ReassignGroups:
		return t.ReassignGroups(caller, command.ReassignGroups)
	case *pb.DurabilityCommand_CommitStripe:
		return t.CommitStripe(caller, command.CommitStripe)
	case *pb.DurabilityCommand_LinkCopies:
		return t.LinkCopies(caller, command.LinkCopies)
	case *pb.DurabilityCommand_SwitchStripes:
		return t.SwitchStripes(caller, command.SwitchStripes)
	case *pb.DurabilityCommand_ClearGarbageMarks:
		return t.ClearGarbageMarks(command.ClearGarbageMarks)
	case *pb.DurabilityCommand_DeleteReplacedStripes:
		return t.DeleteReplacedStripes(command.DeleteReplacedStripes)
	case *pb.DurabilityCommand_AbortStripe:
		return t.AbortStripe(caller, command.AbortStripe)
	case *pb.DurabilityCommand_RenewSession:
		return t.RenewSession(caller)
	case *pb.DurabilityCommand_EndSession:
		return t.EndSession(caller, command.EndSession)
	case *pb.DurabilityCommand_ReserveRepairs:
		return t.ReserveRepairs(command.ReserveRepairs)
	case *pb.DurabilityCommand_FinishRepairs:
		return t.FinishRepairs(command.FinishRepairs)
	case *pb.DurabilityCommand_ReportDamage:
		return t.ReportDamage(command.ReportDamage)
	case *pb.DurabilityCommand_AdoptGroup:
		return t.AdoptGroup(command.AdoptGroup)
	case *pb.DurabilityCommand_ApproveRelease:
		return t.ApproveRelease(command.ApproveRelease)
	case *pb.DurabilityCommand_NarrowRegion:
		return t.NarrowRegion(command.NarrowRegion)
	case *pb.DurabilityCommand_SummarizeStripes:
		return t.SummarizeStripes()
	case *pb.DurabilityCommand_ChargeTrailers:
		return t.ChargeTrailers()
	case *pb.DurabilityCommand_SyncUsage:
		if err := usagestate.SetOwners(t.GetKeyspace(), command.SyncUsage.Owners); err != nil {
			return err
		}
		return usagestate.CountEarlierStripes(t.GetKeyspace(), stripestate.ScanStripes)
	case *pb.DurabilityCommand_Job:
		return t.ExecuteJobCommand(command.Job)
	case *pb.DurabilityCommand_SetQuota:
		return usagestate.SetQuota(t.GetKeyspace(), command.SetQuota)
	case *pb.DurabilityCommand_ChangeDisk:
		return t.ChangeDisk(command.ChangeDisk)
	case *pb.DurabilityCommand_UpdateCopies:
		return t.UpdateCopies(command.UpdateCopies)
	case *pb.DurabilityCommand_ChangeHolds:
		return t.ChangeHolds(command.ChangeHolds)
	case *pb.DurabilityCommand_Snapshot:
		return t.ExecuteSnapshotCommand(command.Snapshot)
	default:
		return errcode.New(errcode.Invalid, "durability command is empty")
	}
}
