package auditquery

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/dev/catalogtest"
	"github.com/fedstore/fedstore/internal/server/core/catalog/view"
	"github.com/fedstore/fedstore/internal/state/access/sharing"
	"github.com/fedstore/fedstore/internal/state/durability/contentstate"
)

func TestAuditKeepsTheSeedOfADeletedStripeAndSkipsAnUnpublishedStage(t *testing.T) {
	f := catalogtest.NewFixture(t)
	id := f.RegisterCollection("data")
	files := []*pb.FileVersion{catalogtest.NewFile(id, "a", 1), catalogtest.NewFile(id, "b", 2)}
	f.PublishFiles(files...)
	otherStripeID := f.SaveFiles(files[1])
	f.ShareFiles("study", "data")
	for _, record := range []*pb.AuditRecord{
		{User: "deleted", Action: "read-keys", StripeIds: []uint64{otherStripeID, otherStripeID + 1000}},
		{User: "unrelated", Action: "read-keys", StripeIds: []uint64{otherStripeID}},
		{User: "unpublished", Action: "add", StageId: 1},
	} {
		record.Name, record.IsProject, record.Site, record.Paths = "study", true, "site01", [][]byte{[]byte("data")}
		require.NoError(t, f.Core.AuditLog.Append(record))
	}
	pages, err := f.ConnectClients(catalogtest.Alice).ReadAudit(f.Ctx, &pb.ReadAuditRequest{Name: "data", Path: []byte("a")})
	require.NoError(t, err)
	var users []string
	require.NoError(t, view.ReceivePages(pages, func(page *pb.AuditPage) error {
		for _, record := range page.Records {
			if record.Site != "" {
				users = append(users, record.User)
			}
		}
		return nil
	}))
	require.Equal(t, []string{"deleted"}, users)
}

func TestReadOfALostProjectIsReportedOnlyForItsCollection(t *testing.T) {
	f := catalogtest.NewFixture(t)
	f.PublishFiles(catalogtest.NewFile(f.RegisterCollection("data"), "a", 1))
	f.ShareFiles("study", "data/a")
	require.NoError(t, f.Core.AuditLog.Append(&pb.AuditRecord{
		User: "lost", Action: "fetch", Name: "study", NameId: 1000, IsProject: true, Site: "site01",
		Paths: [][]byte{[]byte("data")},
	}))
	for request, expected := range map[*pb.ReadAuditRequest]bool{
		{Name: "study"}: false, {Name: "data", Path: []byte("b")}: true,
	} {
		require.Equal(t, expected, isUserReported(t, f, request, "lost"), request.Name)
	}
}

func TestRecordsOfALostCollectionAreReportedOnlyToItsOwner(t *testing.T) {
	const newID, creationNanos = 1 << 41, 100
	lost := &view.Resolution{Collections: []*pb.Collection{{Name: "data", Owner: "alice@a"}, {Name: "other", Owner: "bob@a"}}}
	owners := view.GetCollectionOwners(lost, [][]byte{[]byte("data/a")})
	require.Equal(t, map[string]string{"data": "alice@a"}, owners)
	for _, owner := range []string{"alice@a", "stranger@a"} {
		filter := &auditFilter{
			resolved:   &view.Resolution{Access: &sharing.Access{Name: "data", Collection: &pb.Collection{Id: newID}}},
			historyIDs: []uint64{newID}, creationNanos: creationNanos, owners: map[string]bool{owner: true},
		}
		for _, record := range []*pb.AuditRecord{
			{Site: "a", User: "alice@a", Name: "data", Action: "protect"},
			{Site: "a", User: "alice@a", Name: "data", NameId: 7, TimeNs: 2 * creationNanos},
			{Site: "a", User: "reader@a", Name: "study", NameId: 8, IsProject: true, CollectionOwners: owners},
		} {
			require.Equal(t, owner != "alice@a", filter.isOfLostNamesake(record), "%s: %v", owner, record)
		}
		ofEarlierRelease := &pb.AuditRecord{Site: "a", User: "reader@a", Name: "study", IsProject: true, TimeNs: creationNanos}
		require.False(t, filter.isOfLostNamesake(ofEarlierRelease) || filter.hasUnattributedRecords)
		ofEarlierRelease.TimeNs--
		require.True(t, filter.isOfLostNamesake(ofEarlierRelease) && filter.hasUnattributedRecords)
	}
}

func TestAuditFollowsASeedToTheOtherPathsOfItsBlobs(t *testing.T) {
	f := catalogtest.NewFixture(t)
	id := f.RegisterCollection("data")
	original, renamed, other := catalogtest.NewFile(id, "old", 1), catalogtest.NewFile(id, "new", 1), catalogtest.NewFile(id, "other", 2)
	// This file has no copy, as after the expiry of a release.
	duplicate := catalogtest.NewFile(id, "duplicate", 1)
	// This one loses both its original and its copy.
	deleted := catalogtest.NewFile(id, "directory/deleted", 1)
	f.PublishFiles(original, renamed, other, duplicate, deleted)
	stripeID := f.SaveBlobs(original)
	f.SaveBlobs(other)
	f.LinkCopy(renamed)
	f.LinkCopy(deleted)
	f.ShareFiles("study", "data/old")
	f.DeleteFile(id, "old")
	require.Equal(t, []uint64{stripeID}, f.GetPackSeeds(catalogtest.Bob, "study", stripeID))
	f.DeleteFile(id, "directory/deleted")
	for _, action := range []pb.CopyAction{pb.CopyAction_COPY_ACTION_RELEASE, pb.CopyAction_COPY_ACTION_DELETE} {
		update := &pb.UpdateCopiesCommand{Action: action, Files: []*pb.FileVersion{deleted}, RetentionPeriodNs: 1}
		_, err := f.Stripes.Execute(&pb.DurabilityCommand{Command: &pb.DurabilityCommand_UpdateCopies{UpdateCopies: update}})
		require.NoError(t, err)
	}
	durableCopy, err := contentstate.GetCopy(f.Stripes.Reader, id, deleted.Path, deleted.Hash)
	require.NoError(t, err)
	require.Nil(t, durableCopy)

	for target, expected := range map[[2]string][]string{
		{"data", "old"}: {"[data/old]"}, {"data", "new"}: {"[data/new]"}, {"data", "other"}: nil,
		{"data", "duplicate"}: {"[data/duplicate]"}, {"data", "absent"}: nil,
		{"data", "directory/deleted"}: {"[data/directory/deleted]"}, {"data", "directory"}: {"[data/directory/deleted]"},
		// A manager of the project must not learn a path that it lacks.
		{"study", "data"}: {"[data/old]"}, {"study", "data/new"}: nil, {"study", "data/directory/deleted"}: nil,
	} {
		pages, err := f.ConnectClients(catalogtest.Alice).ReadAudit(f.Ctx, &pb.ReadAuditRequest{
			Name: target[0], Path: []byte(target[1]),
		})
		require.NoError(t, err)
		var actual []string
		require.NoError(t, view.ReceivePages(pages, func(page *pb.AuditPage) error {
			for _, record := range page.Records {
				if record.Action == "read-keys" {
					actual = append(actual, fmt.Sprintf("%s", record.Paths))
				}
			}
			return nil
		}))
		require.Equal(t, expected, actual, "%q", target)
	}
}

func TestAuditKeepsTheSeedOfADeletedStripeForADuplicateOutsideTheProject(t *testing.T) {
	f := catalogtest.NewFixture(t)
	id := f.RegisterCollection("data")
	shared, duplicate := catalogtest.NewFile(id, "shared", 1), catalogtest.NewFile(id, "duplicate", 1)
	private, privateDuplicate := catalogtest.NewFile(id, "private/a", 2), catalogtest.NewFile(id, "private/b", 2)
	f.PublishFiles(shared, duplicate, private, privateDuplicate, catalogtest.NewFile(id, "unsaved", 1))
	deletedStripeID := f.SaveBlobs(shared, private) + 1000
	f.LinkCopy(duplicate)
	f.LinkCopy(privateDuplicate)
	f.ShareFiles("study", "data/shared")
	require.NoError(t, f.Core.AuditLog.Append(&pb.AuditRecord{
		User: "reader", Action: "read-keys", StripeIds: []uint64{deletedStripeID}, Name: "study", IsProject: true, Site: "site01",
		Paths: [][]byte{[]byte("data")},
	}))
	for target, expected := range map[[2]string]bool{
		{"data", "duplicate"}: true, {"data", "unsaved"}: true, {"data", "private"}: false, {"study", "data/duplicate"}: false,
	} {
		request := &pb.ReadAuditRequest{Name: target[0], Path: []byte(target[1])}
		require.Equal(t, expected, isUserReported(t, f, request, "reader"), target)
	}
}

func TestAuditKeepsTheSeedOfADeletedStripeOnceAFormerNameIsReleased(t *testing.T) {
	f := catalogtest.NewFixture(t)
	id := f.RegisterCollection("data")
	former, renamed, private := catalogtest.NewFile(id, "former", 1), catalogtest.NewFile(id, "renamed", 1), catalogtest.NewFile(id, "private", 2)
	f.PublishFiles(former, renamed, private)
	deletedStripeID := f.SaveBlobs(former, private) + 1000
	f.LinkCopy(renamed)
	f.ShareFiles("study", "data/former")
	require.NoError(t, f.Core.AuditLog.Append(&pb.AuditRecord{
		User: "reader", Action: "read-keys", StripeIds: []uint64{deletedStripeID}, Name: "study", IsProject: true, Site: "site01",
		Paths: [][]byte{[]byte("data")},
	}))
	f.DeleteFile(id, "former")
	for _, action := range []pb.CopyAction{pb.CopyAction_COPY_ACTION_RELEASE, pb.CopyAction_COPY_ACTION_DELETE} {
		update := &pb.UpdateCopiesCommand{Action: action, Files: []*pb.FileVersion{former}, RetentionPeriodNs: 1}
		_, err := f.Stripes.Execute(&pb.DurabilityCommand{Command: &pb.DurabilityCommand_UpdateCopies{UpdateCopies: update}})
		require.NoError(t, err)
	}
	durableCopy, err := contentstate.GetCopy(f.Stripes.Reader, id, former.Path, former.Hash)
	require.NoError(t, err)
	require.Nil(t, durableCopy)
	for path, expected := range map[string]bool{"former": true, "renamed": true, "private": false} {
		require.Equal(t, expected, isUserReported(t, f, &pb.ReadAuditRequest{Name: "data", Path: []byte(path)}, "reader"), path)
	}
}

func isUserReported(t *testing.T, f *catalogtest.Fixture, request *pb.ReadAuditRequest, user string) (isReported bool) {
	pages, err := f.ConnectClients(catalogtest.Alice).ReadAudit(f.Ctx, request)
	require.NoError(t, err)
	require.NoError(t, view.ReceivePages(pages, func(page *pb.AuditPage) error {
		for _, record := range page.Records {
			isReported = isReported || record.User == user
		}
		return nil
	}))
	return isReported
}
