package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/state/access/sharing"
)

func TestAuditKeepsTheSeedOfADeletedStripeAndSkipsAnUnpublishedStage(t *testing.T) {
	f := newFixture(t)
	id := f.registerCollection("data")
	files := []*pb.FileVersion{newFile(id, "a", 1), newFile(id, "b", 2)}
	f.publishFiles(files...)
	otherStripeID := f.saveFiles(files[1])
	f.shareFiles("study", "data")
	for _, record := range []*pb.AuditRecord{
		{User: "deleted", Action: "read-keys", StripeIds: []uint64{otherStripeID, otherStripeID + 1000}},
		{User: "unrelated", Action: "read-keys", StripeIds: []uint64{otherStripeID}},
		{User: "unpublished", Action: "add", StageId: 1},
	} {
		record.Name, record.IsProject, record.Site, record.Paths = "study", true, "site01", [][]byte{[]byte("data")}
		require.NoError(t, f.server.auditLog.Append(record))
	}
	pages, err := f.connectClients(alice).ReadAudit(f.ctx, &pb.ReadAuditRequest{Name: "data", Path: []byte("a")})
	require.NoError(t, err)
	var users []string
	require.NoError(t, receivePages(pages, func(page *pb.AuditPage) error {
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
	f := newFixture(t)
	f.publishFiles(newFile(f.registerCollection("data"), "a", 1))
	f.shareFiles("study", "data/a")
	require.NoError(t, f.server.auditLog.Append(&pb.AuditRecord{
		User: "lost", Action: "fetch", Name: "study", NameId: 1000, IsProject: true, Site: "site01",
		Paths: [][]byte{[]byte("data")},
	}))
	for request, expected := range map[*pb.ReadAuditRequest]bool{
		{Name: "study"}: false, {Name: "data", Path: []byte("b")}: true,
	} {
		pages, err := f.connectClients(alice).ReadAudit(f.ctx, request)
		require.NoError(t, err)
		isReported := false
		require.NoError(t, receivePages(pages, func(page *pb.AuditPage) error {
			for _, record := range page.Records {
				isReported = isReported || record.User == "lost"
			}
			return nil
		}))
		require.Equal(t, expected, isReported, request.Name)
	}
}

func TestRecordsOfALostCollectionAreReportedOnlyToItsOwner(t *testing.T) {
	const newID, creationNanos = 1 << 41, 100
	lost := &resolution{collections: []*pb.Collection{{Name: "data", Owner: "alice@a"}, {Name: "other", Owner: "bob@a"}}}
	owners := getCollectionOwners(lost, [][]byte{[]byte("data/a")})
	require.Equal(t, map[string]string{"data": "alice@a"}, owners)
	for _, owner := range []string{"alice@a", "stranger@a"} {
		filter := &auditFilter{
			resolved:   &resolution{Access: &sharing.Access{Name: "data", Collection: &pb.Collection{Id: newID}}},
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
