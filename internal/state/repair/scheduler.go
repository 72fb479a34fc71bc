package repair

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/state/durability/keyspace"
	"github.com/fedstore/fedstore/internal/state/durability/stripestate"
	"github.com/fedstore/fedstore/internal/state/placement"
)

// priority is a class of work. Each has its own scan over the group index, and a lower value gets
// the links first.
type priority int

const (
	priorityNoMargin priority = iota
	priorityOneMargin
	priorityMove
	// priorityLocal uses no link, so it competes with nothing.
	priorityLocal
	// priorityLimitedLocal is priorityLocal at the sites that limit it, so that they delay no other site.
	priorityLimitedLocal
	priorityRebalancing
	priorityCount
)

func (p priority) isLocal() bool { return p == priorityLocal || p == priorityLimitedLocal }

const (
	// segmentCount is the number of ranges of stripe IDs that a scan advances in turn. Neighbouring
	// stripes share an owner, so this keeps many owners busy, and one full link blocks only its segment.
	// With 13 owners, 32 segments keep only 32/(32+12) of their links busy, so a large federation has up to
	// maxSegmentCount, of at least minSegmentSize IDs.
	segmentCount    = 32
	maxSegmentCount = 256
	minSegmentSize  = 200
	// maxProposalsPerTurn is the number of stripes that a segment schedules before the next one does.
	maxProposalsPerTurn = 64
	// maxCostPerPass bounds the work of a priority in one pass to about 100 ms. An index entry costs
	// 1 and a manifest manifestCost.
	maxCostPerPass = 400_000
	manifestCost   = 100
	// A finished scan repeats, for the repairs that failed or had no target, after a delay that
	// doubles from minScanDelay to maxScanDelay, plus twenty times its own duration.
	minScanDelay   = 500 * time.Millisecond
	maxScanDelay   = time.Minute
	delayPerCostNs = 5000
	// outcomeBytes approximates the size of a pb.RepairResult with its digest.
	outcomeBytes = 48
	// activePassInterval batches the reservations, and is a small part of a window.
	activePassInterval = 100 * time.Millisecond
	// IdlePassInterval separates the passes while there is no work. Such a pass reads only the site
	// table, and its interval delays the start of every repair.
	IdlePassInterval = 100 * time.Millisecond
)

// Scheduler plans repairs. Its memory does not depend on the number of stripes.
type Scheduler struct {
	random *rand.Rand
	// conditions describes the failures for which the scans were started.
	conditions string
	// stableSinceNanos is when conditions last changed, or a repair last remained.
	stableSinceNanos int64
	// stalledSinceNanos is when conditions or lastRemainingBytes last changed.
	stalledSinceNanos  int64
	lastRemainingBytes uint64
	rateCharges        map[rateKey]rateCharge
	// candidateCounts is that of the passes, since conditions changed.
	candidateCounts map[uint32]uint64
	// evictingSites is cleared when conditions change, or stripeCount falls, since either may have made room
	// there. It is also cleared when the remaining bytes fall below minRemainingBytes, which cannot go on forever.
	evictingSites     evictionOrder
	minRemainingBytes uint64
	stripeCount       uint64
	scans             [priorityCount]scan
	history           attemptHistory
	// storeFailures is indexed by store ID.
	storeFailures map[uint32]storeFailures
	// No repair inside a site is reserved between these times. The first covers a clock that is set back.
	lastLocalBatchNanos, nextLocalBatchNanos int64
}

type scan struct {
	// segments is empty between scans.
	segments       []segment
	cost           int64
	delay          time.Duration
	nextStartNanos int64
	// evictionCursors has, by store ID, the last stripe that was considered for eviction. It is nil in
	// the first scan, so that the rebuilds that have a target never wait for an eviction.
	evictionCursors map[uint32]uint64
	// scanCount is the number of complete scans.
	scanCount int
	// hasProposed is set once the running scan has proposed a repair.
	hasProposed bool
	// found belongs to the running scan, and reported to the last complete one.
	found, reported obstacles
}

// segment is the range (startAfter, lastID] of stripe IDs that remains to be visited.
type segment struct{ startAfter, lastID uint64 }

// NewScheduler returns a scheduler whose choices depend only on random and its inputs.
func NewScheduler(random *rand.Rand) *Scheduler {
	return &Scheduler{
		random: random, history: attemptHistory{}, storeFailures: map[uint32]storeFailures{}, rateCharges: map[rateKey]rateCharge{},
	}
}

// RestartScans makes the next pass start over, as it must if a plan was not applied.
func (s *Scheduler) RestartScans() { s.scans = [priorityCount]scan{} }

// Input is the view from which one pass is planned.
type Input struct {
	// Reader is a point-in-time view of the durability group. It should include the commands of the
	// previous pass; if not, the links get more work than their windows, but no limit is broken.
	Reader     kv.Reader
	NowNanos   int64
	LeaderSite string
	// GetOwnerSite returns the site of a collection's agent, and whether the agent still publishes it.
	GetOwnerSite func(collectionID uint64) (site string, isPublished bool)
	// IsSuspended, if set, reports whether a collection awaits its confirmation after a restore, which may have lost a
	// narrower region. Its stripes are not regenerated, and get a new site only while they have no margin.
	IsSuspended func(collectionID uint64) bool
	// GetSettings, if set, returns those of a site, or nil.
	GetSettings func(site string) *pb.MaintenanceSettings
	// ListWithheldStores, if set, returns the stores of table that are to receive no group in this pass.
	ListWithheldStores func(table *keyspace.SiteTable) []*pb.StorageStore
}

// Plan is the output of one pass.
type Plan struct {
	// Commands abort the repairs that cannot finish, and reserve new ones.
	Commands []*pb.DurabilityCommand
	// HasMore means that another pass can make progress at once.
	HasMore bool
	// IsActive means that a scan is waiting for repairs to finish.
	IsActive bool
	// IsFull means that the size of a batch ended the pass, rather than the windows.
	IsFull bool
}

// GetDelay returns how long to wait, once the commands are applied, before the next pass.
func (p Plan) GetDelay() time.Duration {
	switch {
	case p.HasMore:
		return 0
	case p.IsActive || len(p.Commands) > 0:
		return activePassInterval
	default:
		return IdlePassInterval
	}
}

// PlanPass advances the scans until the links' windows or one batch are full.
func (s *Scheduler) PlanPass(input Input) (Plan, error) {
	reader := keyspace.NewBatchReader(input.Reader)
	defer reader.Close()
	input.Reader = reader
	p, err := newPass(input, s.random)
	if err != nil {
		return Plan{}, err
	}
	var plan Plan
	aborts, err := p.listAborts()
	if err != nil {
		return Plan{}, err
	}
	if len(aborts) > 0 {
		plan.Commands = append(plan.Commands, &pb.DurabilityCommand{Command: &pb.DurabilityCommand_FinishRepairs{FinishRepairs: &pb.FinishRepairsCommand{Outcomes: aborts}}})
		plan.HasMore = true
	}
	conditions := p.describeConditions()
	remainingBytes := CountRemainingBytes(p.table, p.header, p.nowNanos)
	isBetweenScans := !slices.ContainsFunc(s.scans[:priorityRebalancing], func(current scan) bool { return len(current.segments) > 0 })
	if conditions != s.conditions || p.header.CommittedStripeCount < s.stripeCount ||
		isBetweenScans && remainingBytes < s.minRemainingBytes {
		s.evictingSites, s.minRemainingBytes = nil, remainingBytes
	}
	s.stripeCount = p.header.CommittedStripeCount
	if conditions != s.conditions || remainingBytes > 0 || p.nowNanos < s.stableSinceNanos {
		s.stableSinceNanos = p.nowNanos
	}
	if conditions != s.conditions || remainingBytes != s.lastRemainingBytes || p.nowNanos < s.stalledSinceNanos {
		s.stalledSinceNanos, s.lastRemainingBytes = p.nowNanos, remainingBytes
	}
	p.isRepairStalled = remainingBytes > 0 && p.hasElapsed(s.stalledSinceNanos, stalledRepairDelay)
	if conditions != s.conditions || len(aborts) > 0 {
		s.conditions, s.candidateCounts = conditions, map[uint32]uint64{}
		clear(s.storeFailures)
		s.RestartScans()
	}
	p.candidateCounts, p.evictingSites, p.history = s.candidateCounts, &s.evictingSites, s.history
	p.windowFactor = getWindowFactor(p.table, remainingBytes)
	p.storeFailures, p.rateCharges = s.storeFailures, s.rateCharges
	isReplicating := p.nowNanos >= s.lastLocalBatchNanos && p.nowNanos < s.nextLocalBatchNanos
	for level := range priorityCount {
		// A scan that is still searching may find stripes that should go before those of the next.
		if plan.HasMore && !level.isLocal() {
			continue
		}
		if level >= priorityLocal && isReplicating {
			continue
		}
		// The files that a restore has preserved are not counted, and nothing is deleted meanwhile.
		p.mayRebalance = level == priorityRebalancing && p.table.HasV4Rules && !plan.IsActive &&
			(p.isRepairStalled || p.hasElapsed(s.stableSinceNanos, rebalancingDelay)) && stripestate.CheckRestoreReleased(reader) == nil
		hasMore, err := s.scans[level].advanceScan(p, level)
		if err != nil {
			return Plan{}, err
		}
		if len(p.proposals) > 0 {
			plan.Commands = append(plan.Commands, &pb.DurabilityCommand{Command: &pb.DurabilityCommand_ReserveRepairs{ReserveRepairs: &pb.ReserveRepairsCommand{Proposals: p.proposals}}})
			if level >= priorityLocal {
				if s.lastLocalBatchNanos != p.nowNanos {
					s.lastLocalBatchNanos, s.nextLocalBatchNanos = p.nowNanos, p.nowNanos
				}
				s.nextLocalBatchNanos += int64(p.getReplicationTime())
			} else {
				plan.IsFull = plan.IsFull || len(aborts) == 0 && len(p.proposals) >= stripestate.MaxRepairBatchSize
			}
			p.proposals = nil
		}
		plan.HasMore = plan.HasMore || hasMore && level != priorityRebalancing
		plan.IsActive = plan.IsActive || len(s.scans[level].segments) > 0
	}
	return plan, nil
}

// getReplicationTime returns the time for which sending the proposals and their outcomes to every site takes
// the leader's budget. Other repairs are paced by their fragments, but a local one sends only its log entries.
func (p *pass) getReplicationTime() time.Duration {
	sizeBytes := 0
	for _, proposal := range p.proposals {
		sizeBytes += proto.Size(proposal) + outcomeBytes*len(proposal.Placements)
	}
	budget := placement.GetRepairBudget(p.table.GetSite(p.input.LeaderSite))
	return time.Duration(float64(sizeBytes*(len(p.table.Sites)-1)) / float64(budget) * float64(time.Second))
}

// describeConditions returns a text that changes when the scans may find new work or new targets.
func (p *pass) describeConditions() string {
	var text strings.Builder
	for _, site := range p.table.Sites {
		settings := p.getSettings(site)
		fmt.Fprint(&text, site.State, site.PledgeBytes, p.isPaused(settings.GetRepairPauseEndNs()),
			p.isPaused(settings.GetRebalancingPauseEndNs()), settings.GetLocalRepairBytesPerSecond() > 0)
		for _, store := range site.Stores {
			fmt.Fprint(&text, store.Down, store.DamageLogIndex, p.isOverdue(site, store, 0), p.isOverdue(site, store, 1), len(store.Disks))
			for _, disk := range store.Disks {
				if isUnusable(disk) || disk.Full {
					fmt.Fprint(&text, disk.Id, disk.Failed, disk.Full, p.mustVacate(disk))
				}
			}
		}
	}
	return text.String()
}

// listAborts returns failures for the pending groups whose target store is offline. A store that
// is online reports its own failures.
func (p *pass) listAborts() (aborts []*pb.RepairResult, err error) {
	for _, site := range p.table.Sites {
		for _, store := range site.Stores {
			if placement.IsStoreOnline(site, store) {
				continue
			}
			_, err := stripestate.ScanRepairs(p.input.Reader, store, nil, func(stripe *pb.Stripe, pending *pb.GroupPlacement) error {
				if len(aborts) == stripestate.MaxRepairBatchSize {
					return kv.ErrStopScan
				}
				aborts = append(aborts, &pb.RepairResult{StripeId: stripe.Id, GroupIndex: pending.GroupIndex, LogIndex: pending.LogIndex})
				return nil
			})
			if err != nil {
				return nil, err
			}
		}
	}
	return aborts, nil
}

// advanceScan visits the segments in turn until each has ended or is blocked. It reports whether it
// stopped before that, at a limit of the pass.
func (s *scan) advanceScan(p *pass, level priority) (hasMore bool, err error) {
	stores := p.selectStores(level)
	if len(stores) == 0 {
		s.segments, s.reported = nil, obstacles{}
		p.history.endScan(level)
		return false, nil
	}
	if len(s.segments) == 0 {
		if p.nowNanos < s.nextStartNanos {
			return false, nil
		}
		s.segments, s.cost, s.found = splitStripeIDs(p.header), 0, obstacles{}
	}
	p.cost, p.evictionCursors, p.level, p.obstacles = 0, s.evictionCursors, level, &s.found
	p.scanCount = s.scanCount
	defer func() { s.cost += p.cost }()
	// Decoding costs k times the traffic of regeneration, so it gets only what regeneration leaves.
	for _, p.mayDecodeInstead = range p.getDecodingRounds(level) {
		var blocked []segment
		for len(s.segments) > 0 && !p.isExhausted() {
			current := s.segments[0]
			isBlocked, err := p.scanSegment(&current, level, stores)
			if err != nil {
				return false, err
			}
			s.segments, s.hasProposed = s.segments[1:], s.hasProposed || len(p.proposals) > 0
			if isBlocked {
				blocked = append(blocked, current)
			} else if current.startAfter < current.lastID {
				s.segments = append(s.segments, current)
			}
		}
		hasMore = len(s.segments) > 0
		s.segments = slices.Concat(s.segments, blocked)
		if hasMore {
			return true, nil
		}
	}
	if len(s.segments) == 0 {
		s.evictionCursors, s.reported = map[uint32]uint64{}, s.found
		s.scanCount++
		p.history.endScan(level)
		maxDelay := maxScanDelay
		if level == priorityRebalancing && !s.hasProposed {
			maxDelay = maxRebalancingScanDelay
		}
		s.delay, s.hasProposed = min(max(2*s.delay, minScanDelay), maxDelay), false
		s.nextStartNanos = p.nowNanos + int64(s.delay) + (s.cost+p.cost)*delayPerCostNs
	}
	return false, nil
}

// splitStripeIDs divides each range of assigned IDs. A restore of the metadata starts a new range, and the IDs that
// it skips form one segment, since the stripes that it has recovered are among them.
func splitStripeIDs(header *pb.DurabilityHeader) (segments []segment) {
	var start uint64
	addRange := func(lastID uint64) {
		count := min(max(segmentCount, min(lastID-start, header.CommittedStripeCount)/minSegmentSize), maxSegmentCount)
		for size := (lastID-start)/count + 1; start < lastID; start += size {
			segments = append(segments, segment{startAfter: start, lastID: min(start+size, lastID)})
		}
	}
	for _, restore := range header.Restores {
		addRange(restore.BackupLastStripeId)
		segments = append(segments, segment{startAfter: restore.BackupLastStripeId, lastID: restore.LogIndex})
		start = restore.LogIndex
	}
	addRange(header.LastStripeId)
	return segments
}

// selectStores returns the stores whose indexes the scan of level merges, or nil if the counters
// show that it has no work.
func (p *pass) selectStores(level priority) map[*pb.StorageStore]bool {
	if level == priorityRebalancing {
		return p.selectUnbalancedStores()
	}
	stores, hasWork := map[*pb.StorageStore]bool{}, false
	for _, site := range p.table.Sites {
		for _, store := range site.Stores {
			if stripestate.GetSharedStripeCount(store, store) == 0 {
				continue
			}
			var isSource bool
			switch level {
			case priorityNoMargin, priorityOneMargin:
				isSource = p.mayNeedRebuild(site, store, int(level))
			case priorityMove:
				isSource = p.mayNeedMove(site, store)
			default:
				isLimited := p.getSettings(site).GetLocalRepairBytesPerSecond() > 0
				isSource = mayNeedLocalMove(site, store) && isLimited == (level == priorityLimitedLocal)
			}
			if isSource || level <= priorityOneMargin && mayHaveUnreadableGroups(site, store) {
				stores[store] = true
			}
			hasWork = hasWork || isSource
		}
	}
	if !hasWork || level == priorityNoMargin && !haveSharedStripe(stores) {
		return nil
	}
	return stores
}

func haveSharedStripe(stores map[*pb.StorageStore]bool) bool {
	for store := range stores {
		for other := range stores {
			if other != store && stripestate.GetSharedStripeCount(store, other) > 0 {
				return true
			}
		}
	}
	return false
}

// scanSegment schedules the next stripes of current for one turn, and reports whether it stopped at
// one that must wait for a window.
func (p *pass) scanSegment(current *segment, level priority, stores map[*pb.StorageStore]bool) (isBlocked bool, err error) {
	turnEnd, hasEnded := len(p.proposals)+maxProposalsPerTurn, true
	include := func(_ *pb.StorageSite, store *pb.StorageStore) bool { return stores[store] }
	err = stripestate.ScanGroups(p.input.Reader, p.table, include, current.startAfter, func(stripeID uint64, groups []stripestate.IndexedGroup) error {
		if stripeID > current.lastID {
			return kv.ErrStopScan
		}
		if len(p.proposals) < turnEnd && !p.isExhausted() {
			p.cost += int64(len(groups))
			var err error
			if isBlocked, err = p.scheduleStripe(level, stripeID, groups); err != nil {
				return err
			}
			if !isBlocked {
				current.startAfter = stripeID
				return nil
			}
		}
		hasEnded = false
		return kv.ErrStopScan
	})
	if hasEnded {
		current.startAfter = current.lastID
	}
	return isBlocked, err
}
