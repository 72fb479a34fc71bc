// Package durability is the state machine of the durability group: sites, stores and disks with
// their usage, protect sessions, reservations, manifests and durable copies.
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
	if active := GetFormatVersion(entry.Version); command.FormatVersion > active {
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
	header, err := GetHeader(tx)
	if err != nil {
		return err
	}
	// An activation can skip versions, so the previous format selects the migrations.
	needsHashedMigration := header.FormatVersion < GetFormatVersion(version.V2)
	needsFencedMigration := header.FormatVersion < GetFormatVersion(version.V3) && entry.Version >= version.V3
	if needsFencedMigration {
		header.LastUncountedStripeId = header.LastStripeId
		if err := countEarlierStripes(tx, header); err != nil {
			return err
		}
	}
	if err := recordVersion2End(tx, header, entry); err != nil {
		return err
	}
	header.FormatVersion, header.AreHoldsIncomplete = GetFormatVersion(entry.Version), true
	if needsHashedMigration && header.LastStripeId > 0 {
		if err := tx.Set(encodeKey(prefixSummary), appendNumbers(nil, 0)); err != nil {
			return err
		}
	}
	if err := kv.SetMessage(tx, encodeKey(prefixHeader), header); err != nil || !needsFencedMigration {
		return err
	}
	return excludeEarlierSites(tx, entry)
}

// ApplyCommands applies decoded commands at the index and time of entry, and returns the last one's result.
func ApplyCommands(tx kv.Writer, entry kv.LogEntry, commands ...*pb.DurabilityCommand) (*pb.DurabilityResult, error) {
	t, err := beginTransaction(tx, entry)
	if err != nil {
		return nil, err
	}
	for _, command := range commands {
		t.result.Reset()
		if err := t.executeCommand(command); err != nil {
			var rejection *errcode.Error
			if t.hasWritten && errors.As(err, &rejection) {
				return nil, fmt.Errorf("durability entry %d was rejected after it wrote: %s", entry.Index, err.Error())
			}
			return nil, err
		}
	}
	return t.result, t.flushTable()
}

func (t *transaction) executeCommand(command *pb.DurabilityCommand) error {
	caller := sessionCaller{sessionID: command.SessionId, publisherID: command.PublisherId}
	t.proposerIndex = command.ProposerIndex
	switch command := command.Command.(type) {
	case *pb.DurabilityCommand_SyncSites:
		return t.syncSites(command.SyncSites)
	case *pb.DurabilityCommand_UpdateStore:
		return t.updateStore(command.UpdateStore)
	case *pb.DurabilityCommand_ConfirmDeletions:
		return t.confirmDeletions(command.ConfirmDeletions)
	case *pb.DurabilityCommand_ReserveStripes:
		return t.reserveStripes(caller, command.ReserveStripes)
	case *pb.DurabilityCommand_ReassignGroups:
		return t.reassignGroups(caller, command.ReassignGroups)
	case *pb.DurabilityCommand_CommitStripe:
		return t.commitStripe(caller, command.CommitStripe)
	case *pb.DurabilityCommand_LinkCopies:
		return t.linkCopies(caller, command.LinkCopies)
	case *pb.DurabilityCommand_SwitchStripes:
		return t.switchStripes(caller, command.SwitchStripes)
	case *pb.DurabilityCommand_ClearGarbageMarks:
		return t.clearGarbageMarks(command.ClearGarbageMarks)
	case *pb.DurabilityCommand_DeleteReplacedStripes:
		return t.deleteReplacedStripes(command.DeleteReplacedStripes)
	case *pb.DurabilityCommand_AbortStripe:
		return t.abortStripe(caller, command.AbortStripe)
	case *pb.DurabilityCommand_RenewSession:
		return t.renewSession(caller)
	case *pb.DurabilityCommand_EndSession:
		return t.endSession(caller, command.EndSession)
	case *pb.DurabilityCommand_ReserveRepairs:
		return t.reserveRepairs(command.ReserveRepairs)
	case *pb.DurabilityCommand_FinishRepairs:
		return t.finishRepairs(command.FinishRepairs)
	case *pb.DurabilityCommand_ReportDamage:
		return t.reportDamage(command.ReportDamage)
	case *pb.DurabilityCommand_AdoptGroup:
		return t.adoptGroup(command.AdoptGroup)
	case *pb.DurabilityCommand_ApproveRelease:
		return t.approveRelease(command.ApproveRelease)
	case *pb.DurabilityCommand_NarrowRegion:
		return t.narrowRegion(command.NarrowRegion)
	case *pb.DurabilityCommand_SummarizeStripes:
		return t.summarizeStripes()
	case *pb.DurabilityCommand_ChargeTrailers:
		return t.chargeTrailers()
	case *pb.DurabilityCommand_ChangeDisk:
		return t.changeDisk(command.ChangeDisk)
	case *pb.DurabilityCommand_UpdateCopies:
		return t.updateCopies(command.UpdateCopies)
	case *pb.DurabilityCommand_ChangeHolds:
		return t.changeHolds(command.ChangeHolds)
	case *pb.DurabilityCommand_Snapshot:
		return t.executeSnapshotCommand(command.Snapshot)
	default:
		return errcode.New(errcode.Invalid, "durability command is empty")
	}
}

// transaction applies one command. A command first checks everything, changing only header and
// table, and then writes; so a rejection leaves the key space unchanged.
type transaction struct {
	tx     kv.Writer
	entry  kv.LogEntry
	header *pb.DurabilityHeader
	table  *SiteTable
	// proposerIndex is that of the command, or 0. A commit lowers it to the index of its stripe's reservation.
	proposerIndex uint64
	// changedSites names the sites of table that flushTable must store.
	changedSites map[string]bool
	// markedStripeIDs have got their garbage mark from this entry.
	markedStripeIDs map[uint64]bool
	// savedStripe is the stripe that a protect commits with this entry, from version.V3 on.
	savedStripe *pb.Stripe
	// keepsFragments suppresses the deletion of retired fragments.
	keepsFragments bool
	hasWritten     bool
	result         *pb.DurabilityResult
}

func beginTransaction(tx kv.Writer, entry kv.LogEntry) (*transaction, error) {
	header, err := GetHeader(tx)
	if err != nil {
		return nil, err
	}
	table, err := LoadSiteTable(tx)
	if err != nil {
		return nil, err
	}
	table.IsFenced, table.Usages = entry.Version >= version.V3, header.LayoutUsages
	table.HasV4Rules = entry.Version >= version.V4
	return &transaction{tx: tx, entry: entry, header: header, table: table, changedSites: map[string]bool{}, result: &pb.DurabilityResult{}}, nil
}

// editSite returns a site that flushTable will store, or nil.
func (t *transaction) editSite(name string) *pb.StorageSite {
	t.changedSites[name] = true
	return t.table.GetSite(name)
}

// editStore returns the store of group, which flushTable will store, or nil.
func (t *transaction) editStore(group *pb.Group) *pb.StorageStore {
	t.changedSites[group.Site] = true
	return t.table.GetStore(group.Site, group.Store)
}

func (t *transaction) setValue(key, value []byte) error {
	t.hasWritten = true
	return t.tx.Set(key, value)
}

func (t *transaction) setMessage(key []byte, message proto.Message) error {
	t.hasWritten = true
	return kv.SetMessage(t.tx, key, message)
}

func (t *transaction) deleteKey(key []byte) error {
	t.hasWritten = true
	return t.tx.Delete(key)
}

// deletePrefix deletes a few keys one by one, because range tombstones slow every later read.
func (t *transaction) deletePrefix(prefix []byte) error {
	return kv.ScanPrefix(t.tx, prefix, func(key, _ []byte) error { return t.deleteKey(key) })
}

// flushTable stores the changed sites and, with them, the header.
func (t *transaction) flushTable() error {
	if len(t.changedSites) == 0 {
		return nil
	}
	for _, site := range t.table.Sites {
		if t.changedSites[site.Name] {
			if err := t.forgetMovedDisks(site); err != nil {
				return err
			}
			if err := t.setMessage(encodeKey(prefixSite, uint64(site.Id)), site); err != nil {
				return err
			}
		}
	}
	t.header.FormatVersion = GetFormatVersion(t.entry.Version)
	return t.setMessage(encodeKey(prefixHeader), t.header)
}
