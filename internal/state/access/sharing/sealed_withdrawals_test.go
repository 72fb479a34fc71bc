package sharing

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/state/access/membership"
)

// newContributorFixture has a tagged project of the manager, with the owner's collection.
func newContributorFixture(t *testing.T) (*fixture, *pb.Tag) {
	f := newFixture(t)
	f.entry.Version = version.V3
	tag := f.holdProject("v1")
	f.requireCode(errcode.OK, owner, "study", newTransfer(manager))
	return f, tag
}

func (f *fixture) getDirectory() *pb.Directory {
	directory, err := membership.GetDirectory(f.state)
	require.NoError(f.t, err)
	return directory
}

func TestRestoreTakesAWithdrawalFromACachedDirectory(t *testing.T) {
	for _, scenario := range []string{"project", "tag", "frozen in the backup", "frozen later"} {
		f, tag := newContributorFixture(t)
		freezeProject := func() {
			held := &pb.HeldVersion{AttemptId: f.entry.Index, Tag: &pb.Tag{ItemVersion: f.project.ItemVersion}}
			f.requireCode(errcode.OK, manager, "study", &pb.SharingCommand{Command: &pb.SharingCommand_AcceptHold{AcceptHold: held}})
		}
		if scenario == "frozen in the backup" {
			freezeProject()
		}
		backup, backupIndex, earlier := f.state.Clone(), f.entry.Index, f.getDirectory()
		if scenario == "frozen later" {
			freezeProject()
		}
		removal := newRemoval("data", "patients")
		if scenario == "tag" {
			removal.GetRemoveItems().Tag = tag.Name
		}
		f.requireCode(errcode.OK, owner, "study", removal)
		cached := f.getDirectory()
		require.NotContains(t, cached.String(), "patients")
		require.Equal(t, membership.GetTopologyVersion(earlier), membership.GetTopologyVersion(cached))

		restoreBackup := func(replicas ...kv.Reader) *kv.Memory {
			restored := backup.Clone()
			_, err := membership.CarryOver(restored, []*pb.Directory{cached, cached}, nil)
			require.NoError(t, err)
			for _, later := range replicas {
				_, err = CarryOver(restored, backupIndex, later)
				require.NoError(t, err)
			}
			_, err = CarryOverWithdrawals(restored, backupIndex)
			require.NoError(t, err)
			return restored
		}
		restored := restoreBackup()
		project, err := FindProject(restored, f.project.Id)
		require.NoError(t, err)
		for _, viewedTag := range []*pb.Tag{nil, tag} {
			visibility, err := GetView(project, viewedTag).LoadVisibility(restored)
			require.NoError(t, err)
			isVisible := visibility.GetItemVersion(1, f.collection.Id, []byte("patients")) != 0
			require.Equal(t, scenario == "tag" && viewedTag == nil, isVisible, scenario)
			require.NotZero(t, visibility.GetItemVersion(1, f.collection.Id, []byte("kept")), scenario)
		}
		require.Equal(t, dumpState(t, restoreBackup(f.state)), dumpState(t, restored), "%s: a replica tells the same", scenario)
		require.Equal(t, dumpState(t, restored), dumpState(t, restoreBackup(restored)), "%s: a second restore", scenario)
	}
}

func TestSealedWithdrawalsAreBoundedAndNeedTheFirstStage(t *testing.T) {
	f, _ := newContributorFixture(t)
	f.requireCode(errcode.OK, manager, "study", newRemoval("data", "by-project-owner"))
	f.entry.Version = version.V2
	f.requireCode(errcode.OK, owner, "study", newRemoval("data", "under-version-2"))
	require.Empty(t, f.getDirectory().SealedWithdrawals)

	f.entry.Version = version.V3
	for range 100 {
		f.requireCode(errcode.OK, owner, "study", newRemoval("data", strings.Repeat("directory/", 100)+"file"))
	}
	require.Less(t, proto.Size(f.getDirectory()), 70<<10)
	newest := f.getDirectory().SealedWithdrawals[0]
	require.Equal(t, f.entry.Index, newest.LogIndex)
	require.NoError(t, f.state.Delete(makeKey(tableItemChange, f.project.Id, 2)))
	details, err := openWithdrawal(f.state, newest)
	require.NoError(t, err)
	require.Nil(t, details)
}
