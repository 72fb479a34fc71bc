// Package access is the state machine of the access group. It dispatches each command to the
// package that owns its part of the key space: membership, sharing or keyepoch.
package access

import (
	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/logcommand"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/state/access/keyepoch"
	"github.com/fedstore/fedstore/internal/state/access/membership"
	"github.com/fedstore/fedstore/internal/state/access/sharing"
)

// Apply is the kv.ApplyFunc for pb.AccessCommand entries.
func Apply(tx kv.Writer, entry kv.LogEntry) ([]byte, error) {
	var decoded pb.AccessCommand
	if err := logcommand.Decode(entry, &decoded); err != nil {
		return nil, err
	}
	if entry.IsActivation {
		return nil, membership.Activate(tx, entry, decoded.GetActivateVersion())
	}
	switch command := decoded.GetCommand().(type) {
	case *pb.AccessCommand_Membership:
		result, err := keyepoch.ApplyMembership(tx, entry, command.Membership)
		if err != nil {
			return nil, err
		}
		return result, sharing.EndGuests(tx, entry, command.Membership)
	case *pb.AccessCommand_Sharing:
		return sharing.Apply(tx, entry, command.Sharing)
	case *pb.AccessCommand_Suspension:
		return sharing.ApplySuspension(tx, entry, command.Suspension)
	case *pb.AccessCommand_Key:
		return keyepoch.Apply(tx, entry, command.Key)
	default:
		return nil, errcode.New(errcode.Invalid, "access command at index %d has an unknown type", entry.Index)
	}
}
