// Package health is what one core knows of the other nodes: the heartbeats and probes of stores, the checks of
// disks, and whether the metadata and the keys would survive the promised failure. A save waits for it.
package health

import (
	"log/slog"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/network/identity"
	"github.com/fedstore/fedstore/internal/network/transport"
	"github.com/fedstore/fedstore/internal/server/core/durabilityservice/local"
	"github.com/fedstore/fedstore/internal/server/core/keyservice"
	"github.com/fedstore/fedstore/internal/server/node"
	"github.com/fedstore/fedstore/internal/state/durability/keyspace"
)

// Monitor serves the DiskChecks and StoreProbes RPCs. Its loops are RunProbes and RunTallies.
type Monitor struct {
	pb.UnimplementedDiskChecksServer
	site       string
	replica    *local.Replica
	keyMonitor *keyservice.Monitor
	logger     *slog.Logger
	trust      *identity.Trust
	dialer     *transport.Dialer

	prober       prober
	drainTargets drainTargets
	// suspectedStoreIDs is from the last tally. Only RunTallies uses it.
	suspectedStoreIDs []uint32
	// remoteHeartbeats has the reports that other cores have received.
	remoteHeartbeats heartbeatTable
}

// NewMonitor returns a Monitor that has no evidence yet.
func NewMonitor(runtime *node.Runtime, replica *local.Replica, keyMonitor *keyservice.Monitor) *Monitor {
	return &Monitor{
		site: runtime.Principal.Site, replica: replica, keyMonitor: keyMonitor, logger: runtime.Logger,
		trust: runtime.Trust, dialer: runtime.Dialer,
	}
}

// Register adds the RPCs and warnings of m to runtime.
func (m *Monitor) Register(runtime *node.Runtime) {
	runtime.AddWarnings(m.prober.listWarnings)
	pb.RegisterStoreProbesServer(runtime.Server, &m.prober)
	pb.RegisterDiskChecksServer(runtime.Server, m)
}

// ListWithheldStores implements repair.Input.ListWithheldStores.
func (m *Monitor) ListWithheldStores(table *keyspace.SiteTable) []*pb.StorageStore {
	return m.drainTargets.listWithheldStores(table)
}
