package jobs

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

func (f *fixture) killTargets(targets ...string) (restart func()) {
	for _, target := range targets {
		require.NoError(f.t, f.KillTarget(f.t.Context(), target))
	}
	return func() {
		for _, target := range targets {
			require.NoError(f.t, f.StartTarget(f.t.Context(), target))
		}
	}
}

// startSlowUpload returns once a job has begun to send a file of 1 MB.
func (f *fixture) startSlowUpload() (jobID string) {
	f.writeFile("slow", simtest.GenerateBytes(1, 1e6))
	jobID = f.startJob("data:", "--detach", "--limit-mbit", "1")
	for f.getJob(jobID).DoneBytes == 0 {
		time.Sleep(time.Second)
	}
	return jobID
}

func (f *fixture) listStripeIDs() (stripeIDs []uint64) {
	for _, stripe := range simtest.DecodeLines[struct{ ID uint64 }](f.t, f.RunAsAdmin(f.t, ownerSite, "stripe", "list", "--json")) {
		stripeIDs = append(stripeIDs, stripe.ID)
	}
	return stripeIDs
}

// Before stores are marked down, the job plans its stripe once more without their sites.
func TestJobWaitsForNodesWithoutRepeatingItsUpload(t *testing.T) {
	for name, test := range map[string]struct {
		targets     []string
		maxStripeID uint64
	}{
		"stores": {[]string{"site04-store", "site05-store"}, 2},
		"cores":  {[]string{"site04-core", "site05-core"}, 1},
	} {
		t.Run(name, func(t *testing.T) {
			runFixture(t, newSmallFiles(), func(f *fixture) {
				jobID := f.startSlowUpload()
				restart := f.killTargets(test.targets...)
				require.Contains(f.t, string(f.runCommand(4, "job", "wait", jobID).Stderr), "no progress")
				time.Sleep(30 * time.Second)
				job := f.getJob(jobID)
				require.Equal(f.t, "running", job.State)
				require.NotEmpty(f.t, job.Message)
				restart()
				f.runCommand(0, "job", "wait", jobID)
				require.LessOrEqual(f.t, slices.Max(f.listStripeIDs()), test.maxStripeID)
				f.requireLastSnapshot()
			})
		})
	}
}

func TestProtectIsUnavailableWhileTooFewStoresAreUp(t *testing.T) {
	runFixture(t, newSmallFiles(), func(f *fixture) {
		restart := f.killTargets("site04-store", "site05-store")
		time.Sleep(30 * time.Second)
		jobID := f.startJob("data:", "--detach")
		require.Contains(f.t, string(f.runCommand(4, "protect", "data:").Stderr), "running store")
		require.Contains(f.t, string(f.runCommand(4, "job", "wait", jobID).Stderr), "running store")
		restart()
		f.runCommand(0, "job", "wait", jobID)
		f.requireLastSnapshot()
	})
}

func TestProtectIsRefusedOnceStoresHaveExceededTheirGracePeriod(t *testing.T) {
	topology := sim.NewTopology(5)
	topology.RepairGracePeriod = "10s"
	runTopologyFixture(t, topology, newSmallFiles(), func(f *fixture) {
		f.killTargets("site04-store", "site05-store")
		time.Sleep(30 * time.Second)
		f.runCommand(6, "protect", "data:")
	})
}

func TestJobOutlastsTheReservationsOfItsKilledAgent(t *testing.T) {
	runFixture(t, newSmallFiles(), func(f *fixture) {
		f.RunAsAdmin(f.t, ownerSite, "quota", "set", sim.GetUser(ownerSite), "3500kB")
		jobID := f.startSlowUpload()
		f.killTargets(ownerAgent)()
		f.runCommand(0, "job", "wait", jobID, "--timeout", "3m")
		f.requireLastSnapshot()
	})
}

func TestJobOutlastsTheReservationsOfItsKilledAgentWithinPledges(t *testing.T) {
	topology := sim.NewTopology(5)
	for i := range topology.Sites {
		topology.Sites[i].Pledge = "1650KiB"
	}
	runTopologyFixture(t, topology, newSmallFiles(), func(f *fixture) {
		for _, site := range topology.Sites {
			f.RunAsAdmin(f.t, site.Name, "quota", "set", ownerSite, "none")
		}
		jobID := f.startSlowUpload()
		f.killTargets(ownerAgent)()
		f.runCommand(0, "job", "wait", jobID, "--timeout", "3m")
		f.requireLastSnapshot()

		f.writeFile("excess", simtest.GenerateBytes(2, 1e6))
		require.Contains(f.t, string(f.runCommand(6, "protect", "data:").Stderr), "pledge")
	})
}

func TestJobSavesANewFileBesideARenamedOneAfterACoreStops(t *testing.T) {
	runTopologyFixture(t, sim.NewTopology(7), newSmallFiles(), func(f *fixture) {
		for round, site := range []string{"site04", "site05", "site06"} {
			f.runCommand(0, "protect", "data:")
			oldPath, newPath := "kept", fmt.Sprint("renamed", round)
			if round > 0 {
				oldPath = fmt.Sprint("renamed", round-1)
			}
			require.NoError(f.t, os.Rename(filepath.Join(f.root, oldPath), filepath.Join(f.root, newPath)))
			f.files[newPath] = f.files[oldPath]
			delete(f.files, oldPath)
			f.writeFile(fmt.Sprint("new", round), simtest.GenerateBytes(byte(round), 2e6))
			snapshotCount, restart := f.countSnapshots(), f.killTargets(site+"-core")
			f.runCommand(0, "job", "wait", f.startJob("data:", "--detach"))
			require.Equal(f.t, snapshotCount+1, f.countSnapshots())
			f.requireLastSnapshot()
			restart()
			time.Sleep(20 * time.Second)
		}
	})
}

func TestQuotaCountsCompactedDataOnce(t *testing.T) {
	topology := sim.NewTopology(5)
	topology.RetentionPeriod = "2m"
	runTopologyFixture(t, topology, newSmallFiles(), func(f *fixture) {
		getStoredBytes := func() uint64 {
			return simtest.DecodeLines[struct {
				StoredBytes uint64 `json:"stored_bytes"`
			}](f.t, f.runCommand(0, "usage", "--json"))[0].StoredBytes
		}
		var initialBytes uint64
		for number := range byte(16) {
			initialBytes = getStoredBytes()
			f.writeFile(fmt.Sprint("raw/", number), simtest.GenerateBytes(number, 200e3))
			f.runCommand(0, "protect", "data:")
		}
		quotaBytes := initialBytes * 3 / 2
		f.RunAsAdmin(f.t, ownerSite, "quota", "set", sim.GetUser(ownerSite), fmt.Sprint(quotaBytes, "B"))
		for seconds := 0; getStoredBytes() <= quotaBytes; seconds++ {
			require.Less(f.t, seconds, 300, "the agent has not compacted")
			time.Sleep(time.Second)
		}
		f.writeFile("fitting", simtest.GenerateBytes(20, 200e3))
		f.runCommand(0, "protect", "data:")
		require.Greater(f.t, getStoredBytes(), quotaBytes)
		f.writeFile("excessive", simtest.GenerateBytes(21, 3e6))
		f.runCommand(6, "protect", "data:")
	})
}
