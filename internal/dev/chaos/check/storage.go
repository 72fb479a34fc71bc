package check

import (
	"fmt"
	"slices"
	"time"

	"github.com/fedstore/fedstore/internal/dev/chaos/history"
)

// checkPlacement applies the placement rules to every manifest and every sample of the disks: one
// group per site, one fragment per disk, only sites of the stripe's region, and no more than a pledge.
func checkPlacement(events []history.Event) []Violation {
	sites, regions := map[string]history.Event{}, map[uint64]string{}
	for event := range selectEvents(events, history.Setup, history.Manifest) {
		if event.Kind == history.Setup {
			sites[event.Site] = event
		} else if event.Stripe.State != history.DeletedState {
			regions[event.Stripe.ID] = event.Stripe.Region
		}
	}
	var violations []Violation
	for event := range selectEvents(events, history.Manifest, history.DiskSample) {
		if err := validateFragments(event.Stripe.Fragments, regions[event.Stripe.ID], sites); err != nil {
			violations = append(violations, newEventViolation(event, "stripe %d: %v", event.Stripe.ID, err))
		} else if err := validateLayout(*event.Stripe); event.Kind == history.Manifest && event.Stripe.State != history.DeletedState && err != nil {
			violations = append(violations, newEventViolation(event, "stripe %d: %v", event.Stripe.ID, err))
		}
	}
	for event := range selectEvents(events, history.SiteUsage) {
		if pledgedBytes := sites[event.Site].PledgedBytes; event.UsedBytes > pledgedBytes {
			violations = append(violations, newEventViolation(event, "%s holds %d bytes, above its pledge of %d", event.Site, event.UsedBytes, pledgedBytes))
		}
	}
	return violations
}

// validateFragments skips the region rule if region is "", for a stripe that no listing showed.
func validateFragments(fragments []history.Fragment, region string, sites map[string]history.Event) error {
	bySite, byDisk := map[string]history.Fragment{}, map[string]history.Fragment{}
	for _, fragment := range fragments {
		if other, exists := bySite[fragment.Site]; exists && other.Group != fragment.Group {
			return fmt.Errorf("%s has two groups: %+v and %+v", fragment.Site, other, fragment)
		}
		if other, exists := byDisk[fragment.Site+fragment.Disk]; exists {
			return fmt.Errorf("disk %s of %s has two fragments: %+v and %+v", fragment.Disk, fragment.Site, other, fragment)
		}
		if region != "" && !slices.Contains(sites[fragment.Site].Regions, region) {
			return fmt.Errorf("%s is outside region %q, but has %+v", fragment.Site, region, fragment)
		}
		bySite[fragment.Site], byDisk[fragment.Site+fragment.Disk] = fragment, fragment
	}
	return nil
}

// validateLayout requires two global parity groups, one local parity fragment, and every fragment.
func validateLayout(stripe history.Stripe) error {
	var dataGroupCount, dataFragmentCount int
	if _, err := fmt.Sscanf(stripe.Layout, "%d+2 x %d+1", &dataGroupCount, &dataFragmentCount); err != nil {
		return fmt.Errorf("layout %q is not K+2 x R+1", stripe.Layout)
	}
	positions := map[[2]int]bool{}
	for _, fragment := range stripe.Fragments {
		positions[[2]int{fragment.Group, fragment.Index}] = true
	}
	if expectedCount := (dataGroupCount + 2) * (dataFragmentCount + 1); len(positions) != expectedCount {
		return fmt.Errorf("layout %q has %d fragments, expected %d", stripe.Layout, len(positions), expectedCount)
	}
	return nil
}

// checkManifestForks requires the listings, which are linearizable and were made one after another at
// different sites, to show one line of descent for each stripe.
func checkManifestForks(events []history.Event) []Violation {
	lastEvents, faults := map[uint64]history.Event{}, slices.Collect(selectEvents(events, history.Fault))
	fills := newDiskFills(events)
	var violations []Violation
	for event := range selectEvents(events, history.Manifest) {
		fills.recordManifest(lastEvents[event.Stripe.ID].Stripe, event)
		if previous, exists := lastEvents[event.Stripe.ID]; exists {
			if err := validateSuccessor(*previous.Stripe, event, faults, fills); err != nil {
				violations = append(violations, newViolation([]history.Event{previous, event}, "stripe %d: %v", event.Stripe.ID, err))
			}
		}
		lastEvents[event.Stripe.ID] = event
	}
	return violations
}

// validateSuccessor requires that states and generations only advance, that committed hashes never
// change, and that a fragment moves within a generation only inside its site, and off a faulty disk or to an emptier one.
func validateSuccessor(previous history.Stripe, event history.Event, faults []history.Event, fills *diskFills) error {
	next, states := *event.Stripe, []string{history.ReservedState, history.CommittedState, history.DeletedState}
	if slices.Index(states, next.State) < max(0, slices.Index(states, previous.State)) {
		return fmt.Errorf("state %q follows %q", next.State, previous.State)
	}
	if next.State == history.DeletedState {
		return nil
	}
	if next.Region != previous.Region || next.Layout != previous.Layout || len(next.Fragments) != len(previous.Fragments) {
		return fmt.Errorf("%d fragments of layout %q in %q follow %d of %q in %q",
			len(next.Fragments), next.Layout, next.Region, len(previous.Fragments), previous.Layout, previous.Region)
	}
	for index, fragment := range next.Fragments {
		old := previous.Fragments[index]
		isSameContent := fragment.Group == old.Group && fragment.Index == old.Index && (fragment.Hash == old.Hash || previous.State == history.ReservedState)
		isLegalDisk := fragment.Disk == old.Disk || fills.isEmptier(fragment, old) || slices.ContainsFunc(faults, func(fault history.Event) bool {
			return fault.Start <= event.End && slices.Contains(fault.Sites, old.Site) && fault.Disk == old.Disk
		})
		isLegalLocation := fragment.Generation > old.Generation || (fragment.Generation == old.Generation && fragment.Site == old.Site && isLegalDisk)
		if !isSameContent || !isLegalLocation {
			return fmt.Errorf("%+v follows %+v", fragment, old)
		}
	}
	return nil
}

func isDiskDamaged(faults []history.Event, site, disk string, at time.Duration) bool {
	return slices.ContainsFunc(faults, func(fault history.Event) bool {
		return fault.Start <= at && slices.Contains(fault.Sites, site) && (fault.Disk == AllDisks || fault.Disk == disk)
	})
}

// checkFragmentPresence requires a fault on the disk to explain each fragment that a committed
// manifest lists and the disk lacks.
func checkFragmentPresence(events []history.Event) []Violation {
	faults := slices.Collect(selectEvents(events, history.Fault))
	var violations []Violation
	for event := range selectEvents(events, history.MissingFragment) {
		if !isDiskDamaged(faults, event.Site, event.Disk, event.End) {
			violations = append(violations, newEventViolation(event, "stripe %d lists %+v, which is not on its undamaged disk", event.Stripe.ID, event.Stripe.Fragments[0]))
		}
	}
	return violations
}

// checkForeignDisks permits no change to a disk of another federation.
func checkForeignDisks(events []history.Event) []Violation {
	var violations []Violation
	for event := range selectEvents(events, history.ForeignWrite) {
		violations = append(violations, newEventViolation(event, "%s changed a disk of another federation", event.Site))
	}
	return violations
}

// AllDisks is the Disk of a fault that damages a whole site.
const AllDisks = "all"

// checkReplicas requires equal digests of a group's state at equal log positions.
func checkReplicas(events []history.Event) []Violation {
	firstEvents := map[string]history.Event{}
	var violations []Violation
	for event := range selectEvents(events, history.ReplicaDigest) {
		key := fmt.Sprintf("group %s at log index %d", event.Name, event.LogIndex)
		if first, exists := firstEvents[key]; !exists {
			firstEvents[key] = event
		} else if first.Hash != event.Hash {
			violations = append(violations, newViolation([]history.Event{first, event}, "%s differs between %s and %s", key, first.Site, event.Site))
		}
	}
	return violations
}
