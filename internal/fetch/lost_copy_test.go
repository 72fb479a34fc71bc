package fetch

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/fetch/stripereader/stripetest"
)

func TestLostCopyIsReportedWhetherOrNotStoresAnswer(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]stripetest.Fault{"dead": stripetest.Dead, "silent": stripetest.Silent} {
		for _, timeout := range []time.Duration{2 * time.Second, testTimeout} {
			t.Run(fmt.Sprint(name, "/", timeout), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					f := newFakeFederation()
					f.addFile(1, "empty", 0)
					f.addFile(1, "lost", 1000)
					f.protectEntries(t, 3<<20)
					for _, entry := range f.entries {
						entry.IsCopyLost = true
					}
					f.setFault(fault, 0, 1, 2, 3, 4, 5)
					var failure error
					_ = NewEngine(f, timeout).FetchDirectory(t.Context(), DirectoryRequest{
						Query: &pb.ResolveFetchRequest{Name: "data"}, Source: SourceDurable, OutputDirectory: t.TempDir(),
						Counters: &Counters{}, ReportFailure: func(_ []byte, err error) { failure = err },
					})
					require.ErrorContains(t, failure, "the durable copy is lost")
					require.Equal(t, errcode.Unavailable, errcode.Get(failure))
				})
			})
		}
	}
}
