// Package evidence_test checks, on real processes, that status and protect count only confirmed disks.
package evidence_test

import (
	"bytes"
	"fmt"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

const owner = "site01"

// partners hold the four groups of every stripe.
var partners = []string{"site02", "site03", "site04", "site05"}

func TestMain(m *testing.M) { simtest.RunTests(m) }

type federation struct {
	*simtest.Federation
	t        *testing.T
	contents map[string][]byte
}

func startFederation(t *testing.T) *federation {
	t.Parallel()
	topology := sim.NewTopology(5)
	topology.RoundTripMS = new(2.0)
	for i := range topology.Sites {
		topology.Sites[i].DiskCount = new(3)
	}
	return &federation{Federation: simtest.Start(t, topology), t: t, contents: map[string][]byte{}}
}

type status struct {
	Current bool
	Stripes struct {
		Total, Degraded, Unconfirmed int
		ByMargin                     [3]int `json:"by_margin"`
	}
	Repair struct {
		PendingGroupCount  int `json:"pending_group_count"`
		RepairedGroupCount int `json:"repaired_group_count"`
	}
	Restore struct {
		ID             string
		Released       bool
		Approvals      []string
		PreservedCount int   `json:"preserved_count"`
		PreservedBytes int64 `json:"preserved_bytes"`
	}
	DurableWritesReady bool `json:"durable_writes_ready"`
}

func (s status) hasFullMargin() bool {
	return s.DurableWritesReady && s.Stripes.ByMargin[2] == s.Stripes.Total && s.Stripes.Degraded == 0
}

func (f *federation) waitForStatus(condition func(status) bool) (current status) {
	f.t.Helper()
	simtest.WaitUntil(f.t, func() error {
		current = status{}
		err := f.RunJSON(f.t.Context(), f.GetAdminProfile(owner), &current, "status")
		if err == nil && (!current.Current || !condition(current)) {
			err = fmt.Errorf("the status is %+v", current)
		}
		return err
	})
	return current
}

// waitForSuccess repeats a command of the owner's user until it succeeds.
func (f *federation) waitForSuccess(arguments ...string) {
	f.t.Helper()
	simtest.WaitUntil(f.t, func() error {
		return f.RunJSON(f.t.Context(), f.GetUserProfile(owner), &struct{}{}, arguments...)
	})
}

// saveCollection protects a new collection of one file.
func (f *federation) saveCollection(name string) {
	f.contents[name] = simtest.GenerateBytes(byte(len(f.contents)), 100<<10)
	f.waitForSuccess("publish", f.WriteFiles(f.t, name, map[string][]byte{"file": f.contents[name]}), "--name", name)
	f.waitForSuccess("protect", name+":")
}

func (f *federation) requireRestorable(name string) {
	output := f.RunAsUser(f.t, owner, "cat", name+":file", "--source", "durable").Stdout
	require.True(f.t, bytes.Equal(f.contents[name], output), name)
}

func (f *federation) listDisks(site string) []sim.Disk {
	current, err := f.GetStatus()
	require.NoError(f.t, err)
	index := slices.IndexFunc(current.Sites, func(listed sim.SiteStatus) bool { return listed.Name == site })
	return slices.DeleteFunc(current.Sites[index].Disks, func(disk sim.Disk) bool {
		return disk.Holds != sim.HoldsFragments
	})
}

// listFragments returns the sorted paths of the fragment files of the sites that match pattern.
func (f *federation) listFragments(pattern string) []string {
	paths, err := filepath.Glob(filepath.Join(f.Directory, "sites", pattern, "*", "fragments", "*", "*"))
	require.NoError(f.t, err)
	return paths
}
