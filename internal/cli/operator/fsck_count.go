package operator

import (
	"context"
	"fmt"
	"hash/maphash"
	"slices"
	"sync"

	"github.com/fedstore/fedstore/internal/base/pb"
)

// digestBucketCount bounds the summary of one store to about 600 KiB.
const digestBucketCount = 1 << 14

var digestSeed = maphash.MakeSeed()

// storeSummary describes what the manifests require of one store, by stripe ID modulo digestBucketCount.
type storeSummary map[uint64]digestBucket

// digestBucket has the number of its fragments, and the sum of the hashes of their records.
type digestBucket struct{ fragmentCount, digest uint64 }

// compareCounts checks the stores that report only how many fragments they checked. A bucket that is
// the same before and after a check was required throughout it, which bounds the count from below.
func (r *fsckRun) compareCounts(ctx context.Context, stores []*storeCheck) error {
	for isRetry := false; len(stores) > 0; isRetry = true {
		before, err := r.summarizeManifests(ctx, stores)
		if err != nil {
			for _, store := range stores {
				store.err = err
			}
			return err
		}
		var checks sync.WaitGroup
		for _, store := range stores {
			checks.Go(func() { store.receiveCheck(ctx, func(*pb.StoreGroup) {}) })
		}
		checks.Wait()
		after, err := r.summarizeManifests(ctx, stores)
		if err != nil {
			return err
		}
		stores = slices.DeleteFunc(stores, func(store *storeCheck) bool {
			return store.compareCount(before[store.name], after[store.name], isRetry)
		})
	}
	return nil
}

// summarizeManifests returns the summaries of stores by name.
func (r *fsckRun) summarizeManifests(ctx context.Context, stores []*storeCheck) (map[string]storeSummary, error) {
	summaries := map[string]storeSummary{}
	for _, store := range stores {
		summaries[store.name] = storeSummary{}
	}
	return summaries, r.scanStripes(ctx, 0, func(stripe *pb.Stripe) error {
		required := r.listRequiredFragments(stripe)
		for name, summary := range summaries {
			for _, record := range required[name] {
				bucket := summary[stripe.Id%digestBucketCount]
				bucket.fragmentCount++
				bucket.digest += maphash.Comparable(digestSeed, record)
				summary[stripe.Id%digestBucketCount] = bucket
			}
		}
		return nil
	})
}

// compareCount records the result of the store's check, or returns false if it needs a retry.
func (c *storeCheck) compareCount(before, after storeSummary, isRetry bool) (isFinal bool) {
	c.checkedCount, c.requiredCount = c.progress.GetCheckedCount(), 0
	var minCount uint64
	for index, bucket := range after {
		c.requiredCount += bucket.fragmentCount
		if before[index] == bucket {
			minCount += bucket.fragmentCount
		}
	}
	isUnchanged := minCount == c.requiredCount && len(before) == len(after)
	switch {
	case c.err != nil:
		return true
	case c.checkedCount < minCount:
		c.unverified[0] = diskCount{fragmentCount: minCount - c.checkedCount}
	case isUnchanged && c.checkedCount > minCount:
		// A stripe may have been committed and deleted during the check. A retry must not hide a
		// problem that the store has corrected since.
		progress := c.progress
		if !isRetry && progress.MissingCount+progress.CorruptCount+progress.OrphanCount+progress.ViolationCount == 0 {
			return false
		}
		c.unexpected[0] = diskCount{fragmentCount: c.checkedCount - minCount}
	}
	c.run.printProblems(c.name, []string{fmt.Sprintf("its release reports no disks or hashes, so only counts were "+
		"compared: %d fragments checked, %d required throughout the check, %d at its end",
		c.checkedCount, minCount, c.requiredCount)})
	return true
}
