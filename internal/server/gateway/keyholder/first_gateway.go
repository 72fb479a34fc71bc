package keyholder

import (
	"sync"
	"time"

	"github.com/fedstore/fedstore/internal/network/keyclient"
	"github.com/fedstore/fedstore/internal/server/node"
)

// aliasLifetime ends an alias that no longer leads to this gateway. Each core calls every keyclient.ProofInterval.
const aliasLifetime = 3 * keyclient.ProofInterval

// addressTracker decides whether this gateway is the one that readers ask. A site's other gateways hold no share.
// The directory may list an alias of advertise_address, such as a DNS name or a forwarded port, so the requests
// for proofs name the address through which they arrived. It is safe for concurrent use.
type addressTracker struct {
	runtime *node.Runtime
	// aliasFound has capacity 1, and gets a value when a request makes isFirstGateway true.
	aliasFound chan struct{}

	mutex sync.Mutex
	// alias was the site's first gateway address when a request arrived through it, at aliasSeenAt.
	alias       string
	aliasSeenAt time.Time
}

func (a *addressTracker) getFirstAddress() string {
	if addresses := a.runtime.Trust.GetSite(a.runtime.Principal.Site).GetGatewayAddresses(); len(addresses) > 0 {
		return addresses[0]
	}
	return a.runtime.Config.AdvertiseAddress
}

func (a *addressTracker) isFirstGateway() bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	first := a.getFirstAddress()
	return first == a.runtime.Config.AdvertiseAddress || first == a.alias && time.Since(a.aliasSeenAt) < aliasLifetime
}

func (a *addressTracker) recordDialledAddress(address string) {
	if address != a.getFirstAddress() {
		return
	}
	wasFirst := a.isFirstGateway()
	a.mutex.Lock()
	a.alias, a.aliasSeenAt = address, time.Now()
	a.mutex.Unlock()
	if !wasFirst {
		select {
		case a.aliasFound <- struct{}{}:
		default:
		}
	}
}
