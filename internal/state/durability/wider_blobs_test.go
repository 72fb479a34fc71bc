package durability_test

import (
	"maps"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/state/durability/durabilitytest"
	"github.com/fedstore/fedstore/internal/state/durability/recovery"
)

func (f blobFixture) confirmAllDeletions() {
	for _, site := range f.Registry.Sites {
		_, err := f.ConfirmDeletions(site.Name)
		require.NoError(f.t, err)
	}
}

func (f blobFixture) requireRefusal(path, expectedText string) {
	_, err := f.RunNarrowing(collectionID, path, confirmStep, "")
	require.ErrorContains(f.t, err, expectedText)
}

// requireConfirmationAfterDeletions requires that only the stores' confirmations keep path from being narrowed.
func (f blobFixture) requireConfirmationAfterDeletions(path string) {
	require.NotEmpty(f.t, f.requireStep(path, confirmStep))
	f.confirmAllDeletions()
	require.Empty(f.t, f.requireStep(path, confirmStep))
}

func TestNarrowingFindsTheDataOfALinkedPath(t *testing.T) {
	f := newBlobFixture(t)
	original, neighbour := newFile("a", 10), newFile("z", 10)
	linked := renameFile(original, "m/a")
	f.saveBlobs(wideRegion, original, neighbour)
	require.Empty(t, f.linkFiles(linked))
	require.Empty(t, f.requireStep("m.other", confirmStep))
	f.requireRefusal("m", durabilitytest.ErrNeedsCompaction.Error())
	f.deleteCopies(original, linked)
	f.requireRefusal("m", durabilitytest.ErrNeedsCompaction.Error())
	f.deleteCopies(neighbour)
	f.requireConfirmationAfterDeletions("m")

	f.sweepBlobs(48 * time.Hour)
	require.Zero(t, f.countKeys('C'))
}

func TestNarrowingOfARenamedPathReplacesTheBlob(t *testing.T) {
	for _, isOriginalDeleted := range []bool{false, true} {
		f := newBlobFixture(t)
		original, neighbour := newFile("a", 10), newFile("z", 10)
		renamed := renameFile(original, "m")
		f.saveBlobs(wideRegion, original, neighbour)
		if isOriginalDeleted {
			f.deleteCopies(original)
		}
		f.requireStep("m", beginStep)
		require.Equal(t, []uint32{0}, f.linkFiles(renamed))
		stripeID := f.saveBlobs(narrowRegion, renamed)
		if !isOriginalDeleted {
			require.Equal(t, []uint64{stripeID}, f.listStripeIDs(original))
		}
		f.requireRefusal("m", durabilitytest.ErrNeedsCompaction.Error())
		f.deleteCopies(neighbour)
		f.requireConfirmationAfterDeletions("m")
	}
}

func TestStageLinksOnlyALegalBlob(t *testing.T) {
	f := newBlobFixture(t)
	original := newFile("a", 10)
	stripeID := f.saveBlobs(wideRegion, original)
	f.requireStep("m", beginStep)
	legal, illegal := renameFile(original, "b"), renameFile(original, "m")
	require.Equal(t, []uint32{1}, f.stageFiles(legal, illegal))
	require.Equal(t, []uint64{stripeID}, f.listStripeIDs(legal))
	require.Nil(t, f.getCopy(illegal))
}

func TestReplacementNeverWidensABlob(t *testing.T) {
	f := newBlobFixture(t)
	original := newFile("a", 10)
	stripeID := f.saveBlobs(narrowRegion, original)
	duplicate := renameFile(original, "b")
	resolved, err := f.loadRules().ResolveUploadRegion(wideRegion, duplicate.Path, duplicate.Hash)
	require.NoError(t, err)
	require.Equal(t, narrowRegion, resolved)

	item := durabilitytest.NewBlobItem(duplicate, 10)
	stripe := f.reserveRecords(sessionID, wideRegion, item)
	f.damageGroups(stripeID, 3)
	require.Equal(t, []uint32{0}, f.commitRecords(stripe, item))
}

func TestReuseAndResumptionStayInsideTheRegion(t *testing.T) {
	f := newBlobFixture(t)
	base, next := newFile("a", largeSize), newFile("a", largeSize+1)
	f.saveBlobs(wideRegion, base)
	require.False(t, f.saveRecord(sessionID, narrowRegion, f.newSuccessorItem(next, base)))
	require.Nil(t, f.planBlob(next, narrowRegion))

	interrupted, part := newFile("m", largeSize), newPartItem(newFile("m", largeSize), 0)
	require.True(t, f.saveRecord(sessionID+1, wideRegion, part))
	require.False(t, f.saveRecord(sessionID+2, narrowRegion, newRootItem(interrupted, part)))
	require.Nil(t, f.planBlob(interrupted, narrowRegion))
	f.requireRefusal("m", "has saved a part")
	require.NoError(t, f.EndSession(sessionID+1))
	f.requireConfirmationAfterDeletions("m")
	require.Zero(t, f.countKeys('P'))
}

func TestNarrowingWaitsForTheFragmentsThatARestorePreserves(t *testing.T) {
	f := newBlobFixture(t)
	backupIndex := f.entry.Index
	f.entry.Index += 1000
	require.NoError(t, recovery.PrepareRestore(f.state, f.entry, backupIndex))
	approval := &pb.ApproveReleaseCommand{
		RestoreLogIndex: f.entry.Index, Site: "site01",
		Rule: &pb.ApprovalRule{EligibleSites: []string{"site01"}, LifetimeNs: int64(time.Hour)},
	}
	_, err := f.RunNarrowing(collectionID, "m", confirmStep, "")
	require.Equal(t, errcode.Unavailable, errcode.Get(err), err)

	f.requireApplied(&pb.DurabilityCommand{Command: &pb.DurabilityCommand_ApproveRelease{ApproveRelease: approval}})
	for i, site := range f.loadTable().Sites {
		require.Len(t, f.requireStep("m", confirmStep), len(f.Registry.Sites)-i)
		for _, disk := range site.Stores[0].Disks {
			disk.AttachmentId = 1
		}
		for range 2 { // The first report only registers the attachment.
			require.NoError(t, f.UpdateStore(site.Name, site.Stores[0]))
		}
	}
	require.Empty(t, f.requireStep("m", confirmStep))
}

// blobRegionModel saves, links, reuses and deletes a few contents at a few paths, and narrows those paths.
type blobRegionModel struct {
	blobFixture
	files []*pb.FileVersion
	// wideIDsByPath has each wide stripe that was written for a path, or that one of its copies has used.
	wideIDsByPath map[string]map[uint64]bool
	// undeletedIDs are the stripes that have fragments on some disk.
	undeletedIDs   map[uint64]bool
	confirmedPaths map[string]bool
}

func (m *blobRegionModel) recordUse(file *pb.FileVersion, stripeIDs ...uint64) {
	for _, stripeID := range stripeIDs {
		if m.getStripe(stripeID).Region == wideRegion {
			m.wideIDsByPath[string(file.Path)][stripeID], m.undeletedIDs[stripeID] = true, true
		}
	}
}

// saveFile reuses base if it can, whether or not a planner would, and shares the stripe with neighbour.
func (m *blobRegionModel) saveFile(file, base, neighbour *pb.FileVersion) {
	items := []*pb.PackItem{newRootItem(file), newRootItem(neighbour)}[:1+m.Random.IntN(2)]
	if m.getBlob(base) != nil && base.Size != file.Size {
		items[0] = m.newSuccessorItem(file, base)
	}
	stripeRegion := []string{wideRegion, wideRegion, narrowRegion}[m.Random.IntN(3)]
	for _, item := range items {
		var err error
		stripeRegion, err = m.loadRules().ResolveRegion(stripeRegion, item.File.Path, item.File.Hash)
		require.NoError(m.t, err)
	}
	stripe := m.reserveRecords(m.Random.Uint64()|1, stripeRegion, items...)
	for _, item := range items {
		m.recordUse(item.File, stripe.Id)
	}
	m.commitRecords(stripe, items...)
	require.NoError(m.t, m.EndSession(stripe.SessionId))
}

func (m *blobRegionModel) runStep() {
	drawFile := func() *pb.FileVersion { return m.files[m.Random.IntN(len(m.files))] }
	switch choice, file := m.Random.IntN(10), drawFile(); {
	case choice == 0:
		m.saveFile(file, drawFile(), drawFile())
	case choice < 3:
		m.linkFiles(file)
	case choice < 7:
		m.deleteCopies(file, drawFile(), drawFile())
	case choice == 7:
		m.confirmAllDeletions()
		maps.DeleteFunc(m.undeletedIDs, func(stripeID uint64, _ bool) bool { return m.getStripe(stripeID) == nil })
	case len(m.undeletedIDs) > 0:
		path := string(file.Path)
		if sites, err := m.RunNarrowing(collectionID, path, confirmStep, ""); err == nil && len(sites) == 0 {
			m.confirmedPaths[path] = true
		} else {
			m.requireStep(path, cancelStep)
		}
	}
	for _, file := range m.files {
		m.recordUse(file, m.listStripeIDs(file)...)
	}
}

func TestNoWiderStripeHoldsABlobOfAConfirmedPath(t *testing.T) {
	movedPathCount := 0
	for seed := range uint64(150) {
		m := &blobRegionModel{newBlobFixture(t), nil, map[string]map[uint64]bool{}, map[uint64]bool{}, map[string]bool{}}
		m.Random = rand.New(rand.NewPCG(seed, 0))
		for _, path := range []string{"a", "b", "c", "d"} {
			m.wideIDsByPath[path] = map[uint64]bool{}
			for size := range uint64(2) {
				m.files = append(m.files, renameFile(newFile("content", largeSize+size), path))
			}
		}
		for range 60 {
			m.runStep()
			for path := range m.confirmedPaths {
				for stripeID := range m.wideIDsByPath[path] {
					require.False(t, m.undeletedIDs[stripeID], "seed %d: wider stripe %d holds %q", seed, stripeID, path)
				}
			}
		}
		for path := range m.confirmedPaths {
			movedPathCount += min(1, len(m.wideIDsByPath[path]))
		}
	}
	require.Positive(t, movedPathCount)
}
