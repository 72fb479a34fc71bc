package sharing

import (
	"cmp"
	"strings"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/state/access/membership"
)

func (m *mutation) transferName(newOwner string) (*pb.SharingResult, error) {
	access, err := GetAccess(m.tx, m.command.User, m.command.Name)
	if err != nil {
		return nil, err
	}
	if access.Collection != nil && access.Role == RoleManager {
		return m.requestTransfer(access, newOwner)
	}
	if err := cmp.Or(access.RequireRole(RoleOwner), RequireEnabledUser(m.tx, newOwner)); err != nil {
		return nil, err
	}
	return m.changeOwner(access, newOwner)
}

// requestTransfer records what a collection's manager asks of the owner or the administrators. It approves nothing.
func (m *mutation) requestTransfer(access *Access, newOwner string) (*pb.SharingResult, error) {
	if err := RequireEnabledUser(m.tx, newOwner); err != nil {
		return nil, err
	}
	record := &pb.AuditRecord{Action: "request-transfer", TargetUser: newOwner}
	_, err := m.saveName(access, record)
	return &pb.SharingResult{IsTransferRequested: true}, cmp.Or(err, kv.SetMessage(m.tx, makeKey(tableTransferRequest, access.GetID()), record))
}

// FindTransferRequest returns the last request for the collection with access, or nil if its user is no longer a manager.
func FindTransferRequest(reader kv.Reader, access *Access) (*pb.AuditRecord, error) {
	record := &pb.AuditRecord{}
	if found, err := kv.GetMessage(reader, makeKey(tableTransferRequest, access.GetID()), record); !found || err != nil {
		return nil, err
	}
	if requester, err := findAccess(reader, record.User, access.Name); requester == nil || requester.Role != RoleManager {
		return nil, err
	}
	return record, nil
}

func (a *Access) getOwner() string {
	return cmp.Or(a.Collection.GetOwner(), a.Project.GetOwner(), a.Group.GetOwner())
}

func (m *mutation) changeOwner(access *Access, newOwner string) (*pb.SharingResult, error) {
	if group := access.Group; group != nil && group.Owner != newOwner {
		member, err := getGrant(m.tx, group.Id, newOwner)
		if err != nil {
			return nil, err
		}
		group.OwnerStartIndex = cmp.Or(member.GetStartIndex(), m.entry.Index)
	}
	if access.Project != nil && m.entry.Version >= version.V5 {
		successor := &Access{Project: access.Project}
		if err := successor.loadRole(m.tx, newOwner); err != nil {
			return nil, err
		}
		if access.Project.OwnerStartIndex = m.entry.Index; successor.Role >= RoleManager {
			access.Project.OwnerStartIndex = successor.ManagerStartIndex
		}
		if access.Project.OwnerStartIndex == 0 && access.Project.Owner != newOwner {
			access.Project.WasTransferred = true
		}
	}
	if err := m.deleteGrant(access, newOwner); err != nil {
		return nil, err
	}
	if access.Project == nil && m.entry.Version >= version.V4 {
		if err := cmp.Or(m.setFence(access, everyUser), m.tx.Delete(makeKey(tableTransferRequest, access.GetID()))); err != nil {
			return nil, err
		}
	}
	approvals := makeKey(tableApproval, access.GetID())
	if err := m.tx.DeleteRange(approvals, kv.GetPrefixEnd(approvals)); err != nil {
		return nil, err
	}
	if err := m.tx.Delete(makeUserKey(access.getOwner(), access.Name)); err != nil {
		return nil, err
	}
	if err := m.tx.Set(makeUserKey(newOwner, access.Name), nil); err != nil {
		return nil, err
	}
	change := &pb.NameChange{NameId: access.GetID(), NewOwner: newOwner}
	if err := m.recordNameChange(access.getOwner(), change); err != nil {
		return nil, err
	}
	record := &pb.AuditRecord{Action: "transfer", TargetUser: newOwner}
	previousOwner := access.getOwner()
	switch {
	case access.Collection != nil:
		if access.Collection.Owner != newOwner && m.entry.Version >= version.V4 {
			access.Collection.TransferCount++
		}
		access.Collection.Owner = newOwner
		return m.saveCollection(access.Collection, record)
	case access.Group != nil:
		access.Group.Owner = newOwner
		return &pb.SharingResult{}, cmp.Or(m.saveGroup(access.Group, record), m.endInvalidGuests(access, previousOwner))
	}
	access.Project.Owner = newOwner
	result, err := m.saveRevocation(access.Project, record)
	return result, cmp.Or(err, m.endInvalidGuests(access, previousOwner))
}

func isSiteLost(registry *pb.SiteRegistry, siteName string) bool {
	return membership.FindSite(registry, siteName).GetState() == pb.SiteState_SITE_STATE_LOST
}

func isApprover(registry *pb.SiteRegistry, siteName string) bool {
	return !isSiteLost(registry, siteName) && membership.FindSite(registry, siteName).GetExpulsionIndex() == 0
}

// GetAbandonedName returns name if the administrators of adminSite may act for its owner: that site is not
// lost, and the owner is disabled, at a lost site, or at a site that a restore has dropped.
func GetAbandonedName(reader kv.Reader, registry *pb.SiteRegistry, adminSite, name string) (*Access, error) {
	if !isApprover(registry, adminSite) {
		return nil, errcode.New(errcode.Denied, "site %s is lost or expelled and cannot act for an owner", adminSite)
	}
	refusal := errcode.New(errcode.Denied, "%q does not exist, or its owner is neither disabled nor at a lost site", name)
	access, err := findAccess(reader, "", name)
	if access == nil {
		return nil, cmp.Or(err, refusal)
	}
	owner, ownerErr := membership.GetUser(reader, access.getOwner())
	if errcode.Get(ownerErr) == errcode.NotFound && registry.FederationVersion >= version.V3 {
		ownerErr = nil // A restore keeps the transfer to a user whom the backup lacks.
	}
	if err = cmp.Or(err, ownerErr); err != nil {
		return nil, err
	}
	_, site, _ := strings.Cut(access.getOwner(), "@")
	isSiteUnknown := owner == nil && membership.FindSite(registry, site) == nil
	if !owner.GetDisabled() && !isSiteLost(registry, site) && !isSiteUnknown {
		return nil, refusal
	}
	return access, nil
}

// CanListOwnedNames reports whether the administrators of adminSite may list the names of the users of ownerSite: it is their
// own site, or it is lost or expelled, so that its own administrators cannot name what the others must transfer.
func CanListOwnedNames(registry *pb.SiteRegistry, adminSite, ownerSite string) bool {
	return adminSite == ownerSite || !isApprover(registry, ownerSite) && isApprover(registry, adminSite)
}

func (m *mutation) isApprovalValid(registry *pb.SiteRegistry, approval *pb.TransferApproval) bool {
	isExpired := m.entry.TimeNanos-approval.TimeNs >= int64(membership.ApprovalLifetime) ||
		m.entry.Version >= version.V2 && kv.IsFutureTime(approval.TimeNs, m.entry.TimeNanos)
	isVoid := approval.AdminRevocationIndex != membership.FindSite(registry, approval.Site).GetAdminRevocationIndex()
	return !isExpired && !isVoid && isApprover(registry, approval.Site)
}

// approveTransfer records a site's approval, and changes the owner once enough sites agree.
func (m *mutation) approveTransfer(approval *pb.TransferApproval) (*pb.SharingResult, error) {
	registry, err := membership.GetRegistry(m.tx)
	if err != nil {
		return nil, err
	}
	access, err := GetAbandonedName(m.tx, registry, approval.Site, m.command.Name)
	if err != nil {
		return nil, err
	}
	if err := RequireEnabledUser(m.tx, approval.NewOwner); err != nil {
		return nil, err
	}
	// The site's administrator could as well enable the user, and transfer the name with new credentials.
	if suffix := "@" + approval.Site; m.entry.Version >= version.V4 &&
		strings.HasSuffix(access.getOwner(), suffix) && strings.HasSuffix(approval.NewOwner, suffix) {
		return m.changeOwner(access, approval.NewOwner)
	}
	prefix := makeKey(tableApproval, access.GetID())
	stored := &pb.TransferApproval{Site: approval.Site, NewOwner: approval.NewOwner, TimeNs: m.entry.TimeNanos}
	stored.AdminRevocationIndex = membership.FindSite(registry, approval.Site).GetAdminRevocationIndex()
	if err := kv.SetMessage(m.tx, append(makeKey(tableApproval, access.GetID()), approval.Site...), stored); err != nil {
		return nil, err
	}
	missingCount := membership.GetRequiredApprovalCount(registry)
	err = kv.ScanPrefix(m.tx, prefix, func(key, value []byte) error {
		var other pb.TransferApproval
		err := decodeValue(key, value, &other)
		if other.NewOwner == approval.NewOwner && m.isApprovalValid(registry, &other) {
			missingCount--
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	if missingCount <= 0 {
		return m.changeOwner(access, approval.NewOwner)
	}
	record := &pb.AuditRecord{Action: "approve-transfer", Name: access.Name, IsProject: access.Project != nil, TargetUser: approval.NewOwner}
	return &pb.SharingResult{MissingApprovalCount: uint32(missingCount)}, m.appendHistory(access.GetID(), record)
}
