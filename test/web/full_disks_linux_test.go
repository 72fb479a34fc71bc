package web

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

func TestReadsLeaveTheReserveOfMetadataDisks(t *testing.T) {
	if !simtest.RunInMountNamespace(t) {
		return
	}
	const diskSize, target = 128 << 20, "/study/data/file"
	federation := startFederation(t, 3, map[string][]byte{"file": []byte("content")})
	var diskPaths []string
	require.NoError(t, federation.KillTarget(t.Context(), readerSite))
	for _, disk := range getSite(t, federation, readerSite).Disks {
		if disk.Holds == sim.HoldsMetadata {
			simtest.MoveToTmpfs(t, disk.Path, diskSize)
			diskPaths = append(diskPaths, disk.Path)
		}
	}
	require.NoError(t, federation.StartTarget(t.Context(), readerSite))
	keys := newS3Client(t, federation, readerSite)

	simtest.SetFreeBytes(t, diskPaths, diskSize/5)
	assert.Equal(t, http.StatusServiceUnavailable, keys.sendRequest(t, http.MethodGet, target).status)
	require.Contains(t, federation.WaitForWarning(t, ownerSite, "metadata_space", "core@"+readerSite), "audit takes")
	require.Equal(t, "content", string(federation.RunAsUser(t, readerSite, "cat", "study:data/file").Stdout))
	fetchCount := 0
	audit := federation.RunAsUser(t, ownerSite, "audit", "study", "--json")
	for _, record := range simtest.DecodeLines[struct{ Action, Site string }](t, audit) {
		if record.Action == "fetch" {
			fetchCount++
			require.Contains(t, []string{ownerSite, "site03"}, record.Site)
		}
	}
	require.Equal(t, 2, fetchCount)

	simtest.SetFreeBytes(t, diskPaths, diskSize)
	require.Equal(t, http.StatusOK, keys.sendRequest(t, http.MethodGet, target).status)
}
