package guest

import (
	"context"
	"crypto/sha256"
	"errors"
	"net/netip"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/fedstore/fedstore/internal/base/cache"
)

// Each request costs a linearizable read, and one that reads a file also a synced audit record.
const (
	guestRate, guestBurst = 50, 200
	// These limit, for each source, the requests whose secret the gateway has not seen succeed. A source that exceeds
	// them delays no guest that is known.
	sourceRate, sourceBurst = 2, 30
	// maxDelay is how long a request waits for its turn. So a sequential client, such as wget, is slowed and never refused.
	maxDelay = 2 * time.Second
	// maxLimiterCount bounds each table, at a few MiB.
	maxLimiterCount = 1 << 14
)

var errRateLimited = errors.New("the request exceeds its rate limit")

type secretHash = [sha256.Size]byte

// rateLimits is safe for concurrent use.
type rateLimits struct {
	mutex   sync.Mutex
	guests  *cache.Cache[secretHash, *rate.Limiter]
	sources *cache.Cache[netip.Prefix, *rate.Limiter]
}

func newRateLimits() *rateLimits {
	return &rateLimits{
		guests: cache.New[secretHash, *rate.Limiter](maxLimiterCount), sources: cache.New[netip.Prefix, *rate.Limiter](maxLimiterCount),
	}
}

// getSource returns an IPv4 address, or the IPv6 network that one host can use whole.
func getSource(remoteAddress string) netip.Prefix {
	parsed, _ := netip.ParseAddrPort(remoteAddress) // All other addresses are one source.
	address := parsed.Addr().Unmap()
	source, _ := address.Prefix(min(address.BitLen(), 64))
	return source
}

// waitForTurn returns errRateLimited instead of waiting for longer than maxDelay.
func (l *rateLimits) waitForTurn(ctx context.Context, hash secretHash, source netip.Prefix) error {
	ctx, cancel := context.WithTimeout(ctx, maxDelay)
	defer cancel()
	if l.getLimiter(hash, source).Wait(ctx) != nil {
		return errRateLimited
	}
	return nil
}

func (l *rateLimits) getLimiter(hash secretHash, source netip.Prefix) *rate.Limiter {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	limiter, isCached := l.guests.Get(hash)
	if !isCached {
		limiter, isCached = l.sources.Get(source)
	}
	if !isCached {
		limiter = rate.NewLimiter(sourceRate, sourceBurst)
		l.sources.Set(source, limiter)
	}
	return limiter
}

// addGuest gives an authenticated guest its own limit.
func (l *rateLimits) addGuest(hash secretHash) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if _, isCached := l.guests.Get(hash); !isCached {
		l.guests.Set(hash, rate.NewLimiter(guestRate, guestBurst))
	}
}
