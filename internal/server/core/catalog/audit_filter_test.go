package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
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
