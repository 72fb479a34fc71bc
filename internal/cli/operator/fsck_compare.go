package operator

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
)

const (
	// maxDifferenceCount is the limit of one CheckStripes request.
	maxDifferenceCount = 1024
	// maxRecheckCount allows a group to be committed, moved several times and deleted during its rechecks.
	maxRecheckCount = 8
	// maxSkippedStripeCount manifests are cheaper to skip than a new listing is to start.
	maxSkippedStripeCount = 1000
	// fsckProgressInterval spaces the messages from which a killed check can be resumed.
	fsckProgressInterval = time.Minute
)

// difference is a stripe for which a store checked other fragments than its manifest requires. The two
// were read at different times, so a write, a repair or a deletion may be the cause.
type difference struct {
	store    *storeCheck
	stripeID uint64
	// required and checked are from the last recheck.
	required, checked []fragmentRecord
}

// fragmentComparison joins the manifests with the listings of the stores, all in the order of stripe IDs.
type fragmentComparison struct {
	*fsckRun
	stores       map[string]*storeCheck
	differences  []*difference
	lastProgress time.Time
}

// compareFragments checks the stores that list their groups. It adds to stores those that only a manifest names.
func (r *fsckRun) compareFragments(ctx context.Context, stores map[string]*storeCheck) error {
	for _, store := range stores {
		if store.err == nil {
			store.startCheck(ctx)
		}
	}
	c := &fragmentComparison{fsckRun: r, stores: stores, lastProgress: time.Now()}
	var comparisonError error
	err := r.scanStripes(ctx, r.startAfter, func(stripe *pb.Stripe) error {
		if comparisonError = c.compareStripe(ctx, stripe); comparisonError == nil {
			comparisonError = c.recordProgress(ctx, stripe.Id)
		}
		if comparisonError != nil {
			return errScanStopped
		}
		return nil
	})
	if comparisonError != nil {
		err = comparisonError
	}
	if err == nil {
		err = c.compareStripe(ctx, &pb.Stripe{Id: math.MaxUint64})
	}
	if err == nil {
		return c.resolveDifferences(ctx)
	}
	// The stores still finish, and report their own problems.
	for _, store := range stores {
		for group := store.takeGroup(math.MaxUint64); group != nil; group = store.takeGroup(math.MaxUint64) {
			store.checkedCount += uint64(len(group.GetGroup().GetFragments()))
		}
	}
	return err
}

// recordProgress advances the position from which the check can be resumed, unless a difference is unresolved.
func (c *fragmentComparison) recordProgress(ctx context.Context, stripeID uint64) error {
	isMessageDue := time.Since(c.lastProgress) >= fsckProgressInterval
	if isMessageDue {
		if err := c.resolveDifferences(ctx); err != nil {
			return err
		}
	}
	if len(c.differences) > 0 {
		return nil
	}
	c.lastStripeID = stripeID
	for _, store := range c.stores {
		if !store.hasFailed() {
			store.finishedStripeID = stripeID
		}
	}
	if isMessageDue {
		c.lastProgress = time.Now()
		c.printProblems("progress", []string{fmt.Sprintf("at stripe %d; --start-after %d resumes this check",
			stripeID, c.getResumePosition(c.stores))})
	}
	return nil
}

// errScanStopped ends scanStripes, which would resume after an error with code Unavailable.
var errScanStopped = errors.New("the scan of the manifests was stopped")

// compareStripe consumes every listing up to stripe.
func (c *fragmentComparison) compareStripe(ctx context.Context, stripe *pb.Stripe) error {
	required := c.listRequiredFragments(stripe)
	for _, group := range stripe.Groups {
		if name := getStoreName(group); required[name] != nil && c.stores[name] == nil {
			c.stores[name] = newStoreCheck(c.fsckRun, group)
		}
	}
	for name, store := range c.stores {
		group := store.takeGroup(stripe.Id)
		for ; group != nil && group.GetStripe().GetId() < stripe.Id; group = store.takeGroup(stripe.Id) {
			if err := c.addDifference(ctx, store, group.GetStripe().GetId()); err != nil {
				return err
			}
		}
		if checked := listCheckedFragments(group); slices.Equal(required[name], checked) || store.hasFailed() {
			store.addStripe(required[name], checked)
		} else if err := c.addDifference(ctx, store, stripe.Id); err != nil {
			return err
		}
	}
	return nil
}

func (c *fragmentComparison) addDifference(ctx context.Context, store *storeCheck, stripeID uint64) error {
	c.differences = append(c.differences, &difference{store: store, stripeID: stripeID})
	if len(c.differences) < maxDifferenceCount {
		return nil
	}
	return c.resolveDifferences(ctx)
}

// resolveDifferences alternates linearizable reads of the manifests and of the stores. A placement never
// returns once it has ended, so a side that gives the same placement twice had it during the other side's
// read in between. Two equal rounds that still differ are therefore not the effect of a concurrent change.
func (c *fragmentComparison) resolveDifferences(ctx context.Context) error {
	for round := 0; len(c.differences) > 0; round++ {
		if round == maxRecheckCount {
			return errcode.New(errcode.Unavailable, "the group of stripe %d at store %s changed in each of %d rechecks",
				c.differences[0].stripeID, c.differences[0].store.name, maxRecheckCount)
		}
		stripeIDs := map[*storeCheck][]uint64{}
		for _, d := range c.differences {
			stripeIDs[d.store] = append(stripeIDs[d.store], d.stripeID)
		}
		manifests, err := c.readManifests(ctx, slices.Concat(slices.Collect(maps.Values(stripeIDs))...))
		if err != nil {
			return err
		}
		verified := recheckStores(ctx, stripeIDs)
		c.differences = slices.DeleteFunc(c.differences, func(d *difference) bool {
			required := c.listRequiredFragments(manifests[d.stripeID])[d.store.name]
			checked := verified[d.store][d.stripeID]
			isStable := round > 0 && slices.Equal(required, d.required) && slices.Equal(checked, d.checked)
			d.required, d.checked = required, checked
			isResolved := isStable || slices.Equal(required, checked) || d.store.hasFailed()
			if isResolved {
				d.store.addStripe(required, checked)
			}
			return isResolved
		})
	}
	return nil
}

// recheckStores calls recheckStripes of the stores concurrently.
func recheckStores(
	ctx context.Context, stripeIDs map[*storeCheck][]uint64,
) map[*storeCheck]map[uint64][]fragmentRecord {
	verified := map[*storeCheck]map[uint64][]fragmentRecord{}
	var mutex sync.Mutex
	var rechecks sync.WaitGroup
	for store, ids := range stripeIDs {
		rechecks.Go(func() {
			fragments := store.recheckStripes(ctx, ids)
			mutex.Lock()
			defer mutex.Unlock()
			verified[store] = fragments
		})
	}
	rechecks.Wait()
	return verified
}

// readManifests returns those of the stripes that exist, by ID. It sorts stripeIDs.
func (s session) readManifests(ctx context.Context, stripeIDs []uint64) (map[uint64]*pb.Stripe, error) {
	slices.Sort(stripeIDs)
	manifests := map[uint64]*pb.Stripe{}
	for len(stripeIDs) > 0 {
		err := s.scanStripes(ctx, stripeIDs[0]-1, func(stripe *pb.Stripe) error {
			for ; len(stripeIDs) > 0 && stripeIDs[0] <= stripe.Id; stripeIDs = stripeIDs[1:] {
				if stripeIDs[0] == stripe.Id {
					manifests[stripe.Id] = stripe
				}
			}
			if len(stripeIDs) == 0 || stripeIDs[0]-stripe.Id > maxSkippedStripeCount {
				return errScanStopped
			}
			return nil
		})
		if !errors.Is(err, errScanStopped) {
			return manifests, err
		}
	}
	return manifests, nil
}
