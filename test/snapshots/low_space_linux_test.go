package snapshots

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

// moveMetadataToTmpfs restarts a site, and returns the paths of its metadata disks.
func (c *collection) moveMetadataToTmpfs(siteName string, diskSize int) (diskPaths []string) {
	status, err := c.GetStatus()
	require.NoError(c.t, err)
	require.NoError(c.t, c.KillTarget(c.t.Context(), siteName))
	for _, site := range status.Sites {
		for _, disk := range site.Disks {
			if site.Name == siteName && disk.Holds == sim.HoldsMetadata {
				simtest.MoveToTmpfs(c.t, disk.Path, diskSize)
				diskPaths = append(diskPaths, disk.Path)
			}
		}
	}
	require.NoError(c.t, c.StartTarget(c.t.Context(), siteName))
	return diskPaths
}

func TestProtectThatNoCoreCanAuditSavesNothing(t *testing.T) {
	if !simtest.RunInMountNamespace(t) {
		return
	}
	const diskSize = 200 << 20
	topology := sim.NewTopology(5)
	c := &collection{Federation: simtest.Start(t, topology), t: t, name: "survey"}
	var diskPaths []string
	for _, site := range topology.Sites {
		diskPaths = append(diskPaths, c.moveMetadataToTmpfs(site.Name, diskSize)...)
	}
	c.publishFiles("original")
	c.protectPath(0, "")
	c.WriteFiles(t, c.name, map[string][]byte{"duplicate": []byte("original"), "unique": []byte("unique")})
	c.runCommand(0, "project", "create", "study")
	c.runCommand(0, "project", "add", "study", "survey:")
	simtest.SetFreeBytes(t, diskPaths, diskSize/5)
	for _, path := range []string{"duplicate", "unique"} {
		require.Contains(t, string(c.runCommand(4, "protect", "study:survey/"+path, "--timeout=5s").Stderr), "audit")
		require.False(t, c.getCopyStatus("survey:"+path).Durable, path)
	}
}

func TestProtectBelowTheMetadataReserveIsAudited(t *testing.T) {
	if !simtest.RunInMountNamespace(t) {
		return
	}
	const diskSize = 400 << 20
	c := &collection{Federation: simtest.Start(t, sim.NewTopology(5)), t: t, name: "survey"}
	diskPaths := c.moveMetadataToTmpfs(ownerSite, diskSize)
	c.publishFiles("original", "released")
	c.protectPath(0, "")
	c.runCommand(0, "unprotect", c.name+":released")
	c.WriteFiles(t, c.name, map[string][]byte{"duplicate": []byte("original"), "unique": []byte("unique")})

	simtest.SetFreeBytes(t, diskPaths, diskSize/5)
	type auditRecord struct {
		Action, Site string
		Paths        []string
		Time         time.Time
	}
	// Each site dates its records by its own clock, so a new record need not be the last.
	seenTimes := map[int64]bool{}
	listNewRecords := func() (newRecords []auditRecord) {
		records := simtest.DecodeLines[auditRecord](t, c.runCommand(0, "audit", c.name, "--json"))
		require.True(t, slices.IsSortedFunc(records, func(a, b auditRecord) int { return a.Time.Compare(b.Time) }))
		newRecords = slices.DeleteFunc(records, func(record auditRecord) bool { return seenTimes[record.Time.UnixNano()] })
		require.NotEmpty(t, newRecords)
		for _, record := range newRecords {
			seenTimes[record.Time.UnixNano()] = true
		}
		return newRecords
	}
	listNewRecords()
	for _, path := range []string{"released", "duplicate", "unique"} {
		// A restarted agent calls its own site's core first.
		require.NoError(t, c.KillTarget(t.Context(), ownerSite+"-agent"))
		require.NoError(t, c.StartTarget(t.Context(), ownerSite+"-agent"))
		c.protectPath(0, path)
		records := listNewRecords()
		lastRecord := records[len(records)-1]
		require.Equal(t, "protect", lastRecord.Action, path)
		require.Equal(t, []string{path}, lastRecord.Paths)
		require.NotEqual(t, ownerSite, lastRecord.Site)
	}
}
