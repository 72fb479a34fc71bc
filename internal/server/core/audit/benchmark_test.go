package audit

import (
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/statedir"
)

// BenchmarkScan reads a log on one disk. The larger one takes 3.5 GB of TMPDIR.
func BenchmarkScan(b *testing.B) {
	const batchSize = 10_000
	for _, recordCount := range []int{5_000_000, 50_000_000} {
		b.Run(fmt.Sprint(recordCount), func(b *testing.B) {
			log := Open([]string{b.TempDir()}, nil, statedir.New(b.TempDir()), slog.New(slog.DiscardHandler))
			defer log.Close()
			record := &pb.AuditRecord{TimeNs: time.Now().UnixNano(), User: "bob@site01", Action: "fetch", Name: "data", Paths: [][]byte{[]byte("run/sample.dat")}}
			var err error
			for range recordCount / batchSize {
				records := &batch{firstNanos: record.TimeNs}
				for i := 0; i < batchSize && err == nil; i++ {
					records.data, err = appendRecord(records.data, record)
					record.TimeNs++
				}
				require.NoError(b, err)
				require.NoError(b, log.writeBatch(records))
			}
			for b.Loop() {
				visitedCount := 0
				require.NoError(b, log.Scan(0, func(*pb.AuditRecord) error {
					visitedCount++
					return nil
				}))
				require.Equal(b, recordCount, visitedCount)
			}
		})
	}
}
