package federation

import (
	"cmp"
	"crypto/ed25519"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/network/identity"
	"github.com/fedstore/fedstore/internal/state/access/membership"
)

const endorsementContext = "fedstore endorsement v1 "

// endorsement is a pb.Endorsement that the key of signer has signed. The issuer of signer is unchecked.
type endorsement struct {
	message     *pb.Endorsement
	signer      *identity.Certificate
	authorities *pb.SiteRegistry
}

// extractAuthorities keeps the sites from whose cores a core with registry would take a newer one.
func extractAuthorities(registry *pb.SiteRegistry) *pb.SiteRegistry {
	authorities := &pb.SiteRegistry{FederationId: registry.GetFederationId(), Version: registry.GetVersion()}
	for _, site := range registry.GetSites() {
		if site.State != pb.SiteState_SITE_STATE_LOST && site.ExpulsionIndex == 0 {
			authorities.Sites = append(authorities.Sites, &pb.Site{Name: site.Name, CaCertificate: site.CaCertificate})
		}
	}
	return authorities
}

func signEndorsement(credentials *identity.Credentials, registry *pb.SiteRegistry) (*pb.Endorsement, error) {
	encoded, err := proto.Marshal(extractAuthorities(registry))
	return &pb.Endorsement{
		Authorities: encoded, CoreCertificate: credentials.GetCertificate().Raw,
		Signature:     credentials.Sign(append([]byte(endorsementContext), encoded...)),
		CaCertificate: membership.FindSite(registry, credentials.GetCertificate().Principal.Site).GetCaCertificate(),
	}, err
}

// parseEndorsements returns the intact messages of the federation and the history of known, oldest first. The versions
// of an undone restore would exceed those of every later expulsion.
func parseEndorsements(messages []*pb.Endorsement, known *pb.SiteRegistry) (endorsements []endorsement) {
	for _, message := range messages {
		authorities := &pb.SiteRegistry{}
		signer, err := identity.ParseCertificate(message.CoreCertificate)
		if cmp.Or(err, proto.Unmarshal(message.Authorities, authorities)) == nil &&
			authorities.FederationId == known.GetFederationId() && raftgroup.IsSameHistory(authorities.Version, known.GetVersion()) &&
			ed25519.Verify(signer.Key, append([]byte(endorsementContext), message.Authorities...), message.Signature) {
			endorsements = append(endorsements, endorsement{message, signer, authorities})
		}
	}
	slices.SortFunc(endorsements, func(a, b endorsement) int { return cmp.Compare(a.authorities.Version, b.authorities.Version) })
	return endorsements
}

// isCoreOfAny ignores the validity period, which an absence can outlast.
func isCoreOfAny(certificate *identity.Certificate, sites []*pb.Site) bool {
	return certificate.Principal.Role == principal.RoleCore && slices.ContainsFunc(sites, func(site *pb.Site) bool {
		if site.Name != certificate.Principal.Site {
			return false
		}
		authority, err := identity.ParseAuthorityCertificate(site.Name, site.CaCertificate)
		return err == nil && certificate.VerifyIssuer(authority) == nil
	})
}

// isEndorsedCore reports whether messages lead from the sites that known trusts to the core with certificate. An
// endorsement that is no newer than known does not count, since it may list an authority that has since been rejected.
func isEndorsedCore(certificate *identity.Certificate, known *pb.SiteRegistry, messages []*pb.Endorsement) bool {
	trustedSites := extractAuthorities(known).Sites
	for _, link := range parseEndorsements(messages, known) {
		if link.authorities.Version > known.GetVersion() && isCoreOfAny(link.signer, trustedSites) {
			trustedSites = append(trustedSites, link.authorities.Sites...)
		}
	}
	return isCoreOfAny(certificate, trustedSites)
}
