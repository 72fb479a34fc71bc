package contentstate

import (
	"slices"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/state/placement"
)

// NewSyncSitesCommand returns the command that copies the sites of registry.
func NewSyncSitesCommand(registry *pb.SiteRegistry) *pb.DurabilityCommand {
	command := &pb.SyncSitesCommand{RegistryVersion: registry.Version, RepairGracePeriodNs: registry.RepairGracePeriodNs}
	for _, site := range registry.Sites {
		command.Sites = append(command.Sites, &pb.StorageSite{
			Id: site.Id, Name: site.Name, Regions: site.Regions, PledgeBytes: site.PledgeBytes, State: site.State,
			StateSinceNs: site.StateSinceNs, RepairBytesPerSecond: site.RepairBytesPerSecond, LinkBytesPerSecond: site.LinkBytesPerSecond,
		})
	}
	return &pb.DurabilityCommand{Command: &pb.DurabilityCommand_SyncSites{SyncSites: command}}
}

func (t *Transaction) SyncSites(command *pb.SyncSitesCommand) error {
	if command.RegistryVersion <= t.Header.RegistryVersion {
		return nil
	}
	t.Header.RegistryVersion, t.Header.RepairGracePeriodNs = command.RegistryVersion, command.RepairGracePeriodNs
	wasOnline, previousStates := map[string]bool{}, map[string]pb.SiteState{}
	// A site that left the registry stays in the table, because manifests may name it.
	for _, site := range t.Table.Sites {
		wasOnline[site.Name], previousStates[site.Name] = placement.IsOnline(site.State), site.State
		site.State = pb.SiteState_SITE_STATE_LOST
		t.ChangedSites[site.Name] = true
	}
	var readmittedSites []*pb.StorageSite
	for _, update := range command.Sites {
		site := t.Table.GetSite(update.Name)
		if site == nil {
			if slices.Contains(t.Header.SiteIds, update.Id) {
				return errcode.New(errcode.Invalid, "site %q has ID %d, which is in use", update.Name, update.Id)
			}
			site = &pb.StorageSite{Id: update.Id, Name: update.Name, Regions: update.Regions}
			if err := t.addRegionExclusions(site); err != nil {
				return err
			}
			t.Table = t.Table.WithSites(append(t.Table.Sites, site))
			t.Header.SiteIds = append(t.Header.SiteIds, site.Id)
		}
		if site.HasGroupsOutsideRegion || !slices.Equal(site.Regions, update.Regions) {
			readmittedSites = append(readmittedSites, site)
		}
		if isRecoveredSite(site) && !slices.Equal(site.Regions, update.Regions) {
			if err := t.setSiteRegions(site, update.Regions); err != nil {
				return err
			}
		}
		if placement.IsOnline(update.State) && !wasOnline[site.Name] {
			t.RecordReturn(site)
		}
		t.RecordDowntime(site, previousStates[site.Name], update)
		site.Regions, site.PledgeBytes, site.State = update.Regions, update.PledgeBytes, update.State
		site.StateSinceNs, site.RepairBytesPerSecond, site.LinkBytesPerSecond = update.StateSinceNs, update.RepairBytesPerSecond, update.LinkBytesPerSecond
		t.ChangedSites[site.Name] = true
	}
	for _, site := range readmittedSites {
		if err := t.DetectGroupsOutsideRegion(site); err != nil {
			return err
		}
	}
	return nil
}
