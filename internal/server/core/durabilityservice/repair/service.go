// Package repair schedules repairs on the leader of the durability group, hands them to the stores, and paces their
// traffic.
package repair

import (
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/network/identity"
	"github.com/fedstore/fedstore/internal/network/transport"
	"github.com/fedstore/fedstore/internal/server/core/durabilityservice/health"
	"github.com/fedstore/fedstore/internal/server/core/durabilityservice/local"
	"github.com/fedstore/fedstore/internal/server/core/durabilityservice/manifests"
	"github.com/fedstore/fedstore/internal/server/node"
	"github.com/fedstore/fedstore/internal/state/placement"
)

// Service implements pb.RepairServer, except for GetRepairManifest. Its loop is RunScheduler.
type Service struct {
	site      string
	replica   *local.Replica
	health    *health.Monitor
	manifests *manifests.Service
	logger    *slog.Logger
	trust     *identity.Trust
	dialer    *transport.Dialer

	share linkShare
	// lastRepairingTime is that of the last sample with a pending repair between sites.
	lastRepairingTime atomic.Pointer[time.Time]
	budgets           budgetTable
	repairRate        rateMeter
	// repairWarnings is set on the leader.
	repairWarnings atomic.Pointer[[]*pb.Warning]
}

// NewService returns the Service of a core.
func NewService(
	runtime *node.Runtime, replica *local.Replica, monitor *health.Monitor, manifestService *manifests.Service,
) *Service {
	return &Service{
		site: runtime.Principal.Site, replica: replica, health: monitor, manifests: manifestService,
		logger: runtime.Logger, trust: runtime.Trust, dialer: runtime.Dialer,
	}
}

// AddRateSample records the progress of repair that state has at now.
func (s *Service) AddRateSample(state local.Snapshot, now time.Time) error {
	if slices.ContainsFunc(state.Table.Sites, func(site *pb.StorageSite) bool { return placement.GetReceiveSeconds(site) > 0 }) {
		s.lastRepairingTime.Store(&now)
	}
	return s.repairRate.addSample(state, now)
}
