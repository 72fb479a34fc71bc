package simtest

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// RemoveQuota lets site store more than the usable share of its pledge, with the approvals of a key threshold of sites.
func (f *Federation) RemoveQuota(t testing.TB, site string) {
	t.Helper()
	topology, err := f.GetTopology()
	require.NoError(t, err)
	for _, approver := range topology.Sites {
		result := f.RunAsAdmin(t, approver.Name, "quota", "set", site, "none", "--json")
		if DecodeLines[struct {
			InEffect bool `json:"in_effect"`
		}](t, result)[0].InEffect {
			return
		}
	}
	t.Fatalf("site %q still has a quota after the approvals of all sites", site)
}
