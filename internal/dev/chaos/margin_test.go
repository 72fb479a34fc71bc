package chaos

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/chaos/history"
)

func TestWorstSitesHoldTheWholeGroupsOfADefectiveStripe(t *testing.T) {
	result, candidates := exposure{map[[2]string]int{}, map[string]int{}}, []string{"a", "b", "c", "d", "e"}
	addStripe := func(missingDisk string, sites ...string) {
		var stripe history.Stripe
		for _, site := range sites {
			stripe.Fragments = append(stripe.Fragments,
				history.Fragment{Site: site, Disk: site + "1"}, history.Fragment{Site: site, Disk: site + "2"})
		}
		result.addStripe(stripe, 100, func(fragment history.Fragment) bool { return fragment.Disk != missingDisk })
	}
	addStripe("", "a", "b", "c")
	addStripe("", "b", "c", "d")
	require.Equal(t, []string{"b", "c"}, result.selectWorstSites(candidates))
	require.Empty(t, result.diskCosts)

	addStripe("c1", "c", "d", "e")
	require.Equal(t, []string{"d", "e"}, result.selectWorstSites(candidates))
	require.Equal(t, map[string]int{"c2": 1}, result.diskCosts)
}
