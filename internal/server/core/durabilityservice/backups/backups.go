// Package backups asks the cores of all sites for metadata backups that include an entry of the durability group.
package backups

import (
	"context"

	"github.com/fedstore/fedstore/internal/network/identity"
	"github.com/fedstore/fedstore/internal/network/transport"
	"github.com/fedstore/fedstore/internal/server/node"
)

// RequestFunc is backup.Schedule.RequestPosition of this core.
type RequestFunc func(ctx context.Context, minLogIndex uint64) uint64

// Requester calls the backup schedules of all sites.
type Requester struct {
	site          string
	trust         *identity.Trust
	dialer        *transport.Dialer
	requestBackup RequestFunc
}

// NewRequester returns the Requester of a core.
func NewRequester(runtime *node.Runtime, requestBackup RequestFunc) *Requester {
	return &Requester{site: runtime.Principal.Site, trust: runtime.Trust, dialer: runtime.Dialer, requestBackup: requestBackup}
}
