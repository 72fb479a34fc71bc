package callers

import (
	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
)

// Change is the audit record of a change of durable copies. It precedes the proposal, which takes effect even if its
// caller has left. The methods of a nil Change do nothing.
type Change struct{ retract func() }

// RecordChange adds a change of durable copies to the site's audit log.
func (a *Authorizer) RecordChange(user, action string, collection *pb.Collection, paths [][]byte) error {
	_, err := a.BeginChange(user, action, collection, paths)
	return err
}

// BeginChange is RecordChange for a change that may turn out to have no effect.
func (a *Authorizer) BeginChange(user, action string, collection *pb.Collection, paths [][]byte) (*Change, error) {
	retract, err := a.auditLog.AppendRetractable(&pb.AuditRecord{User: user, Action: action, Name: collection.Name, Paths: paths, Site: a.site})
	if err != nil {
		return nil, err
	}
	return &Change{retract}, nil
}

// Retract removes the record of a change that is known to have had no effect.
func (c *Change) Retract() {
	if c != nil {
		c.retract()
	}
}

// RetractIfRejected takes the error of the change's only proposal. After any other error, the command may still be applied.
func (c *Change) RetractIfRejected(proposalErr error) {
	switch errcode.Get(proposalErr) {
	case errcode.Invalid, errcode.Denied, errcode.NotFound, errcode.Conflict, errcode.Placement:
		c.Retract()
	default:
	}
}
