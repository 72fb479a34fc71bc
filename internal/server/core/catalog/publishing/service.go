// Package publishing registers, transfers and unpublishes collections, and proposes the index changes of agents.
package publishing

import (
	"github.com/fedstore/fedstore/internal/server/core/catalog/view"
)

// Service has the handlers for publishers.
type Service struct {
	core    *view.Core
	windows publisherWindows
}

func NewService(core *view.Core) *Service { return &Service{core: core} }
