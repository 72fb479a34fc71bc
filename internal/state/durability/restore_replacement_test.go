package durability_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
)

func TestRepeatedPublishReplacesARestoredRuleOfAnUnrelatedRegion(t *testing.T) {
	f := newRegionFixture(t, version.V3)
	f.requireStep("", confirmStep)
	f.Registry.Sites = append(f.Registry.Sites, &pb.Site{Id: 7, Name: "site07", Regions: []string{"south"}})
	require.NoError(t, f.SyncSites())
	request := &pb.NarrowRegionRequest{Step: confirmStep, Paths: [][]byte{nil}, Region: "south", IsForPublish: true}
	for range 2 {
		commands, _, err := f.loadRules().PlanNarrowing(request, "south", func(string) bool { return false })
		require.NoError(t, err)
		require.Len(t, commands, 1)
		f.requireApplied(commands[0])
	}
	resolved, err := f.loadRules().ResolveRegion("south", []byte("a"), nil)
	require.NoError(t, err)
	require.Equal(t, "south", resolved)
}
