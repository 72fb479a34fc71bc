package sharing

import (
	"encoding/binary"
	"slices"
	"strings"
	"time"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/state/access/membership"
)

// ConfirmationPeriod is how long only its owner may confirm a suspended name.
const ConfirmationPeriod = 30 * 24 * time.Hour

// IsUserGone reports whether the user with address is disabled, or is at a lost or unknown site.
func IsUserGone(reader kv.Reader, registry *pb.SiteRegistry, address string) (bool, error) {
	_, siteName, _ := strings.Cut(address, "@")
	user, err := membership.GetUser(reader, address)
	if err != nil && errcode.Get(err) != errcode.NotFound {
		return false, err
	}
	return membership.FindSite(registry, siteName) == nil || isSiteLost(registry, siteName) || user.GetDisabled(), nil
}

// isOwnerAbsent reports whether IsUserGone holds for owner, or owner has confirmed nothing for
// ConfirmationPeriod. That period begins again when the owner's site is confirmed.
func isOwnerAbsent(reader kv.Reader, registry *pb.SiteRegistry, owner string, nowNanos int64) (bool, error) {
	if isGone, err := IsUserGone(reader, registry, owner); isGone || err != nil {
		return err == nil, err
	}
	_, siteName, _ := strings.Cut(owner, "@")
	site := membership.FindSite(registry, siteName)
	startNanos := max(registry.History.GetTimeNs(), site.ConfirmationTimeNs)
	value, found, err := reader.Get(makeActivityKey(registry.History, owner))
	if found {
		startNanos = max(startNanos, int64(binary.BigEndian.Uint64(value)))
	}
	return nowNanos-startNanos >= int64(ConfirmationPeriod), err
}

// ListAbsentOwnerNames returns the suspended names that pb.ApproveNamesRequest.Owners selects. It fails with
// errcode.Denied if owners has suspended names, but no absent owner of one.
func ListAbsentOwnerNames(
	reader kv.Reader, registry *pb.SiteRegistry, owners string, nowNanos int64,
) (list []*Access, _ error) {
	presentOwner := ""
	err := ScanSuspendedNames(reader, registry.History, func(access *Access) error {
		owner := access.getOwner()
		if owners != "" && owner != owners && !strings.HasSuffix(owner, "@"+owners) {
			return nil
		}
		isAbsent, err := isOwnerAbsent(reader, registry, owner, nowNanos)
		if isAbsent {
			list = append(list, access)
		} else {
			presentOwner = owner
		}
		return err
	})
	switch {
	case err != nil || len(list) > 0:
	case presentOwner != "":
		err = errcode.New(errcode.Denied, "%s can still run 'fedstore restore confirm'; sites act only for an owner who "+
			"is disabled, is at a lost site, or has confirmed nothing for %d days", presentOwner, ConfirmationPeriod/(24*time.Hour))
	case strings.Contains(owners, "@"):
		_, err = membership.GetUser(reader, owners)
	case owners != "" && membership.FindSite(registry, owners) == nil:
		err = errcode.New(errcode.NotFound, "site %.80q does not exist", owners)
	}
	return list, err
}

func makeNameApprovalKey(history *pb.History, site, owners string) []byte {
	return append(makeKey(tableNameApproval, history.FirstIndex), site+"\x00"+owners...)
}

// approveNames replaces the approval of approver for request.Owners. Once enough sites agree, it confirms or transfers
// one batch of names. The approvals end with the last batch.
func (m *mutation) approveNames(
	registry *pb.SiteRegistry, approver *pb.Site, request *pb.ApproveNamesRequest,
) (*pb.ConfirmationResult, error) {
	if !membership.CanApprove(approver) {
		return nil, errcode.New(errcode.Denied, "site %s is lost or expelled and cannot act for an owner", approver.GetName())
	}
	list, err := ListAbsentOwnerNames(m.tx, registry, request.Owners, m.entry.TimeNanos)
	if len(request.ListedOwners) > 0 {
		listedOwners := slices.Sorted(slices.Values(request.ListedOwners))
		list = slices.DeleteFunc(list, func(access *Access) bool { return !containsOwner(listedOwners, access) })
	}
	if err == nil && request.NewOwner != "" {
		err = RequireEnabledUser(m.tx, request.NewOwner)
	}
	result := &pb.ConfirmationResult{
		RequiredApprovalCount: uint32(membership.GetRequiredApprovalCount(registry)), RemainingCount: uint32(len(list)),
	}
	if err != nil || len(list) == 0 {
		return result, err
	}
	stored := &pb.TransferApproval{
		Site: approver.Name, NewOwner: request.NewOwner, TimeNs: m.entry.TimeNanos,
		AdminRevocationIndex: approver.AdminRevocationIndex,
	}
	if m.entry.Version >= version.V5 {
		stored.AbsentOwners = listOwners(list)
	}
	if err := kv.SetMessage(m.tx, makeNameApprovalKey(registry.History, approver.Name, request.Owners), stored); err != nil {
		return nil, err
	}
	var approvalKeys [][]byte
	var validApprovals []*pb.TransferApproval
	for _, site := range registry.Sites {
		key, approval := makeNameApprovalKey(registry.History, site.Name, request.Owners), &pb.TransferApproval{}
		if found, err := kv.GetMessage(m.tx, key, approval); err != nil {
			return nil, err
		} else if !found {
			continue
		}
		approvalKeys = append(approvalKeys, key)
		if approval.NewOwner == request.NewOwner && m.isApprovalValid(registry, approval) {
			validApprovals = append(validApprovals, approval)
		}
	}
	if list, result.ApprovalCount = m.selectApprovedNames(list, validApprovals, result.RequiredApprovalCount); len(list) == 0 {
		return result, nil
	}
	for _, access := range list[:min(len(list), MaxConfirmationBatchSize)] {
		if request.NewOwner == "" {
			err = m.confirmName(registry.History, access)
		} else {
			_, err = m.changeOwner(access, request.NewOwner)
		}
		if err != nil {
			return nil, err
		}
		result.Names, result.RemainingCount = append(result.Names, access.Name), result.RemainingCount-1
	}
	if request.NewOwner != "" {
		err = m.recordActivity(registry.History, request.NewOwner)
	}
	for i := 0; i < len(approvalKeys) && result.RemainingCount == 0 && err == nil; i++ {
		err = m.tx.Delete(approvalKeys[i])
	}
	return result, err
}

// selectApprovedNames returns those of list that requiredCount of approvals cover, and the lowest count of any name.
// From version.V5 on, an approval covers only the owners whom its approver has seen.
func (m *mutation) selectApprovedNames(list []*Access, approvals []*pb.TransferApproval, requiredCount uint32) (approved []*Access, minCount uint32) {
	minCount = uint32(len(approvals))
	for _, access := range list {
		var count uint32
		for _, approval := range approvals {
			if m.entry.Version < version.V5 || containsOwner(approval.AbsentOwners, access) {
				count++
			}
		}
		if minCount = min(minCount, count); count >= requiredCount {
			approved = append(approved, access)
		}
	}
	return approved, minCount
}

// listOwners returns the sorted owners of list.
func listOwners(list []*Access) (owners []string) {
	for _, access := range list {
		owners = append(owners, access.getOwner())
	}
	slices.Sort(owners)
	return slices.Compact(owners)
}

func containsOwner(sortedOwners []string, access *Access) bool {
	_, found := slices.BinarySearch(sortedOwners, access.getOwner())
	return found
}
