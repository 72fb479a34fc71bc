// Package repair_test checks repair, drain and release on federations of real processes.
package repair_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
	"github.com/fedstore/fedstore/internal/format/erasure"
)

const owner = "site01"

func TestMain(m *testing.M) { simtest.RunTests(m) }

// newTopology returns siteCount sites of four disks, so that groups have three fragments and a spare.
func newTopology(siteCount int) sim.Topology {
	topology := sim.NewTopology(siteCount)
	for i := range topology.Sites {
		topology.Sites[i].DiskCount = new(4)
	}
	return topology
}

// saveFiles protects fileCount new files of the owner as the collection name, each in its own stripe.
func saveFiles(t *testing.T, federation *simtest.Federation, name string, fileCount, fileSize int) map[string][]byte {
	files := map[string][]byte{}
	for i := range fileCount {
		files[fmt.Sprint("file", i)] = simtest.GenerateBytes(byte(i), fileSize)
	}
	federation.RunAsUser(t, owner, "publish", federation.WriteFiles(t, name, files), "--name", name)
	var commands sync.WaitGroup
	for path := range files {
		commands.Go(func() {
			assert.NoError(t, federation.RunJSON(t.Context(), federation.GetUserProfile(owner), &struct{}{}, "protect", name+":"+path))
		})
	}
	commands.Wait()
	return files
}

func requireRestorable(t *testing.T, federation *simtest.Federation, name string, files map[string][]byte) {
	t.Helper()
	output := t.TempDir()
	federation.RunAsUser(t, owner, "fetch", name+":", output, "--source", "durable")
	for path, expected := range files {
		actual, err := os.ReadFile(filepath.Join(output, path))
		require.NoError(t, err)
		require.True(t, bytes.Equal(expected, actual), path)
	}
}

type status struct {
	Stripes struct {
		Total, Degraded, Unreadable, Reserved int
		ByMargin                              []int `json:"by_margin"`
	}
	Repair struct {
		PendingGroupCount  int    `json:"pending_group_count"`
		RepairedGroupCount int    `json:"repaired_group_count"`
		EstimatedEnd       string `json:"estimated_end"`
	}
	Sites []siteStatus
}

type siteStatus struct {
	Name, State string
	UsedBytes   int `json:"used_bytes"`
}

func (s status) getSite(name string) siteStatus {
	return s.Sites[slices.IndexFunc(s.Sites, func(site siteStatus) bool { return site.Name == name })]
}

// waitForStatus returns the first status that satisfies condition.
func waitForStatus(t *testing.T, federation *simtest.Federation, condition func(status) bool) (current status) {
	t.Helper()
	simtest.WaitUntil(t, func() error {
		current = status{}
		if err := federation.RunJSON(t.Context(), federation.GetAdminProfile(owner), &current, "status"); err != nil || condition(current) {
			return err
		}
		return fmt.Errorf("the status is %+v", current)
	})
	return current
}

func getStatus(t *testing.T, federation *simtest.Federation) status {
	t.Helper()
	return waitForStatus(t, federation, func(status) bool { return true })
}

func waitUntilClean(t *testing.T, federation *simtest.Federation) {
	t.Helper()
	waitForStatus(t, federation, func(s status) bool { return s.Stripes.Degraded+s.Stripes.Unreadable+s.Repair.PendingGroupCount == 0 })
	simtest.WaitUntil(t, func() error {
		return federation.RunJSON(t.Context(), federation.GetAdminProfile(owner), &struct{}{}, "fsck")
	})
}

// readHeaders returns the header of every fragment file under directory, by path.
func readHeaders(directory string) map[string]*erasure.Header {
	headers := map[string]*erasure.Header{}
	_ = filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			if header := readHeader(path); header != nil {
				headers[path] = header
			}
		}
		return nil // files come and go during the walk
	})
	return headers
}

func readHeader(path string) *erasure.Header {
	file, err := os.Open(path)
	if err != nil {
		return nil
	}
	defer file.Close()
	prefix, _ := io.ReadAll(io.LimitReader(file, erasure.HeaderPrefixSize))
	header, _ := erasure.ParseHeaderPrefix(prefix)
	return header
}

// checkSiteDisks returns the number of fragments on the disks of site, and an error if they break
// a placement rule.
func checkSiteDisks(site sim.SiteStatus) (int, error) {
	type fragment struct {
		disk, path string
		*erasure.Header
	}
	fragmentsByStripe, fragmentCount := map[uint64][]fragment{}, 0
	for _, disk := range site.Disks {
		if disk.Holds != sim.HoldsFragments {
			continue
		}
		for path, header := range readHeaders(filepath.Join(disk.Path, "fragments")) {
			fragmentCount++
			if !slices.Contains(site.Regions, "valley") {
				return 0, fmt.Errorf("%s is outside the region", path)
			}
			for _, other := range fragmentsByStripe[header.StripeID] {
				if other.GroupIndex == header.GroupIndex && (other.disk != disk.Path || other.FragmentIndex == header.FragmentIndex) {
					continue
				}
				// The walk is not atomic: the first file counts only if it still exists now.
				if again := readHeader(other.path); again != nil && again.Generation == other.Generation {
					return 0, fmt.Errorf("%s has %+v while %s has %+v", path, header, other.path, other.Header)
				}
			}
			fragmentsByStripe[header.StripeID] = append(fragmentsByStripe[header.StripeID], fragment{disk.Path, path, header})
		}
	}
	return fragmentCount, nil
}

// startTraffic, until the test ends, samples every disk for violations of the placement rules, and
// reads one file from fragments, which must always succeed.
func startTraffic(t *testing.T, federation *simtest.Federation, target string, expected []byte) {
	simulation, err := federation.GetStatus()
	require.NoError(t, err)
	var loops sync.WaitGroup
	var sampledCount, readCount int
	loops.Go(func() {
		for ; t.Context().Err() == nil; time.Sleep(50 * time.Millisecond) {
			for _, site := range simulation.Sites {
				count, err := checkSiteDisks(site)
				sampledCount += count
				if !assert.NoError(t, err) {
					return
				}
			}
		}
	})
	loops.Go(func() {
		for ; t.Context().Err() == nil || readCount == 0; time.Sleep(200 * time.Millisecond) {
			result, err := federation.RunCommand(context.WithoutCancel(t.Context()), federation.GetUserProfile(owner), "cat", target, "--source", "durable")
			readCount++
			if !assert.NoError(t, err) || !assert.True(t, bytes.Equal(expected, result.Stdout), "cat: %s", result.Stderr) {
				return
			}
		}
	})
	t.Cleanup(func() {
		loops.Wait()
		t.Logf("sampled %d fragments and read the file %d times", sampledCount, readCount)
		assert.Positive(t, sampledCount)
	})
}
