// Package sharing is the part of the access state machine that holds collections, projects, groups and
// grants. It checks the acting user's role on every command, and answers an outsider as it does
// for a name that does not exist.
//
// A project is versioned. Its items are staged in the index shards and become visible when one
// command here publishes the stage; a removal is one command here, whatever it covers. A grant or
// addition fails if a revocation of its sender, its grantee or an overlapping path came after the
// version that the sender read, so a delayed request never restores access.
package sharing

import (
	"encoding/binary"

	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/state/access/membership"
)

// Every key is 's' and one of these tables. Integers are 8 bytes, big-endian. The ID of a collection
// or project is the index of the log entry that created it.
const (
	tablePublisher  = 'a' // publisher ID, collection ID -> empty
	tableCollection = 'c' // collection ID -> Collection
	tableExpiry     = 'e' // expiry time, project ID, user -> empty
	tableFrozen     = 'f' // collection ID, ID of a frozen project that draws on it -> empty
	tableGrant      = 'g' // project ID, user -> Grant
	tableHistory    = 'h' // collection or project ID, log index, target user -> AuditRecord
	tableItemChange = 'l' // project ID, version -> ProjectItemChange
	tableName       = 'n' // name -> ID
	tableProject    = 'p' // project ID -> Project, without grants
	tableRevocation = 'r' // project ID, user -> latest version that took access away from the user
	tableApproval   = 't' // collection or project ID, site -> TransferApproval
	tableUser       = 'u' // user, 0x00, name -> empty
	tableAbandoned  = 'x' // project ID, stage ID -> empty
)

const (
	tableDeletedTag = 'D' // project ID, tag name -> manifest hash
	tableSweepFence = 'S' // collection ID -> log index in the durability group
	tableTag        = 'T' // project ID, tag name -> Tag
	tableWithdrawal = 'W' // project ID, version -> ProjectWithdrawal
)

// Collections and groups also have grants, expiries, revocations and a history, under their IDs.
const (
	tableDescription      = 'I' // project ID -> ProjectDescription
	tableDescriptionIndex = 'J' // empty -> log index of the last change of tableDescription
	tableDeletedProject   = 'N' // name -> ID of the last deleted project that had it
	tableDuplicates       = 'U' // project ID, collection ID -> ItemDuplicates, from federation version 5 on
	tableGroup            = 'G' // group ID -> UserGroup
	tableGroupDeletion    = 'H' // group:NAME, 0x00, log index -> AuditRecord, from federation version 5 on
	tableGuest            = 'V' // guest:ID -> project ID, also after the guest has ended
	tableGuestPolicy      = 'P' // collection ID, or 0 and a site -> GuestPolicy as one byte
	tableTransferRequest  = 'R' // collection ID -> AuditRecord
)

func makeKey(table byte, ids ...uint64) []byte {
	key := append(make([]byte, 0, 64), 's', table)
	for _, id := range ids {
		key = binary.BigEndian.AppendUint64(key, id)
	}
	return key
}

func makeUserKey(user, name string) []byte {
	return append(append(append(makeKey(tableUser), user...), 0), name...)
}

func makeGrantKey(projectID uint64, user string) []byte {
	return append(makeKey(tableGrant, projectID), user...)
}

// mutation is the application of one command. Its methods check everything before they write.
type mutation struct {
	tx      kv.Writer
	entry   kv.LogEntry
	command *pb.SharingCommand
	// guestChecks, if set, defers endInvalidGuests to the end of the command.
	guestChecks *guestChecks
}

// Apply applies command as a kv.ApplyFunc does. The result is a pb.SharingResult.
func Apply(tx kv.Writer, entry kv.LogEntry, command *pb.SharingCommand) ([]byte, error) {
	result, err := (&mutation{tx: tx, entry: entry, command: command}).applyCommand()
	if err != nil {
		return nil, err
	}
	return proto.MarshalOptions{Deterministic: true}.Marshal(result)
}

func (m *mutation) applyCommand() (*pb.SharingResult, error) {
	if m.command.GetExpireGrants() != nil {
		return &pb.SharingResult{}, m.expireGrants()
	}
	if stages := m.command.GetAbandonStages(); stages != nil {
		return &pb.SharingResult{}, m.abandonStages(stages)
	}
	if fence := m.command.GetFenceSweep(); fence != nil {
		return &pb.SharingResult{}, m.fenceSweep(fence)
	}
	if err := m.validateName(); err != nil {
		return nil, err
	}
	if actor := m.command.GetActor(); actor != nil {
		if err := membership.VerifyNotRevoked(m.tx, principal.FromSubject(actor)); err != nil {
			return nil, err
		}
	}
	if approval := m.command.GetApproveTransfer(); approval != nil {
		return m.approveTransfer(approval)
	}
	if m.isSitePolicy() {
		return m.setSiteGuestPolicy(m.command.GetSetGuestPolicy())
	}
	if err := RequireEnabledUser(m.tx, m.command.User); err != nil {
		return nil, err
	}
	switch variant := m.command.Command.(type) {
	case *pb.SharingCommand_RegisterCollection:
		return m.registerCollection(variant.RegisterCollection)
	case *pb.SharingCommand_UnpublishCollection:
		return m.unpublishCollection()
	case *pb.SharingCommand_CreateProject:
		return m.createProject()
	case *pb.SharingCommand_PublishStage:
		return m.publishStage(variant.PublishStage)
	case *pb.SharingCommand_ConfirmItems:
		return m.confirmItems(variant.ConfirmItems.GetPaths())
	case *pb.SharingCommand_RemoveItems:
		return m.removeItems(variant.RemoveItems.GetPaths(), variant.RemoveItems.GetTag())
	case *pb.SharingCommand_AddGrant:
		return m.addGrant(variant.AddGrant)
	case *pb.SharingCommand_RevokeGrant:
		return m.revokeGrant(variant.RevokeGrant)
	case *pb.SharingCommand_FreezeProject:
		return m.freezeWithoutHold()
	case *pb.SharingCommand_AcceptHold:
		return m.acceptHold(variant.AcceptHold)
	case *pb.SharingCommand_DeleteTag:
		return m.deleteTag(variant.DeleteTag)
	case *pb.SharingCommand_TransferName:
		return m.transferName(variant.TransferName)
	case *pb.SharingCommand_CreateGroup:
		return m.createGroup()
	case *pb.SharingCommand_DeleteGroup:
		return m.deleteGroup()
	case *pb.SharingCommand_DescribeProject:
		return m.describeProject(variant.DescribeProject)
	case *pb.SharingCommand_DeleteProject:
		return m.deleteProject()
	case *pb.SharingCommand_AddGuest:
		return m.addGuest(variant.AddGuest)
	case *pb.SharingCommand_SetGuestPolicy:
		return m.setCollectionGuestPolicy(variant.SetGuestPolicy)
	case *pb.SharingCommand_RecordDuplicates:
		return m.recordDuplicates(variant.RecordDuplicates)
	default:
		return nil, errcode.New(errcode.Invalid, "sharing command %d has an unknown type", m.entry.Index)
	}
}

// validateName accepts group:NAME only for the commands that apply to groups.
func (m *mutation) validateName() error {
	switch m.command.Command.(type) {
	case *pb.SharingCommand_CreateGroup, *pb.SharingCommand_DeleteGroup:
		if !names.IsGroup(m.command.Name) {
			return errcode.New(errcode.Invalid, "name %.80q lacks the prefix %q", m.command.Name, names.GroupPrefix)
		}
		return names.ValidateOwnedName(m.command.Name)
	case *pb.SharingCommand_AddGrant, *pb.SharingCommand_RevokeGrant, *pb.SharingCommand_TransferName, *pb.SharingCommand_ApproveTransfer:
		if m.entry.Version >= version.V4 {
			return names.ValidateOwnedName(m.command.Name)
		}
	}
	if m.isSitePolicy() {
		return nil
	}
	return names.ValidateName(m.command.Name)
}

// RequireEnabledUser returns errcode.NotFound for an unknown user and errcode.Denied for a
// disabled one.
func RequireEnabledUser(reader kv.Reader, address string) error {
	user, err := membership.GetUser(reader, address)
	if err == nil && user.Disabled {
		return errcode.New(errcode.Denied, "user %q is disabled", address)
	}
	return err
}

// claimName binds the command's name to a new ID, owned by the command's user.
func (m *mutation) claimName() error {
	if err := m.tx.Set(append(makeKey(tableName), m.command.Name...), binary.BigEndian.AppendUint64(nil, m.entry.Index)); err != nil {
		return err
	}
	return m.tx.Set(makeUserKey(m.command.User, m.command.Name), nil)
}

func newNameInUseError(name string) error {
	return errcode.New(errcode.Conflict, "name %q is in use: collections and projects of all users share one namespace", name)
}

// appendHistory completes record and adds it to the history of the name with id.
func (m *mutation) appendHistory(id uint64, record *pb.AuditRecord) error {
	record.TimeNs, record.User = m.entry.TimeNanos, m.command.User
	return kv.SetMessage(m.tx, append(makeKey(tableHistory, id, m.entry.Index), record.TargetUser...), record)
}
