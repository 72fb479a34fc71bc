// Package listing serves lookups, listings and the resolution of fetches.
//
// A fetch rests on a linearizable read of the access group, and is in the site's audit log before it is answered.
package listing

import (
	"github.com/fedstore/fedstore/internal/server/core/catalog/view"
)

// Service has the handlers for lookups and listings.
type Service struct {
	core  *view.Core
	reads readLimiter
}

func NewService(core *view.Core) *Service { return &Service{core: core} }
