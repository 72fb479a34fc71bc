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

func TestRestoreTakesTransfersAndUnpublicationsFromACachedDirectory(t *testing.T) {
	f := newFixture(t)
	f.entry.Version = version.V3
	backup, backupIndex := f.state.Clone(), f.entry.Index
	f.requireCode(errcode.OK, owner, "data", unpublishCommand)
	earlier, err := membership.GetDirectory(f.state)
	require.NoError(t, err)
	f.requireCode(errcode.OK, owner, "data", newTransfer(manager))
	f.requireCode(errcode.OK, manager, "data", newTransfer(reader))
	f.requireCode(errcode.OK, owner, "study", newTransfer(reader))
	cached, err := membership.GetDirectory(f.state)
	require.NoError(t, err)
	require.Len(t, cached.NameChanges, 3)
	require.Equal(t, membership.GetTopologyVersion(earlier), membership.GetTopologyVersion(cached))

	_, err = membership.CarryOver(backup, []*pb.Directory{cached, earlier}, nil)
	require.NoError(t, err)
	_, err = CarryOverNameChanges(backup, kv.LogEntry{Index: 1 << 40}, backupIndex)
	require.NoError(t, err)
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

func TestRestoreRepeatsOnlyTheNameChangesThatNoReplicaHasSuperseded(t *testing.T) {
	f := newFixture(t)
	f.entry.Version = version.V3
	backup, backupIndex := f.state.Clone(), f.entry.Index
	f.requireCode(errcode.OK, owner, "data", newTransfer(manager))
	f.requireCode(errcode.OK, owner, "study", newTransfer(reader))
	cached, err := membership.GetDirectory(f.state)
	require.NoError(t, err)
	f.requireCode(errcode.OK, manager, "data", newTransfer(reader))
	// The replica of another history lacks the project.
	require.NoError(t, f.state.Delete(makeKey(tableProject, f.project.Id)))

	_, err = membership.CarryOver(backup, []*pb.Directory{cached}, nil)
	require.NoError(t, err)
	_, err = CarryOver(backup, backupIndex, f.state)
	require.NoError(t, err)
	descriptions, err := CarryOverNameChanges(backup, kv.LogEntry{Index: 1 << 40}, backupIndex)
	require.NoError(t, err)
	require.Equal(t, []string{"study belongs to " + reader}, descriptions)
}
