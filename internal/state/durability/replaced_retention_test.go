package durability_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/state/durability/contentstate"
)

func TestStripeOfAReplacedBlobWaitsForBackups(t *testing.T) {
	for _, neighbours := range [][]*pb.FileVersion{nil, {newFile("z", 20)}} {
		f, file := blobFixture{newRegionFixture(t, version.V3)}, newFile("a", 10)
		sourceID := f.saveBlobs(wideRegion, append([]*pb.FileVersion{file}, neighbours...)...)
		require.Equal(t, []uint64{f.saveBlobs(narrowRegion, renameFile(file, "b"))}, f.listStripeIDs(file))
		f.deleteCopies(neighbours...)
		require.NotNil(t, f.getStripe(sourceID), "every backup needs it for path a")
		require.Zero(t, f.countKeys('x'))
		f.checkState()

		f.deleteReplacedStripes()
		require.Nil(t, f.getStripe(sourceID))
		require.Zero(t, f.countKeys('W')+f.countKeys('X'))
	}
}

func TestSourcesStayWhileTheirTargetLacksMargin(t *testing.T) {
	for _, isDamagedBeforeSwitch := range []bool{true, false} {
		f := blobFixture{newRegionFixture(t, version.V3)}
		sourceID := f.saveBlobs(wideRegion, newFile("a", 10))
		f.saveBlobs(wideRegion, newFile("b", 20))
		command := f.prepareSwitch(f.planRequested())
		targetID := command.GetSwitchStripes().TargetStripeIds[0]
		if isDamagedBeforeSwitch {
			f.damageGroups(targetID, 1)
			f.requireRejected(command, errcode.Conflict, "has margin 1")
			continue
		}
		f.requireApplied(command)
		f.damageGroups(targetID, 2)
		f.deleteReplacedStripes()
		require.NotNil(t, f.getStripe(sourceID))
	}
}

func TestSourcesStayForTheLastExportedBackup(t *testing.T) {
	exportBackup := func(f blobFixture) {
		command, err := contentstate.NewExportCommand(f.state, f.entry.Index, int64(time.Hour))
		require.NoError(t, err)
		f.requireApplied(command)
	}
	file := newFile("a", 10)
	for name, endRetention := range map[string]func(blobFixture){
		"next export": exportBackup,
		"expiry":      func(f blobFixture) { f.entry.TimeNanos += int64(time.Hour) },
		"erasure":     func(f blobFixture) { f.deleteCopies(file) },
		"narrowing":   func(f blobFixture) { f.runCompaction(newNarrowingRequest("a")) },
	} {
		f := blobFixture{newRegionFixture(t, version.V3)}
		exportedID := f.saveBlobs(wideRegion, file)
		exportBackup(f)
		laterID := f.saveBlobs(wideRegion, newFile("b", 20))
		f.runCompaction(newCompactionRequest())
		f.deleteReplacedStripes()
		require.NotNil(t, f.getStripe(exportedID), name)
		require.Nil(t, f.getStripe(laterID), name)

		endRetention(f)
		f.deleteReplacedStripes()
		require.Nil(t, f.getStripe(exportedID), name)
	}
}

func TestResavedStripeStaysForTheLastExportedBackup(t *testing.T) {
	for _, scenario := range []string{"alone", "compacted", "neighbour deleted"} {
		f, files := blobFixture{newRegionFixture(t, version.V3)}, []*pb.FileVersion{newFile("a", 10)}
		if scenario != "alone" {
			files = append(files, newFile("z", 20))
		}
		sourceID := f.saveBlobs(wideRegion, files...)
		command, err := contentstate.NewExportCommand(f.state, f.entry.Index, int64(time.Hour))
		require.NoError(t, err)
		f.requireApplied(command)
		f.damageGroups(sourceID, 1)
		f.saveBlobs(wideRegion, renameFile(files[0], "b"))
		if scenario == "compacted" {
			f.runCompaction(newCompactionRequest())
		} else {
			f.deleteCopies(files[1:]...)
		}
		f.deleteReplacedStripes()
		require.Equal(t, scenario == "neighbour deleted", f.getStripe(sourceID) == nil, scenario)

		f.entry.TimeNanos += int64(time.Hour)
		f.deleteReplacedStripes()
		require.Nil(t, f.getStripe(sourceID), scenario)
	}
}
