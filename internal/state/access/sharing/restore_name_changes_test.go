package sharing

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/state/access/membership"
)

// mergeNames merges survivors into state, in which each repeated project has the restored one's files.
func mergeNames(t *testing.T, state kv.Writer, survivors ...membership.Survivor) []string {
	source, err := membership.GetRegistry(state)
	require.NoError(t, err)
	merger := &NameMerger{Tx: state, Entry: kv.LogEntry{Index: 1 << 45, Version: version.V4}, Source: source}
	merger.ContainsProject = func(kv.Reader, *pb.Project, *pb.Project) (bool, error) { return true, nil }
	descriptions, err := merger.MergeSurvivors(survivors)
	require.NoError(t, err)
	return descriptions
}

func TestRestoreTakesTransfersAndUnpublicationsFromACachedRegistry(t *testing.T) {
	f := newFixture(t)
	f.entry.Version = version.V3
	backup := f.state.Clone()
	f.requireCode(errcode.OK, owner, "data", unpublishCommand)
	earlier, err := membership.GetRegistry(f.state)
	require.NoError(t, err)
	f.requireCode(errcode.OK, owner, "data", newTransfer(manager))
	f.requireCode(errcode.OK, manager, "data", newTransfer(reader))
	f.requireCode(errcode.OK, owner, "study", newTransfer(reader))
	cached, err := membership.GetRegistry(f.state)
	require.NoError(t, err)
	require.Len(t, cached.NameChanges, 3)
	require.Equal(t, membership.GetTopologyVersion(earlier), membership.GetTopologyVersion(cached))

	mergeNames(t, backup, membership.Survivor{Registry: cached}, membership.Survivor{Registry: earlier})
	f.state = backup
	require.Equal(t, []Role{RoleNone, RoleOwner}, []Role{f.getRole(owner), f.getRole(reader)})
	collection, err := GetOwnedCollection(backup, reader, "data")
	require.NoError(t, err)
	require.True(t, collection.Unpublished)
	require.EqualValues(t, 1, collection.Incarnation)
}

func TestUnpublishOfAnUnpublishedCollectionSupersedesTheAgentsRecord(t *testing.T) {
	for federationVersion, expected := range map[uint32]uint64{version.V2: 1, version.V3: 2} {
		f := newFixture(t)
		f.entry.Version = federationVersion
		f.requireCode(errcode.OK, owner, "data", unpublishCommand)
		require.Equal(t, expected, f.requireCode(errcode.OK, owner, "data", unpublishCommand).Collection.Incarnation)
	}
}

func TestRestoreRepeatsOnlyTheNameChangesThatItsStateLacks(t *testing.T) {
	f := newFixture(t)
	f.entry.Version = version.V3
	f.requireCode(errcode.OK, owner, "data", newTransfer(manager))
	stale := f.getRegistry()
	f.requireCode(errcode.OK, manager, "data", newTransfer(reader))
	backup := f.state.Clone()
	f.requireCode(errcode.OK, owner, "study", newTransfer(reader))
	require.Empty(t, mergeNames(t, backup, membership.Survivor{Registry: stale}))
	descriptions := mergeNames(t, backup, membership.Survivor{Registry: f.getRegistry()}, membership.Survivor{Registry: stale})
	require.Equal(t, []string{"study belongs to " + reader}, descriptions)
}

func TestRestoreTakesFromAReplicaATransferThatItsRegistryHasDropped(t *testing.T) {
	f := newFixture(t)
	f.entry.Version = version.V4
	backup := f.state.Clone()
	f.requireCode(errcode.OK, owner, "study", newTransfer(manager))
	f.requireCode(errcode.OK, manager, "study", newTransfer(reader))
	registry := f.getRegistry()
	registry.NameChanges = nil
	descriptions := mergeNames(t, backup, membership.Survivor{Registry: registry, State: f.state})
	require.Equal(t, []string{"study belongs to " + reader}, descriptions)
}

func TestTransferOfACollectionThatWasRegisteredAgainNeedsTheSameRoot(t *testing.T) {
	for root, expected := range map[string][]string{"/survey": {"survey belongs to " + reader}, "/other": nil} {
		f := newFixture(t)
		f.entry.Version = version.V4
		older := f.state.Clone()
		f.requireCode(errcode.OK, owner, "survey", newRegistration("owner-agent", "/survey", ""))
		newer := f.state
		f.state, f.entry.Index = older, 1<<40
		f.requireCode(errcode.OK, owner, "survey", newRegistration("owner-agent", root, ""))
		f.requireCode(errcode.OK, owner, "survey", newTransfer(reader))
		require.NotContains(t, f.getRegistry().String(), "survey")
		require.Equal(t, expected, mergeNames(t, newer, membership.Survivor{Registry: f.getRegistry()}))
	}
}
