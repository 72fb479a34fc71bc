package sharing

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
)

const readerRole, managerRole = pb.GrantRole_GRANT_ROLE_READER, pb.GrantRole_GRANT_ROLE_MANAGER

func newActivatedFixture(t *testing.T) *fixture {
	f := newFixture(t)
	f.entry.Version = version.V2
	return f
}

func TestFenceAppliesToItsUserAndPath(t *testing.T) {
	for _, test := range []struct {
		changes                      []*pb.SharingCommand
		expectedGrant, expectedStage errcode.Code
	}{
		{[]*pb.SharingCommand{newRevocation(reader), newRemoval("own", "a/bc"), newRemoval("data", "a/b")}, errcode.OK,
			errcode.OK},
		{[]*pb.SharingCommand{newRevocation(outsider)}, errcode.Conflict, errcode.OK},
		{[]*pb.SharingCommand{newGrant(outsider, readerRole, 0), newGrant(outsider, readerRole, 5000)},
			errcode.Conflict, errcode.OK},
		{[]*pb.SharingCommand{newRevocation(manager), newGrant(manager, managerRole, 0)}, errcode.Conflict,
			errcode.Conflict},
		{[]*pb.SharingCommand{newRemoval("own", "a/b"), newRemoval("own", "z")}, errcode.OK, errcode.Conflict},
		{[]*pb.SharingCommand{newRemoval("own", "a/b/c")}, errcode.OK, errcode.Conflict},
		{[]*pb.SharingCommand{newRemoval("own", "")}, errcode.OK, errcode.Conflict},
		{[]*pb.SharingCommand{newTransfer(reader)}, errcode.Conflict, errcode.Conflict},
	} {
		f := newActivatedFixture(t)
		own := f.requireCode(errcode.OK, manager, "own", newRegistration("manager-agent", "/own", "")).Collection
		f.requireCode(errcode.OK, manager, "study", newStage(2, own.Id))
		f.requireCode(errcode.OK, owner, "study", newRemoval("own", "a"))
		grant, stage := newGrant(outsider, readerRole, 0), newStage(3, own.Id)
		for i := range MaxHistoryPathCount {
			stage.GetPublishStage().Paths = append(stage.GetPublishStage().Paths, fmt.Appendf(nil, "own/%d", i))
		}
		stage.GetPublishStage().Paths = append(stage.GetPublishStage().Paths, []byte("own/a/b"))
		grant.ReadVersion, stage.ReadVersion = f.project.Version, f.project.Version
		for _, change := range test.changes {
			f.requireCode(errcode.OK, owner, "study", change)
		}
		f.requireCode(test.expectedGrant, manager, "study", grant)
		f.requireCode(test.expectedStage, manager, "study", stage)
	}
}

func TestRevocationOfVersion1FencesAfterActivation(t *testing.T) {
	f := newFixture(t)
	grant := newGrant(reader, readerRole, 0)
	grant.ReadVersion = f.project.Version
	f.requireCode(errcode.OK, owner, "study", newRevocation(reader))
	f.entry.Version = version.V2
	f.requireCode(errcode.Conflict, owner, "study", grant)
}

func TestManagerAppointsNoManagerBeyondOwnExpiry(t *testing.T) {
	f := newActivatedFixture(t)
	f.requireCode(errcode.OK, owner, "study", newGrant(manager, managerRole, 5000))
	for _, user := range []string{reader, outsider} {
		f.requireCode(errcode.Denied, manager, "study", newGrant(user, managerRole, 0))
		f.requireCode(errcode.Denied, manager, "study", newGrant(user, managerRole, 5001))
		f.requireCode(errcode.OK, manager, "study", newGrant(user, managerRole, 5000))
		f.requireCode(errcode.Denied, manager, "study", newGrant(user, managerRole, 5001))
	}
	f.requireCode(errcode.OK, owner, "study", newGrant(reader, managerRole, 0))
	f.requireCode(errcode.OK, manager, "study", newGrant(reader, managerRole, 9000))
}

func TestHistoryHasEveryRemovedPath(t *testing.T) {
	for _, isFrozen := range []bool{false, true} {
		f := newFixture(t)
		var expected, actual [][]byte
		for i, pathCount := range []int{1, 600, 300, 2, 400} {
			if i == 3 && isFrozen {
				f.requireCode(errcode.OK, owner, "study", freezeCommand)
			}
			if i == 3 {
				f.entry.Version = version.V2
			}
			removal := &pb.ProjectRemoval{}
			for range pathCount {
				removal.Paths = append(removal.Paths,
					&pb.ProjectPath{Collection: "data", Path: fmt.Append(nil, len(expected))})
				expected = append(expected, fmt.Appendf(nil, "data/%d", len(expected)))
			}
			f.requireCode(errcode.OK, owner, "study",
				&pb.SharingCommand{Command: &pb.SharingCommand_RemoveItems{RemoveItems: removal}})
			f.requireCode(errcode.OK, owner, "study", newGrant(reader, readerRole, 0))
		}
		require.NoError(t, ScanHistory(f.state, f.project.Id, func(record *pb.AuditRecord) error {
			actual = append(actual, record.Paths...)
			return nil
		}))
		require.Equal(t, expected, actual)
	}
}
