package durabilityservice

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/format/erasure"
	"github.com/fedstore/fedstore/internal/network/transport"
	"github.com/fedstore/fedstore/internal/state/access/membership"
	"github.com/fedstore/fedstore/internal/state/durability"
	"github.com/fedstore/fedstore/internal/state/placement"
	"github.com/fedstore/fedstore/internal/state/repair"
)

const (
	// statusReadTimeout is how long a status waits for a majority before it reports local state.
	statusReadTimeout = 2 * time.Second
	// slowCountDuration is the time above which a count of stripes is cached.
	slowCountDuration = 50 * time.Millisecond
	rateWindow        = time.Minute
	// A repair has stalled if it finishes no group for minStallDuration plus twice its longest recent pause.
	minStallDuration = 5 * time.Second
)

// countCache limits the counting of stripes to a tenth of one CPU when it has to scan.
type countCache struct {
	mutex     sync.Mutex
	counts    *pb.StripeCounts
	expiresAt time.Time
}

func (c *countCache) getCounts(state snapshot) (*pb.StripeCounts, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	start := time.Now()
	if start.Before(c.expiresAt) {
		return c.counts, nil
	}
	counts, err := durability.CountStripes(state, state.table)
	if elapsed := time.Since(start); err == nil && elapsed > slowCountDuration && counts.Total > stripePageSize {
		c.counts, c.expiresAt = counts, start.Add(10*elapsed)
	}
	return counts, err
}

// GetFederationStatus implements pb.DurabilityServer. It answers without a majority too.
func (s *service) GetFederationStatus(ctx context.Context, _ *pb.Empty) (*pb.FederationStatus, error) {
	caller, err := transport.RequirePeer(ctx, principal.RoleAdmin)
	if err != nil {
		return nil, err
	}
	status, err := s.getStatus(ctx, caller.Site)
	if err == nil && s.addReleases != nil {
		s.addReleases(status)
	}
	return status, err
}

// getStatus plans its trial write in the default region of writerSite.
func (s *service) getStatus(ctx context.Context, writerSite string) (*pb.FederationStatus, error) {
	readContext, cancel := context.WithTimeout(ctx, statusReadTimeout)
	status := &pb.FederationStatus{Site: s.site, Current: s.catchUp(readContext) == nil, Leaders: map[string]uint32{}}
	s.keyMonitor.WaitForProbes(readContext)
	cancel()
	status.Mismatches = s.replica.GetMismatches()
	state, err := s.openSnapshot()
	if err != nil {
		return nil, err
	}
	defer state.Close()
	if status.Stripes, err = s.counts.getCounts(state); err != nil {
		return nil, err
	}
	if status.PendingDeletions, err = s.getPendingDeletions(state); err != nil {
		return nil, err
	}
	if status.Compaction, err = s.getCompactionStatus(state); err != nil {
		return nil, err
	}
	if status.Repair, err = s.getRepairStatus(state); err != nil {
		return nil, err
	}
	header, err := durability.GetHeader(state)
	if err != nil {
		return nil, err
	}
	// A core without a link to the durability leader has newer states in its directory.
	directory := s.trust.GetDirectory()
	status.Restore = s.getRestoreRelease(header, newApprovalRule(directory))
	for _, site := range state.table.Sites {
		siteStatus := getSiteStatus(site)
		siteStatus.UsableBytes = state.table.GetUsableBytes(site)
		listed := membership.FindSite(directory, site.Name)
		if listed != nil && directory.GetVersion() > header.DirectoryVersion {
			siteStatus.State = listed.State
		}
		status.Sites = append(status.Sites, siteStatus)
	}
	for groupID, group := range s.getGroupStatuses() {
		if groupID == 0 {
			status.Voters = slices.Sorted(slices.Values(group.Voters))
		}
		status.Voters = slices.DeleteFunc(status.Voters, func(site string) bool { return !slices.Contains(group.Voters, site) })
		if group.Leader != "" {
			status.Leaders[group.Leader]++
		}
	}
	if err := s.addKeyStatus(status, state); err != nil {
		return nil, err
	}

	status.LeaveBlocker = s.getLeaveBlocker(ctx, state, writerSite)

	// Last, because the trial plan charges the table.
	planner := placement.Planner{Table: state.table, Random: newRandom()}
	region := getDefaultRegion(state.table, writerSite)
	trial := &pb.Stripe{Region: region, PayloadSize: getTrialSize(state.table, region), CountsAllocatedBytes: true}
	if !status.Current {
		status.DurableWriteRefusal = "the core of site " + s.site + " cannot reach a majority of the voters"
	} else if err := planner.PlanStripe(trial); err != nil {
		status.DurableWriteRefusal = err.Error()
	} else if err := s.checkWriteKey(); err != nil {
		status.DurableWriteRefusal = err.Error()
	}
	return status, nil
}

// getTrialSize returns the payload that must fit for writes to count as ready: a full stripe, or a
// hundredth of the region's capacity if that is less. A single byte would fit in any full federation.
func getTrialSize(table *durability.SiteTable, region string) (size uint64) {
	for _, site := range table.Sites {
		if slices.Contains(site.Regions, region) && site.State != pb.SiteState_SITE_STATE_LOST {
			size = min(size+table.GetUsableBytes(site)/100, erasure.MaxPayloadSize)
		}
	}
	return max(size, 1)
}

func (s *service) getRepairStatus(state snapshot) (*pb.RepairStatus, error) {
	header, err := durability.GetHeader(state)
	if err != nil {
		return nil, err
	}
	status := &pb.RepairStatus{
		RemainingBytes:     repair.CountRemainingBytes(state.table, header, s.replica.GetUnixNanos()),
		RepairedGroupCount: header.RepairedGroupCount, RepairedBytes: header.RepairedBytes, BytesPerSecond: s.repairRate.getBytesPerSecond(),
		RateWindowNs: int64(s.repairRate.getWindow()),
	}
	for _, site := range state.table.Sites {
		for _, store := range site.Stores {
			status.PendingGroupCount += durability.CountRepairs(store)
		}
	}
	return status, nil
}

// rateMeter measures the recent rate of repair.
type rateMeter struct {
	mutex   sync.Mutex
	samples []rateSample
}

type rateSample struct {
	time          time.Time
	repairedBytes uint64
}

func (m *rateMeter) addSample(state snapshot, now time.Time) error {
	header, err := durability.GetHeader(state)
	if err != nil {
		return err
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.samples = append(m.samples, rateSample{now, header.RepairedBytes})
	// The idle time before a repair does not count.
	for len(m.samples) > 1 && (now.Sub(m.samples[0].time) > rateWindow || m.samples[0].repairedBytes == m.samples[1].repairedBytes) {
		m.samples = m.samples[1:]
	}
	return nil
}

func (m *rateMeter) getBytesPerSecond() uint64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if len(m.samples) < 2 {
		return 0
	}
	first, last := m.samples[0], m.samples[len(m.samples)-1]
	lastProgress, longestPause := first, time.Duration(0)
	for _, sample := range m.samples {
		if sample.repairedBytes != lastProgress.repairedBytes {
			lastProgress, longestPause = sample, max(longestPause, sample.time.Sub(lastProgress.time))
		}
	}
	if last.time.Sub(lastProgress.time) > minStallDuration+2*longestPause {
		return 0
	}
	return uint64(float64(last.repairedBytes-first.repairedBytes) / max(last.time.Sub(first.time), controlInterval).Seconds())
}

func getSiteStatus(site *pb.StorageSite) *pb.SiteStatus {
	status := &pb.SiteStatus{Name: site.Name, State: site.State, Regions: site.Regions, PledgedBytes: site.PledgeBytes, UsedBytes: site.UsedBytes}
	status.RepairBytesPerSecond, status.LinkBytesPerSecond = placement.GetRepairBudget(site), site.LinkBytesPerSecond
	for _, store := range site.Stores {
		if placement.IsStoreLost(store) {
			continue
		}
		for _, disk := range store.Disks {
			if disk.Failed {
				status.FailedDiskCount++
			} else if !store.Down {
				status.DiskCount++
			}
		}
	}
	return status
}

// getWindow returns the period that getBytesPerSecond covers.
func (m *rateMeter) getWindow() time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if len(m.samples) == 0 {
		return controlInterval
	}
	return max(m.samples[len(m.samples)-1].time.Sub(m.samples[0].time), controlInterval)
}
