package check

import (
	"maps"
	"time"

	"github.com/fedstore/fedstore/internal/dev/chaos/history"
)

// minFillGap is the least difference of two disks' used fractions that explains a move between them. The product moves at 4%,
// but it also counts headers, trailers and pending moves, which a manifest omits.
const minFillGap = 0.01

type diskName struct{ site, disk string }

// diskFills follows the listings of the manifests.
type diskFills struct {
	capacityBytes map[diskName]uint64
	// previousBytes is usedBytes before the listing that began at listingTime.
	usedBytes, previousBytes map[diskName]int64
	listingTime              time.Duration
}

func newDiskFills(events []history.Event) *diskFills {
	fills := &diskFills{capacityBytes: map[diskName]uint64{}, usedBytes: map[diskName]int64{}}
	for event := range selectEvents(events, history.DiskSize) {
		fills.capacityBytes[diskName{event.Site, event.Disk}] = event.CapacityBytes
	}
	return fills
}

// recordManifest replaces previous, which may be nil, with the stripe of event.
func (f *diskFills) recordManifest(previous *history.Stripe, event history.Event) {
	if event.Start != f.listingTime {
		f.listingTime, f.previousBytes = event.Start, maps.Clone(f.usedBytes)
	}
	for sign, stripe := range map[int64]*history.Stripe{-1: previous, 1: event.Stripe} {
		if stripe != nil {
			for _, fragment := range stripe.Fragments {
				f.usedBytes[diskName{fragment.Site, fragment.Disk}] += sign * int64(fragment.Size)
			}
		}
	}
}

// isEmptier reports whether the previous listing had the disk of target emptier than that of source by minFillGap.
func (f *diskFills) isEmptier(target, source history.Fragment) bool {
	getFill := func(fragment history.Fragment) (fraction float64, isKnown bool) {
		name := diskName{fragment.Site, fragment.Disk}
		return float64(f.previousBytes[name]) / float64(f.capacityBytes[name]), f.capacityBytes[name] > 0
	}
	targetFill, isTargetKnown := getFill(target)
	sourceFill, isSourceKnown := getFill(source)
	return isTargetKnown && isSourceKnown && sourceFill-targetFill > minFillGap
}

// countMoves returns how many fragments the listings showed at another site, and on another disk of their site.
func countMoves(events []history.Event) (siteMoveCount, diskMoveCount int) {
	lastFragments := map[uint64][]history.Fragment{}
	for event := range selectEvents(events, history.Manifest) {
		previous, next := lastFragments[event.Stripe.ID], event.Stripe.Fragments
		for index := range min(len(previous), len(next)) {
			if previous[index].Site != next[index].Site {
				siteMoveCount++
			} else if previous[index].Disk != next[index].Disk {
				diskMoveCount++
			}
		}
		lastFragments[event.Stripe.ID] = next
	}
	return siteMoveCount, diskMoveCount
}
