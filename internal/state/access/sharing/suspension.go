package sharing

import (
	"bytes"
	"encoding/binary"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/state/access/membership"
)

// The keys of these tables begin with History.first_index, so a restore voids them without a write.
const (
	tableConfirmation = 'C' // collection or project ID -> empty, or 1 for ConfirmNamesRequest.awaits_scan
	tableActivity     = 'Y' // user -> time at which the user last confirmed or received a suspended name
	tableNameApproval = 'E' // site, 0x00, ApproveNamesRequest.owners -> TransferApproval
)

// MaxConfirmationBatchSize bounds the names that one command confirms or transfers.
const MaxConfirmationBatchSize = 1024

// IsSuspended reports whether the collection or project with id precedes history, which may be nil, and has not been
// confirmed in it.
func IsSuspended(reader kv.Reader, history *pb.History, id uint64) (bool, error) {
	if id >= history.GetFirstIndex() {
		return false, nil
	}
	_, isConfirmed, err := reader.Get(makeKey(tableConfirmation, history.FirstIndex, id))
	return !isConfirmed, err
}

// AwaitsScan reports whether the confirmation of the collection with id, in history, withholds it from readers until a scan.
func AwaitsScan(reader kv.Reader, history *pb.History, id uint64) (bool, error) {
	value, _, err := reader.Get(makeKey(tableConfirmation, history.GetFirstIndex(), id))
	return len(value) > 0, err
}

// setAwaitsScan follows a confirmation of the collection with id. A repetition can only end the wait.
func (m *mutation) setAwaitsScan(history *pb.History, id uint64, wasSuspended, awaitsScan bool) error {
	key := makeKey(tableConfirmation, history.FirstIndex, id)
	if wasSuspended && awaitsScan {
		return m.tx.Set(key, []byte{1})
	}
	if wasAwaiting, err := AwaitsScan(m.tx, history, id); err != nil || !wasAwaiting || awaitsScan {
		return err
	}
	return m.tx.Set(key, nil)
}

// requireConfirmedManager fails if a restore may have revived the grant or the credentials of the command's user. A
// removal ends the pin of a version, so its last copy may then be deleted.
func (m *mutation) requireConfirmedManager(project *pb.Project) error {
	registry, err := membership.GetRegistry(m.tx)
	if err != nil {
		return err
	}
	isSuspended, err := IsSuspended(m.tx, registry.History, project.Id)
	_, siteName, _ := strings.Cut(m.command.User, "@")
	if err != nil || !isSuspended && !membership.FindSite(registry, siteName).GetIsSuspended() {
		return err
	}
	return errcode.New(errcode.Denied, "after a restore of the metadata, a manager removes other users' files from project %q "+
		"only once its owner %s and an administrator of site %s have run 'fedstore restore confirm'; until then, ask the "+
		"owner of the project or of the files", project.Name, project.Owner, siteName)
}

// FindAccess is GetAccess, except that it returns nil if name does not exist, and RoleNone for an outsider.
func FindAccess(reader kv.Reader, user, name string) (*Access, error) {
	return findAccess(reader, user, name)
}

// NewSuspendedError returns the refusal of a suspended name for a user who may know of it.
func NewSuspendedError(kind, name, owner string) error {
	return errcode.New(errcode.Denied, "%s %q is suspended after a restore of the metadata, until its owner %s checks it "+
		"with 'fedstore restore status' and runs 'fedstore restore confirm'", kind, name, owner)
}

// GetOwner returns the owner of the collection or project.
func (a *Access) GetOwner() string { return a.getOwner() }

// ScanSuspendedNames visits the suspended collections and projects in order of name.
func ScanSuspendedNames(reader kv.Reader, history *pb.History, visit func(*Access) error) error {
	prefix := makeKey(tableName)
	return kv.ScanPrefix(reader, prefix, func(key, value []byte) error {
		if isSuspended, err := IsSuspended(reader, history, binary.BigEndian.Uint64(value)); err != nil || !isSuspended {
			return err
		}
		access, err := findAccess(reader, "", string(key[len(prefix):]))
		if err != nil {
			return err
		}
		return visit(access)
	})
}

// ApplySuspension applies command as a kv.ApplyFunc does. The result is a pb.ConfirmationResult.
func ApplySuspension(tx kv.Writer, entry kv.LogEntry, command *pb.SuspensionCommand) ([]byte, error) {
	result, err := applySuspension(tx, entry, command)
	if err != nil {
		return nil, err
	}
	result.LogIndex = entry.Index
	return proto.MarshalOptions{Deterministic: true}.Marshal(result)
}

func applySuspension(tx kv.Writer, entry kv.LogEntry, command *pb.SuspensionCommand) (*pb.ConfirmationResult, error) {
	registry, err := membership.GetRegistry(tx)
	if err != nil {
		return nil, err
	}
	actor := principal.FromSubject(command.GetActor())
	site := membership.FindSite(registry, actor.Site)
	if err := principal.VerifyCredentials(registry, site, actor); err != nil {
		return nil, err
	}
	historyID := bytes.Join([][]byte{
		command.GetConfirmSite().GetHistoryId(), command.GetConfirmNames().GetHistoryId(),
		command.GetApproveNames().GetHistoryId(),
	}, nil)
	if registry.History == nil || !bytes.Equal(historyID, registry.History.Id) {
		return nil, errcode.New(errcode.Conflict, "the request is for history %.16x, and the federation has history %x; "+
			"run 'fedstore restore status' again", historyID, registry.History.GetId())
	}
	if command.GetConfirmSite() != nil {
		return &pb.ConfirmationResult{}, membership.ConfirmSite(tx, entry, actor)
	}
	if err := principal.VerifySiteConfirmed(site, actor); err != nil {
		return nil, err
	}
	m := &mutation{tx: tx, entry: entry, command: &pb.SharingCommand{User: actor.GetAddress()}}
	if request := command.GetApproveNames(); request != nil {
		return m.approveNames(registry, site, request)
	}
	return m.confirmNames(registry.History, command.GetConfirmNames().GetNames(), command.GetConfirmNames().GetAwaitsScan())
}

// confirmNames confirms all of ownedNames or none. One that is not suspended is no error.
func (m *mutation) confirmNames(history *pb.History, ownedNames []string, awaitsScan bool) (*pb.ConfirmationResult, error) {
	if len(ownedNames) > MaxConfirmationBatchSize {
		return nil, errcode.New(errcode.Invalid, "the confirmation has %d names, expected at most %d",
			len(ownedNames), MaxConfirmationBatchSize)
	}
	if err := RequireEnabledUser(m.tx, m.command.User); err != nil {
		return nil, err
	}
	var list []*Access
	for _, name := range ownedNames {
		access, err := GetAccess(m.tx, m.command.User, name)
		if err == nil {
			err = access.RequireRole(RoleOwner)
		}
		if err != nil {
			return nil, err
		}
		list = append(list, access)
	}
	result := &pb.ConfirmationResult{}
	for _, access := range list {
		isSuspended, err := IsSuspended(m.tx, history, access.GetID())
		if err == nil && isSuspended {
			result.Names, err = append(result.Names, access.Name), m.confirmName(history, access)
		}
		if err == nil && access.Collection != nil {
			err = m.setAwaitsScan(history, access.GetID(), isSuspended, awaitsScan)
		}
		if err != nil {
			return nil, err
		}
	}
	return result, m.recordActivity(history, m.command.User)
}

func (m *mutation) confirmName(history *pb.History, access *Access) error {
	if err := m.tx.Set(makeKey(tableConfirmation, history.FirstIndex, access.GetID()), nil); err != nil {
		return err
	}
	if access.Group != nil {
		access.Group.IsSuspended = false
		return m.saveGroup(access.Group, &pb.AuditRecord{Action: "confirm"})
	}
	return m.appendHistory(access.GetID(),
		&pb.AuditRecord{Action: "confirm", Name: access.Name, IsProject: access.Project != nil})
}

func makeActivityKey(history *pb.History, user string) []byte {
	return append(makeKey(tableActivity, history.GetFirstIndex()), user...)
}

func (m *mutation) recordActivity(history *pb.History, user string) error {
	return m.tx.Set(makeActivityKey(history, user), binary.BigEndian.AppendUint64(nil, uint64(m.entry.TimeNanos)))
}
