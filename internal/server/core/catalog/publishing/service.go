// Package publishing registers, transfers and unpublishes collections, and proposes the index changes of agents.
package publishing

import (
	"sync/atomic"

	"github.com/fedstore/fedstore/internal/server/core/catalog/view"
)

// Service has the handlers for publishers.
type Service struct {
	core    *view.Core
	windows publisherWindows
	// largeStreamCount is shared by all streamWindows.
	largeStreamCount atomic.Int64
}

func NewService(core *view.Core) *Service { return &Service{core: core} }
