package placement

import (
	"cmp"
	"slices"

	"github.com/dustin/go-humanize"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/format/erasure"
)

const (
	// ParityGroupCount is the number of site losses that every stripe survives.
	ParityGroupCount = 2
	// MinSiteCount is the smallest federation that accepts durable writes: five voters keep a
	// majority after two losses.
	MinSiteCount = 5

	minGroupCount        = 2 + ParityGroupCount
	maxGroupCount        = 8 + ParityGroupCount
	maxDataFragmentCount = 8
)

func newRefusal(format string, arguments ...any) error {
	return errcode.New(errcode.Placement, format, arguments...)
}

// CountsTrailers returns pb.Stripe.CountsTrailers for the reservation of stripe. It extends CountsAllocatedBytes.
func (t *Table) CountsTrailers(stripe *pb.Stripe) bool {
	return t.HasV4Rules && stripe.CountsAllocatedBytes
}

// GetFragmentFileSize returns the size of each fragment file of stripe, once the scrub has upgraded it.
func GetFragmentFileSize(stripe *pb.Stripe, geometry erasure.Geometry) uint64 {
	if stripe.CountsTrailers {
		return geometry.GetFileSize(erasure.FragmentFormatWithTrailer)
	}
	return geometry.GetFileSize(erasure.FragmentFormatWithoutTrailer)
}

// GetFragmentBytes returns the number of bytes that one fragment of stripe takes from a pledge.
func GetFragmentBytes(stripe *pb.Stripe) (uint64, error) {
	geometry, err := erasure.NewGeometry(stripe.Layout, stripe.PayloadSize)
	if err != nil {
		return 0, errcode.New(errcode.Invalid, "stripe %d: %w", stripe.Id, err)
	}
	size := GetFragmentFileSize(stripe, geometry)
	if stripe.CountsAllocatedBytes {
		size = (size + diskBlockSize - 1) / diskBlockSize * diskBlockSize
	}
	return size, nil
}

// GetFragmentCount returns the number of fragment files of a stripe with layout.
func GetFragmentCount(layout *pb.Layout) uint64 {
	return uint64(layout.GetDataGroupCount()+ParityGroupCount) * uint64(layout.GetDataFragmentCount()+1)
}

// GetStoredBytes returns the number of bytes that all fragments of stripe take from pledges.
func GetStoredBytes(stripe *pb.Stripe) (uint64, error) {
	fragmentBytes, err := GetFragmentBytes(stripe)
	return fragmentBytes * GetFragmentCount(stripe.Layout), err
}

// Validate returns an errcode.Placement error unless stripe has a layout of full tolerance, each
// site holds at most one of its groups, each disk at most one of its fragments, and all its sites
// are in its region. Pending and retired groups count, because their bytes may be on disk.
func Validate(stripe *pb.Stripe, table *Table) error { return validatePlacements(stripe, table, 0) }

// ValidateRepair is Validate for a change that places only pending groups. A current group may then be outside the
// region, as when a site that a restore has added is admitted with other regions.
func ValidateRepair(stripe *pb.Stripe, table *Table) error {
	if !table.IsFenced {
		return Validate(stripe, table)
	}
	return validatePlacements(stripe, table, len(stripe.Groups))
}

// validatePlacements does not check the region of the first exemptCount elements of listPlacements.
func validatePlacements(stripe *pb.Stripe, table *Table, exemptCount int) error {
	groupCount := int(stripe.GetLayout().GetDataGroupCount()) + ParityGroupCount
	fragmentCount := int(stripe.GetLayout().GetDataFragmentCount()) + 1
	if groupCount < minGroupCount || fragmentCount < 2 || len(stripe.Groups) != groupCount {
		return newRefusal("stripe %d has %d groups for a layout of %d groups of %d fragments; the minimum is %d groups of 2",
			stripe.Id, len(stripe.Groups), groupCount, fragmentCount, minGroupCount)
	}
	placements := listPlacements(stripe, table)
	for i, placement := range placements {
		if !placement.retired {
			if placement.groupIndex >= groupCount || len(placement.group.GetFragments()) != fragmentCount {
				return newRefusal("group %d of stripe %d has %d fragments; its layout has %d groups of %d",
					placement.groupIndex, stripe.Id, len(placement.group.GetFragments()), groupCount, fragmentCount)
			}
			if err := validateGroup(stripe, placement, table, i >= exemptCount); err != nil {
				return err
			}
		}
		for _, other := range placements[:i] {
			if !other.retired && other.group.Site == placement.group.Site {
				if err := validateSharedSite(table, stripe, other, placement); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// IsOutsideRegion reports whether the site of group may not hold fragments of stripe.
func IsOutsideRegion(table *Table, stripe *pb.Stripe, group *pb.Group) bool {
	return !isInRegion(table.GetSite(group.Site), stripe)
}

// groupPlacement is a current, pending or retired group.
type groupPlacement struct {
	groupIndex int
	group      *pb.Group
	retired    bool
	// logIndex is that of the retirement.
	logIndex uint64
}

// listPlacements returns every group of stripe that may have bytes on a disk, the retired ones last.
func listPlacements(stripe *pb.Stripe, table *Table) []groupPlacement {
	placements := make([]groupPlacement, 0, len(stripe.Groups)+len(stripe.PendingGroups)+len(stripe.RetiredGroups))
	for groupIndex, group := range stripe.Groups {
		placements = append(placements, groupPlacement{groupIndex: groupIndex, group: group})
	}
	for _, pending := range stripe.PendingGroups {
		placements = append(placements, groupPlacement{groupIndex: int(pending.GroupIndex), group: pending.Group})
	}
	for _, retired := range stripe.RetiredGroups {
		store := table.GetStore(retired.Group.Site, retired.Group.Store)
		if slices.ContainsFunc(retired.Group.Fragments, func(fragment *pb.Fragment) bool { return GetDisk(store, fragment.DiskId) != nil }) {
			placements = append(placements, groupPlacement{groupIndex: int(retired.GroupIndex), group: retired.Group, retired: true, logIndex: retired.LogIndex})
		}
	}
	return placements
}

func validateGroup(stripe *pb.Stripe, placement groupPlacement, table *Table, checksRegion bool) error {
	group := placement.group
	store := table.GetStore(group.Site, group.Store)
	if store == nil {
		return newRefusal("group %d of stripe %d names unknown store %q of site %q", placement.groupIndex, stripe.Id, group.Store, group.Site)
	}
	if checksRegion && !isInRegion(table.GetSite(group.Site), stripe) {
		return newRefusal("group %d of stripe %d is at site %q, outside its region %q", placement.groupIndex, stripe.Id, group.Site, stripe.Region)
	}
	for i, fragment := range group.Fragments {
		if GetDisk(store, fragment.GetDiskId()) == nil {
			return newRefusal("group %d of stripe %d names unknown disk %d of site %q", placement.groupIndex, stripe.Id, fragment.GetDiskId(), group.Site)
		}
		for _, other := range group.Fragments[:i] {
			if other.DiskId == fragment.DiskId {
				return newRefusal("stripe %d has two fragments on disk %d of site %q", stripe.Id, fragment.DiskId, group.Site)
			}
		}
	}
	return nil
}

// validateSharedSite accepts two placements at one site only if they are the same group, in the same store
// unless mayChangeStore, and no disk holds different fragments of it.
func validateSharedSite(table *Table, stripe *pb.Stripe, live, other groupPlacement) error {
	site, isOtherStore := live.group.Site, live.group.Store != other.group.Store
	if live.groupIndex != other.groupIndex || isOtherStore && !mayChangeStore(table, stripe) {
		if other.retired {
			return newRefusal("site %q has not confirmed the deletion of group %d of stripe %d", site, other.groupIndex, stripe.Id)
		}
		return newRefusal("stripe %d has groups %d and %d at site %q", stripe.Id, live.groupIndex, other.groupIndex, site)
	}
	// Only a generation after the retirement can be told from the file that is to be deleted. A disk that has
	// changed stores has one file for both placements, which a deletion keeps while either references the disk.
	deletionPending := other.retired && !isOtherStore && live.group.Generation < other.logIndex
	for i, fragment := range live.group.Fragments {
		for j, otherFragment := range other.group.Fragments {
			if fragment.DiskId == otherFragment.DiskId && (i != j || deletionPending) {
				return newRefusal("disk %d of site %q may still hold fragment %d of group %d of stripe %d", fragment.DiskId, site, j, other.groupIndex, stripe.Id)
			}
		}
	}
	return nil
}

// ConflictsWithRetired reports whether Validate refuses a current group of stripe beside retired, which is at its site.
func ConflictsWithRetired(table *Table, stripe *pb.Stripe, groupIndex int, retired *pb.GroupPlacement) bool {
	return validateSharedSite(table, stripe, groupPlacement{groupIndex: groupIndex, group: stripe.Groups[groupIndex]},
		groupPlacement{int(retired.GroupIndex), retired.Group, true, retired.LogIndex}) != nil
}

// ReserveGroup charges a new placement of a validated stripe to table. It returns an
// errcode.Placement error, and changes nothing, unless the site, store and disks can take it.
func ReserveGroup(table *Table, group *pb.Group, fragmentBytes uint64) error {
	err := checkGroupCapacity(table, group, fragmentBytes)
	if err == nil {
		table.AddUsage(group, int64(fragmentBytes))
	}
	return err
}

func checkGroupCapacity(table *Table, group *pb.Group, fragmentBytes uint64) error {
	site, groupBytes := table.GetSite(group.Site), GetGroupBytes(group, fragmentBytes)
	if site.State != pb.SiteState_SITE_STATE_UP {
		return newRefusal("site %q does not accept new fragments", group.Site)
	}
	if groupBytes > getFreeBytes(site) {
		return newRefusal("site %q has %d pledged bytes free, and the group needs %d", group.Site, getFreeBytes(site), groupBytes)
	}
	return checkDiskCapacity(table, group, fragmentBytes)
}

// ReserveDisks is ReserveGroup for fragments that move inside their site, which needs no pledge. It
// skips fragments with disk ID 0.
func ReserveDisks(table *Table, group *pb.Group, fragmentBytes uint64) error {
	err := checkDiskCapacity(table, group, fragmentBytes)
	if err == nil {
		table.AddUsage(group, int64(fragmentBytes))
	}
	return err
}

func checkDiskCapacity(table *Table, group *pb.Group, fragmentBytes uint64) error {
	store := table.GetStore(group.Site, group.Store)
	if !IsStoreOnline(table.GetSite(group.Site), store) {
		return newRefusal("store %q of site %q does not accept new fragments", group.Store, group.Site)
	}
	for _, fragment := range group.Fragments {
		if fragment.DiskId != 0 && !canStore(GetDisk(store, fragment.DiskId), fragmentBytes) {
			return newRefusal("disk %d of site %q has failed, is being removed or has no space for %d bytes", fragment.DiskId, group.Site, fragmentBytes)
		}
	}
	return nil
}

// ReserveStripe admits a new stripe and charges it to table, which the caller must discard after an error.
func ReserveStripe(table *Table, stripe *pb.Stripe) error {
	fragmentBytes, err := GetFragmentBytes(stripe)
	if err != nil {
		return err
	}
	if err := cmp.Or(checkRegion(table, stripe), Validate(stripe, table)); err != nil {
		return err
	}
	for _, group := range stripe.Groups {
		if err := ReserveGroup(table, group, fragmentBytes); err != nil {
			return err
		}
	}
	if table.MayUseRepairRoom {
		return nil
	}
	return checkRebuildCapacity(table, stripe)
}

// checkRegion refuses a federation that is too small, an unknown region, and a region that is wider
// than the collection's.
func checkRegion(table *Table, stripe *pb.Stripe) error {
	var siteNames, regions []string
	outsideSite := ""
	for _, site := range table.Sites {
		if site.State == pb.SiteState_SITE_STATE_LOST {
			continue
		}
		siteNames, regions = append(siteNames, site.Name), append(regions, site.Regions...)
		if isMember(site, stripe.CollectionId, stripe.Region) && !isInRegion(site, stripe) {
			outsideSite = site.Name
		}
	}
	if len(siteNames) < MinSiteCount {
		return newRefusal("durable copies need a federation of at least %d sites, and this one has %d: %q", MinSiteCount, len(siteNames), siteNames)
	}
	for _, region := range []string{stripe.Region, cmp.Or(stripe.CollectionRegion, stripe.Region)} {
		if !slices.Contains(regions, region) {
			slices.Sort(regions)
			return newRefusal("unknown region %q; the regions are %q", region, slices.Compact(regions))
		}
	}
	if outsideSite != "" {
		return newRefusal("region %q does not narrow the collection's region %q: it includes site %q", stripe.Region, stripe.CollectionRegion, outsideSite)
	}
	return nil
}

// checkRebuildCapacity requires that the other sites of the region could take over the fragments of
// its two fullest sites, and of those that are lost or draining.
func checkRebuildCapacity(table *Table, stripe *pb.Stripe) error {
	var sites []*pb.StorageSite
	var requiredBytes, freeBytes uint64
	for _, site := range table.Sites {
		switch {
		case !isInRegion(site, stripe):
		case site.State == pb.SiteState_SITE_STATE_LOST || site.State == pb.SiteState_SITE_STATE_DRAINING:
			requiredBytes += site.UsedBytes
		default:
			sites = append(sites, site)
		}
	}
	slices.SortStableFunc(sites, func(a, b *pb.StorageSite) int { return cmp.Compare(b.UsedBytes, a.UsedBytes) })
	for rank, site := range sites {
		if rank < ParityGroupCount {
			requiredBytes += site.UsedBytes
		} else if freeBytes < requiredBytes {
			freeBytes += min(getFreeBytes(site), requiredBytes) // pledges may be near the maximum of uint64
		}
	}
	if freeBytes < requiredBytes {
		return newRefusal("too few pledged bytes in region %q: rebuilding its two fullest sites would take %s, and the others would have %s free",
			stripe.Region, humanize.IBytes(requiredBytes), humanize.IBytes(freeBytes))
	}
	return nil
}
