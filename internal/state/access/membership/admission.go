package membership

import (
	"bytes"
	"cmp"
	"fmt"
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

const (
	// DefaultShardCount is the number of index shards of a new federation.
	DefaultShardCount = 8
	// MaxShardCount bounds it; each shard is a Raft group at every site.
	MaxShardCount = 256
	// DefaultRetentionPeriod is how long a released durable copy stays recoverable.
	DefaultRetentionPeriod = 30 * 24 * time.Hour
	// maxRetentionPeriod keeps a deletion time within the range of a timestamp.
	maxRetentionPeriod = 100 * 365 * 24 * time.Hour

	// These bounds keep the registry, which every node holds, below a few megabytes.
	maxSiteCount       = 1000 // including lost sites
	maxRegionCount     = 64
	maxGatewayCount    = 16
	maxAddressSize     = 261 // bytes of a DNS name and a port
	maxCertificateSize = 2048
	// maxPledgeBytes lets the pledges of maxSiteCount sites add up without overflow: 16 PiB.
	maxPledgeBytes = 1 << 54
)

// ValidateSite checks the fields that a site chooses for itself.
func ValidateSite(site *pb.Site) error {
	if err := ValidateSiteSettings(site); err != nil {
		return err
	}
	if size := len(site.CaCertificate); size < 1 || size > maxCertificateSize {
		return errcode.New(errcode.Invalid, "the authority certificate of site %s has %d bytes, expected 1 to %d", site.Name, size, maxCertificateSize)
	}
	return nil
}

// ValidateSiteSettings is ValidateSite without the authority.
func ValidateSiteSettings(site *pb.Site) error {
	if err := principal.ValidateName("site", site.GetName()); err != nil {
		return err
	}
	for _, bound := range []struct {
		field         string
		actual, limit int
	}{
		{"regions", len(site.Regions), maxRegionCount},
		{"gateway addresses", len(site.GatewayAddresses), maxGatewayCount},
	} {
		if bound.actual < 1 || bound.actual > bound.limit {
			return errcode.New(errcode.Invalid, "site %s has %d %s, expected 1 to %d", site.Name, bound.actual, bound.field, bound.limit)
		}
	}
	for i, region := range site.Regions {
		if err := principal.ValidateName("region", region); err != nil {
			return err
		}
		if slices.Contains(site.Regions[:i], region) {
			return errcode.New(errcode.Invalid, "site %s lists region %q twice", site.Name, region)
		}
	}
	for _, address := range append([]string{site.CoreAddress}, site.GatewayAddresses...) {
		if len(address) > maxAddressSize || !strings.Contains(address, ":") || strings.ContainsFunc(address, func(c rune) bool { return c <= ' ' || c > '~' }) {
			return errcode.New(errcode.Invalid, "address %.300q of site %s is not of the form HOST:PORT", address, site.Name)
		}
	}
	if site.PledgeBytes > maxPledgeBytes {
		return errcode.New(errcode.Invalid, "pledge of site %s is %d bytes, expected at most %d", site.Name, site.PledgeBytes, uint64(maxPledgeBytes))
	}
	return nil
}

// addSite appends the fields of candidate that ValidateSite checks.
func (t *transaction) addSite(candidate *pb.Site) {
	t.registry.LastSiteId = max(t.registry.LastSiteId, uint32(len(t.registry.Sites))) + 1
	t.registry.Sites = append(t.registry.Sites, &pb.Site{
		Name: candidate.Name, Id: t.registry.LastSiteId, CaCertificate: candidate.CaCertificate,
		CoreAddress: candidate.CoreAddress, GatewayAddresses: candidate.GatewayAddresses,
		Regions: candidate.Regions, PledgeBytes: candidate.PledgeBytes, LinkBytesPerSecond: candidate.LinkBytesPerSecond, StateSinceNs: t.entry.TimeNanos,
	})
	if len(t.registry.Voters) < MaxVoterCount {
		t.registry.Voters = append(t.registry.Voters, candidate.Name)
	}
}

func (t *transaction) createFederation(founding *pb.SiteRegistry) (*pb.SiteRegistry, error) {
	if _, found, err := t.Get([]byte(registryKey)); err != nil {
		return nil, err
	} else if found {
		return nil, errcode.New(errcode.Conflict, "the federation already exists")
	}
	if founding.FederationId == "" || len(founding.Sites) != 1 {
		return nil, errcode.New(errcode.Invalid, "a new federation needs an ID and one site, not %q and %d", founding.FederationId, len(founding.Sites))
	}
	if founding.IndexShardCount < 1 || founding.IndexShardCount > MaxShardCount {
		return nil, errcode.New(errcode.Invalid, "index shard count is %d, expected 1 to %d", founding.IndexShardCount, MaxShardCount)
	}
	if founding.RepairGracePeriodNs <= 0 {
		return nil, errcode.New(errcode.Invalid, "repair grace period is %d ns, expected a positive duration", founding.RepairGracePeriodNs)
	}
	if period := time.Duration(founding.RetentionPeriodNs); period < 0 || period > maxRetentionPeriod {
		return nil, errcode.New(errcode.Invalid, "retention period is %s, expected a positive duration of at most %s", period, maxRetentionPeriod)
	}
	if err := ValidateSite(founding.Sites[0]); err != nil {
		return nil, err
	}
	t.registry = &pb.SiteRegistry{
		FederationId: founding.FederationId, IndexShardCount: founding.IndexShardCount,
		RepairGracePeriodNs: founding.RepairGracePeriodNs, RetentionPeriodNs: cmp.Or(founding.RetentionPeriodNs, int64(DefaultRetentionPeriod)),
	}
	t.addSite(founding.Sites[0])
	return t.saveRegistry()
}

// GetAdmission returns the invitation of site, or nil if there is none.
func GetAdmission(reader kv.Reader, site string) (*pb.SiteAdmission, error) {
	admission := &pb.SiteAdmission{}
	if found, err := kv.GetMessage(reader, []byte(admissionPrefix+site), admission); !found {
		return nil, err
	}
	return admission, nil
}

// ListPendingAdmissions returns the invitations of sites that are not yet admitted.
func ListPendingAdmissions(reader kv.Reader) (admissions []*pb.SiteAdmission, _ error) {
	registry, err := GetRegistry(reader)
	if err != nil {
		return nil, err
	}
	err = kv.ScanPrefix(reader, []byte(admissionPrefix), func(_, value []byte) error {
		admission := &pb.SiteAdmission{}
		err := proto.Unmarshal(value, admission)
		if err == nil && !admission.Admitted {
			admission.RequiredApprovalCount = uint32(GetRequiredApprovalCount(registry))
			admissions = append(admissions, admission)
		}
		return err
	})
	return admissions, err
}

func (t *transaction) requireActorIsMember() error {
	if !isMember(FindSite(t.registry, t.actorSite)) {
		return errcode.New(errcode.Denied, "site %s is lost, so its administrators cannot decide for the federation", t.actorSite)
	}
	return requireNotExpelled(FindSite(t.registry, t.actorSite))
}

// requireNotExpelled also refuses a site whose expulsion is approved and has yet to take effect.
func requireNotExpelled(site *pb.Site) error {
	if site.ExpulsionIndex != 0 {
		return errcode.New(errcode.Denied, "the expulsion of site %s is approved, and is permanent", site.Name)
	}
	return nil
}

// inviteSite replaces any earlier invitation of the site, with its request and approvals.
func (t *transaction) inviteSite(request *pb.InviteSiteRequest) (*pb.SiteAdmission, error) {
	if err := t.requireActorIsMember(); err != nil {
		return nil, err
	}
	if err := principal.ValidateName("site", request.Site); err != nil {
		return nil, err
	}
	token, err := t.newTokenRecord(request.TokenPublicKey, request.LifetimeNs)
	if err != nil {
		return nil, err
	}
	admission, err := GetAdmission(t, request.Site)
	if err != nil {
		return nil, err
	}
	if !bytes.Equal(admission.GetToken().GetPublicKey(), token.PublicKey) {
		if FindSite(t.registry, request.Site) != nil {
			return nil, errcode.New(errcode.Conflict, "site %s already exists; the name of a site is never reused", request.Site)
		}
		admission = &pb.SiteAdmission{Site: request.Site, Token: token, Approvals: []string{t.actorSite}}
	}
	return t.saveAdmission(admission)
}

func (t *transaction) joinSite(request *pb.JoinSiteRequest) (*pb.SiteAdmission, error) {
	candidate := request.GetCandidate()
	if err := ValidateSite(candidate); err != nil {
		return nil, err
	}
	admission, err := GetAdmission(t, candidate.Name)
	if err != nil {
		return nil, err
	}
	if err := t.useToken(admission.GetToken(), principal.EncodeJoinProof(t.registry.FederationId, candidate), request.TokenSignature); err != nil {
		return nil, err
	}
	if err := t.requireActiveVersion(candidate.Name, t.declaredVersion); err != nil {
		return nil, err
	}
	admission.DeclaredVersion = t.declaredVersion
	if admission.Candidate == nil {
		// The ID commits to the request, so approvers who are told it approve exactly that request.
		admission.RequestId = fmt.Sprintf("%s-%x", candidate.Name, admission.Token.RedeemedDigest[:10])
		admission.Candidate = candidate
	}
	return t.saveAdmission(admission)
}

func (t *transaction) approveSite(request *pb.ApproveSiteRequest) (*pb.SiteAdmission, error) {
	if err := t.requireActorIsMember(); err != nil {
		return nil, err
	}
	if change, isChange := ParseChange(request.RequestId); isChange && t.entry.Version >= version.V2 {
		return t.approveChange(change)
	}
	admission, err := GetAdmission(t, request.RequestId[:max(0, strings.LastIndex(request.RequestId, "-"))])
	if err != nil {
		return nil, err
	}
	if admission.GetCandidate() == nil || admission.RequestId != request.RequestId {
		return nil, errcode.New(errcode.NotFound, "no request to join has ID %.100q; see 'fedstore site requests'", request.RequestId)
	}
	if !admission.Admitted && !slices.Contains(admission.Approvals, t.actorSite) {
		admission.Approvals = append(admission.Approvals, t.actorSite)
	}
	return t.saveAdmission(admission)
}

// saveAdmission admits the candidate if enough sites that are not lost have approved it.
func (t *transaction) saveAdmission(admission *pb.SiteAdmission) (*pb.SiteAdmission, error) {
	requiredCount := GetRequiredApprovalCount(t.registry)
	if !admission.Admitted && admission.Candidate != nil && hasEnoughApprovals(t.registry, admission.Approvals) {
		if version.Decode(admission.DeclaredVersion) < t.entry.Version {
			return nil, errcode.New(errcode.Conflict, "site %s asked to join before federation version %d was active; "+
				"it must upgrade if it has not, and join with a new invitation", admission.Site, t.entry.Version)
		}
		if len(t.registry.Sites) >= maxSiteCount {
			return nil, errcode.New(errcode.Conflict, "the federation has reached its limit of %d sites", maxSiteCount)
		}
		admission.Admitted = true
		t.addSite(admission.Candidate)
		if err := t.restoreRevocations(FindSite(t.registry, admission.Candidate.Name)); err != nil {
			return nil, err
		}
		if _, err := t.saveRegistry(); err != nil {
			return nil, err
		}
	}
	err := kv.SetMessage(t, []byte(admissionPrefix+admission.Site), admission)
	admission.RequiredApprovalCount = uint32(requiredCount)
	return admission, err
}
