package simulation

import (
	"errors"
	"fmt"
	"slices"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/state/durability"
	"github.com/fedstore/fedstore/internal/state/durability/contentstate"
	"github.com/fedstore/fedstore/internal/state/durability/keyspace"
	"github.com/fedstore/fedstore/internal/state/durability/stripestate"
	"github.com/fedstore/fedstore/internal/state/placement"
)

// CheckSafety returns an error unless the state is consistent, the stripe counts are right, every
// saved file has its copy, and every fragment of a manifest is on its disk or was wiped with it.
func (w *Workload) CheckSafety() error {
	view := w.log.GetCurrentView()
	errs := []error{w.violation}
	checker := durability.Checker{Reader: view, ReportViolation: func(problem string) { errs = append(errs, errors.New(problem)) }}
	errs = append(errs, checker.Run(), checkCounts(view))
	if w.blobs != nil {
		errs = append(errs, w.blobs.checkSnapshots(view))
	}
	for _, file := range w.savedFiles {
		if requireValue(contentstate.GetCopy(view, file.CollectionId, file.Path, file.Hash)) == nil {
			errs = append(errs, fmt.Errorf("saved file %q has no copy", file.Path))
		}
	}
	return errors.Join(append(errs, stripestate.ScanStripes(view, 0, func(stripe *pb.Stripe) error {
		for groupIndex, group := range stripe.Groups {
			for fragmentIndex, fragment := range group.Fragments {
				holder := w.getStore(group.Site).getDisk(fragment.DiskId)
				file, found := holder.files[stripe.Id]
				if stripe.State == pb.StripeState_STRIPE_STATE_COMMITTED && !holder.isWiped && (!found || file.groupIndex != groupIndex || file.fragmentIndex != fragmentIndex) {
					return fmt.Errorf("fragment %d of group %d of stripe %d is not on disk %d of %s", fragmentIndex, groupIndex, stripe.Id, holder.id, group.Site)
				}
			}
		}
		return nil
	}))...)
}

// checkCounts compares stripestate.CountStripes with a scan of the manifests.
func checkCounts(reader kv.Reader) error {
	table := requireValue(keyspace.LoadSiteTable(reader))
	actual := requireValue(stripestate.CountStripes(reader, table))
	byMargin, degradedCount := make([]uint64, 3), uint64(0)
	err := stripestate.ScanStripes(reader, 0, func(stripe *pb.Stripe) error {
		margin, failedCount := 2, 0
		for _, group := range stripe.Groups {
			failedCount += placement.CountFailedDisks(table.GetStore(group.Site, group.Store), group)
			if !table.IsReadable(group) {
				margin--
			}
		}
		if stripe.State == pb.StripeState_STRIPE_STATE_COMMITTED && margin >= 0 {
			byMargin[margin]++
			if margin < 2 || failedCount > 0 {
				degradedCount++
			}
		}
		return nil
	})
	if err == nil && (!slices.Equal(byMargin, actual.ByMargin) || degradedCount != actual.Degraded) {
		err = fmt.Errorf("the manifests have %v stripes by margin and %d degraded, but the counts are %v", byMargin, degradedCount, actual)
	}
	return err
}

// CheckConvergence returns an error until, after StopFaults, every stripe has all its fragments,
// nothing is reserved or pending, and the disks hold no other file.
func (w *Workload) CheckConvergence() error {
	view, expectedFileCount := w.log.GetCurrentView(), 0
	err := stripestate.ScanStripes(view, 0, func(stripe *pb.Stripe) error {
		if stripe.State != pb.StripeState_STRIPE_STATE_COMMITTED || stripe.ReferenceCount == 0 || len(stripe.PendingGroups) > 0 {
			return fmt.Errorf("stripe %d is reserved, unreferenced or being repaired: %v", stripe.Id, stripe)
		}
		for groupIndex, group := range stripe.Groups {
			expectedFileCount += len(group.Fragments)
			if w.getStore(group.Site).countIntactFragments(stripe.Id, groupIndex, group, func(*disk) bool { return true }) < len(group.Fragments) {
				return fmt.Errorf("group %d of stripe %d is degraded: %v", groupIndex, stripe.Id, stripe)
			}
		}
		return nil
	})
	fileCount := 0
	for _, s := range w.stores {
		for _, current := range s.disks {
			fileCount += len(current.files)
		}
	}
	if err == nil && fileCount != expectedFileCount {
		err = fmt.Errorf("the disks hold %d fragments, and the manifests name %d", fileCount, expectedFileCount)
	}
	if err == nil && w.blobs != nil {
		err = errors.Join(w.blobs.checkNothingLeft(view), w.blobs.checkNoGarbage(view))
	}
	return err
}
