package placement

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"github.com/dustin/go-humanize"

	"github.com/fedstore/fedstore/internal/base/pb"
)

const (
	// spareSiteCount is the number of eligible sites that a stripe leaves unused where it can, so
	// that it can be repaired after a double loss.
	spareSiteCount = 2
	// minFastGroupCount bounds what speed may cost in storage: 6+2 takes 7% more than 8+2.
	minFastGroupCount = 8
	// negligibleDelaySeconds lets small stripes use slow links.
	negligibleDelaySeconds = 0.02
	// maxUseDeficit is how far below the mean the used fraction of a slow site's pledge may fall.
	maxUseDeficit = 0.2
)

// Planner proposes placements. Its choices depend only on its fields.
type Planner struct {
	Table  *Table
	Random *rand.Rand
	// OwnerSite gets a group only when no partner can take it.
	OwnerSite string
	// AvoidSites, worst first, get a group only when the layout needs them.
	AvoidSites []string
	// IsExcluded, if set, selects the sites that get no group, unless a new stripe has no layout without them.
	// They count as spare sites.
	IsExcluded func(site string) bool
	// FailedTargets are the placements at which the repair of the group being planned has failed. The more
	// often a store or disk occurs in them, the later it is chosen.
	FailedTargets []*pb.Group
	// PendingCount is the number of other reservations that this planner's core has begun and Table may lack.
	PendingCount int
}

// candidate is a store that can take one group.
type candidate struct {
	site  *pb.StorageSite
	store *pb.StorageStore
	// penalty is 0 for a partner, and higher for the sites of last resort.
	penalty int
	// delaySeconds is how much longer than the rest of the stripe its group would take to arrive.
	delaySeconds float64
	// score orders candidates of equal penalty, lowest first.
	score          float64
	isForNewStripe bool
}

func compareCandidates(a, b candidate) int {
	return cmp.Or(cmp.Compare(a.penalty, b.penalty), cmp.Compare(a.delaySeconds, b.delaySeconds), cmp.Compare(a.score, b.score))
}

// PlanStripe sets the layout and the groups of stripe, whose regions and payload size are given,
// and charges them to the table. Among the layouts with the most spare sites, it chooses the one with the least
// overhead that the partners can hold, counted in disk blocks for a small payload with CountsAllocatedBytes.
// After an error the table must be discarded.
func (p *Planner) PlanStripe(stripe *pb.Stripe) error {
	_, err := p.planStripe(stripe)
	return err
}

func (p *Planner) planStripe(stripe *pb.Stripe) (layoutChoice, error) {
	if err := checkRegion(p.Table, stripe); err != nil {
		return layoutChoice{}, err
	}
	stripe.CountsTrailers = p.Table.CountsTrailers(stripe)
	var best layoutChoice
	groupCountLimit := getMaxGroupCount(p.Table, stripe)
	for dataFragmentCount := maxDataFragmentCount; dataFragmentCount >= 1; dataFragmentCount-- {
		choice, err := p.selectWidestLayout(stripe, groupCountLimit, dataFragmentCount)
		if err != nil {
			return layoutChoice{}, err
		}
		if choice.layout != nil && (best.layout == nil || compareLayouts(choice, best) < 0) {
			best = choice
		}
		if best.spareCount < spareSiteCount || best.roomPenalty > 0 {
			continue
		}
		if count := len(best.candidates); count == maxGroupCount || count == groupCountLimit && best.candidates[count-1].penalty == 0 {
			break // fewer fragments per group can only cost more
		}
	}
	if best.layout == nil && p.IsExcluded != nil {
		unrestricted := *p
		unrestricted.IsExcluded = nil
		return unrestricted.planStripe(stripe)
	}
	if best.layout == nil {
		return best, p.explainRefusal(stripe)
	}
	if stripe.CountsAllocatedBytes && stripe.PayloadSize < minWidePayloadSize {
		var err error
		if best, err = p.selectSmallLayout(stripe, best); err != nil {
			return best, err
		}
	}
	// Data groups serve the reads, so every site gets its share of each position.
	p.Random.Shuffle(len(best.candidates), func(i, j int) { best.candidates[i], best.candidates[j] = best.candidates[j], best.candidates[i] })
	stripe.Layout, stripe.Groups = best.layout, nil
	for _, candidate := range best.candidates {
		stripe.Groups = append(stripe.Groups, p.planGroup(candidate, best))
	}
	if err := ReserveStripe(p.Table, stripe); err != nil {
		return best, err
	}
	err := CheckRepairRoom(p.Table, stripe)
	p.Table.Usages = AddLayoutUsage(p.Table.Usages, stripe, best.fragmentBytes, 1)
	return best, err
}

func (p *Planner) planGroup(target candidate, choice layoutChoice) *pb.Group {
	diskIDs := make([]uint64, choice.layout.DataFragmentCount+1)
	target.isForNewStripe = true
	p.assignDisks(target, diskIDs, nil, choice.fragmentBytes)
	return newGroup(target, diskIDs)
}

// layoutChoice is a layout with one candidate per group.
type layoutChoice struct {
	layout        *pb.Layout
	fragmentBytes uint64
	candidates    []candidate
	// unselected are the other candidates, best first.
	unselected []candidate
	// spareCount is the number of further sites that repair could use, up to spareSiteCount.
	spareCount int
	// roomPenalty is 1 if checkLayoutRoom refuses the layout, and otherwise 0.
	roomPenalty int
}

// newLayoutChoice returns a choice that has no candidates yet.
func newLayoutChoice(stripe *pb.Stripe, groupCount, dataFragmentCount int) (layoutChoice, error) {
	layout := &pb.Layout{DataGroupCount: uint32(groupCount - ParityGroupCount), DataFragmentCount: uint32(dataFragmentCount)}
	fragmentBytes, err := GetFragmentBytes(&pb.Stripe{
		Layout: layout, PayloadSize: stripe.PayloadSize, CountsAllocatedBytes: stripe.CountsAllocatedBytes,
		CountsTrailers: stripe.CountsTrailers,
	})
	return layoutChoice{layout: layout, fragmentBytes: fragmentBytes}, err
}

func (c layoutChoice) getPenalty() (penalty int) {
	for _, candidate := range c.candidates {
		penalty += candidate.penalty
	}
	return penalty
}

func compareLayouts(a, b layoutChoice) int {
	getOverhead := func(choice layoutChoice) float64 {
		groups, fragments := float64(choice.layout.DataGroupCount), float64(choice.layout.DataFragmentCount)
		return (groups + ParityGroupCount) / groups * (fragments + 1) / fragments
	}
	return cmp.Or(cmp.Compare(b.spareCount, a.spareCount), cmp.Compare(a.roomPenalty, b.roomPenalty),
		cmp.Compare(a.getPenalty(), b.getPenalty()), cmp.Compare(getOverhead(a), getOverhead(b)))
}

// selectWidestLayout returns the widest layout with dataFragmentCount that leaves spare sites,
// else the narrowest one if that fits, else a choice with no layout. It gives up groups, down to
// minFastGroupCount, if that keeps the stripe off links that are declared slow. AvoidSites costs no
// group: it is one writer's estimate, and a layout is permanent.
func (p *Planner) selectWidestLayout(stripe *pb.Stripe, groupCountLimit, dataFragmentCount int) (layoutChoice, error) {
	var widest layoutChoice
	for groupCount := groupCountLimit; groupCount >= minGroupCount; groupCount-- {
		if widest.layout != nil && widest.roomPenalty == 0 && groupCount < minFastGroupCount {
			break
		}
		choice, err := newLayoutChoice(stripe, groupCount, dataFragmentCount)
		if err != nil {
			return layoutChoice{}, err
		}
		if p.selectCandidates(stripe, &choice) && (len(choice.unselected) >= spareSiteCount || groupCount == minGroupCount) {
			usage := newLayoutUsage(stripe, choice.layout, choice.fragmentBytes)
			choice.spareCount = spareSiteCount
			if groupCount == minGroupCount {
				choice.spareCount = min(countTargetSites(p.Table, stripe, usage)-groupCount, spareSiteCount)
			}
			if checkLayoutRoom(p.Table, usage) != nil {
				choice.roomPenalty = 1
			} else if choice.candidates[groupCount-1].delaySeconds == 0 {
				return choice, nil
			}
			if widest.layout == nil || choice.roomPenalty < widest.roomPenalty {
				widest = choice
			}
		}
	}
	return widest, nil
}

// countTargetSites returns the number of sites that have the disks and a significant pledge for the groups of
// stripe. It includes those that are only down or full at present, because a layout outlasts that.
func countTargetSites(table *Table, stripe *pb.Stripe, usage *pb.LayoutUsage) int {
	rooms := slices.DeleteFunc(listSiteRooms(table, usage), func(room siteRoom) bool { return !isInRegion(room.site, stripe) })
	return len(newDemand(usage, rooms).significantIndexes)
}

// selectCandidates sets the candidates of choice, and reports whether each of its groups has one.
func (p *Planner) selectCandidates(stripe *pb.Stripe, choice *layoutChoice) bool {
	groupCount := int(choice.layout.DataGroupCount) + ParityGroupCount
	dataFragmentCount, fragmentBytes := int(choice.layout.DataFragmentCount), choice.fragmentBytes
	var candidates, excluded []candidate
	for _, site := range p.Table.Sites {
		if store := p.drawStore(site, dataFragmentCount, fragmentBytes); store != nil {
			candidate, ok := p.newCandidate(stripe, site, store, fragmentBytes*uint64(dataFragmentCount+1))
			if ok && p.IsExcluded != nil && p.IsExcluded(site.Name) {
				candidate.penalty++ // so that it is no alternative
				excluded = append(excluded, candidate)
			} else if ok {
				candidates = append(candidates, candidate)
			}
		}
	}
	if len(candidates) < groupCount {
		return false
	}
	p.estimateDelays(candidates, stripe.PayloadSize/uint64(choice.layout.DataGroupCount), groupCount)
	fills := make([]Fill, len(candidates))
	for i, candidate := range candidates {
		fills[i] = Fill{candidate.site.UsedBytes, candidate.site.PledgeBytes}
	}
	for _, index := range p.drawRestingIndexes(fills, groupCount, fragmentBytes*uint64(dataFragmentCount+1)) {
		candidates[index].score += restingScore
	}
	if stripe.PayloadSize < minBalancedPayloadSize {
		p.spreadScores(candidates, fragmentBytes*uint64(dataFragmentCount+1))
	}
	slices.SortFunc(candidates, compareCandidates)
	choice.candidates, choice.unselected = candidates[:groupCount], slices.Concat(candidates[groupCount:], excluded)
	return true
}

// estimateDelays sets delaySeconds of the candidates whose declared link would still be receiving
// sentBytes when the owner has sent all groupCount groups. A site that is far emptier than the rest
// is exempt, so that its pledge is not left unused.
func (p *Planner) estimateDelays(candidates []candidate, sentBytes uint64, groupCount int) {
	ownerRate, meanUse := p.Table.GetSite(p.OwnerSite).GetLinkBytesPerSecond(), 0.0
	isOwnerRateKnown := ownerRate > 0
	for _, candidate := range candidates {
		meanUse += candidate.score / float64(len(candidates))
		if !isOwnerRateKnown {
			ownerRate = max(ownerRate, candidate.site.LinkBytesPerSecond)
		}
	}
	for i, candidate := range candidates {
		if rate := candidate.site.LinkBytesPerSecond; rate > 0 && candidate.score > meanUse-maxUseDeficit {
			delay := float64(sentBytes)/float64(rate) - float64(sentBytes)*float64(groupCount)/float64(ownerRate)
			if delay > negligibleDelaySeconds {
				candidates[i].delaySeconds = delay
			}
		}
	}
}

// newCandidate reports false if site cannot take groupBytes of stripe.
func (p *Planner) newCandidate(stripe *pb.Stripe, site *pb.StorageSite, store *pb.StorageStore, groupBytes uint64) (candidate, bool) {
	if site.State != pb.SiteState_SITE_STATE_UP || !isInRegion(site, stripe) || getFreeBytes(site) < groupBytes {
		return candidate{}, false
	}
	return p.rankCandidate(site, store, groupBytes), true
}

func (p *Planner) rankCandidate(site *pb.StorageSite, store *pb.StorageStore, groupBytes uint64) candidate {
	result := candidate{site: site, store: store, score: p.getScore(site.UsedBytes, groupBytes, site.PledgeBytes)}
	if site.Name == p.OwnerSite {
		result.penalty++
	}
	if position := slices.Index(p.AvoidSites, site.Name); position >= 0 {
		result.penalty += 2 * (len(p.AvoidSites) - position)
	}
	return result
}

// getScore returns the used fraction of capacityBytes after adding between one and three times
// addedBytes. The noise keeps planners that share a view from all making the same choice.
func (p *Planner) getScore(usedBytes, addedBytes, capacityBytes uint64) float64 {
	return (float64(usedBytes) + float64(addedBytes)*(1+2*p.Random.Float64())) / float64(capacityBytes)
}

// selectStore returns the least full of stores that runs and has diskCount usable disks, or nil.
func selectStore(stores []*pb.StorageStore, diskCount int, fragmentBytes uint64) *pb.StorageStore {
	var best *pb.StorageStore
	var bestFraction float64
	for _, store := range stores {
		usableCount, usedFraction := measureStore(store, fragmentBytes)
		if !store.Down && usableCount >= diskCount && (best == nil || usedFraction < bestFraction) {
			best, bestFraction = store, usedFraction
		}
	}
	return best
}

// measureStore returns the number of disks of store that can take fragmentBytes, and how full they are.
func measureStore(store *pb.StorageStore, fragmentBytes uint64) (usableCount int, usedFraction float64) {
	var usedBytes, capacityBytes float64
	for _, disk := range store.Disks {
		if canStore(disk, fragmentBytes) {
			usableCount++
			usedBytes += float64(disk.UsedBytes)
			capacityBytes += float64(disk.CapacityBytes)
		}
	}
	return usableCount, usedBytes / max(capacityBytes, 1)
}

// assignDisks replaces the zeros in diskIDs with the least full usable disks of store that are in
// neither diskIDs nor excludedIDs. It reports whether there were enough. A disk comes first if the store's room for
// groups depends on its being part of each.
func (p *Planner) assignDisks(target candidate, diskIDs, excludedIDs []uint64, fragmentBytes uint64) bool {
	type scoredDisk struct {
		id           uint64
		failureCount int
		// surplusBytes is the disk's room beyond the getRoomPerFragment that is left after this group.
		surplusBytes uint64
		score        float64
	}
	store := target.store
	roomPerFragment := getRoomPerFragment(store, p.Table.getMaxFragmentCount(target.site, len(diskIDs)), fragmentBytes)
	disks, fills := make([]scoredDisk, 0, len(store.Disks)), make([]Fill, 0, len(store.Disks))
	for _, disk := range store.Disks {
		if canStore(disk, fragmentBytes) && !slices.Contains(diskIDs, disk.Id) && !slices.Contains(excludedIDs, disk.Id) {
			score := p.getScore(disk.UsedBytes, fragmentBytes, disk.CapacityBytes)
			surplusBytes := max(getDiskRoom(disk, fragmentBytes)+fragmentBytes, roomPerFragment) - roomPerFragment
			disks = append(disks, scoredDisk{disk.Id, p.countDiskFailures(disk.Id), surplusBytes, score})
			fills = append(fills, GetDiskFill(disk))
		}
	}
	for _, index := range p.drawRestingIndexes(fills, len(diskIDs), fragmentBytes) {
		disks[index].score += restingScore
		// Admission counts the room that a new stripe loses in this way, and rebalancing restores it. A repair needs it all.
		if target.isForNewStripe && roomPerFragment >= fills[index].CapacityBytes/minRestingRoomDivisor {
			disks[index].surplusBytes = 0
		}
	}
	slices.SortFunc(disks, func(a, b scoredDisk) int {
		return cmp.Or(cmp.Compare(a.failureCount, b.failureCount), cmp.Compare(b.surplusBytes, a.surplusBytes),
			cmp.Compare(a.score, b.score))
	})
	for i := range diskIDs {
		if diskIDs[i] == 0 {
			if len(disks) == 0 {
				return false
			}
			diskIDs[i], disks = disks[0].id, disks[1:]
		}
	}
	return true
}

func newGroup(target candidate, diskIDs []uint64) *pb.Group {
	group := &pb.Group{Site: target.site.Name, Store: target.store.Name, Fragments: make([]*pb.Fragment, len(diskIDs))}
	for i, diskID := range diskIDs {
		group.Fragments[i] = &pb.Fragment{DiskId: diskID}
	}
	return group
}

// explainRefusal names the first requirement of the narrowest layout that too few sites meet.
func (p *Planner) explainRefusal(stripe *pb.Stripe) error {
	narrowest, err := newLayoutChoice(stripe, minGroupCount, 1)
	if err != nil {
		return err
	}
	fragmentBytes := narrowest.fragmentBytes
	var legalSites, upSites, sitesWithDisks, sitesWithPledge []string
	for _, site := range p.Table.Sites {
		if !isInRegion(site, stripe) || site.State == pb.SiteState_SITE_STATE_LOST {
			continue
		}
		legalSites = append(legalSites, site.Name)
		if site.State != pb.SiteState_SITE_STATE_UP {
			continue
		}
		upSites = append(upSites, site.Name)
		if selectStore(site.Stores, 2, fragmentBytes) == nil {
			continue
		}
		sitesWithDisks = append(sitesWithDisks, site.Name)
		if getFreeBytes(site) >= 2*fragmentBytes {
			sitesWithPledge = append(sitesWithPledge, site.Name)
		}
	}
	switch {
	case len(legalSites) < minGroupCount:
		return newRefusal("too few legal sites in region %q: a stripe needs %d, and it has %d: %q", stripe.Region, minGroupCount, len(legalSites), legalSites)
	case len(upSites) < minGroupCount:
		return newRefusal("too few legal sites are up in region %q: a stripe needs %d, and only %d of %d are: %q",
			stripe.Region, minGroupCount, len(upSites), len(legalSites), upSites)
	case len(sitesWithDisks) < minGroupCount:
		return newRefusal("too few disks in region %q: a stripe needs %d sites with a running store that has 2 working disks with %s free, and found %d: %q",
			stripe.Region, minGroupCount, humanize.IBytes(fragmentBytes), len(sitesWithDisks), sitesWithDisks)
	default:
		return newRefusal("too few pledged bytes in region %q: a stripe of %s needs %d sites with %s of their pledge free, and found %d: %q",
			stripe.Region, humanize.IBytes(stripe.PayloadSize), minGroupCount, humanize.IBytes(2*fragmentBytes), len(sitesWithPledge), sitesWithPledge)
	}
}
