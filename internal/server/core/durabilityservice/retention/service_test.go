package retention

import (
	"testing"

	"github.com/fedstore/fedstore/internal/dev/servicetest"
	"github.com/fedstore/fedstore/internal/server/core/durabilityservice/callers"
	"github.com/fedstore/fedstore/internal/server/core/durabilityservice/manifests"
)

// fixture is a servicetest.Fixture with registered stores and a Service that runs no loop.
type fixture struct {
	*servicetest.Fixture
	*Service
}

func newFixture(t *testing.T) *fixture {
	f := servicetest.NewFixture(t)
	f.AddStores()
	runtime := f.Server.Runtime
	authorizer := callers.NewAuthorizer(runtime.Principal.Site, f.Replica, f.AuditLog)
	return &fixture{f, NewService(runtime, f.Replica, authorizer, manifests.NewService(runtime, f.Replica, authorizer), nil)}
}
