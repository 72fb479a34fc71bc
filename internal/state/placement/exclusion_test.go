package placement

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestExcludedSitesNarrowTheLayoutUnlessTooFewRemain(t *testing.T) {
	planner := newTestPlanner(9, 10)
	planner.IsExcluded = func(site string) bool { return site > "site06" }
	expected := []string{"site01", "site02", "site03", "site04", "site05", "site06"}
	require.ElementsMatch(t, expected, listSiteNames(planStripe(t, planner)))
	planner.IsExcluded = func(site string) bool { return site > "site03" }
	require.Len(t, planStripe(t, planner).Groups, 7)
}
