// Package core assembles a core node: the site's replica of every Raft group, and the services
// that read and change them.
package core

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/consensus"
	"github.com/fedstore/fedstore/internal/network/identity"
	"github.com/fedstore/fedstore/internal/server/core/administration"
	"github.com/fedstore/fedstore/internal/server/core/backup"
	"github.com/fedstore/fedstore/internal/server/core/catalog"
	"github.com/fedstore/fedstore/internal/server/core/downloads"
	"github.com/fedstore/fedstore/internal/server/core/durabilityservice"
	"github.com/fedstore/fedstore/internal/server/core/federation"
	"github.com/fedstore/fedstore/internal/server/core/keyservice"
	"github.com/fedstore/fedstore/internal/server/core/logwitness"
	"github.com/fedstore/fedstore/internal/server/core/ordering"
	"github.com/fedstore/fedstore/internal/server/core/routing"
	"github.com/fedstore/fedstore/internal/server/core/suspension"
	"github.com/fedstore/fedstore/internal/server/core/totals"
	"github.com/fedstore/fedstore/internal/server/node"
	"github.com/fedstore/fedstore/internal/state/access"
	"github.com/fedstore/fedstore/internal/state/durability"
	"github.com/fedstore/fedstore/internal/state/index"
)

// NewReplicaConfig returns the configuration, without a dialer, of site's replica under the core's
// stateDirectories.
func NewReplicaConfig(site *pb.Site, indexShardCount uint32, stateDirectories []string, logger *slog.Logger) consensus.Config {
	config := consensus.Config{
		Site: site.GetName(), SiteID: site.GetId(), Directories: stateDirectories, Logger: logger,
		Machines: []kv.ApplyFunc{raftgroup.Access: access.Apply, raftgroup.Durability: durability.Apply},
	}
	for range indexShardCount {
		config.Machines = append(config.Machines, index.Apply)
	}
	return config
}

// New opens the replica and registers the core's services on runtime.Server.
func New(runtime *node.Runtime) (node.Service, error) {
	site, err := runtime.Trust.WaitForSite(context.Background(), runtime.Config.Site)
	if err != nil {
		return nil, err
	}
	config := NewReplicaConfig(site, runtime.Trust.GetRegistry().GetIndexShardCount(), runtime.Config.StateDirectories, runtime.Logger)
	federationID := runtime.Trust.GetRegistry().GetFederationId()
	config.Dialer, config.SpareDirectories = runtime.Dialer, runtime.Config.ListOwnSpares(federationID)
	config.ListSpareDirectories = runtime.Config.ListCurrentSpares
	config.CanWriteSpare = func(spare string) bool { return runtime.Config.CanWriteSpare(federationID, spare) }
	config.CheckDirectory = func(directory string) error { return runtime.Config.CheckStateDirectory(federationID, directory) }
	config.PlainMachines = slices.Clone(config.Machines)
	totalCache := totals.NewCache(config.Machines)
	commandIndexes := logwitness.TrackCommands(config.Machines)
	replica, err := openReplica(runtime, config)
	if err != nil {
		return nil, err
	}
	replica.Register(runtime.Server)
	ordering.Register(runtime.Server, replica)
	downloads.Register(runtime)
	suspension.Register(runtime.Server, replica)
	logwitness.Register(runtime.Server, replica, commandIndexes)
	runtime.AddWarnings(replica.ListDiskWarnings)
	runtime.ServeReports(func() (staleness time.Duration) {
		for group := range config.Machines {
			staleness = max(staleness, replica.GetStaleness(raftgroup.ID(group)))
		}
		return staleness
	})
	runtime.Server.SetServingCheck(func(fullMethodName string) error {
		if err := replica.CheckNotDissenting(); err != nil && !isServedByDissenter(fullMethodName) {
			return err
		}
		return checkActiveVersion(replica.GetActiveVersion(), fullMethodName)
	})
	backups := backup.NewSchedule(runtime, replica)
	runFederation, addReleases := federation.New(runtime, replica, backups.GetNewestTime)
	keyMonitor := keyservice.NewMonitor(runtime, replica)
	runCatalog, auditLog := catalog.New(runtime, replica, keyMonitor, totalCache)
	newDurabilityService := func(*node.Runtime, *consensus.Node) (node.Service, error) {
		return durabilityservice.New(runtime, replica, keyMonitor, auditLog, addReleases, backups.RequestPosition)
	}
	router := &routing.Router{Dialer: runtime.Dialer, GetPeers: replica.GetPeers, Logger: runtime.Logger}
	runtime.Server.ServeTunnels(runtime.Dialer)
	runtime.AddWarnings(router.ListWarnings)
	services := []node.Service{
		replica.Run, runFederation, runCatalog, backups.Run, keyservice.New(runtime, replica, keyMonitor),
		logwitness.NewSizeService(runtime), router.Run, newSiteIDWatcher(runtime, replica, site.GetId()),
	}
	services = append(services, auditLog.NewServices(runtime)...)
	for _, newService := range []func(*node.Runtime, *consensus.Node) (node.Service, error){
		newDurabilityService, administration.New,
	} {
		service, err := newService(runtime, replica)
		if err != nil {
			return nil, errors.Join(err, replica.Close())
		}
		services = append(services, service)
	}
	return func(ctx context.Context) error {
		group, groupContext := errgroup.WithContext(ctx)
		for _, service := range services {
			group.Go(func() error { return service(groupContext) })
		}
		err := group.Wait()
		if err != nil && ctx.Err() == nil {
			return err // handlers still read the replica, and the process exits
		}
		return errors.Join(err, replica.Close())
	}, nil
}

// isServedByDissenter reports whether a core whose state differs from that of most voters still
// serves a method: replication, its own administration, and reports about the process.
func isServedByDissenter(fullMethodName string) bool {
	switch getServiceName(fullMethodName) {
	case pb.Raft_ServiceDesc.ServiceName, pb.ReplicaAdministration_ServiceDesc.ServiceName,
		pb.Reachability_ServiceDesc.ServiceName,
		pb.DirectoryWitness_ServiceDesc.ServiceName, pb.ReplicaWitness_ServiceDesc.ServiceName,
		pb.NodeReporter_ServiceDesc.ServiceName, grpc_health_v1.Health_ServiceDesc.ServiceName:
		return true
	default:
		return fullMethodName == pb.Membership_GetSiteRelease_FullMethodName
	}
}

// openReplica is consensus.Open, except that it replaces a replica that other sites have reported
// as rolled back by an empty one, and adopts their registry.
func openReplica(runtime *node.Runtime, config consensus.Config) (*consensus.Node, error) {
	replica, err := consensus.Open(config)
	rollback, isRollback := errors.AsType[*consensus.RollbackError](err)
	if !isRollback {
		return replica, err
	}
	if err := identity.SaveRegistry(runtime.State, rollback.Registry); err != nil {
		return nil, err
	}
	federation.ReplaceAdmissionRecord(runtime, rollback.Registry)
	paths, err := consensus.Reset(config)
	if err != nil {
		return nil, err
	}
	runtime.Logger.Warn("moved the rolled-back metadata aside; copying it from the other sites", "paths", paths)
	runtime.Trust.Update(rollback.Registry)
	if !proto.Equal(runtime.Trust.GetRegistry(), rollback.Registry) {
		return nil, errors.New("the cached site registry was of the rolled-back metadata and has been replaced; start the core again")
	}
	return consensus.Open(config)
}
