// Package manifests serves the manifests of stripes to nodes and administrators, and copies them to their stores.
package manifests

import (
	"log/slog"

	"github.com/fedstore/fedstore/internal/network/transport"
	"github.com/fedstore/fedstore/internal/server/core/durabilityservice/callers"
	"github.com/fedstore/fedstore/internal/server/core/durabilityservice/local"

	"github.com/fedstore/fedstore/internal/server/node"
)

// Service implements the calls of pb.DurabilityServer and pb.RepairServer that read manifests.
type Service struct {
	replica *local.Replica
	callers *callers.Authorizer
	logger  *slog.Logger
	dialer  *transport.Dialer
}

// NewService returns the Service of a core.
func NewService(
	runtime *node.Runtime, replica *local.Replica, authorizer *callers.Authorizer,
) *Service {
	return &Service{
		replica: replica, callers: authorizer, logger: runtime.Logger, dialer: runtime.Dialer,
	}
}
