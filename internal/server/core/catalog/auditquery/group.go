package auditquery

import (
	"cmp"
	"context"

	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/server/core/catalog/view"
	"github.com/fedstore/fedstore/internal/state/access/sharing"
)

// readGroupHistory sends the changes of a group to its manager. No site's log has a record of a group.
func readGroupHistory(ctx context.Context, r *view.Request, message *pb.ReadAuditRequest, send func(*pb.AuditPage) error) error {
	user, err := r.GetCallerUser(ctx)
	if err := cmp.Or(err, names.ValidateOwnedName(message.Name)); err != nil {
		return err
	}
	access, err := sharing.GetAccess(r.Replica.GetReader(raftgroup.Access), user, message.Name)
	if err != nil {
		return err
	}
	if err := access.RequireRole(sharing.RoleManager); err != nil {
		return err
	}
	pager := newAuditPager(send)
	if err := scanHistory(r.Core, access.GetID(), message, pager.addRecord); err != nil {
		return err
	}
	return send(pager.page)
}
