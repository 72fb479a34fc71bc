package sharing

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
)

// restoreAfter backs up the state, runs change, and restores the backup with the changed state as a witness.
func (f *fixture) restoreAfter(change func()) {
	backup, backupIndex := f.state.Clone(), f.entry.Index
	change()
	for range 2 { // Two witnesses know the same.
		_, err := CarryOver(backup, backupIndex, f.state)
		require.NoError(f.t, err)
	}
	f.state, f.entry.Index = backup, f.entry.Index+1<<40
	_, err := PrepareRestore(f.state, f.entry)
	require.NoError(f.t, err)
	f.project, err = FindProject(f.state, f.project.Id)
	require.NoError(f.t, err)
}

// holdProject tags the project, or freezes it if tagName is empty.
func (f *fixture) holdProject(tagName string) *pb.Tag {
	held := &pb.HeldVersion{AttemptId: f.entry.Index, Tag: &pb.Tag{Name: tagName, ItemVersion: f.project.ItemVersion}}
	command := &pb.SharingCommand{Command: &pb.SharingCommand_AcceptHold{AcceptHold: held}}
	return f.requireCode(errcode.OK, owner, "study", command).Tag
}

func TestRestoreKeepsLaterRemovals(t *testing.T) {
	for _, scenario := range []string{"open", "frozen", "frozen later", "tagged", "tag deleted later"} {
		t.Run(scenario, func(t *testing.T) {
			f := newFixture(t)
			f.entry.Version = version.V2
			var tag *pb.Tag
			switch scenario {
			case "frozen":
				f.holdProject("")
			case "tagged", "tag deleted later":
				tag = f.holdProject("v1")
			}
			f.restoreAfter(func() {
				switch scenario {
				case "frozen later":
					f.holdProject("")
				case "tag deleted later":
					deletion := &pb.SharingCommand{Command: &pb.SharingCommand_DeleteTag{DeleteTag: "v1"}}
					f.requireCode(errcode.OK, owner, "study", deletion)
				}
				f.requireCode(errcode.OK, owner, "study", newRemoval("data", "withdrawn"))
			})
			if scenario == "tag deleted later" {
				_, err := GetTag(f.state, f.project, "v1")
				require.Equal(t, errcode.NotFound, errcode.Get(err))
				tag = nil
			}
			for _, viewedTag := range []*pb.Tag{nil, tag} {
				visibility, err := GetView(f.project, viewedTag).LoadVisibility(f.state)
				require.NoError(t, err)
				require.Zero(t, visibility.GetItemVersion(1, f.collection.Id, []byte("withdrawn/file")))
				require.NotZero(t, visibility.GetItemVersion(1, f.collection.Id, []byte("kept")))
			}
		})
	}
}

func TestRestoreKeepsLaterOptionsAndOwners(t *testing.T) {
	f := newFixture(t)
	getCollection := func(user, name string) *pb.Collection {
		collection, err := GetOwnedCollection(f.state, user, name)
		require.NoError(t, err)
		return collection
	}
	f.restoreAfter(func() {
		for _, name := range []string{"data", "later"} {
			registration := newRegistration("owner-agent", "/data", "north")
			registration.GetRegisterCollection().Excludes = []string{"secret"}
			f.requireCode(errcode.OK, owner, name, registration)
		}
		f.requireCode(errcode.OK, owner, "study", newTransfer(manager))
	})
	require.Equal(t, []Role{RoleNone, RoleOwner}, []Role{f.getRole(owner), f.getRole(manager)})
	require.False(t, getCollection(owner, "data").Unpublished)
	require.Equal(t, []string{"secret"}, getCollection(owner, "data").Excludes)
	require.True(t, getCollection(owner, "later").Unpublished, "the backup lacks its index")
	require.Equal(t, "north", getCollection(owner, "later").Region)

	f.restoreAfter(func() {
		unpublication := &pb.SharingCommand_UnpublishCollection{UnpublishCollection: &pb.Empty{}}
		f.requireCode(errcode.OK, owner, "data", &pb.SharingCommand{Command: unpublication})
		f.requireCode(errcode.OK, owner, "data", newTransfer(reader))
	})
	require.True(t, getCollection(reader, "data").Unpublished)
}

func TestRestoreKeepsTheNarrowerRegionOfACollection(t *testing.T) {
	f := newFixture(t)
	f.members.AddSite(&pb.Site{Name: "site03", Regions: []string{"valley"}}, "site01", "site02")
	for _, laterRegion := range []string{"north", "valley"} {
		f.restoreAfter(func() {
			f.requireCode(errcode.OK, owner, "data", newRegistration("owner-agent", "/data", laterRegion))
		})
		collection, err := GetCollection(f.state, f.collection.Id)
		require.NoError(t, err)
		require.Equal(t, "north", collection.Region)
	}
}

func TestRestoreRemovesAnExclusionOnlyWithinOneHistory(t *testing.T) {
	for indexGap, expected := range map[uint64][]string{0: {"secret"}, 1 << 40: {"raw", "secret"}} {
		f := newFixture(t)
		setExclusion := func(pattern string) {
			registration := newRegistration("owner-agent", "/data", "")
			registration.GetRegisterCollection().Excludes = []string{pattern}
			f.requireCode(errcode.OK, owner, "data", registration)
		}
		setExclusion("raw")
		f.restoreAfter(func() {
			f.entry.Index += indexGap
			setExclusion("secret")
		})
		collection, err := GetCollection(f.state, f.collection.Id)
		require.NoError(t, err)
		require.Equal(t, expected, collection.Excludes)
	}
}

func TestRestoreKeepsTheLaterOfTwoRegionsWithEqualSites(t *testing.T) {
	f := newFixture(t)
	f.members.AddSite(&pb.Site{Name: "site03", Regions: []string{"coast", "east"}}, "site01", "site02")
	f.requireCode(errcode.OK, owner, "data", newRegistration("owner-agent", "/data", "coast"))
	f.restoreAfter(func() { f.requireCode(errcode.OK, owner, "data", newRegistration("owner-agent", "/data", "east")) })
	collection, err := GetCollection(f.state, f.collection.Id)
	require.NoError(t, err)
	require.Equal(t, "east", collection.Region)
}

func TestRestoreIgnoresAnEqualRegionOfAnotherHistory(t *testing.T) {
	f := newFixture(t)
	f.members.AddSite(&pb.Site{Name: "site03", Regions: []string{"coast", "east"}}, "site01", "site02")
	f.requireCode(errcode.OK, owner, "data", newRegistration("owner-agent", "/data", "coast"))
	f.restoreAfter(func() {
		f.entry.Index += 1 << 40
		f.requireCode(errcode.OK, owner, "data", newRegistration("owner-agent", "/data", "east"))
	})
	collection, err := GetCollection(f.state, f.collection.Id)
	require.NoError(t, err)
	require.Equal(t, "coast", collection.Region)
}
