package upgrade

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

// status is the output of 'fedstore status'.
type status struct {
	AnsweredBy          string   `json:"answered_by"`
	FederationVersion   int      `json:"federation_version"`
	UpgradeBlockers     []string `json:"upgrade_blockers"`
	KeyHolders          []string `json:"key_holders"`
	DurableWritesReady  bool     `json:"durable_writes_ready"`
	DurableWriteRefusal string   `json:"durable_write_refusal"`
	Voters              []string
	Mismatches          []mismatch
	Stripes             struct{ Total, Degraded, Unreadable, Reserved int }
	Sites               []siteStatus
}

type mismatch struct {
	Site, Group string
	Index       uint64
}

type siteStatus struct {
	Name, State, Release string
	SupportedVersion     int `json:"supported_version"`
}

func (s status) getSite(name string) siteStatus {
	return s.Sites[slices.IndexFunc(s.Sites, func(site siteStatus) bool { return site.Name == name })]
}

func (s status) isBlocker(site string) bool {
	return slices.ContainsFunc(s.UpgradeBlockers, func(blocker string) bool { return strings.Contains(blocker, site) })
}

// isHealthy reports whether every site is up and holds a key share, and no stripe needs repair.
func (s status) isHealthy() bool {
	return s.DurableWritesReady && len(s.Mismatches) == 0 && len(s.KeyHolders) == len(s.Sites) &&
		s.Stripes.Degraded+s.Stripes.Unreadable == 0 &&
		!slices.ContainsFunc(s.Sites, func(site siteStatus) bool { return site.State != "up" })
}

// checkStatus returns the status that the administrator of site sees, with an error unless it satisfies condition.
func (f *federation) checkStatus(ctx context.Context, site string, condition func(status) bool) (status, error) {
	var current status
	err := f.RunJSON(ctx, f.GetAdminProfile(site), &current, "status")
	if err == nil && !condition(current) {
		err = fmt.Errorf("the status at %s is %+v", site, current)
	}
	return current, err
}

func (f *federation) waitForStatus(t *testing.T, site string, condition func(status) bool) (current status) {
	t.Helper()
	simtest.WaitUntil(t, func() (err error) {
		current, err = f.checkStatus(t.Context(), site, condition)
		return err
	})
	return current
}

// waitUntilClean waits for a healthy status and for exit code 0 from fsck.
func (f *federation) waitUntilClean(t *testing.T, site string) {
	t.Helper()
	f.waitForStatus(t, site, status.isHealthy)
	simtest.WaitUntil(t, func() error { return f.RunJSON(t.Context(), f.GetAdminProfile(site), &struct{}{}, "fsck") })
}

// replicaStatus is the output of 'fedstore core status'.
type replicaStatus struct {
	Site   string
	Groups []groupStatus
}

type groupStatus struct {
	Group, Leader, Digest string
	AppliedIndex          uint64 `json:"applied_index"`
	Recovering            bool
}

// getReplicaStatus returns an error unless the core of site has recovered and has a leader in every group.
func (f *federation) getReplicaStatus(ctx context.Context, site string, flags ...string) (replicaStatus, error) {
	var replica replicaStatus
	arguments := append([]string{"core", "status"}, flags...)
	if err := f.RunJSON(ctx, f.GetAdminProfile(site), &replica, arguments...); err != nil {
		return replica, err
	}
	isUnready := func(group groupStatus) bool { return group.Recovering || group.Leader == "" }
	if replica.Site != site || len(replica.Groups) == 0 || slices.ContainsFunc(replica.Groups, isUnready) {
		return replica, fmt.Errorf("the replica status of %s is %+v", site, replica)
	}
	return replica, nil
}

func (f *federation) waitUntilRecovered(t *testing.T, site string) (replica replicaStatus) {
	t.Helper()
	simtest.WaitUntil(t, func() (err error) {
		replica, err = f.getReplicaStatus(t.Context(), site)
		return err
	})
	return replica
}

// requireEqualDigests waits until the cores of sites have applied the same entries, and compares their states.
func (f *federation) requireEqualDigests(t *testing.T, sites []string) {
	t.Helper()
	simtest.WaitUntil(t, func() (lagError error) {
		replicas := make([]replicaStatus, len(sites))
		var requests errgroup.Group
		for i, site := range sites {
			requests.Go(func() (err error) {
				replicas[i], err = f.getReplicaStatus(t.Context(), site, "--digest")
				return err
			})
		}
		if err := requests.Wait(); err != nil {
			return err
		}
		for _, replica := range replicas[1:] {
			require.Len(t, replica.Groups, len(replicas[0].Groups), replica.Site)
			for i, actual := range replica.Groups {
				expected := replicas[0].Groups[i]
				difference := fmt.Errorf("%s has %+v, and %s has %+v", replica.Site, actual, sites[0], expected)
				if actual.AppliedIndex != expected.AppliedIndex {
					lagError = errors.Join(lagError, difference)
					continue
				}
				require.NotEmpty(t, actual.Digest)
				require.Equal(t, expected.Digest, actual.Digest, difference)
			}
		}
		return lagError
	})
}

// stripe is one line of 'fedstore stripe list'.
type stripe struct {
	Fragments []fragment
}

type fragment struct{ Site, Disk string }

// listFragments returns the fragments of all committed stripes.
func (f *federation) listFragments(t *testing.T, site string) (fragments []fragment) {
	for _, listed := range simtest.DecodeLines[stripe](t, f.RunAsAdmin(t, site, "stripe", "list", "--json")) {
		fragments = append(fragments, listed.Fragments...)
	}
	return fragments
}

// findFragment returns a fragment at one of candidateSites, from the manifests that site has.
func (f *federation) findFragment(t *testing.T, site string, candidateSites []string) fragment {
	fragments := f.listFragments(t, site)
	index := slices.IndexFunc(fragments, func(listed fragment) bool {
		return slices.Contains(candidateSites, listed.Site)
	})
	require.GreaterOrEqual(t, index, 0, "none of %q holds a fragment", candidateSites)
	return fragments[index]
}
