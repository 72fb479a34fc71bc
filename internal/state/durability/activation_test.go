package durability_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/state/durability"
	"github.com/fedstore/fedstore/internal/state/durability/contentstate"
)

func TestEveryActivationThatEndsVersion1SummarizesItsStripes(t *testing.T) {
	for previous := version.V1; previous < version.Supported; previous++ {
		for activated := previous + 1; activated <= version.Supported; activated++ {
			f := newRegionFixture(t, previous)
			require.NoError(t, f.saveInRegion(wideRegion, newFile("wide", 1)))
			_, err := durability.Apply(f.state, kv.LogEntry{Version: activated, IsActivation: true})
			require.NoError(t, err)
			needsSummaries, err := contentstate.NeedsSummaries(f.state)
			require.NoError(t, err)
			require.Equal(t, previous == version.V1, needsSummaries, "from version %d to %d", previous, activated)
		}
	}
}
