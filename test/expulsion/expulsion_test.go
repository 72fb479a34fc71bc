// Package expulsion tests, on real processes, how sites, nodes and authorities lose their access.
package expulsion

import (
	"fmt"
	"slices"
	"sort"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

const origin = "site01"

func TestMain(m *testing.M) { simtest.RunTests(m) }

type status struct {
	Sites []struct {
		Name, State string
		DiskCount   int `json:"disk_count"`
		UsedBytes   int `json:"used_bytes"`
	}
	KeyHolders []string `json:"key_holders"`
	Keys       []struct {
		StoredBytes int `json:"stored_bytes"`
	}
	Stripes struct {
		ByMargin []int `json:"by_margin"`
	}
	Warnings []struct{ Kind, Message string }
}

type approval struct {
	RequestID     string `json:"request_id"`
	ApprovalCount int    `json:"approval_count"`
	RequiredCount int    `json:"required_count"`
	Expelled      bool
}

func waitForStatus(t *testing.T, f *simtest.Federation, isExpected func(status) bool) (actual status) {
	t.Helper()
	simtest.WaitUntil(t, func() error {
		actual = status{}
		err := f.RunJSON(t.Context(), f.GetAdminProfile(origin), &actual, "status")
		sort.Slice(actual.Sites, func(i, j int) bool { return actual.Sites[i].Name < actual.Sites[j].Name })
		if err == nil && !isExpected(actual) {
			err = fmt.Errorf("unexpected status %+v", actual)
		}
		return err
	})
	return actual
}

func waitForExit(t *testing.T, f *simtest.Federation, expectedCode int, profile string, arguments ...string) {
	t.Helper()
	simtest.WaitUntil(t, func() error {
		if result, err := f.RunCommand(t.Context(), profile, arguments...); result.ExitCode != expectedCode {
			return fmt.Errorf("%q has exit code %d, expected %d: %w", arguments, result.ExitCode, expectedCode, err)
		}
		return nil
	})
}

func runApproval(t *testing.T, f *simtest.Federation, site string, arguments ...string) (output approval) {
	t.Helper()
	require.NoError(t, f.RunJSON(t.Context(), f.GetAdminProfile(site), &output, arguments...))
	return output
}

// protectFile publishes and protects one file as the collection name of site, and returns its content.
func protectFile(t *testing.T, f *simtest.Federation, site, name string) []byte {
	t.Helper()
	data := simtest.GenerateBytes(name[0], 300_000)
	f.RunAsUser(t, site, "publish", f.WriteFiles(t, name, map[string][]byte{"file": data}), "--name", name)
	waitForExit(t, f, 0, f.GetUserProfile(site), "protect", name+":")
	return data
}

func TestReturnAndExpulsionNeedApprovals(t *testing.T) {
	t.Parallel()
	f := simtest.Start(t, sim.NewTopology(6))
	t.Run("return", func(t *testing.T) { testReturn(t, f) })
	t.Run("expulsion", func(t *testing.T) { testExpulsion(t, f) })
}

func testReturn(t *testing.T, f *simtest.Federation) {
	const site = "site06"
	admin := f.GetAdminProfile(site)
	f.RunAsAdmin(t, site, "site", "leave", site, "--timeout", simtest.Timeout.String())
	require.Contains(t, string(f.RequireExit(t, 3, admin, "site", "resume", site).Stderr), "site approve site06-return")
	f.RequireExit(t, 3, admin, "site", "approve", "site06-return")
	f.RunAsAdmin(t, "site02", "site", "approve", "site06-return")
	f.RequireExit(t, 3, admin, "site", "resume", site)
	f.RunAsAdmin(t, "site03", "site", "approve", "site06-return")
	f.RunAsAdmin(t, site, "site", "resume", site)
	waitForStatus(t, f, func(s status) bool {
		return s.Sites[5].State == "up" && s.Sites[5].DiskCount > 0 && len(s.KeyHolders) == 6
	})
}

func testExpulsion(t *testing.T, f *simtest.Federation) {
	before := protectFile(t, f, origin, "before")
	// The stripe keeps just enough groups, one of them at site, and no store remains for their repair.
	var holders, stores []string
	siteIndex := 0
	for i, other := range waitForStatus(t, f, func(status) bool { return true }).Sites {
		if other.UsedBytes == 0 {
			stores = append(stores, other.Name+"-store")
		} else {
			holders, siteIndex = append(holders, other.Name), i
		}
	}
	stores = append(stores, holders[0]+"-store", holders[1]+"-store")
	site := holders[len(holders)-1]
	admin, user, requestID := f.GetAdminProfile(site), f.GetUserProfile(site), site+"-expel"
	f.RunAsUser(t, origin, "project", "create", "study")
	f.RunAsUser(t, origin, "project", "add", "study", "before:")
	f.RunAsUser(t, origin, "grant", "study", sim.GetUser(site))
	require.Equal(t, before, f.RunAsUser(t, site, "cat", "study:before/file").Stdout)

	for range 2 {
		require.Equal(t, approval{requestID, 1, 2, false}, runApproval(t, f, origin, "site", "expel", site))
	}
	require.Equal(t, approval{requestID, 1, 2, false}, runApproval(t, f, "site03", "site", "requests"))

	// The stores fail just before the deciding approval, so no core knows of it yet.
	for _, store := range stores {
		require.NoError(t, f.KillTarget(t.Context(), store))
	}
	require.Equal(t, approval{requestID, 2, 2, false}, runApproval(t, f, "site02", "site", "expel", site))
	waitForStatus(t, f, func(s status) bool {
		return slices.ContainsFunc(s.Warnings, func(w struct{ Kind, Message string }) bool {
			return w.Kind == "expulsion_pending" && strings.Contains(w.Message, "is unreadable without it")
		})
	})
	require.Equal(t, before, f.RunAsUser(t, origin, "cat", "--source", "durable", "before:file").Stdout)
	f.RequireExit(t, 3, admin, "site", "resume", site)
	f.RequireExit(t, 3, admin, "site", "away", site, "--for", "1h")
	f.RequireExit(t, 3, admin, "site", "expel", origin)

	for _, store := range stores {
		require.NoError(t, f.StartTarget(t.Context(), store))
	}
	simtest.WaitUntil(t, func() error {
		if output := runApproval(t, f, "site02", "site", "expel", site); !output.Expelled {
			return fmt.Errorf("the output is %+v, expected an expelled site", output)
		}
		return nil
	})
	waitForExit(t, f, 3, user, "cat", "study:before/file")
	f.RequireExit(t, 3, user, "cat", "--source", "durable", "study:before/file")
	f.RequireExit(t, 3, admin, "site", "resume", site)
	f.RequireExit(t, 1, f.GetAdminProfile(origin), "site", "approve", site+"-return")

	after := protectFile(t, f, origin, "after")
	waitForStatus(t, f, func(s status) bool {
		return s.Sites[siteIndex].State == "lost" && !slices.Contains(s.KeyHolders, site) &&
			len(s.Keys) == 2 && s.Keys[0].StoredBytes > 0 && s.Keys[1].StoredBytes > 0
	})
	require.Equal(t, before, f.RunAsUser(t, origin, "cat", "--source", "durable", "before:file").Stdout)
	require.Equal(t, after, f.RunAsUser(t, origin, "cat", "--source", "durable", "after:file").Stdout)
}
