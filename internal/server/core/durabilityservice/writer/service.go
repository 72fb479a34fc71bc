// Package writer serves an agent that saves files: it resolves regions, plans the reuse of blobs, and reserves and
// commits stripes.
package writer

import (
	"sync/atomic"

	"github.com/fedstore/fedstore/internal/network/identity"
	"github.com/fedstore/fedstore/internal/server/core/durabilityservice/callers"
	"github.com/fedstore/fedstore/internal/server/core/durabilityservice/health"
	"github.com/fedstore/fedstore/internal/server/core/durabilityservice/local"
	"github.com/fedstore/fedstore/internal/server/core/durabilityservice/manifests"
	"github.com/fedstore/fedstore/internal/server/node"
)

// Service implements pb.BlobsServer, pb.RegionsServer, and an agent's calls of pb.DurabilityServer.
type Service struct {
	site      string
	replica   *local.Replica
	callers   *callers.Authorizer
	health    *health.Monitor
	manifests *manifests.Service
	trust     *identity.Trust

	preconnects preconnectLimiter
	// reservingCount counts the running calls of ReserveStripes.
	reservingCount atomic.Int32
}

// NewService returns the Service of a core.
func NewService(
	runtime *node.Runtime, replica *local.Replica, authorizer *callers.Authorizer, monitor *health.Monitor,
	manifestService *manifests.Service,
) *Service {
	return &Service{
		site: runtime.Principal.Site, replica: replica, callers: authorizer, health: monitor,
		manifests: manifestService, trust: runtime.Trust,
	}
}
