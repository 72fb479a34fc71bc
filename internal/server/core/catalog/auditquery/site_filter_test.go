package auditquery

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/cache"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/dev/catalogtest"
	"github.com/fedstore/fedstore/internal/server/core/catalog/view"
	"github.com/fedstore/fedstore/internal/state/access/sharing"
)

func TestFilterAtTheSiteChangesNoAudit(t *testing.T) {
	f, random := catalogtest.NewFixture(t), rand.New(rand.NewPCG(1, 2))
	message := &pb.ReadAuditRequest{Name: "data", Path: []byte("a/b")}
	filter := &auditFilter{
		Request: &view.Request{Core: f.Core}, resolved: &view.Resolution{Access: &sharing.Access{Name: "data", Collection: &pb.Collection{Id: 1}}}, path: message.Path,
		changes: map[string][]*pathChange{"study": {{version: 1}}}, seeds: cache.New[uint64, *seedContent](10),
	}
	listReports := func(record *pb.AuditRecord) (reports []string) {
		require.NoError(t, filter.filterRecord(record, func(report *pb.AuditRecord) error {
			reports = append(reports, report.String())
			return nil
		}))
		return reports
	}
	var droppedCount, reportedCount int
	for range 2000 {
		record := &pb.AuditRecord{
			Name: "data", Site: "site01", Action: []string{"fetch", "read-origin", view.ActionReadKeys}[random.IntN(3)],
			OmittedPathCount: random.Uint64N(4) / 3, StripeIds: []uint64{7}[:random.IntN(2)],
		}
		prefix := ""
		if record.IsProject = random.IntN(2) == 0; record.IsProject {
			record.Name, prefix, record.CollectionOwners = "study", "data/", map[string]string{"data": "alice@site01"}
		}
		for range random.IntN(3) {
			record.Paths = append(record.Paths, []byte(prefix+[]string{"a", "a/b", "a/b/c", "a/bc", "d"}[random.IntN(5)]))
		}
		expected := listReports(proto.CloneOf(record))
		if keepOverlappingPaths(record, message) {
			require.Equal(t, expected, listReports(record))
			reportedCount += len(expected)
		} else {
			require.Empty(t, expected)
			droppedCount++
		}
	}
	require.Greater(t, min(droppedCount, reportedCount), 100)
}
