// Package clocks steps the wall clocks of real processes. FEDSTORE_TEST_SOURCE names another source
// tree to test.
package clocks

import (
	"bytes"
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

const (
	siteCount       = 5
	fiveYears       = 5 * 365 * 24 * time.Hour
	exitDenied      = 3
	exitUnavailable = 4
)

var content = simtest.GenerateBytes(1, 100<<10)

func TestMain(m *testing.M) { simtest.RunTests(m) }

type federation struct {
	*simtest.Federation
	sites []string
	// owner and reader are sites whose clocks are wrong only when all are.
	owner, reader string
	userCount     int
}

func TestWrongClocks(t *testing.T) {
	simtest.AcquireSlot(t)
	executable, err := sim.BuildClockExecutable(t.Context(), os.Getenv("FEDSTORE_TEST_SOURCE"), t.TempDir())
	require.NoError(t, err)
	topology, f := sim.NewTopology(siteCount), &federation{}
	for i, site := range topology.Sites {
		topology.Sites[i].DiskCount, f.sites = new(3), append(f.sites, site.Name)
	}
	f.Federation = simtest.StartExecutable(t, topology, executable)
	leaders := f.getLeaders(t, f.sites[0])
	wrongSites := slices.Compact([]string{leaders["durability"], leaders["access"]})
	rightSites := slices.DeleteFunc(slices.Clone(f.sites), func(site string) bool {
		return slices.Contains(wrongSites, site)
	})
	f.owner, f.reader = rightSites[0], rightSites[1]
	f.saveData(t)

	runPhase := func(name string, run func(*testing.T)) {
		if !t.Run(name, run) {
			t.FailNow()
		}
	}
	runPhase("a leader is ahead", func(t *testing.T) {
		for _, site := range wrongSites {
			f.checkWrongSite(t, site, fiveYears)
		}
	})
	runPhase("a site is behind", func(t *testing.T) { f.checkWrongSite(t, wrongSites[0], -fiveYears) })
	runPhase("a site starts ahead", func(t *testing.T) { f.checkStartAhead(t, wrongSites[0]) })
	runPhase("all sites were ahead", func(t *testing.T) { f.checkRecoveryFromFuture(t, wrongSites[0]) })
}

func (f *federation) getLeaders(t *testing.T, site string) (leaderByGroup map[string]string) {
	simtest.WaitUntil(t, func() error {
		var status struct {
			Groups []struct{ Group, Leader string }
		}
		err := f.RunJSON(t.Context(), f.GetAdminProfile(site), &status, "core", "status")
		leaderByGroup = map[string]string{}
		for _, group := range status.Groups {
			if group.Leader == "" {
				return fmt.Errorf("%s has no leader", group.Group)
			}
			leaderByGroup[group.Group] = group.Leader
		}
		return err
	})
	return leaderByGroup
}

// saveData leaves a retained copy, a released copy, and a grant that expires in a month.
func (f *federation) saveData(t *testing.T) {
	source := f.WriteFiles(t, "data", map[string][]byte{"retained": content, "released": content[1:]})
	f.RunAsUser(t, f.owner, "publish", source, "--name", "data")
	nextYear := time.Now().AddDate(1, 0, 0).Format(time.DateOnly)
	f.RunAsUser(t, f.owner, "protect", "data:retained", "--retain-until", nextYear)
	f.RunAsUser(t, f.owner, "protect", "data:released")
	f.RunAsUser(t, f.owner, "unprotect", "data:released")
	for _, project := range []string{"study", "visit"} {
		f.RunAsUser(t, f.owner, "project", "create", project)
		f.RunAsUser(t, f.owner, "project", "add", project, "data:retained")
	}
	f.RunAsUser(t, f.owner, "grant", "study", sim.GetUser(f.reader), "--expires", "720h")
}

// addUser returns the login token of a new user of site.
func (f *federation) addUser(t *testing.T, site string) string {
	f.userCount++
	var added struct{ Token string }
	result := f.RunAsAdmin(t, site, "user", "add", fmt.Sprint("user", f.userCount), "--json")
	require.NoError(t, result.DecodeJSON(&added))
	return added.Token
}

func (f *federation) logIn(t *testing.T, expectedCode int, token string, flags ...string) sim.CommandResult {
	directory := t.TempDir()
	tokenPath := filepath.Join(directory, "token")
	require.NoError(t, os.WriteFile(tokenPath, []byte(token), 0o600))
	arguments := append([]string{"login", "--token-file", tokenPath}, flags...)
	return f.RequireExit(t, expectedCode, filepath.Join(directory, "profile"), arguments...)
}

func (f *federation) waitForExit(t *testing.T, expectedCode int, profile string, arguments ...string) {
	simtest.WaitUntil(t, func() error {
		result, _ := f.RunCommand(t.Context(), profile, arguments...)
		if result.ExitCode != expectedCode {
			return fmt.Errorf("%q exits with %d, expected %d: %s",
				arguments, result.ExitCode, expectedCode, result.Stderr)
		}
		return nil
	})
}

// requireTrueLogTime requires that retention holds, and that a new grant starts and expires.
func (f *federation) requireTrueLogTime(t *testing.T) {
	refusal := f.RequireExit(t, exitDenied, f.GetUserProfile(f.owner), "unprotect", "data:retained")
	require.Contains(t, string(refusal.Stderr), "retained until")
	f.RunAsUser(t, f.owner, "grant", "visit", sim.GetUser(f.reader), "--expires", "1h")
	require.Equal(t, content, f.RunAsUser(t, f.reader, "cat", "visit:data/retained").Stdout)
	// The expiry may pass before a loaded machine has logged the grant.
	f.waitForExit(t, 0, f.GetUserProfile(f.owner), "grant", "visit", sim.GetUser(f.reader), "--expires", "2s")
	f.waitForExit(t, exitDenied, f.GetUserProfile(f.reader), "cat", "visit:data/retained")
}

func (f *federation) checkWrongSite(t *testing.T, site string, offset time.Duration) {
	ownToken, otherToken := f.addUser(t, site), f.addUser(t, f.reader)
	require.NoError(t, f.SetClockOffset(site, offset))
	f.requireTrueLogTime(t)
	require.Contains(t, f.WaitForWarning(t, f.owner, "clock_wrong", "core@"+site), "a majority of the voters' clocks")
	simtest.WaitUntil(t, func() error {
		for group, leader := range f.getLeaders(t, f.owner) {
			if leader == site {
				return fmt.Errorf("%s leads %s", site, group)
			}
		}
		return nil
	})
	require.Equal(t, content, f.RunAsUser(t, f.reader, "cat", "study:data/retained").Stdout)
	require.Equal(t, content[1:], f.RunAsUser(t, f.owner, "cat", "data:released", "--source", "durable").Stdout)
	f.logIn(t, 0, otherToken)
	refusal := f.logIn(t, exitUnavailable, ownToken, "--timeout", "5s")
	require.Contains(t, string(refusal.Stderr), "issues no certificate: the machine's clock shows")
	require.Zero(t, f.countNodesWithLogText(t, site, "certificate renewed"))

	require.NoError(t, f.SetClockOffset(site, 0))
	f.logIn(t, 0, ownToken)
}

// countNodesWithLogText returns the number of site's nodes whose log contains text.
func (f *federation) countNodesWithLogText(t *testing.T, site, text string) (nodeCount int) {
	for _, role := range []string{"core", "gateway", "store", "agent"} {
		log, err := os.ReadFile(filepath.Join(f.Directory, "logs", site+"-"+role+".log"))
		require.NoError(t, err)
		if bytes.Contains(log, []byte(text)) {
			nodeCount++
		}
	}
	return nodeCount
}

// checkStartAhead requires that a site rejoins although, by its clock, every certificate has expired.
func (f *federation) checkStartAhead(t *testing.T, site string) {
	require.NoError(t, f.KillTarget(t.Context(), site))
	require.NoError(t, f.SetClockOffset(site, fiveYears))
	require.NoError(t, f.StartTarget(t.Context(), site))
	// The profile has the true time, and asks only its own core.
	profile := filepath.Join(t.TempDir(), "profile")
	require.NoError(t, os.CopyFS(profile, os.DirFS(f.GetAdminProfile(site))))
	f.waitForExit(t, 0, profile, "core", "status")
	f.waitForExit(t, 0, f.GetUserProfile(f.owner), "protect", "data:retained")
	require.Zero(t, f.countNodesWithLogText(t, site, "certificate renewed"))
	require.NoError(t, f.SetClockOffset(site, 0))
}

// checkRecoveryFromFuture moves the logs' time and every certificate ahead, as one clock of the previous
// release could. stoppedSite does not run when the clocks are corrected.
func (f *federation) checkRecoveryFromFuture(t *testing.T, stoppedSite string) {
	for _, site := range f.sites {
		require.NoError(t, f.SetClockOffset(site, fiveYears))
	}
	for _, site := range f.sites {
		simtest.WaitUntil(t, func() error {
			if count := f.countNodesWithLogText(t, site, "certificate renewed"); count < 4 {
				return fmt.Errorf("%d nodes of %s have renewed", count, site)
			}
			return nil
		})
	}
	f.waitForExit(t, exitDenied, f.GetUserProfile(f.reader), "cat", "study:data/retained")
	time.Sleep(12 * time.Second) // The leader looks for due releases every 5 s.
	f.waitForExit(t, 0, f.GetUserProfile(f.owner), "cat", "data:released", "--source", "durable")
	f.waitForExit(t, 0, f.GetUserProfile(f.owner), "unprotect", "data:retained")
	f.RunAsUser(t, f.owner, "unprotect", "data:retained", "--undo")
	futureToken := f.addUser(t, f.reader)

	require.NoError(t, f.KillTarget(t.Context(), stoppedSite))
	for _, site := range f.sites {
		require.NoError(t, f.SetClockOffset(site, 0))
	}
	require.NoError(t, f.StartTarget(t.Context(), stoppedSite))
	for _, site := range f.sites {
		f.waitForExit(t, 0, f.GetAdminProfile(site), "core", "status")
	}
	f.waitForExit(t, 0, f.GetUserProfile(f.owner), "protect", "data:released")
	f.requireTrueLogTime(t)
	refusal := f.logIn(t, exitDenied, futureToken)
	require.Contains(t, string(refusal.Stderr), "a wrong clock gave the token")
	f.logIn(t, 0, f.addUser(t, stoppedSite))
}
