package repair_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

func TestSiteWithADetachedDiskGetsOnlyItsOldGroup(t *testing.T) {
	t.Parallel()
	topology := newTopology(7)
	topology.RepairGracePeriod = "5s"
	topology.Sites[6].Regions = []string{"elsewhere"}
	federation := simtest.Start(t, topology)
	files := saveFiles(t, federation, "data", 1, 300<<10)
	startTraffic(t, federation, "data:file0", files["file0"])
	holders := slices.DeleteFunc(getStatus(t, federation).Sites, func(site siteStatus) bool { return site.UsedBytes == 0 })
	require.Len(t, holders, 4)
	site := holders[0].Name

	// A disk is detached with its fragment, and then the group leaves the site.
	disks := listDisks(t, federation, site)
	diskIndex := slices.IndexFunc(disks, func(d disk) bool { return d.UsedBytes > 0 })
	diskPath, detachedPath := disks[diskIndex].Path, filepath.Join(federation.Directory, "detached")
	require.NoError(t, os.Rename(diskPath, detachedPath))
	waitForStatus(t, federation, func(s status) bool { return s.Repair.RepairedGroupCount > 0 })
	federation.RunAsAdmin(t, site, "site", "set", site, "--pledge", "1")
	waitForStatus(t, federation, func(s status) bool { return s.getSite(site).UsedBytes == 0 })
	federation.RunAsAdmin(t, site, "site", "set", site, "--pledge", "1GiB")

	// Four sites remain in the region, so the stripe needs this one again.
	for _, lost := range holders[1:3] {
		require.NoError(t, federation.DestroyTarget(t.Context(), lost.Name))
	}
	waitForStatus(t, federation, func(s status) bool { return s.getSite(site).UsedBytes > 0 && s.Stripes.ByMargin[2] == 1 })
	require.Len(t, readHeaders(detachedPath), 1)
	var groupIndexes []int
	for _, attached := range disks {
		for _, header := range readHeaders(attached.Path) {
			groupIndexes = append(groupIndexes, header.GroupIndex)
		}
	}
	for _, detached := range readHeaders(detachedPath) {
		require.Equal(t, slices.Repeat([]int{detached.GroupIndex}, 3), groupIndexes)
	}

	require.NoError(t, os.Rename(detachedPath, diskPath))
	waitForStatus(t, federation, func(status) bool {
		return listDisks(t, federation, site)[diskIndex].State == "up" && len(readHeaders(diskPath)) == 0
	})
	require.Len(t, readHeaders(filepath.Dir(diskPath)), 3)
	waitUntilClean(t, federation)
	requireRestorable(t, federation, "data", files)
}
