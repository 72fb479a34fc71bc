package durabilitytest

import (
	"errors"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/state/durability/contentstate"
	"github.com/fedstore/fedstore/internal/state/durability/keyspace"
	"github.com/fedstore/fedstore/internal/state/durability/stripestate"
)

// NarrowRegion is the part of Region that AddNarrowRegion creates.
const NarrowRegion = "north"

// What a narrowing waits for, besides deletions.
var (
	ErrNeedsCompaction = errors.New("the narrowing needs a compaction")
	ErrNeedsBackups    = errors.New("the narrowing needs the deletion of replaced stripes")
)

// AddNarrowRegion puts the first four sites in NarrowRegion.
func (d *Driver) AddNarrowRegion() error {
	for _, site := range d.Registry.Sites[:4] {
		site.Regions = append(site.Regions, NarrowRegion)
	}
	return d.SyncSites()
}

// LoadRules returns the present region rules of a collection.
func (d *Driver) LoadRules(collectionID uint64) (*contentstate.RegionRules, error) {
	table, err := keyspace.LoadSiteTable(d.Reader)
	if err != nil {
		return nil, err
	}
	return contentstate.LoadRegionRules(d.Reader, table, collectionID)
}

// PlanNarrowing plans a step that narrows path to NarrowRegion.
func (d *Driver) PlanNarrowing(
	collectionID uint64, path string, step pb.NarrowingStep, expelledSite string,
) (commands []*pb.DurabilityCommand, unconfirmedSites []string, _ error) {
	rules, err := d.LoadRules(collectionID)
	if err != nil {
		return nil, nil, err
	}
	request := &pb.NarrowRegionRequest{Step: step, Paths: [][]byte{[]byte(path)}, Region: NarrowRegion}
	isExpelled := func(site string) bool { return site == expelledSite }
	commands, waiting, err := rules.PlanNarrowing(request, Region, isExpelled)
	if err == nil && waiting.GetNeedsCompaction() {
		err = ErrNeedsCompaction
	} else if err == nil && waiting.GetNeedsBackups() {
		err = ErrNeedsBackups
	}
	return commands, waiting.GetUnconfirmedSites(), err
}

// RunNarrowing applies the plans of PlanNarrowing until it has no more commands.
func (d *Driver) RunNarrowing(
	collectionID uint64, path string, step pb.NarrowingStep, expelledSite string,
) (unconfirmedSites []string, _ error) {
	for {
		commands, unconfirmedSites, err := d.PlanNarrowing(collectionID, path, step, expelledSite)
		if len(commands) == 0 {
			return unconfirmedSites, err
		}
		for _, command := range commands {
			if _, err := d.Execute(command); err != nil {
				return nil, err
			}
		}
	}
}

// ConfirmDeletions confirms and returns the queued deletions of the store of site.
func (d *Driver) ConfirmDeletions(site string) ([]*pb.FragmentDeletion, error) {
	table, err := keyspace.LoadSiteTable(d.Reader)
	if err != nil {
		return nil, err
	}
	deletions, err := stripestate.ListDeletions(d.Reader, table.GetStore(site, StoreName), stripestate.MaxDeletionBatchSize)
	if err != nil {
		return nil, err
	}
	_, err = d.Execute(&pb.DurabilityCommand{Command: &pb.DurabilityCommand_ConfirmDeletions{
		ConfirmDeletions: &pb.ConfirmDeletionsCommand{Site: site, Store: StoreName, Deletions: deletions},
	}})
	return deletions, err
}
