package durability_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/state/durability"
	"github.com/fedstore/fedstore/internal/state/durability/durabilitytest"
)

// outerRegion contains narrowRegion until joinInnerRegion.
const outerRegion = "union"

// joinInnerRegion saves "d/north/a" in narrowRegion, confirms outerRegion for outerPath, and adds a site that is not in
// outerRegion. It returns the command that moves a group of the file to that site.
func (f blobFixture) joinInnerRegion(outerPath string) *pb.DurabilityCommand {
	for _, site := range f.Registry.Sites[:5] {
		site.Regions = append(site.Regions, outerRegion)
	}
	require.NoError(f.t, f.SyncSites())
	stripe := f.getStripe(f.saveBlobs(narrowRegion, newFile("d/north/a", 10)))
	f.requireStep("d/north", confirmStep)
	request := &pb.NarrowRegionRequest{Step: confirmStep, Paths: [][]byte{[]byte(outerPath)}, Region: outerRegion}
	for range 2 {
		commands, _, err := f.loadRules().PlanNarrowing(request, wideRegion, func(string) bool { return false })
		require.NoError(f.t, err)
		for _, command := range commands {
			f.requireApplied(command)
		}
	}

	site := &pb.Site{Id: 7, Name: "site07", Regions: []string{wideRegion, narrowRegion}, PledgeBytes: 1 << 40}
	f.Registry.Sites = append(f.Registry.Sites, site)
	f.setSiteState(stripe.Groups[0].Site, pb.SiteState_SITE_STATE_LOST)
	store := &pb.StorageStore{Name: durabilitytest.StoreName, Disks: []*pb.StorageDisk{{Id: 1}, {Id: 2}}}
	require.NoError(f.t, f.UpdateStore(site.Name, store))
	group := &pb.AdoptGroupRequest{StripeId: stripe.Id, Generation: stripe.Groups[0].Generation, DiskIds: []uint64{1, 2}}
	return &pb.DurabilityCommand{Command: &pb.DurabilityCommand_AdoptGroup{
		AdoptGroup: &pb.AdoptGroupCommand{Site: site.Name, Store: store.Name, Group: group},
	}}
}

func TestJoinPreservesTheContainmentsOfACollection(t *testing.T) {
	for _, outerPath := range []string{"d", "d/north/a"} {
		f := blobFixture{newRegionFixture(t, version.V3)}
		_, err := f.Execute(f.joinInnerRegion(outerPath))
		require.ErrorContains(t, err, "outside its region", outerPath)
		require.False(t, f.loadTable().IsInside(collectionID+1, narrowRegion, outerRegion), "others may use the site")
		for _, site := range f.Registry.Sites {
			f.setSiteState(site.Name, pb.SiteState_SITE_STATE_UP)
		}
		resolved, err := f.loadRules().ResolveRegion(wideRegion, []byte("d/north/a"), nil)
		require.NoError(t, err)
		require.Equal(t, narrowRegion, resolved)

		f.saveBlobs(outerRegion, newFile("d/other", 10))
		require.Equal(t, 1, f.runCompaction(newNarrowingRequest("d/other")))
	}
}

func TestCheckReportsAFragmentOutsideAConfirmedRegion(t *testing.T) {
	f := newBlobFixture(t) // Version 2 records no exclusion.
	f.requireApplied(f.joinInnerRegion("d"))
	violations := f.listViolations()
	require.Len(t, violations, 1)
	require.Contains(t, violations[0], `is restricted to region "union"`)
}

func TestJoinPreservesTheContainmentInACollectionRegionWithoutStripes(t *testing.T) {
	for _, joinVersion := range []uint32{version.V2, version.V3} {
		f := newRegionFixture(t, joinVersion)
		_, err := durability.Apply(f.state, kv.LogEntry{Version: joinVersion, IsActivation: true})
		require.NoError(t, err)
		f.requireStep("", confirmStep)
		file := newFile("a", 1)
		reservation := f.planUpload(narrowRegion, file)
		reservation.GetReserveStripes().Stripes[0].CollectionRegion = wideRegion
		require.NoError(t, f.commitFiles(f.requireApplied(reservation).Stripes[0], file))
		f.Registry.Sites = append(f.Registry.Sites, &pb.Site{Id: 7, Name: "site07", Regions: []string{narrowRegion}})
		require.NoError(t, f.SyncSites())

		if joinVersion < version.V3 {
			publish := &pb.NarrowRegionRequest{Step: confirmStep, Paths: [][]byte{nil}, Region: narrowRegion, IsForPublish: true}
			_, _, err = f.loadRules().PlanNarrowing(publish, wideRegion, func(string) bool { return false })
			assert.ErrorContains(t, err, "never widens")
			_, err = durability.Apply(f.state, kv.LogEntry{Version: version.V3, IsActivation: true})
			require.NoError(t, err)
		}
		resolved, err := f.loadRules().ResolveRegion(wideRegion, []byte("b"), nil)
		assert.NoError(t, err, "join under version %d", joinVersion)
		assert.Equal(t, narrowRegion, resolved)
		require.False(t, f.loadTable().IsInside(collectionID+1, narrowRegion, wideRegion), "others may use the site")
	}
}

// joinRegionWithoutStripes adds a site that is only in outerRegion, which has a rule of the collection but no stripe.
func joinRegionWithoutStripes(t *testing.T, joinVersion uint32) *regionFixture {
	f := newRegionFixture(t, joinVersion)
	for _, site := range f.Registry.Sites[:5] {
		site.Regions = append(site.Regions, outerRegion)
	}
	require.NoError(t, f.SyncSites())
	f.requireStep("north", confirmStep)
	file := newFile("north/a", 1)
	reservation := f.planUpload(narrowRegion, file)
	reservation.GetReserveStripes().Stripes[0].CollectionRegion = wideRegion
	require.NoError(t, f.commitFiles(f.requireApplied(reservation).Stripes[0], file))
	request := &pb.NarrowRegionRequest{Step: confirmStep, Paths: [][]byte{nil}, Region: outerRegion}
	for range 2 {
		commands, _, err := f.loadRules().PlanNarrowing(request, wideRegion, func(string) bool { return false })
		require.NoError(t, err)
		for _, command := range commands {
			f.requireApplied(command)
		}
	}

	f.Registry.Sites = append(f.Registry.Sites, &pb.Site{Id: 7, Name: "site07", Regions: []string{outerRegion}})
	require.NoError(t, f.SyncSites())
	return f
}

func TestJoinPreservesTheContainmentOfARuleWithoutStripes(t *testing.T) {
	resolved, err := joinRegionWithoutStripes(t, version.V3).loadRules().ResolveRegion(wideRegion, []byte("b"), nil)
	require.NoError(t, err)
	require.Equal(t, outerRegion, resolved)
}

// The narrowing is an upgrade step of CHANGELOG.md.
func TestLimitJoinBeforeVersion3NeedsANarrowingToTheRegionOfTheStripes(t *testing.T) {
	f := joinRegionWithoutStripes(t, version.V2)
	_, err := durability.Apply(f.state, kv.LogEntry{Version: version.V3, IsActivation: true})
	require.NoError(t, err)
	_, err = f.loadRules().ResolveRegion(wideRegion, []byte("b"), nil)
	require.ErrorContains(t, err, "neither inside")

	request := &pb.NarrowRegionRequest{Step: confirmStep, Paths: [][]byte{nil}, Region: narrowRegion, IsForPublish: true}
	for range 2 {
		commands, waiting, err := f.loadRules().PlanNarrowing(request, wideRegion, func(string) bool { return false })
		require.NoError(t, err)
		require.Nil(t, waiting)
		require.NotEmpty(t, commands)
		for _, command := range commands {
			f.requireApplied(command)
		}
	}
	resolved, err := f.loadRules().ResolveRegion(narrowRegion, []byte("b"), nil)
	require.NoError(t, err)
	require.Equal(t, narrowRegion, resolved)
	require.NoError(t, f.saveInRegion(resolved, newFile("b", 1)))
	require.Empty(t, f.listViolations())
}

func TestRestoreRecoversATargetInAnInnerRegionAtAnUnknownSite(t *testing.T) {
	f, file := blobFixture{newRegionFixture(t, version.V3)}, newFile("d/a", 10)
	sourceID := f.saveBlobs(wideRegion, file)
	f.requireStep("other", confirmStep)
	backup := f.state.Clone()
	site := &pb.Site{Id: 7, Name: "site07", Regions: []string{wideRegion, narrowRegion}, PledgeBytes: 1 << 60}
	f.Registry.Sites = append(f.Registry.Sites, site)
	require.NoError(t, f.SyncSites())
	require.NoError(t, f.UpdateStore(site.Name, &pb.StorageStore{Name: durabilitytest.StoreName, Disks: []*pb.StorageDisk{
		{Id: 1, CapacityBytes: 1 << 56}, {Id: 2, CapacityBytes: 1 << 56},
	}}))
	f.Registry.Sites[0].PledgeBytes = 0
	require.NoError(t, f.SyncSites())
	f.requireRefusal("d", durabilitytest.ErrNeedsCompaction.Error())
	require.Equal(t, 1, f.runCompaction(newNarrowingRequest("d")))
	targetIDs := f.listStripeIDs(file)
	isAtLaterSite := func(group *pb.Group) bool { return group.Site == site.Name }
	require.True(t, slices.ContainsFunc(f.getStripe(targetIDs[0]).Groups, isAtLaterSite))

	f.restoreWithTargets(backup, sourceID)
	require.Equal(t, targetIDs, f.listStripeIDs(file))
	require.True(t, f.loadTable().IsInside(collectionID, narrowRegion, wideRegion))
}
