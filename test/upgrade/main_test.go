// Package upgrade tests federations of real processes whose sites run different binaries: the previous
// release beside this one, and a build with a bug in a state machine beside a correct one.
package upgrade

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

const (
	exitDenied      = 3
	exitUnavailable = 4
	pollInterval    = 200 * time.Millisecond
)

var (
	serverRoles = []string{"core", "gateway", "store"}
	allRoles    = []string{"core", "gateway", "store", "agent"}
	// metricsPorts are the simulator's ports of /healthz and /metrics, by role.
	metricsPorts = map[string]string{"core": "7410", "gateway": "7411", "store": "7412", "agent": "7413"}
)

func TestMain(m *testing.M) { simtest.RunTests(m) }

// federation runs commands with the binary under test, unless a method takes another executable.
type federation struct {
	*simtest.Federation
	sites []sim.SiteStatus
}

// startFederation starts all nodes on executable. The caller has called simtest.AcquireSlot.
func startFederation(t *testing.T, topology sim.Topology, executable string) *federation {
	started := simtest.StartExecutable(t, topology, executable)
	simulation, err := started.GetStatus()
	require.NoError(t, err)
	started.Federation = started.WithExecutable(simtest.GetExecutable())
	return &federation{started, simulation.Sites}
}

func newTopology(siteCount, diskCount int) sim.Topology {
	topology := sim.NewTopology(siteCount)
	for i := range topology.Sites {
		topology.Sites[i].DiskCount = &diskCount
	}
	return topology
}

// listSites returns the names of all sites except excludedSites.
func (f *federation) listSites(excludedSites ...string) (names []string) {
	for _, site := range f.sites {
		names = append(names, site.Name)
	}
	return subtractNames(names, excludedSites...)
}

func subtractNames(names []string, excluded ...string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return slices.Contains(excluded, name) })
}

func (f *federation) getSite(name string) sim.SiteStatus {
	return f.sites[slices.IndexFunc(f.sites, func(site sim.SiteStatus) bool { return site.Name == name })]
}

func (f *federation) killNodes(t *testing.T, site string, roles ...string) {
	for _, role := range roles {
		require.NoError(t, f.KillTarget(t.Context(), site+"-"+role))
	}
}

func (f *federation) startNodes(t *testing.T, executable, site string, roles ...string) {
	for _, role := range roles {
		require.NoError(t, f.WithExecutable(executable).StartTarget(t.Context(), site+"-"+role))
	}
}

// restartNodes kills the nodes of site that have roles, and starts them on executable. It returns
// when their health checks pass.
func (f *federation) restartNodes(t *testing.T, executable, site string, roles ...string) {
	f.killNodes(t, site, roles...)
	f.startNodes(t, executable, site, roles...)
	f.waitUntilHealthy(t, site, roles...)
}

func (f *federation) waitUntilHealthy(t *testing.T, site string, roles ...string) {
	for _, role := range roles {
		simtest.WaitUntil(t, func() error {
			_, err := f.getNodePage(t.Context(), site, role, "/healthz")
			return err
		})
	}
}

// getNodePage returns the body of path on the metrics port of a node.
func (f *federation) getNodePage(ctx context.Context, site, role, path string) (string, error) {
	url := "http://" + net.JoinHostPort(f.getSite(site).Host, metricsPorts[role]) + path
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return "", err
	}
	// This transport ignores the proxy variables of the environment.
	response, err := (&http.Transport{DisableKeepAlives: true}).RoundTrip(request)
	if err != nil {
		return "", fmt.Errorf("%s of %s: %w", role, site, err)
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode != http.StatusOK {
		err = fmt.Errorf("%s of the %s of %s has status %d: %s", path, role, site, response.StatusCode, body)
	}
	return string(body), err
}

// runPhase runs one part of a test, and logs its duration.
func runPhase(t *testing.T, name string, run func(*testing.T)) {
	t.Helper()
	start := time.Now()
	run(t)
	t.Logf("%s: %.1f s", name, time.Since(start).Seconds())
}

// requireThroughout polls check for duration, and fails the test at its first error.
func requireThroughout(t *testing.T, duration time.Duration, check func() error) {
	t.Helper()
	for deadline := time.Now().Add(duration); time.Now().Before(deadline); time.Sleep(pollInterval) {
		require.NoError(t, check())
	}
}

// expectExit returns an error unless a command that returned result and err has expectedCode.
func expectExit(expectedCode int, result sim.CommandResult, err error) error {
	if result.ExitCode == expectedCode {
		return nil
	}
	return errors.Join(fmt.Errorf("exit code %d, expected %d", result.ExitCode, expectedCode), err)
}
