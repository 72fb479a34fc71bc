// Package snapshots stages the differences between a collection's index and its last snapshot, and commits the stage.
package snapshots

import (
	"github.com/fedstore/fedstore/internal/server/core/durabilityservice/callers"
	"github.com/fedstore/fedstore/internal/server/core/durabilityservice/health"
	"github.com/fedstore/fedstore/internal/server/core/durabilityservice/local"
)

// Service implements an agent's calls of pb.SnapshotsServer.
type Service struct {
	site    string
	replica *local.Replica
	callers *callers.Authorizer
	health  *health.Monitor
}

// NewService returns the Service of a core.
func NewService(
	site string, replica *local.Replica, authorizer *callers.Authorizer, monitor *health.Monitor,
) *Service {
	return &Service{
		site: site, replica: replica, callers: authorizer, health: monitor,
	}
}
