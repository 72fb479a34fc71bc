package fragments

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
	"github.com/fedstore/fedstore/internal/format/content"
	"github.com/fedstore/fedstore/internal/format/erasure"
)

// getWrittenBytes returns the kernel's count of the bytes that a node has written to files and sockets.
func (f *federation) getWrittenBytes(site, role string) (writtenBytes int) {
	counters, err := os.ReadFile(fmt.Sprintf("/proc/%d/io", f.getProcess(site, role).PID))
	require.NoError(f.t, err)
	_, err = fmt.Sscanf(string(counters), "rchar: %d\nwchar: %d", new(int), &writtenBytes)
	require.NoError(f.t, err)
	return writtenBytes
}

func TestAgentSendsNoCellOfAChangedOriginal(t *testing.T) {
	const owner, fileSize = "site02", 12 << 20
	f := startFederation(t, 5)
	files := map[string][]byte{"file": simtest.GenerateBytes(1, fileSize)}
	path := filepath.Join(f.protectFiles(owner, "data", files), "file")
	f.startBackgroundReads()
	waitUntilCorrected := f.recordFragments()
	// The last group is parity, so it depends on every byte.
	rebuildGroup := func() (agentBytes int) {
		listed, before := f.listStripes()[0], f.getWrittenBytes(owner, "agent")
		f.removeGroup(listed, 3)
		waitUntilCorrected()
		f.waitUntilConsistent()
		return f.getWrittenBytes(owner, "agent") - before
	}
	require.Greater(t, rebuildGroup(), fileSize/2, "the agent regenerates the group of an intact original")

	// One byte differs in each block but the first, and neither the size nor the modification time shows it.
	info, err := os.Stat(path)
	require.NoError(t, err)
	for offset := content.BlockSize; offset < fileSize; offset += content.BlockSize {
		files["file"][offset]++
	}
	require.NoError(t, os.WriteFile(path, files["file"], 0o600))
	require.NoError(t, os.Chtimes(path, info.ModTime(), info.ModTime()))
	agentBytes := rebuildGroup()
	t.Logf("the agent wrote %d bytes of requests, logs and state", agentBytes)
	require.Less(t, agentBytes, erasure.MaxCellSize)
}

func TestOtherSitesSendNoCellForALostDisk(t *testing.T) {
	const owner = "site02"
	f := startFederation(t, 5)
	f.protectFiles(owner, "data", generateFiles(1))
	f.startBackgroundReads()
	lost, waitUntilCorrected := f.listStripes()[0].Fragments[0], f.recordFragments()
	before := map[[2]string]int{{owner, "agent"}: f.getWrittenBytes(owner, "agent")}
	countProbeBytes := map[[2]string]func() int{{owner, "agent"}: func() int { return 0 }}
	for _, stored := range f.listStripes()[0].Fragments {
		if stored.Site != lost.Site && stored.Index == 0 {
			countProbeBytes[[2]string{stored.Site, "store"}] = f.watchProbeWrites(stored.Site)
			before[[2]string{stored.Site, "store"}] = f.getWrittenBytes(stored.Site, "store")
		}
	}
	require.NoError(t, f.WipeDisk(lost.Site, lost.Disk))
	waitUntilCorrected()
	for node, writtenBytes := range before {
		newBytes := f.getWrittenBytes(node[0], node[1]) - writtenBytes
		require.Less(t, newBytes-countProbeBytes[node](), erasure.MaxCellSize, node)
	}
}
