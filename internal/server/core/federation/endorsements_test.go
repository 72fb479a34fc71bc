package federation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/dev/transporttest"
	"github.com/fedstore/fedstore/internal/network/identity"
)

func newCorePrincipal(site string) principal.Principal {
	return principal.Principal{Site: site, Role: principal.RoleCore, Name: "core"}
}

// selectSites returns the federation's registry at version, with only siteNames.
func selectSites(federation *transporttest.Federation, version uint64, siteNames ...string) *pb.SiteRegistry {
	registry := proto.CloneOf(federation.Trust.GetRegistry())
	registry.Version = version
	registry.Sites = slices.DeleteFunc(registry.Sites, func(site *pb.Site) bool { return !slices.Contains(siteNames, site.Name) })
	return registry
}

func TestOnlyAChainFromATrustedCoreEndorsesACore(t *testing.T) {
	federation := transporttest.NewFederation(t, "known", "expelled", "middle", "last")
	impostors := transporttest.NewFederation(t, "known", "last")
	known := selectSites(federation, 10, "known", "expelled")
	known.Sites[1].State = lost
	signSites := func(issuer *transporttest.Federation, signer principal.Principal, version uint64, site string) *pb.Endorsement {
		message, err := signEndorsement(issuer.NewCredentials(signer), selectSites(federation, version, site))
		require.NoError(t, err)
		return message
	}
	knownCore, user := newCorePrincipal("known"), principal.Principal{Site: "known", Role: principal.RoleUser, Name: "ada"}
	first, second := signSites(federation, knownCore, 11, "middle"), signSites(federation, newCorePrincipal("middle"), 12, "last")
	tampered := proto.CloneOf(first)
	tampered.Authorities = second.Authorities
	caller, chain := federation.NewCredentials(newCorePrincipal("last")).GetCertificate(), []*pb.Endorsement{second, first}

	require.True(t, isEndorsedCore(caller, known, chain))
	require.False(t, isEndorsedCore(impostors.NewCredentials(caller.Principal).GetCertificate(), known, chain))
	require.False(t, isEndorsedCore(federation.NewCredentials(user).GetCertificate(), known, chain))
	for name, message := range map[string]*pb.Endorsement{
		"empty": {}, "first link only": first, "second link only": second, "tampered": tampered,
		"not newer than the site registry": signSites(federation, knownCore, 10, "last"),
		"by a lost site":                   signSites(federation, newCorePrincipal("expelled"), 11, "last"),
		"of another history":               signSites(federation, knownCore, 1<<40, "last"),
		"by a user":                        signSites(federation, user, 11, "last"),
		"by another authority":             signSites(impostors, knownCore, 11, "last"),
	} {
		require.False(t, isEndorsedCore(caller, known, []*pb.Endorsement{message}), name)
	}
	known.FederationId = "other"
	require.False(t, isEndorsedCore(caller, known, chain))
}

func TestAbsentSiteGetsTheRegistryFromASiteThatItDoesNotKnow(t *testing.T) {
	federation := transporttest.NewFederation(t, "founder", "absent", "later")
	servers := map[string]*transporttest.Server{}
	services := map[string]*endorsementService{}
	for _, site := range []string{"founder", "absent", "later"} {
		servers[site] = federation.NewServer(newCorePrincipal(site))
		if site == "absent" {
			servers[site].Runtime.Trust = identity.NewTrust(selectSites(federation, 1, "founder", "absent"))
		}
		services[site] = registerEndorsementService(servers[site].Runtime, func() bool { return site == "absent" })
		servers[site].Start()
	}
	federation.UpdateSite("absent", func(site *pb.Site) { site.State = lost })
	services["later"].offerRegistry(t.Context(), federation.GetSite("absent"), federation.Trust.GetRegistry())
	require.Nil(t, servers["absent"].Runtime.Trust.GetSite("later"), "no site has endorsed it")

	require.Eventually(t, func() bool {
		services["later"].runPass(t.Context())
		return len(services["later"].listMessages()) > 0
	}, time.Minute, 10*time.Millisecond)
	servers["founder"].Stop()
	federation.UpdateSite("founder", func(site *pb.Site) { site.State, site.Leaving, site.Retired = lost, true, true })
	restarted := federation.NewServer(newCorePrincipal("later")).Runtime
	restarted.State = servers["later"].Runtime.State
	service := registerEndorsementService(restarted, func() bool { return false })
	require.Eventually(t, func() bool {
		service.runPass(t.Context())
		return servers["absent"].Runtime.Trust.GetSite("later") != nil
	}, time.Minute, 10*time.Millisecond)
}

func TestAbsentSiteGetsTheRegistryAfterEveryAuthorityIsReplaced(t *testing.T) {
	federation := transporttest.NewFederation(t, "first", "second", "absent")
	otherAuthorities := transporttest.NewFederation(t, "first", "second")
	servers := map[string]*transporttest.Server{}
	services := map[string]*endorsementService{}
	for _, site := range []string{"first", "second", "absent"} {
		servers[site] = federation.NewServer(newCorePrincipal(site))
		if site == "absent" {
			known := selectSites(federation, 1, "first", "second", "absent")
			known.Sites[0].CaCertificate = otherAuthorities.GetSite("first").CaCertificate
			servers[site].Runtime.Trust = identity.NewTrust(known)
		}
		services[site] = registerEndorsementService(servers[site].Runtime, func() bool { return site == "absent" })
		servers[site].Start()
	}
	federation.UpdateSite("absent", func(site *pb.Site) { site.State = lost })
	require.Eventually(t, func() bool {
		services["first"].runPass(t.Context())
		return len(services["first"].listMessages()) > 0
	}, time.Minute, 10*time.Millisecond)
	genuine := services["first"].listMessages()[0]
	servers["second"].Stop()
	federation.UpdateSite("second", func(site *pb.Site) { site.CaCertificate = otherAuthorities.GetSite("second").CaCertificate })

	restarted := federation.NewServer(newCorePrincipal("first")).Runtime
	restarted.State = servers["first"].Runtime.State
	service := registerEndorsementService(restarted, func() bool { return false })
	successor, err := signEndorsement(otherAuthorities.NewCredentials(newCorePrincipal("second")), federation.Trust.GetRegistry())
	require.NoError(t, err)
	require.True(t, service.addEndorsements([]*pb.Endorsement{successor}))
	forged := proto.CloneOf(genuine)
	forged.Authorities, forged.CoreCertificate, forged.Signature = successor.Authorities, successor.CoreCertificate, successor.Signature
	require.False(t, service.addEndorsements([]*pb.Endorsement{forged}), "the replaced authority has not certified its signer")
	require.Len(t, service.listMessages(), 2)
	require.Eventually(t, func() bool {
		service.runPass(t.Context())
		return servers["absent"].Runtime.Trust.GetRegistry().Version == federation.Trust.GetRegistry().Version
	}, time.Minute, 10*time.Millisecond)
}
