package repair

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/state/durability/stripestate"
	"github.com/fedstore/fedstore/internal/state/placement"
)

const (
	// maxHistorySize bounds the groups in an attemptHistory, to about 30 MiB. The others enter in a later scan.
	maxHistorySize = 16384
	// maxTargetsPerGroup lets the attempts omit each disk of the widest group in turn, at several stores.
	maxTargetsPerGroup = 32
	// minReportedFailureCount is the number of failures of one repair that raises a warning.
	minReportedFailureCount = 3
	// storeFailureLifetime is how long other groups avoid a store at which several have failed.
	storeFailureLifetime = 15 * time.Minute
)

type groupKey struct {
	stripeID   uint64
	groupIndex int
}

// attempts lists the targets that were proposed to replace source.
type attempts struct {
	source  *pb.Group
	targets []*pb.Group
	// level is that of the last scan that visited the group, and isVisited is set until that scan ends.
	level     priority
	isVisited bool
	// isCounted is set once the failure of the first target is in a storeFailures.
	isCounted bool
}

// attemptHistory detects failed repairs: a group that is unchanged, and has no pending target, failed at all
// the targets proposed for it. A new leader starts without it, which costs one more failure.
type attemptHistory map[groupKey]*attempts

// visitGroup keeps the entry of a group for another scan, and returns its targets.
func (h attemptHistory) visitGroup(level priority, stripe *pb.Stripe, groupIndex int) []*pb.Group {
	key, current := groupKey{stripe.Id, groupIndex}, stripe.Groups[groupIndex]
	entry := h[key]
	if entry == nil || entry.source.Generation != current.Generation || !placement.HasSameDisks(entry.source, current) {
		delete(h, key)
		return nil
	}
	entry.level, entry.isVisited = level, true
	return entry.targets
}

func (h attemptHistory) recordTarget(level priority, stripe *pb.Stripe, groupIndex int, target *pb.Group) {
	targets := append(h.visitGroup(level, stripe, groupIndex), target)
	if len(targets) > 1 || len(h) < maxHistorySize {
		h[groupKey{stripe.Id, groupIndex}] = &attempts{
			source: proto.CloneOf(stripe.Groups[groupIndex]), level: level, isVisited: true,
			targets: targets[max(len(targets)-maxTargetsPerGroup, 0):],
		}
	}
}

// hasFewAttempts reports whether targets were proposed for a group, but it has not failed repeatedly before the last.
func (h attemptHistory) hasFewAttempts(key groupKey) bool {
	return h[key] != nil && len(h[key].targets) <= minReportedFailureCount
}

// endScan drops the groups that the scan of level no longer found.
func (h attemptHistory) endScan(level priority) {
	maps.DeleteFunc(h, func(_ groupKey, entry *attempts) bool { return entry.level == level && !entry.isVisited })
	for _, entry := range h {
		entry.isVisited = entry.isVisited && entry.level != level
	}
}

// storeFailures counts the groups whose first attempt failed at a store while it had stripeCount stripes. Later
// attempts do not count, since they may fail at every store.
type storeFailures struct {
	groupCount  int
	stripeCount uint64
	lastNanos   int64
}

func (p *pass) getStoreFailureCount(store *pb.StorageStore) int {
	failures := p.storeFailures[store.Id]
	if failures.stripeCount != stripestate.GetSharedStripeCount(store, store) ||
		p.hasElapsed(failures.lastNanos, storeFailureLifetime) {
		return 0
	}
	return failures.groupCount
}

func (p *pass) recordStoreFailure(target *pb.Group) {
	store := p.table.GetStore(target.Site, target.Store)
	if store == nil {
		return // The store has left the table since the attempt.
	}
	p.storeFailures[store.Id] = storeFailures{
		p.getStoreFailureCount(store) + 1, stripestate.GetSharedStripeCount(store, store), p.nowNanos,
	}
}

// listFailingStores returns minReportedFailureCount targets, without disks, for each store at which that many groups
// have failed. Evictions run one at a time, so they cannot afford a failure for each group.
func (p *pass) listFailingStores() (targets []*pb.Group) {
	if len(p.storeFailures) == 0 {
		return nil
	}
	for _, site := range p.table.Sites {
		for _, store := range site.Stores {
			if p.getStoreFailureCount(store) >= minReportedFailureCount {
				target := &pb.Group{Site: site.Name, Store: store.Name}
				targets = append(targets, slices.Repeat([]*pb.Group{target}, minReportedFailureCount)...)
			}
		}
	}
	return targets
}

// obstacles describes one group of a scan that has no target, one whose repair fails repeatedly, one that waits
// for its collection's confirmation, and one that waits for the end of a pause.
type obstacles struct{ missingTarget, repeatedFailure, suspension, pause string }

// selectGroup prepares the planner for one group of job, which has no pending target.
func (p *pass) selectGroup(job *job, groupIndex int) {
	failed := p.history.visitGroup(p.level, job.stripe, groupIndex)
	if entry := p.history[groupKey{job.stripe.Id, groupIndex}]; len(failed) == 1 && !entry.isCounted {
		entry.isCounted = true
		p.recordStoreFailure(failed[0])
	}
	p.planner.FailedTargets = append(p.listFailingStores(), failed...)
	p.reportFailures(job, groupIndex, failed)
}

func (p *pass) reportFailures(job *job, groupIndex int, failed []*pb.Group) {
	if len(failed) >= minReportedFailureCount && p.obstacles.repeatedFailure == "" {
		last := failed[len(failed)-1]
		p.obstacles.repeatedFailure = fmt.Sprintf("the repair of group %d of stripe %d has failed at least %d times, "+
			"last at store %s@%s, whose log has the cause", groupIndex, job.stripe.Id, len(failed), last.Store, last.Site)
	}
}

// hasFailedAt reports whether the repair of the selected group has failed repeatedly at a store.
func (p *pass) hasFailedAt(siteName, storeName string) bool {
	return p.planner.CountStoreFailures(siteName, storeName) >= minReportedFailureCount
}

// hasFailedLocally reports whether the repair of a group fails repeatedly, and last did so inside its site.
func (p *pass) hasFailedLocally(job *job, groupIndex int) bool {
	failed := p.history.visitGroup(p.level, job.stripe, groupIndex)
	return len(failed) >= minReportedFailureCount && failed[len(failed)-1].Site == job.stripe.Groups[groupIndex].Site
}

func (p *pass) reportMissingTarget(job *job, groupIndex int) {
	if p.obstacles.missingTarget == "" {
		getExclusion := func(site string) string { return string(p.getExclusion(job, groupIndex, site)) }
		p.obstacles.missingTarget = placement.ExplainMissingTarget(p.table, job.stripe, groupIndex, job.fragmentBytes, getExclusion) +
			"; add a site, disks or pledged bytes, or replace failed disks"
	}
}

// reportPausedTarget reports whether a site could take a group that has no target, if it resumed repair.
func (p *pass) reportPausedTarget(job *job, groupIndex int) bool {
	planner := p.planner
	planner.IsExcluded = func(site string) bool { return p.getExclusion(job, groupIndex, site) != exclusionPause }
	targets := planner.ListReplacements(job.stripe, groupIndex, job.fragmentBytes)
	if len(targets) > 0 {
		p.reportPause(job, groupIndex, targets[0].Site)
	}
	return len(targets) > 0
}

func (p *pass) reportPause(job *job, groupIndex int, site string) {
	if p.obstacles.pause == "" {
		p.obstacles.pause = fmt.Sprintf("group %d of stripe %d waits for site %s, which has paused repair; "+
			"its administrator can run 'fedstore site set %s --resume repair'", groupIndex, job.stripe.Id, site, site)
	}
}

func (p *pass) reportSuspension(job *job) {
	if p.obstacles.suspension == "" {
		p.obstacles.suspension = fmt.Sprintf("stripe %d gets no new site until its owner runs 'fedstore restore confirm'; "+
			"'fedstore restore status' lists the owners", job.stripe.Id)
	}
}

// ListWarnings says why groups were not repaired or moved by the last complete scans, the most urgent first.
func (s *Scheduler) ListWarnings() (warnings []*pb.Warning) {
	var first obstacles
	for _, scan := range s.scans {
		first.missingTarget = cmp.Or(first.missingTarget, scan.reported.missingTarget)
		first.repeatedFailure = cmp.Or(first.repeatedFailure, scan.reported.repeatedFailure)
		first.suspension = cmp.Or(first.suspension, scan.reported.suspension)
		first.pause = cmp.Or(first.pause, scan.reported.pause)
	}
	if first.missingTarget != "" {
		warnings = append(warnings, &pb.Warning{Kind: "repair_without_target", Message: first.missingTarget})
	}
	if first.repeatedFailure != "" {
		warnings = append(warnings, &pb.Warning{Kind: "repair_failing", Message: first.repeatedFailure})
	}
	if first.suspension != "" {
		warnings = append(warnings, &pb.Warning{Kind: "repair_suspended", Message: first.suspension})
	}
	if first.pause != "" {
		warnings = append(warnings, &pb.Warning{Kind: "repair_paused", Message: first.pause})
	}
	return warnings
}
