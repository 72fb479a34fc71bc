package snapshots

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

func TestProtectBelowTheMetadataReserveIsAudited(t *testing.T) {
	if !simtest.RunInMountNamespace(t) {
		return
	}
	const diskSize = 400 << 20
	c := &collection{Federation: simtest.Start(t, sim.NewTopology(5)), t: t, name: "survey"}
	status, err := c.GetStatus()
	require.NoError(t, err)
	require.NoError(t, c.KillTarget(t.Context(), ownerSite))
	var diskPaths []string
	for _, site := range status.Sites {
		for _, disk := range site.Disks {
			if site.Name == ownerSite && disk.Holds == sim.HoldsMetadata {
				simtest.MoveToTmpfs(t, disk.Path, diskSize)
				diskPaths = append(diskPaths, disk.Path)
			}
		}
	}
	require.NoError(t, c.StartTarget(t.Context(), ownerSite))
	c.publishFiles("original", "released")
	c.protectPath(0, "")
	c.runCommand(0, "unprotect", c.name+":released")
	c.WriteFiles(t, c.name, map[string][]byte{"duplicate": []byte("original"), "unique": []byte("unique")})

	simtest.SetFreeBytes(t, diskPaths, diskSize/5)
	type auditRecord struct {
		Action, Site string
		Paths        []string
	}
	for _, path := range []string{"released", "duplicate", "unique"} {
		// A restarted agent calls its own site's core first.
		require.NoError(t, c.KillTarget(t.Context(), ownerSite+"-agent"))
		require.NoError(t, c.StartTarget(t.Context(), ownerSite+"-agent"))
		c.protectPath(0, path)
		records := simtest.DecodeLines[auditRecord](t, c.runCommand(0, "audit", c.name, "--json"))
		lastRecord := records[len(records)-1]
		require.Equal(t, "protect", lastRecord.Action, path)
		require.Equal(t, []string{path}, lastRecord.Paths)
		require.NotEqual(t, ownerSite, lastRecord.Site)
	}
}
