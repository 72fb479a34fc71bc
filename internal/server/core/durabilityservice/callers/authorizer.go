// Package callers authorizes the agents and owners that call the durability services, and audits their changes.
package callers

import (
	"sync"

	"github.com/fedstore/fedstore/internal/server/core/audit"
	"github.com/fedstore/fedstore/internal/server/core/durabilityservice/local"
)

// Authorizer checks callers against the access group.
type Authorizer struct {
	site     string
	replica  *local.Replica
	auditLog *audit.Log
	// jobStarts has, by publisher ID, the time.Time at which the confirmation of its last job began.
	jobStarts sync.Map
}

// NewAuthorizer returns the Authorizer of the core of site.
func NewAuthorizer(site string, replica *local.Replica, auditLog *audit.Log) *Authorizer {
	return &Authorizer{site: site, replica: replica, auditLog: auditLog}
}
