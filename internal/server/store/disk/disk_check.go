package disk

import (
	"context"
	"slices"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/network/transport"
)

// diskChecker implements pb.DiskChecksServer.
type diskChecker struct {
	pb.UnimplementedDiskChecksServer
	disks *Set
}

func (c diskChecker) CheckDisks(ctx context.Context, request *pb.CheckDisksRequest) (*pb.CheckDisksResponse, error) {
	if _, err := transport.RequirePeer(ctx, principal.RoleCore); err != nil {
		return nil, err
	}
	probes := c.disks.requestProbes(request.DiskIds)
	for diskID, finished := range probes {
		select {
		case <-finished:
		case <-ctx.Done():
			return nil, errcode.New(errcode.Unavailable, "the probe of disk %d has not finished", diskID)
		}
	}
	response := &pb.CheckDisksResponse{AttachmentIds: map[uint64]uint64{}}
	for _, report := range c.disks.GetReports() {
		if probes[report.Id] != nil && !report.Failed {
			response.AttachmentIds[report.Id] = report.AttachmentId
		}
	}
	return response, nil
}

// requestProbes wakes the monitors of the working disks among diskIDs. It returns, by disk ID, a channel that is closed
// after the next probe. Concurrent requests share that probe. The channel of a slow disk is closed already, because its
// probe can outlast every request without counting as failed.
func (s *Set) requestProbes(diskIDs []uint64) map[uint64]<-chan struct{} {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	probes := map[uint64]<-chan struct{}{}
	for _, target := range s.disks {
		if target.getFailure() == nil && slices.Contains(diskIDs, target.id) {
			if target.requestedProbe == nil {
				target.requestedProbe = make(chan struct{})
				NotifyChannel(target.monitorWakeup)
			}
			probes[target.id] = target.requestedProbe
			if target.latency.isSlow {
				closed := make(chan struct{})
				close(closed)
				probes[target.id] = closed
			}
		}
	}
	return probes
}

// takeProbeRequest returns the channel that the monitor must close after its next probe, or nil.
func (s *Set) takeProbeRequest(target *Disk) chan<- struct{} {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	requested := target.requestedProbe
	target.requestedProbe = nil
	return requested
}

// NewCheckServer returns the handler of the cores' checks of disks.
func NewCheckServer(disks *Set) pb.DiskChecksServer { return diskChecker{disks: disks} }
