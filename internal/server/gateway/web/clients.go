// Package web holds what S3 and the console share: the gateway's certificate, the clients through
// which it acts for its site's users, and the delivery of a file over HTTP.
//
// The gateway has no access of its own. Every request runs through package client under a
// certificate of the user, so it is authorized, audited and verified like a command.
package web

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/fedstore/fedstore/client"
	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/network/identity"
	"github.com/fedstore/fedstore/internal/network/profile"
	"github.com/fedstore/fedstore/internal/state/access/sharing"
)

const (
	// A client takes requests for maxClientAge. Its certificate, which never leaves memory, outlasts
	// the longest download.
	maxClientAge        = 24 * time.Hour
	certificateLifetime = 8 * 24 * time.Hour
	// clientIdleTimeout closes the connections of an unused client.
	clientIdleTimeout = 2 * time.Minute
	// progressTimeout is below the read timeout of the AWS SDKs, so that they receive the error.
	progressTimeout = 30 * time.Second
	// A gateway serves for at most the sum of these two after its revocation. A connected core stays below maxCoreStaleness.
	maxRegistryAge   = 500 * time.Millisecond
	maxCoreStaleness = 1500 * time.Millisecond
	// registryTimeout spans an election, or the failover from a hung core.
	registryTimeout = 8 * time.Second
	// afterAllPaths makes a listing nearly empty.
	afterAllPaths = "\xff\xff"
)

// Clients holds one client for each active principal. It is safe for concurrent use.
type Clients struct {
	gateway principal.Principal
	// refreshTime is the start of the latest refresh by VerifyGateway.
	refreshTime    atomic.Pointer[time.Time]
	authority      *identity.Authority
	openProfile    func(*identity.Credentials) *profile.Profile
	reservedMemory *downloadMemory
	// readAheadMemory counts the further bytes of downloads' buffers.
	readAheadMemory *semaphore.Weighted

	mutex   sync.Mutex
	current map[principal.Principal]*Client
}

// Client acts as one user or administrator.
type Client struct {
	*client.Client
	Profile *profile.Profile

	pool         *Clients
	creationTime time.Time
	// reservedMemory is this client's share of pool.reservedMemory.
	reservedMemory *downloadMemory
	// pool.mutex guards useCount and releaseTime.
	useCount    int
	releaseTime time.Time
	idleTimer   *time.Timer
}

// NewClients returns a pool that certifies principals with authority.
func NewClients(
	gateway principal.Principal, authority *identity.Authority, openProfile func(*identity.Credentials) *profile.Profile,
) *Clients {
	return &Clients{
		gateway: gateway, authority: authority, openProfile: openProfile, current: map[principal.Principal]*Client{},
		reservedMemory: newDownloadMemory(maxReservedMemory), readAheadMemory: semaphore.NewWeighted(maxReadAheadMemory),
	}
}

// Acquire returns the client of principal, whom the caller has authenticated. It stays open until
// Release.
func (p *Clients) Acquire(principal principal.Principal) (*Client, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	c := p.current[principal]
	if c == nil || time.Since(c.creationTime) > maxClientAge {
		credentials, err := p.authority.IssueCredentials(principal, certificateLifetime)
		if err != nil {
			return nil, err
		}
		c = &Client{
			Profile: p.openProfile(credentials), pool: p, creationTime: time.Now(),
			reservedMemory: newDownloadMemory(maxUserReservedMemory),
		}
		c.Client = client.NewFromProfile(c.Profile, client.Options{
			Timeout: progressTimeout, ConfirmRefusals: true, ReadAheadMemory: p.readAheadMemory, IsInteractive: true,
		})
		c.idleTimer = time.AfterFunc(clientIdleTimeout, c.closeIfIdle)
		p.current[principal] = c
	}
	c.useCount++
	return c, nil
}

// Close closes the current clients.
func (p *Clients) Close() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, c := range p.current {
		c.idleTimer.Stop()
		_ = c.Profile.Close()
	}
	clear(p.current)
}

// VerifyNotRevoked returns errcode.Denied if the cached registry revokes the client's principal.
func (c *Client) VerifyNotRevoked() error {
	return c.Profile.Trust.VerifyNotRevoked(c.Profile.Principal)
}

// VerifyGateway returns errcode.Denied if the gateway itself is revoked. The cores cannot tell, because it calls
// them as the user. It asks for the registry as the user too, since they refuse a revoked gateway.
// It fails too if no core can tell, or, unless acceptsStaleCore is set, if none is in contact with a majority.
func (c *Client) VerifyGateway(ctx context.Context, acceptsStaleCore bool) error {
	var refreshErr error
	if last := c.pool.refreshTime.Load(); last == nil || time.Since(*last) > maxRegistryAge {
		refreshErr = c.refreshRegistry(ctx, acceptsStaleCore)
	}
	return cmp.Or(principal.VerifyNotRevoked(c.Profile.Trust.GetSite(c.pool.gateway.Site), c.pool.gateway), refreshErr)
}

func (c *Client) refreshRegistry(ctx context.Context, acceptsStaleCore bool) error {
	ctx, cancel := context.WithTimeout(ctx, registryTimeout)
	defer cancel()
	startTime, request := time.Now(), &pb.GetDirectoryRequest{MaxStalenessNs: int64(maxCoreStaleness)}
	if acceptsStaleCore {
		request.MaxStalenessNs = 0
	}
	registry, err := pb.NewMembershipClient(c.Profile.Core).GetDirectory(ctx, request)
	if errcode.IsRefusal(err) {
		return err
	} else if err != nil {
		return errcode.New(errcode.Unavailable, "the gateway cannot verify that it is not revoked: %v", err)
	}
	if c.Profile.Trust.Update(registry); !acceptsStaleCore {
		c.pool.refreshTime.Store(&startTime)
	}
	return nil
}

// Release ends the use that Acquire began.
func (c *Client) Release() {
	c.pool.mutex.Lock()
	defer c.pool.mutex.Unlock()
	if c.useCount--; c.useCount == 0 {
		c.releaseTime = time.Now()
		c.idleTimer.Reset(clientIdleTimeout)
	}
}

func (c *Client) closeIfIdle() {
	c.pool.mutex.Lock()
	isIdle := c.useCount == 0 && time.Since(c.releaseTime) >= clientIdleTimeout
	if isIdle && c.pool.current[c.Profile.Principal] == c {
		delete(c.pool.current, c.Profile.Principal)
	}
	c.pool.mutex.Unlock()
	if isIdle {
		_ = c.Profile.Close()
	}
}

// FindFile returns the regular file at target, as of a linearizable read that is not audited. It
// returns nil if target is absent or of another type, and client.KindDenied if the name is hidden.
func (c *Client) FindFile(ctx context.Context, target client.Target) (*client.Entry, error) {
	for entry, err := range c.List(ctx, target, client.ListOptions{Linearizable: true}) {
		if err != nil {
			return nil, c.CheckAbsence(ctx, target, err)
		}
		if entry.Path == target.Path && entry.Type == client.TypeFile {
			return &entry, nil
		}
		break
	}
	return nil, nil
}

// CheckAbsence returns nil if err, from a call on a path of the name and tag of target, only means that no such path exists.
func (c *Client) CheckAbsence(ctx context.Context, target client.Target, err error) error {
	if !isAbsence(err) {
		return err
	}
	// CheckName would miss that a grant has followed err.
	if sharing.IsHiddenNameError(err, c.GetUser(), target.Name) {
		return errcode.New(errcode.Denied, "%w", err)
	}
	return c.CheckName(ctx, target)
}

// CheckName returns client.KindDenied if the name or tag of target is absent or hidden, so that a revocation never looks
// like an empty listing.
func (c *Client) CheckName(ctx context.Context, target client.Target) error {
	for _, err := range c.List(ctx, client.Target{Name: target.Name, Tag: target.Tag}, client.ListOptions{Linearizable: true, StartAfter: afterAllPaths}) {
		if isAbsence(err) {
			return errcode.New(errcode.Denied, "%w", err)
		}
		return err
	}
	return nil
}

// isAbsence counts a name or path that is not valid as absent.
func isAbsence(err error) bool {
	kind := client.GetErrorKind(err)
	return kind == client.KindNotFound || kind == client.KindInvalid
}
