package durability_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/state/durability"
)

func TestRestoredRuleBindsTheStripeOfADuplicate(t *testing.T) {
	later := blobFixture{newRegionFixture(t, version.Fenced)}
	require.Empty(t, later.requireStep("patients", confirmStep))
	f, original := blobFixture{newRegionFixture(t, version.Fenced)}, newFile("public/a", 10)
	sharedID, unrelatedID := f.saveBlobs(wideRegion, original), f.saveBlobs(wideRegion, newFile("public/b", 20))
	duplicate := proto.CloneOf(original)
	duplicate.Path = []byte("patients/a")
	require.Empty(t, f.linkFiles(duplicate))
	f.restoreState()
	_, err := durability.CarryOverRegions(f.state, f.entry, later.state)
	require.NoError(t, err)

	header, err := durability.GetHeader(f.state)
	require.NoError(t, err)
	restored := durability.NewRestoredRegions(f.state, f.loadTable(), header)
	for stripeID, expected := range map[uint64][]string{sharedID: {narrowRegion}, unrelatedID: nil} {
		actual, err := restored.ListRegions(f.getStripe(stripeID))
		require.NoError(t, err)
		require.ElementsMatch(t, expected, actual)
	}
}
