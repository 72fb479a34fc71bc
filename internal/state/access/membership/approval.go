package membership

import (
	"bytes"
	"encoding/base64"
	"errors"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/base/version"
)

// ApprovalLifetime is how long a site's approval of a Change or of a transfer counts.
const ApprovalLifetime = 7 * 24 * time.Hour

// ChangeKind selects what a Change does.
type ChangeKind string

// The changes of an existing site that need approvals, from federation version 2.
const (
	ChangeReturn    ChangeKind = "return"
	ChangeExpulsion ChangeKind = "expel"
	ChangeAuthority ChangeKind = "authority"
)

// Change is a decision of the federation about a site. Its request ID describes it completely, so the
// first approval opens the request.
type Change struct {
	Site string
	Kind ChangeKind
	// Certificate is the new authority of ChangeAuthority, in DER. It is empty if the ID is damaged.
	Certificate []byte
}

// FormatRequestID returns the argument of `site approve`.
func (c Change) FormatRequestID() string {
	if c.Kind == ChangeAuthority {
		return c.Site + "-" + string(c.Kind) + "." + base64.RawStdEncoding.EncodeToString(c.Certificate)
	}
	return c.Site + "-" + string(c.Kind)
}

// ParseChange returns false for the ID of a request to join, which ends in hexadecimal digits.
func ParseChange(requestID string) (Change, bool) {
	index := strings.LastIndex(requestID, "-")
	kind, encoded, hasCertificate := strings.Cut(requestID[index+1:], ".")
	change := Change{Site: requestID[:max(0, index)], Kind: ChangeKind(kind)}
	if !hasCertificate {
		return change, change.Kind == ChangeReturn || change.Kind == ChangeExpulsion
	}
	if certificate, err := base64.RawStdEncoding.DecodeString(encoded); err == nil {
		change.Certificate = certificate
	}
	return change, change.Kind == ChangeAuthority
}

func (c Change) getKeyPrefix() []byte {
	return getMemberKey(approvalPrefix, c.Site, string(c.Kind)+"/")
}

// CanApprove reports whether the administrators of site have a say in the federation's decisions.
func CanApprove(site *pb.Site) bool { return isMember(site) && site.GetExpulsionIndex() == 0 }

// hasEnoughApprovals is the rule for admissions and for every Change.
func hasEnoughApprovals(registry *pb.SiteRegistry, approvals []string) bool {
	isApprover := func(site *pb.Site) bool { return CanApprove(site) && slices.Contains(approvals, site.Name) }
	return countSites(registry, isApprover) >= max(1, GetRequiredApprovalCount(registry))
}

// listRequests returns the requests that have valid approvals under prefix.
func listRequests(
	reader kv.Reader, registry *pb.SiteRegistry, prefix []byte, nowNanos int64,
) (requests []*pb.SiteAdmission, _ error) {
	err := kv.ScanPrefix(reader, prefix, func(_, value []byte) error {
		approval := &pb.SiteApproval{}
		if err := proto.Unmarshal(value, approval); err != nil {
			return err
		}
		if nowNanos-approval.TimeNs >= int64(ApprovalLifetime) || kv.IsFutureTime(approval.TimeNs, nowNanos) ||
			!CanApprove(FindSite(registry, approval.Approver)) {
			return nil
		}
		index := slices.IndexFunc(requests, func(r *pb.SiteAdmission) bool { return r.RequestId == approval.RequestId })
		if index < 0 {
			change, _ := ParseChange(approval.RequestId)
			index, requests = len(requests), append(requests, change.newRequest(registry))
		}
		requests[index].Approvals = append(requests[index].Approvals, approval.Approver)
		requests[index].Admitted = hasEnoughApprovals(registry, requests[index].Approvals)
		return nil
	})
	return requests, err
}

func (c Change) newRequest(registry *pb.SiteRegistry) *pb.SiteAdmission {
	return &pb.SiteAdmission{
		Site: c.Site, RequestId: c.FormatRequestID(), RequiredApprovalCount: uint32(GetRequiredApprovalCount(registry)),
	}
}

// ListPendingChanges returns the changes that have an approval and have not taken effect.
func ListPendingChanges(reader kv.Reader, nowNanos int64) ([]*pb.SiteAdmission, error) {
	registry, err := GetRegistry(reader)
	if err != nil {
		return nil, err
	}
	return listRequests(reader, registry, []byte(approvalPrefix), nowNanos)
}

func (t *transaction) getRequest(change Change) (*pb.SiteAdmission, error) {
	requests, err := listRequests(t, t.registry, change.getKeyPrefix(), t.entry.TimeNanos)
	for _, request := range requests {
		if request.RequestId == change.FormatRequestID() {
			return request, err
		}
	}
	return change.newRequest(t.registry), err
}

func (t *transaction) deletePrefix(prefix []byte) error {
	return t.DeleteRange(prefix, kv.GetPrefixEnd(prefix))
}

// approveChange records the approval of the actor's site, and executes change if that was the last one
// needed. A return also needs the site's own resumeSite.
func (t *transaction) approveChange(change Change) (*pb.SiteAdmission, error) {
	site, err := t.getSite(change.Site)
	switch {
	case err != nil:
		return nil, err
	case change.Kind == ChangeExpulsion && site.ExpulsionIndex != 0:
		request := change.newRequest(t.registry)
		request.Approvals, request.Admitted = site.ExpulsionApprovals, true
		request.RequiredApprovalCount = uint32(len(site.ExpulsionApprovals))
		return request, nil
	case site.Expelled:
		return nil, errcode.New(errcode.Conflict, "site %s was expelled, which is permanent", site.Name)
	case change.Kind == ChangeExpulsion && site.Name == t.actorSite:
		return nil, errcode.New(errcode.Invalid, "site %s cannot expel itself; it can leave", site.Name)
	case change.Kind == ChangeAuthority && bytes.Equal(site.CaCertificate, change.Certificate):
		request := change.newRequest(t.registry) // A repeated or late approval changes nothing.
		request.Admitted = true
		return request, nil
	case change.Kind == ChangeAuthority && (len(change.Certificate) < 1 || len(change.Certificate) > maxCertificateSize):
		return nil, errcode.New(errcode.Invalid, "the request has a certificate of %d bytes, expected 1 to %d",
			len(change.Certificate), maxCertificateSize)
	case change.Kind == ChangeReturn && !HasLeft(site):
		return nil, errcode.New(errcode.Conflict, "site %s has not left, so its return needs no approval", site.Name)
	}
	approval := &pb.SiteApproval{RequestId: change.FormatRequestID(), Approver: t.actorSite, TimeNs: t.entry.TimeNanos}
	if err := kv.SetMessage(t, append(change.getKeyPrefix(), t.actorSite...), approval); err != nil {
		return nil, err
	}
	request, err := t.getRequest(change)
	if err != nil || !request.Admitted || change.Kind == ChangeReturn {
		return request, err
	}
	if change.Kind == ChangeAuthority {
		return request, t.replaceAuthority(site, change)
	}
	return request, t.beginExpulsion(site, request.Approvals)
}

// replaceAuthority also drops what a thief of the old authority could still use: the site's unused tokens,
// and its approvals. It frees the revoked names of nodes, whose certificates are invalid now.
func (t *transaction) replaceAuthority(site *pb.Site, change Change) error {
	site.CaCertificate = change.Certificate
	site.Revocations = slices.DeleteFunc(site.Revocations, func(revocation *pb.CredentialRevocation) bool {
		return principal.Role(revocation.Role).IsSiteNode()
	})
	err := errors.Join(t.voidApprovals(site), t.saveAuthorityIndex(site.Name))
	_, saveError := t.saveRegistry()
	return errors.Join(err, saveError,
		t.deletePrefix(change.getKeyPrefix()), t.deletePrefix(getMemberKey(userTokenPrefix, site.Name, "")))
}

// voidApprovals ends the pending approvals, invitations and permissions to sign in that the administrators of
// site have given. The caller saves the registry.
func (t *transaction) voidApprovals(site *pb.Site) error {
	var staleKeys [][]byte
	err := errors.Join(
		kv.ScanPrefix(t, []byte(approvalPrefix), func(key, _ []byte) error {
			if bytes.HasSuffix(key, []byte("/"+site.Name)) {
				staleKeys = append(staleKeys, bytes.Clone(key))
			}
			return nil
		}),
		kv.ScanPrefix(t, []byte(admissionPrefix), func(key, value []byte) error {
			admission := &pb.SiteAdmission{}
			err := proto.Unmarshal(value, admission)
			if !admission.Admitted && slices.Contains(admission.Approvals, site.Name) {
				staleKeys = append(staleKeys, bytes.Clone(key))
			}
			return err
		}))
	for _, key := range staleKeys {
		err = errors.Join(err, t.Delete(key))
	}
	if err != nil || t.entry.Version < version.V3 {
		return err
	}
	site.AdminRevocationIndex = t.entry.Index // Transfers and releases keep their approvals elsewhere.
	var unboundUsers []*pb.User
	err = ScanUsers(t, site.Name, func(user *pb.User) error {
		if user.MayBindAccount {
			unboundUsers = append(unboundUsers, user)
		}
		return nil
	})
	for _, user := range unboundUsers {
		name, _, _ := strings.Cut(user.Address, "@")
		user.MayBindAccount = false
		err = errors.Join(err, kv.SetMessage(t, getMemberKey(userPrefix, site.Name, name), user))
	}
	return err
}

// HasLeft reports whether site has left the federation, as opposed to being lost.
func HasLeft(site *pb.Site) bool {
	return site.GetRetired() && site.GetLeaving() && !site.GetIsLeavePending()
}

// consumeReturnApprovals returns errcode.Denied unless enough sites have approved the return of site.
func (t *transaction) consumeReturnApprovals(site *pb.Site) error {
	change := Change{Site: site.Name, Kind: ChangeReturn}
	request, err := t.getRequest(change)
	if err != nil {
		return err
	}
	if !request.Admitted {
		return errcode.New(errcode.Denied, "site %s has left, so its return needs the approval of %d sites and has %d; "+
			"their administrators run 'fedstore site approve %s', and then this command works",
			site.Name, request.RequiredApprovalCount, len(request.Approvals), request.RequestId)
	}
	return t.deletePrefix(change.getKeyPrefix())
}

// beginExpulsion makes site leave irrevocably. completeLeave then expels it, once nothing depends on it.
func (t *transaction) beginExpulsion(site *pb.Site, approvals []string) (err error) {
	site.ExpulsionIndex, site.ExpulsionApprovals = t.entry.Index, approvals
	site.Leaving, site.IsLeavePending, site.AwayStartNs, site.AwayEndNs = true, false, 0, 0
	if err := t.deletePrefix(getMemberKey(approvalPrefix, site.Name, "")); err != nil {
		return err
	}
	if isMember(site) {
		_, err = t.refreshState(site)
	} else {
		_, err = t.saveRegistry()
	}
	return err
}

// GetLastExpulsionIndex returns the log index at which the latest expulsion was approved, or 0.
func GetLastExpulsionIndex(registry *pb.SiteRegistry) (index uint64) {
	for _, site := range registry.GetSites() {
		index = max(index, site.GetExpulsionIndex())
	}
	return index
}
