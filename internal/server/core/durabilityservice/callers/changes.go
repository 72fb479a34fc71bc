package callers

import (
	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/server/core/audit"
)

// Change is the audit record of a change of durable copies. It precedes the proposal, which takes effect even if its
// caller has left. The methods of a nil Change do nothing.
type Change struct{ record *audit.Provisional }

// RecordChange adds a change of durable copies to the site's audit log.
func (a *Authorizer) RecordChange(user, action string, collection *pb.Collection, paths [][]byte) error {
	_, err := a.BeginChange(user, action, collection, paths)
	return err
}

// BeginChange is RecordChange for a change that may turn out to have no effect.
func (a *Authorizer) BeginChange(user, action string, collection *pb.Collection, paths [][]byte) (*Change, error) {
	record, err := a.auditLog.AppendRetractable(&pb.AuditRecord{User: user, Action: action, Name: collection.Name, Paths: paths, Site: a.site})
	if err != nil {
		return nil, err
	}
	return &Change{record}, nil
}

// Retract removes the record of a change that is known to have had no effect.
func (c *Change) Retract() {
	if c != nil {
		c.record.Retract()
	}
}

// MarkUnconfirmed is for a change that has failed or timed out, and may have had no effect, or a part of it.
func (c *Change) MarkUnconfirmed() {
	if c != nil {
		c.record.MarkUnconfirmed()
	}
}

// MarkIfFailed calls MarkUnconfirmed unless err is nil, and returns err.
func (c *Change) MarkIfFailed(err error) error {
	if err != nil {
		c.MarkUnconfirmed()
	}
	return err
}

// RetractIfRejected takes the error of the change's only proposal. After any other error, the command may still be applied,
// so the record is marked as unconfirmed.
func (c *Change) RetractIfRejected(proposalErr error) {
	switch errcode.Get(proposalErr) {
	case errcode.Invalid, errcode.Denied, errcode.NotFound, errcode.Conflict, errcode.Placement:
		c.Retract()
	default:
		_ = c.MarkIfFailed(proposalErr)
	}
}
