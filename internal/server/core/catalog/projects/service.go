// Package projects changes the items, grants and tags of projects, and maintains their holds.
package projects

import (
	"github.com/fedstore/fedstore/internal/server/core/catalog/view"
)

// Service has the handlers for changes of projects.
type Service struct {
	core *view.Core
}

func NewService(core *view.Core) *Service { return &Service{core: core} }
