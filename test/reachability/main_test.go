// Package reachability_test checks, on real processes, what counts as reachable: blocked ports, broken
// links, sites that seldom run, and changed addresses.
package reachability_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

const owner = "site01"

func TestMain(m *testing.M) { simtest.RunTests(m) }

type federation struct {
	*simtest.Federation
	t *testing.T
}

func startFederation(t *testing.T, siteCount int, gracePeriod string) federation {
	topology := sim.NewTopology(siteCount)
	topology.RepairGracePeriod = gracePeriod
	for i := range topology.Sites {
		topology.Sites[i].DiskCount = new(3)
	}
	return federation{simtest.Start(t, topology), t}
}

var fileContent = simtest.GenerateBytes(1, 300<<10)

func (f federation) saveFile(collection string) {
	root := f.WriteFiles(f.t, collection, map[string][]byte{"file": fileContent})
	f.RunAsUser(f.t, owner, "publish", root, "--name", collection)
	f.RunAsUser(f.t, owner, "protect", collection+":file", "--timeout", simtest.Timeout.String())
}

func (f federation) requireRestorable(collection string) {
	require.Equal(f.t, fileContent, f.RunAsUser(f.t, owner, "cat", collection+":file", "--source", "durable").Stdout)
}

type status struct {
	Voters   []string
	Stripes  struct{ Total, Degraded int }
	Sites    []siteStatus
	Warnings []struct{ Kind, Node, Message string }
}

type siteStatus struct {
	Name, State string
	UsedBytes   int `json:"used_bytes"`
	DiskCount   int `json:"disk_count"`
}

func (s status) getSite(name string) siteStatus {
	return s.Sites[slices.IndexFunc(s.Sites, func(site siteStatus) bool { return site.Name == name })]
}

// listWarnedNodes returns the nodes that have a warning of kind.
func (s status) listWarnedNodes(kind string) (nodes []string) {
	for _, warning := range s.Warnings {
		if warning.Kind == kind {
			nodes = append(nodes, warning.Node)
		}
	}
	return nodes
}

// waitForStatus returns the first status at the owner's site that satisfies condition.
func (f federation) waitForStatus(description string, condition func(status) bool) (current status) {
	f.t.Helper()
	simtest.WaitUntil(f.t, func() error {
		current = status{}
		err := f.RunJSON(f.t.Context(), f.GetAdminProfile(owner), &current, "status")
		if err != nil || condition(current) {
			return err
		}
		return fmt.Errorf("expected %s, actual %+v", description, current)
	})
	return current
}

func (f federation) waitForState(site, state string) status {
	f.t.Helper()
	return f.waitForStatus(site+" "+state, func(s status) bool { return s.getSite(site).State == state })
}
