// Package fragments tests, on real processes, that the fragments on disk converge on the manifests.
package fragments

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
	"github.com/fedstore/fedstore/internal/network/config"
)

const origin = "site01"

func TestMain(m *testing.M) { simtest.RunTests(m) }

type fragment struct {
	Group, Index int
	Site, Disk   string
	Size         uint64
	Generation   uint64
}

type stripe struct {
	ID           uint64
	State        string
	Fragments    []fragment
	PayloadBytes uint64 `json:"payload_bytes"`
}

// federation adds inspection of manifests and disks.
type federation struct {
	*simtest.Federation
	t *testing.T
	// observer is a site that the test leaves running.
	observer string
}

// newTopology returns sites with five fragment disks each.
func newTopology(siteCount int) sim.Topology {
	topology := sim.NewTopology(siteCount)
	topology.RoundTripMS = new(10.0)
	for index := range topology.Sites {
		topology.Sites[index].DiskCount = new(5)
	}
	return topology
}

func startTopology(t *testing.T, topology sim.Topology) *federation {
	t.Parallel()
	return &federation{simtest.Start(t, topology), t, origin}
}

func startFederation(t *testing.T, siteCount int) *federation {
	return startTopology(t, newTopology(siteCount))
}

func (f *federation) getSite(name string) sim.SiteStatus {
	status, err := f.GetStatus()
	require.NoError(f.t, err)
	for _, site := range status.Sites {
		if site.Name == name {
			return site
		}
	}
	require.FailNow(f.t, "no site "+name)
	return sim.SiteStatus{}
}

func (f *federation) getProcess(site, role string) sim.ProcessStatus {
	for _, process := range f.getSite(site).Processes {
		if process.Role == role {
			return process
		}
	}
	require.FailNow(f.t, "no "+role+" at "+site)
	return sim.ProcessStatus{}
}

// restartStore calls whileStopped between killing and starting the store of site.
func (f *federation) restartStore(site string, whileStopped func()) {
	name := f.getProcess(site, "store").Name
	require.NoError(f.t, f.KillTarget(f.t.Context(), name))
	whileStopped()
	require.NoError(f.t, f.StartTarget(f.t.Context(), name))
}

func (f *federation) setScrubInterval(site, interval string) {
	path := filepath.Join(f.Directory, "sites", site, "config", "store.toml")
	configuration, err := config.LoadNode(path)
	require.NoError(f.t, err)
	configuration.ScrubInterval = interval
	require.NoError(f.t, configuration.Save(path))
}

func (f *federation) listStripes() []stripe {
	return simtest.DecodeLines[stripe](f.t, f.RunAsAdmin(f.t, f.observer, "stripe", "list", "--reserved", "--json"))
}

func (f *federation) getFragmentPath(stripeID uint64, stored fragment) string {
	for _, disk := range f.getSite(stored.Site).Disks {
		if disk.ID == stored.Disk {
			return filepath.Join(disk.Path, "fragments", strconv.FormatUint(stripeID>>20, 16), strconv.FormatUint(stripeID, 10))
		}
	}
	require.FailNow(f.t, "no disk "+stored.Disk)
	return ""
}

// protectFiles publishes and protects files as collection name, and returns its directory.
func (f *federation) protectFiles(site, name string, files map[string][]byte) string {
	directory := f.WriteFiles(f.t, name, files)
	f.RunAsUser(f.t, site, "publish", directory, "--name", name)
	f.RunAsUser(f.t, site, "protect", name+":")
	return directory
}

func (f *federation) requireRestorable(site, name string, expected map[string][]byte, flags ...string) {
	output := f.t.TempDir()
	f.RunAsUser(f.t, site, append([]string{"fetch", name + ":", output, "--source", "durable"}, flags...)...)
	for path, data := range expected {
		actual, err := os.ReadFile(filepath.Join(output, path))
		require.NoError(f.t, err)
		require.True(f.t, bytes.Equal(data, actual), "%s:%s differs", name, path)
	}
}

// diskBlockSize is the unit in bytes in which a fragment is charged.
const diskBlockSize = 4096

// waitUntilConsistent waits for a clean fsck, with no open reservation and exact pledge usage.
func (f *federation) waitUntilConsistent() {
	simtest.WaitUntil(f.t, func() error {
		expectedBytes := map[string]uint64{}
		for _, listed := range f.listStripes() {
			if listed.State != "committed" {
				return fmt.Errorf("stripe %d is %s", listed.ID, listed.State)
			}
			for _, stored := range listed.Fragments {
				expectedBytes[stored.Site] += (stored.Size + diskBlockSize - 1) / diskBlockSize * diskBlockSize
			}
		}
		for _, site := range simtest.DecodeLines[struct {
			Name      string
			UsedBytes uint64 `json:"used_bytes"`
		}](f.t, f.RunAsAdmin(f.t, f.observer, "site", "list", "--json")) {
			if site.UsedBytes != expectedBytes[site.Name] {
				return fmt.Errorf("%s uses %d bytes of its pledge, expected %d", site.Name, site.UsedBytes, expectedBytes[site.Name])
			}
		}
		return f.RunJSON(f.t.Context(), f.GetAdminProfile(f.observer), &struct{}{}, "fsck")
	})
}

// startReads reads a file from the origin repeatedly until the test ends. It reads no fragment.
func (f *federation) startReads(name, path string, expected []byte) {
	var reading sync.WaitGroup
	successCount := 0
	f.t.Cleanup(func() {
		reading.Wait()
		require.Positive(f.t, successCount, "successful background reads")
	})
	reading.Go(func() {
		for ctx := f.t.Context(); ctx.Err() == nil; time.Sleep(200 * time.Millisecond) {
			result, err := f.RunCommand(ctx, f.GetUserProfile(origin), "cat", name+":"+path, "--source", "origin")
			if err != nil {
				continue
			}
			successCount++
			if !bytes.Equal(result.Stdout, expected) {
				f.t.Errorf("cat %s:%s returned wrong bytes", name, path)
			}
		}
	})
}

// startBackgroundReads protects the collection "background", starts reads of it, and returns its files.
func (f *federation) startBackgroundReads() map[string][]byte {
	files := map[string][]byte{"file": simtest.GenerateBytes(1, 100_000)}
	f.protectFiles(origin, "background", files)
	f.startReads("background", "file", files["file"])
	return files
}
