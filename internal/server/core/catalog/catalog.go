// Package catalog assembles the services of a core for names, files and access from its subpackages.
package catalog

import (
	"context"
	"sync"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/consensus"
	"github.com/fedstore/fedstore/internal/server/core/audit"
	"github.com/fedstore/fedstore/internal/server/core/catalog/auditquery"
	"github.com/fedstore/fedstore/internal/server/core/catalog/authorization"
	"github.com/fedstore/fedstore/internal/server/core/catalog/descriptions"
	"github.com/fedstore/fedstore/internal/server/core/catalog/groups"
	"github.com/fedstore/fedstore/internal/server/core/catalog/guests"
	"github.com/fedstore/fedstore/internal/server/core/catalog/linktargets"
	"github.com/fedstore/fedstore/internal/server/core/catalog/listing"
	"github.com/fedstore/fedstore/internal/server/core/catalog/projects"
	"github.com/fedstore/fedstore/internal/server/core/catalog/publishing"
	"github.com/fedstore/fedstore/internal/server/core/catalog/view"
	"github.com/fedstore/fedstore/internal/server/core/keyservice"
	"github.com/fedstore/fedstore/internal/server/core/totals"
	"github.com/fedstore/fedstore/internal/server/node"
)

// The aliases give the embedded fields of server distinct names.
type (
	listingService       = listing.Service
	authorizationService = authorization.Service
	projectService       = projects.Service
	auditService         = auditquery.Service
	publishingService    = publishing.Service
)

// unimplementedServers is one level deeper in server than the handlers, which therefore take precedence.
type unimplementedServers struct {
	pb.UnimplementedCatalogServer
	pb.UnimplementedPublishingServer
	pb.UnimplementedTagsServer
	pb.UnimplementedProjectDeletionServer
}

type server struct {
	unimplementedServers
	*listingService
	*authorizationService
	*projectService
	*auditService
	*publishingService
}

// New registers the services on runtime.Server. The returned service expires grants and prunes
// project items, and maintains and closes the site's audit log. totalCache may be nil.
func New(runtime *node.Runtime, replica *consensus.Node, keyMonitor *keyservice.Monitor, totalCache *totals.Cache) (node.Service, *audit.Log) {
	core := view.NewCore(runtime, replica, keyMonitor)
	core.Totals = totalCache
	_, maintenance := Register(core)
	return maintenance, core.AuditLog
}

// Register is New for an existing core. It also returns the handlers.
func Register(core *view.Core) (pb.CatalogServer, node.Service) {
	s := &server{
		listingService: listing.NewService(core), authorizationService: authorization.NewService(core),
		projectService: projects.NewService(core), auditService: auditquery.NewService(core),
		publishingService: publishing.NewService(core),
	}
	pb.RegisterCatalogServer(core.Runtime.Server, s)
	pb.RegisterPublishingServer(core.Runtime.Server, s)
	pb.RegisterTagsServer(core.Runtime.Server, s)
	pb.RegisterProjectDeletionServer(core.Runtime.Server, s)
	pb.RegisterGroupsServer(core.Runtime.Server, groups.NewService(core))
	pb.RegisterGuestsServer(core.Runtime.Server, guests.NewService(core))
	descriptionService := descriptions.NewService(core)
	pb.RegisterDescriptionsServer(core.Runtime.Server, descriptionService)
	core.Runtime.Server.SetLookupHandler(s.ServeLookups)
	return s, func(ctx context.Context) error { return runMaintenance(ctx, core, descriptionService) }
}

func runMaintenance(ctx context.Context, core *view.Core, descriptionService *descriptions.Service) error {
	defer core.AuditLog.Close()
	var loops sync.WaitGroup
	defer loops.Wait()
	loops.Go(func() { auditquery.RunRepairs(ctx, core) })
	if core.Replica.WaitForVersion(ctx, version.Minimum) {
		loops.Go(func() { descriptionService.RunRefreshes(ctx) })
		loops.Go(func() { linktargets.RunMaintenance(ctx, core) })
		projects.RunMaintenance(ctx, core)
	}
	return nil
}
