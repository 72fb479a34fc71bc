// Package authorization decides each read that an agent, a store or a gateway serves.
//
// A decision rests on a linearizable read of the access group that begins after the request has arrived, and is in
// the site's audit log before it is answered.
package authorization

import (
	"github.com/fedstore/fedstore/internal/server/core/catalog/view"
)

// Service has the handlers for authorizations.
type Service struct {
	core      *view.Core
	coverages coverageCache
}

func NewService(core *view.Core) *Service { return &Service{core: core} }
