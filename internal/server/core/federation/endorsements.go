package federation

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/base/timing"
	"github.com/fedstore/fedstore/internal/network/transport"
	"github.com/fedstore/fedstore/internal/server/node"
	"github.com/fedstore/fedstore/internal/state/access/membership"
)

// Every site that an absent site knows may be gone, or have another authority, when it returns. So during an absence
// the cores collect each other's endorsements, with which the later sites can authenticate themselves to it.
const (
	endorsementsFile    = "endorsements"
	endorsementInterval = 2 * time.Second
	// maxEndorsementCount bounds the signatures that an unauthenticated caller has verified.
	maxEndorsementCount = 1024
)

// endorsementService implements pb.EndorsementsServer.
type endorsementService struct {
	pb.UnimplementedEndorsementsServer
	runtime        *node.Runtime
	isReplicaStale func() bool

	saveMutex sync.Mutex // orders the writes of endorsementsFile
	mutex     sync.Mutex
	// newestByAuthority is keyed by the issuer's certificate. It keeps sites that have left, and replaced authorities.
	newestByAuthority map[string]endorsement
}

func registerEndorsementService(runtime *node.Runtime, isReplicaStale func() bool) *endorsementService {
	s := &endorsementService{runtime: runtime, isReplicaStale: isReplicaStale, newestByAuthority: map[string]endorsement{}}
	stored := &pb.EndorsementList{}
	// The other cores have what an unreadable file had.
	if encoded, err := runtime.State.Read(endorsementsFile); err == nil && proto.Unmarshal(encoded, stored) == nil {
		s.addEndorsements(stored.Endorsements)
	}
	pb.RegisterEndorsementsServer(runtime.Server, s)
	runtime.Server.SetPublic(pb.Endorsements_OfferDirectory_FullMethodName)
	return s
}

func (s *endorsementService) addEndorsements(messages []*pb.Endorsement) (hasChanged bool) {
	registry := s.runtime.Trust.GetRegistry()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, added := range parseEndorsements(messages, registry) {
		site := &pb.Site{Name: added.signer.Principal.Site, CaCertificate: added.message.CaCertificate}
		// A peer can name any number of authorities that the registry lacks.
		isAllowed := hasAuthority(registry, site.CaCertificate) || len(s.newestByAuthority) < maxEndorsementCount/2
		isNewer := added.authorities.Version > s.getAuthorities(site, registry).GetVersion()
		if isAllowed && isNewer && isCoreOfAny(added.signer, []*pb.Site{site}) {
			s.newestByAuthority[string(site.CaCertificate)], hasChanged = added, true
		}
	}
	return hasChanged
}

func hasAuthority(registry *pb.SiteRegistry, certificate []byte) bool {
	return slices.ContainsFunc(registry.GetSites(), func(site *pb.Site) bool { return bytes.Equal(site.CaCertificate, certificate) })
}

// getAuthorities returns what site has last endorsed in the history of registry, or nil. It requires s.mutex.
func (s *endorsementService) getAuthorities(site *pb.Site, registry *pb.SiteRegistry) *pb.SiteRegistry {
	authorities := s.newestByAuthority[string(site.CaCertificate)].authorities
	if !raftgroup.IsSameHistory(authorities.GetVersion(), registry.GetVersion()) {
		return nil
	}
	return authorities
}

func (s *endorsementService) listMessages() (messages []*pb.Endorsement) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, newest := range s.newestByAuthority {
		messages = append(messages, newest.message)
	}
	return messages
}

func (s *endorsementService) hasEndorsement(site *pb.Site, authorities *pb.SiteRegistry) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	newest := s.getAuthorities(site, authorities)
	return newest.GetVersion() >= authorities.Version ||
		slices.EqualFunc(newest.GetSites(), authorities.Sites, func(a, b *pb.Site) bool { return proto.Equal(a, b) })
}

func (s *endorsementService) ListEndorsements(ctx context.Context, _ *pb.Empty) (*pb.EndorsementList, error) {
	if _, err := transport.RequirePeer(ctx, principal.RoleCore); err != nil {
		return nil, err
	}
	own, err := signEndorsement(s.runtime.Credentials, s.runtime.Trust.GetRegistry())
	return &pb.EndorsementList{Endorsements: append(s.listMessages(), own)}, err
}

func (s *endorsementService) OfferDirectory(ctx context.Context, offer *pb.RegistryOffer) (*pb.Empty, error) {
	caller, err := transport.GetUnverifiedCertificate(ctx)
	// followPeers decides what to take from a site that this core knows.
	if err != nil || !s.isReplicaStale() || isCoreOfAny(caller, s.runtime.Trust.GetRegistry().GetSites()) {
		return &pb.Empty{}, err
	}
	if len(offer.Endorsements) > maxEndorsementCount || !isEndorsedCore(caller, s.runtime.Trust.GetRegistry(), offer.Endorsements) {
		return nil, errcode.New(errcode.Denied, "%s is not a core that a trusted site has endorsed", caller.Principal)
	}
	if err := caller.VerifyTime(s.runtime.Trust.Clock.GetTime()); err != nil {
		return nil, err
	}
	s.runtime.Trust.Update(offer.Registry)
	return &pb.Empty{}, nil
}

func (s *endorsementService) runPasses(ctx context.Context) {
	for range timing.Repeat(ctx, endorsementInterval, timing.FixedDelay) {
		s.runPass(ctx)
	}
}

func (s *endorsementService) runPass(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, siteProbeTimeout)
	defer cancel()
	registry := s.runtime.Trust.GetRegistry()
	if s.isReplicaStale() || !slices.ContainsFunc(registry.Sites, isAbsent) {
		return
	}
	var calls sync.WaitGroup
	defer calls.Wait()
	authorities := extractAuthorities(registry)
	hasReplacedAuthority := slices.ContainsFunc(s.listMessages(), func(message *pb.Endorsement) bool {
		return !hasAuthority(registry, message.CaCertificate)
	})
	hasEarlierMember := false // A site knows those that precede it in the registry.
	for _, site := range registry.Sites {
		switch {
		case site.Name == s.runtime.Principal.Site:
		case isAbsent(site) && (!hasEarlierMember || hasReplacedAuthority):
			calls.Go(func() { s.offerRegistry(ctx, site, registry) })
		case isPresent(site) && !s.hasEndorsement(site, authorities):
			calls.Go(func() { s.collectEndorsements(ctx, site) })
		}
		hasEarlierMember = hasEarlierMember || isPresent(site)
	}
}

func isPresent(site *pb.Site) bool {
	return site.State == pb.SiteState_SITE_STATE_UP || site.State == pb.SiteState_SITE_STATE_DRAINING
}

// isAbsent reports whether site may return without a new admission.
func isAbsent(site *pb.Site) bool {
	return !isPresent(site) && !membership.HasLeft(site) && site.ExpulsionIndex == 0
}

// collectEndorsements leaves a failed call to the next pass.
func (s *endorsementService) collectEndorsements(ctx context.Context, site *pb.Site) {
	connection, err := s.runtime.Dialer.GetConnection(transport.GetCoreTarget(site), "")
	if err != nil {
		return
	}
	list, _ := pb.NewEndorsementsClient(connection).ListEndorsements(ctx, &pb.Empty{})
	s.saveMutex.Lock()
	defer s.saveMutex.Unlock()
	if !s.addEndorsements(list.GetEndorsements()) {
		return
	}
	encoded, err := proto.Marshal(&pb.EndorsementList{Endorsements: s.listMessages()})
	if err == nil {
		err = s.runtime.State.Write(endorsementsFile, encoded)
	}
	if err != nil {
		s.runtime.Logger.Warn("cannot store the endorsements for an absent site", "error", err)
	}
}

// offerRegistry uses a dialer of its own, since a cached connection would keep dialing a site that is gone.
func (s *endorsementService) offerRegistry(ctx context.Context, site *pb.Site, registry *pb.SiteRegistry) {
	dialer := s.runtime.Dialer.Clone()
	defer dialer.Close()
	if connection, err := dialer.GetConnection(transport.GetCoreTarget(site), ""); err == nil {
		offer := &pb.RegistryOffer{Registry: registry, Endorsements: s.listMessages()}
		_, _ = pb.NewEndorsementsClient(connection).OfferDirectory(ctx, offer) // The next pass repeats it.
	}
}
