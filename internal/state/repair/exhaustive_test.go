package repair_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/state/durability/durabilitytest"
	"github.com/fedstore/fedstore/internal/state/durability/keyspace"
	"github.com/fedstore/fedstore/internal/state/durability/stripestate"
	"github.com/fedstore/fedstore/internal/state/placement"
)

func (f *fixture) listWarningKinds() (kinds []string) {
	for _, warning := range f.scheduler.ListWarnings() {
		kinds = append(kinds, warning.Kind)
	}
	return kinds
}

func (f *timedFixture) pauseRepair(site string) {
	if f.settings == nil {
		f.settings = map[string]*pb.MaintenanceSettings{}
	}
	f.settings[site] = &pb.MaintenanceSettings{RepairPauseEndNs: math.MaxInt64}
}

func (f *timedFixture) changeDisk(site string, diskID uint64, action pb.DiskAction) {
	_, err := f.Execute(&pb.DurabilityCommand{Command: &pb.DurabilityCommand_ChangeDisk{
		ChangeDisk: &pb.ChangeDiskCommand{Site: site, DiskId: diskID, Action: action},
	}})
	require.NoError(f.t, err)
}

// injectRandomFault changes one site, store or disk, and returns a description of the change.
func (f *timedFixture) injectRandomFault(random *rand.Rand) string {
	sites := f.loadTable().Sites
	site := sites[random.IntN(len(sites))]
	store := site.Stores[random.IntN(len(site.Stores))]
	if len(store.Disks) == 0 {
		return "none"
	}
	disk := store.Disks[random.IntN(len(store.Disks))]
	faults := []string{"lose", "lose", "return", "away", "pause", "pause", "stop", "fail", "fail", "fill", "evacuate", "remove", "pledge"}
	fault := faults[random.IntN(len(faults))]
	switch fault {
	case "lose":
		f.setState(int(site.Id), lost)
	case "return":
		for _, other := range sites {
			f.setState(int(other.Id), up)
		}
	case "away":
		f.setState(int(site.Id), away)
	case "pause":
		f.pauseRepair(site.Name)
	case "stop", "fail", "fill":
		store.Down, disk.Failed, disk.Full = store.Down || fault == "stop", disk.Failed || fault == "fail", disk.Full || fault == "fill"
		require.NoError(f.t, f.UpdateStore(site.Name, store))
	case "evacuate":
		f.changeDisk(site.Name, disk.Id, pb.DiskAction_DISK_ACTION_EVACUATE)
	case "remove":
		for _, failed := range store.Disks {
			if failed.Failed {
				f.changeDisk(site.Name, failed.Id, pb.DiskAction_DISK_ACTION_EVACUATE)
				f.changeDisk(site.Name, failed.Id, pb.DiskAction_DISK_ACTION_REMOVE)
			}
		}
	case "pledge":
		f.Registry.Sites[site.Id-1].PledgeBytes = max(site.UsedBytes, 1)
		require.NoError(f.t, f.SyncSites())
	}
	return fmt.Sprintf("%s(%s@%s, disk %d)", fault, store.Name, site.Name, disk.Id)
}

// search tries every placement of the groups of one stripe against the state machine's validation. It shares no code
// with the planner.
type search struct {
	table         *keyspace.SiteTable
	stripe        *pb.Stripe
	fragmentBytes uint64
	isPaused      func(site string) bool
}

func (s search) countUnreadableGroups() int {
	return len(slices.DeleteFunc(slices.Clone(s.stripe.Groups), s.table.IsReadable))
}

// isLegal reports whether the state machine accepts target, and the site's administrator permits it.
func (s search) isLegal(groupIndex int, target *pb.Group, method pb.RepairMethod) bool {
	current, hasMargin := s.stripe.Groups[groupIndex], s.countUnreadableGroups() < placement.ParityGroupCount
	if hasMargin && s.isPaused(target.Site) ||
		target.Site != current.Site && (hasMargin || s.table.IsReadable(current)) &&
			placement.HasRemovedFragment(s.table, s.stripe, groupIndex, target.Site) {
		return false
	}
	pending := &pb.GroupPlacement{GroupIndex: uint32(groupIndex), Group: target, Method: method}
	if placement.ReserveRepair(s.table, s.stripe, pending, s.fragmentBytes) != nil {
		return false
	}
	placement.EndRepair(s.table, s.stripe, pending, s.fragmentBytes)
	s.table.AddUsage(placement.SubtractGroup(target, current), -int64(s.fragmentBytes))
	return true
}

// listTargets returns one legal placement of the whole group for each store that has one.
func (s search) listTargets(groupIndex int) (targets []*pb.Group) {
	for _, site := range s.table.Sites {
		for _, store := range site.Stores {
			target := &pb.Group{Site: site.Name, Store: store.Name, Generation: math.MaxUint64}
			if s.completeTarget(groupIndex, target, store) {
				targets = append(targets, target)
			}
		}
	}
	return targets
}

func (s search) completeTarget(groupIndex int, target *pb.Group, store *pb.StorageStore) bool {
	fragments := target.Fragments
	if len(fragments) == len(s.stripe.Groups[groupIndex].Fragments) {
		return s.isLegal(groupIndex, target, decode)
	}
	return slices.ContainsFunc(store.Disks, func(disk *pb.StorageDisk) bool {
		isUsed := slices.ContainsFunc(fragments, func(fragment *pb.Fragment) bool { return fragment.DiskId == disk.Id })
		target.Fragments = append(slices.Clone(fragments), &pb.Fragment{DiskId: disk.Id})
		return !isUsed && placement.HasRoom(store, disk.Id, s.fragmentBytes) && s.completeTarget(groupIndex, target, store)
	})
}

// findExchange returns a legal move of a readable group after which blockedIndex has a target, or nil.
func (s search) findExchange(blockedIndex int) *pb.Group {
	for groupIndex, current := range s.stripe.Groups {
		if !s.table.IsReadable(current) || placement.CountFailedDisks(s.table.GetStore(current.Site, current.Store), current) > 0 {
			continue
		}
		for _, target := range s.listTargets(groupIndex) {
			exchanged := s
			exchanged.stripe = proto.CloneOf(s.stripe)
			exchanged.stripe.Groups[groupIndex] = target
			s.table.AddUsage(current, -int64(s.fragmentBytes))
			hasTarget := slices.ContainsFunc(exchanged.listTargets(blockedIndex), func(freed *pb.Group) bool { return freed.Site == current.Site })
			s.table.AddUsage(current, int64(s.fragmentBytes))
			if hasTarget {
				return target
			}
		}
	}
	return nil
}

// findSpareDisk returns a disk that can take the fragment on a failed disk of a readable group, or nil.
func (s search) findSpareDisk(groupIndex int) *pb.StorageDisk {
	current := s.stripe.Groups[groupIndex]
	store := s.table.GetStore(current.Site, current.Store)
	for fragmentIndex, fragment := range current.Fragments {
		for _, disk := range store.Disks {
			target := proto.CloneOf(current)
			target.Fragments[fragmentIndex].DiskId = disk.Id
			if placement.GetDisk(store, fragment.DiskId).GetFailed() && s.isLegal(groupIndex, target, pb.RepairMethod_REPAIR_METHOD_LOCAL) {
				return disk
			}
		}
	}
	return nil
}

// requireNoLegalRepair requires that every group that still needs a repair has no target, and that a warning says why.
func (f *timedFixture) requireNoLegalRepair(faults []string) {
	table := f.loadTable()
	for stripeID := range f.countStripes().Total {
		stripe, fragmentBytes, err := stripestate.LoadCommittedStripe(f.Reader, stripeID+1)
		require.NoError(f.t, err)
		s := search{table, stripe, fragmentBytes, func(site string) bool { return f.settings[site] != nil }}
		if s.countUnreadableGroups() > placement.ParityGroupCount {
			continue
		}
		for groupIndex, group := range stripe.Groups {
			site, store := table.GetSite(group.Site), table.GetStore(group.Site, group.Store)
			message := fmt.Sprintf("group %d of stripe %d at %s after %v: %v", groupIndex, stripe.Id, group.Site, faults, f.scheduler.ListWarnings())
			mustLeaveDisk := slices.ContainsFunc(group.Fragments, func(fragment *pb.Fragment) bool {
				disk := placement.GetDisk(store, fragment.DiskId)
				return disk.GetFailed() || disk.GetEvacuating()
			})
			switch {
			case site.State == away, table.IsReadable(group) && !mustLeaveDisk:
				continue
			case table.IsReadable(group):
				require.Nil(f.t, s.findSpareDisk(groupIndex), message)
			default:
				require.Nil(f.t, s.findExchange(groupIndex), message)
			}
			require.NotEmpty(f.t, f.scheduler.ListWarnings(), message)
			if table.IsReadable(group) && s.isPaused(group.Site) && slices.Contains(f.listWarningKinds(), "repair_paused") {
				continue // A group with local parity may wait for the spare disks of its store.
			}
			require.Empty(f.t, s.listTargets(groupIndex), message)
			s.isPaused = func(string) bool { return false }
			expectedKind := "repair_without_target"
			if len(s.listTargets(groupIndex)) > 0 {
				expectedKind = "repair_paused"
			}
			require.Contains(f.t, f.listWarningKinds(), expectedKind, message)
			s.isPaused = func(site string) bool { return f.settings[site] != nil }
		}
	}
}

func TestSchedulerFindsEveryRepairOfAnExhaustiveSearch(t *testing.T) {
	seedCount := uint64(300)
	if testing.Short() {
		seedCount = 30
	}
	for seed := range seedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			diskCounts := make([]int, 5+random.IntN(3))
			for i := range diskCounts {
				diskCounts[i] = 3 + random.IntN(2)
			}
			f := newTimedFixture(t, version.Supported, diskCounts...)
			f.isPublished = random.IntN(2) == 0
			for _, site := range f.Registry.Sites {
				if random.IntN(3) == 0 {
					f.addStore(site.Name, "second", 3+random.IntN(2))
				}
			}
			f.addNarrowRegion(4 + random.IntN(2))
			require.Equal(t, 4, f.saveStripes(durabilitytest.NarrowRegion, 2)+f.saveStripes(durabilitytest.Region, 2))
			var faults []string
			for range 6 {
				for range 1 + random.IntN(2) {
					faults = append(faults, f.injectRandomFault(random))
				}
				f.now += 2 * gracePeriod
				for idleCount, passCount := 0, 0; idleCount < 5; idleCount, passCount = idleCount+1, passCount+1 {
					require.Less(t, passCount, 100, "the scheduler does not terminate after %v", faults)
					if f.runRepairs(1); len(f.lastPlan.Commands) > 0 {
						idleCount = 0
					}
				}
				f.requireNoLegalRepair(faults)
			}
		})
	}
}
