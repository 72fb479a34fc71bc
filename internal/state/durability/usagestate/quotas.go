package usagestate

import (
	"math"
	"math/big"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/state/durability/keyspace"
	"github.com/fedstore/fedstore/internal/state/placement"
)

// unlimitedBytes stands for the absence of a quota.
const unlimitedBytes = math.MaxUint64

// minStripeSiteCount sites hold the narrowest stripe.
const minStripeSiteCount = 2 + placement.ParityGroupCount

// GetUsableShare returns the part of the pledge of siteName that remains if every site gives up the same fraction, as
// the room for repairing the two largest. A federation with fewer spare sites keeps room for only those.
func GetUsableShare(table *keyspace.SiteTable, siteName string) uint64 {
	var pledges []uint64
	for _, site := range table.Sites {
		if site.State != pb.SiteState_SITE_STATE_LOST && site.PledgeBytes > 0 {
			pledges = append(pledges, site.PledgeBytes)
		}
	}
	slices.Sort(pledges)
	keptCount := len(pledges) - max(0, min(placement.ParityGroupCount, len(pledges)-minStripeSiteCount))
	total, usable := new(big.Int), new(big.Int)
	for i, pledge := range pledges {
		if total.Add(total, new(big.Int).SetUint64(pledge)); i < keptCount {
			usable.Set(total)
		}
	}
	if total.Sign() == 0 {
		return 0
	}
	share := new(big.Int).SetUint64(table.GetSite(siteName).GetPledgeBytes())
	return share.Div(share.Mul(share, usable), total).Uint64()
}

func resolveQuota(quota *pb.Quota, table *keyspace.SiteTable, name string) uint64 {
	switch quota.GetKind() {
	case pb.QuotaKind_QUOTA_KIND_BYTES:
		return quota.Bytes
	case pb.QuotaKind_QUOTA_KIND_SHARE:
		return GetUsableShare(table, name)
	default:
		return unlimitedBytes
	}
}

// GetRow returns the usage of a user or site, and the quota that is in effect.
func GetRow(reader kv.Reader, table *keyspace.SiteTable, name string) (*pb.UsageRow, error) {
	account, err := GetAccount(reader, name)
	if err != nil {
		return nil, err
	}
	approved := account.ApprovedQuota
	if approved == nil && !IsUser(name) {
		upgrade, err := getHeader(reader)
		if err != nil {
			return nil, err
		}
		if upgrade == nil {
			approved = &pb.Quota{Kind: pb.QuotaKind_QUOTA_KIND_SHARE}
		}
	}
	row := &pb.UsageRow{Name: name, StoredBytes: account.StoredBytes}
	if limit := min(resolveQuota(account.OwnQuota, table, name), resolveQuota(approved, table, name)); limit != unlimitedBytes {
		row.QuotaBytes = &limit
	}
	return row, nil
}

// IsInEffect reports whether row, a result of GetRow, has exactly quota.
func IsInEffect(row *pb.UsageRow, table *keyspace.SiteTable, quota *pb.Quota) bool {
	limit := resolveQuota(quota, table, row.Name)
	return row.QuotaBytes == nil && limit == unlimitedBytes || row.QuotaBytes != nil && *row.QuotaBytes == limit
}

// ListApprovals returns the sorted sites whose approvals of quota for the site with account count under rule.
func ListApprovals(account *pb.UsageAccount, quota *pb.Quota, rule *pb.ApprovalRule, nowNanos int64) (sites []string) {
	for _, approval := range account.Approvals {
		if proto.Equal(approval.Quota, quota) &&
			keyspace.IsApprovalValid(rule, approval.Site, approval.AdminRevocationIndex, approval.TimeNs, nowNanos) {
			sites = append(sites, approval.Site)
		}
	}
	slices.Sort(sites)
	return sites
}

func validateCommand(table *keyspace.SiteTable, command *pb.SetQuotaCommand) error {
	name, quota := command.Request.GetName(), command.Request.GetQuota()
	switch kind := quota.GetKind(); {
	case kind != pb.QuotaKind_QUOTA_KIND_BYTES && kind != pb.QuotaKind_QUOTA_KIND_UNLIMITED &&
		(kind != pb.QuotaKind_QUOTA_KIND_SHARE || IsUser(name)), kind != pb.QuotaKind_QUOTA_KIND_BYTES && quota.Bytes != 0:
		return errcode.New(errcode.Invalid, "the quota of %.80q must be a size, or none, or for a site its share", name)
	case table.GetSite(getSite(name)) == nil:
		return errcode.New(errcode.NotFound, "site %.80q does not exist", getSite(name))
	case IsUser(name) && getSite(name) != command.ActorSite:
		return errcode.New(errcode.Denied, "only an administrator of %s sets the quota of %.80q", getSite(name), name)
	case getSite(name) != command.ActorSite && !slices.Contains(command.Rule.GetEligibleSites(), command.ActorSite):
		return errcode.New(errcode.Denied, "site %q is lost or is being expelled, so it approves nothing", command.ActorSite)
	}
	return nil
}

// SetQuota sets the limit that a site gives itself or its user. For a site it is also an approval: a key threshold of
// equal ones replaces what the federation allows. The lower of the two limits applies.
func SetQuota(t *keyspace.Transaction, command *pb.SetQuotaCommand) error {
	if err := validateCommand(t.Table, command); err != nil {
		return err
	}
	name, quota := command.Request.Name, command.Request.Quota
	account, err := GetAccount(t.Tx, name)
	if err != nil {
		return err
	}
	if getSite(name) == command.ActorSite {
		account.OwnQuota = quota
	}
	if !IsUser(name) {
		account.Approvals = slices.DeleteFunc(account.Approvals, func(approval *pb.QuotaApproval) bool {
			return approval.Site == command.ActorSite
		})
		account.Approvals = append(account.Approvals, &pb.QuotaApproval{
			Site: command.ActorSite, Quota: quota, TimeNs: t.Entry.TimeNanos,
			AdminRevocationIndex: command.Rule.GetAdminRevocationIndexes()[command.ActorSite],
		})
		if len(ListApprovals(account, quota, command.Rule, t.Entry.TimeNanos)) >= max(1, int(command.Rule.GetRequiredCount())) {
			account.ApprovedQuota, account.Approvals = quota, nil
		}
	}
	return t.SetMessage(encodeAccountKey(name), account)
}
