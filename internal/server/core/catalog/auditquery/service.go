// Package auditquery merges the history of a name with the audit logs of all sites.
package auditquery

import (
	"github.com/fedstore/fedstore/internal/server/core/catalog/view"
)

// Service has the handlers for audit queries.
type Service struct {
	core *view.Core
}

func NewService(core *view.Core) *Service { return &Service{core: core} }
