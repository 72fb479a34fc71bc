package chaos

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync"
	"time"

	"github.com/fedstore/fedstore/internal/dev/chaos/check"
	"github.com/fedstore/fedstore/internal/dev/chaos/history"
)

const (
	// diskBlockSize is the unit in which pledges count a fragment.
	diskBlockSize = 4096
	// blobRecoveryDuration is how long the blobOwners continue after the faults, beside the repairs.
	blobRecoveryDuration = 20 * time.Second
)

// reclaimBlobs lets the blobOwners continue. One then releases all its data, another prunes all except fixedPath,
// and both wait until the space has been reclaimed. The third keeps its snapshots.
func (c *campaign) reclaimBlobs(ctx context.Context, faultEndTime time.Duration) {
	var group sync.WaitGroup
	for index, owner := range shuffleItems(c.newRandom("reclamation"), c.blobOwners) {
		group.Go(func() {
			stopClients := startTasks(ctx, owner.getTasks(ctx, "recovery")...)
			sleepFor(ctx, blobRecoveryDuration)
			stopClients()
			// Pruning needs the owner's agent, for the last snapshot and for the compaction.
			if index == 0 && c.isSiteIntact(owner.site) {
				owner.awaitReclamation(ctx, faultEndTime, owner.pruneEditedFiles, fixedFileSize+maxRecordOverhead)
			} else if index < 2 {
				owner.awaitReclamation(ctx, faultEndTime, owner.releaseCollection, 0)
			}
		})
	}
	group.Wait()
}

// awaitReclamation repeats release until it succeeds, and then waits for verifyReclamation.
func (o *blobOwner) awaitReclamation(
	ctx context.Context, faultEndTime time.Duration, release func(context.Context) error, maxPayloadSize uint64,
) {
	event, isReleased := history.Event{Kind: history.Reclaim, Start: faultEndTime, Name: o.collection}, false
	o.awaitCondition(ctx, event, check.RedundancyRecoveryLimit, func(ctx context.Context) error {
		if !isReleased {
			if err := release(ctx); err != nil {
				return err
			}
			isReleased = true
		}
		return o.verifyReclamation(ctx, maxPayloadSize)
	})
}

// isSiteIntact reports whether all nodes of site run and can be reached, once the faults have ended.
func (c *campaign) isSiteIntact(site string) bool {
	_, hasLastingFault := c.damage.getLastingFault(site)
	return c.damage.isRunning(site) && !hasLastingFault
}

func (o *blobOwner) releaseCollection(ctx context.Context) error {
	event := history.Event{Kind: history.ReleaseTree, Site: o.site, Name: o.collection}
	return o.recordOperation(event, func(*history.Event) error {
		return o.runUserCommand(ctx, o.site, "unprotect", o.collection+":")
	})
}

func (o *blobOwner) pruneEditedFiles(ctx context.Context) error {
	if !o.isProtected {
		if err := o.protectBlobs(ctx); err != nil {
			return err
		}
	}
	if err := errors.Join(os.RemoveAll(o.editor.Directory), o.protectBlobs(ctx)); err != nil {
		return err
	}
	return o.pruneSnapshots(ctx, 1)
}

// verifyReclamation requires that the owner's stripes have at most maxPayloadSize bytes in all, and that
// the intact sites neither hold nor count a fragment of a stripe that is not listed.
func (o *blobOwner) verifyReclamation(ctx context.Context, maxPayloadSize uint64) error {
	site := o.damage.selectRunningSites(o.sites)[0]
	stripes, err := o.listStripes(ctx, site)
	if err != nil {
		return err
	}
	var ownStripeIDs []uint64
	payloadSize, isListed, allocatedBytes := uint64(0), map[uint64]bool{}, map[string]uint64{}
	for _, stripe := range stripes {
		isListed[stripe.ID] = true
		if stripe.Region == o.region {
			ownStripeIDs, payloadSize = append(ownStripeIDs, stripe.ID), payloadSize+stripe.PayloadBytes
		}
		for _, fragment := range stripe.Fragments {
			allocatedBytes[fragment.Site] += (fragment.Size + diskBlockSize - 1) / diskBlockSize * diskBlockSize
		}
	}
	if payloadSize > maxPayloadSize {
		return fmt.Errorf("stripes %v have %d bytes, expected at most %d", ownStripeIDs, payloadSize, maxPayloadSize)
	}
	return errors.Join(o.verifyUsedBytes(ctx, site, allocatedBytes), o.verifyDisksHoldOnly(isListed))
}

func (c *campaign) verifyUsedBytes(ctx context.Context, listingSite string, allocatedBytes map[string]uint64) error {
	output, err := c.runAdminCommand(ctx, listingSite, "site", "list")
	if err != nil {
		return err
	}
	sites, err := decodeLines[struct {
		Name      string `json:"name"`
		UsedBytes uint64 `json:"used_bytes"`
	}](output)
	for _, site := range sites {
		if c.isSiteIntact(site.Name) && site.UsedBytes != allocatedBytes[site.Name] {
			return fmt.Errorf("%s uses %d bytes of its pledge, expected %d",
				site.Name, site.UsedBytes, allocatedBytes[site.Name])
		}
	}
	return err
}

func (c *campaign) verifyDisksHoldOnly(isListed map[uint64]bool) error {
	status, err := c.federation.GetStatus()
	for _, site := range status.Sites {
		if !c.isSiteIntact(site.Name) {
			continue
		}
		for _, disk := range site.Disks {
			for _, file := range readFragmentFiles(disk.Path) {
				if !isListed[file.stripeID] {
					return fmt.Errorf("disk %s of %s has a fragment of unlisted stripe %d",
						file.Disk, site.Name, file.stripeID)
				}
			}
		}
	}
	return err
}
