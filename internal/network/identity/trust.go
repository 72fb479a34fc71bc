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
	directoryFile = statedir.PublicName
	// unknownSiteTimeout is how long WaitForSite waits. A directory change reaches every node in a
	// few round trips.
	unknownSiteTimeout = 2 * time.Second
)

// Trust holds the newest known directory and verifies certificates against it. It is safe for
// concurrent use, and reads take no lock.
type Trust struct {
	// Clock decides whether a certificate is valid now.
	Clock Clock
	// ignoresTime makes Verify accept a certificate outside its validity period.
	ignoresTime bool

	state    *statedir.Store // nil keeps the directory in memory only
	snapshot atomic.Pointer[trustSnapshot]
	// observedIndex is from ObserveLogIndex, and hasAbandonedHistory from AbandonHistory.
	observedIndex       atomic.Uint64
	hasAbandonedHistory atomic.Bool
	// abandonedIndex is the content of abandonedIndexFile.
	abandonedIndex atomic.Uint64

	updateMutex sync.Mutex // serializes replacements of snapshot
	saveMutex   sync.Mutex // serializes writes to state
}

// trustSnapshot is immutable.
type trustSnapshot struct {
	directory *pb.Directory
	sites     map[string]*pb.Site
	replaced  chan struct{}
}

func newTrustSnapshot(directory *pb.Directory) *trustSnapshot {
	snapshot := &trustSnapshot{directory: directory, sites: make(map[string]*pb.Site), replaced: make(chan struct{})}
	for _, site := range directory.GetSites() {
		snapshot.sites[site.GetName()] = site
	}
	return snapshot
}

// NewTrust returns a Trust that starts from directory and is not cached on disk.
func NewTrust(directory *pb.Directory) *Trust {
	trust := &Trust{}
	trust.snapshot.Store(newTrustSnapshot(directory))
	return trust
}

// NewTrustIgnoringTime is NewTrust for a node that asks for the time, and so cannot check validity periods.
func NewTrustIgnoringTime(directory *pb.Directory) *Trust {
	trust := NewTrust(directory)
	trust.ignoresTime = true
	return trust
}

// LoadTrust starts from the directory cached in state, and caches updates there.
func LoadTrust(state *statedir.Store) (*Trust, error) {
	data, err := state.Read(directoryFile)
	if err != nil {
		return nil, err
	}
	directory := &pb.Directory{}
	if err := proto.Unmarshal(data, directory); err != nil {
		return nil, fmt.Errorf("decode the cached directory: %w", err)
	}
	trust := NewTrust(directory)
	trust.state = state
	trust.loadAbandonedIndex()
	return trust, nil
}

// SaveDirectory writes the cache that LoadTrust reads.
func SaveDirectory(state *statedir.Store, directory *pb.Directory) error {
	data, err := proto.Marshal(directory)
	if err != nil {
		return fmt.Errorf("encode the directory: %w", err)
	}
	return state.Write(directoryFile, data)
}

// GetDirectory returns the current directory, which the caller must not modify.
func (t *Trust) GetDirectory() *pb.Directory { return t.snapshot.Load().directory }

// GetSite returns the site with name, or nil.
func (t *Trust) GetSite(name string) *pb.Site { return t.snapshot.Load().sites[name] }

// GetChangeSignal returns a channel that the next update closes. Call it before GetDirectory, so
// that no update is missed.
func (t *Trust) GetChangeSignal() <-chan struct{} { return t.snapshot.Load().replaced }

// Update installs directory if it is a newer version for the same federation, and then caches it.
// The caller must not modify directory afterwards. A cache that cannot be written only delays the
// next start, which fetches the directory again, so that is not an error.
func (t *Trust) Update(directory *pb.Directory) {
	t.updateMutex.Lock()
	current := t.snapshot.Load()
	// The directory that an agent cached before its upgrade can differ in the federation version alone.
	order := cmp.Or(cmp.Compare(directory.GetVersion(), current.directory.GetVersion()),
		cmp.Compare(directory.GetFederationVersion(), current.directory.GetFederationVersion()))
	isNewer := order > 0 && directory.GetFederationId() == current.directory.GetFederationId()
	if isNewer {
		t.snapshot.Store(newTrustSnapshot(directory))
		close(current.replaced)
	}
	t.updateMutex.Unlock()
	if isNewer && t.state != nil {
		t.saveMutex.Lock()
		defer t.saveMutex.Unlock()
		_ = SaveDirectory(t.state, t.GetDirectory())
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
			return nil, errcode.New(errcode.Unavailable, "site %q is not in directory version %d; it may still be waiting for approval", name, snapshot.directory.GetVersion())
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
		if t.Clock.reference.Load() == nil && version.Decode(t.GetDirectory().GetFederationVersion()) >= version.V2 {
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
