package auditquery

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/dev/catalogtest"
)

func TestScanOfOtherRecordsReportsProgressUntilItIsCancelled(t *testing.T) {
	const batchCount = 4
	f := catalogtest.NewFixture(t)
	var appends errgroup.Group
	for range batchCount * skippedRecordBatchCount {
		appends.Go(func() error { return f.Core.AuditLog.Append(&pb.AuditRecord{Name: "other", Action: "fetch"}) })
	}
	require.NoError(t, appends.Wait())
	scanRecords := func(isCancelled bool) (reportCount int, err error) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		err = scanLocalReads(ctx, f.Core, &pb.ReadAuditRequest{Name: "data"}, nil, func() error {
			if reportCount++; isCancelled {
				cancel()
			}
			return nil
		})
		return reportCount, err
	}
	reportCount, err := scanRecords(false)
	require.NoError(t, err)
	require.Equal(t, batchCount, reportCount)
	reportCount, err = scanRecords(true)
	require.ErrorIs(t, err, context.Canceled)
	require.LessOrEqual(t, reportCount, 2)
}

func TestMergeReportsTheProgressOfASourceForWhichItWaits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		progress, reports := make(chan struct{}), make(chan struct{})
		startSource := func(site string, times ...int64) *auditSource {
			return startAuditSource(t.Context(), site, func(visit func(*pb.AuditRecord) error) error {
				for _, timeNanos := range times {
					progress <- struct{}{}
					<-reports // A deadlock, unless the merge reports before the next record.
					if err := visit(&pb.AuditRecord{Site: site, TimeNs: timeNanos}); err != nil {
						return err
					}
				}
				return nil
			})
		}
		var sites []string
		sources := []*auditSource{startSource("a", 2, 3), startSource("b"), startSource("c", 1, 2, 4)}
		require.NoError(t, mergeAuditSources(sources, progress, func() error {
			reports <- struct{}{}
			return nil
		}, func(record *pb.AuditRecord) error {
			sites = append(sites, record.Site)
			return nil
		}))
		require.Equal(t, []string{"c", "a", "c", "a", "c"}, sites)
	})
}
