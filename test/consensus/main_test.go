// Package consensus tests the loss and recovery of metadata disks and cores on real processes.
package consensus

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/bench/dataset"
	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

const origin = "site01"

func TestMain(m *testing.M) { simtest.RunTests(m) }

type replicaStatus struct {
	MirrorCount int `json:"mirror_count"`
	Groups      []struct {
		Group, Leader, Digest string
		Term                  uint64
		Voters                []string
		AppliedIndex          uint64 `json:"applied_index"`
		IsVoter               bool   `json:"voting"`
		Recovering            bool
	}
}

func getReplicaStatus(t testing.TB, federation *simtest.Federation, site string, flags ...string) (status replicaStatus, err error) {
	err = federation.RunJSON(t.Context(), federation.GetAdminProfile(site), &status, append([]string{"core", "status"}, flags...)...)
	return status, err
}

func getSites(t testing.TB, federation *simtest.Federation) []sim.SiteStatus {
	status, err := federation.GetStatus()
	require.NoError(t, err)
	return slices.DeleteFunc(status.Sites, func(site sim.SiteStatus) bool { return site.Destroyed })
}

func getMetadataDisks(t *testing.T, federation *simtest.Federation, name string) []sim.Disk {
	sites := getSites(t, federation)
	site := sites[slices.IndexFunc(sites, func(site sim.SiteStatus) bool { return site.Name == name })]
	return slices.DeleteFunc(site.Disks, func(disk sim.Disk) bool { return disk.Holds != sim.HoldsMetadata })
}

// waitForEqualReplicas waits until every site has a leader in every group, has recovered, is
// mirrored, and is at the same indexes. Their digests must then agree.
func waitForEqualReplicas(t *testing.T, federation *simtest.Federation) {
	simtest.WaitUntil(t, func() error {
		var expected replicaStatus
		for i, site := range getSites(t, federation) {
			actual, err := getReplicaStatus(t, federation, site.Name, "--digest")
			if err != nil {
				return err
			} else if i == 0 {
				expected = actual
			}
			for j, group := range actual.Groups {
				if group.Recovering || group.Leader == "" || actual.MirrorCount != 2 || group.AppliedIndex != expected.Groups[j].AppliedIndex {
					return fmt.Errorf("%s has %d mirrors and %+v; the first site has %+v", site.Name, actual.MirrorCount, group, expected.Groups[j])
				}
				require.Equal(t, expected.Groups[j].Digest, group.Digest, "%s at %s", group.Group, site.Name)
			}
		}
		return nil
	})
}

func waitUntilVoter(t *testing.T, federation *simtest.Federation, site string) {
	simtest.WaitUntil(t, func() error {
		status, err := getReplicaStatus(t, federation, site)
		for _, group := range status.Groups {
			if !group.IsVoter {
				return fmt.Errorf("%s has %+v", site, group)
			}
		}
		return err
	})
}

// saveCollection publishes and protects a collection of the origin, and returns its directory.
func saveCollection(t *testing.T, federation *simtest.Federation, name string, seed byte) string {
	source := federation.WriteFiles(t, name, map[string][]byte{"large": simtest.GenerateBytes(seed, 3<<20), "directory/small": simtest.GenerateBytes(seed, 100)})
	federation.RunAsUser(t, origin, "publish", source, "--name", name)
	federation.RunAsUser(t, origin, "protect", name+":")
	return source
}

// createProject creates the project "study" with all of the collection "data".
func createProject(t *testing.T, federation *simtest.Federation) {
	federation.RunAsUser(t, origin, "project", "create", "study")
	federation.RunAsUser(t, origin, "project", "add", "study", "data:")
}

func requireRestorable(t *testing.T, federation *simtest.Federation, site, source string) {
	output := t.TempDir()
	federation.RunAsUser(t, site, "fetch", "study:", output, "--source", "durable")
	require.NoError(t, dataset.CompareTrees(source, filepath.Join(output, "data")))
}

// startTraffic publishes one new file after another at site. The returned function stops that and
// requires that every file whose publication succeeded is listed.
func startTraffic(t *testing.T, federation *simtest.Federation, site string) (finish func()) {
	source := federation.WriteFiles(t, "traffic", map[string][]byte{"0": nil})
	federation.RunAsUser(t, site, "publish", source, "--name", "traffic")
	ctx, cancel := context.WithCancel(t.Context())
	var acknowledgedCount atomic.Int64
	done := make(chan struct{})
	go func() {
		defer close(done)
		for count := int64(2); ctx.Err() == nil && os.WriteFile(filepath.Join(source, fmt.Sprint(count)), nil, 0o644) == nil; count++ {
			if _, err := federation.RunCommand(ctx, federation.GetUserProfile(site), "publish", source, "--name", "traffic", "--timeout", "10s"); err == nil {
				acknowledgedCount.Store(count)
			}
			time.Sleep(100 * time.Millisecond)
		}
	}()
	t.Cleanup(func() { cancel(); <-done })
	return func() {
		countAtEnd := acknowledgedCount.Load()
		simtest.WaitUntil(t, func() error {
			if acknowledgedCount.Load() == countAtEnd {
				return fmt.Errorf("no publication at %s has succeeded since file %d", site, countAtEnd)
			}
			return nil
		})
		cancel()
		<-done
		entries := simtest.DecodeLines[struct{ Path string }](t, federation.RunAsUser(t, site, "ls", "-r", "--json", "traffic:"))
		require.GreaterOrEqual(t, int64(len(entries)), acknowledgedCount.Load())
	}
}
