package disk

import (
	"context"
	"slices"
	"time"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/network/transport"
)

// slowDiskCheckTimeout is how long a check waits for a slow disk. It is below the timeout of a forwarded check.
const slowDiskCheckTimeout = 2 * time.Second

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
	slowCtx, cancel := context.WithTimeout(ctx, slowDiskCheckTimeout)
	defer cancel()
	c.disks.checkSlowDisks(slowCtx, request.DiskIds)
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
// probe can outlast every request without counting as failed; see checkSlowDisks.
func (s *Set) requestProbes(diskIDs []uint64) map[uint64]<-chan struct{} {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	probes := map[uint64]<-chan struct{}{}
	for _, target := range s.disks {
		if target.getFailure() == nil && slices.Contains(diskIDs, target.id) {
			if target.latency.isSlow {
				closed := make(chan struct{})
				close(closed)
				probes[target.id] = closed
			} else {
				probes[target.id] = target.requestProbe()
			}
		}
	}
	return probes
}

// requestProbe returns a channel that is closed after the disk's next probe. It requires Set.mutex.
func (d *Disk) requestProbe() <-chan struct{} {
	if d.requestedProbe == nil {
		d.requestedProbe = make(chan struct{})
		NotifyChannel(d.monitorWakeup)
	}
	return d.requestedProbe
}

// checkSlowDisks waits until each slow disk among diskIDs has had a new probe or has failed, or ctx has ended. It reads
// their labels itself, because a monitor may be in a long probe that began before an unmount.
func (s *Set) checkSlowDisks(ctx context.Context, diskIDs []uint64) {
	var results []<-chan struct{}
	s.mutex.Lock()
	for _, target := range s.disks {
		if target.latency.isSlow && target.getFailure() == nil && slices.Contains(diskIDs, target.id) {
			probed, finished := target.requestProbe(), make(chan struct{})
			results = append(results, finished)
			go func() {
				defer close(finished)
				if s.CheckDisk(target) == nil {
					waitForSignal(ctx, probed)
				}
			}()
		}
	}
	s.mutex.Unlock()
	for _, finished := range results {
		waitForSignal(ctx, finished)
	}
}

func waitForSignal(ctx context.Context, signal <-chan struct{}) {
	select {
	case <-signal:
	case <-ctx.Done():
	}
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
