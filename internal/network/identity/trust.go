package identity

import (
	"cmp"
	"context"
	"crypto/x509"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/base/statedir"
	"github.com/fedstore/fedstore/internal/base/version"
)

const (
	registryFile = statedir.PublicName
	// unknownSiteTimeout is how long WaitForSite waits. A registry change reaches every node in a
	// few round trips.
	unknownSiteTimeout = 2 * time.Second
)

// Trust holds the newest known registry and verifies certificates against it. It is safe for
// concurrent use, and reads take no lock.
type Trust struct {
	// Clock decides whether a certificate is valid now.
	Clock Clock
	// ignoresTime makes Verify accept a certificate outside its validity period.
	ignoresTime bool

	state    *statedir.Store // nil keeps the registry in memory only
	snapshot atomic.Pointer[trustSnapshot]
	// observedIndex is from ObserveLogIndex, and hasAbandonedHistory from AbandonHistory.
	observedIndex       atomic.Uint64
	hasAbandonedHistory atomic.Bool
	// abandonedIndex is the content of abandonedIndexFile.
	abandonedIndex atomic.Uint64
	// replicaIndex is from SetReplicaIndex.
	replicaIndex atomic.Uint64

	updateMutex sync.Mutex // serializes replacements of snapshot
	saveMutex   sync.Mutex // serializes writes to state
}

// trustSnapshot is immutable.
type trustSnapshot struct {
	registry *pb.SiteRegistry
	sites    map[string]*pb.Site
	replaced chan struct{}
}

func newTrustSnapshot(registry *pb.SiteRegistry) *trustSnapshot {
	snapshot := &trustSnapshot{registry: registry, sites: make(map[string]*pb.Site), replaced: make(chan struct{})}
	for _, site := range registry.GetSites() {
		snapshot.sites[site.GetName()] = site
	}
	return snapshot
}

// NewTrust returns a Trust that starts from registry and is not cached on disk.
func NewTrust(registry *pb.SiteRegistry) *Trust {
	trust := &Trust{}
	trust.snapshot.Store(newTrustSnapshot(registry))
	return trust
}

// NewTrustIgnoringTime is NewTrust for a node that asks for the time, and so cannot check validity periods.
func NewTrustIgnoringTime(registry *pb.SiteRegistry) *Trust {
	trust := NewTrust(registry)
	trust.ignoresTime = true
	return trust
}

// LoadTrust starts from the registry cached in state, and caches updates there.
func LoadTrust(state *statedir.Store) (*Trust, error) {
	data, err := state.Read(registryFile)
	if err != nil {
		return nil, err
	}
	registry := &pb.SiteRegistry{}
	if err := proto.Unmarshal(data, registry); err != nil {
		return nil, fmt.Errorf("decode the cached site registry: %w", err)
	}
	trust := NewTrust(registry)
	trust.state = state
	trust.loadAbandonedIndex()
	return trust, nil
}

// SaveRegistry writes the cache that LoadTrust reads.
func SaveRegistry(state *statedir.Store, registry *pb.SiteRegistry) error {
	data, err := proto.Marshal(registry)
	if err != nil {
		return fmt.Errorf("encode the site registry: %w", err)
	}
	return state.Write(registryFile, data)
}

// GetRegistry returns the current registry, which the caller must not modify.
func (t *Trust) GetRegistry() *pb.SiteRegistry { return t.snapshot.Load().registry }

// GetSite returns the site with name, or nil.
func (t *Trust) GetSite(name string) *pb.Site { return t.snapshot.Load().sites[name] }

// GetChangeSignal returns a channel that the next update closes. Call it before GetRegistry, so
// that no update is missed.
func (t *Trust) GetChangeSignal() <-chan struct{} { return t.snapshot.Load().replaced }

// Update installs registry if it is a newer version for the same federation, and then caches it.
// The caller must not modify registry afterwards. A cache that cannot be written only delays the
// next start, which fetches the registry again, so that is not an error.
func (t *Trust) Update(registry *pb.SiteRegistry) {
	t.updateMutex.Lock()
	current := t.snapshot.Load()
	// The registry that an agent cached before its upgrade can differ in the federation version alone.
	order := cmp.Or(cmp.Compare(registry.GetVersion(), current.registry.GetVersion()),
		cmp.Compare(registry.GetFederationVersion(), current.registry.GetFederationVersion()))
	isNewer := order > 0 && registry.GetFederationId() == current.registry.GetFederationId() && !t.isRefused(registry)
	if isNewer {
		t.snapshot.Store(newTrustSnapshot(registry))
		close(current.replaced)
	}
	t.updateMutex.Unlock()
	if isNewer && t.state != nil {
		t.saveMutex.Lock()
		defer t.saveMutex.Unlock()
		_ = SaveRegistry(t.state, t.GetRegistry())
	}
}

// WaitForSite returns the site with name. If it is unknown, it may just have been admitted, so
// WaitForSite waits briefly for an update and then returns errcode.Unavailable.
func (t *Trust) WaitForSite(ctx context.Context, name string) (*pb.Site, error) {
	if site := t.GetSite(name); site != nil {
		return site, nil
	}
	ctx, cancel := context.WithTimeout(ctx, unknownSiteTimeout)
	defer cancel()
	for {
		snapshot := t.snapshot.Load()
		if site := snapshot.sites[name]; site != nil {
			return site, nil
		}
		select {
		case <-snapshot.replaced:
		case <-ctx.Done():
			return nil, errcode.New(errcode.Unavailable, "site %q is not in site registry version %d; it may still be waiting for approval", name, snapshot.registry.GetVersion())
		}
	}
}

// Verify returns nil if certificate is valid now, was issued by the authority of its own site and
// is not known to be revoked.
func (t *Trust) Verify(ctx context.Context, certificate *Certificate) error {
	site, err := t.WaitForSite(ctx, certificate.Principal.Site)
	if err != nil {
		return err
	}
	authority, err := x509.ParseCertificate(site.GetCaCertificate())
	if err != nil {
		return fmt.Errorf("parse the authority certificate of site %q: %w", site.GetName(), err)
	}
	if err := certificate.VerifyIssuer(authority); err != nil {
		return err
	}
	if err := certificate.VerifyTime(t.Clock.GetTime()); err != nil && !t.ignoresTime {
		// Without the voters' time, which version 1 does not supply, the fault may be this machine's.
		if t.Clock.reference.Load() == nil && version.Decode(t.GetRegistry().GetFederationVersion()) >= version.V2 {
			return errcode.New(errcode.Unavailable, "%s, by a clock that the voters have not confirmed", err.Error())
		}
		return err
	}
	return principal.VerifyNotRevoked(site, certificate.Principal)
}

// VerifyNotLost returns errcode.Unavailable for the core, store or gateway of a lost site. Its
// users, administrators and agents keep their identities.
func (t *Trust) VerifyNotLost(principal principal.Principal) error {
	if principal.Role.IsSiteNode() && t.GetSite(principal.Site).GetState() == pb.SiteState_SITE_STATE_LOST {
		return errcode.New(errcode.Unavailable, "%s is refused because its site is lost", principal)
	}
	return nil
}
