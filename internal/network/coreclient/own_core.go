package coreclient

import "github.com/fedstore/fedstore/internal/network/peerhealth"

// UsesOwnCore reports whether the next call goes to the core of the preferred site first.
func (c *Connection) UsesOwnCore() bool {
	endpoints := c.getEndpoints()
	return len(endpoints) > 0 && endpoints[0].target.Peer.Site == c.site && endpoints[0].getSeverity() == peerhealth.Healthy
}
