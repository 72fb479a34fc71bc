package sharing

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
)

// An expected failure: see journal/open-cases-of-version-4.md. The fixture has no membership.GetVersion3Index before the
// addition, as after a later change of the voters or of a site's state.
func TestEveryPathThatVersion3AddedByNameIsExplained(t *testing.T) {
	const pathCount = MaxHistoryPathCount + 1
	f := newFixture(t)
	f.entry.Version = version.V3
	command := newStage(f.entry.Index, f.collection.Id)
	stage := command.GetPublishStage()
	for i := range pathCount {
		stage.Paths = append(stage.Paths, fmt.Appendf(nil, "data/%03d", i))
	}
	stage.Mirroring, command.ReadVersion = &pb.StageMirroring{BaseItemVersion: f.project.ItemVersion}, f.project.Version
	require.False(t, f.requireCode(errcode.OK, owner, "study", command).IsStageOutdated)
	itemVersion := f.project.ItemVersion
	f.requireCode(errcode.OK, owner, "study", newRemoval("data", "000"))

	view := View{ProjectID: f.project.Id, ItemVersion: f.project.ItemVersion}
	unrecorded, err := view.ListUnrecordedTargets(f.state, f.project)
	require.NoError(t, err)
	require.Len(t, unrecorded, 1, "the expected failure is absent; update the known issues")
	require.True(t, unrecorded[0].IsExplained([]byte("255"), itemVersion))
	require.False(t, unrecorded[0].IsExplained([]byte("256"), itemVersion), "the expected failure is absent; update the known issues")
	require.True(t, unrecorded[0].HasChanged)
	t.Skip("expected failure: the history lacks the paths beyond the 256th, so they are withheld as possible link targets")
}
