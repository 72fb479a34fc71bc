package chaos

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"reflect"
	"slices"
	"time"

	"github.com/fedstore/fedstore/internal/base/diskspace"
	"github.com/fedstore/fedstore/internal/base/timing"
	"github.com/fedstore/fedstore/internal/dev/chaos/history"
	"github.com/fedstore/fedstore/internal/dev/sim"
)

const sampleInterval = time.Second

// storageObserver records every change of the manifests, and each distinct content of the disks.
type storageObserver struct {
	*campaign
	recordedForms map[string]bool
	lastListing   map[uint64]history.Stripe
	// hashedFiles are the files whose cells matched the manifest's hash.
	hashedFiles map[string]bool
	// suspects are listed fragments that the last scan of the disks did not find.
	suspects map[string]history.Event
}

func decodeLines[T any](output []byte) ([]T, error) {
	var items []T
	for line := range bytes.Lines(output) {
		var item T
		if err := json.Unmarshal(line, &item); err != nil {
			return nil, fmt.Errorf("decode line %.100q: %w", line, err)
		}
		items = append(items, item)
	}
	return items, nil
}

func (c *campaign) listStripes(ctx context.Context, site string) ([]history.Stripe, error) {
	output, err := c.runAdminCommand(ctx, site, "stripe", "list", "--reserved")
	if err != nil {
		return nil, err
	}
	return decodeLines[history.Stripe](output)
}

// observeStorage alternates between listing the manifests at a random site and scanning all disks.
// The scans also continue while no listing is possible.
func (c *campaign) observeStorage(ctx context.Context) {
	observer := &storageObserver{campaign: c, recordedForms: map[string]bool{}, hashedFiles: map[string]bool{}}
	random := c.newRandom("storage observer")
	for range timing.Repeat(ctx, sampleInterval, timing.FixedDelay) {
		stripes := observer.listManifests(ctx, drawItem(random, c.damage.selectRunningSites(c.sites)))
		c.mountMutex.Lock()
		observer.findMissingFragments(stripes, observer.scanDisks())
		c.mountMutex.Unlock()
	}
}

func (o *storageObserver) recordOnce(event history.Event) {
	encoded, _ := json.Marshal([]any{event.Kind, event.Site, event.Disk, event.Stripe, event.UsedBytes, event.CapacityBytes})
	if form := computeHash(encoded); !o.recordedForms[form] {
		o.recordedForms[form] = true
		event.Outcome = history.OK
		o.recorder.Record(event)
	}
}

func (o *storageObserver) listManifests(ctx context.Context, site string) []history.Stripe {
	start := o.recorder.GetTime()
	stripes, err := o.listStripes(ctx, site)
	if err != nil {
		return nil // The coverage check fails if no listing succeeds.
	}
	recordManifest := func(stripe history.Stripe) {
		o.recorder.Record(history.Event{Kind: history.Manifest, Start: start, Outcome: history.OK, Site: site, Stripe: &stripe})
	}
	usedBytes, listing := map[string]uint64{}, map[uint64]history.Stripe{}
	for _, stripe := range stripes {
		listing[stripe.ID] = stripe
		if !reflect.DeepEqual(stripe, o.lastListing[stripe.ID]) {
			recordManifest(stripe)
		}
		for _, fragment := range stripe.Fragments {
			usedBytes[fragment.Site] += fragment.Size
		}
	}
	for stripeID := range o.lastListing {
		if _, isListed := listing[stripeID]; !isListed {
			recordManifest(history.Stripe{ID: stripeID, State: history.DeletedState})
		}
	}
	o.lastListing = listing
	for site, byteCount := range usedBytes {
		o.recordOnce(history.Event{Kind: history.SiteUsage, Start: start, Site: site, UsedBytes: byteCount})
	}
	return stripes
}

// scanDisks records each site's fragments by stripe, and returns all files by disk and stripe.
func (o *storageObserver) scanDisks() map[string][]fragmentFile {
	status, _ := o.federation.GetStatus()
	filesByLocation := map[string][]fragmentFile{}
	for _, site := range status.Sites {
		start, filesByStripe := o.recorder.GetTime(), map[uint64][]fragmentFile{}
		for _, disk := range site.Disks {
			if disk.Holds != sim.HoldsFragments {
				continue
			}
			if space, err := diskspace.GetSpace(disk.Path); err == nil {
				o.recordOnce(history.Event{Kind: history.DiskSize, Start: start, Site: site.Name, Disk: readDiskID(disk.Path), CapacityBytes: space.CapacityBytes})
			}
			for _, file := range readFragmentFiles(disk.Path) {
				location := fmt.Sprint(file.Disk, " ", file.stripeID)
				filesByLocation[location] = append(filesByLocation[location], file)
				if _, isRestored := o.damage.restoredFiles.Load(file.getKey()); !isRestored {
					filesByStripe[file.stripeID] = append(filesByStripe[file.stripeID], file)
				}
			}
		}
		for stripeID, files := range filesByStripe {
			o.recordOnce(history.Event{Kind: history.DiskSample, Start: start, Site: site.Name,
				Stripe: &history.Stripe{ID: stripeID, Fragments: selectSimultaneousFragments(site.Name, files)}})
		}
	}
	return filesByLocation
}

// selectSimultaneousFragments returns fragments that were on the disks at one instant. A scan is not
// atomic, so if it found several groups, only files that are still unchanged count. A replacement
// beside a damaged copy of the same fragment counts once.
func selectSimultaneousFragments(site string, files []fragmentFile) []history.Fragment {
	hasSeveralGroups := slices.ContainsFunc(files, func(file fragmentFile) bool { return file.Group != files[0].Group })
	var fragments []history.Fragment
	for _, file := range files {
		if hasSeveralGroups {
			if current, isIntact := readFragmentHeader(file.path); !isIntact || current.Generation != file.Generation || current.Group != file.Group {
				continue
			}
		}
		if !slices.ContainsFunc(fragments, func(other history.Fragment) bool {
			return other.Disk == file.Disk && other.Group == file.Group && other.Index == file.Index
		}) {
			fragments = append(fragments, history.Fragment{Group: file.Group, Index: file.Index, Site: site, Disk: file.Disk, Generation: file.Generation})
		}
	}
	return fragments
}

// findMissingFragments records the suspects of the last scan that stripes still lists, and then
// compares stripes with the scan that followed their listing.
func (o *storageObserver) findMissingFragments(stripes []history.Stripe, filesByLocation map[string][]fragmentFile) {
	if len(stripes) == 0 || len(filesByLocation) == 0 {
		return
	}
	suspects := map[string]history.Event{}
	for _, stripe := range stripes {
		if stripe.State != history.CommittedState {
			continue
		}
		for _, fragment := range stripe.Fragments {
			key := fmt.Sprint(stripe.ID, fragment)
			if suspect, exists := o.suspects[key]; exists {
				o.recordOnce(suspect)
			}
			if !slices.ContainsFunc(filesByLocation[fmt.Sprint(fragment.Disk, " ", stripe.ID)], func(file fragmentFile) bool {
				if file.Group != fragment.Group || file.Index != fragment.Index || file.Hash != fragment.Hash {
					return false
				}
				o.hashedFiles[key] = o.hashedFiles[key] || file.computeCellHash() == fragment.Hash
				return o.hashedFiles[key]
			}) {
				suspects[key] = history.Event{Kind: history.MissingFragment, Start: o.recorder.GetTime(), Site: fragment.Site, Disk: fragment.Disk,
					Stripe: &history.Stripe{ID: stripe.ID, Fragments: []history.Fragment{fragment}}}
			}
		}
	}
	o.suspects = suspects
}
