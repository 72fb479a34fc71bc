package repair

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/state/durability/keyspace"
	"github.com/fedstore/fedstore/internal/state/durability/recovery"
	"github.com/fedstore/fedstore/internal/state/durability/stripestate"
	"github.com/fedstore/fedstore/internal/state/placement"
)

const (
	// A site is given targetWindow of its maximum rate to receive at a time, and sourceWindow to send.
	// That hides the round trips of scheduling, and lets fast sites take more of the work.
	targetWindow = 5 * time.Second
	sourceWindow = 10 * time.Second
	// A stripe has only about three legal targets, so short windows leave some idle. They grow up to maxWindowFactor
	// times while the repair lasts for windowGrowthTime times that. Towards its end they would leave links idle instead.
	maxWindowFactor  = 4
	windowGrowthTime = time.Minute
	// A store's window holds between these numbers of groups, whatever their size.
	minWindowGroupCount = 2
	maxWindowGroupCount = 1024
	// localWindowBytes is a few seconds of a disk.
	localWindowBytes = 1 << 30
	// maxRegenerationTime is the longest repair that waits for the owners' uplinks. A longer one
	// also decodes, on links that would otherwise be idle.
	maxRegenerationTime = time.Hour
	// maxCopyTime is the longest drain of a site that uses only its own uplink.
	maxCopyTime = time.Minute
)

// pass plans one batch. It charges each proposal to its private table.
type pass struct {
	policy
	input           Input
	header          *pb.DurabilityHeader
	table           *keyspace.SiteTable
	planner         placement.Planner
	restoredRegions *recovery.RestoredRegions
	// mayDecodeInstead lets a stripe be decoded although its owner could regenerate it later.
	mayDecodeInstead bool
	windowFactor     float64
	proposals        []*pb.RepairProposal
	cost             int64
	// changedStripes have pending groups that input.Reader does not show yet.
	changedStripes map[uint64]*pb.Stripe
	// candidateCounts has, by store ID, the number of groups for which a store was a legal target.
	candidateCounts map[uint32]uint64
	// evictingSites is that of the scheduler, and evictionCursors that of the scan being advanced.
	evictingSites   *evictionOrder
	evictionCursors map[uint32]uint64
	// scanCount is that of the scan being advanced, and evictionDepth counts the evictions that wait for this one.
	scanCount, evictionDepth int
	// history and storeFailures are those of the scheduler; level and obstacles are those of the scan being advanced.
	history       attemptHistory
	storeFailures map[uint32]storeFailures
	level         priority
	obstacles     *obstacles
	// rateCharges is that of the scheduler.
	rateCharges map[rateKey]rateCharge
	// mayRebalance is set while no repair needs the links or the disks.
	mayRebalance bool
	// isRepairStalled is set if bytes have remained to be repaired, unchanged, for stalledRepairDelay.
	isRepairStalled bool
	balance         balance
}

func newPass(input Input, random *rand.Rand) (*pass, error) {
	header, err := keyspace.GetHeader(input.Reader)
	if err != nil {
		return nil, err
	}
	table, err := keyspace.LoadSiteTable(input.Reader)
	if err != nil {
		return nil, err
	}
	if input.ListWithheldStores != nil {
		for _, store := range input.ListWithheldStores(table) {
			for _, disk := range store.Disks {
				disk.Full, disk.Slow = true, true // table is a private copy. No group is evicted from a slow disk.
			}
		}
	}
	return &pass{
		policy: newPolicy(table, header, input.NowNanos),
		input:  input, header: header, table: table, planner: placement.Planner{Table: table, Random: random},
		changedStripes: map[uint64]*pb.Stripe{}, restoredRegions: recovery.NewRestoredRegions(input.Reader, table, header),
	}, nil
}

func (p *pass) isExhausted() bool {
	return len(p.proposals) >= stripestate.MaxRepairBatchSize || p.cost >= maxCostPerPass
}

// getDecodingRounds returns the values of mayDecodeInstead with which a scan of level advances.
func (p *pass) getDecodingRounds(level priority) []bool {
	isLong := float64(CountRemainingBytes(p.table, p.header, p.nowNanos)) > placement.DefaultRepairBytesPerSecond*maxRegenerationTime.Seconds()
	if level == priorityNoMargin || level == priorityOneMargin && isLong {
		return []bool{false, true}
	}
	return []bool{false}
}

// scheduleStripe proposes the work of level for one stripe, given its groups in the swept stores.
// It reports whether some of that must wait for a window.
func (p *pass) scheduleStripe(level priority, stripeID uint64, groups []stripestate.IndexedGroup) (isBlocked bool, err error) {
	if level == priorityRebalancing {
		return p.scheduleRebalancing(stripeID, groups)
	}
	margin := placement.ParityGroupCount
	for _, group := range groups {
		if !group.IsReadable() {
			margin--
		}
	}
	var groupIndexes, limitedIndexes []int
	for _, group := range groups {
		if level >= priorityMove && p.isMoveLimited(group, margin) {
			limitedIndexes = append(limitedIndexes, group.GetGroupIndex())
		}
		isServed := p.isServedBy(level, group, margin)
		if !isServed && level == priorityMove && group.Site.HasGroupsOutsideRegion && group.IsReadable() {
			p.cost += manifestCost
			stripe, err := stripestate.GetStripeWithoutHashes(p.input.Reader, stripeID)
			if err != nil {
				return false, err
			}
			isServed = placement.IsOutsideRegion(p.table, stripe, stripe.Groups[group.GetGroupIndex()])
		}
		if isServed {
			groupIndexes = append(groupIndexes, group.GetGroupIndex())
		}
	}
	if len(groupIndexes) == 0 {
		return false, nil
	}
	p.cost += manifestCost
	job, err := p.loadJob(stripeID)
	if err != nil {
		return false, err
	}
	for _, groupIndex := range groupIndexes {
		p.history.visitGroup(level, job.stripe, groupIndex)
	}
	groupIndexes = slices.DeleteFunc(groupIndexes, func(groupIndex int) bool { return placement.GetPendingGroup(job.stripe, uint32(groupIndex)) != nil })
	switch level {
	case priorityNoMargin, priorityOneMargin:
		if margin < 0 && job.ownerSite == nil {
			groupIndexes = selectRowDecodes(job.stripe, groups, groupIndexes)
		}
		isBlocked, err = p.scheduleRebuilds(job, groupIndexes, margin)
	case priorityMove:
		isBlocked, err = p.scheduleMoves(job, groupIndexes, limitedIndexes)
	default:
		isBlocked = p.scheduleLocalMoves(job, groupIndexes)
		if level == priorityLimitedLocal && !isBlocked {
			isBlocked = p.scheduleLimitedMoves(job, limitedIndexes)
		}
	}
	p.addProposal(job)
	return isBlocked, err
}

func (p *pass) addProposal(job *job) {
	if len(job.placements) > 0 {
		p.proposals = append(p.proposals, &pb.RepairProposal{StripeId: job.stripe.Id, Placements: job.placements})
	}
}

// isServedBy reports whether the scan of level serves group. A drain can take days or have no target,
// so the fragments of a failed disk do not wait for it.
func (p *pass) isServedBy(level priority, group stripestate.IndexedGroup, margin int) bool {
	switch p.getRepairAction(group, margin) {
	case actionRebuild:
		return level == priority(max(margin, 0))
	case actionMove:
		return level == priorityMove || level.isLocal() && group.CountDisks(isUnusable) > 0
	case actionLocalMove:
		return level.isLocal() || level == priorityMove && group.CountDisks(p.mustVacate) > 0
	default:
		return false
	}
}

// job is one stripe with the placements that the pass has proposed for it.
type job struct {
	stripe        *pb.Stripe
	fragmentBytes uint64
	// ownerSite is nil if the owner cannot regenerate.
	ownerSite  *pb.StorageSite
	placements []*pb.GroupPlacement
	// requiredRegions bind new groups in addition to the stripe's own region.
	requiredRegions []string
	// isSuspended is from Input.IsSuspended. keepsSites limits new groups to the stripe's current sites.
	isSuspended, keepsSites bool
	unreadableCount         int
	// receiveBytes is what the target of a rebuild receives, or 0 for other work.
	receiveBytes uint64
}

func (p *pass) loadJob(stripeID uint64) (*job, error) {
	stripe := p.changedStripes[stripeID]
	if stripe == nil {
		var err error
		if stripe, err = stripestate.GetStripeWithoutHashes(p.input.Reader, stripeID); err != nil {
			return nil, err
		}
	}
	fragmentBytes, err := placement.GetFragmentBytes(stripe)
	if err != nil {
		return nil, err
	}
	result := &job{stripe: stripe, fragmentBytes: fragmentBytes}
	for _, group := range stripe.Groups {
		if !p.table.IsReadable(group) {
			result.unreadableCount++
		}
	}
	if result.requiredRegions, err = p.restoredRegions.ListRegions(stripe); err != nil {
		return nil, err
	}
	result.isSuspended = p.input.IsSuspended != nil && p.input.IsSuspended(stripe.CollectionId)
	result.keepsSites = result.isSuspended
	ownerSite, isPublished := p.input.GetOwnerSite(stripe.CollectionId)
	p.planner.OwnerSite = ownerSite
	if site := p.table.GetSite(ownerSite); isPublished && !result.isSuspended && site != nil && placement.IsOnline(site.State) {
		result.ownerSite = site
	}
	return result, nil
}

// reservePlacement charges pending to the table and adds it to the job's proposal, unless it is illegal.
func (p *pass) reservePlacement(job *job, pending *pb.GroupPlacement) bool {
	if pending.Method != pb.RepairMethod_REPAIR_METHOD_LOCAL && p.isExcluded(job, int(pending.GroupIndex), pending.Group.Site) {
		return false
	}
	generation := job.stripe.Groups[pending.GroupIndex].Generation
	pending.Group.Generation = math.MaxUint64
	if pending.Method == pb.RepairMethod_REPAIR_METHOD_LOCAL {
		pending.Group.Generation = generation
	}
	if placement.ReserveRepair(p.table, job.stripe, pending, job.fragmentBytes) != nil {
		return false
	}
	proposed := proto.CloneOf(pending)
	proposed.Group.Generation = generation
	job.placements = append(job.placements, proposed)
	p.changedStripes[job.stripe.Id] = job.stripe
	p.history.recordTarget(p.level, job.stripe, int(pending.GroupIndex), pending.Group)
	return true
}

// scheduleRebuilds prefers regeneration by the owner. Otherwise the first target decodes, and
// supplies the second group of a double loss from the same read.
func (p *pass) scheduleRebuilds(job *job, groupIndexes []int, margin int) (isBlocked bool, err error) {
	method, maxLoad := pb.RepairMethod_REPAIR_METHOD_DECODE, 1.0
	switch {
	case len(groupIndexes) == 0:
		return false, nil
	case job.ownerSite == nil:
	case canSend(job.ownerSite):
		method = pb.RepairMethod_REPAIR_METHOD_REGENERATE
	case !p.mayDecodeInstead || margin < 0:
		return true, nil
	case margin > 0:
		maxLoad = 0.25 / p.windowFactor
	}
	if job.receiveBytes = job.stripe.PayloadSize; method == pb.RepairMethod_REPAIR_METHOD_REGENERATE {
		job.receiveBytes /= uint64(job.stripe.Layout.DataGroupCount)
	}
	var supplierGroupIndex uint32
	for _, groupIndex := range groupIndexes {
		job.keepsSites = job.isSuspended && (margin > 0 || slices.ContainsFunc(job.stripe.PendingGroups, isRebuild))
		target, load := p.selectTarget(job, groupIndex)
		isWaiting, err := p.scheduleRoom(job, groupIndex, target)
		if err != nil {
			return false, err
		}
		if isWaiting || target == nil {
			isBlocked = isBlocked || isWaiting
			continue
		}
		// The groups of a stripe are scheduled together, so only the first waits for a window.
		if load >= maxLoad && len(job.placements) == 0 {
			return true, nil
		}
		pending := &pb.GroupPlacement{GroupIndex: uint32(groupIndex), Group: target, Method: method, SupplierGroupIndex: supplierGroupIndex}
		if method == pb.RepairMethod_REPAIR_METHOD_REGENERATE {
			pending.OwnerSite = job.ownerSite.Name
		}
		if p.reservePlacement(job, pending) && method == pb.RepairMethod_REPAIR_METHOD_DECODE {
			if margin < 0 {
				break
			}
			method, supplierGroupIndex = pb.RepairMethod_REPAIR_METHOD_SUPPLIED, pending.GroupIndex
		}
	}
	return isBlocked, nil
}

// selectRowDecodes orders groupIndexes for a stripe with more unreadable groups than parity. Its damaged groups may have lost
// different rows, which only a decode shows. One runs at a time, first for the groups that have no readable row.
func selectRowDecodes(stripe *pb.Stripe, groups []stripestate.IndexedGroup, groupIndexes []int) []int {
	var absent []int
	for _, group := range groups {
		if !group.MayHaveReadableRows() {
			absent = append(absent, group.GetGroupIndex())
		}
	}
	if len(absent) > placement.ParityGroupCount || slices.ContainsFunc(stripe.PendingGroups, isRebuild) {
		return nil
	}
	isDamaged := func(groupIndex int) bool { return !slices.Contains(absent, groupIndex) }
	isAbsent := func(groupIndex int) bool { return !isDamaged(groupIndex) }
	return slices.Concat(slices.DeleteFunc(slices.Clone(groupIndexes), isDamaged), slices.DeleteFunc(groupIndexes, isAbsent))
}

func isRebuild(pending *pb.GroupPlacement) bool {
	return pending.Method != pb.RepairMethod_REPAIR_METHOD_LOCAL && pending.Method != pb.RepairMethod_REPAIR_METHOD_COPY
}

// staysInStore reports whether a spare disk takes the group's fragments, at no cost to the links.
func (p *pass) staysInStore(job *job, groupIndex int) bool {
	source := p.table.GetSite(job.stripe.Groups[groupIndex].Site)
	p.selectGroup(job, groupIndex)
	mayStay := source.State != pb.SiteState_SITE_STATE_DRAINING && !isOverPledge(source) &&
		!placement.IsOutsideRegion(p.table, job.stripe, job.stripe.Groups[groupIndex])
	return mayStay && !p.hasFailedLocally(job, groupIndex) && p.planner.PlanLocalMove(job.stripe, groupIndex, job.fragmentBytes) != nil
}

// isMoveLimited reports whether group must leave a disk of a site that limits local repair.
func (p *pass) isMoveLimited(group stripestate.IndexedGroup, margin int) bool {
	return p.getSettings(group.Site).GetLocalRepairBytesPerSecond() > 0 &&
		p.getRepairAction(group, margin) == actionLocalMove && group.CountDisks(p.mustVacate) > 0
}

// scheduleLimitedMoves copies the groups for which isMoveLimited is true to another store of their site, if that is their target.
func (p *pass) scheduleLimitedMoves(job *job, groupIndexes []int) (isBlocked bool) {
	for _, groupIndex := range groupIndexes {
		if placement.GetPendingGroup(job.stripe, uint32(groupIndex)) != nil || p.staysInStore(job, groupIndex) {
			continue
		}
		site, placementCount := p.table.GetSite(job.stripe.Groups[groupIndex].Site), len(job.placements)
		if target, _ := p.selectTarget(job, groupIndex); target.GetSite() == site.Name {
			if isBlocked = p.isRateExceeded(site) || p.scheduleCopy(job, groupIndex, target); len(job.placements) > placementCount {
				p.chargeRate(site, placement.GetGroupBytes(target, job.fragmentBytes))
			}
		}
	}
	return isBlocked
}

// scheduleMoves leaves the moves of limitedIndexes within their site to scheduleLimitedMoves.
func (p *pass) scheduleMoves(job *job, groupIndexes, limitedIndexes []int) (isBlocked bool, _ error) {
	for _, groupIndex := range groupIndexes {
		if p.staysInStore(job, groupIndex) {
			continue
		}
		target, _ := p.selectTarget(job, groupIndex)
		isWaiting, err := p.scheduleRoom(job, groupIndex, target)
		if err != nil {
			return false, err
		}
		isLimited := target.GetSite() == job.stripe.Groups[groupIndex].Site && slices.Contains(limitedIndexes, groupIndex)
		isBlocked = isWaiting || target != nil && !isLimited && p.scheduleDeparture(job, groupIndex, target) || isBlocked
	}
	return isBlocked, nil
}

// scheduleRoom serves a group whose best target is nil or keeps failing, and reports whether it must wait for that.
func (p *pass) scheduleRoom(job *job, groupIndex int, target *pb.Group) (isBlocked bool, _ error) {
	if job.keepsSites && target == nil && !p.reportPausedTarget(job, groupIndex) {
		p.reportSuspension(job)
	}
	if job.keepsSites || target != nil && !p.hasFailedAt(target.Site, target.Store) {
		return false, nil
	}
	if p.scheduleExchange(job, groupIndex) {
		return true, nil
	}
	isBlocked, err := p.scheduleEvictions(job, groupIndex)
	if target == nil && !isBlocked && p.evictionCursors != nil && len(job.stripe.PendingGroups) == 0 &&
		!p.reportPausedTarget(job, groupIndex) {
		p.reportMissingTarget(job, groupIndex)
	}
	return isBlocked, err
}

// scheduleExchange frees a site for a group with no working target. A later scan uses that site.
func (p *pass) scheduleExchange(job *job, blockedIndex int) (isBlocked bool) {
	if len(job.stripe.PendingGroups) > 0 {
		return false
	}
	isExcluded := func(groupIndex int, site string) bool { return p.isExcluded(job, groupIndex, site) }
	groupIndex, target := p.planner.PlanExchange(job.stripe, blockedIndex, job.fragmentBytes, isExcluded)
	if target == nil {
		return false
	}
	p.reportFailures(job, groupIndex, p.history.visitGroup(p.level, job.stripe, groupIndex))
	return p.scheduleCopy(job, groupIndex, target)
}

// scheduleDeparture is scheduleCopy, but has the owner regenerate a group that would wait long for the uplink of its site.
func (p *pass) scheduleDeparture(job *job, groupIndex int, target *pb.Group) (isBlocked bool) {
	source := p.table.GetSite(job.stripe.Groups[groupIndex].Site)
	isLong := float64(p.countRemainingSiteBytes(source)) > float64(placement.GetMaxRepairRate(source))*maxCopyTime.Seconds()
	if canSend(source) || !isLong || job.ownerSite == nil || !canSend(job.ownerSite) || target.Site == source.Name {
		return p.scheduleCopy(job, groupIndex, target)
	}
	if p.getReceiveLoad(p.table.GetSite(target.Site), p.table.GetStore(target.Site, target.Store)) >= 1 {
		return true
	}
	p.reservePlacement(job, &pb.GroupPlacement{
		GroupIndex: uint32(groupIndex), Group: target, Method: pb.RepairMethod_REPAIR_METHOD_REGENERATE, OwnerSite: job.ownerSite.Name,
	})
	return false
}

func (p *pass) scheduleCopy(job *job, groupIndex int, target *pb.Group) (isBlocked bool) {
	if p.isRepairPaused(job, target.Site) {
		return false
	}
	load := p.getReceiveLoad(p.table.GetSite(target.Site), p.table.GetStore(target.Site, target.Store))
	if load >= 1 || !canSend(p.table.GetSite(job.stripe.Groups[groupIndex].Site)) {
		return true
	}
	p.reservePlacement(job, &pb.GroupPlacement{GroupIndex: uint32(groupIndex), Group: target, Method: pb.RepairMethod_REPAIR_METHOD_COPY})
	return false
}

func (p *pass) scheduleLocalMoves(job *job, groupIndexes []int) (isBlocked bool) {
	for _, groupIndex := range groupIndexes {
		p.selectGroup(job, groupIndex)
		target := p.planner.PlanLocalMove(job.stripe, groupIndex, job.fragmentBytes)
		if target == nil {
			target = p.planner.PlanLocalRebuild(job.stripe, groupIndex, job.fragmentBytes)
		}
		if target != nil && p.isRepairPaused(job, target.Site) {
			p.reportPause(job, groupIndex, target.Site)
		}
		isBlocked = p.scheduleLocalMove(job, groupIndex, target) || isBlocked
	}
	return isBlocked
}

// scheduleLocalMove does nothing if target is nil.
func (p *pass) scheduleLocalMove(job *job, groupIndex int, target *pb.Group) (isBlocked bool) {
	if target == nil || p.isRepairPaused(job, target.Site) {
		return false
	}
	site, load := p.table.GetSite(target.Site), p.table.GetStore(target.Site, target.Store).LocalRepairs
	if load.GetGroupCount() >= maxWindowGroupCount || load.GetBytes() >= localWindowBytes || p.isRateExceeded(site) {
		return true
	}
	if p.reservePlacement(job, &pb.GroupPlacement{GroupIndex: uint32(groupIndex), Group: target, Method: pb.RepairMethod_REPAIR_METHOD_LOCAL}) {
		p.chargeRate(site, placement.GetGroupBytes(placement.SubtractGroup(target, job.stripe.Groups[groupIndex]), job.fragmentBytes))
	}
	return false
}

// selectTarget returns the legal target whose window is least full, and that fraction, or nil. Among
// equally busy ones it prefers the one that is legal for the fewest of the remaining stripes.
func (p *pass) selectTarget(job *job, groupIndex int) (best *pb.Group, bestLoad float64) {
	p.selectGroup(job, groupIndex)
	current, bestCount := job.stripe.Groups[groupIndex], uint64(0)
	source := p.table.GetStore(current.Site, current.Store)
	for _, store := range p.table.GetSite(p.planner.OwnerSite).GetStores() {
		p.candidateCounts[store.Id]++ // legal, but listed only if no partner is
	}
	// The planner lists only its most preferred sites, so it must know those that are excluded.
	planner := p.planner
	planner.IsExcluded = func(site string) bool { return p.isExcluded(job, groupIndex, site) }
	for _, target := range planner.ListReplacements(job.stripe, groupIndex, job.fragmentBytes) {
		store := p.table.GetStore(target.Site, target.Store)
		p.candidateCounts[store.Id]++
		// The stripes of source that store cannot take later: it has a group of them, or they were visited.
		excludedCount := stripestate.GetSharedStripeCount(source, store) + p.candidateCounts[store.Id]
		load := p.getReceiveLoad(p.table.GetSite(target.Site), store)
		// A window that is full of far smaller groups empties much sooner than one that has a single group of this size.
		if pendingBytes := store.RemoteRepairs.GetBytes(); pendingBytes < job.receiveBytes/2 && load > 0 {
			load = min(load, float64(pendingBytes)/float64(job.receiveBytes)/minWindowGroupCount/p.windowFactor)
		}
		if best == nil || load < bestLoad || load == bestLoad && load > 0 && excludedCount > bestCount {
			best, bestLoad, bestCount = target, load, excludedCount
		}
	}
	return best, bestLoad
}

func getWindowFactor(table *keyspace.SiteTable, remainingBytes uint64) float64 {
	bytesPerSecond := 1.0
	for _, site := range table.Sites {
		bytesPerSecond += float64(placement.GetMaxRepairRate(site))
	}
	return min(max(float64(remainingBytes)/bytesPerSecond/windowGrowthTime.Seconds(), 1), maxWindowFactor)
}

// getReceiveLoad returns the used fraction of the window of store, whose site's link it shares.
func (p *pass) getReceiveLoad(site *pb.StorageSite, store *pb.StorageStore) float64 {
	groupCount := float64(store.RemoteRepairs.GetGroupCount())
	windowBudgetSeconds := targetWindow.Seconds() * float64(placement.GetMaxRepairRate(site)) / float64(placement.GetRepairBudget(site))
	byteLoad := placement.GetReceiveSeconds(site) / windowBudgetSeconds
	return max(min(byteLoad, groupCount/minWindowGroupCount)/p.windowFactor, groupCount/maxWindowGroupCount)
}

func canSend(site *pb.StorageSite) bool {
	return float64(site.RepairSendBytes) < float64(placement.GetMaxRepairRate(site))*sourceWindow.Seconds()
}
