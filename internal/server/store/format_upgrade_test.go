package store

import (
	"maps"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/format/erasure"
	"github.com/fedstore/fedstore/internal/server/store/correction"
	"github.com/fedstore/fedstore/internal/server/store/disk"
	"github.com/fedstore/fedstore/internal/server/store/storetest"
)

// commitOldStripe commits a stripe under version 3, and activates version 4. It returns the stripe's present files,
// and those that an upload writes under version 4.
func (f *maintenanceFixture) commitOldStripe(payloadSize uint64) (stripe *pb.Stripe, old, upgraded diskImage) {
	stripe = f.commitStripe(payloadSize, false)
	geometry, _ := f.readGroup(stripe)
	require.NoError(f, f.scrubDisks())
	old = f.takeImage()
	f.activateVersion(version.V4)
	for path, data := range old {
		require.EqualValues(f, geometry.GetBodySize(), len(data), "version 3 has no trailers")
		require.EqualValues(f, erasure.FragmentFormatWithoutTrailer, data[8])
		require.NoError(f, os.Remove(path))
		require.NoError(f, f.server.corrector.CorrectStripe(f.Context(), stripe.Id, correction.CorrectAll))
	}
	upgraded = f.takeImage()
	f.restoreImage(old)
	return stripe, old, upgraded
}

func TestActivationStartsAScrubThatAddsTrailersInPlace(t *testing.T) {
	f := startMaintenanceFixture(t, version.V3)
	_, old, upgraded := f.commitOldStripe(threeParitySectorsSize)
	require.False(t, maps.Equal(old, upgraded))
	f.system.startRecording(nil)
	for diskID := range f.server.disks.ListWritable() {
		require.NoError(t, f.server.scrubber.ScrubDiskIfDue(t.Context(), diskID))
	}
	require.True(t, maps.Equal(upgraded, f.takeImage()))
	changes := map[string][]string{}
	for _, performed := range f.system.startRecording(nil) {
		if performed.kind == "create" || performed.kind == "write" || performed.kind == "sync" {
			changes[performed.path] = append(changes[performed.path], performed.kind)
		}
	}
	require.Len(t, changes, len(old))
	for path := range old {
		require.Equal(t, []string{"write", "sync", "write", "sync"}, changes[path])
	}
}

func TestTrailersWaitForRoomInThePledge(t *testing.T) {
	f := startMaintenanceFixture(t, version.V3)
	f.core.Update(func(state *storetest.State) { state.PostponesTrailers = true })
	_, old, upgraded := f.commitOldStripe(threeParitySectorsSize)
	require.NoError(t, f.scrubDisks())
	require.True(t, maps.Equal(old, f.takeImage()))

	f.core.Update(func(state *storetest.State) { state.PostponesTrailers = false })
	for deadline := time.Now().Add(time.Minute); !maps.Equal(upgraded, f.takeImage()); time.Sleep(100 * time.Millisecond) {
		require.True(t, time.Now().Before(deadline), "no pass has added the trailers")
		for diskID := range f.server.disks.ListWritable() {
			require.NoError(t, f.server.scrubber.ScrubDiskIfDue(t.Context(), diskID))
		}
	}
}

func TestInterruptedUpgradeLeavesReadableFiles(t *testing.T) {
	f := startMaintenanceFixture(t, version.V3)
	stripe, old, upgraded := f.commitOldStripe(threeRowSize)
	geometry, stream := f.readGroup(stripe)
	bodySize := int(geometry.GetBodySize())
	for name, getContent := range map[string]func(path string) string{
		"partial trailer":   func(path string) string { return old[path] + upgraded[path][bodySize:][:5000] },
		"unwritten trailer": func(path string) string { return old[path] + string(make([]byte, len(upgraded[path])-bodySize)) },
		"old header":        func(path string) string { return old[path] + upgraded[path][bodySize:] },
		"torn header":       func(path string) string { return old[path][:40] + upgraded[path][40:] },
	} {
		image := diskImage{}
		for path := range old {
			image[path] = getContent(path)
		}
		f.restoreImage(image)
		f.requireReadable(stripe, stream)
		require.NoError(t, f.scrubDisks(), name)
		require.False(t, f.hasStartedRepair(), name)
		require.True(t, maps.Equal(upgraded, f.takeImage()), name)
	}
}

func TestEachFailureDuringAnUpgrade(t *testing.T) {
	f := startMaintenanceFixture(t, version.V3)
	_, old, upgraded := f.commitOldStripe(5000)
	f.failEachOperation(old, upgraded, []string{"read", "write", "sync"}, f.scrubDisks)
}

func TestUpgradeNeedsOnlyTheSpaceOfTheTrailer(t *testing.T) {
	f := startMaintenanceFixture(t, version.V3)
	_, old, upgraded := f.commitOldStripe(threeRowSize)
	f.system.usage.Store(&disk.Usage{CapacityBytes: 1 << 20, FreeBytes: erasure.SectorSize})
	require.NoError(t, f.scrubDisks())
	require.True(t, maps.Equal(old, f.takeImage()))
	require.Contains(t, f.listWarningKinds(time.Now()), "fragment_upgrade_failed")
	require.False(t, f.hasStartedRepair())

	f.system.usage.Store(&disk.Usage{CapacityBytes: 1 << 20, FreeBytes: 3 * erasure.SectorSize})
	require.NoError(t, f.scrubDisks())
	require.True(t, maps.Equal(upgraded, f.takeImage()))
}
