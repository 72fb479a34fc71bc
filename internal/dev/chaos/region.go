package chaos

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/fedstore/fedstore/internal/dev/chaos/history"
)

// Only regionOwners use these regions. The first has the sites of the second.
const (
	wideRegion   = "coast"
	narrowRegion = "cape"
	// sizeStep separates the sizes of their files by more than maxRecordOverhead, so that the payload
	// of a stripe identifies its file.
	sizeStep = 2 * maxRecordOverhead
)

// getSiteRegions returns the regions of the site at roleIndex. The first is its default.
func getSiteRegions(roleIndex int) []string {
	regions := []string{"valley"}
	if roleIndex < northSiteCount {
		regions = append(regions, "north")
	}
	if roleIndex < siteCount-2 {
		regions = append(regions, wideRegion)
	}
	if roleIndex >= 2 && roleIndex < northSiteCount+2 {
		regions = append(regions, narrowRegion)
	}
	if roleIndex != siteCount-2 {
		regions = append(regions, blobRegions...)
	}
	return regions
}

// regionOwner publishes a collection of one file in each round, and lets its protect in wideRegion race
// with a narrowing to narrowRegion.
type regionOwner struct {
	*campaign
	site       string
	roundCount int
}

func getRegionCollection(fileSize uint64) string { return fmt.Sprint("region-", fileSize/sizeStep) }

func (o *regionOwner) runRound(ctx context.Context, random *rand.Rand) error {
	fileSize := o.regionFileCount.Add(1) * sizeStep
	collection := getRegionCollection(fileSize)
	directory, data := filepath.Join(o.getDataRoot(), collection), generateBytes(random, int(fileSize))
	publish := func(region string) error {
		return o.runUserCommand(ctx, o.site, "publish", directory, "--name", collection, "--region", region)
	}
	protect := func() error { return o.runUserCommand(ctx, o.site, "protect", collection+":") }
	err := errors.Join(os.MkdirAll(directory, 0o755), os.WriteFile(filepath.Join(directory, fixedPath), data, 0o644))
	if err = errors.Join(err, publish(wideRegion)); err != nil {
		return err
	}

	narrowsCollection := random.IntN(3) == 0
	narrow := func() error {
		event := history.Event{Kind: history.Narrow, Site: o.site, Name: collection, Regions: []string{narrowRegion}}
		return o.recordOperation(event, func(*history.Event) error {
			if !narrowsCollection {
				return o.runUserCommand(ctx, o.site, "protect", collection+":"+fixedPath, "--region", narrowRegion)
			}
			if err := publish(narrowRegion); err != nil {
				return err
			}
			return protect()
		})
	}
	o.roundCount++
	switch o.roundCount % 4 {
	case 1:
		err = errors.Join(narrow(), protect())
	case 3:
		err = errors.Join(protect(), narrow())
	default:
		err = runRace(ctx, random, protect, narrow)
	}
	listing := history.Event{Kind: history.ListRegions, Site: o.site}
	return errors.Join(err, o.recordOperation(listing, func(event *history.Event) error {
		return o.listRegions(ctx, event)
	}))
}

// listRegions sets event.Files to the regions of the reserved and committed stripes of each collection.
func (c *campaign) listRegions(ctx context.Context, event *history.Event) error {
	stripes, err := c.listStripes(ctx, event.Site)
	regions := map[string][]string{}
	for _, stripe := range stripes {
		if stripe.Region == wideRegion || stripe.Region == narrowRegion {
			collection := getRegionCollection(stripe.PayloadBytes)
			regions[collection] = append(regions[collection], stripe.Region)
		}
	}
	event.Files = map[string]string{}
	for collection, names := range regions {
		slices.Sort(names)
		event.Files[collection] = strings.Join(slices.Compact(names), " ")
	}
	return err
}
